package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.ReceiptScan;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.ShardOperation;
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
import java.util.List;
import java.util.stream.Stream;

/** With all witnesses in east, losing east needs a forced failover, whose unknown range may hold anything. */
class ForcedFailoverTest extends ForcedScenario {
    @SeededTest
    void survivesAPowerCutBeforeAWholeGapIsApplied(long seed) {
        start(seed, new ClusterConfig().setOneRegionWitnesses().set(Setting.PAGE_BYTES, 256));
        network.dropPackets(packet -> packet.isReplication() && packet.involves(standby.getName()));
        List<String> keys = writePayouts(20);
        cluster.runFor(1_000);
        loseEast();
        forceFailover();
        assertThat(getNewestLedger().getKeys()).containsAll(keys);

        cluster.getMachines(Site.WEST).forEach(Machine::cutPower);

        awaitPromotionAfter(cluster::healAll);
        cluster.runFor(1_000);
        operator.confirmFence(0, 2);
    }

    @SeededTest
    void commitsNothingBeforeTwoWitnessesAreAdmitted(long seed) {
        start(seed, new ClusterConfig().setOneRegionWitnesses());
        writePayout();
        loseEast();
        PacketFilter admissions = network.holdPackets(
                packet -> packet.envelope().getWitnessAppend().getReadmitIncarnation() != 0);

        operator.forceFailover(standby, ClusterConfig.SPARE_WITNESS_GROUP);
        awaitMatch(admissions);
        cluster.runFor(500);

        assertThat(getModel().getEpoch()).isEqualTo(1);
        admissions.remove();
        runUntil("the forced epoch starts", () -> getModel().getEpoch() > 1);
        confirmAndSignOff();
    }

    @SeededTest
    void listsAPayoutWithoutItsBodyWhoseEpochStartTheForcedFailoverLoses(long seed) {
        String key = replicateEvidenceWithoutItsEpochStart(seed);
        loseEast();

        awaitPromotionAfter(() -> operator.forceFailover(westReplica, ClusterConfig.SPARE_WITNESS_GROUP));

        assertThat(getNewestLedger().getKeys()).containsExactly(key);
        assertThat(awaitUnreadablePayout(key).getGapStatus()).isEqualTo(GapStatus.UNRESOLVED);
        setBankConnected(true);
        confirmAndSignOff();
    }

