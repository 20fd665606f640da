package dev.payoutdb.testbed.bench.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.Quantiles;
import com.google.common.primitives.Doubles;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.node.state.ShardState;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Measures one follower's state alone: applying the log, applying a gap, opening the store, and lookups. */
public record StateBenchmark(
        long payoutCount, int accountCount, boolean hasRandomKeys, int gapSize, int lookupCount, boolean usesRowFiles) {
    private static final int GAP_COUNT = 5;
    private static final int BLOCKS_PER_FETCH = 2;

    /** Runs in the empty {@code directory}, and returns the figures by name. */
    public Map<String, Double> run(Path directory) throws IOException {
        Topology topology = new Topology(
                "benchmark",
                List.of("witnesses"),
                List.of(),
                false,
                Map.of(Setting.STATE_WRITE_INTERVAL_MS, 0L, Setting.ROW_FILES_ENABLED, usesRowFiles ? 1L : 0L));
        List<LogChunk> epochStart = SyntheticLog.createEpochStart();
        SyntheticLog log = new SyntheticLog(Protos.getLastPoint(epochStart.getLast()), accountCount, hasRandomKeys);
        Map<String, Double> figures = new LinkedHashMap<>();
        long blockCount = Math.ceilDiv(payoutCount, SyntheticLog.BLOCK_PAYOUT_COUNT);
        long storedCount;
        try (OfflineStore store = new OfflineStore(directory, topology)) {
            store.openState();
            store.applyChunks(epochStart);
            // The first half compiles the code, and creates the accounts.
            applyBlocks(store, log, 0, blockCount / 2);
            measureApplication(store, log, blockCount / 2, blockCount, figures);
            measureGaps(store, log, blockCount, figures);
            store.writeState();
            storedCount = store.readState(state -> state.getHeader().getPayoutCount());
            figures.put(
                    "recent_lookup_us",
                    measureLookups(store, log, Math.max(0, storedCount - accountCount), storedCount));
        }
        long startNanos = System.nanoTime();
        try (OfflineStore store = new OfflineStore(directory, topology)) {
            store.openState();
            figures.put("open_ms", (System.nanoTime() - startNanos) / 1e6);
            // Opening has deleted the output of an interrupted merge.
            figures.put(
                    "disk_bytes_per_payout", (double) sumFileSizes(OfflineStore.getStatePath(directory)) / storedCount);
            figures.put("uncached_lookup_us", measureLookups(store, log, 0, storedCount));
            figures.put("absent_lookup_us", measureLookups(store, log, storedCount, storedCount + lookupCount));
        }
        return figures;
    }

    private static void applyBlocks(OfflineStore store, SyntheticLog log, long firstBlock, long endBlock) {
        for (long block = firstBlock; block < endBlock; block += BLOCKS_PER_FETCH) {
            store.applyChunks(log.createBlocks(block, Math.min(endBlock, block + BLOCKS_PER_FETCH)));
        }
    }

    private static void measureApplication(
            OfflineStore store, SyntheticLog log, long firstBlock, long endBlock, Map<String, Double> figures) {
        long loopNanos = store.getLoopCpuNanos();
        long processNanos = getOtherThreadsCpuNanos();
        applyBlocks(store, log, firstBlock, endBlock);
        double divisor = 1e3 * SyntheticLog.BLOCK_PAYOUT_COUNT * (double) (endBlock - firstBlock);
        figures.put("payout_loop_cpu_us", (store.getLoopCpuNanos() - loopNanos) / divisor);
        figures.put("payout_process_cpu_us", (getOtherThreadsCpuNanos() - processNanos) / divisor);
    }

    /** Leaves out the calling thread, which creates the log. */
    private static long getOtherThreadsCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()
                - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private void measureGaps(OfflineStore store, SyntheticLog log, long firstBlock, Map<String, Double> figures) {
        long gapBlockCount = Math.ceilDiv(gapSize, SyntheticLog.BLOCK_PAYOUT_COUNT);
        double[] wallMs = new double[GAP_COUNT];
        double[] loopMs = new double[GAP_COUNT];
        for (int gap = 0; gap < GAP_COUNT; gap++) {
            store.writeState();
            long block = firstBlock + gap * gapBlockCount;
            List<LogChunk> chunks = log.createBlocks(block, block + gapBlockCount);
            long loopNanos = store.getLoopCpuNanos();
            long startNanos = System.nanoTime();
            store.applyChunks(chunks);
            wallMs[gap] = (System.nanoTime() - startNanos) / 1e6;
            loopMs[gap] = (store.getLoopCpuNanos() - loopNanos) / 1e6;
        }
        figures.put("gap_median_ms", Quantiles.median().compute(wallMs));
        figures.put("gap_worst_ms", Doubles.max(wallMs));
        figures.put("gap_median_loop_cpu_ms", Quantiles.median().compute(loopMs));
    }

    /** Returns the CPU microseconds to read the claim and the payout of a random key of the range. It checks every answer. */
    private double measureLookups(OfflineStore store, SyntheticLog log, long firstIndex, long endIndex) {
        List<String> keys = new SplittableRandom(firstIndex)
                .longs(lookupCount, firstIndex, endIndex)
                .mapToObj(log::formatKey)
                .toList();
        long expectedCount =
                firstIndex < store.readState(state -> state.getHeader().getPayoutCount()) ? lookupCount : 0;
        long loopNanos = store.getLoopCpuNanos();
        long foundCount = store.readState(
                state -> keys.stream().filter(key -> hasPaidPayout(state, key)).count());
        checkState(foundCount == expectedCount, "The lookups found %s payouts, expected %s", foundCount, expectedCount);
        return (store.getLoopCpuNanos() - loopNanos) / 1e3 / lookupCount;
    }

    private static boolean hasPaidPayout(ShardState state, String key) {
        String accountId = state.findClaim(key);
        StoredPayout payout = state.findPayout(key);
        checkState(
                payout == null
                        ? accountId == null
                        : payout.getEvidence().getAccountId().equals(accountId)
                                && payout.getEvidence().getIdempotencyKey().equals(key),
                "The claim and the payout of key=%s disagree",
                key);
        return payout != null && payout.getState() == PayoutState.PAID;
    }

    private static long sumFileSizes(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("current"))) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }
}
