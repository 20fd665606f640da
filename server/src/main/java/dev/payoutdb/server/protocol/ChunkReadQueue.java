package dev.payoutdb.server.protocol;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ChunkPage;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Serves {@link ChunkRead}s in turn, one page for each turn of the event loop. When many standbys suspect their
 * primaries at once, their reads must not delay the heartbeats that would end the suspicion.
 */
public final class ChunkReadQueue {
    private static final int MAX_PAGE_COUNT = 16;

    /** A reader has one read of each kind. A newer one replaces the older. */
    private record Reader(String peer, int shard, ChunkRead.Content content) {}

    private static final class OpenRead {
        final Envelope request;
        final Function<ChunkRead, ChunkPage> pageReader;
        ChunkRead remaining;
        long sentPageCount;
        long releasedPageCount;

        OpenRead(Envelope request, Function<ChunkRead, ChunkPage> pageReader) {
            this.request = request;
            this.pageReader = pageReader;
            remaining = request.getChunkRead();
        }

        boolean isStream() {
            return remaining.getWindowPageCount() > 0;
        }

        boolean maySendPage() {
            int windowPageCount = isStream() ? remaining.getWindowPageCount() : remaining.getMaxPageCount();
            return sentPageCount < releasedPageCount + Math.clamp(windowPageCount, 1, MAX_PAGE_COUNT);
        }
    }

    private final YieldingQueue<Reader> turns;
    private final Messenger messenger;
    private final Map<Reader, OpenRead> reads = new HashMap<>();
    private final Set<Reader> queuedReaders = new HashSet<>();

    public ChunkReadQueue(EventLoop loop, Messenger messenger) {
        turns = new YieldingQueue<>(loop::schedule, 1, this::servePage);
        this.messenger = messenger;
    }

    /** Queues {@code request}, or widens the window of its stream. {@code pageReader} returns the first page of what remains of it. */
    public void add(String peer, Envelope request, Function<ChunkRead, ChunkPage> pageReader) {
        ChunkRead read = request.getChunkRead();
        Reader reader = new Reader(peer, request.getShard(), read.getContent());
        OpenRead open = reads.get(reader);
        if (read.getReleasedPageCount() == 0) {
            reads.put(reader, new OpenRead(request, pageReader));
        } else if (open != null && open.request.getRequestId() == request.getRequestId()) {
            open.releasedPageCount = Math.max(open.releasedPageCount, read.getReleasedPageCount());
        }
        queueTurn(reader);
    }

    private void queueTurn(Reader reader) {
        OpenRead read = reads.get(reader);
        if (read != null && read.maySendPage() && queuedReaders.add(reader)) {
            turns.deferItem(reader);
        }
    }

    /** Returns the cost of the page, which is a whole turn. */
    private int servePage(Reader reader) {
        queuedReaders.remove(reader);
        OpenRead read = requireNonNull(reads.get(reader));
        ChunkPage page = read.pageReader.apply(read.remaining);
        read.sentPageCount++;
        read.remaining = read.remaining.toBuilder()
                .setAfterPosition(page.getThroughPosition())
                .build();
        boolean isLast = page.getLast() || (!read.isStream() && !read.maySendPage());
        messenger.send(
                reader.peer(),
                Protos.createReply(read.request).setChunkPage(page.toBuilder().setLast(isLast)));
        if (isLast) {
            reads.remove(reader);
        }
        queueTurn(reader);
        return 1;
    }
}
