package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies the witnesses' committed records while the standby waits out the failure timeout, once for each suspicion. A
 * candidacy continues from wherever it has reached.
 */
final class CatchUp {
    private final ShardContext context;
    private @Nullable Scope scope;

    CatchUp(ShardContext context) {
        this.context = context;
    }

    /** Starts the copy from the witnesses of {@code survey}, unless this suspicion already has one. */
    void start(Map<String, WitnessStatus> survey, long forcedEpoch) {
        if (scope == null) {
            scope = context.createScope();
            new GapCopy(context, scope, forcedEpoch, () -> {})
                    .catchUp(CopyPlan.createCatchUp(context, survey, forcedEpoch));
        }
    }

    /** Ends the suspicion. What was copied stays in the log, after the replay point. */
    void stop() {

        if (scope != null) {
            scope.close();
            scope = null;
        }
    }
}
