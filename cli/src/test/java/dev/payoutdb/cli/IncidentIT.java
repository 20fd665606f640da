package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.Session;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.testbed.cluster.ClusterFile;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Follows incidents through the commands and the SDK, on one cluster of real processes. */
class IncidentIT extends AbstractCommandTest {
    private static final String HEADER =
            "idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name,replaces\n";

    @Test
    void followsIncidentsFromStatusToAudit() throws Exception {
        startCluster(createOptions().setManualSignOff(true).keepBodiesInPrimarySite(), "east", "west");
        checkSessions();
        resolveUncertainPayouts();
        recoverLostRegion();
        findPlantedDifferences();
    }

    private void checkSessions() throws Exception {
        Session session = client.openSession();
        List<String> keys = List.of("..", "a/b?c=d e+f%20", "=ключ", "#4");
        Tasks.runAll(
                keys,
                keys.size(),
                key -> session.submitPayout(new PayoutRequest(key, "a.b/c", 100, "USD", DESTINATION)));
        Session reader = client.openSession(session.getToken()).withMaxStaleness(Duration.ofHours(1));
        keys.forEach(key ->
                assertThat(reader.findPayout(key)).map(Payout::idempotencyKey).contains(key));
        assertThat(reader.findPayout("absent")).isEmpty();
        assertThat(reader.listAccountPayouts("a.b/c").stream()).hasSize(keys.size());
        assertThatThrownBy(() -> session.submitPayout(new PayoutRequest("..", "a.b/c", 101, "USD", DESTINATION)))
                .isInstanceOf(PayoutdbException.IdempotencyConflictException.class);
        assertThat(runCommand(0, "payout", "--account", "a.b/c").output()).contains("=ключ");
        assertThat(runCommand(9, "payout", "=ключ\u202e").errorOutput())
                .contains("=ключ\\u202e")
                .doesNotContain("\u202e");
        awaitShard(shard -> Long.valueOf(0).equals(shard.pendingCount())
                && Long.valueOf(keys.size()).equals(shard.payoutCount()));
        runCommand(0, "status");
    }

    private void resolveUncertainPayouts() throws Exception {
        callProvider("PUT", "/v1/settings", "{\"lost_request_probability\": 1.0}");
        runCommand(0, "pay", writePayroll("7x", 3));
        awaitShard(shard -> Long.valueOf(3).equals(shard.uncertainCount()));
        callProvider("PUT", "/v1/settings", "{\"lost_request_probability\": 0.0}");
        assertThat(runCommand(4, "pay", writePayroll("7x", 3)).errorOutput()).contains("or an operator: 3");
        assertThat(runCommand(4, "uncertain", "list").output()).contains("7x-2");
        String export = directory.resolve("uncertain.csv").toString();
        runCommand(0, "uncertain", "export", "--output", export);
        for (int runIndex = 0; runIndex < 2; runIndex++) {
            assertThat(runCommand(
                                    0,
                                    "uncertain",
                                    "resolve",
                                    export,
                                    "--as",
                                    "cancelled",
                                    "--bank-confirmation",
                                    "case 1",
                                    "--reason",
                                    "lost",
                                    "--yes")
                            .output())
                    .contains("3 resolved, 0 failed");
        }
        assertThat(runCommand(
                                4,
                                "uncertain",
                                "resolve",
                                export,
                                "--as",
                                "paid",
                                "--bank-confirmation",
                                "case 2",
                                "--reason",
                                "wrong",
                                "--yes")
                        .output())
                .contains("0 resolved, 3 failed");
        runCommand(0, "uncertain", "list");
        String validRows = """
                again,7x-w0,10.01,USD,011000015,%1$d00,Worker,7x-0
                7x-1,7x-w1,10.01,USD,011000015,%1$d01,Worker,
                """;
        Map<String, String> errorsByRow = Map.of(
                "7x-2,7x-w2,99.00,USD,011000015,%1$d02,Worker,",
                "key 7x-2, which belongs to a payout with another amount",
                "orphan,7x-w9,10.01,USD,011000015,%1$d09,Worker,absent",
                "orphan cannot replace absent",
                "large,7x-w9,999999999.00,USD,011000015,%1$d09,Worker,",
                "large cannot be paid: amount_minor");
        for (Map.Entry<String, String> error : errorsByRow.entrySet()) {
            assertThat(runCommand(5, "pay", writeMixedRows(validRows + error.getKey()))
                            .errorOutput())
                    .contains(error.getValue());
        }
        assertThat(runCommand(4, "pay", writeMixedRows(validRows + "7x-2,7x-w2,10.01,USD,011000015,%1$d02,Other Name,"))
                        .output())
                .contains("1 new, 1 replayed, 1 conflicting");
        awaitShard(shard ->
                Long.valueOf(0).equals(shard.pendingCount()) && Long.valueOf(8).equals(shard.payoutCount()));
    }

