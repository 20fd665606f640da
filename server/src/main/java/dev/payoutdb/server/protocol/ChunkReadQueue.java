package dev.payoutdb.server.protocol;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ChunkPage;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Serves {@link ChunkRead}s in turn, one page for each turn of the event loop. When many standbys suspect their
 * primaries at once, their reads must not delay the heartbeats that would end the suspicion.
 */
public final class ChunkReadQueue {
    private static final int MAX_PAGE_COUNT = 16;

    /** A reader has one read of each kind. A newer one replaces the older. */
    private record Reader(String peer, int shard, ChunkRead.Content content) {}

    private record OpenRead(Envelope request, ChunkRead remaining, Function<ChunkRead, ChunkPage> pageReader) {}

    private final YieldingQueue<Reader> turns;
    private final Messenger messenger;
    private final Map<Reader, OpenRead> reads = new HashMap<>();

    public ChunkReadQueue(EventLoop loop, Messenger messenger) {
        turns = new YieldingQueue<>(loop::schedule, 1, this::servePage);
        this.messenger = messenger;
    }

    /** Queues {@code request}. {@code pageReader} returns the first page of what remains of it. */
    public void add(String peer, Envelope request, Function<ChunkRead, ChunkPage> pageReader) {
        ChunkRead read = request.getChunkRead();
        queueRead(new Reader(peer, request.getShard(), read.getContent()), new OpenRead(request, read, pageReader));
    }

    private void queueRead(Reader reader, OpenRead read) {
        if (reads.put(reader, read) == null) {
            turns.deferItem(reader);
        }
    }

    /** Returns the cost of the page, which is a whole turn. */
    private int servePage(Reader reader) {
        OpenRead read = requireNonNull(reads.remove(reader));
        ChunkPage page = read.pageReader().apply(read.remaining());
        int pagesLeft = Math.clamp(read.remaining().getMaxPageCount(), 1, MAX_PAGE_COUNT) - 1;
        boolean isLast = page.getLast() || pagesLeft == 0;
        messenger.send(
                reader.peer(),
                Protos.createReply(read.request()).setChunkPage(page.toBuilder().setLast(isLast)));
        if (!isLast) {
            ChunkRead remaining = read.remaining().toBuilder()
                    .setAfterPosition(page.getThroughPosition())
                    .setMaxPageCount(pagesLeft)
                    .build();
            queueRead(reader, new OpenRead(read.request(), remaining, read.pageReader()));
        }
        return 1;
    }
}
