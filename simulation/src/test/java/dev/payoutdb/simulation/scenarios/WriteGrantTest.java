package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.BatchQuery;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GrantQuery;
import dev.payoutdb.core.proto.GrantStatus;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.core.proto.RecordedPull;
import dev.payoutdb.core.proto.RecorderId;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Recorders attest what a dead gateway never wrote, and nothing that a gateway may write. */
class WriteGrantTest extends Scenario {
    private static final long LONG_SEND_DEADLINE_MS = 20_000;
    /** Moves a recorder's window past a pull. */
    private static final long WINDOW_OFFSET = 10_000;

    private Machine gateway;
    private Machine localRecorder;
    private Machine remoteRecorder;

    @Override
    void start(long seed, ClusterConfig config) {
        super.start(seed, config);
        gateway = getMachine("gateway-central");
        localRecorder = getWitness(Site.CENTRAL);
        remoteRecorder = getWitness(Site.EAST);
    }

    @SeededTest
    void paysABatchThatOnlyTheRemoteRecorderGrantedToADeadGateway(long seed) {
        start(seed);
        String key = writeUntilMatch(network.dropPackets(matchLocalGrantRequests()));
        assertThat(getLastBatch(key).getRecordersList())
                .extracting(RecorderId::getName)
                .containsExactly(remoteRecorder.getName(), localRecorder.getName());
        gateway.destroy();
        awaitState(key, PayoutState.PAID);
        assertThat(countPath("outcome.overdue")).isZero();
    }

