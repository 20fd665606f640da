package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import dev.payoutdb.client.Session;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.payout.Employers;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The commands and the SDK, for employers other than default. */
class EmployerIT extends AbstractPayFileTest {
    private static final String NO_THRESHOLD = "--approval-threshold=none";

    private static final Destination DESTINATION = new Destination("011000015", "55501234", "Worker");

    @Test
    void addsUpdatesAndListsAnEmployer() throws IOException {
        runCommand(0, "employer", "add", "named", NO_THRESHOLD, "--name=Named Ltd");
        runCommand(0, "employer", "add", "named", NO_THRESHOLD, "--name=Named Ltd");
        assertThat(runCommand("employer", "add", "named", NO_THRESHOLD, "--name=Other")
                        .errorOutput())
                .contains("version=1");
        runCommand(0, "employer", "update", "named");

        assertThat(runCommand(0, "employer", "list", "--json").parseJson().get("employers"))
                .anySatisfy(employer ->
                        assertThat(employer.path("display_name").asText()).isEqualTo("Named Ltd"));
        assertThat(runCommand(2, "outbox", "pause", "--all", "--reason=test", "--employer=named")
                        .errorOutput())
                .contains("concerns all employers");
    }

    @Test
    void paysAFileOnlyUnderOneEmployer() throws IOException {
        runCommand(0, "employer", "add", "first", NO_THRESHOLD);
        runCommand(0, "employer", "add", "second", NO_THRESHOLD);
        String rows = "jan-1,w1,9.50 jan-2,w2,8.00";
        assertThat(payRows(rows, "--pay-run=~jan", "--employer=mistyped").errorOutput())
                .contains("There is no employer mistyped");
        payRows(0, rows, "--pay-run=~jan", "--employer=first", "--wait");

        assertThat(payRows(5, rows, "--pay-run=~jan", "--employer=second").errorOutput())
                .contains("was sent under another employer");
        payRows(4, rows, "--pay-run=~jan");
        payRows(0, rows, "--pay-run=~jan", "--employer=first");

        assertWages("");
        runCommand(0, "pay-run", "show", "~jan", "--employer=first");
        JsonNode runs = runCommand(0, "pay-run", "list", "--since=2020-01-01", "--employer=first", "--json")
                .parseJson()
                .get("pay_runs");
        assertThat(runs.findValuesAsText("pay_run_id")).containsExactly(expandPrefix("~jan"));
        Path export = directory.resolve("first.csv");
        runCommand(0, "export", "--employer=first", "--output=" + export);
        // Only the last three columns have stored IDs.
        assertThat(Files.readString(export).replaceAll("(,[^,\n]*){3}\n", "\n"))
                .contains(expandPrefix("~jan-2"))
                .doesNotContain(Employers.MARKER);
    }

    @Test
    void exportsTheStoredIdsAndMarksHeldPayouts() throws IOException {
        runCommand(0, "employer", "add", "exporting", NO_THRESHOLD);
        String releaseOption =
                "--release-at=" + Instant.now().plus(Duration.ofDays(20)).truncatedTo(ChronoUnit.SECONDS);
        payRows(0, "due,w1,9.50", "--pay-run=~jan", "--employer=exporting");
        payRows(0, "dated,w2,8.00", "--pay-run=~feb", "--employer=exporting", releaseOption);
        UnaryOperator<String> toStoredId = id -> Employers.toStoredId("exporting", expandPrefix(id));

        String csv = runExport("exporting", "pending.csv");
        String jsonLines = runExport("exporting", "pending.jsonl");

        assertThat(csv.replace("\"", "").replace("'", ""))
                .contains(
                        ",hold_reason,stored_idempotency_key,stored_account_id,stored_replaces",
                        ",,%s,%s,".formatted(toStoredId.apply("~due"), toStoredId.apply("~w1")),
                        ",schedule,%s,%s,".formatted(toStoredId.apply("~dated"), toStoredId.apply("~w2")),
                        "held_count=1 ");
        assertThat(jsonLines)
                .contains("\"stored_idempotency_key\":\"%s\"".formatted(toStoredId.apply("~due")), "held_count=1 ");
    }

    private String runExport(String employer, String fileName) throws IOException {
        Path export = directory.resolve(fileName);
        runCommand(0, "export", "--employer=" + employer, "--output=" + export);
        return Files.readString(export);
    }