    @SeededTest
    void reloadsAReplicaThatLacksABodyWhichTheForcedLedgerDoesNotList(long seed) {
        String key = replicateEvidenceWithoutItsEpochStart(seed);
        network.removeAllFilters();

        awaitPromotionAfter(() -> operator.forceFailover(eastReplica, ClusterConfig.SPARE_WITNESS_GROUP));

        assertThat(getNewestLedger().getKeys()).isEmpty();
        runUntil(
                "the replica serves reads",
                () -> westReplica.getNode().getState().permits(ShardOperation.READ_ROWS));
        assertThat(westReplica.getNode().getState().getPayout(key).getBody()).isNotEmpty();
        setBankConnected(true);
        confirmAndSignOff();
    }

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
    void findsALostKeyOnTheShardThatTookItOver(long seed) {
        startWithOneRegion(seed, 2);
        setBankConnected(false);
        PacketFilter stall = stallReplication();
        PayoutRequest request = clients.createRequest(0, 0);
        String key = write(clients.createSession(Site.WEST), request);
        loseEast();
        stall.remove();
        forceFailover();
        setBankConnected(true);
        confirmAndSignOff();
        getMachine("router-east").start();
        write(
                clients.createSession(Site.EAST),
                request.toBuilder()
                        .setAccountId(clients.createRequest(1, 0).getAccountId())
                        .build());

        // The router in the west still has a hint to shard 0.
        assertThat(tryRead(clients.createSession(Site.WEST), key, ZERO_BUDGET)).isInstanceOf(Result.Success.class);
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
    void answersNoLostSessionThatItsPayoutDoesNotExist(long seed) {
        startWithOneRegion(seed, 1);
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        stallReplication();
        Session lostSession = createSession();
        String key = write(lostSession, createRequest());
        loseEast();
        forceFailover();
        confirmAndSignOff();
        // The router forgets the key's shard.
        restart(getMachine("router-west"));
        cluster.runFor(2_000);

        assertError(tryRead(lostSession, key, NO_BUDGET), ErrorCode.TOKEN_LOST);
        assertError(tryRead(createSession(), key, NO_BUDGET), ErrorCode.NOT_FOUND);
        assertError(tryRead(createSessionAt(getNewestLedger().getEndPosition()), key, NO_BUDGET), ErrorCode.NOT_FOUND);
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
        // The forced epoch commits only once the coordinators have confirmed it, and registered its witnesses.
        List<Packet> registrations = recordPackets(packet -> packet.envelope()
                        .getCoordinatorRequest()
                        .hasRegisterWitnesses()
                || packet.envelope().getCoordinatorRequest().getReadCluster().getThroughQuorumWrite());
        PacketFilter poller = network.holdPackets(matchTo(standby, MessageCase.WITNESS_STATUS)
                .or(matchTo(standby, MessageCase.COORDINATOR_REPLY)
                        .and(reply -> registrations.stream()
                                .noneMatch(request -> request.envelope().getRequestId()
                                        == reply.envelope().getRequestId()))));
        operator.forceFailover(standby, ClusterConfig.SPARE_WITNESS_GROUP);
        awaitMatch(poller);
        cluster.runFor(100);
        awaitPromotionAfter(commit::remove);
        poller.remove();
        assertNoPromotion();
        confirmAndSignOff();
    }

    @SeededTest
    void abandonsThePreviewOfALongReceiptLogOnceTheFenceIsConfirmed(long seed) {
        int receiptCount = 200;
        start(seed, new ClusterConfig().setOneRegionWitnesses().setBankPageSize(1));
        awaitReceipts(writePayouts(receiptCount));
        cluster.runFor(TIMEOUT_MS);
        loseEast();
        List<Packet> reads = recordPackets(packet -> {
            ReceiptScan scan = packet.envelope().getReceiptRead().getScan();
            return scan.getIncludeClaimedKeys() && !scan.getPeriodic();
        });
        forceFailover();
        runUntil("the preview has begun", () -> !reads.isEmpty());

        confirmAndSignOff(0);

        assertThat(reads).hasSizeBetween(receiptCount, receiptCount * 3 / 2);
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

    private Session createSessionAt(long firstEpochPosition) {
        Session session = createSession();
        session.setToken(session.getToken().advance(0, 1, firstEpochPosition));
        return session;
    }

    /** Returns a key whose body the east replica has, and the west replica lacks. Both primaries are destroyed. */
    private String replicateEvidenceWithoutItsEpochStart(long seed) {
        start(
                seed,
                new ClusterConfig()
                        .setOneRegionWitnesses()
                        .set(Setting.REMOTE_BODIES_ENABLED, 0)
                        .set(Setting.PAGE_BYTES, 1));
        setBankConnected(false);
        PacketFilter stall =
                network.dropPackets(packet -> packet.isReplication() && !packet.involves(eastReplica.getName()));
        cluster.runFor(1_000);
        String key = writePayout();
        long position = getModel().findPayout(key).getCreation().position();

        cluster.runFor(500);
        awaitPromotionAfter(() -> {
            firstPrimary.destroy();
            cluster.getMachines(ProcessKind.WITNESS).getFirst().destroy();
        });
        // The replica receives the payout's evidence, and not the epoch start that marks it as unresolved.
        network.dropPackets(
                packet -> packet.envelope().getFetch().getCommitted().getPosition() >= position);
        stall.remove();
        runUntil(
                "the replica applies the payout",
                () -> westReplica.getNode().getState().findPayout(key) != null);
        standby.destroy();
        return key;
    }
}
