package dev.payoutdb.server.node.reconciliation;

import com.google.common.base.Suppliers;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.protocol.ReceiptDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The digests that the bank's receipts must have, for the closed batches after this node's replay point. They are computed while
 * a catch-up applies those batches, so a follower that replicates normally computes none. A restart or a reload loses them, and
 * the cross-check then compares every receipt.
 */
final class SettledBatches implements StateListener {
    private static final long UNLIMITED = Long.MAX_VALUE;

    /** Waking a thread can cost the event loop its core. The cross-check computes the last digests itself, in about 1 ms. */
    private static final int MIN_TASK_PAYOUT_COUNT = 3_000;

    /** {@code digest} is computed once, on any thread, and is empty if the batch has no receipt. */
    record SettledBatch(String gateway, Supplier<OptionalLong> digest) {}

    private record SettledPayout(PayoutEvidence evidence, String receiptId, boolean isDeclined, boolean isSubmitted) {}

    private final EventLoop loop;
    private final ShardState state;
    private final LongSupplier floorPosition;
    private final NavigableMap<Long, SettledBatch> batchesByPosition = new TreeMap<>();
    private final List<Supplier<OptionalLong>> unscheduledDigests = new ArrayList<>();

    private int unscheduledPayoutCount;

    /** Every closed batch after this position is in {@link #batchesByPosition}. */
    private long coveredAfterPosition;

    /** {@code floorPosition} supplies the position up to which no batch is needed. */
    SettledBatches(EventLoop loop, ShardState state, LongSupplier floorPosition) {
        this.loop = loop;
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
    public void onBatchClosed(OutboxBatch batch, BatchOutcome outcome, List<PayoutRow> answered, long position) {
        if (outcome.getBatchPosition() <= floorPosition.getAsLong()
                || batchesByPosition.size() >= ReceiptDigest.MAX_BATCH_COUNT) {
            coveredAfterPosition = Math.max(coveredAfterPosition, outcome.getBatchPosition());
        } else {
            batchesByPosition.put(
                    outcome.getBatchPosition(),
                    new SettledBatch(batch.getGateway().intern(), prepareDigest(outcome.getReceiptsList(), answered)));
        }
    }

    /** Leaves the hashing to another thread, because applying the gap is a crash's critical path. */
    private Supplier<OptionalLong> prepareDigest(List<Receipt> results, List<PayoutRow> rows) {
        List<SettledPayout> payouts = new ArrayList<>(results.size());
        for (Receipt result : results) {
            PayoutRow row = rows.get(payouts.size());
            // The bank's log may have shown the result before the batch was closed.
            boolean isDeclined = !result.getSubmitted() && PayoutRules.isDeclinedOnArrival(row);
            payouts.add(new SettledPayout(row.getEvidence(), row.getReceiptId(), isDeclined, result.getSubmitted()));
        }
        unscheduledPayoutCount += payouts.size() + 1;
        unscheduledDigests.add(Suppliers.memoize(() -> computeDigest(payouts)));
        return unscheduledDigests.getLast();
    }

    private static OptionalLong computeDigest(List<SettledPayout> payouts) {
        if (payouts.isEmpty()) {
            return OptionalLong.empty();
        }
        ReceiptDigest digest = new ReceiptDigest();
        payouts.forEach(payout ->
                digest.addPayout(payout.evidence(), payout.receiptId(), payout.isDeclined(), payout.isSubmitted()));
        return OptionalLong.of(digest.computeValue());
    }

    @Override
    public void onApplied() {
        if (unscheduledPayoutCount >= MIN_TASK_PAYOUT_COUNT) {
            unscheduledPayoutCount = 0;
            List<Supplier<OptionalLong>> digests = List.copyOf(unscheduledDigests);
            unscheduledDigests.clear();
            loop.executeBlocking(
                    () -> digests.forEach(digest -> {
                        var _ = digest.get();
                    }),
                    () -> {});
        }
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
