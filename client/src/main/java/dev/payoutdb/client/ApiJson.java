package dev.payoutdb.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.payoutdb.client.model.Page;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/**
 * Maps the model to the API's JSON. Later servers may add fields, which are ignored, and enum values, which are read as the
 * constant that claims the least.
 */
public final class ApiJson {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(DeserializationFeature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES, DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .addModule(new SimpleModule()
                    .addSerializer(Instant.class, ToStringSerializer.instance)
                    .addSerializer(LocalDate.class, ToStringSerializer.instance)
                    .addDeserializer(LocalDate.class, new DateDeserializer())
                    .addDeserializer(Instant.class, new InstantDeserializer()))
            .build();

    private ApiJson() {}

    /** Returns {@code value} as JSON in UTF-8. */
    public static byte[] encode(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException error) {
            throw new IllegalArgumentException(
                    "Cannot encode a " + value.getClass().getName(), error);
        }
    }

    @SuppressWarnings("TypeParameterUnusedInFormals") // JavaType, unlike Class, has no type parameter.
    static <T> T decode(byte[] json, JavaType type) throws IOException {
        // A bank may cut a name inside a character, which must not hide the rest of its page.
        return MAPPER.readValue(new String(json, StandardCharsets.UTF_8), type);
    }

    /** Decodes {@code json}, and ignores the fields that {@code type} lacks. */
    public static <T> T decode(byte[] json, Class<T> type) throws IOException {
        return decode(json, createType(type));
    }

    static JavaType createType(Class<?> type) {
        return MAPPER.constructType(type);
    }

    static JavaType createPageType(Class<?> itemType) {
        return MAPPER.getTypeFactory().constructParametricType(Page.class, itemType);
    }

    private static final class DateDeserializer extends JsonDeserializer<LocalDate> {
        @Override
        public LocalDate deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return LocalDate.parse(parser.getText());
        }
    }

    private static final class InstantDeserializer extends JsonDeserializer<Instant> {
        @Override
        public Instant deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            String text = parser.getText();
            // Instant.parse took a third of the time to decode a payout.
            if (!hasFixedWidthForm(text)) {
                return Instant.parse(text);
            }
            return LocalDateTime.of(
                            Integer.parseInt(text, 0, 4, 10),
                            Integer.parseInt(text, 5, 7, 10),
                            Integer.parseInt(text, 8, 10, 10),
                            Integer.parseInt(text, 11, 13, 10),
                            Integer.parseInt(text, 14, 16, 10),
                            Integer.parseInt(text, 17, 19, 10),
                            Integer.parseInt(text, 20, 23, 10) * 1_000_000)
                    .toInstant(ZoneOffset.UTC);
        }

        /** Returns whether {@code text} has the routers' form, as in {@code 2027-01-15T08:30:00.250Z}. */
        private static boolean hasFixedWidthForm(String text) {
            return text.length() == 24 && text.charAt(10) == 'T' && text.charAt(19) == '.' && text.charAt(23) == 'Z';
        }
    }
}
