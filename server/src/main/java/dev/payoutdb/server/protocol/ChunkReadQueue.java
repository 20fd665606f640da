package dev.payoutdb.server.protocol;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ChunkPage;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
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

    private final EventLoop loop;
    private final Messenger messenger;
    private final SequencedMap<Reader, OpenRead> reads = new LinkedHashMap<>();

    public ChunkReadQueue(EventLoop loop, Messenger messenger) {
        this.loop = loop;
        this.messenger = messenger;
    }

    /** Queues {@code request}. {@code pageReader} returns the first page of what remains of it. */
    public void add(String peer, Envelope request, Function<ChunkRead, ChunkPage> pageReader) {
        if (reads.isEmpty()) {
            loop.schedule(0, this::servePage);
        }
        ChunkRead read = request.getChunkRead();
        reads.put(new Reader(peer, request.getShard(), read.getContent()), new OpenRead(request, read, pageReader));
    }

    private void servePage() {
        Map.Entry<Reader, OpenRead> first = reads.pollFirstEntry();
        OpenRead read = first.getValue();
        ChunkPage page = read.pageReader().apply(read.remaining());
        int pagesLeft = Math.clamp(read.remaining().getMaxPageCount(), 1, MAX_PAGE_COUNT) - 1;
        boolean isLast = page.getLast() || pagesLeft == 0;
        messenger.send(
                first.getKey().peer(),
                Protos.createReply(read.request()).setChunkPage(page.toBuilder().setLast(isLast)));
        if (!isLast) {
            ChunkRead remaining = read.remaining().toBuilder()
                    .setAfterPosition(page.getThroughPosition())
                    .setMaxPageCount(pagesLeft)
                    .build();
            reads.put(first.getKey(), new OpenRead(read.request(), remaining, read.pageReader()));
        }
        if (!reads.isEmpty()) {
            loop.schedule(0, this::servePage);
        }
    }
}
