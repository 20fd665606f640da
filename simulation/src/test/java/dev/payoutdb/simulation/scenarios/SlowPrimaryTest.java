package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.StoredQuarantine;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Session;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary that is slow by itself loses its role, and nothing else that is slow moves one. */
class SlowPrimaryTest extends DegradationScenario {
    enum Slowness {
        DISK,
        SLIGHTLY_SLOW_DISK,
        NETWORK,
        LINK_TO_NEAREST_REMOTE_WITNESS,
        CPU_QUOTA,
        LONG_PAUSES
    }

    @ParameterizedTest
    @EnumSource
    void movesToSameSiteWithinEightSeconds(Slowness slowness) {
        startSettled(slowness.name().length());
        writeContinuously(1, 100);
        List<Machine> primary = List.of(firstPrimary);
        switch (slowness) {
            case DISK -> slowDisks(primary);
            case SLIGHTLY_SLOW_DISK -> firstPrimary.getLoop().setDiskDelayMs(70);
            case NETWORK ->
                network.slowPackets(
                        SimulatedCluster.matchDirection(primary, cluster.getOtherMachines(primary)), 300, 0);
            case LINK_TO_NEAREST_REMOTE_WITNESS ->
                network.slowPackets(
                        SimulatedCluster.matchDirection(primary, List.of(getWitness(Site.CENTRAL))), 100, 0.2);
            case CPU_QUOTA -> firstPrimary.getLoop().pausePeriodically(90, 10);
            case LONG_PAUSES -> firstPrimary.getLoop().pausePeriodically(600, 100);
        }
        awaitPrimary(eastReplica, 7_500);
        Machine follower = getMachine("node-0-3");
        runUntil(
                "a follower knows the new primary",
                () -> follower.getNode().getStatus().getPrimary().equals(eastReplica.getName()));
        assertThat(getDegradation(follower).getFinding()).isEmpty();
        payThrough(Site.EAST);
        assertThat(getQuarantine().getNodesList())
                .extracting(StoredQuarantine.Node::getName)
                .containsExactly(firstPrimary.getName());
        assertThat(countPromotions()).isEqualTo(1);
    }

    @SeededTest
    void keepsPrimaryThatPausesForUnderOneSecondInEveryTwo(long seed) {
        startSettled(seed);
        firstPrimary.getLoop().pausePeriodically(950, 1_050);
        assertNothingMoves();
    }

    @ParameterizedTest
    @ValueSource(strings = {"node-.-0", "witness-(east|central)", "node-.-[023]|.*-east"})
    void onlyAlarmsWhenAllShardsAreSlow(String slowNames) {
        startSettled(1);
        writeContinuously(1, 100);
        slowDisks(cluster.findMachines(machine -> machine.getName().matches(slowNames)));
        assertNothingMoves();
        assertThat(getDegradation(standby).getShardBlocker()).isEqualTo("most other shards are slow too");
    }

    @ParameterizedTest
    @ValueSource(strings = {"router-east|node-0-2", "witness-central", "witness-east", "coordinator-.*"})
    void keepsPrimaryWhenOtherProcessesAreSlow(String slowNames) {
        startSettled(1);
        writeContinuously(1, 200);
        cluster.findMachines(machine -> machine.getName().matches(slowNames))
                .forEach(machine -> machine.getLoop().pausePeriodically(600, 100));
        assertNothingMoves();
        assertThat(getDegradation(standby).getFinding()).isEmpty();
    }

    @Test
    void movesSlowPrimaryWhileOtherShardIsInFarRegion() {
        startSettled(1);
        operator.switchOver(1, "node-1-1");
        awaitPrimary(getMachine("node-1-1"), TIMEOUT_MS);
        firstPrimary.getLoop().setDiskDelayMs(70);
        awaitPrimary(eastReplica, 7_500);
    }

    @SeededTest
    void skipsCandidateThatIsSlowToo(long seed) {
        startSettled(seed);
        slowDisks(List.of(firstPrimary, eastReplica));
        awaitPrimary(getMachine("node-0-3"), 7_500);
        assertThat(countPromotions()).isEqualTo(1);
    }

