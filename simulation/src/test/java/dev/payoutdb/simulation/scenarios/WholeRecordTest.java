package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PeerHealth;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Witnesses keep whole records by default, and a log may hold both kinds of chunk. */
class WholeRecordTest extends Scenario {
    private final ClusterConfig config = new ClusterConfig();

    @ParameterizedTest
    @EnumSource(Site.class)
    void paysTheGapAfterThePrimaryAndAnyWitnessAreDestroyed(Site site) {
        start(1);
        PacketFilter stall = beginUnsentGap();
        List<String> keys = writePayouts(3);

        getWitness(site).destroy();
        awaitPromotionAfter(firstPrimary::destroy);

        assertRecoveredAndPaid(stall, keys);
    }

    @SeededTest
    void paysTheGapAfterTheRegionIsDestroyedWhileTheWestWitnessLags(long seed) {
        start(seed);
        PacketFilter stall = beginUnsentGap();
        List<String> keys = new ArrayList<>(writePayouts(2));
        PacketFilter lag = network.dropPackets(matchTo(getWitness(Site.WEST), MessageCase.WITNESS_APPEND));
        keys.addAll(writePayouts(2));

        awaitPromotionAfter(() -> {
            destroyEast();
            lag.remove();
        });

        assertRecoveredAndPaid(stall, keys);
    }

    @SeededTest
    void readmitsAnEmptyWitnessOnlyWithTheBodiesOfTheGap(long seed) {
        start(seed, config.set(Setting.REMOTE_BODIES_ENABLED, 0));
        PacketFilter stall = beginUnsentGap();
        List<String> keys = writePayouts(2);
        setRemoteBodiesEnabled(true);
        PacketFilter bodyReads = network.dropPackets(
                matchTo(getWitness(Site.EAST), MessageCase.CHUNK_READ).and(Scenario::isBodyRead));
        awaitPromotionAfter(() -> {
            firstPrimary.destroy();
            getWitness(Site.CENTRAL).destroy();
        });
        cluster.runFor(1_000);
        List<Packet> readmissions = recordPackets(matchFrom(getWitness(Site.CENTRAL), MessageCase.WITNESS_APPEND_REPLY)
                .and(packet -> packet.envelope().getWitnessAppendReply().getReadmitted()));

        getWitness(Site.CENTRAL).start();
        cluster.runFor(10_000);

        assertThat(readmissions).isEmpty();
        bodyReads.remove();
        runUntil("the central witness is readmitted", () -> !readmissions.isEmpty());
        getWitness(Site.EAST).destroy();
        assertRecoveredAndPaid(stall, keys);
    }

    @SeededTest
    void keepsTheLastBodiesAtAWitnessThatAForcedEpochAdmitsBeforeItsSearch(long seed) {
        start(
                seed,
                config.set(Setting.REMOTE_BODIES_ENABLED, 0)
                        .set(Setting.WITNESS_RETENTION_POSITIONS, 0)
                        .set(Setting.NODE_RETENTION_POSITIONS, 0)
                        .set(Setting.STATE_FLUSH_POSITIONS, 1));
        PacketFilter stall = beginUnsentGap();
        List<String> keys = writePayouts(2);
        getWitness(Site.EAST).crash();
        awaitPromotionAfter(firstPrimary::destroy);
        stall.remove();
        setRemoteBodiesEnabled(true);
        firstPrimary.start();
        awaitPromotionAfter(() -> operator.forceFailover(westReplica, ClusterConfig.MAIN_WITNESS_GROUP));
        setBankConnected(true);
        operator.confirmFence(0, getModel().getEpoch());
        // If the primary has trimmed its log by then, the witness sets its own aside, and the salvage finds the bodies.
        PacketFilter bodyReads =
                network.dropPackets(packet -> isBodyRead(packet) || packet.hasKind(MessageCase.SALVAGE_READ));

        getWitness(Site.EAST).start();
        cluster.runFor(TIMEOUT_MS);
        assertThat(westReplica.getNode().getStatus().getPrimaryStatus().getWitnessesList())
                .allMatch(PeerHealth::getReadmitted);
        assertThat(westReplica.getNode().getState().getHeader().getUnresolvedCount())
                .isEqualTo(keys.size());

        bodyReads.remove();
        runUntil(
                "the bodies are recovered",
                () -> westReplica.getNode().getState().getHeader().getUnresolvedCount() == 0);
    }

    @SeededTest
    void refillsReplacedWitnessesWithBodies(long seed) {
        start(seed, createEagerTrimming());
        setBankConnected(false);
        PacketFilter stall = promoteReloadedReplicaWhileWestLags();
        for (Site site : List.of(Site.WEST, Site.CENTRAL)) {
            getWitness(site).destroy();
            getWitness(site).start();
            cluster.runFor(5_000);
        }

        awaitPromotionAfter(this::destroyEast);

        assertThat(getNewestLedger().getKeys()).hasSize(3);
        assertRecoveredAndPaid(stall, List.copyOf(getNewestLedger().getKeys()));
    }

