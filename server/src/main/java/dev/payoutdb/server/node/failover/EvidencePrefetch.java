package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ChunkFetcher;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.StateMachine;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Reads the probable gap into memory while the standby waits out the failure timeout, and has it applied to a private
 * copy of the state. The read is not fenced, so it proves nothing: after the seal, the candidate keeps only the chunks
 * that the selected evidence contains.
 */
final class EvidencePrefetch implements ChunkFetcher.Sink {
    private static final long SPECULATION_RETRY_MS = 20;

    record Source(String witness, long endPosition) {}

    private final ShardContext context;
    private final Iterator<Source> sources;
    private final StateMachine stateMachine;
    private final Scope scope;
    private final long quorumPosition;
    private final List<LogChunk> chunks = new ArrayList<>();
    private long remainingBytes;
    private long readPosition;
    private boolean speculating;
    private int offeredCount;

    /**
     * Reads each of {@code sources} to its end, after what the earlier ones had. Any seal will select the log up to
     * {@code quorumPosition}.
     */
    EvidencePrefetch(ShardContext context, List<Source> sources, long quorumPosition) {
        this.context = context;
        this.sources = sources.iterator();
        this.quorumPosition = quorumPosition;
        stateMachine = context.stateMachine();
        scope = context.createScope();
        remainingBytes = context.getSetting(Setting.STATE_GENERATION_BYTES);
        readPosition = context.getLog().getCommittedPosition();
        if (quorumPosition > readPosition) {
            startSpeculation();
        }
        readNextSource();
    }

    private void readNextSource() {
        while (sources.hasNext() && remainingBytes > 0) {
            Source source = sources.next();
            if (source.endPosition() > readPosition) {
                ChunkRead.Builder read =
                        ChunkRead.newBuilder().setAfterPosition(readPosition).setEndPosition(source.endPosition());
                ChunkFetcher.fetch(context, scope, source.witness(), read, this);
                return;
            }
        }
    }

    private void startSpeculation() {
        speculating = stateMachine.startSpeculation();
        if (speculating) {
            offerChunks();
        } else {
            scope.schedule(SPECULATION_RETRY_MS, this::startSpeculation);
        }
    }

    private void offerChunks() {
        while (speculating
                && offeredCount < chunks.size()
                && Protos.getLastPosition(chunks.get(offeredCount)) <= quorumPosition) {
            stateMachine.speculate(chunks.get(offeredCount++));
        }
    }

    /** Ends the read, and returns what has arrived. The speculation goes on. */
    List<LogChunk> stop() {
        scope.close();
        return chunks;
    }

    @Override
    public void accept(List<LogChunk> page) {
        for (LogChunk chunk : page) {
            chunks.add(chunk);
            remainingBytes -= chunk.getSerializedSize();
            readPosition = Protos.getLastPosition(chunk);
        }
        offerChunks();
    }

    /** The candidate reads what does not fit in memory. */
    @Override
    public void awaitCapacity(Runnable requestMore) {
        if (remainingBytes > 0) {
            requestMore.run();
        }
    }

    @Override
    public void finish(boolean isComplete) {
        readNextSource();
    }
}
