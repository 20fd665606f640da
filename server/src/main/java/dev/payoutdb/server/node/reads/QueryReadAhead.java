package dev.payoutdb.server.node.reads;

import dev.payoutdb.core.proto.ReadQuery;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.StateView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the rows of a follower's large requests on other threads. The store takes two thirds of a looked-up key's time,
 * which would otherwise all be the event loop's. A primary does not, because its {@link ReadBudget} counts only the
 * loop's time. See journal/cpu-per-payout.md.
 */
final class QueryReadAhead {
    /** Bounds the threads. Further requests are read on the loop, whose queue then shows the overload. */
    private static final int MAX_RUNNING_COUNT = 3;

    private final Environment environment;
    private final StateView state;
    private final ReadHost host;
    private int runningCount;

    QueryReadAhead(Environment environment, StateView state, ReadHost host) {
        this.environment = environment;
        this.state = state;
        this.host = host;
    }

    boolean canStart(int queryCount) {
        long minQueryCount = environment.getSetting(Setting.READ_AHEAD_MIN_QUERIES);
        return minQueryCount > 0
                && queryCount >= minQueryCount
                && runningCount < MAX_RUNNING_COUNT
                && !host.isPrimary();
    }

    /** Reads the rows of {@code reads}, and then runs {@code onLoaded}. The last of {@code reads} frees them. */
    void start(List<PendingRead> reads, Consumer<List<PendingRead>> onLoaded) {
        List<String> claimKeys = new ArrayList<>();
        List<String> payoutKeys = new ArrayList<>();
        for (PendingRead read : reads) {
            if (read.query.getKind() == ReadQuery.Kind.CLAIM) {
                claimKeys.add(read.query.getIdempotencyKey());
            } else if (read.query.getKind() == ReadQuery.Kind.PAYOUT) {
                payoutKeys.add(read.query.getIdempotencyKey());
            }
        }
        runningCount++;
        state.readAhead(environment.loop(), claimKeys, payoutKeys, releaseRows -> {
            runningCount--;
            reads.getLast().releaseRows = releaseRows;
            onLoaded.accept(reads);
        });
    }
}
