package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies the witnesses' committed records while the standby awaits the failure timeout or a second report of the primary's
 * exit, once for each suspicion. A candidacy continues from wherever it has reached.
 */
public final class CatchUp {
    private static final long SAMPLE_POSITION_COUNT = 10_000;
    private static final long SAMPLE_TIMEOUT_MS = 1_000;

    private final ShardContext context;
    private @Nullable Scope scope;
    private @Nullable GapCopy copy;

    CatchUp(ShardContext context) {
        this.context = context;
    }

    /** Starts the copy from the witnesses of {@code poller}, unless this suspicion already has one. */
    void start(Map<String, WitnessStatus> poller, long forcedEpoch) {
        if (scope == null) {
            scope = context.createScope();
            copy = new GapCopy(context, scope, forcedEpoch);
            copy.catchUp(CopyPlan.createCatchUp(context, poller, forcedEpoch));
        }
    }

    /** Ends the suspicion, and returns the copy for a candidacy. A running read goes on, because a new one would wait behind its pages. */
    GapCopy transferCopy(Scope candidacyScope, long forcedEpoch) {
        GapCopy transferred = copy;
        if (scope != null && transferred != null && transferred.isReading(forcedEpoch)) {
            candidacyScope.onClose(scope::close);
            scope = null;
        } else {
            transferred = new GapCopy(context, candidacyScope, forcedEpoch);
        }
        stop();
        return transferred;
    }

    /** Reads and discards a page of each witness in this site. It must not run beside a copy, whose read it would replace. */
    void readSamplePages(Scope requestScope, String witnessGroup) {
        long endPosition = context.getLog().getCommittedPosition();
        ChunkRead.Builder read = ChunkRead.newBuilder()
                .setAfterPosition(Math.max(0, endPosition - SAMPLE_POSITION_COUNT))
                .setEndPosition(endPosition)
                .setContent(ChunkRead.Content.RECORDS)
                .setSkipUnavailable(true);
        context.getWitnesses(witnessGroup).stream()
                .filter(context::isInOwnSite)
                .forEach(witness -> requestScope.request(
                        witness, context.createMessage().setChunkRead(read), SAMPLE_TIMEOUT_MS, _ -> {}, () -> {}));
    }

    /** Ends the suspicion. What was copied stays in the log, after the replay point. */
    void stop() {

        if (scope != null) {
            scope.close();
            scope = null;
        }
        copy = null;
    }
}
