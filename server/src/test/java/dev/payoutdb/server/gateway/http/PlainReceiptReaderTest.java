package dev.payoutdb.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the reader with the general one, which a read with details always uses. */
class PlainReceiptReaderTest {
    private static final List<String> FRAGMENTS = List.of(
            "\"",
            "\\",
            "\\\"",
            "\\u0041",
            ",",
            ":",
            "{",
            "}",
            "[",
            "]",
            " ",
            "\n",
            "\0",
            "\u007f",
            "\u0085",
            "0",
            "-",
            ".5",
            "e1",
            "*",
            "a",
            "ë",
            "𝟚",
            "null",
            "99999999999999999999",
            "x".repeat(300),
            "\"replaces\":\"k\",",
            "\"result\":\"paid\",",
            "\"code\":\"R01\",",
            "\"holder_name\":\"N\",",
            "\"destination\":{},",
            "\"data\":[],",
            "\"has_more\":true,");

    private final Random random = new Random(1);

    @Test
    void readsPlainEntriesInAnyOrderAndSpacing() {
        for (int round = 0; round < 500; round++) {
            String entry = createEntry();

            Receipt receipt = new PlainReceiptReader(entry.getBytes(UTF_8), 0).readReceipt();

            assertThat(receipt).as(entry).isNotNull();
            assertThat(readWithGeneralReader("{\"data\":[%s]}".formatted(entry).getBytes(UTF_8)))
                    .isEqualTo(new ReadResult.Page(List.of(receipt), ""));
        }
    }

    @Test
    void givesAChangedPageTheResultOfTheGeneralReader() {
        for (int round = 0; round < 20_000; round++) {
            String entries = Stream.generate(this::createEntry).limit(3).collect(Collectors.joining(", "));
            byte[] page = changeBytes((random.nextBoolean()
                            ? "{\"data\": [%s], \"next_cursor\": \"c\"}"
                            : "{\"next_cursor\":null,\"data\":[%s]}")
                    .formatted(entries)
                    .getBytes(UTF_8));

            assertThat(ProviderJson.decodeReceipts(page, "data", true, false))
                    .as(() -> new String(page, UTF_8))
                    .isEqualTo(readWithGeneralReader(page));
        }
    }

    private byte[] changeBytes(byte[] page) {
        int index = random.nextInt(page.length);
        byte[] inserted = switch (random.nextInt(4)) {
            case 0 -> new byte[0];
            case 1 -> new byte[] {(byte) random.nextInt()};
            default -> FRAGMENTS.get(random.nextInt(FRAGMENTS.size())).getBytes(UTF_8);
        };
        int removedCount = random.nextInt(50) == 0 ? page.length : random.nextInt(random.nextBoolean() ? 2 : 12);
        return Bytes.concat(
                Arrays.copyOf(page, index),
                inserted,
                Arrays.copyOfRange(page, Math.min(page.length, index + removedCount), page.length));
    }

    private static ReadResult readWithGeneralReader(byte[] json) {
        ReadResult result = ProviderJson.decodeReceipts(json, "data", true, true);
        return result instanceof ReadResult.Page(List<Receipt> receipts, String nextCursor)
                ? new ReadResult.Page(
                        receipts.stream()
                                .map(receipt ->
                                        receipt.toBuilder().clearDetails().build())
                                .toList(),
                        nextCursor)
                : result;
    }

    private String createEntry() {
        List<String> fields = new ArrayList<>(List.of(
                formatText("idempotency_key", "k" + random.nextInt()),
                formatText("account_id", "a".repeat(random.nextInt(1, 30))),
                formatField("amount_minor", Long.toString(random.nextLong(1, 2L << random.nextInt(53)))),
                formatText("currency", "USD"),
                formatField(
                        "destination",
                        formatObject(new ArrayList<>(List.of(
                                formatText("routing_number", "011000015"),
                                formatText("account_number", "DE" + random.nextInt(1_000_000)),
                                formatText("holder_name", "Zoë ".repeat(random.nextInt(1, 30))))))),
                formatText("receipt_id", "r" + random.nextInt()),
                formatText("result", random.nextBoolean() ? "paid" : "submitted")));
        Stream.of(
                        formatText("reference", "Wage 𝟚"),
                        formatText("trace_number", "091000010000001"),
                        formatText("settlement_date", "2027-01-04"),
                        formatText("received_at", "2027-01-01T00:00:00Z"),
                        formatText("payoutdb_origin", "0f".repeat(18)))
                .filter(_ -> random.nextBoolean())
                .forEach(fields::add);
        return formatObject(fields);
    }

    private String formatObject(List<String> fields) {
        Collections.shuffle(fields, random);
        return "{" + String.join(random.nextBoolean() ? "," : " ,\r\n\t", fields) + "}";
    }

    private String formatText(String name, String value) {
        return formatField(name, '"' + value + '"');
    }

    private String formatField(String name, String value) {
        return '"' + name + (random.nextBoolean() ? "\":" : "\" : ") + value;
    }
}