    @SeededTest
    void commitsAWholeRecordWholeAfterTheSwitchIsTurnedOff(long seed) {
        start(seed, config.set(Setting.REMOTE_BODIES_ENABLED, 0).set(Setting.FAILURE_TIMEOUT_MS, 5_000));
        setRemoteBodiesEnabled(true);
        PacketFilter stall = beginUnsentGap();
        PacketFilter write = network.holdPackets(matchTo(firstPrimary, MessageCase.WRITE_REQUEST));
        PayoutRequest request = createRequest();
        sendWrite(createSession(), request);
        awaitMatch(write);
        List<Packet> changes = recordPackets(matchNewAppends(LogRecord.KindCase.CONFIGURATION));
        PacketFilter remoteAppends =
                network.dropPackets(matchNewAppends(LogRecord.KindCase.PAYOUT).and(this::isLeavingEast));
        PacketFilter replies = network.holdPackets(
                matchTo(firstPrimary, MessageCase.WITNESS_APPEND_REPLY).and(_ -> !changes.isEmpty()));

        // The payout is appended after the change and before it is in effect, and is sent again afterwards.
        cluster.reloadTopology(config.set(Setting.REMOTE_BODIES_ENABLED, 0));
        awaitMatch(replies);
        write.removeAndTakePackets().forEach(network::route);
        awaitMatch(remoteAppends);
        long positionBeforeChange =
                firstPrimary.getNode().getState().getApplied().getPosition();
        replies.remove();
        runUntil(
                "the change is in force",
                () -> firstPrimary.getNode().getState().getApplied().getPosition() > positionBeforeChange);
        cluster.runFor(500);
        remoteAppends.remove();
        runUntil("the write is acknowledged", () -> clients.getWrites().isAcknowledged(request.getIdempotencyKey()));
        awaitPromotionAfter(this::destroyEast);

        assertRecoveredAndPaid(stall, List.of(request.getIdempotencyKey()));
    }

    @SeededTest
    void sendsNoBodyToARemoteWitnessInEvidenceOnlyMode(long seed) {
        start(seed, config.set(Setting.REMOTE_BODIES_ENABLED, 0));
        List<Packet> appendsWithBodies =
                recordPackets(packet -> packet.envelope().getWitnessAppend().getChunksList().stream()
                        .anyMatch(chunk -> !chunk.getBodies().isEmpty()));

        writePayouts(3);

        assertThat(appendsWithBodies).isNotEmpty().noneMatch(this::isLeavingEast);
    }

    @SeededTest
    void listsBothKindsOfChunkAfterAWrongSuspicion(long seed) {
        start(seed, config.set(Setting.REMOTE_BODIES_ENABLED, 0));
        PacketFilter stall = beginUnsentGap();
        setRemoteBodiesEnabled(true);
        String firstKey = writePayout();
        setRemoteBodiesEnabled(false);
        String bodilessKey = writePayout();
        setRemoteBodiesEnabled(true);
        String lastKey = writePayout();
        List<Packet> standbyReads = recordPackets(matchFrom(standby, MessageCase.CHUNK_READ));
        firstPrimary.getLoop().setPaused(true);
        cluster.runFor(950);
        firstPrimary.getLoop().setPaused(false);
        assertNoPromotion();
        assertThat(standbyReads).isNotEmpty();

        awaitPromotionAfter(this::destroyEast);
        stall.remove();
        setBankConnected(true);

        assertThat(getNewestLedger().getKeys()).containsExactly(firstKey, bodilessKey, lastKey);
        awaitReceipts(List.of(firstKey, lastKey));
        assertThat(readPayout(bodilessKey).getGapStatus()).isEqualTo(GapStatus.UNRESOLVED);
        assertThat(bank.findReceipt(bodilessKey)).isNull();
    }

    private PacketFilter beginUnsentGap() {
        PacketFilter stall = stallReplication();
        setBankConnected(false);
        cluster.runFor(1_000);
        return stall;
    }

    private void setRemoteBodiesEnabled(boolean enabled) {
        cluster.reloadTopology(config.set(Setting.REMOTE_BODIES_ENABLED, enabled ? 1 : 0));
        cluster.runFor(1_500);
    }

    private boolean isLeavingEast(Packet packet) {
        return getMachine(packet.destination()).getSite() != Site.EAST;
    }

    private void destroyEast() {
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
    }

    private void assertRecoveredAndPaid(PacketFilter stall, List<String> keys) {
        stall.remove();
        setBankConnected(true);
        assertThat(getNewestLedger().getKeys()).containsExactlyElementsOf(keys);
        keys.forEach(key ->
                assertThat(awaitState(key, PayoutState.PAID).getGapStatus()).isEqualTo(GapStatus.RECOVERED));
    }
}
