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

        /** Runs {@code requestMore} when the pages so far no longer take memory. A stream calls it after each page. */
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

    /** The pages of the present request that have arrived, and those of them for which the sink has capacity again. */
    private long receivedPageCount;

    private long releasedPageCount;
    private long requestCount;

    private ChunkFetcher(ShardContext context, Scope scope, String source, ChunkRead.Builder read, Sink sink) {
        this.context = context;
        this.scope = scope;
        this.source = source;
        this.read = read;
        this.sink = sink;
    }

    /** Starts the read. The {@code after_position} of {@code read} follows the pages that the sink has received. */
    public static void fetch(ShardContext context, Scope scope, String source, ChunkRead.Builder read, Sink sink) {
        new ChunkFetcher(context, scope, source, read.setMaxPageCount(PAGES_PER_REQUEST), sink).requestPages();
    }

    /** Like {@link #fetch}, but the source sends another page for each one that the sink releases, so that the link is never idle. */
    public static void stream(ShardContext context, Scope scope, String source, ChunkRead.Builder read, Sink sink) {
        new ChunkFetcher(context, scope, source, read.setWindowPageCount(PAGES_PER_REQUEST), sink).requestPages();
    }

    private boolean isStream() {
        return read.getWindowPageCount() > 0;
    }

    private void requestPages() {
        requestCount++;
        receivedPageCount = 0;
        releasedPageCount = 0;
        scope.stream(
                source,
                context.createMessage().setChunkRead(read),
                PAGE_TIMEOUT_MS << timeoutCount,
                reply -> receivePage(reply.getChunkPage(), reply.getRequestId()),
                this::retryRequest);
    }

    private boolean receivePage(ChunkPage page, long requestId) {
        if (page.getRefused()) {
            sink.finish(false);
            return false;
        }
        boolean isNextPage = page.getAfterPosition() == read.getAfterPosition();
        boolean isPageLost = page.getAfterPosition() > read.getAfterPosition();
        if (isNextPage) {
            timeoutCount = 0;
            read.setAfterPosition(page.getThroughPosition());
            sink.accept(page.getChunksList());
            if (page.getExhausted()) {
                sink.finish(true);
                return false;
            }
        }
        if (page.getLast() || (isStream() && isPageLost)) {
            sink.awaitCapacity(this::requestPages);
            return false;
        }
        if (isStream() && isNextPage) {
            releasePageLater(requestId);
        }
        return true;
    }

    private void releasePageLater(long requestId) {
        long pageCount = ++receivedPageCount;
        long requestNumber = requestCount;
        sink.awaitCapacity(() -> {
            if (requestNumber == requestCount) {
                releasedPageCount = pageCount;
                context.send(
                        source,
                        context.createMessage()
                                .setRequestId(requestId)
                                .setChunkRead(read.clone().setReleasedPageCount(pageCount)));
            }
        });
    }

    private void retryRequest() {
        if (releasedPageCount < receivedPageCount) {
            // The source may be waiting for this node's disk.
            sink.awaitCapacity(this::requestPages);
        } else if (++timeoutCount < MAX_CONSECUTIVE_TIMEOUTS) {
            requestPages();
        } else {
            sink.finish(false);
        }
    }
}
