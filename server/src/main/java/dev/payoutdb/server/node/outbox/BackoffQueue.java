package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.payout.Rejections;
import dev.payoutdb.core.proto.Rejection;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;

/** Holds rejected payouts until their next attempt. Its times are those of the rows, on the wall clock, so they survive a failover. */
final class BackoffQueue {
    private static final int MAX_ENTRIES = 50_000;

    /** A rescan reads every pending row, so it serves all evicted payouts that become due within this time. */
    private static final long RESCAN_DELAY_MS = 10_000;

    private record Entry(long dueAtMs, long commitPosition, String idempotencyKey) {}

    private final NavigableSet<Entry> entries =
            new TreeSet<>(Comparator.comparingLong(Entry::dueAtMs).thenComparingLong(Entry::commitPosition));

    /** The lowest values among the entries that {@link #MAX_ENTRIES} has evicted. */
    private long evictedDueAtMs = Long.MAX_VALUE;

    private long evictedPosition = Long.MAX_VALUE;

    /** The backoffs that began until this time have ended. */
    private long endedUntilMs = Long.MIN_VALUE;

    private long lastWallClockMs = Long.MIN_VALUE;
    private boolean releasesAll;

    /** Holds {@code payout} and returns true, unless it is due. A backoff that began in the future is from a wrong clock. */
    boolean holdPayout(StoredPayoutOrBuilder payout, long wallClockMs) {
        Rejection rejection = payout.getRejection();
        long dueAtMs = Rejections.getNextAttemptAtMs(rejection);
        if (rejection.getBackoffMs() == 0
                || dueAtMs <= wallClockMs
                || rejection.getVerifiedAtMs() > wallClockMs
                || rejection.getVerifiedAtMs() <= endedUntilMs) {
            return false;
        }
        entries.add(new Entry(
                dueAtMs, payout.getCommitPosition(), payout.getEvidence().getIdempotencyKey()));
        if (entries.size() > MAX_ENTRIES) {
            Entry evicted = entries.removeLast();
            evictedDueAtMs = Math.min(evictedDueAtMs, evicted.dueAtMs());
            evictedPosition = Math.min(evictedPosition, evicted.commitPosition());
        }
        return true;
    }

    void endBackoffs(long wallClockMs) {
        endedUntilMs = wallClockMs;
        releasesAll = true;
    }

    /** Returns the commit position from which the caller must offer the payouts again, if an evicted one is due. */
    OptionalLong takeRescanPosition(long wallClockMs) {
        long position = evictedPosition;
        if (position == Long.MAX_VALUE
                || (!releasesAll(wallClockMs) && wallClockMs - RESCAN_DELAY_MS < evictedDueAtMs)) {
            return OptionalLong.empty();
        }
        evictedDueAtMs = Long.MAX_VALUE;
        evictedPosition = Long.MAX_VALUE;
        return OptionalLong.of(position);
    }

    /** Removes the payouts that may be due. The caller offers each again. It is called after {@link #takeRescanPosition}. */
    List<String> takeDueKeys(long wallClockMs) {
        long dueUntilMs = releasesAll(wallClockMs) ? Long.MAX_VALUE : wallClockMs;
        releasesAll = false;
        lastWallClockMs = wallClockMs;
        List<String> keys = new ArrayList<>();
        while (!entries.isEmpty() && entries.first().dueAtMs() <= dueUntilMs) {
            keys.add(entries.removeFirst().idempotencyKey());
        }
        return keys;
    }

    private boolean releasesAll(long wallClockMs) {
        return releasesAll || wallClockMs < lastWallClockMs;
    }
}
