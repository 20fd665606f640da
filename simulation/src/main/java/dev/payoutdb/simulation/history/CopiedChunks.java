package dev.payoutdb.simulation.history;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.FetchReply;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.server.protocol.LogSummaries;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The chunks that one node has stored although no node has sent them to it. Its next ledger must list them all. */
final class CopiedChunks {
    private final NavigableMap<Long, Epoch> epochsByFirstPosition = new TreeMap<>();
    private final Set<Long> ownEpochs = new HashSet<>();
    private final Set<LogPoint> snapshotPoints = new HashSet<>();
    private long coveredPosition;

    void recordAppend(LogChunk chunk) {
        if (chunk.getFirstPosition() > coveredPosition && !ownEpochs.contains(chunk.getEpoch())) {
            epochsByFirstPosition.put(chunk.getFirstPosition(), Epoch.of(chunk));
        }
    }

    void recordFetchReply(FetchReply reply) {
        coverThrough(reply.getPrevious().getPosition());
        reply.getChunksList().forEach(chunk -> coverThrough(Protos.getLastPosition(chunk)));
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