    @SeededTest
    void failsOverWithExactLedgerWhenEveryFollowerLags(long seed) {
        startSettled(seed);
        stallReplication();
        cluster.runFor(200);
        List<String> keys = writePayouts(50);
        slowDisks(List.of(firstPrimary));
        awaitPrimary(eastReplica, 7_500);
        awaitSignOff();
        keys.forEach(key -> awaitGapStatus(key, GapStatus.RECOVERED));
    }

    @SeededTest
    void requestsNoSwitchoverToStalledFollower(long seed) {
        startSettled(seed);
        List<Packet> requests = recordPackets(packet -> packet.hasKind(MessageCase.SWITCHOVER_REQUEST));
        stallReplication();
        writeContinuously(1, 100);
        slowDisks(List.of(firstPrimary));
        awaitPrimary(eastReplica, 7_500);
        assertThat(requests).isEmpty();
    }

    @SeededTest
    void keepsPrimaryThatWasSlowForFourSeconds(long seed) {
        startSettled(seed);
        for (int round = 0; round < 5; round++) {
            slowDisks(List.of(firstPrimary));
            cluster.runFor(4_000);
            firstPrimary.getLoop().setDiskDelayMs(0);
            cluster.runFor(3_030);
        }
        assertThat(countPromotions()).isZero();
    }

