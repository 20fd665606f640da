package dev.payoutdb.server.node.shard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.NodeMetadata;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.storage.log.ShardLog;

/**
 * The position up to which this node is proven to have had the log while its primary lived. If the node is promoted, its
 * ledger lists everything after it. That includes what it has copied from witnesses and peers, until a primary confirms the copy.
 *
 * <p>Usually it is the log's end, and nothing is stored. It is written to the journal ahead of the first copied chunk, so
 * a crash that keeps such a chunk keeps the replay point too.
 */
public final class ReplayPoint {
    private final ShardLog log;
    private final ShardState state;

    public ReplayPoint(ShardLog log, ShardState state) {
        this.log = log;
        this.state = state;
    }

    public long getPosition() {
        NodeMetadata metadata = readMetadata();
        long endPosition = log.getEnd().getPosition();
        return metadata.hasReplayPosition() ? Math.min(metadata.getReplayPosition(), endPosition) : endPosition;
    }

    /** Returns the number of applied payouts up to the replay point, or a lower bound while the state is beyond it. */
    public long countPayouts() {
        NodeMetadata metadata = readMetadata();
        return metadata.hasReplayPosition()
                ? countPayouts(metadata, metadata.getReplayPosition())
                : state.getHeader().getPayoutCount();
    }

    private long countPayouts(NodeMetadata metadata, long position) {
        return state.getApplied().getPosition() <= position
                ? state.getHeader().getPayoutCount()
                : metadata.getReplayPayoutCount();
    }

    /** Must precede the storing of any chunk after {@code position} that does not come from a primary. Returns whether it wrote. */
    @CanIgnoreReturnValue
    public boolean limitTo(long position) {
        NodeMetadata metadata = readMetadata();
        boolean isLower = !metadata.hasReplayPosition() || position < metadata.getReplayPosition();
        if (isLower) {
            writePosition(metadata, position);
        }
        return isLower;
    }

    /** Records that a primary has delivered the log up to {@code position}, or has confirmed this node's copy of it. */
    public void advanceTo(long position) {
        NodeMetadata metadata = readMetadata();
        if (!metadata.hasReplayPosition()) {
            return;
        }
        long deliveredPosition = Math.min(position, log.getCommittedPosition());
        if (deliveredPosition == log.getEnd().getPosition()) {
            writeMetadata(metadata.toBuilder().clearReplayPosition().clearReplayPayoutCount());
        } else if (deliveredPosition > metadata.getReplayPosition()) {
            writePosition(metadata, deliveredPosition);
        }
    }

    /** Makes it the log's end, once this node's epoch start is committed and a ledger therefore lists the copied chunks. */
    public void advanceToLogEnd() {
        NodeMetadata metadata = readMetadata();
        if (metadata.hasReplayPosition()) {
            writeMetadata(metadata.toBuilder().clearReplayPosition().clearReplayPayoutCount());
        }
    }

    private void writePosition(NodeMetadata metadata, long position) {
        writeMetadata(metadata.toBuilder()
                .setReplayPosition(position)
                .setReplayPayoutCount(countPayouts(metadata, position)));
    }

    private NodeMetadata readMetadata() {
        return Protos.parse(NodeMetadata.parser(), log.getMetadata());
    }

    private void writeMetadata(NodeMetadata.Builder metadata) {
        log.setMetadata(metadata.build().toByteString());
    }
}
