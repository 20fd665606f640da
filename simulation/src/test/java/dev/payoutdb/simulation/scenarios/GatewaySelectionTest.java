package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another gateway sends while the usual one is slow, partly cut off or saturated. */
class GatewaySelectionTest extends Scenario {
    private static final String SENDER = "gateway-central";
    private static final long WRITE_INTERVAL_MS = 50;
    private static final long RECOVERY_MS = 4_000;
    private static final long MAX_DELIVERY_MS = 500;

    @ParameterizedTest(name = "from {0} to {1}, both ways: {2}")
    @CsvSource({
        "node-0-0, gateway-central, false",
        "gateway-central, node-0-0, false",
        "gateway-central, node-0-0, true",
        "witness-central, gateway-central, false",
        "gateway-central, witness-central, false",
        "witness-east, gateway-central, false",
        "gateway-central, witness, true",
        "'', gateway-central, false",
        "gateway-central, '', false"
    })
    void paysEveryPayoutThroughACut(String sourcePrefix, String destinationPrefix, boolean isBothWays) {
        start(1);
        List<Machine> sources =
                cluster.findMachines(machine -> machine.getName().startsWith(sourcePrefix));
        List<Machine> destinations =
                cluster.findMachines(machine -> machine.getName().startsWith(destinationPrefix));

        assertRecoveryFrom(() -> network.dropPackets(
                isBothWays
                        ? SimulatedCluster.matchPartition(sources, destinations)
                        : SimulatedCluster.matchDirection(sources, destinations)));
    }

    @SeededTest
    void paysEveryPayoutWhileOnlyGrantsAreLost(long seed) {
        start(seed);

        assertRecoveryFrom(() -> network.dropPackets(matchTo(getMachine(SENDER), MessageCase.GRANT_REPLY)));
    }

    @SeededTest
    void paysALostHandoverThatNamesNoRecorder(long seed) {
        start(seed);
        network.dropPackets(packet -> packet.hasKind(MessageCase.RECORDER_PROBE));
        cluster.runFor(2_000);

        assertRecoveryFrom(
                () -> network.dropPackets(packet -> packet.destination().equals(SENDER)));
    }

    @ParameterizedTest(name = "a period of {0} ms")
    @ValueSource(longs = {100, 1_000})
    void bypassesAGatewayWithATenthOfItsCpuTime(long periodMs) {
        start(1);

        assertRecoveryFrom(() -> {
            for (long delayMs = 0; delayMs < 10_000; delayMs += periodMs) {
                schedulePause(getMachine(SENDER), delayMs, periodMs * 9 / 10);
            }
        });
    }

    @SeededTest
    void bypassesAGatewayWhoseLinkToThePrimaryIsSlow(long seed) {
        start(seed);
        Predicate<Packet> handovers = matchTo(getMachine(SENDER), MessageCase.HANDOVER);

        assertRecoveryFrom(() -> {
            network.holdPackets(handovers);
            network.addSendObserver(packet -> {
                if (handovers.test(packet)) {
                    cluster.getWorld().scheduler().schedule(300, () -> network.route(packet));
                }
            });
        });
    }

    @SeededTest
    void bypassesAGatewayWhoseNetworkRetransmits(long seed) {
        start(seed);
        for (int count = 0; count < 5; count++) {
            PacketFilter delayed = network.holdPackets(packet -> packet.source().equals(SENDER));
            cluster.runFor(250);
            delayed.remove();
            cluster.runFor(150);
        }

        assertThat(listGateways(writeSteadily(3_000))).containsOnly("gateway-west");
    }

    @SeededTest
    void paysEveryPayoutWhileTheGatewayIsCutFromTheBank(long seed) {
        start(seed);

        assertRecoveryFrom(() -> bank.setConnected(SENDER, false));
    }

    @SeededTest
    void avoidsThePrimarysSiteWhileTheGatewaysOfBothOtherSitesAreImpaired(long seed) {
        start(seed);
        network.dropPackets(packet ->
                packet.hasKind(MessageCase.RECORDER_PROBE) && !packet.source().equals("gateway-east"));
        cluster.runFor(2_000);

        assertThat(listGateways(writeSteadily(1_000))).containsOnly(SENDER);
    }

