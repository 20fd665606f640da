package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.ReceiptLogCursor;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.server.protocol.ReceiptPages;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds the prefix of one provider's log in which no further receipt can appear. If the log has shown n receipts, its first n
 * have arrived, so they are all visible after the lag bound. See journal/bugs/cursor-passes-hidden-receipts.md.
 */
final class StablePrefix {
    /** The furthest cursor that the log had shown, by monotonic time. */
    private final NavigableMap<Long, ReceiptLogCursor> cursorsByTimeMs = new TreeMap<>();

    private long lagBoundMs;
    private long lastRescanRound = -1;

    /** Records the end of {@code page}, from a bank that now has {@code lagBoundMs}. */
    void recordPage(ReceiptPage page, long lagBoundMs, long nowMs) {
        this.lagBoundMs = lagBoundMs;
        ReceiptLogCursor end = page.getLogCursor();
        ReceiptLogCursor furthest = getCursorAt(nowMs);
        if (end.getOffset() > furthest.getOffset() || (page.getNextCursor().isEmpty() && mayFollow(end, furthest))) {
            cursorsByTimeMs.put(nowMs, end);
        }
    }

    void clearOffsets() {
        cursorsByTimeMs.clear();
    }

    /** Returns whether {@code cursor} may lie after {@code other}. An empty page changes a cursor, but not its offset. */
    static boolean mayFollow(ReceiptLogCursor cursor, ReceiptLogCursor other) {
        return cursor.getOffset() >= other.getOffset() && !cursor.equals(other);
    }

    /**
     * Returns whether a periodic scan should begin at {@code stable}. That is so once in each lag bound, if it can advance the
     * cursor. {@code wallClockMs} only makes the shards choose the same round, in which they share the pages.
     */
    boolean takeRescanPermit(ReceiptLogCursor stable, long nowMs, long wallClockMs) {
        long round = wallClockMs / Math.max(1, lagBoundMs);
        if (round == lastRescanRound || !mayFollow(getCursorAt(getCutoffMs(nowMs)), stable)) {
            return false;
        }
        lastRescanRound = round;
        return true;
    }

    /** Returns the stable cursor after a scan that began at {@code startedAtMs} has read from {@code stable} through {@code page}. */
    ReceiptLogCursor advanceCursor(ReceiptLogCursor stable, ReceiptPage page, long startedAtMs) {
        ReceiptLogCursor end = page.getLogCursor();
        Long observedAtMs = cursorsByTimeMs.floorKey(getCutoffMs(startedAtMs));
        if (observedAtMs != null) {
            cursorsByTimeMs.headMap(observedAtMs).clear();
        }
        if (lagBoundMs == 0) {
            return end;
        }
        if (observedAtMs == null) {
            return stable;
        }
        ReceiptLogCursor prefixEnd = getCursorAt(observedAtMs);
        if (page.getNextCursor().isEmpty() && end.getOffset() == prefixEnd.getOffset()) {
            return prefixEnd;
        }
        // A provider's cursor after the prefix's last receipt may also lie after hidden ones.
        if (end.getProviderOffset() >= prefixEnd.getOffset()) {
            return stable;
        }
        if (end.getOffset() <= prefixEnd.getOffset()) {
            return mayFollow(end, stable) ? end : stable;
        }
        return end.getProviderOffset() > stable.getOffset()
                ? end.toBuilder()
                        .setOffset(end.getProviderOffset())
                        .clearLastReceiptId()
                        .build()
                : stable;
    }

    /** A scan that begins at {@code startedAtMs} sees all receipts that had arrived by the returned time. */
    private long getCutoffMs(long startedAtMs) {
        return startedAtMs - lagBoundMs - ReceiptPages.MAX_CACHED_AGE_MS;
    }

    private ReceiptLogCursor getCursorAt(long timeMs) {
        Map.Entry<Long, ReceiptLogCursor> entry = cursorsByTimeMs.floorEntry(timeMs);
        return entry == null ? ReceiptLogCursor.getDefaultInstance() : entry.getValue();
    }
}
