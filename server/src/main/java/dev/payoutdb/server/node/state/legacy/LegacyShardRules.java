package dev.payoutdb.server.node.state.legacy;

import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.Resolution;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;

/** The conditions that depend on more than one row. */
final class LegacyShardRules {
    private final ShardState state;

    LegacyShardRules(ShardState state) {
        this.state = state;
    }

    /** Returns false for the records of releases 0.3.0 and 0.4.0. */
    boolean usesRulesOfVersion4() {
        return state.getHeader().getRulesVersion() >= 4;
    }

    /** Returns false for those of release 0.5.0 too. */
    boolean usesRulesOfVersion5() {
        return state.getHeader().getRulesVersion() >= 5;
    }

    /** Returns the version that the release showed to clients. */
    long getVersion(StoredPayoutOrBuilder row) {
        return usesRulesOfVersion4()
                ? state.getVersion(row)
                : state.getLedgers()
                        .ranges
                        .addMemberships(state.getPayoutView(row.getEvidence().getIdempotencyKey())
                                .toMessage())
                        .getVersion();
    }

    boolean defersCancellations() {
        return usesRulesOfVersion5() && state.defersCancellations();
    }

    boolean isCancellable(StoredPayoutOrBuilder payout) {
        return LegacyPayoutRules.isProvenUnsent(payout)
                && !state.getLedgers().isAccountWithheld(payout.getEvidence().getAccountId())
                && state.permits(usesRulesOfVersion5() ? ShardOperation.CANCEL : ShardOperation.PROVE_UNSENT);
    }

    boolean permitsResolution(StoredPayoutOrBuilder payout, Resolution resolution) {
        long expectedVersion = resolution.getExpectedVersion();
        boolean mayLackResolution =
                state.getLedgers().awaitsLostActions() && (isCancellable(payout) || isStoppedSinceLoss(payout));
        return (getVersion(payout) == expectedVersion
                        || (mayLackResolution && state.getLedgers().mayBeLostVersion(expectedVersion)))
                && (mayLackResolution || LegacyPayoutRules.permitsResolution(payout, resolution.getState()));
    }

    private boolean isStoppedSinceLoss(StoredPayoutOrBuilder payout) {
        return LegacyPayoutRules.isCancelledUnsent(payout)
                && LegacyPayoutRules.isStopped(payout)
                && state.getLedgers().mayBeLostVersion(getVersion(payout))
                && state.permits(ShardOperation.PROVE_UNSENT);
    }

    boolean replacesPaidPayout(PayoutEvidence replacement) {
        return LegacyPayoutRules.replacesPaidPayout(replacement, state::findPayoutView);
    }

    boolean permitsWriteOff(StoredPayoutOrBuilder payout) {
        StoredPayoutOrBuilder last = ReplacementRules.getLastOfChain(state, payout);
        return LegacyPayoutRules.permitsWriteOff(last)
                || (!payout.getReplacedBy().isEmpty() && isCancellable(last));
    }

    /** Returns whether the payout {@code replacementKey} must not pay for {@code originalKey}. */
    boolean isCountermanded(String replacementKey, String originalKey) {
        boolean repeatsRequest = true;
        String successorKey = replacementKey;
        StoredPayoutOrBuilder member = originalKey.isEmpty() ? null : state.findPayoutView(originalKey);
        while (member != null) {
            PayoutEvidence evidence = member.getEvidence();
            repeatsRequest &= successorKey.equals(Reissues.deriveKey(evidence.getIdempotencyKey()));
            StoredPayRun run = repeatsRequest
                    ? state.getPayRuns().findPayRun(ReplacementRules.getPossiblePayRunId(state, member))
                    : null;
            if (member.hasWrittenOffBy()
                    || (run != null && run.hasCancelledBy())
                    || (repeatsRequest && ReplacementRules.mayBeRepaidWithoutLink(state, member))) {
                return true;
            }
            successorKey = evidence.getIdempotencyKey();
            member = state.findReplacedPayout(evidence);
        }
        return false;
    }
}
