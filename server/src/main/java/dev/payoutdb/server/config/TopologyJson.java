package dev.payoutdb.server.config;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Throwables;
import dev.payoutdb.core.topology.Setting;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The JSON encoding of a {@link TopologyFile}. It translates Jackson's errors into the file's own field names. */
final class TopologyJson {
    private static final String VERSION_FIELD = "format_version";
    private static final int FORMAT_VERSION = 1;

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

    private static final JsonMapper COMPLETE_MAPPER = MAPPER.copy()
            .rebuild()
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.ALWAYS, JsonInclude.Include.ALWAYS))
            .build();

    private TopologyJson() {}

    static String serialize(TopologyFile file) throws IOException {
        ObjectNode root = MAPPER.createObjectNode().put(VERSION_FIELD, FORMAT_VERSION);
        root.setAll(MAPPER.<ObjectNode>valueToTree(file));
        return MAPPER.writeValueAsString(root) + "\n";
    }

    /** Returns {@code value} as a tree that also has its unset fields. */
    static JsonNode toCompleteTree(Object value) {
        return COMPLETE_MAPPER.valueToTree(value);
    }

    static TopologyFile parse(byte[] json) throws IOException {
        try {
            if (!(MAPPER.readTree(json) instanceof ObjectNode root)) {
                throw new ConfigurationException("top level: expected an object");
            }
            checkVersion(root.remove(VERSION_FIELD));
            convertSwitches(root);
            return MAPPER.treeToValue(root, TopologyFile.class);
        } catch (JsonMappingException e) {
            throw new ConfigurationException(formatPath(e) + ": " + describeProblem(e), e);
        } catch (JsonProcessingException e) {
            throw new ConfigurationException(describeSyntaxError(e), e);
        }
    }

    /** Returns {@code file} with the well-formed revocations in {@code json}, whose other fields may be invalid. */
    static TopologyFile addRevocations(TopologyFile file, byte[] json) throws IOException {
        JsonNode root = MAPPER.readTree(json);
        TopologyFile merged = file;
        for (JsonNode serialNumber : root.path("revoked_certificates")) {
            if (TopologyValidator.SERIAL_NUMBER.matcher(serialNumber.asText()).matches()) {
                merged = merged.withRevokedCertificate(serialNumber.asText());
            }
        }
        // Serial numbers are unique, but another cluster can have the same process names.
        if (root.path("cluster_id").asText().equals(file.clusterId())) {
            for (Map.Entry<String, JsonNode> entry :
                    root.path("certificate_generations").properties()) {
                if (entry.getValue().asInt() > 0) {
                    merged = merged.withCertificateGeneration(
                            entry.getKey(), entry.getValue().asInt());
                }
            }
        }
        return merged;
    }

    /** Precedes all other checks, which would report the fields of a newer format as unknown. Absent means 1. */
    private static void checkVersion(@Nullable JsonNode version) {
        if (version != null && !version.equals(IntNode.valueOf(FORMAT_VERSION))) {
            throw new ConfigurationException(
                    "%s: this release reads only version %d, was %s".formatted(VERSION_FIELD, FORMAT_VERSION, version));
        }
    }

    /** Replaces true and false with 1 and 0 in the settings that are switches. */
    private static void convertSwitches(ObjectNode root) {
        if (root.get("settings") instanceof ObjectNode settings) {
            for (Setting setting : Setting.values()) {
                String name = setting.name().toLowerCase(Locale.ROOT);
                if (setting.isSwitch() && settings.path(name).isBoolean()) {
                    settings.put(name, settings.path(name).asInt());
                }
            }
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
