package dev.payoutdb.core.payout;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PaymentHashTest {
    private static final String REQUEST = """
            idempotency_key: "k" account_id: "a" amount_minor: 100 currency: "EUR"
            destination { routing_number: "0110" account_number: "DE8937" holder_name: "Zoe" }
            """;

    /** The hashes are stored, so their input must stay the message's serialization. */
    @Test
    void hashesTheSerializedPayment() {
        Random random = new Random(1);
        List<String> texts = List.of("", "A", "\u20ac9", "\uD83D\uDE00", "\uD83D", "7".repeat(127), "8".repeat(20_000));
        Supplier<String> drawText = () -> texts.get(random.nextInt(texts.size()));
        for (int count = 0; count < 500; count++) {
            PayoutRequest payment = PayoutRequest.newBuilder()
                    .setIdempotencyKey(drawText.get())
                    .setAccountId(drawText.get())
                    .setAmountMinor(random.nextBoolean() ? 0 : random.nextLong())
                    .setCurrency(drawText.get())
                    .setDestination(Destination.newBuilder()
                            .setRoutingNumber(drawText.get())
                            .setAccountNumber(drawText.get()))
                    .setReplaces(drawText.get())
                    .build();
            ByteString digest = ByteString.copyFrom(
                    Hashing.sha256().hashBytes(payment.toByteArray()).asBytes(), 0, 16);
            ByteString expected = ByteString.copyFrom(new byte[] {1}).concat(digest);

            assertThat(RequestHash.compute(payment.toByteString())).isEqualTo(expected);
            assertThat(PaymentHash.compute(payment)).isEqualTo(expected);
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            destination { holder_name: "ZOE" }        | true
            destination { account_number: "de89 37" } | true
            destination { routing_number: "01-10" }   | true
            reference: "PAYROLL"                      | true
            metadata { key: "m" value: "v" }          | true
            currency: "eur"                           | true
            destination { routing_number: "110" }     | false
            destination { account_number: "DE8938" }  | false
            idempotency_key: "K"                      | false
            account_id: "b"                           | false
            amount_minor: 101                         | false
            currency: "USD"                           | false
            replaces: "j"                             | false
            """)
    void matchesOnWhatMovesTheMoney(String change, boolean expected) throws TextFormat.ParseException {
        PayoutRequest request = TextFormat.parse(REQUEST, PayoutRequest.class);
        PayoutRequest echo = request.toBuilder()
                .mergeFrom(TextFormat.parse(change, PayoutRequest.class))
                .build();
        Receipt receipt = Receipt.newBuilder()
                .setRequestHash(RequestHash.compute(echo.toByteString()))
                .setPaymentHash(PaymentHash.compute(echo))
                .build();
        PayoutEvidence version1 = PayoutEvidence.newBuilder()
                .setRequestHash(RequestHash.compute(request.toByteString()))
                .build();
        PayoutEvidence version2 = version1.toBuilder()
                .setPaymentHash(PaymentHash.compute(request))
                .build();

        assertThat(PaymentHash.matchesReceipt(version2, ByteString.EMPTY, receipt))
                .isEqualTo(expected);
        assertThat(PaymentHash.matchesReceipt(version1, request.toByteString(), receipt))
                .isEqualTo(expected);
        assertThat(PaymentHash.matchesReceipt(version1, ByteString.EMPTY, receipt))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            reference: "other" | true
            account_id: "b"    | false
            amount_minor: 101  | false
            currency: "USD"    | false
            replaces: "j"      | false
            """)
    void leavesAnEchoUndecidedThatAgreesWithEvidenceWithoutAPaymentHash(String change, boolean expected)
            throws TextFormat.ParseException {
        PayoutRequest request = TextFormat.parse(REQUEST, PayoutRequest.class);
        PayoutRequest echo = request.toBuilder()
                .mergeFrom(TextFormat.parse(change, PayoutRequest.class))
                .build();
        Receipt receipt = Receipt.newBuilder().setBody(echo.toByteString()).build();
        PayoutEvidence evidence = PayoutEvidence.newBuilder()
                .setAccountId(request.getAccountId())
                .setAmountMinor(request.getAmountMinor())
                .setCurrency(request.getCurrency())
                .setReplaces(request.getReplaces())
                .setRequestHash(RequestHash.compute(request.toByteString()))
                .build();

        assertThat(PaymentHash.isUndecidable(evidence, ByteString.EMPTY, receipt))
                .isEqualTo(expected);
        assertThat(PaymentHash.isUndecidable(evidence, request.toByteString(), receipt))
                .isFalse();
    }

    /** Without a tag, the payment and one to other bank numbers have equal evidence. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            own   | amount_minor: 100                        | true  | false
            own   | amount_minor: 101                        | false | false
            other | amount_minor: 100                        | false | true
            none  | amount_minor: 100                        | false | true
            none  | destination { account_number: "DE8938" } | false | true
            """)
    void matchesAnUnresolvedPayoutOfFormatVersion1WithMetadataOnlyByItsTag(
            String tag, String change, boolean matches, boolean isUndecidable) throws TextFormat.ParseException {
        PayoutRequest request = TextFormat.parse(REQUEST + "metadata { key: \"m\" value: \"v\" }", PayoutRequest.class);
        PayoutRequest echo = request.toBuilder()
                .clearMetadata()
                .mergeFrom(TextFormat.parse(change, PayoutRequest.class))
                .build();
        PayoutEvidence evidence = PayoutEvidence.newBuilder()
                .setAccountId(request.getAccountId())
                .setAmountMinor(request.getAmountMinor())
                .setCurrency(request.getCurrency())
                .setRequestHash(RequestHash.compute(request.toByteString()))
                .build();
        Receipt receipt = Receipt.newBuilder()
                .setBody(echo.toByteString())
                .setRequestHash(RequestHash.compute(echo.toByteString()))
                .setPaymentHash(PaymentHash.compute(echo))
                .setOrigin(
                        switch (tag) {
                            case "own" -> OriginTag.create("cluster", evidence).format();
                            case "other" -> "0".repeat(36);
                            default -> "";
                        })
                .build();

        assertThat(PaymentHash.matchesReceipt(evidence, ByteString.EMPTY, receipt))
                .isEqualTo(matches);
        assertThat(PaymentHash.isUndecidable(evidence, ByteString.EMPTY, receipt))
                .isEqualTo(isUndecidable);
    }
}
