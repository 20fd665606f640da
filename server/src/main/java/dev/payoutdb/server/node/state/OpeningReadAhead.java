package dev.payoutdb.server.node.state;

import dev.payoutdb.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Reads ahead the rows of the ledger entries that an epoch start is about to open, once one is not in memory. */
final class OpeningReadAhead {
    private static final int MAX_PARTS = 4;

    private static final class Part {
        final ReadAhead rows = new ReadAhead();
        long throughPosition;
        boolean isLoaded;
    }

    private final EventLoop loop;
    private final ShardState state;
    private final Runnable onLoaded;
    private final long initialMissCount;
    private final Deque<Part> parts = new ArrayDeque<>();
    private long readPosition;

    OpeningReadAhead(EventLoop loop, ShardState state, Runnable onLoaded) {
        this.loop = loop;
        this.state = state;
        this.onLoaded = onLoaded;
        initialMissCount = state.tables.payouts.getMissCount();
    }

    boolean isWaiting() {
        return !parts.isEmpty() && !parts.getFirst().isLoaded;
    }

    /** Frees the rows of the entries that are open, and starts to read the next ones. */
    void advance() {
        long openedPosition = state.getHeader().getLedgerOpeningPosition();
        while (!parts.isEmpty() && parts.getFirst().isLoaded && parts.getFirst().throughPosition <= openedPosition) {
            parts.removeFirst().rows.release();
        }
        readPosition = Math.max(readPosition, openedPosition);
        while (parts.size() < MAX_PARTS && state.tables.payouts.getMissCount() > initialMissCount) {
            List<IndexEntry> entries = state.scanPositions(
                    readPosition, state.getApplied().getPosition(), LedgerTransitions.OPENING_SLICE_ENTRIES);
            if (entries.isEmpty()) {
                return;
            }
            readPosition = entries.getLast().position();
            Part part = new Part();
            part.throughPosition = readPosition;
            parts.add(part);
            List<String> keys = entries.stream().map(IndexEntry::idempotencyKey).toList();
            part.rows.readForUpdate(loop, state.tables, keys, List.of(), () -> {
                part.isLoaded = true;
                onLoaded.run();
            });
        }
    }

    void close() {
        parts.forEach(part -> part.rows.release());
    }
}
