package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.Contradiction;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LedgerView;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.faults.DataLossBudget;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Results;
import dev.payoutdb.simulation.workload.Session;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** With all witnesses in east, losing east needs a forced failover, whose unknown range may hold anything. */
class ForcedFailoverTest extends Scenario {
    @SeededTest
    void keepsAnExactLedgerWhenOnlyThePrimaryIsLost(long seed) {
        startWithOneRegion(seed, 1);
        stallReplication();
        List<String> keys = writePayouts(3);
        awaitPromotionAfter(firstPrimary::destroy);
        assertThat(getNewestLedger().isForced()).isFalse();
        assertThat(getNewestLedger().getKeys()).containsExactlyElementsOf(keys);
    }

    @SeededTest
    void trimsNothingOnTheReportOfANodeThatLacksTheForcedEpoch(long seed) {
        start(seed, createEagerTrimming().setOneRegionWitnesses());
        awaitReceipts(List.of(writePayout()));
        cluster.runFor(2_000);
        cluster.getMachines(Site.EAST).forEach(Machine::cutPower);
        forceFailover();
        confirmAndSignOff();
        PacketFilter stall = network.dropPackets(matchTo(eastReplica, MessageCase.FETCH_REPLY));
        List<Packet> appends = recordPackets(matchFrom(standby, MessageCase.WITNESS_APPEND));

        eastReplica.start();
        cluster.runFor(3_000);

        assertThat(appends.getLast().envelope().getWitnessAppend().getTrimPosition())
                .isZero();
        stall.remove();
        cluster.runFor(3_000);
        assertThat(appends.getLast().envelope().getWitnessAppend().getTrimPosition())
                .isPositive();
    }

