package dev.payoutdb.simulation.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.history.CommittedRecord;
import dev.payoutdb.simulation.history.KnownChunk;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of a recovery's steps, and what each costs in round trips. */
class RecoveryTest extends Scenario {
    private boolean delegatesClaims;

    @Override
    boolean delegatesClaims() {
        return delegatesClaims;
    }

    @SeededTest
    void fencesNoGatewayBeforeTheSeal(long seed) {
        start(seed);
        long epoch = getModel().getEpoch();
        PacketFilter seals = network.dropPackets(packet -> packet.hasKind(MessageCase.SEAL));
        operator.failOver(standby);
        awaitMatch(seals);
        cluster.runFor(500);
        standby.crash();

        awaitReceipts(List.of(writePayout()));

        assertThat(getModel().getEpoch()).isEqualTo(epoch);
    }

    @SeededTest
    void fencesNoGatewayBeforeAForcedEpochStartIsCommitted(long seed) {
        start(seed);
        List<Packet> fences = recordPackets(matchFrom(standby, MessageCase.BATCH_QUERY));
        network.dropPackets(packet -> packet.hasKind(MessageCase.SEAL));
        PacketFilter appends = network.dropPackets(matchFrom(standby, MessageCase.WITNESS_APPEND));

        operator.forceFailover(standby, "");
        awaitMatch(appends);
        cluster.runFor(500);
        standby.destroy();

        awaitReceipts(List.of(writePayout()));
        assertThat(fences).isEmpty();
    }

    @SeededTest
    void replaysAHeldRetryOfAPayoutThatTheTailHasInABatch(long seed) {
        startWithoutCatchUp(seed);
        stallReplication();
        network.dropPackets(matchFrom(firstPrimary, MessageCase.WRITE_REPLY));
        PacketFilter handovers = network.dropPackets(
                matchFrom(firstPrimary, MessageCase.HANDOVER).and(Scenario::isBatchHandover));

        PayoutRequest request = createRequest();
        List<Result<WrittenPayout>> results = sendWrite(createSession(), request);
        awaitMatch(handovers);
        PacketFilter commits = network.dropPackets(matchTo(standby, MessageCase.WITNESS_APPEND_REPLY));
        List<Packet> retries = recordPackets(matchTo(standby, MessageCase.WRITE_REQUEST));

        firstPrimary.destroy();
        awaitMatch(commits);
        cluster.runFor(200);
        assertThat(retries).isNotEmpty();
        commits.remove();
        runUntil("the retry is answered", () -> !results.isEmpty());
        awaitReceipts(List.of(request.getIdempotencyKey()));

        assertThat(results.getFirst()).isInstanceOf(Result.Success.class);
        assertThat(listNewRecords()).noneMatch(record -> record.content().hasPayout());
        assertThat(bank.getReceipts()).hasSize(1);
    }

    @SeededTest
    void commitsTheFenceTheResultTheSignOffAndABatchTogether(long seed) {
        start(seed);

        assertCommitsResultTogether(() -> {});
    }

    @SeededTest
    void needsNoSecondQueryIfTheFenceReportFollowsTheEpochStart(long seed) {
        start(seed);
        network.dropPackets(matchFrom(standby, MessageCase.BATCH_QUERY)
                .and(packet -> !packet.envelope().getBatchQuery().getAllPulls()));
        PacketFilter reports = network.holdPackets(matchTo(standby, MessageCase.BATCH_REPORT));

        assertCommitsResultTogether(() -> {
            cluster.runFor(100);
            reports.remove();
        });
    }

    /** Fails over with one batch that the bank has answered, one that its gateway never got, and an unbatched payout. */
    private void assertCommitsResultTogether(Runnable afterEpochStart) {
        network.dropPackets(packet -> packet.hasKind(MessageCase.GRANT_QUERY));
        stallReplication();
        awaitReceipts(writePayouts(3));
        cluster.runFor(500);
        network.dropPackets(matchTo(firstPrimary, MessageCase.BATCH_REPORT));
        String unreportedKey = writePayout();
        awaitReceipts(List.of(unreportedKey));
        PacketFilter handovers = network.dropPackets(
                matchFrom(firstPrimary, MessageCase.HANDOVER).and(Scenario::isBatchHandover));
        String undeliveredKey = writePayout();
        awaitMatch(handovers);
        String unbatchedKey = writePayout();
        List<Packet> storeReads = recordPackets(matchFrom(standby, MessageCase.RECEIPT_READ)
                .and(packet -> packet.envelope().getReceiptRead().hasStoredAfterPosition()));

        awaitPromotionAfter(firstPrimary::destroy);
        afterEpochStart.run();
        awaitReceipts(List.of(undeliveredKey, unbatchedKey));

        KnownChunk firstChunk = listNewRecords().get(1).chunk();
        assertThat(listNewRecords())
                .filteredOn(record -> record.chunk().equals(firstChunk))
                .extracting(record -> describeRecord(record.content()))
                .containsExactly("CLOSED", "ABANDONED", "PROMOTED", "RECONCILED", "SIGNED_OFF", "BATCH");
        assertThat(storeReads)
                .isNotEmpty()
                .allMatch(packet -> packet.envelope().getReceiptRead().getDigestsOnly());
    }

