package dev.payoutdb.server.node.shard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.NodeMetadata;
import dev.payoutdb.storage.log.ShardLog;

/**
 * The position up to which replication has delivered the log to this node. If the node is promoted, its ledger lists
 * everything after it, also what the node has meanwhile copied from witnesses and peers.
 *
 * <p>Usually it is the log's end, and nothing is stored. It is written to the journal ahead of the first copied chunk, so
 * a crash that keeps such a chunk keeps the replay point too.
 */
public final class ReplayPoint {
    private final ShardLog log;

    public ReplayPoint(ShardLog log) {
        this.log = log;
    }

    public long getPosition() {
        NodeMetadata metadata = readMetadata();
        long endPosition = log.getEnd().getPosition();
        return metadata.hasReplayPosition() ? Math.min(metadata.getReplayPosition(), endPosition) : endPosition;
    }

    /** Must precede the storing of any chunk after {@code position} that does not come from a primary. Returns whether it wrote. */
    @CanIgnoreReturnValue
    public boolean limitTo(long position) {
        NodeMetadata metadata = readMetadata();
        boolean isLower = !metadata.hasReplayPosition() || position < metadata.getReplayPosition();
        if (isLower) {
            writeMetadata(metadata.toBuilder().setReplayPosition(position));
        }
        return isLower;
    }

    /** Records that a primary has delivered the log up to {@code position}, or has found that this node lacks none of it. */
    public void advanceTo(long position) {
        NodeMetadata metadata = readMetadata();
        if (!metadata.hasReplayPosition()) {
            return;
        }
        long deliveredPosition = Math.min(position, log.getCommittedPosition());
        if (deliveredPosition == log.getEnd().getPosition()) {
            writeMetadata(metadata.toBuilder().clearReplayPosition());
        } else if (deliveredPosition > metadata.getReplayPosition()) {
            writeMetadata(metadata.toBuilder().setReplayPosition(deliveredPosition));
        }
    }

    /** Makes it the log's end, once this node's epoch start is committed and a ledger therefore lists the copied chunks. */
    public void advanceToLogEnd() {
        NodeMetadata metadata = readMetadata();
        if (metadata.hasReplayPosition()) {
            writeMetadata(metadata.toBuilder().clearReplayPosition());
        }
    }

    private NodeMetadata readMetadata() {
        return Protos.parse(NodeMetadata.parser(), log.getMetadata());
    }

    private void writeMetadata(NodeMetadata.Builder metadata) {
        log.setMetadata(metadata.build().toByteString());
    }
}
