package dev.payoutdb.simulation.history;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.FetchReply;
import dev.payoutdb.core.proto.FollowerReport;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.server.protocol.LogSummaries;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** The chunks that one node has stored although no node has sent them to it, and no primary has confirmed them. Its next ledger must list them all. */
final class CopiedChunks {
    private final NavigableMap<Long, Epoch> epochsByFirstPosition = new TreeMap<>();
    private final Set<Long> ownEpochs = new HashSet<>();
    private final Set<LogPoint> snapshotPoints = new HashSet<>();
    private final RangeSet<Long> deliveredPositions = TreeRangeSet.create();
    private final Map<LogPoint, Long> reportNanosByDurable = new HashMap<>();
    private long coveredPosition;

    void recordAppend(LogChunk chunk) {
        if (chunk.getFirstPosition() > coveredPosition
                && !deliveredPositions.contains(chunk.getFirstPosition())
                && !ownEpochs.contains(chunk.getEpoch())) {
            epochsByFirstPosition.put(chunk.getFirstPosition(), Epoch.of(chunk));
        }
    }

    void recordFetchReply(FetchReply reply) {
        for (LogChunk chunk : reply.getChunksList()) {
            deliveredPositions.add(Range.closedOpen(chunk.getFirstPosition(), Protos.getLastPosition(chunk) + 1));
            epochsByFirstPosition.remove(chunk.getFirstPosition());
        }
    }

    void recordReport(FollowerReport report, long nowNanos) {
        if (report.getHasUnconfirmedCopy()) {
            reportNanosByDurable.putIfAbsent(report.getDurable(), nowNanos);
        }
    }

    /** {@code wasSealed} tells whether the epoch of the confirming primary was sealed at a time. */
    void checkConfirmation(String primaryName, LogPoint durable, LongPredicate wasSealed) {
        Long reportNanos = reportNanosByDurable.get(durable);
        verify(
                reportNanos != null && !wasSealed.test(reportNanos),
                "copy-confirmed-after-seal",
                "%s confirms the copy up to position=%s, which was not reported before its seal",
                primaryName,
                durable.getPosition());
        coverThrough(durable.getPosition());
    }

    void recordSnapshotPage(LogPoint applied) {
        snapshotPoints.add(applied);
    }

    /** A log that restarts at the point of another node's snapshot has the earlier records from that node. */
    void recordReset(LogPoint base) {
        if (snapshotPoints.remove(base)) {
            coverThrough(base.getPosition());
        }
    }

    /** Registers that replication has reached {@code position}, or that the node has committed it as a primary. */
    void coverThrough(long position) {
        coveredPosition = Math.max(coveredPosition, position);
        epochsByFirstPosition.headMap(position, true).clear();
    }

    void checkEpochStart(String nodeName, long ownEpoch, LogSummary log, long replayPosition) {
        ownEpochs.add(ownEpoch);
        epochsByFirstPosition
                .headMap(replayPosition, true)
                .forEach((position, epoch) -> verify(
                        !LogSummaries.contains(log, epoch.createPoint(position)),
                        "replay-point-too-high",
                        "%s starts an epoch with replay_position=%s, but has position=%s only from a witness",
                        nodeName,
                        replayPosition,
                        position));
    }
}
