package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.node.state.ReadAhead;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Finds the small runs in the backlog that a new primary has inherited or an outage has left, newest first, so that they need not wait for the older payouts.
 * It begins after the first batches, so a failover does not wait for it.
 */
final class BacklogPoller {
    private static final long START_DELAY_MS = 250;
    private static final long STEP_INTERVAL_MS = 10;
    private static final int POSITIONS_PER_STEP = 2_000;

    private final EventLoop loop;
    private final Scope scope;
    private final ShardState state;
    private final FairQueue queue;
    private final LongSupplier backlogPosition;

    /** Counts the starts, because each one ends the previous poll. */
    private int startCount;

    /** @param backlogPosition the position up to which the oldest payouts have been taken */
    BacklogPoller(EventLoop loop, Scope scope, ShardState state, FairQueue queue, LongSupplier backlogPosition) {
        this.loop = loop;
        this.scope = scope;
        this.state = state;
        this.queue = queue;
        this.backlogPosition = backlogPosition;
    }

    void start(long lastPosition) {
        int pollNumber = ++startCount;
        scope.schedule(START_DELAY_MS, () -> {
            if (backlogPosition.getAsLong() < lastPosition
                    && !state.getPayRuns().scanPayRunIds("", "", 1).isEmpty()) {
                pollRange(pollNumber, lastPosition);
            }
        });
    }

    private void pollRange(int pollNumber, long lastPosition) {
        if (pollNumber != startCount || lastPosition <= backlogPosition.getAsLong() || queue.isFull()) {
            return;
        }
        long afterPosition = Math.max(0, lastPosition - POSITIONS_PER_STEP);
        List<IndexEntry> entries = scanRange(afterPosition, lastPosition);
        ReadAhead.runWithPayouts(
                loop, state, entries.stream().map(IndexEntry::idempotencyKey).toList(), scope.guard(() -> {
                    offerSmallRuns(entries);
                    scope.schedule(STEP_INTERVAL_MS, () -> pollRange(pollNumber, afterPosition));
                }));
    }

    private void offerSmallRuns(List<IndexEntry> entries) {
        Map<String, Boolean> isSmallByRun = new HashMap<>();
        for (IndexEntry entry : entries.reversed()) {
            String payRunId =
                    state.getPayoutView(entry.idempotencyKey()).getEvidence().getPayRunId();
            if (isSmallByRun.computeIfAbsent(payRunId, this::isSmall)) {
                queue.offerOldPayout(entry, payRunId);
            }
        }
    }

    private boolean isSmall(String payRunId) {
        StoredPayRun run = state.getPayRuns().findPayRun(payRunId);
        return run != null && run.getPayoutCount() <= FairQueue.TURN_SIZE;
    }

    private List<IndexEntry> scanRange(long afterPosition, long lastPosition) {
        List<IndexEntry> entries = new ArrayList<>();
        for (long position = afterPosition; position < lastPosition; ) {
            List<IndexEntry> page = state.scanPending(position, (int) (lastPosition - position));
            page.stream().filter(entry -> entry.position() <= lastPosition).forEach(entries::add);
            position = page.isEmpty() ? lastPosition : page.getLast().position();
        }
        return entries;
    }
}
