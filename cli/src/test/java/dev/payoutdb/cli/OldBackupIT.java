package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Sets;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores the backup of each release by the steps of docs/backups.md. The bank has paid more than the backup shows. */
class OldBackupIT extends AbstractArchiveTest {
    private static final List<String> REQUEST_FIELDS =
            List.of("account_id", "amount_minor", "currency", "destination", "reference", "metadata");
    private static final Pattern PROVIDER_CONFIRMATION = Pattern.compile("configuration confirm '(provider[^']*)'");

    @ParameterizedTest
    @ValueSource(strings = {"0.4.0", "0.5.0", "0.6.0", "0.7.0"})
    void paysEveryoneOnceAfterARestoreOfRelease(String version) throws IOException {
        extractArchive(version + "-backup");
        Path clusterDirectory = directory.resolve("cluster");
        String backup = clusterDirectory.resolve("backup").toString();
        CommandRun.run("backup", "verify", backup).expectExit(0);
        CommandRun.run("restore", backup, "--dir", clusterDirectory.toString()).expectExit(0);
        startCluster(
                createOptions().setShardCount(2).putSetting(Setting.RECEIPT_LOG_INTERVAL_MS, 200), LocalCluster.WEST);
        api = cluster.createOperatorApi(LocalCluster.WEST);
        signOffRestore();

        assertStoredDataIsServed();
        CommandRun payRun = resubmitEverything();
        runCommand(0, "outbox", "resume", "--all", "--reason", "No order was lost");
        approveHeldRun();

        await().atMost(PAYMENT_TIMEOUT).untilAsserted(this::assertEveryoneIsPaidOnce);
        assertThat(payRun.output()).contains(" 0 new, 30 replayed");
    }

    /** Runs the confirmations that {@code status} shows. The simulated bank has another port than in the backup. */
    private void confirmProviderUrl() {
        PROVIDER_CONFIRMATION
                .matcher(runCommand("status").output())
                .results()
                .forEach(match ->
                        runCommand("configuration", "confirm", match.group(1), "--all", "--reason", "New port"));
    }

    private void signOffRestore() {
        List<String> ledgerIds = api.listAll("/v1/gap-ledgers").stream()
                .filter(ledger -> ledger.required("cause").asText().equals("restore"))
                .map(ledger -> ledger.required("id").asText())
                .toList();
        assertThat(ledgerIds).hasSize(2);
        ledgerIds.forEach(
                id -> runCommand(0, "ledger", "confirm-fence", id, "--reason", "The old cluster is gone", "--yes"));
        for (String id : ledgerIds) {
            await().atMost(TIMEOUT).untilAsserted(() -> {
                confirmProviderUrl();
                runCommand(0, "ledger", "sign-off", id, "--reason", "Restored");
            });
        }
    }

    private void assertStoredDataIsServed() {
        Map<String, JsonNode> payouts = api.listAll("/v1/payouts").stream()
                .collect(Collectors.toMap(AbstractArchiveTest::getKey, payout -> payout));
        for (JsonNode payout : expected.required("payouts")) {
            assertThat(payouts).containsKey(getKey(payout));
            boolean hasLaterResult =
                    hasState(payout, "submitted") || (hasState(payout, "pending") && !payout.hasNonNull("hold_reason"));
            ObjectNode fields = payout.deepCopy();
            // Until the resume, a pending payout can also be resolved.
            fields.remove("allowed_actions");
            assertHasFields(
                    payouts.get(getKey(payout)),
                    hasLaterResult ? fields.retain(REQUEST_FIELDS) : fields,
                    getKey(payout));
        }
        assertThat(api.listAll("/v1/operator-actions")).containsAll(expected.required("operator_actions"));
    }

    private void assertEveryoneIsPaidOnce() {
        Set<String> unpaidKeys = collectKeys(streamExpected("payouts")
                .filter(payout -> hasState(payout, "uncertain") || hasState(payout, "cancelled")));
        Set<String> expectedKeys = Sets.difference(
                collectKeys(Stream.concat(streamExpected("payouts"), streamExpected("requests"))), unpaidKeys);
        assertThat(collectKeys(api.listAll("/v1/payouts").stream().filter(payout -> hasState(payout, "paid"))))
                .containsExactlyInAnyOrderElementsOf(expectedKeys);
        assertThat(listArrivals()).containsExactlyInAnyOrderElementsOf(expectedKeys);
    }
}
