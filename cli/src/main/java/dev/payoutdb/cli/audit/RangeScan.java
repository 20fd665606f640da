package dev.payoutdb.cli.audit;

import static java.util.Objects.requireNonNullElse;

import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.client.model.Shard;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Divides the shards' logs into ranges of positions, and reads them in parallel, because a page costs two round trips. */
final class RangeScan {
    private static final int PAYOUTS_PER_RANGE = 8_000;
    /** A primary lists pages on the thread that commits, so each further reader delays its writes. */
    private static final int READERS_PER_SHARD = 6;

    static final int MAX_READER_COUNT = 24;
    private static final int RANGES_PER_ROUND = 60;

    record Range(int shard, long afterPosition, long throughPosition) {}

    /** The payouts that match a filter. It is called from several threads. */
    interface Source {
        /** Returns the position of the shard's first match after {@code afterPosition}. */
        Optional<Long> findNextPosition(int shard, long afterPosition);

        void readRange(Range range);
    }

    private RangeScan() {}

    /**
     * Reads every match of {@code source} once. The reported positions only size the
     * ranges, and the last range of a shard has no end.
     */
    static void scanShards(List<Shard> shards, Source source) throws IOException, InterruptedException {
        int readerCount = Math.clamp(MAX_READER_COUNT / shards.size(), 1, READERS_PER_SHARD);
        Tasks.runAll(shards, MAX_READER_COUNT, shard -> {
            scanShard(shard, readerCount, source);
            return shard;
        });
    }

    /** Each round starts at the next match, so that positions outside a time range cost nothing. */
    private static void scanShard(Shard shard, int readerCount, Source source)
            throws IOException, InterruptedException {
        long afterPosition = 0;
        while (afterPosition != Long.MAX_VALUE) {
            Optional<Long> next = source.findNextPosition(shard.shard(), afterPosition);
            if (next.isEmpty()) {
                return;
            }
            List<Range> ranges = createRanges(shard, next.get() - 1);
            Tasks.runAll(ranges, readerCount, range -> {
                source.readRange(range);
                return range;
            });
            afterPosition = ranges.getLast().throughPosition();
        }
    }

    private static List<Range> createRanges(Shard shard, long afterPosition) {
        long endPosition = getEndPosition(shard);
        long positionsPerRange = Math.max(1, endPosition / Math.max(1, getPayoutCount(shard))) * PAYOUTS_PER_RANGE;
        List<Range> ranges = new ArrayList<>();
        for (long position = afterPosition;
                position != Long.MAX_VALUE && ranges.size() < RANGES_PER_ROUND;
                position = ranges.getLast().throughPosition()) {
            long throughPosition = position + positionsPerRange;
            ranges.add(new Range(
                    shard.shard(), position, throughPosition < endPosition ? throughPosition : Long.MAX_VALUE));
        }
        return ranges;
    }

    /** Returns about how many payouts the positions of {@code range} have. */
    static long estimatePayoutCount(Shard shard, Range range) {
        long endPosition = getEndPosition(shard);
        double positionCount = Math.max(0, Math.min(range.throughPosition(), endPosition) - range.afterPosition());
        return Math.round(getPayoutCount(shard) * positionCount / Math.max(1, endPosition));
    }

    /** The followers' reports also size a shard that has no primary at the moment. */
    private static long getEndPosition(Shard shard) {
        return shard.nodes().stream()
                .mapToLong(node -> requireNonNullElse(node.appliedPosition(), 0L))
                .max()
                .orElse(0);
    }

    private static long getPayoutCount(Shard shard) {
        return shard.nodes().stream()
                .mapToLong(node -> requireNonNullElse(node.payoutCount(), 0L))
                .max()
                .orElse(0);
    }
}
