package dev.payoutdb.server.node.state.rows;

import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.HoldRelease;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.server.node.state.payout.PayoutSummary;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;

/**
 * Everything that a record may write. The rules read through {@link dev.payoutdb.server.node.state.ShardState} and write through this
 * interface, so they know neither the encoding of a row nor its store. An implementation keeps every index, total and listener in
 * step, and decides nothing.
 *
 * <p>A parameter {@code current} must be the payout's present row. It is outdated after the call.
 */
public interface ShardRows {
    /** The payouts whose cache misses overlap. Their rows fit into the processor's nearest caches. */
    int GROUP_SIZE = 64;

    /** The entry that a change gets in the change feed. */
    enum FeedEntry {
        NONE,
        ADDITIONAL,
        /** It takes the place of the payout's earlier entries. */
        SUPERSEDING
    }

    @FunctionalInterface
    interface FeedPolicy {
        FeedEntry selectEntry(PayoutSummary before, StoredPayoutOrBuilder after);
    }

    /** Returns the mutable header. */
    StateHeader.Builder getHeader();

    void insertClaim(String idempotencyKey, String accountId, RecordStamp stamp);

    /** With {@code linksReplacement}, its pay run also counts a replacement that the payout already has. */
    void insertPayout(PayoutRow payout, boolean linksReplacement, RecordStamp stamp);

    /** Applies {@code change} to fields that clients see, which gives the payout and its account a new version. */
    void updatePayout(
            StoredPayoutOrBuilder current, RecordStamp stamp, FeedPolicy feed, Consumer<StoredPayout.Builder> change);

    /** Applies {@code change}, which must keep the payout's state. */
    void updatePayoutWithoutVersion(
            StoredPayoutOrBuilder current, RecordStamp stamp, Consumer<StoredPayout.Builder> change);

    /** As {@link #updatePayout}, for a change of the lifecycle alone. */
    void updateLifecycle(StoredPayoutOrBuilder current, RecordStamp stamp, FeedPolicy feed, PayoutLifecycle next);

    /** As {@link #updatePayoutWithoutVersion}, for a change of the lifecycle alone. */
    void updateLifecycleWithoutVersion(StoredPayoutOrBuilder current, RecordStamp stamp, PayoutLifecycle next);

    void markResentAfterBound(StoredPayoutOrBuilder current);

    void markResubmitted(StoredPayoutOrBuilder current);

    /** Moves the held payouts of {@code release} to the pending index. Clients see their holds end, so each gets a new version. */
    void releaseHold(HoldRelease.Part release, RecordStamp stamp);

    /** Counts {@code payout} in the pay run that its evidence has just been given. */
    void addToPayRun(StoredPayoutOrBuilder payout);

    /** Records that the record at {@code position} has the body of {@code idempotencyKey}. */
    void addPosition(long position, String idempotencyKey);

    void insertBatch(long position, StoredBatch batch);

    /** Changes a batch if it is open, and returns its members. */
    List<String> updateBatch(long position, UnaryOperator<StoredBatch.Builder> change);

    /** Removes an open batch, and returns its members. A second final outcome finds none. {@code answered} has the row of each receipt. */
    List<String> closeBatch(BatchOutcome outcome, List<PayoutRow> answered, RecordStamp stamp);

    void insertAction(OperatorAction action, RecordStamp stamp);

    /** Adds about {@code rowLimit} payouts of the whole range of {@code ledger} to its totals, and returns the position reached. */
    long sumWholeRange(Ledger ledger, long afterPosition, int rowLimit);

    /** Ends a chunk. The caller must hold no mutable row. */
    void finishChunk(LogChunk chunk);

    /** Returns the heap that the changes since the last write to the store take. */
    long getDirtyBytes();

    /**
     * Calls {@code action} with the present row and the index of each of {@code idempotencyKeys}, in order. It is faster than single
     * lookups. Later changes may miss a row that is kept beyond its call, and the caller must hold no other mutable row.
     *
     * @param changesAccounts whether {@code action} usually gives the payout a new version
     */
    void forEachPayout(List<String> idempotencyKeys, boolean changesAccounts, ObjIntConsumer<PayoutRow> action);

    /** Loads what inserting {@code payouts} reads into the processor's cache. The caller must hold no other mutable row. */
    void prepareInsertions(List<PayoutRow> payouts);
}
