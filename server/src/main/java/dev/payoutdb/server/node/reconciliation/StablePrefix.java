package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.ReceiptLogCursor;
import dev.payoutdb.server.protocol.ReceiptPages;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds the prefix of one provider's log in which no further receipt can appear. If the log has shown n receipts, its first n
 * have arrived, so they are all visible after the lag bound. See journal/bugs/cursor-passes-hidden-receipts.md.
 */
final class StablePrefix {
    /** The highest offset that the log had shown, by monotonic time. */
    private final NavigableMap<Long, Long> offsetsByTimeMs = new TreeMap<>();

    private long lagBoundMs;
    private long lastRescanRound = -1;

    /** Records that a page ended at {@code offset}, at a bank that now has {@code lagBoundMs}. */
    void recordPage(long offset, long lagBoundMs, long nowMs) {
        this.lagBoundMs = lagBoundMs;
        if (offsetsByTimeMs.isEmpty() || offset > offsetsByTimeMs.lastEntry().getValue()) {
            offsetsByTimeMs.put(nowMs, offset);
        }
    }

    void clearOffsets() {
        offsetsByTimeMs.clear();
    }

    /**
     * Returns whether a periodic scan should begin at {@code stable}. That is so once in each lag bound, if it can advance the
     * cursor. {@code wallClockMs} only makes the shards choose the same round, in which they share the pages.
     */
    boolean takeRescanPermit(ReceiptLogCursor stable, long nowMs, long wallClockMs) {
        long round = wallClockMs / Math.max(1, lagBoundMs);
        if (round == lastRescanRound || getLength(nowMs) <= stable.getOffset()) {
            return false;
        }
        lastRescanRound = round;
        return true;
    }

    /** Returns the stable cursor after a scan that began at {@code startedAtMs} has read from {@code stable} to {@code end}. */
    ReceiptLogCursor advanceCursor(ReceiptLogCursor stable, ReceiptLogCursor end, long startedAtMs) {
        long length = getLength(startedAtMs);
        ReceiptLogCursor candidate = end.getOffset() <= length
                ? end
                : end.toBuilder()
                        .setOffset(end.getProviderOffset())
                        .clearLastReceiptId()
                        .build();
        if (candidate.getOffset() > length || candidate.getOffset() <= stable.getOffset()) {
            return stable;
        }
        while (!offsetsByTimeMs.isEmpty() && offsetsByTimeMs.firstEntry().getValue() < candidate.getOffset()) {
            offsetsByTimeMs.pollFirstEntry();
        }
        return candidate;
    }

    /** Returns the length of the prefix that is complete for a scan that begins at {@code startedAtMs}. */
    private long getLength(long startedAtMs) {
        Map.Entry<Long, Long> entry = lagBoundMs == 0
                ? offsetsByTimeMs.lastEntry()
                : offsetsByTimeMs.floorEntry(startedAtMs - lagBoundMs - ReceiptPages.MAX_CACHED_AGE_MS);
        return entry == null ? 0 : entry.getValue();
    }
}
