package dev.payoutdb.server.node.state.payout;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.payoutdb.core.lifecycle.LifecycleCodec;
import dev.payoutdb.core.lifecycle.PayoutEvent;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares a row with the Protobuf message that it stands for. */
class PayoutRowTest {
    private static final PayoutEvidence EVIDENCE = PayoutEvidence.newBuilder()
            .setIdempotencyKey("këy")
            .setAccountId("account")
            .build();

    @Test
    void hasTheBytesAndTheAccessorsOfItsMessage() throws ReflectiveOperationException {
        Random random = new Random(1);
        for (int round = 0; round < 1_000; round++) {
            StoredPayout expected = createRandomPayout(random, round % 2 == 0);
            PayoutRow decoded = PayoutRow.decodeRow(expected.toByteArray());
            assertThat(decoded.markOpen()).isTrue();
            for (PayoutRow row : List.of(decoded, PayoutRow.fromBuilder(expected.toBuilder()))) {
                assertThat(row.encodeRow()).isEqualTo(expected.toByteArray());
                for (Method accessor : StoredPayoutOrBuilder.class.getDeclaredMethods()) {
                    if (accessor.getParameterCount() == 0) {
                        assertThat(accessor.invoke(row)).as(accessor.getName()).isEqualTo(accessor.invoke(expected));
                    }
                }
            }
        }
    }

    private static StoredPayout createRandomPayout(Random random, boolean isOrdinary) {
        StoredPayout.Builder payout = StoredPayout.newBuilder();
        for (FieldDescriptor field : StoredPayout.getDescriptor().getFields()) {
            boolean isCommon = field.getNumber() <= StoredPayout.PREVIOUS_KEY_FIELD_NUMBER
                    || field.getNumber() == StoredPayout.CHANGE_POSITION_FIELD_NUMBER;
            if (isCommon ? random.nextInt(4) > 0 : !isOrdinary && random.nextInt(20) == 0) {
                Object value = createValue(random, payout, field);
                payout.setField(field, field.isRepeated() ? List.of(value) : value);
            }
        }
        return payout.setEvidence(EVIDENCE).build();
    }

    private static Object createValue(Random random, Message.Builder parent, FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case INT -> random.nextInt();
            case LONG -> random.nextLong() >> random.nextInt(Long.SIZE);
            case BOOLEAN -> true;
            case STRING -> "ü€".repeat(random.nextInt(100));
            case BYTE_STRING -> ByteString.copyFrom(new byte[random.nextInt(20_000)]);
            case ENUM ->
                field.getEnumType()
                        .getValues()
                        .get(random.nextInt(field.getEnumType().getValues().size()));
            case MESSAGE -> parent.newBuilderForField(field).build();
            case FLOAT, DOUBLE -> throw new IllegalArgumentException("No value for field=" + field);
        };
    }

    @Test
    void storesEachLifecycleAsTheCodecDoes() {
        PayoutEvent.Reading reading = new PayoutEvent.Reading(1, false, false);
        Receipt receipt = Receipt.newBuilder().setReceiptId("receipt").build();
        Attribution operator = Attribution.newBuilder().setActor("operator").build();
        List<PayoutEvent> events = List.of(
                new PayoutEvent.Batched(7, null, false),
                new PayoutEvent.Batched(7, null, true),
                new PayoutEvent.Batched(7, operator, false),
                new PayoutEvent.Unanswered(),
                new PayoutEvent.ProvenUnsent(7, null),
                new PayoutEvent.Contradicted(),
                new PayoutEvent.Replaced("replacement"),
                new PayoutEvent.Arrived(receipt, reading),
                new PayoutEvent.Arrived(
                        receipt.toBuilder()
                                .setReceiptId("other")
                                .setDeclined(true)
                                .setCode("R02")
                                .build(),
                        reading));
        Random random = new Random(2);
        for (int round = 0; round < 5_000; round++) {
            StoredPayout.Builder expected =
                    StoredPayout.newBuilder().setEvidence(EVIDENCE).setState(PayoutState.PENDING);
            PayoutRow row = PayoutRow.createQueued(EVIDENCE, EVIDENCE.toByteString(), ByteString.EMPTY);
            for (int step = 0; step < 4; step++) {
                PayoutLifecycle current = PayoutLifecycle.from(expected);
                PayoutLifecycle next = current.apply(events.get(random.nextInt(events.size())));
                LifecycleCodec.encode(current, next, expected);
                row.setLifecycle(next);

                assertThat(row.toMessage()).isEqualTo(expected.build());
                assertThat(row.getLifecycle()).isEqualTo(PayoutLifecycle.from(expected));
                assertThat(row.getSummary()).isEqualTo(PayoutSummary.create(expected));
            }
        }
    }
}
