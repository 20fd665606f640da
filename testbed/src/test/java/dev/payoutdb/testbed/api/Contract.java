package dev.payoutdb.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SchemaRegistryConfig;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Checks replies against docs/openapi.yaml, and records which operations have succeeded. */
final class Contract {
    static final Path FILE = Path.of("../docs/openapi.yaml");

    private final JsonNode document;
    private final List<Operation> operations = new ArrayList<>();
    private final Set<String> succeededIds = new HashSet<>();
    private final Map<JsonNode, Schema> schemas = new HashMap<>();
    private final SchemaRegistry registry = SchemaRegistry.withDefaultDialect(
            SpecificationVersion.DRAFT_2020_12,
            builder -> builder.schemaRegistryConfig(
                    SchemaRegistryConfig.builder().formatAssertionsEnabled(true).build()));

    record Operation(String id, String method, String path, JsonNode definition) {
        boolean isForClients() {
            return List.of("payouts", "pay-runs", "accounts")
                            .contains(definition.at("/tags/0").asText())
                    || List.of("getCredential", "getEmployer").contains(id);
        }

        boolean isWrite() {
            return method.equals("POST") && !id.startsWith("lookUp");
        }

        String fillPath(String parameter) {
            return path.replaceAll("\\{.*}", parameter);
        }
    }

    Contract() throws IOException {
        document = new YAMLMapper().readTree(FILE.toFile());
        document.get("paths")
                .forEachEntry((path, methods) ->
                        methods.forEachEntry((method, definition) -> operations.add(new Operation(
                                definition.get("operationId").asText(),
                                method.toUpperCase(Locale.ROOT),
                                path,
                                definition))));
        // Clients must allow further fields, but the server must send no undocumented one.
        forbidUndocumentedFields(document.at("/components/schemas"));
    }

    private static void forbidUndocumentedFields(JsonNode node) {
        if (node.has("properties")) {
            ((ObjectNode) node).put("additionalProperties", false);
        }
        node.forEach(Contract::forbidUndocumentedFields);
    }

    List<Operation> getOperations() {
        return operations;
    }

    List<String> getOperationIdsWithoutSuccess() {
        return operations.stream()
                .map(Operation::id)
                .filter(id -> !succeededIds.contains(id))
                .toList();
    }

    void verifyReply(HttpResponse<String> response, JsonNode body) {
        String method = response.request().method();
        Optional<Operation> operation = operations.stream()
                .filter(candidate -> candidate.method().equals(method)
                        && response.uri().getRawPath().matches(candidate.fillPath("[^/]+")))
                .findFirst();
        String description = "%s %s: %d".formatted(method, response.uri().getRawPath(), response.statusCode());
        JsonNode definition = document.at("/components/responses/Problem");
        if (response.statusCode() < 400) {
            definition = operation.orElseThrow().definition().at("/responses/" + response.statusCode());
            if (definition.has("$ref")) {
                definition = document.at(definition.get("$ref").asText().substring(1));
            }
            succeededIds.add(operation.orElseThrow().id());
        } else {
            assertThat(body.path("status").asInt()).as(description).isEqualTo(response.statusCode());
            assertThat(body.has("outcome"))
                    .as(description)
                    .isEqualTo(operation.filter(Operation::isWrite).isPresent());
        }
        assertThat(response.headers().firstValue("Session-Token"))
                .as(description)
                .isPresent();
        assertThat(response.headers().firstValue("Retry-After").isPresent())
                .as(description)
                .isEqualTo(response.statusCode() == 503);
        JsonNode schema = definition
                .path("content")
                .path(response.headers()
                        .firstValue("Content-Type")
                        .orElseThrow()
                        .replaceAll(";.*", ""))
                .path("schema");
        assertThat(schema.isObject()).as("%s is documented", description).isTrue();
        assertThat(schemas.computeIfAbsent(schema, this::compileSchema).validate(body))
                .as(description)
                .isEmpty();
    }

    private Schema compileSchema(JsonNode reference) {
        ObjectNode schema = reference.deepCopy();
        schema.set("$defs", document.at("/components/schemas"));
        return registry.getSchema(schema.toString().replace("#/components/schemas/", "#/$defs/"));
    }
}
