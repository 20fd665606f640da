package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A switchover has no gap, and holds writes only briefly, and only for a target that can take over. */
class SwitchoverTest extends Scenario {
    private static final long MAX_HOLD_MS = 300;
    /** With a primary in west, every later acknowledgement takes this much longer: one crossing and two slower commits. */
    private static final long WEST_LATENCY_MS = 70 + 2 * (60 - 12);

    private static final long WRITE_INTERVAL_MS = 20;

    @SeededTest
    void holdsWritesBrieflyInBothDirections(long seed) {
        start(seed, new ClusterConfig().setManualSignOff(true));

        assertThat(measureWriteHoldMs(() -> operator.switchOver(0, ""), 1_500) - WEST_LATENCY_MS)
                .isLessThan(MAX_HOLD_MS);
        assertSwitchedOverTo(standby);
        assertThat(measureWriteHoldMs(() -> operator.switchOver(0, ""), 1_500)).isLessThan(MAX_HOLD_MS);
        assertSwitchedOverTo(firstPrimary);
    }

    @SeededTest
    void holdsNoWriteForAStalledTarget(long seed) {
        start(seed);
        stallReplication();

        assertThat(measureWriteHoldMs(() -> operator.switchOver(0, ""), 4_000)).isLessThan(3 * WRITE_INTERVAL_MS);
        assertThat(getModel().getEpoch()).isEqualTo(1);
    }

    @SeededTest
    void holdsNoWriteWhileNoCoordinatorAnswers(long seed) {
        start(seed);
        cluster.getMachines(ProcessKind.COORDINATOR).forEach(Machine::crash);
        cluster.runFor(2_000);

        assertThat(measureWriteHoldMs(() -> operator.switchOver(0, ""), 4_000)).isLessThan(3 * WRITE_INTERVAL_MS);
        assertThat(getModel().getEpoch()).isEqualTo(1);
    }

    @SeededTest
    void refusesAnOfferThatArrivesAfterWritesHaveResumed(long seed) {
        start(seed, new ClusterConfig().setManualSignOff(true));
        PacketFilter offers = network.holdPackets(matchTo(standby, MessageCase.SWITCHOVER_OFFER));
        operator.switchOver(0, "");
        awaitMatch(offers);
        stallReplication();
        writePayout();

        offers.remove();
        assertNoPromotion();
        awaitReceipts(List.of(writePayout()));
    }

    @SeededTest
    void doesNotPreemptAnotherCandidateThatHasSealedTheWitnesses(long seed) {
        start(seed);
        PacketFilter offers = network.holdPackets(matchTo(standby, MessageCase.SWITCHOVER_OFFER));
        operator.switchOver(0, "");
        awaitMatch(offers);
        PacketFilter appends = network.holdPackets(matchFrom(eastReplica, MessageCase.WITNESS_APPEND));
        operator.failOver(eastReplica);
        awaitMatch(appends);
        cluster.runFor(200);

        offers.remove();
        cluster.runFor(400);
        awaitPromotionAfter(appends::remove);

        assertNoPromotion();
        assertThat(cluster.getPrimary(0)).isSameAs(eastReplica);
    }

    @SeededTest
    void doesNotPreemptAnotherCandidateThatHasJustTakenItsEpoch(long seed) {
        start(seed);
        PacketFilter seals = network.holdPackets(packet -> packet.hasKind(MessageCase.SEAL));
        operator.failOver(eastReplica);
        awaitMatch(seals);

        operator.switchOver(0, "");
        cluster.runFor(800);
        awaitPromotionAfter(seals::remove);

        assertNoPromotion();
        assertThat(cluster.getPrimary(0)).isSameAs(eastReplica);
    }

    @SeededTest
    void recordsAFailoverIfItDeposesAPrimaryThatMadeNoOffer(long seed) {
        start(seed);
        PacketFilter offers = network.holdPackets(matchTo(standby, MessageCase.SWITCHOVER_OFFER));
        operator.switchOver(0, "");
        awaitMatch(offers);
        PacketFilter seals = network.holdPackets(packet -> packet.hasKind(MessageCase.SEAL));
        operator.failOver(eastReplica);
        awaitMatch(seals);
        cluster.runFor(500);
        PacketFilter epochRequests = network.holdPackets(matchFrom(standby, MessageCase.COORDINATOR_REQUEST)
                .and(packet -> packet.envelope().getCoordinatorRequest().hasTakeEpoch()));
        offers.remove();
        awaitMatch(epochRequests);
        awaitPromotionAfter(seals::remove);
        String key = writePayout();

        awaitPromotionAfter(epochRequests::remove);

        assertThat(getNewestLedger().getStart().getCause()).isEqualTo(PromotionCause.OPERATOR_FAILOVER);
        assertThat(getNewestLedger().getKeys()).containsExactly(key);
    }

