package dev.payoutdb.server.config;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;
import java.util.Objects;

/** The JSON encoding of a {@link TopologyFile}. It translates Jackson's errors into the file's own field names. */
final class TopologyJson {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
            .visibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .build();

    private TopologyJson() {}

    static byte[] serialize(TopologyFile file) throws IOException {
        return (MAPPER.writeValueAsString(file) + "\n").getBytes(StandardCharsets.UTF_8);
    }

    static TopologyFile parse(byte[] json) throws IOException {
        try {
            TopologyFile file = MAPPER.readValue(json, TopologyFile.class);
            if (file == null) {
                throw new ConfigurationException("top level: expected an object");
            }
            return file;
        } catch (JsonMappingException e) {
            throw new ConfigurationException(formatPath(e) + ": " + describeProblem(e), e);
        } catch (JsonProcessingException e) {
            throw new ConfigurationException(describeSyntaxError(e), e);
        }
    }

    private static String formatPath(JsonMappingException error) {
        StringBuilder path = new StringBuilder();
        for (JsonMappingException.Reference reference : error.getPath()) {
            if (reference.getFieldName() == null) {
                path.append('[').append(reference.getIndex()).append(']');
            } else {
                path.append(path.isEmpty() ? "" : ".").append(reference.getFieldName());
            }
        }
        return path.isEmpty() ? "top level" : path.toString();
    }

    private static String describeProblem(JsonMappingException error) {
        if (error instanceof UnrecognizedPropertyException unknown) {
            return "unknown field; the fields are "
                    + unknown.getKnownPropertyIds().stream()
                            .map(String::valueOf)
                            .sorted()
                            .toList();
        }
        if (error instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null) {
            return "expected " + describeType(mismatch.getTargetType());
        }
        Throwable cause = Throwables.getRootCause(error);
        return cause instanceof JsonProcessingException syntaxError
                ? describeSyntaxError(syntaxError)
                : String.valueOf(cause.getMessage());
    }

    private static String describeType(Class<?> type) {
        if (type.isEnum()) {
            return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
        }
        if (type == Address.class) {
            return "a string of the form host:port";
        }
        if (type == String.class) {
            return "a string";
        }
        if (type.isPrimitive() || Number.class.isAssignableFrom(type)) {
            return "an integer";
        }
        return Collection.class.isAssignableFrom(type) ? "an array" : "an object";
    }

    private static String describeSyntaxError(JsonProcessingException error) {
        JsonLocation location = Objects.requireNonNullElse(error.getLocation(), JsonLocation.NA);
        return "line %d, column %d: %s"
                .formatted(location.getLineNr(), location.getColumnNr(), error.getOriginalMessage());
    }
}
