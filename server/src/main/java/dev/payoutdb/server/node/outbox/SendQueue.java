package dev.payoutdb.server.node.outbox;

import com.google.common.collect.Iterables;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.commit.UnappliedPayout;
import dev.payoutdb.server.node.state.IndexEntry;
import dev.payoutdb.server.node.state.PayoutRules;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the members of the next batch. New payouts wait in memory, and everything else is read from the pending
 * index, so that a backlog needs no memory and does not delay new payouts.
 */
final class SendQueue implements StateListener {
    private static final int MAX_FRESH_ENTRIES = 50_000;
    private static final int MAX_SCANNED_ENTRIES = 5_000;
    private static final int REFUSAL_SCAN_LIMIT = 100;
    static final int MAX_BATCH_BYTES = 1 << 20;
    private static final long NO_BACKLOG = Long.MAX_VALUE;
    private static final int READ_AHEAD_BATCHES = 2;

    private final ShardState state;
    private final RetainedRows rows;
    private final Deque<IndexEntry> fresh = new ArrayDeque<>();

    private final Deque<UnappliedPayout> unapplied = new ArrayDeque<>();

    /** The members of batches that are appended and not yet applied. */
    private final Set<String> reservedKeys = new HashSet<>();

    /** The next entries of the backlog, whose rows are read ahead. */
    private final Deque<IndexEntry> scanned = new ArrayDeque<>();

    /** Every sendable payout is in {@link #fresh} or {@link #scanned}, is reserved, or has a commit position after this one. */
    private long backlogPosition;

    private int batchBytes;

    /** The last commit position of {@link #fresh} that was read ahead. */
    private long freshReadPosition;

    SendQueue(ShardState state, RetainedRows rows) {
        this.state = state;
        this.rows = rows;
    }

    @Override
    public void onPayoutChanged(StoredPayoutOrBuilder payout, long position) {
        if (!PayoutRules.isSendable(payout)) {
            return;
        }
        if (payout.getCommitPosition() != position) {
            addToBacklog(payout.getCommitPosition());
            return;
        }
        fresh.add(new IndexEntry(position, payout.getEvidence().getIdempotencyKey()));
        if (fresh.size() > MAX_FRESH_ENTRIES) {
            addToBacklog(fresh.removeFirst().position());
        }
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
        unapplied.addAll(payouts);
        appendBatches.run();
        unapplied.clear();
    }

    boolean isEmpty() {
        return unapplied.isEmpty() && fresh.isEmpty() && !hasBacklog();
    }

    private boolean hasBacklog() {
        return !scanned.isEmpty() || backlogPosition != NO_BACKLOG;
    }

    /** Reserves up to {@code limit} sendable payouts. New ones and the backlog each get half if both need it. */
    List<String> reserve(int limit) {
        List<String> keys = new ArrayList<>();
        batchBytes = 0;
        if (hasBacklog()) {
            reserveFresh(keys, (limit + 1) / 2, MAX_BATCH_BYTES / 2);
        }
        int backlogStartIndex = keys.size();
        reserveBacklog(keys, limit);
        int backlogCount = keys.size() - backlogStartIndex;
        reserveFresh(keys, limit, MAX_BATCH_BYTES);
        readAhead(keys.size() - backlogCount, backlogCount);
        return keys;
    }

    /**
     * Reserves up to {@code limit} of the payouts that were refused least often. A recovering circuit breaker opens again at one
     * rejection, so payouts that the bank never accepts would stop all those behind them.
     */
    List<String> reserveLeastRefused(int limit) {
        List<String> leastRefused = new ArrayList<>();
        int minRefusalCount = Integer.MAX_VALUE;
        boolean hasSeenRefusal = false;
        List<IndexEntry> entries = state.scanPending(0, limit);
        for (int scannedCount = 0; !entries.isEmpty() && scannedCount < MAX_SCANNED_ENTRIES; ) {
            for (IndexEntry entry : entries) {
                StoredPayoutOrBuilder payout = state.getPayoutView(entry.idempotencyKey());
                if (!PayoutRules.isSendable(payout) || reservedKeys.contains(entry.idempotencyKey())) {
                    continue;
                }
                hasSeenRefusal |= payout.getRefusalCount() > 0;
                if (payout.getRefusalCount() < minRefusalCount) {
                    minRefusalCount = payout.getRefusalCount();
                    leastRefused.clear();
                }
                if (payout.getRefusalCount() == minRefusalCount && leastRefused.size() < limit) {
                    leastRefused.add(entry.idempotencyKey());
                }
            }
            scannedCount += entries.size();
            entries = minRefusalCount == 0 && leastRefused.size() == limit
                    ? List.of()
                    : state.scanPending(entries.getLast().position(), Math.max(limit, REFUSAL_SCAN_LIMIT));
        }
        if (!hasSeenRefusal) {
            return reserve(limit);
        }
        List<String> keys = new ArrayList<>();
        batchBytes = 0;
        reserveFresh(keys, minRefusalCount == 0 ? 0 : limit, MAX_BATCH_BYTES);
        for (int index = 0; index < leastRefused.size() && keys.size() < limit && !isBatchFull(); index++) {
            reserveIfSendable(keys, leastRefused.get(index));
        }
        return keys;
    }

    /** Loads the members of the next batches, assuming that each takes {@code freshCount} and {@code backlogCount}. */
    private void readAhead(int freshCount, int backlogCount) {
        List<String> keys = new ArrayList<>();
        for (IndexEntry entry : Iterables.limit(fresh, READ_AHEAD_BATCHES * freshCount)) {
            if (entry.position() > freshReadPosition) {
                freshReadPosition = entry.position();
                keys.add(entry.idempotencyKey());
            }
        }
        int missingCount = READ_AHEAD_BATCHES * backlogCount - scanned.size();
        if (missingCount > 0 && backlogPosition != NO_BACKLOG) {
            scanBacklog(missingCount).forEach(entry -> keys.add(entry.idempotencyKey()));
        }
        rows.loadPayouts(keys);
    }

    private List<IndexEntry> scanBacklog(int limit) {
        List<IndexEntry> entries = state.scanPending(backlogPosition, limit);
        backlogPosition = entries.isEmpty() ? NO_BACKLOG : entries.getLast().position();
        scanned.addAll(entries);
        return entries;
    }

    private boolean isBatchFull() {
        return batchBytes >= MAX_BATCH_BYTES;
    }

    private void reserveFresh(List<String> keys, int limit, int maxBytes) {
        while (keys.size() < limit && batchBytes < maxBytes && !fresh.isEmpty()) {
            reserveIfSendable(keys, fresh.removeFirst().idempotencyKey());
        }
        while (keys.size() < limit && batchBytes < maxBytes && !unapplied.isEmpty()) {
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
        if (PayoutRules.isSendable(payout) && reservedKeys.add(key)) {
            batchBytes += payout.getBody().size();
            keys.add(key);
        }
    }

    /** Makes the reserved {@code key} the next payout. One that is not applied yet joins the queue when it is. */
    void cancelReservation(String key) {
        reservedKeys.remove(key);
        StoredPayoutOrBuilder payout = state.findPayoutView(key);
        if (payout != null) {
            fresh.addFirst(new IndexEntry(payout.getCommitPosition(), key));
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