    @SeededTest
    void keepsPayingUnderManualSignOff(long seed) {
        startSettled(seed, new ClusterConfig().setShardCount(2).setManualSignOff(true));
        writeContinuously(1, 100);
        slowDisks(List.of(firstPrimary));
        awaitPrimary(eastReplica, 7_500);
        payThrough(Site.EAST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAlarmsWhenFailoverWouldStopPayments(boolean manualSignOff) {
        startSettled(
                1,
                new ClusterConfig()
                        .setShardCount(2)
                        .setManualSignOff(manualSignOff)
                        .set(Setting.REMOTE_BODIES_ENABLED, manualSignOff ? 1 : 0));
        PacketFilter stall = stallReplication();
        writeContinuously(1, 200);
        slowDisks(List.of(firstPrimary));
        assertNothingMoves();
        assertThat(getDegradation(eastReplica).getFollowerBlocker())
                .startsWith("lags too far for a switchover")
                .contains(manualSignOff ? "sign-off" : "bodies");
        payThrough(Site.EAST);

        stall.remove();
        runUntil("the role moves", () -> countPromotions() == 1);
        payThrough(Site.EAST);
    }

    @Test
    void returnsToQuarantinedSiteOnlyWhenItIsHealthyAndReleased() {
        startSettled(1, new ClusterConfig());
        slowDisks(listEastNodes());
        awaitPrimary(standby, DECISION_MS);
        eastReplica.getLoop().setDiskDelayMs(0);
        cluster.runFor(590_000);
        assertThat(countPromotions()).isEqualTo(1);
        assertThat(standby.getNode().getStatus().getPrimaryStatus().getStandby())
                .isEqualTo(eastReplica.getName());
        awaitPrimary(eastReplica, 40_000);
        assertThat(countPromotions()).isEqualTo(2);
    }

    @Test
    void backsOffWhenEveryPrimaryBecomesSlow() {
        startSettled(1, new ClusterConfig());
        for (int second = 0; second < 600; second++) {
            cluster.getNodes(0)
                    .forEach(
                            node -> node.getLoop().setDiskDelayMs(node.getNode().isPrimary() ? 300 : 0));
            cluster.runFor(1_000);
        }
        assertThat(countPromotions()).isEqualTo(4);
        assertThat(getQuarantine().getBackoff().getDurationMs()).isEqualTo(480_000);
        assertThat(getQuarantine().getNodes(0).getPeriod().getDurationMs()).isEqualTo(1_200_000);
    }

    @Test
    void changesPrimaryAtMostFourTimesWhenSiteIsSlowEveryOtherMinute() {
        startSettled(1, new ClusterConfig());
        for (int minute = 0; minute < 20; minute++) {
            long delayMs = minute % 2 == 0 ? 300 : 0;
            listEastNodes().forEach(node -> node.getLoop().setDiskDelayMs(delayMs));
            cluster.runFor(60_000);
        }
        assertThat(countPromotions()).isBetween(2L, 4L);
    }

    @Test
    void onlyAlarmsWhenSlowShardIsHot() {
        startSettled(1);
        writeContinuously(700, 250);
        firstPrimary.getLoop().setDiskDelayMs(70);
        cluster.runFor(7_000);
        assertThat(countPromotions()).isZero();
        assertThat(getDegradation(eastReplica).getShardBlocker()).contains("load");
    }

    @Test
    void onlyAlarmsForSlowestMachineWhenAllShardsAreUnderHeavyLoad() {
        startSettled(1);
        // The records alone stay under the threshold, so the deliveries must count too.
        writeContinuously(275, 250);
        repeatAction(250, () -> sendPayouts(1, 275));
        firstPrimary.getLoop().setDiskDelayMs(70);
        cluster.runFor(8_000);

        assertThat(countPromotions()).isZero();
        assertThat(getDegradation(eastReplica).getShardBlocker()).contains("load");
    }

    @Test
    void onlyAlarmsWhenSlowShardIsHotWithReads() {
        startSettled(1);
        stallReplication();
        String key = writePayout();
        Session session = clients.createSession(Site.EAST);
        repeatAction(20, () -> {
            for (int index = 0; index < 900; index++) {
                session.readPayout(key, null, OptionalLong.of(0), _ -> {});
            }
        });
        firstPrimary.getLoop().setDiskDelayMs(70);
        cluster.runFor(6_500);

        assertThat(countPromotions()).isZero();
        assertThat(getDegradation(eastReplica).getShardBlocker()).contains("load");
    }

    @Test
    void movesSlowPrimaryAtPeakLoadSoonAfterBurst() {
        startSettled(1);
        writeContinuously(30, 100);
        repeatAction(100, () -> sendPayouts(1, 30));
        stallReplication();
        for (int index = 0; index < 10; index++) {
            sendPayouts(0, 700);
            cluster.runFor(100);
        }
        slowDisks(List.of(firstPrimary));

        awaitPrimary(eastReplica, 8_000);
    }

    @SeededTest
    void failsOverToQuarantinedNodeIfNoOtherRemains(long seed) {
        startSettled(seed);
        slowDisks(List.of(firstPrimary));
        awaitPrimary(eastReplica, DECISION_MS);
        cluster.runFor(3_000);
        cluster.getNodes(0).stream().filter(node -> !node.equals(firstPrimary)).forEach(Machine::cutPower);
        awaitPrimary(firstPrimary, DECISION_MS);
        payThrough(Site.EAST);
    }

    @Test
    void keepsQuarantineAcrossPowerCutUntilOperatorPromotesNode() {
        startSettled(1);
        slowDisks(List.of(firstPrimary));
        awaitPrimary(eastReplica, DECISION_MS);
        cluster.runFor(3_000);
        cluster.getMachines().forEach(Machine::cutPower);
        cluster.healAll();
        awaitPrimary(eastReplica, TIMEOUT_MS);
        cluster.runFor(3_000);
        assertThat(getQuarantine().getNodesCount()).isEqualTo(1);

        operator.switchOver(0, firstPrimary.getName());
        awaitPrimary(firstPrimary, TIMEOUT_MS);
        assertThat(getQuarantine()).isEqualTo(StoredQuarantine.getDefaultInstance());
    }

    @ParameterizedTest
    @CsvSource({"10, 1400", "500, 2500", "100, 5000"})
    void judgesCorrectlyWithOtherTimeouts(long heartbeatIntervalMs, long failureTimeoutMs) {
        startSettled(
                1,
                new ClusterConfig()
                        .setShardCount(2)
                        .set(Setting.HEARTBEAT_INTERVAL_MS, heartbeatIntervalMs)
                        .set(Setting.FAILURE_TIMEOUT_MS, failureTimeoutMs));
        // A primary in west completes far fewer heartbeats than one every 10 ms.
        operator.switchOver(0, standby.getName());
        awaitPrimary(standby, TIMEOUT_MS);
        cluster.runFor(DECISION_MS);
        standby.getLoop().pausePeriodically(failureTimeoutMs - 2 * heartbeatIntervalMs - 300, 8_000);
        assertNothingMoves();

        standby.getLoop().pausePeriodically(0, 0);
        slowDisks(List.of(standby));
        awaitPrimary(westReplica, 2 * DECISION_MS);
        assertThat(countPromotions()).isEqualTo(2);
    }

    private List<Machine> listEastNodes() {
        return cluster.getNodes(0).stream()
                .filter(node -> node.getSite() == Site.EAST)
                .toList();
    }
}