    private String writeMixedRows(String rows) throws IOException {
        return Files.writeString(directory.resolve("mixed.csv"), HEADER + rows.formatted(getAccountPrefix("7x")) + "\n")
                .toString();
    }

    private void recoverLostRegion() throws Exception {
        runCommand(0, "outbox", "pause", "--all", "--reason", "keep unsent");
        awaitShard(shard ->
                Boolean.TRUE.equals(shard.outboxPaused()) && Long.valueOf(0).equals(shard.payoutsAtRisk()));
        cluster.stallReplication(ReplicationScope.ALL);
        String payroll = writePayroll("gap", 2_500);
        assertThat(runCommand(0, "pay", payroll).output()).contains("2,500 new");
        cluster.destroy("east");
        cluster.resumeReplication(ReplicationScope.ALL);
        // The first router is dead, and the shard has no primary yet.
        assertThat(runCommand(0, "pay", writePayroll("during", 10)).output()).contains("10 rows");
        awaitShard(shard -> shard.state().equals("awaiting_sign_off"));
        assertThat(runCommand(4, "status").output()).startsWith("PROBLEM  Shard 0: Payments wait for a sign-off");
        assertThat(runCommand(0, "ledger", "show", "latest").output())
                .contains("25,025.00", "Next: payoutdb ledger sign-off incident-");
        runCommand(9, "ledger", "show", "s0-e99");
        assertThat(runCommand(0, "ledger", "sign-off", "latest", "--reason", "reviewed")
                        .output())
                .contains("with 2,500 entries");
        runCommand(0, "outbox", "resume", "--shard", "0", "--reason", "signed off");
        Path export = directory.resolve("ledger.csv");
        JsonNode summary = runCommand(0, "ledger", "export", "latest", "--output", export.toString(), "--json")
                .parseJson();
        String text = Files.readString(export);
        assertThat(summary.get("count").asLong()).isEqualTo(2_500);
        assertThat(text.lines().filter(line -> line.startsWith("\"gap-")))
                .hasSize(2_500)
                .doesNotHaveDuplicates();
        assertThat(text)
                .contains(Hashing.sha256()
                        .hashString(text.substring(0, text.indexOf("#sha256")), StandardCharsets.UTF_8)
                        .toString());
        CommandRun secondRun = runCommand(0, "pay", payroll);
        assertThat(secondRun.output()).contains("0 new, 2,500 replayed");
        assertThat(secondRun.errorOutput()).contains("will now be paid: 2,500");
        awaitShard(shard ->
                Long.valueOf(0).equals(shard.pendingCount()) && Long.valueOf(0).equals(shard.unresolvedCount()));
        callProvider("PUT", "/v1/settings", "{\"max_page_size\": 1000}");
        assertThat(runCommand(4, "audit", "--json").parseJson().get("findings"))
                .map(finding -> finding.get("kind").asText() + " "
                        + finding.get("idempotency_key").asText())
                .containsExactly("unpaid 7x-1", "unpaid 7x-2");
        runCommand(0, "write-off", "7x-1", "7x-2", "--reason=paid by check", "--yes");
        assertThat(runCommand(0, "audit").output()).contains("Balanced: 2,518 payouts, 2,515 receipts");
        assertThat(runCommand(0, "actions").output()).contains("sign_off", "reviewed", "7x-0 as cancelled (case 1)");
        for (String site : List.of("central", "east")) {
            runCommand(0, "site", "restore", site, "--reason", "Routine check");
            assertThat(runCommand(0, "actions").output()).contains("declare_restored", "site " + site, "Routine check");
        }
    }

