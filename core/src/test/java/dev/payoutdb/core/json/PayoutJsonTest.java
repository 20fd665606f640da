package dev.payoutdb.core.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.MetadataEntry;
import dev.payoutdb.core.proto.PayoutRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PayoutJsonTest {
    private static final String ACCOUNT_NUMBER = "000123456789";
    private static final String EXAMPLE = """
            {"idempotency_key": "k1", "account_id": "w1042", "amount_minor": 215075, "currency": "USD",
             "destination": {"routing_number": "011000015", "account_number": "000123456789", "holder_name": "Zoë"},
             "reference": "pay", "metadata": {"b": "2", "a": "1"}}""";

    /** Stored request hashes depend on these bytes. The expected values were computed without this codec. */
    @Test
    void producesTheGoldenBodyAndHash() throws Exception {
        ByteString body = parseRequest(EXAMPLE, null).toByteString();
        assertThat(HexFormat.of().formatHex(body.toByteArray()))
                .isEqualTo("0a026b311205773130343218a3900d22035553442a1f0a09303131303030303135120c3030303132"
                        + "333435363738391a045a6fc3ab32037061793a060a01611201313a060a0162120132");
        assertThat(HexFormat.of().formatHex(RequestHash.compute(body).toByteArray()))
                .isEqualTo("0195db170b52da5ed15340257a06d81640");
    }

    @Test
    void encodesTheDefaultAccountTypeAsAbsent() throws Exception {
        String typed = EXAMPLE.replace("\"holder_name\"", "\"account_type\": \"%s\", \"holder_name\"");
        ByteString untypedBody = parseRequest(EXAMPLE, null).toByteString();
        assertThat(parseRequest(typed.formatted("checking"), null).toByteString())
                .isEqualTo(untypedBody);
        assertThat(parseRequest(typed.formatted("savings"), null).toByteString())
                .isNotEqualTo(untypedBody);
        assertThatThrownBy(() -> parseRequest(typed.formatted("loan"), null))
                .hasMessageContaining("destination.account_type");
    }

    @Test
    void ignoresFieldOrderAndTreatsNullAsAbsent() throws Exception {
        String reordered = """
                {"replaces": null, "metadata": {"a": "1", "c": null, "b": "2"}, "reference": "pay", "currency": "USD",
                 "destination": {"holder_name": "Zo\\u00eb", "account_number": "000123456789",
                 "routing_number": "011000015"}, "amount_minor": 215075, "account_id": "w1042", "idempotency_key": "k1"}""";
        assertThat(parseRequest(reordered, null).toByteString())
                .isEqualTo(parseRequest(EXAMPLE, null).toByteString());
    }

    @Test
    void takesTheKeyFromTheHeaderUnlessTheBodyDiffers() throws Exception {
        assertThat(parseRequest(EXAMPLE.replace("\"k1\"", "null"), "k1")).isEqualTo(parseRequest(EXAMPLE, "k1"));
        assertThatThrownBy(() -> parseRequest(EXAMPLE, "k2"))
                .hasMessageContaining("differs from the Idempotency-Key header");
        assertThatThrownBy(() -> parseRequest(EXAMPLE.replace("\"k1\"", "null"), "k".repeat(256)))
                .hasMessage("idempotency_key must have at most 255 characters, and has 256");
    }

    @ParameterizedTest(name = "{1}")
    @CsvSource(delimiter = '|', textBlock = """
            215075         | 0                                | amount_minor
            215075         | -1                               | amount_minor
            215075         | 9007199254740992                 | amount_minor
            215075         | 18446744073709551617             | amount_minor
            215075         | 1.0                              | amount_minor
            215075         | 1e2                              | amount_minor
            215075         | "1"                              | amount_minor
            "USD"          | "usd"                            | currency
            "USD"          | "XXX"                            | currency
            "USD"          | "USD", "currency": null          | currency
            "USD"          | "USD", "fee": {"a": [{}]}        | fee
            "USD"          | "USD", "000123456789": 1         | *****
            "USD"          | "USD", "replaces": "k1"          | replaces
            "USD"          | "USD", "replaces": ""            | replaces
            "k1"           | ""                               | idempotency_key
            "k1"           | "k\\ud800"                       | idempotency_key
            "w1042"        | "w\\u0000"                       | account_id
            "w1042"        | null                             | account_id
            "pay"          | "\\udc00"                        | reference
            "000123456789" | 1000123456789                    | destination.account_number
            "000123456789" | "000123456789\\n"                | destination.account_number
            "000123456789" | "000123456789", "iban": [[]]     | destination.iban
            "2"            | {"nested": [1]}                  | metadata.b
            "2"            | null, "b": "3"                   | metadata.b
            """)
    void refusesAnInvalidItemByFieldAndReadsTheNext(String original, String replacement, String expectedField)
            throws Exception {
        String array = "[" + EXAMPLE.replace(original, replacement) + ", [{}], " + EXAMPLE + "]";
        try (JsonParser parser = PayoutJson.FACTORY.createParser(array.getBytes(StandardCharsets.UTF_8))) {
            parser.nextToken();
            parser.nextToken();
            assertThatThrownBy(() -> PayoutJson.readRequest(parser))
                    .isInstanceOfSatisfying(
                            InvalidPayoutException.class,
                            e -> assertThat(e.getField()).isEqualTo(expectedField))
                    .hasMessageNotContaining(ACCOUNT_NUMBER);
            parser.nextToken();
            assertThatThrownBy(() -> PayoutJson.readRequest(parser)).hasMessage("payout must be a JSON object");
            parser.nextToken();
            assertThat(PayoutJson.readRequest(parser)).isEqualTo(parseRequest(EXAMPLE, null));
            assertThat(parser.nextToken()).isEqualTo(JsonToken.END_ARRAY);
        }
    }

    @Test
    void boundsTheMetadata() {
        assertThatThrownBy(() -> parseRequest(addMetadata(49, 1), null))
                .hasMessage("metadata must have at most 50 entries");
        assertThatThrownBy(() -> parseRequest(addMetadata(20, 500), null)).hasMessageContaining("the limit is 8192");
    }

    @Test
    void describesMalformedJsonWithoutQuotingIt() {
        assertThatThrownBy(() -> parseRequest(EXAMPLE.replace("\"000123456789\"", "x000123456789"), null))
                .isInstanceOfSatisfying(
                        IOException.class,
                        e -> assertThat(PayoutJson.describeSyntaxError(e))
                                .contains("line 2")
                                .doesNotContain(ACCOUNT_NUMBER));
        assertThatThrownBy(() -> parseRequest("{\"fee\": {\"a\": [", null)).isInstanceOf(IOException.class);
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3})
    void keepsTheBodyBytesThroughJson(long seed) throws Exception {
        Random random = new Random(seed);
        for (int round = 0; round < 2_000; round++) {
            PayoutRequest.Builder request = PayoutRequest.newBuilder()
                    .setIdempotencyKey(createText(random, 1, 255))
                    .setAccountId(createText(random, 1, 64))
                    .setAmountMinor(random.nextLong(1, 1L << random.nextInt(1, 54)))
                    .setCurrency(List.of("USD", "JPY", "KWD").get(random.nextInt(3)))
                    .setDestination(Destination.newBuilder()
                            .setRoutingNumber(createText(random, 1, 64))
                            .setAccountNumber(createText(random, 1, 64))
                            .setHolderName(createText(random, 1, 255)));
            if (random.nextBoolean()) {
                request.setReference(createText(random, 0, 2) + "\n\0".repeat(random.nextInt(2)));
            }
            if (random.nextBoolean()) {
                request.setReplaces(
                        createText(random, 1, 9) + request.getIdempotencyKey().length());
            }
            Stream.generate(() -> createText(random, 1, 64))
                    .limit(random.nextInt(5))
                    .distinct()
                    .sorted()
                    .forEach(key -> request.addMetadata(
                            MetadataEntry.newBuilder().setKey(key).setValue(createText(random, 0, 100))));
            ByteArrayOutputStream json = new ByteArrayOutputStream();
            try (JsonGenerator generator = PayoutJson.FACTORY.createGenerator(json)) {
                PayoutJson.writeRequest(generator, request.build());
            }
            assertThat(parseRequest(json.toString(StandardCharsets.UTF_8), null).toByteString())
                    .isEqualTo(request.build().toByteString());
        }
    }

    private static String createText(Random random, int minLength, int maxLength) {
        int[] codePoints = {'a', 'Z', '0', ' ', '"', '\\', '/', 0xE9, 0x2028, 0x4E2D, 0xFEFF, 0xFFFF, 0x1F600, 0x10FFFF
        };
        StringBuilder text = new StringBuilder();
        random.ints(random.nextInt(minLength, maxLength + 1), 0, codePoints.length)
                .forEach(index -> text.appendCodePoint(codePoints[index]));
        return text.toString();
    }

    private static String addMetadata(int entryCount, int valueLength) {
        String entries = IntStream.range(0, entryCount)
                .mapToObj(index -> "\"m%d\": \"%s\", ".formatted(index, "v".repeat(valueLength)))
                .collect(Collectors.joining());
        return EXAMPLE.replace("\"b\":", entries + "\"b\":");
    }

    private static PayoutRequest parseRequest(String json, @Nullable String headerKey) throws Exception {
        try (JsonParser parser = PayoutJson.FACTORY.createParser(json.getBytes(StandardCharsets.UTF_8))) {
            parser.nextToken();
            return PayoutJson.readRequest(parser, headerKey);
        }
    }
}