    @SeededTest
    void paysAnUngrantedBatchAfterTheLossOfTheGatewaysSite(long seed) {
        start(seed);
        String key = writeUntilMatch(network.dropPackets(matchBatchHandovers()));
        cluster.getMachines(Site.CENTRAL).forEach(Machine::cutPower);
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void abandonsABatchWhoseGrantTimesOut(long seed) {
        start(seed, createLongSendDeadline());
        PacketFilter requests = network.dropPackets(matchLocalGrantRequests());
        String key = writeUntilMatch(requests);
        cluster.runFor(1_000);
        assertThat(bank.findReceipt(key)).isNull();
        assertThat(countPath("outcome.abandoned")).isPositive();
        requests.remove();
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void grantsNothingForAnIncarnationBeforeItsRestart(long seed) {
        start(seed);
        PacketFilter requests = network.holdPackets(matchLocalGrantRequests());
        String key = writeUntilMatch(requests);
        Packet request = requests.removeAndTakePackets().getFirst();
        assertThat(queryLocalRecorder(getLastBatch(key), 0)).isEqualTo(GrantStatus.State.ABANDONED);
        restart(localRecorder);
        awaitState(key, PayoutState.PAID);
        cluster.runFor(1_000);
        assertThat(awaitReply(request, MessageCase.GRANT_REPLY).getGrantReply().getGranted())
                .isFalse();
    }

    @SeededTest
    void attestsNothingForAnIncarnationBeforeItsRestart(long seed) {
        start(seed);
        String key = writeUnreportedHeldRequest();
        restart(localRecorder);
        cluster.runFor(300);
        assertNotSentAgainAfterGatewayDeath(key);
    }

    @SeededTest
    void attestsNothingBelowItsFloor(long seed) {
        start(seed);
        String key = writeUnreportedHeldRequest();
        queryLocalRecorder(getLastBatch(key), WINDOW_OFFSET);
        assertNotSentAgainAfterGatewayDeath(key);
    }

    @SeededTest
    void grantsNothingBelowItsFloor(long seed) {
        start(seed);
        PacketFilter requests = network.holdPackets(matchLocalGrantRequests());
        OutboxBatch batch = getLastBatch(writeUntilMatch(requests));
        assertThat(queryLocalRecorder(batch, 0)).isEqualTo(GrantStatus.State.ABANDONED);
        queryLocalRecorder(batch, WINDOW_OFFSET);
        assertThat(awaitReply(requests.removeAndTakePackets().getFirst(), MessageCase.GRANT_REPLY)
                        .getGrantReply()
                        .getGranted())
                .isFalse();
        // No primary asks about a pull that was never issued, so only a restart moves the window back.
        restart(localRecorder);
    }

    @SeededTest
    void neverGrantsAPullThatItHasAttested(long seed) {
        start(seed, createLongSendDeadline());
        PacketFilter handovers = holdHandoverUntilAnotherGatewayPays();
        handovers.remove();
        cluster.runFor(1_000);
        assertThat(countPath("grant.refused")).isPositive();
    }

    @SeededTest
    void acceptsNoGrantsOfOtherRecordersThanTheBatchNames(long seed) {
        start(seed, createLongSendDeadline());
        PacketFilter handovers = holdHandoverUntilAnotherGatewayPays();
        for (Machine recorder : List.of(localRecorder, remoteRecorder)) {
            restart(recorder);
            cluster.runFor(2_000);
        }
        List<Packet> reports = recordPackets(matchFrom(gateway, MessageCase.BATCH_REPORT));
        handovers.remove();
        runUntil("the gateway reports the batch", () -> !reports.isEmpty());
        assertThat(reports.getFirst().envelope().getBatchReport().getStatuses(0).getState())
                .isEqualTo(PullStatus.State.ABANDONED);
    }

    @SeededTest
    void usesNoGrantForAnotherPull(long seed) {
        start(seed);
        List<Packet> replies = recordPackets(matchFrom(localRecorder, MessageCase.GRANT_REPLY));
        awaitState(writePayout(), PayoutState.PAID);
        String key = writeUntilMatch(network.dropPackets(matchLocalGrantRequests()));
        network.route(replies.getFirst());
        cluster.runFor(200);
        assertThat(bank.findReceipt(key)).isNull();
    }

    @SeededTest
    void sendsAThrottledBatchAgainOnlyUnderANewPull(long seed) {
        start(seed);
        bank.setFaults(new BankFaults(1, 0, 0, 0, 0, 0, 0));
        String key = writePayout();
        runUntil("the bank throttles", () -> countPath("bank.throttled") > 0);
        OutboxBatch throttled = getLastBatch(key);
        bank.clearFaults();
        awaitState(key, PayoutState.PAID);
        assertThat(getLastBatch(key).getPull()).isNotEqualTo(throttled.getPull());
        assertThat(queryLocalRecorder(throttled, 0)).isEqualTo(GrantStatus.State.GRANTED);
    }

    @SeededTest
    void keepsAGrantedBatchOpenForTheGatewaysAttestation(long seed) {
        start(seed);
        PacketFilter reports = network.dropPackets(matchFrom(gateway, MessageCase.BATCH_REPORT));
        PacketFilter replies = network.dropPackets(matchFrom(localRecorder, MessageCase.GRANT_REPLY));
        String key = writeUntilMatch(replies);
        replies.remove();
        awaitState(key, PayoutState.UNCERTAIN);
        assertThat(countPath("recorder.report.granted")).isPositive();
        reports.remove();
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void doesNotTakeAGrantForAFence(long seed) {
        start(seed, createLongSendDeadline());
        PacketFilter replies = network.holdPackets(matchFrom(localRecorder, MessageCase.GRANT_REPLY));
        writeUntilMatch(replies);
        cutGatewayFromNodes();
        awaitPromotionAfter(() -> operator.failOver(eastReplica));
        runUntil("the recorders report their grants", () -> countPath("recorder.report.granted") >= 2);
        cluster.runFor(2_000);
        assertThat(getModel().getPromotedEpoch()).isEqualTo(1);
    }

    @SeededTest
    void abandonsABatchThatIsQueriedBeforeItsGrantArrives(long seed) {
        start(seed);
        PacketFilter replies = network.holdPackets(matchFrom(localRecorder, MessageCase.GRANT_REPLY));
        String key = writeUntilMatch(replies);
        Envelope query = Envelope.newBuilder()
                .setBatchQuery(BatchQuery.newBuilder()
                        .setEpoch(1)
                        .addPulls(getLastBatch(key).getPull()))
                .build();
        Envelope report =
                awaitReply(new Packet(firstPrimary.getName(), gateway.getName(), query), MessageCase.BATCH_REPORT);
        assertThat(report.getBatchReport().getStatuses(0).getState()).isEqualTo(PullStatus.State.ABANDONED);
        replies.remove();
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void waitsForTheRecordersWhenARestartedGatewayCannotAttest(long seed) {
        start(seed);
        PacketFilter reports = network.dropPackets(packet -> packet.hasKind(MessageCase.GRANT_REPORT));
        PacketFilter handovers = network.dropPackets(matchBatchHandovers());
        String key = writeUntilMatch(handovers);
        handovers.remove();
        restart(gateway);
        awaitState(key, PayoutState.UNCERTAIN);
        assertThat(countPath("gateway.report.not-attested")).isPositive();
        reports.remove();
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void paysWhileNoRecorderAnswers(long seed) {
        start(seed);
        cutGatewaysFromRecorders();
        String key = writePayout();
        awaitState(key, PayoutState.PAID);
        assertThat(getLastBatch(key).getRecordersList()).isEmpty();
    }

    @SeededTest
    void reportsABatchThatIsCommittedDuringAnOrderlyStop(long seed) {
        start(seed);
        cutGatewaysFromRecorders();
        cluster.runFor(2_000);
        PacketFilter handovers = network.holdPackets(matchBatchHandovers());
        String key = writeUntilMatch(handovers);
        gateway.stopInOrder(gateway::destroy);
        cluster.runFor(300);
        handovers.remove();
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void attestsFromAFinalListThatPrecedesADamagedRow(long seed) {
        start(seed);
        cutGatewaysFromRecorders();
        cluster.runFor(2_000);
        PacketFilter reports = network.dropPackets(matchFrom(gateway, MessageCase.BATCH_REPORT));
        PacketFilter handovers = network.dropPackets(matchBatchHandovers());
        String key = writeUntilMatch(handovers);
        handovers.remove();
        byte[] formatVersionKey = {'V'};
        gateway.damageStore(store -> store.damageRow(formatVersionKey));
        gateway.stopInOrder(() -> {});
        runUntil("the gateway stops", gateway::isShutDown);
        gateway.start();
        gateway.verifyStore();
        runUntil("the store is salvaged", () -> !gateway.getStore().hasDamage());
        reports.remove();
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void exposesOneFullRequestWhileTheLocalRecorderIsSlow(long seed) {
        start(seed);
        delayLocalProbeReplies(20);
        network.dropPackets(matchFrom(localRecorder, MessageCase.GRANT_REPLY));
        List<Packet> localRequests = recordPackets(matchLocalGrantRequests());
        List<Packet> remoteGrants = recordPackets(matchFrom(remoteRecorder, MessageCase.GRANT_REPLY));
        createSession()
                .writePayouts(Stream.generate(this::createRequest).limit(2_500).toList(), _ -> {});
        delayLocalProbeReplies(3);
        int remoteGrantCount = remoteGrants.size();
        cluster.runFor(20);
        assertThat(localRequests).isNotEmpty().hasSizeLessThan(remoteGrantCount);
    }

    private void delayLocalProbeReplies(int replyCount) {
        for (int index = 0; index < replyCount; index++) {
            PacketFilter replies = network.holdPackets(matchFrom(localRecorder, MessageCase.RECORDER_PROBE_REPLY)
                    .and(matchTo(gateway, MessageCase.RECORDER_PROBE_REPLY)));
            awaitMatch(replies);
            cluster.runFor(10);
            replies.remove();
        }
    }

    private static ClusterConfig createLongSendDeadline() {
        return new ClusterConfig().set(Setting.SEND_DEADLINE_MS, LONG_SEND_DEADLINE_MS);
    }

    private Predicate<Packet> matchLocalGrantRequests() {
        return matchFrom(gateway, MessageCase.GRANT_REQUEST).and(matchTo(localRecorder, MessageCase.GRANT_REQUEST));
    }

    private Predicate<Packet> matchBatchHandovers() {
        return matchTo(gateway, MessageCase.HANDOVER).and(Scenario::isBatchHandover);
    }

    private void cutGatewayFromNodes() {
        network.dropPackets(packet -> packet.involves(gateway.getName())
                && !isBatchHandover(packet)
                && cluster.getNodes(0).stream().anyMatch(node -> packet.involves(node.getName())));
    }

    private void cutGatewaysFromRecorders() {
        network.dropPackets(
                packet -> packet.hasKind(MessageCase.RECORDER_PROBE) || packet.hasKind(MessageCase.GRANT_REQUEST));
    }

    private String writeUntilMatch(PacketFilter filter) {
        String key = writePayout();
        awaitMatch(filter);
        return key;
    }

    private OutboxBatch getLastBatch(String key) {
        return getModel().findPayout(key).getLastBatch().content().getBatch();
    }

    /** The recorders attest the batch to a new primary, of which the gateway learns nothing. */
    private PacketFilter holdHandoverUntilAnotherGatewayPays() {
        PacketFilter handovers = network.holdPackets(matchBatchHandovers());
        String key = writeUntilMatch(handovers);
        cutGatewayFromNodes();
        awaitPromotionAfter(() -> operator.failOver(eastReplica));
        awaitState(key, PayoutState.PAID);
        return handovers;
    }

    /** Returns the key of a payout that the bank holds, and of whose write the primary has no report. */
    private String writeUnreportedHeldRequest() {
        network.dropPackets(matchFrom(gateway, MessageCase.BATCH_REPORT));
        bank.setFaults(BankFaults.createHeldRequests(20_000));
        String key = writePayout();
        runUntil("the bank holds a request", () -> countPath("bank.held-request") > 0);
        bank.clearFaults();
        return key;
    }

    private void assertNotSentAgainAfterGatewayDeath(String key) {
        OutboxBatch batch = getLastBatch(key);
        gateway.destroy();
        awaitState(key, PayoutState.PAID);
        assertThat(getLastBatch(key)).isEqualTo(batch);
        assertThat(countPath("recorder.report.not-attested")).isPositive();
    }

    /** Asks, as the primary, about the pull that is {@code sequenceOffset} after that of {@code batch}. */
    private GrantStatus.State queryLocalRecorder(OutboxBatch batch, long sequenceOffset) {
        RecordedPull.Builder pull = RecordedPull.newBuilder()
                .setPull(batch.getPull().toBuilder().setSequence(batch.getPull().getSequence() + sequenceOffset))
                .setRecorderIncarnation(batch.getRecordersList().getLast().getIncarnation());
        Envelope query = Envelope.newBuilder()
                .setGrantQuery(GrantQuery.newBuilder().addPulls(pull))
                .build();
        return awaitReply(new Packet(firstPrimary.getName(), localRecorder.getName(), query), MessageCase.GRANT_REPORT)
                .getGrantReport()
                .getStatuses(0)
                .getState();
    }

    private Envelope awaitReply(Packet request, MessageCase replyKind) {
        List<Packet> replies = recordPackets(matchFrom(getMachine(request.destination()), replyKind)
                .and(packet ->
                        packet.envelope().getRequestId() == request.envelope().getRequestId()));
        network.route(request);
        runUntil("the reply is sent", () -> !replies.isEmpty());
        return replies.getFirst().envelope();
    }
}
