package dev.payoutdb.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProviderJsonTest {
    private static final String VALID_RECEIPT = """
            {"account_id": "Zoë", "amount_minor": 5, "currency": "USD", "destination": {"holder_name": "A"},
             "idempotency_key": "k1", "receipt_id": "r1", "result": "paid"}""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "paid"                | "on_hold"       | k1 | r1 | result
            "paid"                | "returned"      | k1 | r1 | returned_receipt_id
            5                     | "5"             | k1 | r1 | amount_minor
            5                     | 0               | k1 | r1 | amount_minor
            {"holder_name": "A"}  | 7               | k1 | r1 | destination
            "account_id": "Zoë",  | ''              | k1 | r1 | account_id
            "receipt_id"          | "id"            | k1 | '' | receipt_id
            "k1"                  | {"a": ["b"]}    | '' | r1 | idempotency_key
            "k1"                  | null            | '' | r1 | idempotency_key
            """)
    void returnsAnInvalidReceiptBetweenTheValidOnes(
            String original, String replacement, String expectedKey, String expectedId, String expectedField) {
        Receipt receipt = decodeBetweenValidReceipts(VALID_RECEIPT.replace(original, replacement));
        assertThat(receipt.getInvalidReason()).contains(expectedField);
        assertThat(receipt.getMayBeReturn()).isEqualTo(original.equals("\"paid\""));
        boolean isIdentifiedArrival = !receipt.getMayBeReturn() && !expectedKey.isEmpty() && !expectedId.isEmpty();
        assertThat(receipt.getArrivalResult()).isEqualTo(isIdentifiedArrival ? "paid" : "");
        assertThat(receipt.toBuilder()
                        .setMayBeReturn(true)
                        .clearUnknownResult()
                        .clearArrivalResult()
                        .build())
                .isEqualTo(
                        BankProvider.createInvalidReceipt(expectedKey, expectedId, false, receipt.getInvalidReason()));
    }

    @ParameterizedTest
    @CsvSource({"'\"k0\"', true", "7, true", "[], true", "null, false"})
    void reportsWhetherAnInvalidReceiptMayBeAReplacement(String replaces, boolean expected) {
        Receipt receipt = decodeBetweenValidReceipts(
                VALID_RECEIPT.replace("\"paid\"", "\"returned\", \"replaces\": " + replaces));
        assertThat(receipt.getMayBeReplacement()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"received_at, true", "idempotency_key, true", "amount_minor, false", "returned_value, false"})
    void readsAReturnWithoutAnEcho(String extraField, boolean expectedLacksAmount) {
        Receipt receipt = decodeBetweenValidReceipts("""
                {"receipt_id": "r2", "result": "returned", "returned_receipt_id": "r1", "code": "R02", "%s": "1"}""".formatted(extraField));
        assertThat(receipt.getReturnedReceiptId()).isEqualTo("r1");
        assertThat(receipt.getCode()).isEqualTo("R02");
        assertThat(receipt.getLacksAmount()).isEqualTo(expectedLacksAmount);
    }

    @ParameterizedTest
    @CsvSource({"submitted", "Accepted", "pending"})
    void readsAnAcceptanceWithItsTraceNumber(String result) {
        Receipt receipt = decodeEntry(
                VALID_RECEIPT.replace("\"paid\"", "\"%s\", \"trace_number\": \"011000010000007\"".formatted(result)));

        assertThat(receipt.getSubmitted()).isTrue();
        assertThat(receipt.getTrace().getTraceNumber()).isEqualTo("011000010000007");
    }

    @Test
    void readsNeitherANotificationOfChangeNorADishonorAsAPaymentOrAReturn() {
        String fields = "\"%s\", \"code\": \"X1\", \"returned_receipt_id\": \"r0\", \"corrected_data\": \"7\"";

        assertThat(decodeEntry(VALID_RECEIPT.replace("\"paid\"", fields.formatted("corrected"))))
                .isEqualTo(BankProvider.createChangeNotice("k1", "r1", "X1", "7"));
        assertThat(decodeEntry(VALID_RECEIPT.replace("\"paid\"", fields.formatted("dishonored"))))
                .isEqualTo(BankProvider.createDishonor("k1", "r1", "X1"));
    }

    @Test
    void readsAReplyWhoseLastStringEndsInABackslash() {
        byte[] json = "{\"data\": [{\"idempotency_key\": \"a\", \"name\": \"A\\\"}]}".getBytes(StandardCharsets.UTF_8);

        assertThat(ProviderJson.decodeReceipts(json, "data", true, false))
                .isInstanceOfSatisfying(
                        ReadResult.Page.class,
                        page -> assertThat(page.receipts())
                                .extracting(Receipt::getIdempotencyKey)
                                .containsExactly("a"));
        assertThat(ProviderJson.decodeReceipts(json, "data", false, false)).isInstanceOf(ReadResult.Failed.class);
    }

    @Test
    void readsTheCodesOfDeclinesAndReturns() {
        ReadResult.Page page = (ReadResult.Page) decodePage("{\"data\": [%s, %s]}"
                .formatted(
                        VALID_RECEIPT.replace("\"paid\"", "\"declined\", \"code\": \"R03\""),
                        VALID_RECEIPT.replace(
                                "\"paid\"", "\"returned\", \"code\": \"R02\", \"returned_receipt_id\": \"r0\"")));
        assertThat(page.receipts()).extracting(Receipt::getCode).containsExactly("R03", "R02");
        assertThat(page.receipts()).extracting(Receipt::getReturnedReceiptId).containsExactly("", "r0");
    }

    @ParameterizedTest
    @CsvSource({"has_more, true", "next_cursor, {}"})
    void failsAnIncompletePageWithoutACursor(String name, String value) {
        assertThat(decodePage("{\"data\": [], \"%s\": %s}".formatted(name, value)))
                .isInstanceOf(ReadResult.Failed.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "A"}   | "A", "bank": {"name": "B"}}
            "A"}   | {"first": "A", "last": ["B"]}}
            "A"}   | 7}
            "USD"  | "USD", "fee": NaN, "rate": .5, "sequence": 007
            "paid" | "PAID", "replaces": ""
            "USD"  | "USD", "reference": 7
            "USD"  | "USD", "metadata": {"trace": {"id": 1}, "a": "b"}
            "USD"  | "USD", "metadata": []
            """)
    void acceptsAReceiptThatDiffersOnlyInFieldsThatMoveNoMoney(String original, String replacement) {
        ReadResult.Page page = (ReadResult.Page) decodePage(
                "{\"data\": [%s, %s]}".formatted(VALID_RECEIPT.replace(original, replacement), VALID_RECEIPT));
        assertThat(page.receipts()).hasSize(2);
        assertThat(page.receipts().getFirst().getPaymentHash())
                .isEqualTo(page.receipts().getLast().getPaymentHash());
    }

    @Test
    void treatsAKeyThatNoPayoutCanHaveAsUnreadable() {
        for (String key : List.of("k\\u0000", "k".repeat(256))) {
            Receipt receipt =
                    decodeBetweenValidReceipts(VALID_RECEIPT.replace("k1", key).replace("r1", "r".repeat(100_000)));
            assertThat(receipt.getIdempotencyKey()).isEmpty();
            assertThat(receipt.getSerializedSize()).isLessThan(1_000);
        }
    }

    @ParameterizedTest
    @CsvSource({"7", "null", "[[]]"})
    void returnsAnInvalidReceiptForAValueThatIsNoObject(String value) {
        assertThat(decodeBetweenValidReceipts(value).getInvalidReason()).contains("must be a JSON object");
    }

    @ParameterizedTest
    @ValueSource(strings = {"O\"Brien", "\"Jack\", Jr", "A\\", "A\"}}", "A\"}}]}", "A\"}, {", "A\": [\""})
    void keepsTheOtherReceiptsBesideAnUnescapedQuote(String name) {
        Receipt receipt = decodeBetweenValidReceipts(VALID_RECEIPT.replace("\"A\"", '"' + name + '"'));
        assertThat(receipt.getInvalidReason()).contains("JSON structure");
        assertThat(receipt.getIdempotencyKey()).isEqualTo("k1");
        assertThat(receipt.getReceiptId()).isEqualTo("r1");
        assertThat(receipt.getMayBeReturn()).isFalse();
    }

    @Test
    void losesNoKeyToRandomPunctuationInNames() {
        SplittableRandom random = new SplittableRandom(1);
        List<String> keys = List.of("k0", "k1", "k2", "k3");
        for (int round = 0; round < 5_000; round++) {
            StringJoiner json = new StringJoiner(", ", "{\"data\": [", "], \"next_cursor\": \"c\"}");
            for (String key : keys) {
                StringBuilder name = new StringBuilder();
                random.ints(random.nextInt(6), 0, 9).forEach(index -> name.append("\"\"\\{}[],:".charAt(index)));
                json.add(VALID_RECEIPT.replace("k1", key).replace("\"A\"", "\"" + name + "\""));
            }
            assertThat(decodePage(json.toString()))
                    .as(json.toString())
                    .isInstanceOfSatisfying(ReadResult.Page.class, page -> {
                        assertThat(page.receipts())
                                .as(json.toString())
                                .extracting(Receipt::getIdempotencyKey)
                                .containsSubsequence(keys);
                        assertThat(page.nextCursor()).isEqualTo("c");
                    });
        }
    }

    @Test
    void takesNoBrokenReturnForAWholeOne() {
        Receipt receipt = decodeBetweenValidReceipts("""
                {"receipt_id": "r2", "result": "returned", "returned_receipt_id": "r1", "code": "a"b"}""");
        assertThat(receipt.getReturnedReceiptId()).isEqualTo("r1");
        assertThat(receipt.getLacksAmount()).isFalse();
    }

    @Test
    void failsAPageThatIsCutAtAnyOffset() {
        String withList = VALID_RECEIPT.replace("\"paid\"", "\"paid\", \"tags\": [{}]");
        String json = "{\"data\": [%s, %s, %s]}".formatted(withList, VALID_RECEIPT.replace("A", "O\"Brien"), withList);
        for (int length = 0; length < json.length(); length++) {
            assertThat(decodePage(json.substring(0, length)))
                    .as("length=%d", length)
                    .isInstanceOf(ReadResult.Failed.class);
        }
    }

    @Test
    void failsAPageThatEndsInsideAnInvalidReceipt() {
        assertThat(decodePage("{\"data\": [{\"amount_minor\": \"5\", ")).isInstanceOf(ReadResult.Failed.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"holder_name\": \"A@\"}",
                "{\"holder_name\": \"A\", \"bank@\": 1}",
                "{\"holder_name\": \"A\"}, \"reference\": \"@x\"",
                "{\"holder_name\": \"A\"}, \"metadata\": {\"@\": \"@\"}",
                "{\"holder_name\": \"A\"}, \"note\": [\"@\"]"
            })
    void acceptsAReceiptWithRandomBytesInAFieldThatMovesNoMoney(String destination) {
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < 500; index++) {
            List<Receipt> receipts =
                    decodeWithRandomBytes(VALID_RECEIPT.replace("{\"holder_name\": \"A\"}", destination), random);
            assertThat(receipts)
                    .extracting(Receipt::getPaymentHash)
                    .hasSize(3)
                    .containsOnly(receipts.getFirst().getPaymentHash());
            assertThat(receipts.getLast()).isEqualTo(receipts.getFirst());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"k1", "r1", "Zoë", "USD", "paid"})
    void keepsTheOtherReceiptsBesideRandomBytesInAnyField(String value) {
        SplittableRandom random = new SplittableRandom(1);
        Receipt expected = decodeWithRandomBytes(VALID_RECEIPT, random).getFirst();
        for (int index = 0; index < 500; index++) {
            assertThat(decodeWithRandomBytes(VALID_RECEIPT.replace(value, value + "@"), random))
                    .hasSize(3)
                    .startsWith(expected)
                    .endsWith(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"k1, ''", "r1, k1", "Zoë, k1"})
    void returnsAnInvalidReceiptForADamagedIdentifier(String identifier, String expectedKey) {
        Receipt receipt = decodeBetweenValidReceipts(VALID_RECEIPT.replace(identifier, identifier + "\\x"));
        assertThat(receipt.getIdempotencyKey()).isEqualTo(expectedKey);
    }

    /** Decodes {@code value} between two valid receipts, with each {@code @} replaced by bytes that do not end a string. */
    private static List<Receipt> decodeWithRandomBytes(String value, SplittableRandom random) {
        List<String> escapes = List.of("\\x", "\\u12 ", "\\ud83d", "\\ude00", "\\ud83d\\ude00", "\\\\", "\\\"");
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        for (byte templateByte : "{\"data\": [%s, %s, %s]}"
                .formatted(VALID_RECEIPT, value, VALID_RECEIPT)
                .getBytes(StandardCharsets.UTF_8)) {
            if (templateByte != '@') {
                json.write(templateByte);
                continue;
            }
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                switch (random.nextInt(4)) {
                    case 0 -> json.write(random.nextInt(0x20));
                    case 1 ->
                        json.writeBytes(
                                escapes.get(random.nextInt(escapes.size())).getBytes(StandardCharsets.UTF_8));
                    default -> json.write(random.nextInt(0x80, 0x100));
                }
            }
        }
        ReadResult read = ProviderJson.decodeReceipts(json.toByteArray(), "data");
        assertThat(read).as(json.toString(StandardCharsets.ISO_8859_1)).isInstanceOf(ReadResult.Page.class);
        return ((ReadResult.Page) read).receipts();
    }

    private static Receipt decodeBetweenValidReceipts(String value) {
        ReadResult.Page page = (ReadResult.Page) decodePage(
                "{\"data\": [%s, %s, %s], \"next_cursor\": \"c\"}".formatted(VALID_RECEIPT, value, VALID_RECEIPT));
        assertThat(page.nextCursor()).isEqualTo("c");
        assertThat(page.receipts())
                .extracting(receipt -> receipt.getInvalidReason().isEmpty())
                .containsExactly(true, false, true);
        return page.receipts().get(1);
    }

    private static ReadResult decodePage(String json) {
        return ProviderJson.decodeReceipts(json.getBytes(StandardCharsets.UTF_8), "data");
    }

    private static Receipt decodeEntry(String entry) {
        byte[] json = "{\"data\": [%s]}".formatted(entry).getBytes(StandardCharsets.UTF_8);
        return ((ReadResult.Page) ProviderJson.decodeReceipts(json, "data"))
                .receipts()
                .getFirst();
    }
}
