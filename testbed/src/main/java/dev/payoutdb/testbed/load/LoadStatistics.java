package dev.payoutdb.testbed.load;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/** Collects the counts and latencies of the current second. Thread-safe. */
final class LoadStatistics {
    private static final long MAX_LATENCY_MICROS = TimeUnit.HOURS.toMicros(1);

    private final Map<Metric, LongAdder> counts = new ConcurrentHashMap<>();
    private final Map<String, LongAdder> servedBy = new ConcurrentHashMap<>();
    private final Map<String, LongAdder> errors = new ConcurrentHashMap<>();
    private final Map<Latency, Recorder> recorders = new EnumMap<>(Latency.class);
    private final List<LoadResult.Interval> intervals = new ArrayList<>();
    private final List<ShardLatencies> shardLatencies = new CopyOnWriteArrayList<>();

    LoadStatistics() {
        for (Latency latency : Latency.values()) {
            recorders.put(latency, new Recorder(MAX_LATENCY_MICROS, 2));
        }
    }

    void addCount(Metric metric, long count) {
        counts.computeIfAbsent(metric, _ -> new LongAdder()).add(count);
    }

    void countServer(String name) {
        servedBy.computeIfAbsent(name, _ -> new LongAdder()).increment();
    }

    void countError(String code) {
        errors.computeIfAbsent(code, _ -> new LongAdder()).increment();
    }

    void recordLatency(Latency latency, long micros, int count) {
        requireNonNull(recorders.get(latency)).recordValueWithCount(Math.clamp(micros, 0, MAX_LATENCY_MICROS), count);
    }

    void addShardLatencies(ShardLatencies latencies) {
        shardLatencies.add(latencies);
    }

    void recordRequest(
            boolean isWrite, List<Integer> shards, long scheduledMicros, long finishedMicros, boolean isFailed) {
        for (ShardLatencies latencies : shardLatencies) {
            latencies.recordRequest(isWrite, shards, scheduledMicros, finishedMicros, isFailed);
        }
    }

    synchronized void closeInterval(long maxStalenessMs) {
        Map<Latency, String> latencies = new EnumMap<>(Latency.class);
        recorders.forEach((latency, recorder) ->
                latencies.put(latency, LoadResult.encodeHistogram(recorder.getIntervalHistogram())));
        intervals.add(new LoadResult.Interval(
                drainCounts(counts), drainCounts(servedBy), drainCounts(errors), latencies, maxStalenessMs));
    }

    synchronized LoadResult getResult() {
        return new LoadResult(List.copyOf(intervals));
    }

    private static <K extends Comparable<K>> Map<K, Long> drainCounts(Map<K, LongAdder> adders) {
        Map<K, Long> sums = new TreeMap<>();
        adders.forEach((key, adder) -> {
            long sum = adder.sum();
            adder.add(-sum);
            sums.put(key, sum);
        });
        return sums;
    }
}
