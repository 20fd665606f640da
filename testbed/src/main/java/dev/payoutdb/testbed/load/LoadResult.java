package dev.payoutdb.testbed.load;

import dev.payoutdb.testbed.history.LatencySummary;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The time series of a load. It can be stored as JSON, and merged with those of other processes. */
public record LoadResult(List<Interval> intervals) {
    /**
     * One second of a load.
     *
     * @param latencies compressed HdrHistograms of microseconds, in Base64
     * @param maxStalenessMs the largest staleness that a follower reported
     */
    public record Interval(
            Map<Metric, Long> counts,
            Map<String, Long> servedBy,
            Map<String, Long> errors,
            Map<Latency, String> latencies,
            long maxStalenessMs) {
        static final Interval EMPTY = new Interval(Map.of(), Map.of(), Map.of(), Map.of(), 0);

        Interval add(Interval other) {
            Map<Latency, String> merged = new TreeMap<>(latencies);
            other.latencies.forEach((latency, encoded) -> merged.merge(latency, encoded, (first, second) -> {
                Histogram histogram = decodeHistogram(first);
                histogram.add(decodeHistogram(second));
                return encodeHistogram(histogram);
            }));
            return new Interval(
                    addCounts(counts, other.counts),
                    addCounts(servedBy, other.servedBy),
                    addCounts(errors, other.errors),
                    merged,
                    Math.max(maxStalenessMs, other.maxStalenessMs));
        }
    }

    /** The totals of a range of seconds. */
    public record Summary(
            int seconds,
            Map<Metric, Long> counts,
            Map<String, Long> servedBy,
            Map<String, Long> errors,
            Map<Latency, LatencySummary> latencies,
            long maxStalenessMs) {
        public long getCount(Metric metric) {
            return counts.getOrDefault(metric, 0L);
        }

        public double getRate(Metric metric) {
            return (double) getCount(metric) / Math.max(1, seconds);
        }

        public double getPercent(Metric part, Metric whole) {
            return 100.0 * getCount(part) / Math.max(1, getCount(whole));
        }

        public LatencySummary getLatency(Latency latency) {
            return latencies.getOrDefault(latency, new LatencySummary(0, 0, 0, 0, 0));
        }
    }

    /** Adds the intervals of {@code other} second by second. */
    public LoadResult merge(LoadResult other) {
        return new LoadResult(IntStream.range(0, Math.max(intervals.size(), other.intervals.size()))
                .mapToObj(second -> getInterval(second).add(other.getInterval(second)))
                .toList());
    }

    public Summary summarize() {
        return summarize(0, intervals.size());
    }

    /** Sums the seconds from {@code startSecond}, inclusive, to {@code endSecond}, exclusive. */
    public Summary summarize(int startSecond, int endSecond) {
        Interval sum = IntStream.range(startSecond, endSecond)
                .mapToObj(this::getInterval)
                .reduce(Interval.EMPTY, Interval::add);
        Map<Latency, LatencySummary> latencies = new EnumMap<>(Latency.class);
        sum.latencies()
                .forEach((latency, encoded) ->
                        latencies.put(latency, LatencySummary.fromMicros(decodeHistogram(encoded))));
        return new Summary(
                endSecond - startSecond, sum.counts(), sum.servedBy(), sum.errors(), latencies, sum.maxStalenessMs());
    }

    /** Writes one row for each second. */
    public void writeCsv(Path file) throws IOException {
        StringBuilder header = new StringBuilder("second,max_staleness_ms");
        Arrays.stream(Metric.values()).forEach(metric -> header.append(',').append(metric));
        Arrays.stream(Latency.values())
                .forEach(latency -> header.append(",%1$s_p50_ms,%1$s_p99_ms,%1$s_max_ms".formatted(latency)));
        List<String> lines = new ArrayList<>(List.of(header.toString().toLowerCase(Locale.ROOT)));
        for (int second = 0; second < intervals.size(); second++) {
            Summary summary = summarize(second, second + 1);
            StringBuilder line = new StringBuilder(second + "," + summary.maxStalenessMs());
            Arrays.stream(Metric.values()).forEach(metric -> line.append(',').append(summary.getCount(metric)));
            Arrays.stream(Latency.values())
                    .map(summary::getLatency)
                    .forEach(latency ->
                            line.append("," + latency.p50Ms() + "," + latency.p99Ms() + "," + latency.maxMs()));
            lines.add(line.toString());
        }
        Files.write(file, lines);
    }

    private Interval getInterval(int second) {
        return second < intervals.size() ? intervals.get(second) : Interval.EMPTY;
    }

    private static <K extends Comparable<K>> Map<K, Long> addCounts(Map<K, Long> first, Map<K, Long> second) {
        Map<K, Long> sum = new TreeMap<>(first);
        second.forEach((key, count) -> sum.merge(key, count, Long::sum));
        return sum;
    }

    static String encodeHistogram(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int length = histogram.encodeIntoCompressedByteBuffer(buffer, 1);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    }

    private static Histogram decodeHistogram(String encoded) {
        try {
            Histogram histogram = Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(encoded)), 0);
            histogram.setAutoResize(true);
            return histogram;
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("encoded is not a compressed HdrHistogram", e);
        }
    }
}
