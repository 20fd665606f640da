package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.server.node.shard.ChunkFetcher;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.List;

/** The bodies of a probable gap, read from one witness before the seal. A body is verified by its hash, so none misleads. */
final class BodyPrefetch implements ChunkFetcher.Sink {
    private final Scope scope;
    private final String witness;
    private final ChunkRead.Builder read;
    private final List<List<LogChunk>> pages = new ArrayList<>();
    private long remainingBytes;

    BodyPrefetch(ShardContext context, String witness, long afterPosition, long endPosition, long maxBytes) {
        this.witness = witness;
        remainingBytes = maxBytes;
        scope = context.createScope();
        read = BodySearch.createRead(afterPosition, endPosition);
        ChunkFetcher.fetch(context, scope, witness, read, this);
    }

    String getWitness() {
        return witness;
    }

    /** Returns the position up to which the pages reach. */
    long getThroughPosition() {
        return read.getAfterPosition();
    }

    /** Ends the read, and returns the pages that have arrived. */
    List<List<LogChunk>> stop() {
        scope.close();
        return pages;
    }

    @Override
    public void accept(List<LogChunk> chunks) {
        pages.add(chunks);
        chunks.forEach(chunk -> remainingBytes -= chunk.getBodies().size());
    }

    @Override
    public void awaitCapacity(Runnable requestMore) {
        if (remainingBytes > 0) {
            requestMore.run();
        }
    }

    @Override
    public void finish(boolean isComplete) {
        scope.close();
    }
}
