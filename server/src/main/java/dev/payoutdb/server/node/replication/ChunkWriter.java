package dev.payoutdb.server.node.replication;

import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.storage.log.ShardLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges chunks from another process into a node's log. */
public final class ChunkWriter {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkWriter.class);

    private ChunkWriter() {}

    /** Keeps an own copy that has its bodies, which may be the last ones, and removes only a tail of another epoch. */
    public static void storeChunk(ShardLog log, LogChunk chunk) {
        long position = chunk.getFirstPosition();
        checkState(
                position > log.getCommittedPosition(),
                "A received chunk has first_position=%s, within committed position=%s",
                position,
                log.getCommittedPosition());
        if (position <= log.getEnd().getPosition()) {
            if (log.contains(Protos.getFirstPoint(chunk))) {
                if (log.isDamagedAt(position) || (log.areBodiesMissing(position) && !chunk.getBodiesMissing())) {
                    log.replaceChunk(chunk);
                }
                return;
            }
            removeTail(log, position - 1);
        }
        log.append(chunk);
    }

    /** Archives and removes the chunks after {@code position}, if there are any. */
    public static void removeTail(ShardLog log, long position) {
        if (position < log.getEnd().getPosition()) {
            LOG.info("Archiving the uncommitted log tail after position={}", position);
            log.archiveAfter(position);
            log.truncateAfter(position);
        }
    }
}
