package dev.payoutdb.server.node.payfiles;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** The newest IDs of ended holds, in the memory of a home shard's primary. A reader that falls behind them asks about all its holds. */
final class HoldHints {
    private static final int MAX_RETAINED_COUNT = 1 << 19;
    private static final int PAGE_COUNT = 8_000;

    private final LongArrayList holdIds = new LongArrayList();
    private long droppedCount;

    void addHints(List<Long> endedIds) {
        if (holdIds.size() >= MAX_RETAINED_COUNT) {
            holdIds.removeElements(0, MAX_RETAINED_COUNT / 4);
            droppedCount += MAX_RETAINED_COUNT / 4;
        }
        holdIds.addAll(endedIds);
    }

    long getTotalCount() {
        return droppedCount + holdIds.size();
    }

    boolean retainsHintsAfter(long readCount) {
        return readCount >= droppedCount;
    }

    /** Returns a view, which is valid until the next change. */
    List<Long> getPage(long readCount) {
        int startIndex = Math.toIntExact(readCount - droppedCount);
        return holdIds.subList(startIndex, Math.min(holdIds.size(), startIndex + PAGE_COUNT));
    }
}
