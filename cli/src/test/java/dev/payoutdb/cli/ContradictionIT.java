package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.Listing;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutScan;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.Session;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.testbed.cluster.ClusterFile;
import dev.payoutdb.testbed.cluster.WitnessLayout;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A forced failover on real processes, after which the bank's log contradicts the shard's. */
class ContradictionIT extends AbstractCommandTest {
    private static final Map<String, Object> REPLACEMENT = Map.of(
            "idempotency_key",
            "third",
            "replaces",
            "second",
            "account_id",
            "w1",
            "amount_minor",
            400,
            "currency",
            "USD",
            "destination",
            DESTINATION);

    /** Each continues a list that began before the forced failover. */
    private final List<Runnable> listContinuations = new ArrayList<>();

    @Test
    void blocksSignOffUntilAnOperatorSettlesTheContradiction() throws Exception {
        startCluster(createOptions().setWitnessLayout(WitnessLayout.ONE_REGION), "west");
        String lostToken = forceFailoverAfterPlantedReceipt();
        checkBlockedSignOff();
        checkLostToken(lostToken);
        assertThat(listContinuations)
                .hasSize(3)
                .allSatisfy(continuation -> assertThatThrownBy(continuation::run)
                        .isInstanceOfSatisfying(
                                PayoutdbException.class,
                                error -> assertThat(error.getProblem().code()).isEqualTo("token_lost")));
        settleAndResume();
        checkWithheldAccount();
    }

    /** Returns a session token from the unknown range. */
    private String forceFailoverAfterPlantedReceipt() throws Exception {
        runCommand(0, "outbox", "pause", "--all", "--reason", "keep unsent");
        Session session = client.openSession();
        session.submitPayout(createRequest("contradicted", 100));
        session.submitPayout(createRequest("unaffected", 200));
        awaitShard(shard ->
                Long.valueOf(2).equals(shard.payoutCount()) && Long.valueOf(0).equals(shard.payoutsAtRisk()));
        // The old primary may find the planted receipts, and west must not learn of that.
        cluster.stallReplication(ReplicationScope.ALL);
        assertThat(callProvider("/v1/submissions", Map.of("payouts", List.of(createRequest("contradicted", 999)))))
                .contains("receipt_id");
        // The replaced payout is in no log, as if it had been lost in the unknown range.
        assertThat(callProvider("/v1/submissions", Map.of("payouts", List.of(REPLACEMENT))))
                .contains("receipt_id");
        session.submitPayout(createRequest("lost", 300));
        beginLists();
        cluster.destroy("east");
        cluster.resumeReplication(ReplicationScope.ALL);
        await().atMost(TIMEOUT).until(() -> runCommand("status").output().contains("no primary"));
        runCommand(
                0,
                "failover",
                "--all",
                "--force",
                "--witness-group",
                "0-spare",
                "--lost-witness=witness-0-east-0",
                "--lost-witness=witness-0-east-1",
                "--lost-witness=witness-0-east-2",
                "--yes",
                "--statement",
                "east is destroyed",
                "--reason",
                "test");
        runCommand(0, "ledger", "confirm-fence", "latest", "--reason", "the old gateway is destroyed", "--yes");
        return session.getToken();
    }

    /** Every page is read through a new listing, so that only its cursor connects it to the first. */
    private void beginLists() {
        OperatorClient operator = client.createOperatorClient();
        String accountId = createRequest("lost", 300).accountId();
        for (Supplier<Listing<Payout>> list : List.<Supplier<Listing<Payout>>>of(
                () -> operator.listPayouts(null, null),
                () -> client.openSession().listAccountPayouts(accountId))) {
            String cursor = list.get().getPage(null, 1).nextCursor();
            listContinuations.add(() -> list.get().getPage(cursor, 1));
        }
        PayoutScan scan = operator.openPayoutScan();
        assertThat(scan.listRange(0, 0, Long.MAX_VALUE).stream()).hasSize(3);
        listContinuations.add(scan::verifyPositions);
    }

