package dev.payoutdb.simulation.history;

import dev.payoutdb.core.proto.LogRecord;

/**
 * One record of a shard's committed log.
 *
 * @param committedAtNanos when a node first treated it as committed
 */
public record CommittedRecord(long position, LogRecord content, KnownChunk chunk, long committedAtNanos) {
    public long getEpoch() {
        return chunk.getChunk().getEpoch();
    }
}
