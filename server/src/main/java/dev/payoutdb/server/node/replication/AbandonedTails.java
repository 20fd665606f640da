package dev.payoutdb.server.node.replication;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.NodeMetadata;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.LogIds;
import dev.payoutdb.server.protocol.SalvageParts;
import dev.payoutdb.storage.log.ShardLog;
import java.util.ArrayList;
import java.util.List;

/**
 * The uncommitted tails that this node has replaced with the witnesses' records, although they may be acknowledged. No primary has read
 * them, so each is kept as a further log of the journal until its salvage is replicated. See journal/salvage.md.
 */
public final class AbandonedTails {
    private final ShardContext context;

    public AbandonedTails(ShardContext context) {
        this.context = context;
    }

    /** Copies the readable chunks after {@code position}. The journal stores the copy before any later truncation. */
    public void saveTail(long position) {
        ShardLog log = context.getLog();
        ShardLog copy = null;
        for (long copiedPosition = position; copiedPosition < log.getEnd().getPosition(); ) {
            List<LogChunk> chunks = log.read(copiedPosition, log.getEnd().getPosition(), context.getPageBytes());
            if (chunks.isEmpty()) {
                // A log has no gaps, so the chunks after the damage get another one.
                copiedPosition = log.findDamage(copiedPosition).orElseThrow().endPosition();
                copy = null;
            } else {
                copy = copy == null ? createLog(log.getPointAt(copiedPosition)) : copy;
                chunks.forEach(copy::append);
                copiedPosition = copy.getEnd().getPosition();
            }
        }
    }

    private ShardLog createLog(LogPoint base) {
        List<Integer> indexes = new ArrayList<>(readMetadata().getAbandonedLogIndexesList());
        indexes.add(indexes.isEmpty() ? 1 : indexes.getLast() + 1);
        ShardLog log = getLog(indexes.getLast());
        log.reset(base);
        saveIndexes(indexes);
        return log;
    }

    /** Deletes the tails with {@code releasedPartIds}, and returns the others. */
    List<SalvageParts.Part> listParts(List<Long> releasedPartIds) {
        List<Integer> indexes = readMetadata().getAbandonedLogIndexesList();
        List<Integer> keptIndexes = new ArrayList<>();
        List<SalvageParts.Part> parts = new ArrayList<>();
        for (int index : indexes) {
            SalvageParts.Part part = SalvageParts.createLogPart(getLog(index), 0, context.getPageBytes());
            if (releasedPartIds.contains(part.id())) {
                getLog(index).trimThrough(part.endPosition());
            } else if (part.afterPosition() < part.endPosition()) {
                keptIndexes.add(index);
                parts.add(part);
            }
        }
        if (keptIndexes.size() < indexes.size()) {
            saveIndexes(keptIndexes);
        }
        return parts;
    }

    private NodeMetadata readMetadata() {
        return Protos.parse(NodeMetadata.parser(), context.getLog().getMetadata());
    }

    private void saveIndexes(List<Integer> indexes) {
        context.getLog()
                .setMetadata(readMetadata().toBuilder()
                        .clearAbandonedLogIndexes()
                        .addAllAbandonedLogIndexes(indexes)
                        .build()
                        .toByteString());
    }

    private ShardLog getLog(int index) {
        return context.logStore().getLog(LogIds.compute(context.shard(), index));
    }
}