    private void checkBlockedSignOff() {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(
                                client.createOperatorClient().getLedger("s0-e2").signOffBlockers())
                        .singleElement()
                        .asString()
                        .contains("contradict"));
        assertThat(runCommand("ledger", "show", "latest").output())
                .contains("contradicted", "provider", "is for other content than the payout with this key");
        CommandRun refused = runCommand("ledger", "sign-off", "latest", "--reason", "too early");
        assertThat(refused.exitCode()).isNotZero();
        assertThat(refused.toString()).contains("contradict");
        assertThat(client.createOperatorClient().getLedger("s0-e2").signedOff()).isFalse();
    }

    private void checkLostToken(String lostToken) throws Exception {
        for (String path : List.of(
                "/v1/gap-ledgers",
                "/v1/gap-ledgers/s0-e2",
                "/v1/gap-ledgers/s0-e2/entries",
                "/v1/gap-ledgers/s0-e2/export",
                "/v1/incidents/incident-s0-e2/export",
                "/v1/payout-export",
                "/v1/payouts?state=uncertain")) {
            assertThat(send(createApiRequest(path, lostToken), 409)).contains("token_lost", "s0-e2");
        }
        HttpRequest.Builder settle = createApiRequest("/v1/gap-ledgers/s0-e2/settle-contradictions", lostToken)
                .POST(HttpRequest.BodyPublishers.ofString(
                        "{\"reason\": \"stale session\", \"contradiction_count\": 1}"));
        assertThat(send(settle, 409)).contains("token_lost", "not_committed");
        assertThat(client.createOperatorClient().getLedger("s0-e2").signOffBlockers())
                .hasSize(1);
    }

    private void settleAndResume() throws Exception {
        runCommand(0, "ledger", "settle-contradictions", "latest", "--reason", "bank case 4711", "--yes");
        runCommand(0, "ledger", "sign-off", "latest", "--reason", "reviewed");
        runCommand(0, "outbox", "resume", "--all", "--reason", "signed off");
        awaitShard(shard -> Long.valueOf(0).equals(shard.pendingCount()));
        assertThat(runCommand(0, "payout", "unaffected").output()).contains("paid");
        assertThat(runCommand(4, "uncertain", "list").output()).contains("contradicted");
        assertThat(callProvider("/v1/receipts/lookup", Map.of("idempotency_keys", List.of("contradicted"))))
                .containsOnlyOnce("receipt_id");
        assertThat(runCommand(0, "actions").output()).contains("settle_contradictions", "bank case 4711");
    }

    private void checkWithheldAccount() {
        assertThat(runCommand("ledger", "show", "latest").output()).contains("withholds the payouts of the account w1");
        assertThat(submitAndAwaitState("before-release")).isEqualTo(PayoutState.UNCERTAIN);
        assertThat(releaseAccount("w2").toString()).contains("does not withhold the account w2");
        releaseAccount("w1").expectExit(0);
        assertThat(runCommand(0, "actions").output()).contains("s0-e2, withheld keys [first], released accounts [w1]");
        assertThat(submitAndAwaitState("first")).isEqualTo(PayoutState.UNCERTAIN);
        assertThat(submitAndAwaitState("after-release")).isEqualTo(PayoutState.PAID);
    }

    private CommandRun releaseAccount(String accountId) {
        return runCommand(
                "ledger",
                "settle-contradictions",
                "s0-e2",
                "--withhold-key",
                "first",
                "--release-account",
                accountId,
                "--reason",
                "chain reviewed",
                "--yes");
    }

    private PayoutState submitAndAwaitState(String key) {
        Session session = client.openSession();
        return await().atMost(TIMEOUT)
                .until(
                        () -> session.submitPayout(new PayoutRequest(key, "w1", 400, "USD", DESTINATION))
                                .state(),
                        state -> state != PayoutState.PENDING);
    }

    private static PayoutRequest createRequest(String key, long amountMinor) {
        return new PayoutRequest(key, "w0", amountMinor, "USD", DESTINATION);
    }

    private HttpRequest.Builder createApiRequest(String path, String sessionToken) {
        ClusterFile file = cluster.getClusterFile();
        return HttpRequest.newBuilder(URI.create(file.getApiUrl("west") + path))
                .header("Authorization", "Bearer " + file.operatorToken())
                .header("Session-Token", sessionToken);
    }

    private String callProvider(String path, Object body) throws Exception {
        ClusterFile file = cluster.getClusterFile();
        return send(
                HttpRequest.newBuilder(URI.create(file.providerUrl() + path))
                        .header("Authorization", "Bearer " + file.providerToken())
                        .POST(HttpRequest.BodyPublishers.ofString(Text.formatJson(body))),
                200);
    }

    private static String send(HttpRequest.Builder request, int expectedStatus) throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> response = http.send(
                    request.version(HttpClient.Version.HTTP_1_1).build(), HttpResponse.BodyHandlers.ofString());
            assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
            return response.body();
        }
    }
}
