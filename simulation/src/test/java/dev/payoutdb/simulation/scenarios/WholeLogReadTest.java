package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.util.List;
import java.util.stream.Stream;

/** Three shards must read a slow bank's whole log, because its order is not proven. They read each page about once. */
class WholeLogReadTest extends ForcedScenario {
    private static final int PAGE_COUNT = 100;
    private static final int PAGE_SIZE = 2;
    private static final long READ_TIMEOUT_MS = 120_000;

    /** The payouts precede the first stored cursor, so they prove no order. */
    private void startWithUnprovenOrder(long seed) {
        start(
                seed,
                new ClusterConfig()
                        .setOneRegionWitnesses()
                        .setShardCount(3)
                        .set(Setting.RECEIPT_LOG_INTERVAL_MS, 30_000)
                        .setBankPageSize(PAGE_SIZE)
                        .setBankLimits(1_000, 20));
        createSession()
                .writePayouts(
                        Stream.generate(this::createRequest)
                                .limit(PAGE_COUNT * PAGE_SIZE)
                                .toList(),
                        _ -> {});
        cluster.runFor(110_000);
        assertThat(bank.getReceipts()).hasSize(PAGE_COUNT * PAGE_SIZE);
    }

    private void pauseAllShards() {
        cluster.getShards().forEach(shard -> operator.setOutboxPaused(shard, true));
        cluster.runFor(1_000);
    }

    /** Returns the number of pages that are read from the start of {@code action} until each shard has sent a new payout. */
    private long countPagesUntilSent(Runnable action) {
        long earlierCount = countPath("bank.log-page");
        action.run();
        List<String> keys = cluster.getShards().stream()
                .map(shard -> write(createSession(), clients.createRequest(shard, shard)))
                .toList();
        cluster.runUntil(
                "each shard has sent a payout",
                READ_TIMEOUT_MS,
                () -> keys.stream().allMatch(key -> bank.findReceipt(key) != null));
        return countPath("bank.log-page") - earlierCount;
    }

    @SeededTest
    void readsTheLogOnceForShardsThatAreResumedInTurn(long seed) {
        startWithUnprovenOrder(seed);
        pauseAllShards();

        long pageCount = countPagesUntilSent(() -> cluster.getShards().forEach(shard -> {
            operator.setOutboxPaused(shard, false);
            cluster.runFor(500);
        }));

        assertThat(pageCount).isBetween((long) PAGE_COUNT, 3L * PAGE_COUNT / 2);
    }

    @SeededTest
    void sharesThePagesAgainAfterOneShardsReadHasFailed(long seed) {
        startWithUnprovenOrder(seed);
        Machine primary = cluster.getPrimary(1);
        Machine firstGateway = cluster.getMachines(ProcessKind.GATEWAY).getFirst();
        PacketFilter filter = network.dropPackets(
                matchTo(firstGateway, MessageCase.RECEIPT_READ).and(matchFrom(primary, MessageCase.RECEIPT_READ)));
        cluster.runFor(45_000);
        assertThat(filter.getMatchCount()).isPositive();
        filter.remove();
        pauseAllShards();

        long pageCount =
                countPagesUntilSent(() -> cluster.getShards().forEach(shard -> operator.setOutboxPaused(shard, false)));

        assertThat(pageCount).isBetween((long) PAGE_COUNT, 3L * PAGE_COUNT / 2);
    }

    @SeededTest
    void countsTheReadOfAForcedFailoverForTheOutageBeforeIt(long seed) {
        startWithUnprovenOrder(seed);
        setBankConnected(false);
        loseEast();
        forceFailover();
        cluster.runFor(6_000);
        setBankConnected(true);
        cluster.runFor(OBSERVATION_MS);
        cluster.getShards().forEach(shard -> operator.confirmFence(shard, 2));
        cluster.runUntil(
                "nothing blocks the sign-offs",
                READ_TIMEOUT_MS,
                () -> cluster.getShards().stream()
                        .allMatch(shard -> cluster.getModel(shard)
                                .getLedgers()
                                .lastEntry()
                                .getValue()
                                .isReadyForSignOff()));
        // The comparison that follows the sign-off has no scan ID, and delays no payout.
        List<Packet> blockingReads = recordPackets(
                packet -> packet.envelope().getReceiptRead().getScan().getScanId() != 0);

        cluster.getShards().forEach(this::signOffWithoutResume);
        cluster.runFor(OBSERVATION_MS);

        assertThat(blockingReads).isEmpty();
    }
}
