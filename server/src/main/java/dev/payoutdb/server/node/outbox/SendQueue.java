package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.Isolation;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.node.commit.UnappliedPayout;
import dev.payoutdb.server.node.state.RowListener;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/**
 * Chooses the members of the next batch. New payouts wait in a {@link FairQueue}, and everything else is read from the pending
 * index, oldest first, so that a backlog needs no memory and does not delay new payouts. The payouts of rejected requests have their
 * own queue and their own batches.
 */
final class SendQueue implements RowListener {
    private static final int MAX_FRESH_ENTRIES = 50_000;
    private static final int MAX_SCANNED_ENTRIES = 5_000;
    static final int MAX_BATCH_BYTES = 1 << 20;
    private static final long NO_BACKLOG = Long.MAX_VALUE;
    private static final int READ_AHEAD_BATCHES = 2;
    /** A run that newer ones have overtaken for this many batches joins the backlog. */
    private static final int MAX_OVERTAKING_BATCHES = 32;

    private final ShardState state;
    private final RetainedRows rows;
    private final SendGate gate;
    private final FairQueue fresh = new FairQueue(MAX_FRESH_ENTRIES, this::addToBacklog);

    /** Payouts of the backlog that may overtake its oldest: those that became sendable after their commit, and those of an earlier epoch. */
    private final FairQueue overtaking = new FairQueue(MAX_FRESH_ENTRIES, _ -> {});

    private final BacklogPoller poller;
    private final Deque<String> confirmedReplacements = new ArrayDeque<>();

    private final IsolationQueue isolated = new IsolationQueue();
    private final BackoffQueue backoffs = new BackoffQueue();
    private final LongSupplier wallClockMs;
    private final Deque<UnappliedPayout> unapplied = new ArrayDeque<>();

    /** The members of batches that are appended and not yet applied. */
    private final Set<String> reservedKeys = new HashSet<>();

    /** The next entries of the backlog, whose rows are read ahead. */
    private final Deque<IndexEntry> scanned = new ArrayDeque<>();

    /** Every sendable payout that is not held is in {@link #fresh} or {@link #scanned}, is reserved, or has a commit position after this one. */
    private long backlogPosition;

    /** No wage with a payout up to this commit position is reserved. The queue forgets those, and finds them in the index once they are released. */
    private long heldPosition;

    private long heldScanPosition;
    private long seenReleaseCount;
    private int batchBytes;

    private int overtakingBatchCount;

    /** Whether the backlog may have small runs that neither queue knows. */
    private boolean needsPoll = true;

    /** The pending index has no entry at or before this position. */
    private long settledPosition;

    SendQueue(ShardState state, EventLoop loop, Scope scope, SendGate gate, LongSupplier wallClockMs) {
        poller = new BacklogPoller(loop, scope, state, overtaking, () -> backlogPosition);
        this.gate = gate;
        this.wallClockMs = wallClockMs;
        this.state = state;
        rows = new RetainedRows(loop, scope, state);
    }

    @Override
    public void onPayoutChanged(StoredPayoutOrBuilder payout, long position) {
        if (!PayoutRules.isSendable(payout) || state.isHeld(payout)) {
            return;
        }
        settledPosition = Math.min(settledPosition, payout.getCommitPosition() - 1);
        if (payout.hasIsolation()) {
            addIsolated(payout);
            return;
        }
        PayoutEvidence evidence = payout.getEvidence();
        IndexEntry entry = new IndexEntry(payout.getCommitPosition(), evidence.getIdempotencyKey());
        if (entry.position() == position) {
            fresh.addPayout(entry, evidence.getPayRunId());
            return;
        }
        addToBacklog(entry.position());
        if (!evidence.getPayRunId().isEmpty()) {
            // Dated runs fall due together. Any other is due at once, and must not queue among them.
            (evidence.getHold().getReleaseAtMs() != 0 ? overtaking : fresh).addPayout(entry, evidence.getPayRunId());
        }
    }

    /** Returns when the first payout of the pending index became due. */
    OptionalLong findOldestDueTimeMs() {
        List<IndexEntry> oldest = state.scanPending(settledPosition, 1);
        if (oldest.isEmpty()) {
            settledPosition = state.getApplied().getPosition();
            return OptionalLong.empty();
        }
        settledPosition = oldest.getFirst().position() - 1;
        return OptionalLong.of(
                state.getDueTimeMs(state.getPayoutView(oldest.getFirst().idempotencyKey())));
    }

    private void addIsolated(StoredPayoutOrBuilder payout) {
        if (!backoffs.holdPayout(payout, wallClockMs.getAsLong())) {
            isolated.addPayout(payout);
        }
    }

