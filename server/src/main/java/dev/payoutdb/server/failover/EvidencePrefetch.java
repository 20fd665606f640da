package dev.payoutdb.server.failover;

import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.server.shard.ChunkFetcher;
import dev.payoutdb.server.shard.Scope;
import dev.payoutdb.server.shard.ShardContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the probable gap into memory while the standby waits out the failure timeout. The read is not fenced, so it
 * proves nothing: after the seal, the candidate keeps only the chunks that the selected evidence contains.
 */
final class EvidencePrefetch implements ChunkFetcher.Sink {
    private final Scope scope;
    private final List<LogChunk> chunks = new ArrayList<>();

    EvidencePrefetch(ShardContext context, String witness, long endPosition) {
        scope = context.createScope();
        ChunkFetcher.fetch(
                context,
                scope,
                witness,
                ChunkRead.newBuilder()
                        .setAfterPosition(context.getLog().getCommittedPosition())
                        .setEndPosition(endPosition),
                this);
    }

    /** Ends the read, and returns what has arrived. */
    List<LogChunk> stop() {
        scope.close();
        return chunks;
    }

    @Override
    public void accept(List<LogChunk> page) {
        chunks.addAll(page);
    }

    /** One window of pages bounds the memory. The candidate reads the rest. */
    @Override
    public void awaitCapacity(Runnable requestMore) {
        scope.close();
    }

    @Override
    public void finish(boolean isComplete) {
        scope.close();
    }
}
