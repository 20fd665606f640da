package dev.payoutdb.server.node.state.legacy;

import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.DetachedReplacements;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.server.node.state.payout.PayoutSummary;
import dev.payoutdb.server.node.state.rows.ShardRows;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.function.Consumer;

/** Changes payouts' rows. */
final class LegacyPayoutUpdater {
    private final ShardState state;
    private final LegacyShardRules rules;
    private final ShardRows rows;

    LegacyPayoutUpdater(ShardState state, ShardRows rows) {
        this.state = state;
        rules = new LegacyShardRules(state);
        this.rows = rows;
    }

    ShardRows getRows() {
        return rows;
    }

    void insert(StoredPayout.Builder payout, RecordStamp stamp) {
        PayoutEvidence evidence = payout.getEvidence();
        if (state.getLedgers().isWithheld(evidence.getIdempotencyKey())
                && !state.getLedgers().isOfFormatVersion1(payout.setCommitEpoch(stamp.epoch()))) {
            DetachedReplacements.findReplacementKey(state, evidence).ifPresent(payout::setReplacedBy);
        }
        rows.insertPayout(PayoutRow.fromBuilder(payout), rules.usesRulesOfVersion4(), stamp);
    }

    /** Applies {@code change} to fields that clients see. */
    void update(StoredPayoutOrBuilder current, RecordStamp stamp, Consumer<StoredPayout.Builder> change) {
        boolean wasOwed = LegacyPayoutRules.isOwed(current)
                && (rules.usesRulesOfVersion4() || !LegacyPayoutRules.isDisputed(current));
        boolean wasPaid = mayWageBePaid(current);
        boolean wasStopped = LegacyPayoutRules.isStopped(current);
        rows.updatePayout(current, stamp, (before, after) -> selectFeedEntry(before, after, wasOwed), payout -> {
            change.accept(payout);
            if ((wasPaid || mayWageBePaid(payout))
                    && rules.usesRulesOfVersion4()
                    && (wasStopped || isClosableByPayRun(payout))) {
                payout.setCancellationSuperseded(true);
                if (payout.getWrittenOffWithPayRun()) {
                    payout.clearWrittenOffBy().clearWrittenOffWithPayRun();
                }
            }
        });
    }

    private ShardRows.FeedEntry selectFeedEntry(PayoutSummary before, StoredPayoutOrBuilder after, boolean wasOwed) {
        if (before.gapStatus() == after.getGapStatus() && before.ledgerCount() == after.getLedgersCount()) {
            return wasOwed && !state.getLedgers().isOfFormatVersion1(after)
                    ? ShardRows.FeedEntry.SUPERSEDING
                    : ShardRows.FeedEntry.ADDITIONAL;
        }
        return before.gapStatus() == GapStatus.UNRESOLVED
                        && after.getGapStatus() != GapStatus.UNRESOLVED
                        && rules.usesRulesOfVersion4()
                ? ShardRows.FeedEntry.ADDITIONAL
                : ShardRows.FeedEntry.NONE;
    }

    private static boolean mayWageBePaid(StoredPayoutOrBuilder payout) {
        return payout.getReplacesPaidPayout() || LegacyPayoutRules.mayBePaid(payout);
    }

    /** Returns whether the cancellation of its pay run has closed {@code payout}, or one that a restore has lost could. */
    private boolean isClosableByPayRun(StoredPayoutOrBuilder payout) {
        return payout.hasCancelledBy()
                ? (!payout.getCancelledByKey() && state.getPayRuns().findCancellation(payout.getEvidence()) != null)
                : payout.hasResolvedBy();
    }

    /** Moves a payout into a batch, or out of one with {@code batchPosition} 0. Clients see no change. */
    void setBatchPosition(StoredPayoutOrBuilder current, long batchPosition, RecordStamp stamp) {
        rows.updatePayoutWithoutVersion(current, stamp, row -> row.setBatchPosition(batchPosition));
    }
}
