package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;

/**
 * Orders the sendable payouts of rejected requests. The least often refused go first, and among those the oldest and the
 * newest take turns, because the valid neighbors of a rejected pay run are at its ends.
 */
final class IsolationQueue {
    private static final int MAX_ENTRIES = 50_000;

    record Entry(int refusalCount, long commitPosition, String idempotencyKey) {}

    private final NavigableSet<Entry> entries = new TreeSet<>(Comparator.comparingInt(Entry::refusalCount)
            .thenComparingLong(Entry::commitPosition)
            .thenComparing(Entry::idempotencyKey));

    /** The lowest values among the entries that {@link #MAX_ENTRIES} has evicted. */
    private int evictedRefusalCount = Integer.MAX_VALUE;

    private long evictedPosition = Long.MAX_VALUE;
    private boolean startsAtNewest = true;

    void addPayout(StoredPayoutOrBuilder payout) {
        entries.add(new Entry(
                payout.getRefusalCount(),
                payout.getCommitPosition(),
                payout.getEvidence().getIdempotencyKey()));
        if (entries.size() > MAX_ENTRIES) {
            Entry evicted = entries.removeLast();
            evictedRefusalCount = Math.min(evictedRefusalCount, evicted.refusalCount());
            evictedPosition = Math.min(evictedPosition, evicted.commitPosition());
        }
    }

    boolean isEmpty() {
        return entries.isEmpty() && evictedPosition == Long.MAX_VALUE;
    }

    /** If an evicted payout is next, returns the commit position from which the caller must add the payouts again. */
    OptionalLong takeRescanPosition() {
        long position = evictedPosition;
        if (position == Long.MAX_VALUE
                || (!entries.isEmpty() && entries.first().refusalCount() <= evictedRefusalCount)) {
            return OptionalLong.empty();
        }
        evictedRefusalCount = Integer.MAX_VALUE;
        evictedPosition = Long.MAX_VALUE;
        return OptionalLong.of(position);
    }

    /** Returns a modifiable view of the candidates for the next batch, in their order. */
    NavigableSet<Entry> selectCandidates() {
        if (entries.isEmpty()) {
            return entries;
        }
        startsAtNewest = !startsAtNewest;
        NavigableSet<Entry> leastRefused =
                entries.headSet(new Entry(entries.first().refusalCount() + 1, 0, ""), false);
        return startsAtNewest ? leastRefused.descendingSet() : leastRefused;
    }
}