    /** Makes the rejected payouts whose backoff has ended available to {@link #reserveIsolated}. */
    void releaseDuePayouts() {
        long nowMs = wallClockMs.getAsLong();
        backoffs.takeRescanPosition(nowMs).ifPresent(this::addToBacklog);
        backoffs.takeDueKeys(nowMs).stream()
                .map(state::getPayoutView)
                .filter(PayoutRules::isSendable)
                .forEach(this::addIsolated);
    }

    /** {@code releaseCount} grows whenever the gate may permit a payout after {@code position} that it has refused. */
    void setHeldPosition(long position, long releaseCount) {
        if (position < heldPosition || releaseCount != seenReleaseCount) {
            addToBacklog(position + 1);
            needsPoll = true;
        }
        heldPosition = position;
        seenReleaseCount = releaseCount;
    }

    void endBackoffs() {
        backoffs.endBackoffs(wallClockMs.getAsLong());
    }

    private void addToBacklog(long commitPosition) {
        backlogPosition = Math.min(backlogPosition, commitPosition - 1);
        if (!scanned.isEmpty() && commitPosition <= scanned.getLast().position()) {
            // A payout that returns to the outbox goes before the newer ones.
            backlogPosition = Math.min(backlogPosition, scanned.getFirst().position() - 1);
            scanned.clear();
        }
    }

    /** Offers {@code payouts} to the batches that {@code appendBatches} reserves. Applying a batch admits only the sendable ones. */
    void offerUnapplied(List<UnappliedPayout> payouts, Runnable appendBatches) {
        // A replacement passes the gate once it is applied.
        payouts.stream().filter(payout -> !payout.isReplacement()).forEach(unapplied::add);
        appendBatches.run();
        unapplied.clear();
    }

    /** Makes the replacements {@code keys} the next payouts, so that their confirmation does not expire behind others. */
    void addConfirmedReplacements(List<String> keys) {
        keys.reversed().forEach(confirmedReplacements::addFirst);
    }

    boolean hasIsolatedPayouts() {
        return !isolated.isEmpty();
    }

    /** Returns whether {@link #reserve} has nothing to examine. */
    boolean isEmpty() {
        return (unapplied.isEmpty() || heldPosition > 0)
                && fresh.isEmpty()
                && confirmedReplacements.isEmpty()
                && !hasBacklog();
    }

    private boolean hasBacklog() {
        return !scanned.isEmpty() || backlogPosition != NO_BACKLOG;
    }

    /** Reserves up to {@code limit} sendable payouts. New ones and the backlog each get half if both need it, and the backlog gives half of its part to {@link #overtaking}. */
    List<String> reserve(int limit) {
        List<String> keys = new ArrayList<>();
        batchBytes = 0;
        if (hasBacklog()) {
            reserveFresh(keys, (limit + 1) / 2, MAX_BATCH_BYTES / 2);
        }
        int freshCount = keys.size();
        reserveOvertaking(keys, (keys.size() + limit + 1) / 2);
        int backlogStartIndex = keys.size();
        reserveBacklog(keys, limit);
        int backlogCount = keys.size() - backlogStartIndex;
        reserveFresh(keys, limit, MAX_BATCH_BYTES);
        int overtakingCount = backlogStartIndex - freshCount;
        readAhead(keys.size() - backlogCount - overtakingCount, overtakingCount, backlogCount);
        preventStarvation();
        if (needsPoll) {
            needsPoll = false;
            poller.start(state.getApplied().getPosition());
        }
        return keys;
    }

    private void reserveOvertaking(List<String> keys, int limit) {
        if (!hasBacklog()) {
            overtaking.clear();
        }
        for (int count = 0;
                count < MAX_SCANNED_ENTRIES && keys.size() < limit && !overtaking.isEmpty() && !isBatchFull();
                count++) {
            reserveIfSendable(keys, overtaking.takeKey());
        }
    }

    private void preventStarvation() {
        overtakingBatchCount = fresh.hasSeveralRuns() ? overtakingBatchCount + 1 : 0;
        if (overtakingBatchCount == MAX_OVERTAKING_BATCHES) {
            overtakingBatchCount = 0;
            addToBacklog(fresh.findOldestPosition());
        }
    }

    /** Reserves up to {@code limit} of the payouts that only the held position stops. Each call continues the last one's scan. */
    List<String> reserveHeld(int limit) {
        List<String> keys = new ArrayList<>();
        batchBytes = 0;
        for (IndexEntry entry : state.scanPending(Math.max(heldScanPosition, settledPosition), limit)) {
            if (entry.position() > heldPosition || isBatchFull()) {
                break;
            }
            heldScanPosition = entry.position();
            StoredPayoutOrBuilder payout = state.getPayoutView(entry.idempotencyKey());
            if (!payout.hasIsolation()) {
                reservePayout(keys, entry.idempotencyKey(), payout, 0);
            }
        }
        return keys;
    }

    /** Makes {@link #reserveHeld} begin with the oldest payout. */
    void restartHeldScan() {
        heldScanPosition = 0;
    }

