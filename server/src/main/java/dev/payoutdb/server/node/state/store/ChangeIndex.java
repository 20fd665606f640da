package dev.payoutdb.server.node.state.store;

import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes of payouts, in log order. A change index is a record's position, followed by the number of the change within
 * that record, so it is the same on every node. Number 0 is a payout's creation, which the position index already has.
 */
public final class ChangeIndex {
    private static final int ORDINAL_BITS = 20;
    private static final long MAX_ORDINAL = (1L << ORDINAL_BITS) - 1;

    private final PositionIndex creations;
    private final PositionIndex updates;
    private long lastIndex;

    public ChangeIndex(PositionIndex creations, PositionIndex updates) {
        this.creations = creations;
        this.updates = updates;
    }

    public WriteBackTable getTable() {
        return updates;
    }

    /** Returns the index after which only changes of later records than {@code position} follow. */
    public static long getEndIndex(long position) {
        return position << ORDINAL_BITS | MAX_ORDINAL;
    }

    /** Returns the position of the record that caused {@code entry}. */
    public static long getPosition(IndexEntry entry) {
        return entry.position() >> ORDINAL_BITS;
    }

    /** Adds a change of the payout whose key in UTF-8 is {@code idempotencyKey}. */
    public void recordUpdate(byte[] idempotencyKey, long position) {
        lastIndex = Math.max(lastIndex, position << ORDINAL_BITS) + 1;
        checkState(lastIndex <= getEndIndex(position), "The record at position=%s changes too many payouts", position);
        updates.append(lastIndex, idempotencyKey);
    }

    /** Returns whether {@code entry} is a change of {@code payout} that no later entry supersedes. */
    public static boolean isCurrent(IndexEntry entry, StoredPayoutOrBuilder payout) {
        long position = getPosition(entry);
        boolean isRecoveredBody = (entry.position() & MAX_ORDINAL) == 0 && position != payout.getCommitPosition();
        return !isRecoveredBody && position >= payout.getChangePosition();
    }

    /** Returns the next changes through {@code endIndex}, without the payouts' creations: fewer than {@code limit} only at the end. */
    public List<IndexEntry> scanUpdates(long afterIndex, long endIndex, int limit) {
        List<IndexEntry> entries = new ArrayList<>();
        // A scan reads a few pages, and the pages of a quiet shard have few entries.
        while (entries.size() < limit) {
            List<IndexEntry> next = updates.scan(
                    entries.isEmpty() ? afterIndex : entries.getLast().position(), endIndex, limit - entries.size());
            if (next.isEmpty()) {
                break;
            }
            entries.addAll(next);
        }
        return entries;
    }

    /** Returns the next entries, under their change indexes: at most {@code limit}, and none only at the end. */
    public List<IndexEntry> scanChanges(long afterIndex, int limit) {
        List<IndexEntry> created = creations.scan(afterIndex >> ORDINAL_BITS, Long.MAX_VALUE, limit).stream()
                .map(entry -> new IndexEntry(entry.position() << ORDINAL_BITS, entry.idempotencyKey()))
                .toList();
        return IndexEntry.mergePages(
                List.of(created, updates.scan(afterIndex, Long.MAX_VALUE, limit)), Long.MAX_VALUE, limit);
    }
}
