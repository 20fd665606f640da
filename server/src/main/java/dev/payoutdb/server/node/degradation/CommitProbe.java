package dev.payoutdb.server.node.degradation;

import dev.payoutdb.core.proto.WitnessQuery;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Measures how long a heartbeat would take if this follower were the primary: it fsyncs its own log, and queries the
 * witnesses, which answer after their fsync. Their answers also have the primary's heartbeat statistics.
 */
final class CommitProbe {
    private static final long TIMEOUT_MS = 1_000;
    private static final int SAMPLE_COUNT = 5;

    private final ShardContext context;
    private final Scope scope;
    private final Deque<Long> durationsMs = new ArrayDeque<>();
    private List<WitnessStatus> statuses = List.of();

    CommitProbe(ShardContext context, Scope scope) {
        this.context = context;
        this.scope = scope;
    }

    /** Runs one round, which was due at {@code dueAtMs}, and then {@code onComplete}. A stuck disk never completes it. */
    void startRound(String witnessGroup, long dueAtMs, Runnable onComplete) {
        Round round = new Round(dueAtMs, onComplete);
        WitnessQuery query = WitnessQuery.newBuilder()
                .setWitnessGroup(context.resolveWitnessGroup(witnessGroup))
                .setProbe(true)
                .build();
        for (String witness : context.getWitnesses(witnessGroup)) {
            scope.request(
                    witness,
                    context.createMessage().setWitnessQuery(query),
                    TIMEOUT_MS,
                    reply -> round.recordStatus(reply.getWitnessStatus()),
                    round::recordTimeout);
        }
        context.forceSync(scope.guard(round::recordSync));
    }

    /** Returns the median duration of the last rounds, of which there must be one. */
    long getDurationMs() {
        return durationsMs.stream().sorted().toList().get(durationsMs.size() / 2);
    }

    /** Returns the first two answers of the last round, or none if it had fewer. */
    List<WitnessStatus> getStatuses() {
        return statuses;
    }

    private final class Round {
        private final long dueAtMs;
        private final Runnable onComplete;
        private final List<WitnessStatus> answers = new ArrayList<>();
        private boolean synced;
        private boolean timedOut;
        private boolean completed;

        Round(long dueAtMs, Runnable onComplete) {
            this.dueAtMs = dueAtMs;
            this.onComplete = onComplete;
        }

        void recordStatus(WitnessStatus status) {
            answers.add(status);
            completeIfDone();
        }

        void recordTimeout() {
            timedOut = true;
            completeIfDone();
        }

        void recordSync() {
            synced = true;
            completeIfDone();
        }

        private void completeIfDone() {
            if (completed || !synced || (answers.size() < 2 && !timedOut)) {
                return;
            }
            completed = true;
            statuses = answers.size() < 2 ? List.of() : List.copyOf(answers.subList(0, 2));
            durationsMs.addLast(context.getMonotonicMs() - dueAtMs);
            if (durationsMs.size() > SAMPLE_COUNT) {
                durationsMs.removeFirst();
            }
            onComplete.run();
        }
    }
}