    /** Reserves {@code keys}, which an unapplied record makes sendable. */
    void reserveKeys(List<String> keys) {
        reservedKeys.addAll(keys);
    }

    /** Reserves up to {@code limit} payouts of rejected requests, and no more than {@code getMaxBatchSize} gives for any of them. */
    List<String> reserveIsolated(int limit, ToIntFunction<Isolation> getMaxBatchSize) {
        isolated.takeRescanPosition().ifPresent(this::addToBacklog);
        List<String> keys = new ArrayList<>();
        batchBytes = 0;
        int maxSize = limit;
        NavigableSet<IsolationQueue.Entry> candidates = isolated.selectCandidates();
        for (int count = 0; count < MAX_SCANNED_ENTRIES && !candidates.isEmpty() && !isBatchFull(); count++) {
            StoredPayoutOrBuilder payout =
                    state.getPayoutView(candidates.first().idempotencyKey());
            if (candidates.first().refusalCount() != payout.getRefusalCount()) {
                // The entry is from before the payout's last attempt.
                candidates.removeFirst();
                continue;
            }
            maxSize = Math.min(maxSize, getMaxBatchSize.applyAsInt(payout.getIsolation()));
            if (keys.size() >= maxSize) {
                break;
            }
            reservePayout(keys, candidates.removeFirst().idempotencyKey(), payout, heldPosition);
        }
        return keys;
    }

    /** Loads the members of the next batches, assuming that each takes these counts. */
    private void readAhead(int freshCount, int overtakingCount, int backlogCount) {
        List<String> keys = new ArrayList<>();
        fresh.collectUnreadKeys(READ_AHEAD_BATCHES * freshCount, keys);
        overtaking.collectUnreadKeys(READ_AHEAD_BATCHES * overtakingCount, keys);
        int missingCount = READ_AHEAD_BATCHES * backlogCount - scanned.size();
        if (missingCount > 0 && backlogPosition != NO_BACKLOG) {
            scanBacklog(missingCount).forEach(entry -> keys.add(entry.idempotencyKey()));
        }
        rows.loadPayouts(keys);
    }

    private List<IndexEntry> scanBacklog(int limit) {
        List<IndexEntry> entries = state.scanPending(Math.max(backlogPosition, heldPosition), limit);
        backlogPosition = entries.isEmpty() ? NO_BACKLOG : entries.getLast().position();
        scanned.addAll(entries);
        return entries;
    }

    private boolean isBatchFull() {
        return batchBytes >= MAX_BATCH_BYTES;
    }

    private void reserveFresh(List<String> keys, int limit, int maxBytes) {
        while (keys.size() < limit && batchBytes < maxBytes && !confirmedReplacements.isEmpty()) {
            reserveIfSendable(keys, confirmedReplacements.removeFirst());
        }
        while (keys.size() < limit && batchBytes < maxBytes && !fresh.isEmpty()) {
            reserveIfSendable(keys, fresh.takeKey());
        }
        while (keys.size() < limit && batchBytes < maxBytes && !unapplied.isEmpty() && heldPosition == 0) {
            UnappliedPayout payout = unapplied.removeFirst();
            reservedKeys.add(payout.idempotencyKey());
            batchBytes += payout.bodyBytes();
            keys.add(payout.idempotencyKey());
        }
    }

    private void reserveBacklog(List<String> keys, int limit) {
        int scannedCount = 0;
        while (keys.size() < limit && hasBacklog() && scannedCount < MAX_SCANNED_ENTRIES && !isBatchFull()) {
            if (scanned.isEmpty()) {
                scannedCount += scanBacklog(limit - keys.size()).size();
            } else {
                reserveIfSendable(keys, scanned.removeFirst().idempotencyKey());
            }
        }
    }

    private void reserveIfSendable(List<String> keys, String key) {
        StoredPayoutOrBuilder payout = state.getPayoutView(key);
        if (payout.hasIsolation() && PayoutRules.isSendable(payout)) {
            addIsolated(payout);
        } else {
            reservePayout(keys, key, payout, heldPosition);
        }
    }

    private void reservePayout(List<String> keys, String key, StoredPayoutOrBuilder payout, long maxHeldPosition) {
        if (PayoutRules.isSendable(payout) && gate.takePermit(payout, maxHeldPosition) && reservedKeys.add(key)) {
            batchBytes += payout.getBody().size();
            keys.add(key);
        }
    }

    /**
     * Ends the reservation of a batch that has been applied.
     *
     * @param admittedCount how many of {@code keys} became its members
     */
    void release(List<String> keys, int admittedCount) {
        keys.forEach(reservedKeys::remove);
        if (admittedCount < keys.size()) {
            keys.forEach(key -> addToBacklog(state.getPayoutView(key).getCommitPosition()));
        }
    }
}
