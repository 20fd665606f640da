package dev.payoutdb.testbed.bench;

import com.google.common.collect.Streams;
import com.google.common.math.Quantiles;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.testbed.chaos.PartialFault;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.KeySpace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One partial fault of a benchmark. Its times are on the history's clock.
 *
 * @param conditionDelaysMs for each health condition that named shard 0 or a process of the fault, when it first did
 */
record FaultEpisode(
        PartialFault fault,
        long baselineEndMicros,
        long startMicros,
        long endMicros,
        long promotionCount,
        Map<String, Long> conditionDelaysMs) {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long BASELINE_MICROS = 5 * SECOND_MICROS;
    private static final long STEP_MICROS = 100_000;

    /** A longer wait for an acknowledgement, or between two receipts, counts as an interruption. */
    private static final long INTERRUPTION_MICROS = 750_000;

    private static final double NORMAL_LATENCY_FACTOR = 1.2;

    /** A payout that was never acknowledged counts as acknowledged at the fault's end. */
    private record Write(long sentMicros, long acknowledgedMicros) {}

    /** Each {@code *_again_ms} counts from the fault's start. It is 0 without an effect, and at most the fault's duration. */
    Map<String, Long> computeFigures(History history, ShardMap shardMap, Map<Integer, Long> receiptMicros) {
        List<Write> affected = new ArrayList<>();
        List<Write> others = new ArrayList<>();
        for (int index = 0; index < history.getPayoutCount(); index++) {
            long sentMicros = history.isSent(index) ? history.getFirstSentMicros(index) : endMicros;
            if (sentMicros >= baselineEndMicros - BASELINE_MICROS && sentMicros < endMicros) {
                boolean usesShard = shardMap.getAccountShard(KeySpace.formatAccountId(history.getAccount(index))) == 0
                        || shardMap.getClaimShard(history.getKeySpace().formatKey(index)) == 0;
                (usesShard ? affected : others)
                        .add(new Write(
                                sentMicros,
                                history.isAcknowledged(index) ? history.getAcknowledgedMicros(index) : endMicros));
            }
        }
        // A batch is answered as a whole, and its payouts have one send time.
        Set<Long> affectedSendTimes = affected.stream().map(Write::sentMicros).collect(Collectors.toSet());
        others.removeIf(write -> affectedSendTimes.contains(write.sentMicros()));
        double normalMs = computeLatencyMs(affected, baselineEndMicros - BASELINE_MICROS, baselineEndMicros, 50);
        Map<String, Long> figures = new LinkedHashMap<>();
        figures.put("promotions", promotionCount);
        figures.put(
                "acknowledging_again_ms",
                toOffsetMs(affected.stream()
                        .filter(write -> write.sentMicros() >= startMicros
                                && write.acknowledgedMicros() - write.sentMicros() > INTERRUPTION_MICROS)
                        .mapToLong(Write::acknowledgedMicros)));
        figures.put(
                "paying_again_ms",
                computePayingAgainMs(receiptMicros.values().stream()
                        .mapToLong(Long::longValue)
                        .sorted()
                        .toArray()));
        figures.put("delivery_normal_again_ms", computeDeliveryNormalAgainMs(history, receiptMicros));
        figures.put(
                "median_normal_again_ms",
                toOffsetMs(LongStream.iterate(
                                startMicros + SECOND_MICROS, end -> end <= endMicros, end -> end + STEP_MICROS)
                        .filter(end -> computeLatencyMs(affected, end - SECOND_MICROS, end, 50)
                                > NORMAL_LATENCY_FACTOR * normalMs)));
        figures.put("p50_before_ms", Math.round(normalMs));
        figures.put(
                "p50_last_3_s_ms",
                Math.round(computeLatencyMs(affected, endMicros - 3 * SECOND_MICROS, endMicros, 50)));
        for (int percentile : List.of(50, 99)) {
            figures.put(
                    "other_shards_p%d_before_ms".formatted(percentile),
                    Math.round(computeLatencyMs(
                            others, baselineEndMicros - BASELINE_MICROS, baselineEndMicros, percentile)));
            figures.put(
                    "other_shards_p%d_ms".formatted(percentile),
                    Math.round(computeLatencyMs(others, startMicros, endMicros, percentile)));
        }
        return figures;
    }

    private long computeDeliveryNormalAgainMs(History history, Map<Integer, Long> receiptMicros) {
        LongStream.Builder lateReceiptMicros = LongStream.builder();
        for (int index = 0; index < history.getPayoutCount(); index++) {
            long receivedMicros = Math.min(receiptMicros.getOrDefault(index, endMicros), endMicros);
            if (receivedMicros > startMicros
                    && history.isAcknowledged(index)
                    && history.getCommit(index)
                            .filter(commit -> commit.shard() == 0)
                            .isPresent()
                    && receivedMicros - history.getAcknowledgedMicros(index) > INTERRUPTION_MICROS) {
                lateReceiptMicros.add(receivedMicros);
            }
        }
        return toOffsetMs(lateReceiptMicros.build());
    }

    private long computePayingAgainMs(long[] sortedReceiptMicros) {
        long[] times = Streams.concat(
                        LongStream.of(startMicros),
                        Arrays.stream(sortedReceiptMicros).filter(time -> time > startMicros && time < endMicros),
                        LongStream.of(endMicros))
                .toArray();
        return toOffsetMs(IntStream.range(1, times.length)
                .filter(index -> times[index] - times[index - 1] > INTERRUPTION_MICROS)
                .mapToLong(index -> times[index]));
    }

    /** Returns the time from the fault's start to the latest of {@code timesMicros}. */
    private long toOffsetMs(LongStream timesMicros) {
        return (Math.min(timesMicros.max().orElse(startMicros), endMicros) - startMicros) / 1_000;
    }

    /** Returns 0 if no write was sent in the interval. */
    private static double computeLatencyMs(List<Write> writes, long fromMicros, long untilMicros, int percentile) {
        long[] latencies = writes.stream()
                .filter(write -> write.sentMicros() >= fromMicros && write.sentMicros() < untilMicros)
                .mapToLong(write -> write.acknowledgedMicros() - write.sentMicros())
                .toArray();
        return latencies.length == 0
                ? 0
                : Quantiles.percentiles().index(percentile).compute(latencies) / 1_000;
    }
}
