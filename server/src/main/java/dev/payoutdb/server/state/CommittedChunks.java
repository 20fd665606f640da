package dev.payoutdb.server.state;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.BodyList;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.RecordList;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.storage.log.ShardLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Reads the committed log for the state machine. During a backlog, it parses one slice ahead on another thread. */
final class CommittedChunks {
    private static final int SLICE_BYTES = 256 << 10;

    /** A chunk with its records and bodies. */
    record ParsedChunk(LogChunk chunk, List<LogRecord> records, List<ByteString> bodies) {
        static ParsedChunk parse(LogChunk chunk) {
            return new ParsedChunk(
                    chunk,
                    Protos.parse(RecordList.parser(), chunk.getEvidence()).getRecordsList(),
                    Protos.parse(BodyList.parser(), chunk.getBodies()).getBodiesList());
        }
    }

    private final EventLoop loop;
    private final ShardLog log;
    private final Runnable onSliceReady;
    private Deque<ParsedChunk> slice = new ArrayDeque<>();
    private Deque<ParsedChunk> nextSlice = new ArrayDeque<>();
    private long readPosition;
    private boolean parsing;

    CommittedChunks(EventLoop loop, ShardLog log, long appliedPosition, Runnable onSliceReady) {
        this.loop = loop;
        this.log = log;
        this.onSliceReady = onSliceReady;
        readPosition = appliedPosition;
    }

    /** Returns whether the next slice is still being parsed. {@code onSliceReady} runs when it is done. */
    boolean isWaiting() {
        return slice.isEmpty() && parsing;
    }

    /** Returns the next unapplied chunks. The caller removes those that it applies. */
    Deque<ParsedChunk> getSlice() {
        if (slice.isEmpty()) {
            slice = nextSlice.isEmpty() ? parse(readSlice()) : nextSlice;
            nextSlice = new ArrayDeque<>();
        }
        if (!parsing && nextSlice.isEmpty() && readPosition < log.getCommittedPosition()) {
            parsing = true;
            List<LogChunk> chunks = readSlice();
            Deque<ParsedChunk> parsed = new ArrayDeque<>();
            loop.executeBlocking(() -> parsed.addAll(parse(chunks)), () -> {
                parsing = false;
                nextSlice = parsed;
                onSliceReady.run();
            });
        }
        return slice;
    }

    private List<LogChunk> readSlice() {
        List<LogChunk> chunks = log.read(readPosition, log.getCommittedPosition(), SLICE_BYTES);
        readPosition = Protos.getLastPosition(chunks.getLast());
        return chunks;
    }

    private static Deque<ParsedChunk> parse(List<LogChunk> chunks) {
        Deque<ParsedChunk> parsed = new ArrayDeque<>(chunks.size());
        chunks.forEach(chunk -> parsed.add(ParsedChunk.parse(chunk)));
        return parsed;
    }
}
