package dev.payoutdb.server.node.shard;

import dev.payoutdb.core.proto.ChunkPage;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;

/** Reads a range of a witness's or a node's log, several pages for each round trip. */
public final class ChunkFetcher {
    private static final int PAGES_PER_REQUEST = 12;
    private static final long PAGE_TIMEOUT_MS = 1_000;
    private static final int MAX_CONSECUTIVE_TIMEOUTS = 3;

    /** Receives the range in order. */
    public interface Sink {
        void accept(List<LogChunk> chunks);

        /** Runs {@code requestMore} when there is room for more pages. */
        default void awaitCapacity(Runnable requestMore) {
            requestMore.run();
        }

        /** Ends the read. {@code isComplete} is false if the source refused or stopped answering. */
        void finish(boolean isComplete);
    }

    private final ShardContext context;
    private final Scope scope;
    private final String source;
    private final ChunkRead.Builder read;
    private final Sink sink;
    private int timeoutCount;

    private ChunkFetcher(ShardContext context, Scope scope, String source, ChunkRead.Builder read, Sink sink) {
        this.context = context;
        this.scope = scope;
        this.source = source;
        this.read = read.setMaxPageCount(PAGES_PER_REQUEST);
        this.sink = sink;
    }

    /** Starts the read. The {@code after_position} of {@code read} follows the pages that the sink has received. */
    public static void fetch(ShardContext context, Scope scope, String source, ChunkRead.Builder read, Sink sink) {
        new ChunkFetcher(context, scope, source, read, sink).requestPages();
    }

    private void requestPages() {
        scope.stream(
                source,
                context.createMessage().setChunkRead(read),
                PAGE_TIMEOUT_MS << timeoutCount,
                reply -> receivePage(reply.getChunkPage()),
                this::retryRequest);
    }

    private boolean receivePage(ChunkPage page) {
        if (page.getRefused()) {
            sink.finish(false);
            return false;
        }
        if (page.getAfterPosition() == read.getAfterPosition()) {
            timeoutCount = 0;
            read.setAfterPosition(page.getThroughPosition());
            sink.accept(page.getChunksList());
            if (page.getExhausted()) {
                sink.finish(true);
                return false;
            }
        }
        if (page.getLast()) {
            sink.awaitCapacity(this::requestPages);
        }
        return !page.getLast();
    }

    private void retryRequest() {
        if (++timeoutCount < MAX_CONSECUTIVE_TIMEOUTS) {
            requestPages();
        } else {
            sink.finish(false);
        }
    }
}
