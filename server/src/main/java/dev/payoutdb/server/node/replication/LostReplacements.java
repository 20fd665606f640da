package dev.payoutdb.server.node.replication;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.EpochStarts;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.RecordList;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.storage.log.ShardLog;

/**
 * A journal that loses the entry with a chunk's bodies shows the chunk's earlier version without them. A node may apply or serve
 * such a version only if a committed epoch start lists its payouts as unresolved. Otherwise the chunk needs a repair.
 */
final class LostReplacements {
    private LostReplacements() {}

    /** Call it before any chunk of the opened {@code log} is applied to {@code state}, or served. */
    static void markAsDamaged(ShardLog log, ShardState state) {
        long basePosition = log.getBase().getPosition();
        long committedPosition = log.getCommittedPosition();
        if (log.findEndOfWholeChunks(basePosition, committedPosition) >= committedPosition) {
            return;
        }
        RangeSet<Long> wholeRanges = TreeRangeSet.create();
        wholeRanges.add(Range.openClosed(basePosition, committedPosition));
        state.getLedgers()
                .getAll()
                .forEach(ledger -> removeRange(wholeRanges, ledger.getWholeThroughPosition(), ledger.getEndPosition()));
        for (LogPoint start : log.getSummary().getEpochStartsList()) {
            if (start.getPosition() > state.getApplied().getPosition() && start.getPosition() <= committedPosition) {
                log.read(start.getPosition() - 1, start.getPosition(), 1)
                        .forEach(chunk -> removeGap(wholeRanges, chunk));
            }
        }
        wholeRanges
                .asRanges()
                .forEach(range -> log.invalidateBodilessChunks(range.lowerEndpoint(), range.upperEndpoint()));
    }

    private static void removeGap(RangeSet<Long> ranges, LogChunk chunk) {
        LogRecord record =
                Protos.parse(RecordList.parser(), chunk.getEvidence()).getRecords(0);
        if (record.hasEpochStart()) {
            removeRange(
                    ranges, EpochStarts.getWholeThroughPosition(record.getEpochStart()), chunk.getFirstPosition() - 1);
        }
    }

    private static void removeRange(RangeSet<Long> ranges, long afterPosition, long endPosition) {
        if (afterPosition < endPosition) {
            ranges.remove(Range.openClosed(afterPosition, endPosition));
        }
    }
}
