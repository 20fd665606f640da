package dev.payoutdb.server.node.state;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.util.List;
import java.util.function.Consumer;

/** Keeps each replacement in step with the payouts that it replaces. */
final class ReplacementTransitions {
    private final ShardState state;
    private final PayoutUpdater updater;

    ReplacementTransitions(ShardState state, PayoutUpdater updater) {
        this.state = state;
        this.updater = updater;
    }

    /** Links the new {@code payout} to the one that it replaces. It is stopped if a record has overtaken the primary's check. */
    void linkToOriginal(StoredPayout.Builder payout, RecordStamp stamp) {
        PayoutEvidence evidence = payout.getEvidence();
        StoredPayoutOrBuilder original = state.findReplacedPayout(evidence);
        if (original == null) {
            return;
        }
        updater.update(original, stamp, row -> row.setReplacedBy(evidence.getIdempotencyKey()));
        if (state.replacesPaidPayout(evidence)) {
            // A withheld key is not proven unsent, so an operator resolves it.
            boolean isWithheld = state.usesRulesOfVersion4() && state.ledgers.isWithheld(evidence.getIdempotencyKey());
            payout.setState(isWithheld ? PayoutState.UNCERTAIN : PayoutState.CANCELLED)
                    .setReplacesPaidPayout(true)
                    .setReplacesDisputedPayout(PayoutRules.replacesDisputedPayout(evidence, state::findPayoutView));
        }
        if (original.getCancellationSuperseded()
                && state.ledgers.mayRepeatLostOrders()
                && evidence.getPayRunId().equals(original.getEvidence().getPayRunId())) {
            // This may repeat a replacement for which the lost cancellation of its pay run was too late.
            payout.setCancellationSuperseded(true);
        }
        if (state.usesRulesOfVersion4() && original.hasWrittenOffBy()) {
            payout.setWrittenOffBy(original.getWrittenOffBy())
                    .setWrittenOffWithPayRun(original.getWrittenOffWithPayRun());
            if (payout.getState() == PayoutState.PENDING) {
                payout.setState(PayoutState.CANCELLED);
            }
        }
    }

    /** Follows a change of the result of {@code payout}, and stops its unsent replacement if it may now be paid. */
    void updateSuccessors(StoredPayoutOrBuilder payout, RecordStamp stamp) {
        String key = payout.getReplacedBy();
        while (!key.isEmpty()) {
            StoredPayoutOrBuilder replacement = state.getPayoutView(key);
            boolean replacesPaid = state.replacesPaidPayout(replacement.getEvidence());
            boolean replacesDisputed =
                    PayoutRules.replacesDisputedPayout(replacement.getEvidence(), state::findPayoutView);
            Consumer<StoredPayout.Builder> change =
                    row -> row.setReplacesPaidPayout(replacesPaid).setReplacesDisputedPayout(replacesDisputed);
            boolean isPaidChanged = replacesPaid != replacement.getReplacesPaidPayout();
            if (replacesPaid && PayoutRules.isProvenUnsent(replacement)) {
                updater.update(replacement, stamp, change.andThen(row -> row.setState(PayoutState.CANCELLED)));
            } else if (isPaidChanged || replacesDisputed != replacement.getReplacesDisputedPayout()) {
                if (state.usesRulesOfVersion4() || (isPaidChanged && !state.ledgers.isOfFormatVersion1(replacement))) {
                    updater.update(replacement, stamp, change);
                } else {
                    updater.updateWithoutVersion(replacement, stamp, change);
                }
            }
            key = replacement.getReplacedBy();
        }
    }

    /** Derives {@code replaces_disputed_payout}, which the rows of format version 3 lack. */
    static void markDisputedChains(KeyValueStore store) {
        StateMigration.convertRows(store, StateTables.PAYOUT_PREFIX, row -> {
            StoredPayout payout = Protos.parse(StoredPayout.parser(), row.value());
            return payout.getReplacesPaidPayout()
                            && PayoutRules.replacesDisputedPayout(
                                    payout.getEvidence(), key -> PayoutResultMigration.findPayout(store, key))
                    ? List.of(PayoutResultMigration.createMutation(
                            payout.toBuilder().setReplacesDisputedPayout(true).build()))
                    : List.of();
        });
    }
}
