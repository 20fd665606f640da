package dev.payoutdb.server.router;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.MetadataEntry;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.router.api.http.EmployerScope;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.payouts.PayoutSerializer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncodedPayoutTest {
    private static final List<String> CHARACTERS = List.of("a", "\"", "\\", "\n", "\0", "é", "\u2028", "𝟚", "/");

    private final Random random = new Random(1);
    private List<String> characters = CHARACTERS;

    @Test
    void writesEveryCommonFieldAsJsonThatParsesToItsValue() throws IOException {
        for (int round = 0; round < 200; round++) {
            PayoutRequest request = createRequest();
            StoredPayout payout = createOrdinary(request).build();
            PayoutEvidence evidence = payout.getEvidence();

            JsonNode json = writeJson(payout);

            assertThat(json.at("/idempotency_key").textValue()).isEqualTo(request.getIdempotencyKey());
            assertThat(json.at("/account_id").textValue()).isEqualTo(request.getAccountId());
            assertThat(json.at("/amount_minor").longValue()).isEqualTo(request.getAmountMinor());
            assertThat(json.at("/currency").textValue()).isEqualTo(request.getCurrency());
            Destination destination = request.getDestination();
            assertThat(json.at("/destination/routing_number").textValue()).isEqualTo(destination.getRoutingNumber());
            assertThat(json.at("/destination/holder_name").textValue()).isEqualTo(destination.getHolderName());
            assertThat(json.at("/destination/account_number").textValue())
                    .isEqualTo(PayoutSerializer.maskAccountNumber(destination.getAccountNumber()));
            assertThat(json.at("/reference").textValue())
                    .isEqualTo(request.hasReference() ? request.getReference() : null);
            assertThat(json.at("/metadata/key").textValue())
                    .isEqualTo(
                            request.getMetadataCount() > 0
                                    ? request.getMetadata(0).getValue()
                                    : null);
            assertThat(json.at("/receipt_id").textValue()).isEqualTo(payout.getReceiptId());
            assertThat(json.at("/pay_run_id").textValue()).isEqualTo(evidence.getPayRunId());
            assertThat(json.at("/submitted_by").textValue()).isEqualTo(evidence.getSubmittedBy());
            assertThat(json.at("/version").longValue()).isEqualTo(payout.getVersion());
            assertThat(json.at("/commit/epoch").longValue()).isEqualTo(payout.getCommitEpoch());
            assertThat(json.at("/commit/position").longValue()).isEqualTo(payout.getCommitPosition());
            assertThat(json.at("/created_at").textValue()).isEqualTo("1970-01-01T00:00:00.001Z");
            assertThat(json.at("/updated_at").textValue()).isEqualTo("1970-01-01T00:00:00.002Z");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "acme"})
    void writesTheSameBytesFromTheTemplateAndFromTheGenerator(String employer) throws IOException {
        PayoutSerializer writer = new PayoutSerializer(new ShardMap(4));
        EmployerScope scope = new EmployerScope(employer);
        String prefix = Employers.getPrefix("acme");
        for (int round = 0; round < 2_000; round++) {
            characters = new ArrayList<>(Collections.nCopies(100, "a"));
            characters.addAll(round % 2 == 0 ? List.of("é", "/", prefix) : CHARACTERS);
            PayoutRequest request = createRequest();
            StoredPayout.Builder row = createOrdinary(
                            random.nextBoolean()
                                    ? request
                                    : request.toBuilder()
                                            .setAccountId(prefix + "worker")
                                            .build())
                    .setStateValue(random.nextInt(1, PayoutState.values().length - 1))
                    .setReceiptId(random.nextBoolean() ? "" : drawText())
                    .setBatchPosition(random.nextInt(2))
                    .setUpdatedAtMs(random.nextLong(1L << random.nextInt(50)));
            if (random.nextBoolean()) {
                row.getEvidenceBuilder().clearPayRunId().clearSubmittedBy();
            }
            StoredPayout payout = row.build();
            boolean isReplayed = random.nextBoolean();

            String actual = writeArray(scope, json -> {
                writer.write(json, payout);
                writer.writeWritten(json, new WrittenPayout(EncodedPayout.encode(payout), isReplayed));
            });

            assertThat(actual).isEqualTo(writeArray(scope, json -> {
                json.writeStartObject();
                writer.writeFields(json, payout);
                json.writeEndObject();
                json.writeStartObject();
                writer.writeFields(json, payout);
                json.writeBooleanField("replayed", isReplayed);
                json.writeEndObject();
            }));
        }
    }

    private static String writeArray(EmployerScope scope, JsonValues.Content items) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (JsonGenerator json = scope.wrapGenerator(PayoutJson.FACTORY.createGenerator(output))) {
            json.writeStartArray();
            items.write(json);
            json.writeEndArray();
        }
        return output.toString(StandardCharsets.UTF_8);
    }

    @Test
    void givesAnOrdinaryRowTheStatusOfItsWholeMessage() {
        for (int stateNumber = 1; stateNumber <= PayoutState.CANCELLED_VALUE; stateNumber++) {
            for (int flags = 0; flags < 4; flags++) {
                StoredPayout payout = createOrdinary(createRequest())
                        .setStateValue(stateNumber)
                        .setReceiptId(flags % 2 == 0 ? "" : "receipt")
                        .setBatchPosition(flags < 2 ? 0 : 77L)
                        .build();

                StoredPayout details = EncodedPayout.encode(payout).getDetails();

                assertThat(details.hasEvidence()).as("the row was parsed").isFalse();
                assertThat(describeStatus(details)).isEqualTo(describeStatus(payout));
            }
        }
    }

    private static List<Object> describeStatus(StoredPayout payout) {
        PayoutLifecycle lifecycle = PayoutLifecycle.from(payout);
        return List.of(
                lifecycle.getState(),
                lifecycle.getWageStatus(),
                lifecycle.permitsSettlement(true),
                lifecycle.send().getClass(),
                lifecycle.bank().getClass());
    }

    /** It follows the schema, so that it covers the fields of later releases. */
    @Test
    void showsEveryOtherFieldInItsDetails() {
        StoredPayout ordinary = createOrdinary(createRequest()).build();
        for (FieldDescriptor field : StoredPayout.getDescriptor().getFields()) {
            if (!ordinary.getAllFields().containsKey(field)) {
                StoredPayout payout = setField(ordinary.toBuilder(), field).build();
                assertThat(EncodedPayout.encode(payout).getDetails())
                        .as(field.getName())
                        .isEqualTo(payout);
            }
        }
        for (FieldDescriptor field : PayoutEvidence.getDescriptor().getFields()) {
            if (!ordinary.getEvidence().getAllFields().containsKey(field)) {
                StoredPayout payout = ordinary.toBuilder()
                        .setEvidence(setField(ordinary.getEvidence().toBuilder(), field))
                        .build();
                assertThat(EncodedPayout.encode(payout).getDetails())
                        .as(field.getName())
                        .isEqualTo(payout);
            }
        }
    }

    private static <B extends Message.Builder> B setField(B message, FieldDescriptor field) {
        Object value = switch (field.getJavaType()) {
            case INT -> 1;
            case LONG -> 1L;
            case FLOAT -> 1f;
            case DOUBLE -> 1d;
            case BOOLEAN -> true;
            case STRING -> "text";
            case BYTE_STRING -> ByteString.copyFromUtf8("bytes");
            case ENUM -> field.getEnumType().getValues().getLast();
            case MESSAGE -> message.newBuilderForField(field).build();
        };
        if (field.isRepeated()) {
            message.addRepeatedField(field, value);
        } else {
            message.setField(field, value);
        }
        return message;
    }

    private static JsonNode writeJson(StoredPayout payout) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (JsonGenerator json = PayoutJson.FACTORY.createGenerator(output)) {
            new PayoutSerializer(new ShardMap(4)).write(json, payout);
        }
        return new ObjectMapper().readTree(output.toByteArray());
    }

    private PayoutRequest createRequest() {
        PayoutRequest.Builder request = PayoutRequest.newBuilder()
                .setIdempotencyKey(drawText())
                .setAccountId(drawText())
                .setAmountMinor(drawNumber())
                .setCurrency(drawText())
                .setDestination(Destination.newBuilder()
                        .setRoutingNumber(random.nextBoolean() ? "" : drawText())
                        .setAccountNumber(drawText())
                        .setHolderName(drawText()));
        if (random.nextBoolean()) {
            request.setReference(random.nextBoolean() ? "" : drawText());
        }
        if (random.nextBoolean()) {
            request.addMetadata(MetadataEntry.newBuilder().setKey("key").setValue(drawText()));
        }
        return request.build();
    }

    private StoredPayout.Builder createOrdinary(PayoutRequest request) {
        return StoredPayout.newBuilder()
                .setEvidence(PayoutEvidence.newBuilder()
                        .setIdempotencyKey(request.getIdempotencyKey())
                        .setAccountId(request.getAccountId())
                        .setAmountMinor(request.getAmountMinor())
                        .setCurrency(request.getCurrency())
                        .setRequestHash(ByteString.copyFromUtf8("request hash"))
                        .setPaymentHash(ByteString.copyFromUtf8("payment hash"))
                        .setPayRunId(drawText())
                        .setSubmittedBy(drawText())
                        .setSubmissionId(drawNumber()))
                .setBody(request.toByteString())
                .setState(PayoutState.PAID)
                .setCommitEpoch(drawNumber())
                .setCommitPosition(drawNumber())
                .setVersionEpoch(drawNumber())
                .setVersion(drawNumber())
                .setCreatedAtMs(1)
                .setUpdatedAtMs(2)
                .setReceiptId(drawText())
                .setBatchPosition(drawNumber())
                .setPreviousKey(drawText())
                .setChangePosition(drawNumber());
    }

    /** Some texts exceed the generator's buffer. */
    private String drawText() {
        return random.ints(random.nextInt(1, random.nextInt(10) == 0 ? 5_000 : 20), 0, characters.size())
                .mapToObj(characters::get)
                .collect(Collectors.joining());
    }

    private long drawNumber() {
        return random.nextLong(1, 1L << 53);
    }
}
