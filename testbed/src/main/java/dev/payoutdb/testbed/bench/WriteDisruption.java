package dev.payoutdb.testbed.bench;

import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.KeySpace;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.LoadGenerator;
import dev.payoutdb.testbed.load.LoadResult;
import dev.payoutdb.testbed.load.Metric;
import java.util.stream.IntStream;

/** What writers felt while a benchmark moved primaries or restarted processes. */
final class WriteDisruption {
    private WriteDisruption() {}

    /** Returns the longest time since {@code startMicros} between two acknowledgements of new payouts on {@code shard}. */
    static double findLongestHoldMs(LoadGenerator generator, int shard, long startMicros) {
        History history = generator.getHistory();
        long[] timesMicros = IntStream.range(0, history.getPayoutCount())
                .filter(index -> history.isAcknowledged(index) && history.getAcknowledgedMicros(index) >= startMicros)
                .filter(index ->
                        generator.getShardMap().getAccountShard(KeySpace.formatAccountId(history.getAccount(index)))
                                == shard)
                .mapToLong(history::getAcknowledgedMicros)
                .sorted()
                .toArray();
        checkState(
                timesMicros.length > 1,
                "shard=%s acknowledged %s payouts, expected a steady load",
                shard,
                timesMicros.length);
        return IntStream.range(1, timesMicros.length)
                        .mapToLong(index -> timesMicros[index] - timesMicros[index - 1])
                        .max()
                        .orElseThrow()
                / 1e3;
    }

    /** Adds the counts of the whole load. A retry follows any error reply or broken connection. */
    static void addErrorCounts(Load load, Benchmark.Measurements measurements) {
        LoadResult.Summary summary = load.getResult().summarize();
        measurements.figures.put("write_retries", (double) summary.getCount(Metric.WRITE_RETRIES));
        measurements.figures.put("failed_payouts", (double) summary.getCount(Metric.PAYOUTS_FAILED));
    }
}
