package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.Contradiction;
import dev.payoutdb.core.proto.LedgerView;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.workload.Cancellations;
import dev.payoutdb.simulation.workload.Results;
import java.util.Comparator;
import java.util.List;

/** A forced ledger withholds the payouts that a lost replacement or an invalid receipt may have paid. */
class ForcedContradictionTest extends ForcedScenario {
    @SeededTest
    void doesNotSendAPayoutWhoseCancellationAndPaidReplacementLieInTheUnknownRange(long seed) {
        startWithOneRegion(seed, 1);
        bank.setFaults(BankFaults.createLostRequests());
        String key = writeReplicatedUnsentPayout();
        operator.resolve(awaitState(key, PayoutState.UNCERTAIN), PayoutState.CANCELLED);
        bank.clearFaults();
        String accountId = awaitState(key, PayoutState.CANCELLED).getEvidence().getAccountId();
        PayoutRequest replacement =
                clients.createRequest(accountId).toBuilder().setReplaces(key).build();
        awaitReceipts(List.of(write(createSession(), replacement)));
        loseEast();
        forceFailover();
        cluster.runFor(OBSERVATION_MS);
        operator.settleContradictions(0, getModel().getEpoch());
        confirmAndSignOff();
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.findReceipt(key)).isNull();
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.UNCERTAIN);
    }

    @SeededTest
    void doesNotSendAResubmittedPayoutThatWasLostWithItsCancellationAndHasAPaidReplacement(long seed) {
        startWithOneRegion(seed, 1);
        stallReplication();
        bank.setFaults(BankFaults.createLostRequests());
        PayoutRequest original = createRequest();
        String key = write(createSession(), original);
        operator.resolve(awaitState(key, PayoutState.UNCERTAIN), PayoutState.CANCELLED);
        bank.clearFaults();
        awaitState(key, PayoutState.CANCELLED);
        PayoutRequest replacement = clients.createRequest(original.getAccountId()).toBuilder()
                .setReplaces(key)
                .build();
        awaitReceipts(List.of(write(createSession(), replacement)));
        loseEast();
        forceFailover();
        cluster.runFor(OBSERVATION_MS);
        operator.settleContradictions(0, getModel().getEpoch());
        confirmAndSignOff();
        write(createSession(), original);
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.findReceipt(key)).isNull();
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.UNCERTAIN);
    }

    @SeededTest
    void rebuildsTheClaimOfALostPayoutThatOnlyItsReplacementsReceiptNames(long seed) {
        startWithOneRegion(seed, 3);
        stallReplication();
        bank.setFaults(BankFaults.createLostRequests());
        PayoutRequest original = clients.createRequest(0, 1);
        String key = write(createSession(), original);
        operator.resolve(awaitState(key, PayoutState.UNCERTAIN), PayoutState.CANCELLED);
        bank.clearFaults();
        awaitState(key, PayoutState.CANCELLED);
        // Shard 1 has neither the replacement's account nor its claim.
        PayoutRequest replacement = clients.createRequest(0, 0).toBuilder()
                .setAccountId(original.getAccountId())
                .setReplaces(key)
                .build();
        awaitReceipts(List.of(write(createSession(), replacement)));
        forceFailoverAndSettle();
        PayoutRequest onOtherShard = original.toBuilder()
                .setAccountId(clients.createRequest(2, 0).getAccountId())
                .build();
        assertError(tryWrite(createSession(), onOtherShard), ErrorCode.IDEMPOTENCY_CONFLICT);
    }

    @SeededTest
    void doesNotSendTheFirstPayoutOfAChainWhoseCancellationsLieInTheUnknownRange(long seed) {
        startWithOneRegion(seed, 1);
        bank.setFaults(BankFaults.createLostRequests());
        String key = writeReplicatedUnsentPayout();
        payThroughChain(key, 2);
        forceFailoverAndSettle();
        String otherAccountsKey = writePayout();
        awaitReceipts(List.of(otherAccountsKey));
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.findReceipt(key)).isNull();
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.UNCERTAIN);
    }

    @SeededTest
    void doesNotSendTheResubmittedFirstPayoutOfALostChain(long seed) {
        startWithOneRegion(seed, 1);
        stallReplication();
        bank.setFaults(BankFaults.createLostRequests());
        PayoutRequest original = createRequest();
        String key = write(createSession(), original);
        payThroughChain(key, 3);
        forceFailoverAndSettle();
        awaitPromotionAfter(() -> restart(standby));
        write(createSession(), original);
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.findReceipt(key)).isNull();
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.UNCERTAIN);
    }

    @SeededTest
    void paysAWithheldAccountAgainAfterItsReleaseExceptForTheNamedKeys(long seed) {
        startWithOneRegion(seed, 1);
        stallReplication();
        bank.setFaults(BankFaults.createLostRequests());
        PayoutRequest original = createRequest();
        String key = write(createSession(), original);
        payThroughChain(key, 2);
        forceFailoverAndSettle();
        assertThat(readNewestLedger().getLedger().getWithheldAccountIdsList()).containsExactly(original.getAccountId());
        operator.settleContradictions(0, getModel().getEpoch(), List.of(key), List.of(original.getAccountId()));
        cluster.runFor(1_000);
        write(createSession(), original);
        awaitReceipts(List.of(write(createSession(), clients.createRequest(original.getAccountId()))));
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.UNCERTAIN);
    }

    @SeededTest
    void sendsNoPayoutThatAWithheldAccountReceivedDuringAPause(long seed) {
        startWithOneRegion(seed, 1);
        setBankConnected(false);
        cluster.runFor(1_000);
        PayoutRequest replicated = createRequest();
        String accountId = replicated.getAccountId();
        write(createSession(), replicated);
        cluster.runFor(1_000);
        stallReplication();
        new Cancellations(cluster, operator).cancelPayout(replicated, _ -> {});
        cluster.runFor(1_000);
        setBankConnected(true);
        bank.setFaults(BankFaults.createLostRequests());
        String key = write(createSession(), clients.createRequest(accountId));
        payThroughChain(key, 2);
        loseEast();
        forceFailover();
        cluster.runFor(OBSERVATION_MS);
        operator.settleContradictions(0, getModel().getEpoch());
        signOffWithoutResume(0);
        List<String> withheldKeys =
                List.of(replicated.getIdempotencyKey(), write(createSession(), clients.createRequest(accountId)));

        operator.settleContradictions(0, getModel().getEpoch(), List.of(key), List.of(accountId));
        cluster.runFor(1_000);
        resumeOutbox(0);

        awaitReceipts(List.of(write(createSession(), clients.createRequest(accountId))));
        assertThat(withheldKeys)
                .allSatisfy(
                        withheld -> assertThat(readPayout(withheld).getState()).isEqualTo(PayoutState.UNCERTAIN));
    }

    @SeededTest
    void staysBlockedUntilAnOperatorNamesThePayoutsOfReceiptsWithoutAKey(long seed) {
        startWithOneRegion(seed, 1);
        String replicatedKey = writeReplicatedUnsentPayout();
        PayoutRequest lostRequest = createRequest();
        List<String> keys = List.of(replicatedKey, write(createSession(), lostRequest));
        awaitReceipts(keys);
        keys.forEach(bank::invalidateReceiptAndKey);
        assertSettlementNeedsKeys();
        operator.settleContradictions(0, getModel().getEpoch(), keys, List.of());
        cluster.runFor(1_000);
        confirmAndSignOff();
        write(createSession(), lostRequest);
        awaitReceipts(List.of(writePayout()));
        keys.forEach(key -> awaitState(key, PayoutState.UNCERTAIN));
    }

    @SeededTest
    void staysBlockedUntilAnOperatorNamesThePayoutThatAnInvalidReceiptReplaces(long seed) {
        startWithOneRegion(seed, 1);
        bank.setFaults(BankFaults.createLostRequests());
        String key = writeReplicatedUnsentPayout();
        bank.invalidateReceipt(payThroughChain(key, 1));
        assertSettlementNeedsKeys();
        operator.settleContradictions(0, getModel().getEpoch(), List.of(key), List.of());
        cluster.runFor(1_000);
        confirmAndSignOff();
        awaitReceipts(List.of(writePayout()));
        awaitState(key, PayoutState.UNCERTAIN);
    }

    @SeededTest
    void signsOffAfterInvalidReceiptsAreSettledAndNeverResendsTheirKeys(long seed) {
        startWithOneRegion(seed, 1);
        String replicatedKey = writeReplicatedUnsentPayout();
        PayoutRequest lostRequest = createRequest();
        List<String> keys = List.of(replicatedKey, write(createSession(), lostRequest));
        awaitReceipts(keys);
        keys.forEach(bank::invalidateReceipt);
        loseEast();
        forceFailover();
        LedgerModel ledger = getNewestLedger();
        operator.confirmFence(0, ledger.getEpoch());
        runUntil("the receipts are read and the claims rebuilt", ledger::isReadyForSignOff);
        LedgerView blocked = readNewestLedger();
        assertThat(blocked.getSignOffBlockersList()).singleElement().asString().contains("in 2 cases");
        assertThat(blocked.getLedger().getContradictionsList())
                .allMatch(contradiction -> contradiction.getExplanation().contains("is invalid"))
                .extracting(Contradiction::getIdempotencyKey)
                .containsExactlyInAnyOrderElementsOf(keys);

        operator.settleContradictions(0, ledger.getEpoch());
        cluster.runFor(1_000);
        confirmAndSignOff();
        awaitPromotionAfter(() -> restart(standby));
        write(createSession(), lostRequest);
        awaitReceipts(List.of(writePayout()));
        cluster.runFor(OBSERVATION_MS);
        keys.forEach(key -> assertThat(readPayout(key).getState()).isEqualTo(PayoutState.UNCERTAIN));
    }

    @SeededTest
    void doesNotResendAPayoutWithAnInvalidReceiptOnAnyShard(long seed) {
        startWithOneRegion(seed, 2);
        setBankConnected(false);
        cluster.runFor(1_000);
        List<String> keys = cluster.getShards().stream()
                .map(shard -> write(createSession(), clients.createRequest(shard, shard)))
                .toList();
        cluster.runFor(1_000);
        network.dropPackets(Packet::isReplication);
        setBankConnected(true);
        awaitReceipts(keys);
        keys.forEach(bank::invalidateReceipt);
        loseEast();
        forceFailover();
        cluster.runFor(OBSERVATION_MS);
        for (int shard : cluster.getShards()) {
            operator.settleContradictions(shard, cluster.getModel(shard).getEpoch());
        }
        confirmAndSignOff();
        cluster.runFor(OBSERVATION_MS);
        for (int shard : cluster.getShards()) {
            assertThat(cluster.getModel(shard).findClaim("")).isNull();
        }
        keys.forEach(key -> assertThat(readPayout(key).getState()).isEqualTo(PayoutState.UNCERTAIN));
    }

    @SeededTest
    void listsAContradictionOnlyInTheForcedLedgerWhenALaterLedgerIsOpen(long seed) {
        start(seed, new ClusterConfig().setOneRegionWitnesses().setManualSignOff(true));
        String key = writeReplicatedUnsentPayout();
        awaitReceipts(List.of(key));
        bank.invalidateReceipt(key);
        loseEast();
        forceFailover();
        LedgerModel forced = getNewestLedger();
        cluster.runFor(OBSERVATION_MS);
        assertThat(readNewestLedger().getLedger().getContradictionCount()).isEqualTo(1);
        awaitPromotionAfter(standby::crash);
        operator.confirmFence(0, forced.getEpoch());
        runUntil("the receipts are read again", forced::isReadyForSignOff);
        assertThat(readNewestLedger().getLedger().getContradictionCount()).isZero();
    }

    @SeededTest
    void signsOffALaterFailoverWhoseGapReusesThePositionOfADiscardedBatch(long seed) {
        startWithOneRegion(seed, 1);
        getMachine("gateway-east").crash();
        stallReplication();
        List<String> keys = writePayouts(30);
        awaitReceipts(keys);
        cluster.runFor(1_000);
        bank.invalidateReceipt(keys.getLast());
        forceFailoverAndSettle();
        stallReplication();
        String key = writePayout();
        awaitPromotionAfter(standby::crash);
        awaitSignOff();
        assertThat(getNewestLedger().getKeys()).containsExactly(key);
        assertThat(getNewestLedger().getContradictions()).isEmpty();
    }

    /**
     * Cancels and replaces {@code firstKey}, whose request is lost, {@code replacementCount} times. Only the last
     * replacement reaches the bank. Returns its key.
     */
    private String payThroughChain(String firstKey, int replacementCount) {
        String key = firstKey;
        for (int index = 1; index <= replacementCount; index++) {
            operator.resolve(awaitState(key, PayoutState.UNCERTAIN), PayoutState.CANCELLED);
            if (index == replacementCount) {
                bank.clearFaults();
            }
            String accountId =
                    awaitState(key, PayoutState.CANCELLED).getEvidence().getAccountId();
            key = write(
                    createSession(),
                    clients.createRequest(accountId).toBuilder()
                            .setReplaces(key)
                            .build());
        }
        awaitReceipts(List.of(key));
        return key;
    }

    private void forceFailoverAndSettle() {
        loseEast();
        forceFailover();
        cluster.runFor(OBSERVATION_MS);
        operator.settleContradictions(0, getModel().getEpoch());
        confirmAndSignOff();
    }

    /** Forces a failover, and verifies that a settlement which names no keys leaves its sign-off blocked. */
    private void assertSettlementNeedsKeys() {
        loseEast();
        forceFailover();
        LedgerModel ledger = getNewestLedger();
        operator.confirmFence(0, ledger.getEpoch());
        runUntil("the receipts are read and the claims rebuilt", ledger::isReadyForSignOff);
        operator.settleContradictions(0, ledger.getEpoch());
        cluster.runFor(1_000);
        operator.signOff(0, ledger.getEpoch());
        cluster.runFor(OBSERVATION_MS);
        assertThat(ledger.isSignedOff()).isFalse();
        assertThat(readNewestLedger().getSignOffBlockersList()).anyMatch(blocker -> blocker.contains("withhold_keys"));
    }

    private LedgerView readNewestLedger() {
        Result<AdminReply> result = awaitResult(onResult -> operator.listLedgers(0, onResult));
        return Results.findValue(result).orElseThrow().getLedgersList().stream()
                .max(Comparator.comparingLong(view -> view.getLedger().getNewEpoch()))
                .orElseThrow();
    }
}
