package dev.payoutdb.server.node.failover;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when a slow {@link GapCopy} changes its source. When a region is lost, all shards of a group start at the same
 * witness. So every other shard tries the second witness early, and the rest try it only if their copy stays very slow.
 * See journal/payday-at-full-size.md.
 */
final class CopyBalancer {
    static final long INTERVAL_MS = 500;

    /** The estimated remaining times above which an untried source is tried. */
    private static final long EARLY_TRIAL_MS = 4_000;

    private static final long LATE_TRIAL_MS = 6_000;

    /** The intervals before a late trial, in which the early shards leave the witness. */
    private static final int LATE_TRIAL_INTERVAL_COUNT = 3;

    /** A change costs a round trip and the pages in flight. */
    private static final double MIN_RATE_RATIO = 1.5;

    private final boolean isEarly;
    private final Map<String, Double> lastRatesBySource = new HashMap<>();
    private int intervalCount;

    /** {@code witnessGroups} has the group of each shard. */
    CopyBalancer(List<String> witnessGroups, int shard) {
        isEarly = Collections.frequency(witnessGroups.subList(0, shard), witnessGroups.get(shard)) % 2 == 0;
    }

    /** Returns the time before a read's first interval. A trial would otherwise measure a round trip and TCP's slow start. */
    long getWarmUpMs() {
        return intervalCount == 0 ? 0 : INTERVAL_MS;
    }

    /**
     * Records the rate of {@code source} in the last interval, and returns whether to continue with {@code otherSource}.
     *
     * @param rate in positions a millisecond
     */
    boolean shouldChangeSource(String source, String otherSource, double rate, long remainingPositionCount) {
        lastRatesBySource.put(source, rate);
        intervalCount++;
        double remainingMs = remainingPositionCount / rate;
        Double otherRate = lastRatesBySource.get(otherSource);
        if (otherRate != null) {
            return remainingMs > INTERVAL_MS && otherRate > MIN_RATE_RATIO * rate;
        }
        // The timeouts of the read handle a silent source.
        return rate > 0
                && (isEarly
                        ? remainingMs > EARLY_TRIAL_MS
                        : remainingMs > LATE_TRIAL_MS && intervalCount > LATE_TRIAL_INTERVAL_COUNT);
    }
}
