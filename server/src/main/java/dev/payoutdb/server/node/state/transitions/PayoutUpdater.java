package dev.payoutdb.server.node.state.transitions;

import dev.payoutdb.core.lifecycle.PayoutEvent;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.server.node.state.payout.PayoutSummary;
import dev.payoutdb.server.node.state.rows.ShardRows;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.function.Consumer;

/** The one path by which the rules change a payout's row. */
final class PayoutUpdater {
    private final ShardState state;
    private final ShardRows rows;
    private final ShardRows.FeedPolicy feedPolicy = this::selectFeedEntry;

    PayoutUpdater(ShardState state, ShardRows rows) {
        this.state = state;
        this.rows = rows;
    }

    ShardRows getRows() {
        return rows;
    }

    /** The states of a payout around one event. */
    record Transition(PayoutLifecycle before, PayoutLifecycle after) {
        boolean hasChanged() {
            return !after.equals(before);
        }
    }

    /** Applies {@code event} to the payout whose present row is {@code current}. A visible change gives it a new version. */
    Transition applyEvent(StoredPayoutOrBuilder current, PayoutEvent event, RecordStamp stamp) {
        PayoutLifecycle before = ((PayoutRow) current).getLifecycle();
        PayoutLifecycle after = before.apply(event);
        if (after.hasVisibleChangeSince(before)) {
            rows.updateLifecycle(current, stamp, feedPolicy, after);
        } else if (!after.send().equals(before.send())) {
            rows.updateLifecycleWithoutVersion(current, stamp, after);
        }
        return new Transition(before, after);
    }

    /** Gives the payout a new version, and applies {@code change}. Only {@link #applyEvent} may change its lifecycle. */
    void update(StoredPayoutOrBuilder current, RecordStamp stamp, Consumer<StoredPayout.Builder> change) {
        long submittedAtMs = current.getState() == PayoutState.SUBMITTED && current.getSubmittedAtMs() == 0
                ? current.getUpdatedAtMs()
                : current.getSubmittedAtMs();
        rows.updatePayout(current, stamp, feedPolicy, change.andThen(row -> row.setSubmittedAtMs(submittedAtMs)));
    }

    private ShardRows.FeedEntry selectFeedEntry(PayoutSummary before, StoredPayoutOrBuilder after) {
        if (before.gapStatus() == after.getGapStatus() && before.ledgerCount() == after.getLedgersCount()) {
            // If a forced failover loses this change, readers return only to the payouts that are owed. Nodes migrated
            // from format version 1 at different positions, so they have different entries for its payouts.
            // The entry of an acceptance stays too, because the check of the bank's log finds the receipt by it.
            return before.isOwed()
                            && before.state() != PayoutState.SUBMITTED
                            && !state.getLedgers().isOfFormatVersion1(after)
                    ? ShardRows.FeedEntry.SUPERSEDING
                    : ShardRows.FeedEntry.ADDITIONAL;
        }
        // A failover changes no payout's result, and must not pay for an entry for each payout of its gap. But a reader
        // may hold an unresolved row without its body.
        return before.gapStatus() == GapStatus.UNRESOLVED && after.getGapStatus() != GapStatus.UNRESOLVED
                ? ShardRows.FeedEntry.ADDITIONAL
                : ShardRows.FeedEntry.NONE;
    }
}
