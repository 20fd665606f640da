package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.RecoverySource;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.external.SimulatedEnsemble;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;

/** The coordinators forget that a forced failover has moved the shard to the spare witnesses. */
class FormattedCoordinatorsTest extends ForcedScenario {
    /** Cuts the power of east, forces a failover, and returns a key that only the forced epoch has. */
    private String forceFailoverAndWrite(long seed) {
        startWithOneRegion(seed, 1);
        cluster.getMachines(Site.EAST).forEach(Machine::cutPower);
        forceFailover();
        confirmAndSignOff();
        setBankConnected(false);
        cluster.runFor(1_000);
        String key = writePayout();
        cluster.runFor(1_000);
        return key;
    }

    private void formatCoordinators(List<Machine> coordinators) {
        for (Machine coordinator : coordinators) {
            coordinator.destroy();
            cluster.getEnsemble()
                    .setState(
                            coordinator.getName(),
                            new SimulatedEnsemble.State(0, CoordinatorReply.getDefaultInstance()));
        }
        cluster.getMachines(ProcessKind.COORDINATOR).stream()
                .filter(coordinator -> !coordinator.isRunning())
                .forEach(Machine::start);
    }

    private void startEastWithoutWestNodes() {
        cluster.getNodes(0).stream().filter(node -> node.getSite() == Site.WEST).forEach(Machine::crash);
        List<Packet> oldSeals = recordPackets(packet -> packet.hasKind(MessageCase.SEAL)
                && !packet.envelope().getSeal().getWitnessGroup().equals(ClusterConfig.SPARE_WITNESS_GROUP));
        cluster.getMachines(Site.EAST).stream()
                .filter(machine -> !machine.isRunning())
                .forEach(Machine::start);
        cluster.runFor(TIMEOUT_MS);
        assertThat(oldSeals).isEmpty();
    }

    private void assertForcedHistoryContinues(String key) {
        cluster.healAll();
        setBankConnected(true);
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void keepsTheOldPrimaryFromSealingItsAbandonedWitnesses(long seed) {
        String key = forceFailoverAndWrite(seed);
        formatCoordinators(cluster.getMachines(ProcessKind.COORDINATOR));

        startEastWithoutWestNodes();

        assertForcedHistoryContinues(key);
    }

    @SeededTest
    void distrustsASurvivingCoordinatorFromBeforeTheForcedFailover(long seed) {
        String key = forceFailoverAndWrite(seed);
        formatCoordinators(cluster.getMachines(ProcessKind.COORDINATOR).stream()
                .filter(coordinator -> coordinator.getSite() != Site.EAST)
                .toList());

        startEastWithoutWestNodes();

        assertForcedHistoryContinues(key);
    }

    @SeededTest
    void takesNoEpochWhileTheSpareWitnessesAreSilent(long seed) {
        String key = forceFailoverAndWrite(seed);
        formatCoordinators(cluster.getMachines(ProcessKind.COORDINATOR));
        cluster.findMachines(machine -> machine.getSpec().witnessGroup().equals(ClusterConfig.SPARE_WITNESS_GROUP))
                .forEach(Machine::crash);

        startEastWithoutWestNodes();

        assertThat(firstPrimary.listConditionCodes()).contains("candidacy_blocked");
        assertForcedHistoryContinues(key);
    }

    @SeededTest
    void keepsTheOldPrimaryOutWithAStaleCoordinatorAndSilentSpareWitnesses(long seed) {
        String key = forceFailoverAndWrite(seed);
        cluster.getMachines(Site.WEST).forEach(Machine::crash);
        Machine replacement = getMachine("coordinator-central");
        replacement.destroy();
        cluster.getEnsemble()
                .setState(replacement.getName(), new SimulatedEnsemble.State(0, CoordinatorReply.getDefaultInstance()));
        replacement.start();

        startEastWithoutWestNodes();

        assertThat(firstPrimary.listConditionCodes()).contains("candidacy_blocked");
        // The old primary also stays out when it hears the forced epoch's nodes.
        long forcedEpoch = getModel().getEpoch();
        List<Packet> seals = recordPackets(packet ->
                packet.hasKind(MessageCase.SEAL) && getMachine(packet.source()).getSite() == Site.EAST);
        cluster.getNodes(0).stream().filter(node -> !node.isRunning()).forEach(Machine::start);
        cluster.runFor(TIMEOUT_MS);
        assertThat(seals).isEmpty();
        assertThat(getModel().getEpoch()).isEqualTo(forcedEpoch);
        assertForcedHistoryContinues(key);
    }

    private void restartEastWithout(List<Machine> stopped) {
        stopped.forEach(Machine::crash);
        cluster.getMachines(Site.EAST).forEach(Machine::cutPower);
        cluster.getMachines(Site.EAST).forEach(Machine::start);
    }

    @SeededTest
    void restartsWithoutTheSpareWitnessesIfEveryNodeAnswers(long seed) {
        startWithOneRegion(seed, 1);

        awaitPromotionAfter(() -> restartEastWithout(cluster.findMachines(
                machine -> machine.getSpec().witnessGroup().equals(ClusterConfig.SPARE_WITNESS_GROUP))));
    }

    @SeededTest
    void restartsWithoutTheOtherRegionOnceItIsDeclaredLost(long seed) {
        startWithOneRegion(seed, 1);
        restartEastWithout(cluster.getMachines(Site.WEST));
        cluster.runFor(TIMEOUT_MS);
        assertThat(firstPrimary.listConditionCodes()).contains("candidacy_blocked");

        awaitPromotionAfter(() -> operator.declareSite(Site.WEST, true));
    }

    @SeededTest
    void switchesOverWhileTheAbandonedWitnessesAreSilentOnceTheirSiteIsDeclaredLost(long seed) {
        String key = forceFailoverAndWrite(seed);
        formatCoordinators(cluster.getMachines(ProcessKind.COORDINATOR));
        // It forgets the coordinators' earlier record.
        restart(westReplica);
        cluster.runFor(OBSERVATION_MS);

        operator.switchOver(0, westReplica.getName());
        assertNoPromotion();
        operator.declareSite(Site.EAST, true);
        cluster.runFor(3_000);

        awaitPromotionAfter(() -> operator.switchOver(0, westReplica.getName()));

        assertForcedHistoryContinues(key);
    }

    @SeededTest
    void failsOverOnTheSpareWitnessesWithoutASecondForce(long seed) {
        String key = forceFailoverAndWrite(seed);
        formatCoordinators(cluster.getMachines(ProcessKind.COORDINATOR));

        cluster.getNodes(0).stream().filter(Machine::isRunning).forEach(Scenario::restart);
        cluster.runFor(TIMEOUT_MS);
        assertThat(standby.listConditionCodes()).contains("candidacy_blocked");

        awaitPromotionAfter(() -> operator.declareSite(Site.EAST, true));

        assertThat(getNewestLedger().getStart().getSourcesList())
                .hasSize(3)
                .allMatch(source -> source.getDefect() == RecoverySource.Defect.SITE_DECLARED_LOST);

        assertThat(getNewestLedger().isForced()).isFalse();
        assertForcedHistoryContinues(key);
    }
}
