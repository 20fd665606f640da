package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code cancel --file} selects the keys that {@code pay} has stored for the same file. */
class CancelPayrollFileTest {
    private static final String HEADER = "idempotency_key,account_id,amount,currency,account_number,holder_name";
    private static final String CELLS = ",w1,1.00,USD,123,Ann";

    @TempDir
    Path directory;

    private final Set<String> cancelledKeys = ConcurrentHashMap.newKeySet();

    @ParameterizedTest
    @ValueSource(strings = {"Total,,1.00,USD,,", ",,1.00,USD,,", ",Total,1.00", "1 payout,,1.00,USD,,Total"})
    void skipsTotalRow(String totalRow) throws IOException {
        cancelFile(List.of("k1"), HEADER, "k1" + CELLS, totalRow).expectExit(0);

        assertThat(cancelledKeys).containsExactly("k1");
    }

    @Test
    void keepsPayoutWhoseCellResemblesTotalLabel() throws IOException {
        cancelFile(List.of("k1"), HEADER, "k1,w1,1.00,USD,,Sum").expectExit(0);
        cancelFile(List.of("k2"), "idempotency_key,amount,note", "k2,1.00,total")
                .expectExit(0);

        assertThat(cancelledKeys).containsExactlyInAnyOrder("k1", "k2");
    }

    @Test
    void readsKeysAsPayDoes() throws IOException {
        cancelFile(
                        List.of("k1", "'k2", "k2", "k3", "#4"),
                        HEADER + ",version",
                        "\"=\"\"k1\"\"\"" + CELLS + ",1",
                        "'k2" + CELLS + ",1",
                        " k3 " + CELLS + ",1",
                        "#4" + CELLS + ",")
                .expectExit(0);

        assertThat(cancelledKeys).containsExactlyInAnyOrder("k1", "'k2", "k3", "#4");
    }

    @Test
    void readsKeyColumnOfPayrollFile() throws IOException {
        cancelFile(List.of("k1", "'k2"), "idempotency_key", "\"=\"\"k1\"\"\"", "'k2")
                .expectExit(0);

        assertThat(cancelledKeys).containsExactlyInAnyOrder("k1", "'k2");
    }

    @Test
    void removesTextMarkerOfReportAndOfExportWithDeletedColumns() throws IOException {
        cancelFile(List.of("1", "'1"), "idempotency_key,result,detail", "'1,shard_unavailable,")
                .expectExit(0);
        cancelFile(List.of("2", "k3 "), HEADER + ",version", "'2" + CELLS + ",9", "k3 " + CELLS + ",9", "#count,2,,,,,")
                .expectExit(0);

        assertThat(cancelledKeys).containsExactlyInAnyOrder("1", "2", "k3 ");
    }

    @Test
    void refusesKeyThatIsAbsentInBothForms() throws IOException {
        cancelFile(List.of("k1"), HEADER, "k1" + CELLS, "'k2" + CELLS).expectExit(9);

        assertThat(cancelledKeys).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"2.00,USD,****0123", "1.00,EUR,****0123", "1.00,USD,****0999"})
    void refusesAnExportOfOtherPayoutsWithTheSameKeys(String cells) throws IOException {
        String header = "idempotency_key,amount,currency,account_number,version,shard,resolve_as";
        String trailer = "#count,2,,,,,";

        cancelFile(List.of("k1", "k2"), header, "k1,1,USD,****0123,9,0,", "k2," + cells + ",9,0,", trailer)
                .expectExit(5);
        assertThat(cancelledKeys).isEmpty();

        cancelFile(List.of("k1", "k2"), header, "k1,1,USD,****0123,9,0,", trailer)
                .expectExit(0);
        assertThat(cancelledKeys).containsExactly("k1");
    }

    @ParameterizedTest
    @CsvSource({"pending,4", "paid,4", "cancelled,0"})
    void succeedsOnlyIfTheLastReplacementIsStoppedToo(String lastState, int expectedExitCode) throws IOException {
        new ScriptedRouter(directory, (_, item) -> {
                    String key = item.asText();
                    return """
                            {"payout": {"idempotency_key": "%s", "amount_minor": 100, "currency": "USD", "state": "%s", "replaced_by": %s}}""".formatted(
                                    key,
                                    key.equals("k++") ? lastState : "cancelled",
                                    key.equals("k++") ? null : "\"" + key + "+\"");
                })
                .runCommand("cancel", "k", "--reason=test", "--yes")
                .expectExit(expectedExitCode);
    }

    @Test
    void exitsWithTheCodeOfAMissingRole() throws IOException {
        new ScriptedRouter(directory, (endpoint, _) -> endpoint.equals("/v1/payout-lookups") ? """
                        {"payout": {"idempotency_key": "k1", "amount_minor": 100, "currency": "USD", "state": "pending"}}""" : """
                        {"error": {"status": 403, "code": "forbidden", "detail": "The role auditor may not cancel."}}""")
                .runCommand("cancel", "k1", "--reason=test", "--yes")
                .expectExit(8);
    }

    private CommandRun cancelFile(List<String> storedKeys, String... lines) throws IOException {
        Path path = Files.write(directory.resolve("wages.csv"), List.of(lines));
        ScriptedRouter router = new ScriptedRouter(directory, (endpoint, item) -> {
            String key = item.isTextual()
                    ? item.asText()
                    : item.path("idempotency_key").asText();
            if (!storedKeys.contains(key)) {
                return ScriptedRouter.NOT_FOUND;
            }
            boolean isLookup = endpoint.equals("/v1/payout-lookups");
            if (!isLookup) {
                cancelledKeys.add(key);
            }
            return """
                    {"payout": {"idempotency_key": %s, "account_id": "w1", "amount_minor": 100, "currency": "USD", "version": 9,
                     "destination": {"routing_number": "011000015", "account_number": "****0123", "holder_name": "Ann"}, "state": "%s"}}""".formatted(new TextNode(key), isLookup ? "pending" : "cancelled");
        });
        return router.runCommand("cancel", "--file", path.toString(), "--reason=test", "--yes", "--retry-timeout=0");
    }
}