    @SeededTest
    void keepsItsGatewayThroughOnePause(long seed) {
        start(seed);
        schedulePause(getMachine(SENDER), 500, 500);

        assertThat(listGateways(writeSteadily(3_000))).containsOnly(SENDER);
    }

    @SeededTest
    void returnsToItsGatewayAfterACut(long seed) {
        start(seed);
        PacketFilter cut = isolate(getMachine(SENDER));
        writeSteadily(5_000);

        cut.remove();
        writeSteadily(5_000);

        assertThat(listGateways(writeSteadily(1_000))).containsOnly(SENDER);
    }

    @SeededTest
    void sharesABacklogWithTheOtherRegionOnlyWhileTheGatewayIsSaturated(long seed) {
        start(seed, new ClusterConfig().setBankLimits(2, 0));
        assertThat(listGateways(sendPayouts(0, 600))).containsOnly(SENDER);

        saturateGateways();

        assertThat(listGateways(sendPayouts(0, 600))).containsOnly(SENDER, "gateway-west");
    }

    @SeededTest
    void keepsTwoSendingGatewaysWithinTheBanksRateLimit(long seed) {
        int requestRate = 40;
        start(seed, new ClusterConfig().setShardCount(2).setBankLimits(1, requestRate));
        network.dropPackets(SimulatedCluster.matchPartition(List.of(firstPrimary), List.of(getMachine(SENDER))));
        cluster.runFor(2_000);

        List<String> keys = sendPayouts(0, 200);
        sendPayouts(1, 200);
        cluster.runFor(5_000);

        assertThat(bank.getReceipts()).hasSizeBetween(4 * requestRate, 5 * requestRate + requestRate / 4);
        assertThat(keys)
                .filteredOn(key -> bank.findReceipt(key) != null)
                .hasSizeBetween(3 * requestRate / 2, 7 * requestRate / 2);
    }

    private void saturateGateways() {
        for (Machine gateway : cluster.getMachines(ProcessKind.GATEWAY)) {
            for (long delayMs = 0; delayMs < 10_000; delayMs += 31) {
                schedulePause(gateway, delayMs, 30);
            }
        }
    }

    private void schedulePause(Machine machine, long delayMs, long durationMs) {
        cluster.getWorld().scheduler().schedule(delayMs, () -> machine.getLoop().setPaused(true));
        cluster.getWorld()
                .scheduler()
                .schedule(delayMs + durationMs, () -> machine.getLoop().setPaused(false));
    }

    /** Asserts that during the fault every payout is paid, and after {@link #RECOVERY_MS} as promptly as before. */
    private void assertRecoveryFrom(Runnable fault) {
        List<String> keys = new ArrayList<>(writeSteadily(1_000));
        fault.run();
        keys.addAll(writeSteadily(RECOVERY_MS - MAX_DELIVERY_MS));
        for (int step = 0; step < 8; step++) {
            List<String> nextKeys = writeSteadily(MAX_DELIVERY_MS);
            assertThat(keys)
                    .as("unpaid keys at step %d", step)
                    .filteredOn(key -> bank.findReceipt(key) == null)
                    .isEmpty();
            keys.addAll(nextKeys);
        }
        assertThat(getModel().getEpoch()).isEqualTo(1);
    }

    private List<String> writeSteadily(long durationMs) {
        List<String> keys = new ArrayList<>();
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += WRITE_INTERVAL_MS) {
            keys.addAll(sendPayouts(0, 1));
            cluster.runFor(WRITE_INTERVAL_MS);
        }
        return keys;
    }

    private List<String> sendPayouts(int shard, int count) {
        List<PayoutRequest> requests = Stream.generate(() -> clients.createRequest(shard, 0))
                .limit(count)
                .toList();
        clients.createSession(Site.EAST).writePayouts(requests, _ -> {});
        return requests.stream().map(PayoutRequest::getIdempotencyKey).toList();
    }

    /** Waits until {@code keys} are paid, and returns the gateways that sent them. */
    private List<String> listGateways(List<String> keys) {
        awaitReceipts(keys);
        return keys.stream()
                .map(key -> getModel()
                        .findPayout(key)
                        .getLastBatch()
                        .content()
                        .getBatch()
                        .getGateway())
                .distinct()
                .toList();
    }
}
