package dev.payoutdb.server.node.admin;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.lifecycle.PayoutEvent;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayRunSweep;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ReadAhead;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Cancels pay runs. One record stops the run, and a sweep then updates its rows, so that every node shows them as
 * cancelled. If a failover interrupts the sweep, the run stays stopped, and the client's retry completes it.
 */
final class PayRunCanceller {
    private static final int KEYS_PER_RECORD = 1_000;
    private static final int MAX_UNAPPLIED_RECORDS = 8;

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final ShardState state;
    private final DerivedKeyAdopter adopter;

    /** The requests that wait for each running sweep. */
    private final Map<String, List<Runnable>> waitersByPayRun = new HashMap<>();

    private final Deque<Long> recordPositions = new ArrayDeque<>();

    PayRunCanceller(ShardContext context, Scope scope, CommitLog commitLog) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        state = context.getState();
        adopter = new DerivedKeyAdopter(context, scope, commitLog);
    }

    void cancelPayRun(String payRunId, Attribution requester, Runnable onSwept) {
        List<Runnable> waiters = waitersByPayRun.computeIfAbsent(payRunId, _ -> new ArrayList<>());
        waiters.add(onSwept);
        StoredPayRun run = state.getPayRuns().findPayRun(payRunId);
        if (run == null || !run.getCancelledBy().equals(requester)) {
            commitLog.append(LogRecord.newBuilder()
                    .setOperatorAction(OperatorAction.newBuilder()
                            .setAttribution(requester)
                            .setCancelPayRunId(payRunId)));
        }
        if (waiters.size() == 1) {
            adopter.adoptPayouts(payRunId, () -> scheduleSweep(payRunId, 0));
        }
    }

    private void scheduleSweep(String payRunId, long afterPosition) {
        scope.schedule(0, () -> sweepPage(payRunId, afterPosition));
    }

    private void sweepPage(String payRunId, long afterPosition) {
        List<IndexEntry> entries = hasSweepablePayout(payRunId)
                ? state.getPayRuns().scanPayouts(payRunId, afterPosition, KEYS_PER_RECORD)
                : List.of();
        if (entries.isEmpty()) {
            List<Runnable> waiters = requireNonNull(waitersByPayRun.remove(payRunId));
            commitLog.awaitAllApplied(() -> waiters.forEach(Runnable::run));
            return;
        }
        List<String> keys = entries.stream().map(IndexEntry::idempotencyKey).toList();
        ReadAhead.runWithPayouts(context.environment().loop(), state, keys, scope.guard(() -> {
            appendSweep(keys);
            commitLog.awaitApplied(
                    recordPositions.size() > MAX_UNAPPLIED_RECORDS ? recordPositions.removeFirst() : 0,
                    () -> scheduleSweep(payRunId, entries.getLast().position()));
        }));
    }

    private boolean hasSweepablePayout(String payRunId) {
        return requireNonNull(state.getPayRuns().findPayRun(payRunId)).getOwedTotalsList().stream()
                .anyMatch(
                        total -> total.getState() == PayoutState.PENDING || total.getState() == PayoutState.CANCELLED);
    }

    private void appendSweep(List<String> keys) {
        PayoutEvent cancellation = new PayoutEvent.PayRunCancelled(Attribution.getDefaultInstance(), false);
        List<String> sweptKeys = keys.stream()
                .filter(key -> PayoutLifecycle.from(state.getPayoutView(key)).isChangedBy(cancellation))
                .toList();
        if (!sweptKeys.isEmpty()) {
            recordPositions.add(commitLog.append(LogRecord.newBuilder()
                    .setPayRunSweep(PayRunSweep.newBuilder().addAllIdempotencyKeys(sweptKeys))));
        }
    }
}