    @SeededTest
    void keepsTheAttestationOfATailsBatchWhilePullsExpireBeforeItIsApplied(long seed) {
        startWithoutCatchUp(seed);
        stallReplication();
        network.dropPackets(packet -> packet.hasKind(MessageCase.GRANT_QUERY));

        PacketFilter handovers = network.dropPackets(
                matchFrom(firstPrimary, MessageCase.HANDOVER).and(Scenario::isBatchHandover));
        String key = writePayout();
        awaitMatch(handovers);
        PacketFilter commits = network.dropPackets(matchTo(standby, MessageCase.WITNESS_APPEND_REPLY));
        PacketFilter reports = network.dropPackets(matchTo(standby, MessageCase.BATCH_REPORT));

        firstPrimary.destroy();
        awaitMatch(commits);
        cluster.runFor(700);
        commits.remove();
        reports.remove();

        awaitReceipts(List.of(key));
    }

    @SeededTest
    void doesNotWaitForTheUnusedGatewayOfALostRegion(long seed) {
        start(seed);
        stallReplication();
        awaitReceipts(writePayouts(3));
        cluster.runFor(500);

        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::cutPower));
        long promotedAtMs = cluster.getWorld().scheduler().getNowMs();
        awaitSignOff();

        assertThat(cluster.getWorld().scheduler().getNowMs() - promotedAtMs).isLessThan(250);
    }

    @SeededTest
    void servesNoReadFromAChunkWithoutBodiesBeforeItsEpochStart(long seed) {
        start(seed, new ClusterConfig().set(Setting.REMOTE_BODIES_ENABLED, 0).set(Setting.PAGE_BYTES, 1));
        setBankConnected(false);
        PacketFilter stall = stallReplication();
        PayoutRequest request = createRequest();
        String key = write(createSession(), request);
        writePayouts(10);
        long position = requireNonNull(getModel().findPayout(key)).getCreation().position();
        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::destroy));
        awaitSignOff();

        network.dropPackets(matchTo(westReplica, MessageCase.FETCH_REPLY)
                .and(_ -> westReplica.getNode().getState().getApplied().getPosition() >= position));
        stall.remove();
        runUntil(
                "the replica applies the payout",
                () -> westReplica.getNode().getState().findPayout(key) != null);
        PacketFilter primaryReads = network.dropPackets(matchTo(standby, MessageCase.READ_REQUEST));

        assertRefused(tryRead(createSession(), key, HOUR_BUDGET));
        assertThat(westReplica.getNode().getState().getApplied().getEpoch())
                .isLessThan(getModel().getEpoch());

        primaryReads.remove();
        assertThat(readPayout(key).getGapStatus()).isEqualTo(GapStatus.UNRESOLVED);
        write(createSession(), request);
        assertThat(readPayout(key).getGapStatus()).isEqualTo(GapStatus.RECOVERED);
    }

    @ParameterizedTest(name = "delegatesClaims={0}")
    @ValueSource(booleans = {false, true})
    void paysOnEveryShardOfALostRegionThroughARateLimitedBank(boolean delegatesClaims) {
        this.delegatesClaims = delegatesClaims;
        start(1, new ClusterConfig().setShardCount(12).setBankLimits(1_000, 30));
        stallReplication();
        List<PayoutRequest> gap = cluster.getShards().stream()
                .map(shard -> clients.createRequest(shard, shard))
                .toList();
        gap.forEach(request -> write(createSession(), request));
        cluster.getMachines(Site.EAST).forEach(Machine::cutPower);
        long diedAtMs = cluster.getWorld().scheduler().getNowMs();

        List<PayoutRequest> requests = cluster.getShards().stream()
                .map(shard -> clients.createRequest(shard, (shard + 1) % 12))
                .toList();
        requests.forEach(request -> sendWrite(createSession(), request));
        awaitReceipts(requests.stream().map(PayoutRequest::getIdempotencyKey).toList());

        assertThat(cluster.getWorld().scheduler().getNowMs() - diedAtMs - Setting.FAILURE_TIMEOUT_MS.getDefaultValue())
                .isLessThan(700);
    }

    /** A catch-up stops at the first chunk without bodies, so the whole gap is the tail. */
    private void startWithoutCatchUp(long seed) {
        start(seed, new ClusterConfig().set(Setting.REMOTE_BODIES_ENABLED, 0));
    }

    private List<CommittedRecord> listNewRecords() {
        return cluster.getMonitor().getHistory(0).getRecords().stream()
                .filter(record -> record.getEpoch() == getModel().getEpoch())
                .toList();
    }

    private static String describeRecord(LogRecord record) {
        return switch (record.getKindCase()) {
            case OUTCOME -> record.getOutcome().getDisposition().name();
            case LEDGER_UPDATE -> record.getLedgerUpdate().getStep().name();
            default -> record.getKindCase().name();
        };
    }
}
