package dev.payoutdb.server.node.state.apply;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.transitions.ParsedChunk;
import dev.payoutdb.server.node.state.transitions.RecordApplier;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Applies consecutive chunks to a state, one slice at a time. During a backlog, other threads parse the next slices,
 * and read their rows from the store.
 */
final class ApplyPipeline {
    private static final int SLICES_PER_PAGE = 4;
    private static final int MAX_SLICES = 6;

    /** A slice that needs this many payouts from the store starts their read-ahead, which lasts for the next slices. */
    private static final int MIN_PAYOUT_READS = 32;

    private static final int PAYOUT_READ_AHEAD_SLICES = 2 * MAX_SLICES;

    /** A small record can change many large rows, so a slice also ends when it has changed this much. */
    private static final int MAX_SLICE_DIRTY_BYTES = 2 << 20;

    /** Supplies the chunks. */
    @FunctionalInterface
    interface Source {
        /** Returns the chunks after {@code afterPosition}, up to the one that reaches {@code maxBytes}, or none. */
        List<LogChunk> read(long afterPosition, int maxBytes);
    }

    private static final class Slice {
        final Deque<ParsedChunk> chunks = new ArrayDeque<>();
        final SliceRows rows;
        boolean isReady;

        Slice(ShardState state) {
            rows = new SliceRows(state.tables);
        }
    }

    private final EventLoop loop;
    private final int sliceBytes;
    private final ShardState state;
    private final RecordApplier applier;
    private final ParsedChunk.Reader reader = new ParsedChunk.Reader();
    private final Source source;
    private final Runnable onSliceReady;
    private final Deque<Slice> slices = new ArrayDeque<>();

    private long readPosition;
    private boolean closed;

    /** Batches mostly name payouts that an earlier slice is about to create, for which the store would be searched in vain. */
    private int payoutReadAheadSliceCount;

    ApplyPipeline(Environment environment, ShardState state, Source source, Runnable onSliceReady) {
        loop = environment.loop();
        sliceBytes = Math.toIntExact(Math.ceilDiv(environment.getSetting(Setting.PAGE_BYTES), SLICES_PER_PAGE));
        this.state = state;
        this.source = source;
        this.onSliceReady = onSliceReady;
        applier = new RecordApplier(state);
        readPosition = state.getApplied().getPosition();
    }

    /** Returns whether other threads are still preparing the next slice. {@code onSliceReady} runs when they are done. */
    boolean isWaiting() {
        return !slices.isEmpty() && !slices.getFirst().isReady;
    }

    /** Applies the next slice, or a part of it. The source must have unapplied chunks, and {@link #isWaiting} be false. */
    void applySlice() {
        if (slices.isEmpty()) {
            Slice first = new Slice(state);
            readChunks().forEach(chunk -> first.chunks.add(reader.readChunk(chunk)));
            first.isReady = true;
            slices.add(first);
        }
        prepareSlices();
        Slice slice = slices.getFirst();
        long payoutReadCount = state.tables.payouts.getStoreReadCount();
        slice.rows.runWithRows(() -> applyChunks(slice.chunks));
        if (state.tables.payouts.getStoreReadCount() - payoutReadCount >= MIN_PAYOUT_READS) {
            payoutReadAheadSliceCount = PAYOUT_READ_AHEAD_SLICES;
        }
        if (slice.chunks.isEmpty()) {
            slices.removeFirst();
        }
    }

    private void applyChunks(Deque<ParsedChunk> chunks) {
        long dirtyBytesLimit = state.tables.getDirtyBytes() + MAX_SLICE_DIRTY_BYTES;
        while (!chunks.isEmpty()
                && state.tables.getDirtyBytes() < dirtyBytesLimit
                && applier.applyChunk(chunks.getFirst())) {
            chunks.removeFirst();
        }
    }

    private List<LogChunk> readChunks() {
        List<LogChunk> chunks = source.read(readPosition, sliceBytes);
        if (!chunks.isEmpty()) {
            readPosition = Protos.getLastPosition(chunks.getLast());
        }
        return chunks;
    }

    private void prepareSlices() {
        while (slices.size() < MAX_SLICES) {
            List<LogChunk> chunks = readChunks();
            if (chunks.isEmpty()) {
                return;
            }
            slices.add(prepareSlice(chunks));
        }
    }

    private Slice prepareSlice(List<LogChunk> chunks) {
        Slice slice = new Slice(state);
        boolean readsPayouts = payoutReadAheadSliceCount > 0;
        payoutReadAheadSliceCount = Math.max(0, payoutReadAheadSliceCount - 1);
        loop.executeBlocking(
                () -> {
                    ParsedChunk.Reader sliceReader = new ParsedChunk.Reader();
                    chunks.forEach(chunk -> slice.chunks.add(sliceReader.readChunk(chunk)));
                    slice.rows.readRows(slice.chunks, readsPayouts);
                },
                () -> {
                    if (!closed) {
                        markReady(slice);
                    }
                });
        return slice;
    }

    private void markReady(Slice slice) {
        slice.isReady = true;
        onSliceReady.run();
    }

    /** Drops the slices that are not applied. */
    void close() {
        closed = true;
    }
}
