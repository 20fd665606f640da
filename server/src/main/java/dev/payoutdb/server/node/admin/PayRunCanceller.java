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

    /** All sweeps together read one page at a time, and wait while their records have this many keys that are not applied. */
    private static final int MAX_UNAPPLIED_KEYS = 8 * KEYS_PER_RECORD;

    private record Page(String payRunId, long afterPosition) {}

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final ShardState state;
    private final DerivedKeyAdopter adopter;

    /** The requests that wait for each running sweep. */
    private final Map<String, List<Runnable>> waitersByPayRun = new HashMap<>();

    /** The next page of each running sweep. */
    private final Deque<Page> pages = new ArrayDeque<>();

    private boolean isSweeping;
    private int unappliedKeyCount;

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
            adopter.adoptPayouts(payRunId, () -> {
                pages.add(new Page(payRunId, 0));
                scheduleSweep();
            });
        }
    }

    private void scheduleSweep() {
        if (!isSweeping && !pages.isEmpty() && unappliedKeyCount < MAX_UNAPPLIED_KEYS) {
            isSweeping = true;
            scope.schedule(0, () -> sweepPage(pages.removeFirst()));
        }
    }

    private void sweepPage(Page page) {
        String payRunId = page.payRunId();
        // One further entry shows whether another page follows, so that a small run does not wait for a second turn.
        List<IndexEntry> entries = hasSweepablePayout(payRunId)
                ? state.getPayRuns().scanPayouts(payRunId, page.afterPosition(), KEYS_PER_RECORD + 1)
                : List.of();
        List<String> keys = entries.stream()
                .limit(KEYS_PER_RECORD)
                .map(IndexEntry::idempotencyKey)
                .toList();
        ReadAhead.runWithPayouts(context.environment().loop(), state, keys, scope.guard(() -> {
            appendSweep(keys);
            if (entries.size() > KEYS_PER_RECORD) {
                pages.add(new Page(payRunId, entries.get(KEYS_PER_RECORD - 1).position()));
            } else {
                List<Runnable> waiters = requireNonNull(waitersByPayRun.remove(payRunId));
                commitLog.awaitAllApplied(() -> waiters.forEach(Runnable::run));
            }
            finishPage();
        }));
    }

    private void finishPage() {
        isSweeping = false;
        scheduleSweep();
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
            unappliedKeyCount += sweptKeys.size();
            long position = commitLog.append(LogRecord.newBuilder()
                    .setPayRunSweep(PayRunSweep.newBuilder().addAllIdempotencyKeys(sweptKeys)));
            commitLog.awaitApplied(position, () -> {
                unappliedKeyCount -= sweptKeys.size();
                scheduleSweep();
            });
        }
    }
}