    @SeededTest
    void doesNotResendAPayoutWhoseBatchLiesInTheUnknownRange(long seed) {
        startWithOneRegion(seed, 1);
        String key = writeReplicatedUnsentPayout();
        awaitReceipts(List.of(key));
        loseEast();
        assertNoPromotion();
        forceFailover();
        confirmAndSignOff();
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void keepsTheOutboxPausedWhileTheBankMayHoldARequestFromTheUnknownRange(long seed) {
        startWithOneRegion(seed, 1);
        bank.setFaults(BankFaults.createHeldRequests(28_000));
        String key = writeReplicatedUnsentPayout();
        runUntil("the bank holds the request", () -> countPath("bank.held-request") > 0);
        bank.clearFaults();
        loseEast();
        forceFailover();
        cluster.runFor(3_000);
        operator.signOff(0, getModel().getEpoch());
        cluster.runFor(3_000);
        assertThat(bank.findReceipt(key)).isNull();
        assertThat(getModel().areLedgersSignedOff()).isFalse();
        confirmAndSignOff();
        awaitState(key, PayoutState.PAID);
    }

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
    void rebuildsALostClaimBeforeAnotherShardCanTakeItsKey(long seed) {
        startWithOneRegion(seed, 3);
        setBankConnected(false);
        network.dropPackets(
                packet -> packet.isReplication() && packet.envelope().getShard() == 0);
        PayoutRequest request = clients.createRequest(1, 0);
        write(createSession(), request);
        cluster.runFor(1_000);
        loseEast();
        forceFailover();
        PayoutRequest onOtherShard = request.toBuilder()
                .setAccountId(clients.createRequest(2, 0).getAccountId())
                .build();
        assertRefused(tryWrite(createSession(), onOtherShard));
        setBankConnected(true);
        confirmAndSignOff();
        assertError(tryWrite(createSession(), onOtherShard), ErrorCode.IDEMPOTENCY_CONFLICT);
    }

    @SeededTest
    void rebuildsSeveralPagesOfClaimsFromAShardThatKeepsTakingWrites(long seed) {
        startWithOneRegion(seed, 2);
        setBankConnected(false);
        network.dropPackets(
                packet -> packet.isReplication() && packet.envelope().getShard() == 0);
        List<PayoutRequest> requests =
                Stream.generate(() -> clients.createRequest(1, 0)).limit(2_500).toList();
        this.<List<Result<WrittenPayout>>>awaitResult(
                onResults -> createSession().writePayouts(requests, onResults));
        cluster.runFor(2_000);
        loseEast();
        forceFailover();
        setBankConnected(true);
        LedgerModel busyLedger = cluster.getModel(1).getLedgers().lastEntry().getValue();
        operator.confirmFence(1, busyLedger.getEpoch());
        runUntil("shard 1 has rebuilt its claims", busyLedger::isReadyForSignOff);

        List<Packet> pages = recordPackets(packet -> packet.hasKind(MessageCase.CLAIM_SCAN_REPLY));
        operator.confirmFence(0, getModel().getEpoch());
        for (int elapsedMs = 0; !getNewestLedger().isReadyForSignOff(); elapsedMs++) {
            assertThat(elapsedMs).as("duration of the rebuild under load").isLessThan(2_000);
            sendWrite(createSession(), clients.createRequest(1, 1));
            cluster.runFor(1);
        }
        assertThat(pages).hasSizeGreaterThan(3);
        assertThat(requests)
                .allMatch(request -> request.getAccountId().equals(getModel().findClaim(request.getIdempotencyKey())));
    }

    @SeededTest
    void replaysAWriteInFlightWhoseOriginalWasPaidInTheUnknownRange(long seed) {
        startWithOneRegion(seed, 2);
        PayoutRequest original = writePaidPayoutInUnknownRange();
        List<Result<WrittenPayout>> results = sendWriteAcrossForcedFailover(original);
        assertRefused(results.getFirst());
        confirmAndSignOff();
        assertThat(Results.findValue(tryWrite(createSession(), original))
                        .orElseThrow()
                        .replayed())
                .isTrue();
        assertThat(getNewestLedger().getKeys()).containsExactly(original.getIdempotencyKey());
    }

    @SeededTest
    void refusesOtherContentInFlightForAKeyThatWasPaidInTheUnknownRange(long seed) {
        startWithOneRegion(seed, 2);
        PayoutRequest original = writePaidPayoutInUnknownRange();
        PayoutRequest changed = original.toBuilder()
                .setAmountMinor(original.getAmountMinor() + 1)
                .build();
        List<Result<WrittenPayout>> results = sendWriteAcrossForcedFailover(changed);
        assertRefused(results.getFirst());
        confirmAndSignOff();
        assertError(tryWrite(createSession(), changed), ErrorCode.IDEMPOTENCY_CONFLICT);
        StoredPayout payout = awaitState(original.getIdempotencyKey(), PayoutState.PAID);
        assertThat(payout.getEvidence().getAmountMinor()).isEqualTo(original.getAmountMinor());
        assertThat(payout.getGapStatus()).isEqualTo(GapStatus.RECONSTRUCTED);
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
    void reportsExactlyTheTokensAfterTheForkAsLost(long seed) {
        startWithOneRegion(seed, 1);
        String key = writePayout();
        cluster.runFor(1_000);
        stallReplication();
        writePayouts(2);
        loseEast();
        forceFailover();
        long forkPosition = getNewestLedger().getEndPosition();
        confirmAndSignOff();
        Session newSession = createSession();
        writePayouts(3);
        write(newSession, createRequest());
        assertThat(tryRead(createSessionAt(forkPosition), key, NO_BUDGET)).isInstanceOf(Result.Success.class);
        Session lostSession = createSessionAt(forkPosition + 1);
        assertError(tryRead(lostSession, key, NO_BUDGET), ErrorCode.TOKEN_LOST);
        assertError(tryWrite(lostSession, createRequest()), ErrorCode.TOKEN_LOST);
        assertError(tryRead(lostSession, key, NO_BUDGET), ErrorCode.TOKEN_LOST);
        lostSession.setToken(lostSession.getToken().merge(newSession.getToken()));
        assertError(tryRead(lostSession, key, NO_BUDGET), ErrorCode.TOKEN_LOST);
        assertError(tryWrite(lostSession, createRequest()), ErrorCode.TOKEN_LOST);
    }

    @SeededTest
    void doesNotRestoreAbandonedRecordsFromANodeThatWasAheadOfTheFork(long seed) {
        startWithOneRegion(seed, 1);
        setBankConnected(false);
        network.dropPackets(packet ->
                packet.isReplication() && getMachine(packet.destination()).getSite() == Site.WEST);
        String key = writePayout();
        cluster.runFor(1_000);
        Machine.DiskImage aheadDisk = eastReplica.copyDisk();
        loseEast();
        forceFailover();
        setBankConnected(true);
        confirmAndSignOff();
        eastReplica.restoreDisk(aheadDisk);
        cluster.healAll();
        cluster.runFor(OBSERVATION_MS);
        awaitPromotionAfter(() -> operator.switchOver(0, eastReplica.getName()));
        awaitSignOff();
        cluster.runFor(1_000);
        assertThat(countPath("fetch.diverged")).isPositive();
        assertError(tryRead(createSession(), key, ZERO_BUDGET), ErrorCode.NOT_FOUND);
    }

    @SeededTest
    void countsNodesWithDiscardedRecordsAsLostUntilTheyHaveReloaded(long seed) {
        startWithOneRegion(seed, 1);
        DataLossBudget budget = new DataLossBudget(cluster);
        forceFailoverPastEastsRecords();
        budget.recordLoss(List.of(firstPrimary));
        cluster.healAll();
        stallReplication();
        cluster.runFor(OBSERVATION_MS);
        assertThat(budget.tryAcquire(List.of(standby))).isFalse();
        network.removeAllFilters();
        cluster.runFor(OBSERVATION_MS);
        assertThat(budget.tryAcquire(List.of(standby))).isTrue();
        confirmAndSignOff();
    }

    @SeededTest
    void dropsARepeatedRequestOnceTheForcedEpochHasStarted(long seed) {
        startWithOneRegion(seed, 1);
        loseEast();
        PacketFilter commit = network.holdPackets(matchTo(standby, MessageCase.WITNESS_APPEND_REPLY));
        operator.forceFailover(standby, ClusterConfig.SPARE_WITNESS_GROUP);
        awaitMatch(commit);
        PacketFilter survey = network.holdPackets(
                matchTo(standby, MessageCase.WITNESS_STATUS).or(matchTo(standby, MessageCase.COORDINATOR_REPLY)));
        operator.forceFailover(standby, ClusterConfig.SPARE_WITNESS_GROUP);
        awaitMatch(survey);
        cluster.runFor(100);
        awaitPromotionAfter(commit::remove);
        survey.remove();
        assertNoPromotion();
        confirmAndSignOff();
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

    /** Leaves the nodes of east stopped, with discarded records that reach beyond the end of the new log. */
    private void forceFailoverPastEastsRecords() {
        network.dropPackets(packet ->
                packet.isReplication() && getMachine(packet.destination()).getSite() == Site.WEST);
        awaitReceipts(writePayouts(20));
        cluster.runFor(1_000);
        cluster.getMachines(Site.EAST).forEach(Machine::cutPower);
        network.removeAllFilters();
        forceFailover();
    }

    private void startWithOneRegion(long seed, int shardCount) {
        start(seed, new ClusterConfig().setOneRegionWitnesses().setShardCount(shardCount));
    }

    /** Lets west receive a payout, and then stalls replication before the payout is batched. */
    private String writeReplicatedUnsentPayout() {
        setBankConnected(false);
        cluster.runFor(1_000);
        String key = writePayout();
        cluster.runFor(1_000);
        stallReplication();
        setBankConnected(true);
        return key;
    }

    /** Pays a payout of shard 0 that west never receives. Its claim is on shard 1, and survives. */
    private PayoutRequest writePaidPayoutInUnknownRange() {
        network.dropPackets(
                packet -> packet.isReplication() && packet.envelope().getShard() == 0);
        PayoutRequest request = clients.createRequest(0, 1);
        awaitReceipts(List.of(write(createSession(), request)));
        cluster.runFor(1_000);
        return request;
    }

    /** Loses east between the claim and the write of {@code request}, and waits for the result. */
    private List<Result<WrittenPayout>> sendWriteAcrossForcedFailover(PayoutRequest request) {
        PacketFilter writes = network.dropPackets(packet -> packet.hasKind(MessageCase.WRITE_REQUEST));
        List<Result<WrittenPayout>> results = sendWrite(createSession(), request);
        awaitMatch(writes);
        loseEast();
        forceFailover();
        assertThat(results).as("results at the forced promotion").isEmpty();
        runUntil("the write is answered", () -> !results.isEmpty());
        return results;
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

    private void loseEast() {
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        network.removeAllFilters();
    }

    private void forceFailover() {
        for (int shard : cluster.getShards()) {
            operator.forceFailover(cluster.getNodes(shard).get(1), ClusterConfig.SPARE_WITNESS_GROUP);
            runUntil("the forced epoch starts", () -> cluster.getModel(shard).getEpoch() > 1);
        }
    }

    private void confirmAndSignOff() {
        runUntil("the bank holds no request", bank::isSettled);
        for (int shard : cluster.getShards()) {
            LedgerModel ledger =
                    cluster.getModel(shard).getLedgers().lastEntry().getValue();
            operator.confirmFence(shard, ledger.getEpoch());
            runUntil("nothing blocks the sign-off", ledger::isReadyForSignOff);
            operator.signOff(shard, ledger.getEpoch());
            runUntil("the ledger is signed off", ledger::isSignedOff);
        }
    }

    private LedgerView readNewestLedger() {
        Result<AdminReply> result = awaitResult(onResult -> operator.listLedgers(0, onResult));
        return Results.findValue(result).orElseThrow().getLedgersList().stream()
                .max(Comparator.comparingLong(view -> view.getLedger().getNewEpoch()))
                .orElseThrow();
    }

    private Session createSessionAt(long firstEpochPosition) {
        Session session = createSession();
        session.setToken(session.getToken().advance(0, 1, firstEpochPosition));
        return session;
    }
}