    private void findPlantedDifferences() throws Exception {
        String startTime = Instant.now().toString();
        callProvider("PUT", "/v1/settings", "{\"lost_request_probability\": 1.0}");
        runCommand(0, "pay", writePayroll("lost", 1));
        awaitShard(shard -> Long.valueOf(1).equals(shard.uncertainCount()));
        callProvider("PUT", "/v1/settings", "{\"lost_request_probability\": 0.0}");
        String export = directory.resolve("lost-uncertain.csv").toString();
        runCommand(0, "uncertain", "export", "--output", export);
        runCommand(
                0, "uncertain", "resolve", export, "--as=paid", "--bank-confirmation=wrong", "--reason=test", "--yes");
        callProvider(
                "POST",
                "/v1/submissions",
                Text.formatJson(Map.of(
                        "payouts",
                        List.of(
                                new PayoutRequest("gap-0", "gap-w0", 1002, "USD", DESTINATION),
                                new PayoutRequest("foreign", "w0", 5, "EUR", DESTINATION)))));
        JsonNode report = runCommand(4, "audit", "--json", "--settle-timeout=0").parseJson();
        assertThat(report.get("findings").findValuesAsText("kind"))
                .containsExactly("duplicate", "receipt_without_payout", "paid_without_receipt", "differing_amount");
        assertThat(report.get("currencies").findValuesAsText("difference_minor"))
                .containsExactly("5", "1");

        // The payout gap-0 is older than the range, and only its second arrival is in it.
        JsonNode rangeReport = runCommand(4, "audit", "--json", "--settle-timeout=0", "--since", startTime)
                .parseJson();
        assertThat(rangeReport.get("findings").findValuesAsText("kind"))
                .isEqualTo(report.get("findings").findValuesAsText("kind"));
        assertThat(rangeReport.get("payout_count").asInt()).isEqualTo(2);
        assertThat(runCommand(0, "export", "--since", startTime, "--output", export)
                        .output())
                .contains("Wrote 1 payouts");
        assertThat(runCommand(0, "export", "--before", startTime, "--output", export)
                        .output())
                .contains("Wrote 2,518 payouts");
        assertThat(runCommand(2, "audit", "--since=15/01/2027").errorOutput()).contains("is neither a date");
    }

    private String writePayroll(String name, int rowCount) throws IOException {
        String rows = IntStream.range(0, rowCount)
                .mapToObj(index -> "%1$s-%2$d,%1$s-w%2$d,10.01,USD,011000015,%3$d0%2$d,Worker,\n"
                        .formatted(name, index, getAccountPrefix(name)))
                .collect(Collectors.joining());
        return Files.writeString(directory.resolve(name + ".csv"), HEADER + rows)
                .toString();
    }

    /** Each file pays other accounts and destinations, so that none repeats another's wages. */
    private static int getAccountPrefix(String fileName) {
        return fileName.hashCode() & 0xFFFF;
    }

    private void callProvider(String method, String path, String body) throws Exception {
        ClusterFile file = cluster.getClusterFile();
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(file.providerUrl() + path))
                    .version(HttpClient.Version.HTTP_1_1)
                    .header("Authorization", "Bearer " + file.providerToken())
                    .method(method, HttpRequest.BodyPublishers.ofString(body))
                    .build();
            assertThat(http.send(request, HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(200);
        }
    }
}