    @Test
    void balancesAManualDeliveryWithoutThePrefixAndShowsOtherAcceptedPayments() {
        runCommand(0, "employer", "add", "delivering", NO_THRESHOLD);
        Session session = client.forEmployer("delivering").openSession();
        runWhilePaused(() -> {
            session.submitPayout(new PayoutRequest("manual", "manual", 950, "USD", DESTINATION));
            cluster.createProviderApi()
                    .post(
                            "/v1/manual-payments",
                            Map.of("payouts", List.of(createDelivery("manual", 950), createDelivery("vendor", 700))))
                    .requireSuccess();
        });
        await().atMost(Duration.ofMinutes(1))
                .until(() -> client.createOperatorClient().listUnexplainedReceipts(false).stream()
                                .count()
                        == 2);
        runCommand(0, "receipts", "accept", "--reason=Manual deliveries", "--yes");

        assertThat(runCommand(0, "audit").output()).contains("Not compared: 1 payments of 7.00 USD");
        assertThat(cluster.createProviderApi()
                        .post(
                                "/v1/receipts/lookup",
                                Map.of("idempotency_keys", List.of(Employers.toStoredId("delivering", "manual"))))
                        .requireSuccess()
                        .toString())
                .doesNotContain("delivering");
    }

    private static Map<String, Object> createDelivery(String id, long amountMinor) {
        return Map.of(
                "idempotency_key", id,
                "account_id", id,
                "amount_minor", amountMinor,
                "currency", "USD",
                "destination",
                        Map.of(
                                "routing_number", DESTINATION.routingNumber(),
                                "account_number", DESTINATION.accountNumber(),
                                "holder_name", DESTINATION.holderName()));
    }

    @Test
    void reissuesUnderTheEmployersPrefixAndBalancesWithTheBank() {
        runCommand(0, "employer", "add", "reissuing", NO_THRESHOLD);
        runWhilePaused(() -> {
            payRows(0, "a,w1,9.50 b,w2,8.00", "--pay-run=~jan", "--employer=reissuing");
            runCommand(0, "cancel", "~a", "~b", "--employer=reissuing", "--reason=test", "--yes");
        });

        runCommand(0, "reissue", "~a", "--employer=reissuing", "--yes");
        runCommand(
                0,
                "reissue",
                Employers.toStoredId("reissuing", "~a"),
                Employers.toStoredId("reissuing", "~b"),
                "--yes");

        Session session = client.forEmployer("reissuing").openSession();
        assertThat(session.openPayRun(expandPrefix("~jan")).listPayouts(null).stream())
                .filteredOn(payout -> payout.replaces() != null)
                .map(Payout::idempotencyKey)
                .hasSize(2)
                .allMatch(key -> key.startsWith("reissue-"));
        runCommand(0, "audit");
    }

    @Test
    void paysASalvageExportOfSeveralEmployers() throws IOException {
        runCommand(0, "employer", "add", "salvaged", NO_THRESHOLD);
        String lines = formatRequest("salvaged", "with-run", 1, true)
                + formatRequest("salvaged", "without-run", 2, false)
                + formatRequest(Employers.DEFAULT, "with-run", 3, true)
                + formatRequest(Employers.DEFAULT, "without-run", 4, false);
        String file = Files.writeString(
                        directory.resolve("salvage.jsonl"),
                        lines
                                + "{\"sha256\":\"%s\"}\n"
                                        .formatted(Hashing.sha256().hashString(lines, StandardCharsets.UTF_8)))
                .toString();

        assertThat(runCommand(0, "pay", file, "--json")
                        .parseJson()
                        .at("/totals/0/count")
                        .asInt())
                .isEqualTo(4);

        assertThat(client.forEmployer("salvaged").openSession().lookUpPayouts(List.of("with-run", "without-run")))
                .map(result -> result.getOrThrow().amountMinor())
                .containsExactly(1L, 2L);
    }

    private static String formatRequest(String employer, String id, int amountMinor, boolean hasRun) {
        String storedId = Employers.toStoredId(employer, id);
        return """
                {"idempotency_key":"%s","account_id":"%s","amount_minor":%d,"currency":"USD",%s\
                "destination":{"routing_number":"011000015","account_number":"5550100","holder_name":"Pat"}}
                """.formatted(
                        storedId, storedId, amountMinor, hasRun ? "\"pay_run_id\":\"%s\",".formatted(storedId) : "");
    }

    @Test
    void waitsForAHeldRunBeyondTheWaitTimeout() throws IOException {
        runCommand(0, "employer", "add", "dated", NO_THRESHOLD);

        payRows(
                0,
                "fri-1,w1,9.50",
                "--pay-run=~fri",
                "--employer=dated",
                "--wait",
                "--wait-timeout=8",
                "--release-at=" + Instant.now().plusSeconds(12));

        assertThat(runCommand(0, "payout", "~fri-1", "--history", "--employer=dated", "--json")
                        .parseJson()
                        .findValuesAsText("event"))
                .startsWith("created")
                .endsWith("paid");
        assertThat(runCommand(0, "payout", "~fri-1", "--history", "--employer=dated")
                        .output())
                .contains("created", "paid");
    }
}
