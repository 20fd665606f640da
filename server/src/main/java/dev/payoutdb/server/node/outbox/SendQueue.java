package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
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
    static final int MAX_BATCH_BYTES = 1 << 20;
    private static final long NO_BACKLOG = Long.MAX_VALUE;

    private final ShardState state;
    private final Deque<IndexEntry> fresh = new ArrayDeque<>();

    /** The members of batches that are appended and not yet applied. */
    private final Set<String> reservedKeys = new HashSet<>();

    /** Every sendable payout is in {@link #fresh}, is reserved, or has a commit position after this one. */
    private long backlogPosition;

    private int batchBytes;

    SendQueue(ShardState state) {
        this.state = state;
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
    }

    boolean isEmpty() {
        return fresh.isEmpty() && backlogPosition == NO_BACKLOG;
    }

    /** Reserves up to {@code limit} sendable payouts. New ones and the backlog each get half if both need it. */
    List<String> reserve(int limit) {
        List<String> keys = new ArrayList<>();
        batchBytes = 0;
        if (backlogPosition != NO_BACKLOG) {
            reserveFresh(keys, (limit + 1) / 2, MAX_BATCH_BYTES / 2);
        }
        reserveBacklog(keys, limit);
        reserveFresh(keys, limit, MAX_BATCH_BYTES);
        return keys;
    }

    private boolean isBatchFull() {
        return batchBytes >= MAX_BATCH_BYTES;
    }

    private void reserveFresh(List<String> keys, int limit, int maxBytes) {
        while (keys.size() < limit && batchBytes < maxBytes && !fresh.isEmpty()) {
            reserveIfSendable(keys, fresh.removeFirst().idempotencyKey());
        }
    }

    private void reserveBacklog(List<String> keys, int limit) {
        int scannedCount = 0;
        while (keys.size() < limit
                && backlogPosition != NO_BACKLOG
                && scannedCount < MAX_SCANNED_ENTRIES
                && !isBatchFull()) {
            List<IndexEntry> entries = state.scanPending(backlogPosition, limit - keys.size());
            backlogPosition = entries.isEmpty() ? NO_BACKLOG : backlogPosition;
            for (int index = 0; index < entries.size() && !isBatchFull(); index++) {
                backlogPosition = entries.get(index).position();
                reserveIfSendable(keys, entries.get(index).idempotencyKey());
            }
            scannedCount += entries.size();
        }
    }

    private void reserveIfSendable(List<String> keys, String key) {
        StoredPayoutOrBuilder payout = state.getPayoutView(key);
        if (PayoutRules.isSendable(payout) && reservedKeys.add(key)) {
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
