package dev.payoutdb.cli;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.GapLedger;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.SalvagedPayout;
import dev.payoutdb.testbed.cluster.WitnessLayout;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A forced failover on real processes, after which east returns with payouts that west never had. */
class SalvageIT extends AbstractCommandTest {
    private static final int PAYOUT_COUNT = Integer.getInteger("salvage.payouts", 3_000);
    private static final Duration SALVAGE_TIMEOUT = TIMEOUT.plusMillis(PAYOUT_COUNT);
    private static final String[] WEST_NODES = {"node-0-1", "node-0-4"};
    private static final List<String> FORCE = List.of(
            "failover",
            "--all",
            "--force",
            "--witness-group=0-spare",
            "--yes",
            "--statement=No power",
            "--reason=Test");

    /** The forced failover's ledger. A false failover on a busy machine changes its epoch. */
    private String ledgerId = "";

    @Test
    void paysTheSalvagedPayoutsOnceAndOnlyOnRequest(@TempDir Path files) throws Exception {
        startCluster(createOptions().setWitnessLayout(WitnessLayout.ONE_REGION), "west");
        List<PayoutRequest> requests = loseUnsentPayouts();
        forceFailover();
        cluster.start("east");
        await().atMost(SALVAGE_TIMEOUT).until(() -> getSalvage().sources().size() >= 4);

        assertThat(getSalvage().missingCount()).isEqualTo(PAYOUT_COUNT);
        assertThat(runCommand("status").output()).contains("payoutdb ledger salvage export " + ledgerId);
        assertThat(runCommand(0, "ledger", "show", ledgerId).output())
                .contains("waives witness-0-east-0, which does not answer", "salvage list " + ledgerId);
        assertThat(runCommand(0, "ledger", "salvage", "list", ledgerId).output())
                .containsPattern("wage-0 .*needs_review")
                .containsPattern("wage-1 .*payable");
        Path file = files.resolve("salvage.jsonl");
        runCommand(0, "ledger", "salvage", "export", "incident-" + ledgerId, "--output", file.toString());
        assertThat(client.createOperatorClient().listShards().getFirst().payoutCount())
                .isZero();
        checkRefusesAnEditedFile(file);

        submitUnderAnotherKey(requests.getLast());
        // That wage refuses its whole run.
        assertThat(payFile(ExitCodes.ATTENTION, file)).isEqualTo(Map.of("refused", PAYOUT_COUNT - 1));
        runCommand(0, "cancel", "rerun", "--reason=The salvage pays it", "--yes");
        assertThat(payFile(0, file, "--allow-repeated-wages")).isEqualTo(Map.of("created", PAYOUT_COUNT - 1));
        assertThat(payFile(0, file)).isEqualTo(Map.of("replayed", PAYOUT_COUNT - 1));

        // The file has the original requests, so the client's own repetition is a replay too.
        assertThat(client.openSession().submitPayouts(requests.subList(1, PAYOUT_COUNT)))
                .extracting(Result::getOrThrow)
                .allMatch(payout -> payout.replayed() && "january".equals(payout.payRunId()));
        assertThat(getSalvage().missingCount()).isEqualTo(1);
        runCommand(0, "ledger", "salvage", "dismiss", ledgerId, "--reason=It was cancelled", "--yes");
        assertThat(client.createOperatorClient().listSalvagedPayouts(ledgerId).stream()
                        .limit(2))
                .extracting(SalvagedPayout::status)
                .containsExactly("dismissed", "stored");
        runCommand(0, "outbox", "resume", "--all", "--reason=Salvaged");
        await().atMost(SALVAGE_TIMEOUT)
                .until(() -> client.createOperatorClient().listOwedPayouts(null).stream()
                        .findAny()
                        .isEmpty());
        JsonNode statistics = cluster.createProviderApi().get("/v1/stats").requireSuccess();
        assertThat(statistics.required("receipt_count").asLong()).isEqualTo(PAYOUT_COUNT - 1);
        assertThat(statistics.required("duplicate_count").asLong()).isZero();
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(runCommand("status").output()).doesNotContain("salvage"));
    }

    @Test
    void listsThePayoutsOfANodeWithADamagedStateAsLatestAfterAFailback() throws Exception {
        startCluster(createOptions().setWitnessLayout(WitnessLayout.ONE_REGION), "west");
        loseUnsentPayouts();
        cluster.destroy("node-0-2", "node-0-3", "witness-0-east-0", "witness-0-east-1", "witness-0-east-2");
        try (Stream<Path> paths = Files.walk(cluster.getDirectory())) {
            Files.write(
                    paths.filter(path ->
                                    path.endsWith("CURRENT") && path.toString().contains("node-0-0"))
                            .collect(onlyElement()),
                    new byte[16]);
        }
        forceFailover();

        cluster.start("east");

        await().atMost(SALVAGE_TIMEOUT).until(() -> !getSalvage().sources().isEmpty());
        assertThat(getSalvage().sources()).containsExactly("node-0-0");
        assertThat(getSalvage().missingCount()).isEqualTo(PAYOUT_COUNT);
        runCommand(0, "outbox", "resume", "--all", "--reason=Orders repeated");
        await().atMost(SALVAGE_TIMEOUT)
                .untilAsserted(() -> runCommand(0, "switchover", "--all", "--to-site=east", "--reason=Failback"));
        assertThat(runCommand(0, "ledger", "show", "latest").output()).doesNotContain(ledgerId);
        assertThat(runCommand(0, "ledger", "salvage", "list", "latest").output())
                .containsPattern("wage-0 .*needs_review")
                .containsPattern("wage-1 .*payable");
    }

    private List<PayoutRequest> loseUnsentPayouts() {
        runCommand(0, "outbox", "pause", "--all", "--reason=Keep them unsent");
        // A running standby would copy from the witnesses after a wrong suspicion, even with its replication stalled.
        cluster.kill(WEST_NODES);
        List<PayoutRequest> requests = IntStream.range(0, PAYOUT_COUNT)
                .mapToObj(index -> new PayoutRequest(
                                "wage-" + index,
                                "worker-" + index,
                                1_000 + index,
                                "USD",
                                new Destination("011000015", Integer.toString(10_000_000 + index), "Zoë O'Neil"),
                                "=1+1 \"01/2027\"",
                                Map.of("site", "a"),
                                null)
                        .withPayRunId("january"))
                .toList();
        client.openSession().submitPayouts(requests).forEach(Result::getOrThrow);
        runCommand(0, "cancel", "wage-0", "--reason=Left the company", "--yes");
        cluster.kill(Death.SILENT, "east");
        cluster.start(WEST_NODES);
        await().atMost(TIMEOUT).until(() -> runCommand("status").output().contains("no primary"));
        return requests;
    }

    private void forceFailover() {
        String refusal =
                runCommand(7, FORCE.toArray(String[]::new)).errorOutput().strip();
        String options = refusal.substring(refusal.indexOf("--lost-witness"));
        assertThat(options)
                .isEqualTo(
                        "--lost-witness witness-0-east-0 --lost-witness witness-0-east-1 --lost-witness witness-0-east-2");

        runCommand(
                0,
                Stream.concat(FORCE.stream(), Splitter.on(' ').splitToStream(options))
                        .toArray(String[]::new));
        ledgerId = client.createOperatorClient().listLedgers(0).stream()
                .filter(ledger -> ledger.forced() != null)
                .collect(onlyElement())
                .id();
        runCommand(0, "ledger", "confirm-fence", ledgerId, "--reason=The old gateway is stopped", "--yes");
        await().atMost(TIMEOUT)
                .until(() -> client.createOperatorClient()
                        .getLedger(ledgerId)
                        .signOffBlockers()
                        .isEmpty());
        runCommand(0, "ledger", "sign-off", ledgerId, "--reason=Receipts read");
    }

    private void checkRefusesAnEditedFile(Path file) throws IOException {
        Path edited = Files.write(
                file.resolveSibling("edited.jsonl"), Files.readAllLines(file).subList(0, 2));
        assertThat(runCommand(5, "pay", edited.toString()).errorOutput()).contains("cut short or edited");
        runCommand(5, "pay", edited.toString(), "--expect-count=3");
        runCommand(0, "pay", edited.toString(), "--expect-count=2", "--dry-run");
        runCommand(2, "pay", file.toString(), "--pay-run=other");
    }

    private void submitUnderAnotherKey(PayoutRequest wage) {
        PayoutRequest rerun = new PayoutRequest(
                        "rerun",
                        wage.accountId(),
                        wage.amountMinor() + 1,
                        wage.currency(),
                        wage.destination(),
                        null,
                        null,
                        null)
                .withPayRunId("january-again");
        client.openSession().submitPayouts(List.of(rerun)).forEach(Result::getOrThrow);
    }

    /** Returns the number of payouts with each result. */
    private Map<String, Integer> payFile(int expectedExitCode, Path file, String... options) throws IOException {
        return runCommand(
                        expectedExitCode,
                        Stream.concat(Stream.of("pay", file.toString(), "--json"), Stream.of(options))
                                .toArray(String[]::new))
                .parseJson()
                .required("totals")
                .valueStream()
                .collect(Collectors.toMap(
                        total -> total.required("result").asText(),
                        total -> total.required("count").asInt()));
    }

    private GapLedger.Salvage getSalvage() {
        return client.createOperatorClient().getLedger(ledgerId).salvage();
    }
}
