package dev.payoutdb.server.node.state.ledger;

import dev.payoutdb.server.node.state.store.TotalSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The totals of the newest payouts, in buckets of consecutive commit positions. Every node maintains them as it applies
 * the log, so that an epoch start sums its gap without reading the gap's rows. They are in memory only.
 */
public final class RecentTotals {
    public static final int BUCKET_POSITIONS = 256;

    /** Covers about four million payouts, in 4 MiB. */
    public static final int BUCKET_COUNT = 1 << 15;

    /** Covers the positions {@code (number * BUCKET_POSITIONS, (number + 1) * BUCKET_POSITIONS]}. */
    private record Bucket(long number, TotalSet totals) {}

    private final @Nullable Bucket[] ring = new Bucket[BUCKET_COUNT];

    /** Every bucket from this one on has seen all of its payouts. */
    private long firstNumber;

    /** Starts with the records after {@code appliedPosition}. */
    public RecentTotals(long appliedPosition) {
        firstNumber = Math.ceilDiv(appliedPosition, BUCKET_POSITIONS);
    }

    /** Returns the last position of the bucket that holds {@code position}. */
    public static long getBucketEnd(long position) {
        return Math.ceilDiv(position, BUCKET_POSITIONS) * BUCKET_POSITIONS;
    }

    /** Returns the mutable totals of the bucket that holds {@code position}, or null if they are not known. */
    @Nullable
    public TotalSet findTotals(long position) {
        long number = (position - 1) / BUCKET_POSITIONS;
        if (number < firstNumber) {
            return null;
        }
        int index = (int) (number % BUCKET_COUNT);
        Bucket bucket = ring[index];
        if (bucket == null || bucket.number() != number) {
            bucket = new Bucket(number, new TotalSet(List.of()));
            ring[index] = bucket;
            firstNumber = Math.max(firstNumber, number - BUCKET_COUNT + 1);
        }
        return bucket.totals();
    }
}
