package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary that routers or gateways cannot reach loses its role, if they reach another node. */
class UnreachablePrimaryTest extends DegradationScenario {
    @ParameterizedTest
    @CsvSource({
        "router-east, true, true",
        "router-east, true, false",
        "router-east, false, true",
        "router-.*, true, true",
        "router-.*, true, false",
        "router-.*, false, true",
        "gateway-.*, true, true",
        "gateway-.*, true, false",
        "gateway-.*, false, true",
        "(router|gateway)-.*, true, true"
    })
    void paysAgainWithinFourSeconds(String peerNames, boolean cutsOutbound, boolean cutsInbound) {
        startSettled(peerNames.length());
        writeContinuously(1, 100);
        List<Machine> peers = cluster.findMachines(machine -> machine.getName().matches(peerNames));
        if (cutsOutbound) {
            network.dropPackets(SimulatedCluster.matchDirection(List.of(firstPrimary), peers));
        }
        if (cutsInbound) {
            network.dropPackets(SimulatedCluster.matchDirection(peers, List.of(firstPrimary)));
        }
        long cutAtMs = getNowMs();
        cluster.runFor(1_000);
        payThrough(Site.EAST);
        assertThat(getNowMs() - cutAtMs).isLessThan(4_000);
        awaitPrimary(eastReplica, DECISION_MS);
        assertThat(countPromotions()).isEqualTo(1);
    }

    @SeededTest
    void keepsPrimaryThroughShortCuts(long seed) {
        startSettled(seed);
        for (int round = 0; round < 5; round++) {
            PacketFilter cut = cutLinks(
                    firstPrimary,
                    cluster.findMachines(machine -> machine.getName().matches("(router|gateway)-.*")));
            cluster.runFor(1_500);
            cut.remove();
            cluster.runFor(1_030);
        }
        assertThat(countPromotions()).isZero();
    }

    @SeededTest
    void keepsPrimaryWhileOneRouterGetsLateAnswersOnEveryPath(long seed) {
        startSettled(seed);
        PacketFilter delay = network.holdPackets(SimulatedCluster.matchDirection(
                cluster.findMachines(machine -> machine.getName().matches("node-0-0|gateway-.*")),
                List.of(getMachine("router-west"))));
        cluster.runFor(7_000);
        delay.remove();
        cluster.runFor(DECISION_MS);

        assertThat(countPromotions()).isZero();
    }

    @SeededTest
    void waitsForFirstHandshakesOfRestartedRouters(long seed) {
        startSettled(seed);
        List<Machine> routers = cluster.getMachines(ProcessKind.ROUTER);
        routers.forEach(Machine::crash);
        network.holdPackets(SimulatedCluster.matchPartition(
                cluster.findMachines(machine -> machine.getName().matches("node-0-0|gateway-.*")), routers));
        cluster.runFor(200);
        routers.forEach(Machine::start);
        cluster.runFor(9_000);
        assertThat(countPromotions()).isZero();

        awaitPrimary(eastReplica, DECISION_MS);
    }

    @Test
    void keepsPrimaryWhileBankOrAllGatewaysArePaused() {
        startSettled(1);
        setBankConnected(false);
        assertNothingMoves();
        setBankConnected(true);
        cluster.runFor(1_000);
        cluster.getMachines(ProcessKind.GATEWAY)
                .forEach(gateway -> gateway.getLoop().pausePeriodically(3_000, 530));
        assertNothingMoves();
    }

    @Test
    void movesWhenOnlyGatewaysWithoutBankReachPrimary() {
        startSettled(1);
        bank.setConnected("gateway-east", false);
        bank.setConnected("gateway-west", false);
        cutLinks(firstPrimary, List.of(getMachine("gateway-central")));
        awaitPrimary(eastReplica, 4_000);
        payThrough(Site.EAST);
    }

    @SeededTest
    void keepsPrimaryWhenRegionsAreCutApart(long seed) {
        startSettled(seed);
        PacketFilter partition = network.holdPackets(
                SimulatedCluster.matchPartition(cluster.getMachines(Site.EAST), cluster.getMachines(Site.WEST)));
        assertNothingMoves();
        partition.remove();
        assertNothingMoves();
    }

    @Test
    void onlyAlarmsWhenEveryNodeIsCutFromSomeRouter() {
        startSettled(1);
        cluster.getNodes(0)
                .forEach(node ->
                        cutLinks(node, List.of(getMachine(node.equals(firstPrimary) ? "router-east" : "router-west"))));
        assertNothingMoves();
        assertThat(getDegradation(eastReplica).getFinding()).isEqualTo("The primary does not answer router-east.");
        assertThat(getDegradation(eastReplica).getFollowerBlocker()).isEqualTo("is cut off from router-west");
    }

    @Test
    void movesToOtherRegionWhenGatewaysReachNoNodeInEast() {
        startSettled(1);
        cluster.getNodes(0).stream()
                .filter(node -> node.getSite() == Site.EAST)
                .forEach(node -> cutLinks(node, cluster.getMachines(ProcessKind.GATEWAY)));
        awaitPrimary(standby, 4_000);
        assertNothingMoves();
    }

    @Test
    void endsSecondOutageDuringBackoff() {
        startSettled(1);
        cutLinks(firstPrimary, cluster.getMachines(ProcessKind.GATEWAY));
        awaitPrimary(eastReplica, 4_000);
        cluster.runFor(2_000);
        cutLinks(eastReplica, cluster.getMachines(ProcessKind.GATEWAY));
        awaitPrimary(getMachine("node-0-3"), 4_000);
    }

    @SeededTest
    void movesSlowPrimaryWhileOneRouterIsDown(long seed) {
        startSettled(seed);
        getMachine("router-west").cutPower();
        slowDisks(List.of(firstPrimary));
        awaitPrimary(eastReplica, 7_500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void paysEverythingWhileCutOneWayFromSendingGateway(boolean cutsOutbound) {
        startSettled(1);
        List<Machine> primary = List.of(firstPrimary);
        List<Machine> gateway = List.of(getMachine("gateway-central"));
        network.dropPackets(
                cutsOutbound
                        ? SimulatedCluster.matchDirection(primary, gateway)
                        : SimulatedCluster.matchDirection(gateway, primary));
        writePayouts(20).forEach(key -> awaitState(key, PayoutState.PAID));
        assertThat(countPromotions()).isZero();
    }
}