    @SeededTest
    void waitsForTheOfferedEnd(long seed) {
        start(seed, new ClusterConfig().setManualSignOff(true));
        blockSecondPath();
        network.slowPackets(matchTo(standby, MessageCase.FETCH_REPLY), 400, 0);

        assertThat(measureWriteHoldMs(() -> operator.switchOver(0, ""), 3_000) - WEST_LATENCY_MS)
                .isBetween(400L, 400 + MAX_HOLD_MS);
        assertSwitchedOverTo(standby);
    }

    /** A witness's replies to the seal and to the gap's copy use other connections than its replies to a fetch. */
    @SeededTest
    void waitsForTheOfferedEndWhileBothPathsAreSlow(long seed) {
        start(seed, new ClusterConfig().setManualSignOff(true));
        network.slowConnection(matchTo(standby, MessageCase.FETCH_REPLY), 400);
        List<Packet> replies = recordPackets(matchTo(standby, MessageCase.FETCH_REPLY));

        assertThat(measureWriteHoldMs(() -> operator.switchOver(0, ""), 3_000) - WEST_LATENCY_MS)
                .isBetween(400L, 400 + MAX_HOLD_MS);
        assertSwitchedOverTo(standby);
        assertThat(replies)
                .anyMatch(reply -> reply.involves(getWitness(Site.WEST).getName()));
    }

    @SeededTest
    void switchesOverWithinItsSiteBeforeAnOrderlyStop(long seed) {
        start(seed, new ClusterConfig().setManualSignOff(true));

        assertThat(measureWriteHoldMs(() -> firstPrimary.stopInOrder(() -> {}), 1_500))
                .isLessThan(MAX_HOLD_MS);
        assertSwitchedOverTo(eastReplica);
        assertThat(firstPrimary.isRunning()).isFalse();
    }

    @SeededTest
    void skipsLaggingFollowersBeforeAnOrderlyStop(long seed) {
        start(seed, new ClusterConfig().setManualSignOff(true));
        network.dropPackets(packet -> packet.isReplication() && !packet.involves(westReplica.getName()));
        writePayout();

        awaitPromotionAfter(() -> firstPrimary.stopInOrder(() -> {}));
        assertSwitchedOverTo(westReplica);
    }

    @SeededTest
    void stopsAtOnceWhenAllNodesStop(long seed) {
        start(seed);
        cluster.getNodes(0).forEach(node -> node.stopInOrder(() -> {}));
        cluster.runFor(500);

        assertThat(cluster.getNodes(0)).noneMatch(Machine::isRunning);
        assertThat(getModel().getEpoch()).isEqualTo(1);
    }

    @SeededTest
    void needsNoOperatorInARollingRestart(long seed) {
        start(seed, new ClusterConfig().setManualSignOff(true));

        for (Machine machine : cluster.findMachines(machine -> machine.getSpec().kind() != ProcessKind.ROUTER)) {
            assertThat(measureWriteHoldMs(() -> machine.stopInOrder(machine::start), 1_000))
                    .as(machine.getName())
                    .isLessThan(MAX_HOLD_MS);
        }
        awaitSignOff();
        assertThat(getModel().getLedgers().values())
                .hasSizeGreaterThan(1)
                .allMatch(ledger -> ledger.getKeys().isEmpty());
    }

    private void assertSwitchedOverTo(Machine target) {
        awaitSignOff();
        assertThat(cluster.getPrimary(0)).isSameAs(target);
        assertThat(getNewestLedger().getKeys()).isEmpty();
    }

    /** Writes steadily from before {@code action} until {@code durationMs} after it, and returns the longest time without an acknowledgement. */
    private long measureWriteHoldMs(Runnable action, long durationMs) {
        List<Long> timesMs = new ArrayList<>();
        int writeCount = 0;
        for (long elapsedMs = -10 * WRITE_INTERVAL_MS; elapsedMs < durationMs; elapsedMs += WRITE_INTERVAL_MS) {
            if (elapsedMs == 0) {
                action.run();
            }
            clients.createSession(Site.EAST).writePayouts(List.of(createRequest()), results -> {
                assertThat(results.getFirst()).isInstanceOf(Result.Success.class);
                timesMs.add(cluster.getWorld().scheduler().getNowMs());
            });
            writeCount++;
            cluster.runFor(WRITE_INTERVAL_MS);
        }
        int expectedCount = writeCount;
        runUntil("all writes are acknowledged", () -> timesMs.size() == expectedCount);
        return IntStream.range(1, expectedCount)
                .mapToLong(index -> timesMs.get(index) - timesMs.get(index - 1))
                .max()
                .orElseThrow();
    }
}
