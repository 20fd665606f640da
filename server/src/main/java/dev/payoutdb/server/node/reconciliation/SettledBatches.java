package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.PayoutRules;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.protocol.ReceiptDigest;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The digests that the bank's receipts must have, for the closed batches after this node's replay point. They are computed while
 * a catch-up applies those batches, so a follower that replicates normally computes none. A restart or a reload loses them, and
 * the cross-check then compares every receipt.
 */
final class SettledBatches implements StateListener {
    private static final long UNLIMITED = Long.MAX_VALUE;

    /** {@code digest} is empty if the batch has no receipt. */
    record SettledBatch(String gateway, OptionalLong digest) {}

    private final ShardState state;
    private final LongSupplier floorPosition;
    private final NavigableMap<Long, SettledBatch> batchesByPosition = new TreeMap<>();

    /** Every closed batch after this position is in {@link #batchesByPosition}. */
    private long coveredAfterPosition;

    /** {@code floorPosition} supplies the position up to which no batch is needed. */
    SettledBatches(ShardState state, LongSupplier floorPosition) {
        this.state = state;
        this.floorPosition = floorPosition;
        coveredAfterPosition =
                state.isReloading() ? UNLIMITED : state.getApplied().getPosition();
    }

    /** Returns all closed batches after {@code position} by their positions, or nothing if one may be missing. */
    Optional<NavigableMap<Long, SettledBatch>> findAfter(long position) {
        return position < coveredAfterPosition
                ? Optional.empty()
                : Optional.of(batchesByPosition.tailMap(position, false));
    }

    @Override
    public void onBatchClosed(OutboxBatch batch, BatchOutcome outcome, long position) {
        if (outcome.getBatchPosition() <= floorPosition.getAsLong()
                || batchesByPosition.size() >= ReceiptDigest.MAX_BATCH_COUNT) {
            coveredAfterPosition = Math.max(coveredAfterPosition, outcome.getBatchPosition());
        } else {
            batchesByPosition.put(
                    outcome.getBatchPosition(), new SettledBatch(batch.getGateway(), computeDigest(outcome)));
        }
    }

    private OptionalLong computeDigest(BatchOutcome outcome) {
        if (outcome.getReceiptsCount() == 0) {
            return OptionalLong.empty();
        }
        ReceiptDigest digest = new ReceiptDigest();
        for (Receipt receipt : outcome.getReceiptsList()) {
            StoredPayoutOrBuilder payout = state.getPayoutView(receipt.getIdempotencyKey());
            digest.addPayout(payout.getEvidence(), payout.getReceiptId(), PayoutRules.isDeclinedOnArrival(payout));
        }
        return OptionalLong.of(digest.computeValue());
    }

    @Override
    public void onApplied() {
        if (coveredAfterPosition == UNLIMITED) {
            coveredAfterPosition = state.getApplied().getPosition();
        }
        while (!batchesByPosition.isEmpty() && batchesByPosition.firstKey() <= floorPosition.getAsLong()) {
            coveredAfterPosition = Math.max(
                    coveredAfterPosition, batchesByPosition.pollFirstEntry().getKey());
        }
    }

    @Override
    public void onReload() {
        batchesByPosition.clear();
        coveredAfterPosition = UNLIMITED;
    }
}
