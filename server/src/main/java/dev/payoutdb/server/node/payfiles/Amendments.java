package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.proto.StoredRunHold;
import dev.payoutdb.core.proto.StoredRunHold.PendingAmendment;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WageQuery.Lookup;
import dev.payoutdb.server.node.payfiles.WageClient.Question;
import dev.payoutdb.server.protocol.Scope;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Takes an original out of its hold once its amendment has a payout. Until then the release may send either, so the review and the
 * totals have both. A confirmation only removes a row, so it keeps the digest and the approval.
 */
final class Amendments {
    /** A request is answered without the confirmation after this, which is before its router would resend it. */
    private static final long CONFIRMATION_TIMEOUT_MS = 1_000;

    /** @param original the held row that {@code row} replaces, with its hold */
    record Amendment(WageClaim row, WageClaim original) {
        PendingAmendment toPending() {
            return PendingAmendment.newBuilder()
                    .setIdempotencyKey(row.getIdempotencyKey())
                    .setAccountId(row.getAccountId())
                    .setReplaces(original.getIdempotencyKey())
                    .setAmountMinor(original.getAmountMinor())
                    .setCurrency(original.getCurrency())
                    .build();
        }
    }

    private final Homes homes;
    private final Scope scope;
    private final HoldBook book;

    Amendments(Homes homes, Scope scope, HoldBook book) {
        this.homes = homes;
        this.scope = scope;
        this.book = book;
    }

    /** Returns whether an admitted row amends the payout {@code idempotencyKey}. */
    static boolean isAmended(StoredRunHold hold, String idempotencyKey) {
        return hold.getAmendedKeysList().contains(idempotencyKey)
                || hold.getPendingAmendmentsList().stream()
                        .anyMatch(pending -> pending.getReplaces().equals(idempotencyKey));
    }

    /** Asks the accounts' shards about the run's pending amendments. Calls {@code onComplete} once, and at once if there is none. */
    void confirmAmendments(String payRunId, Runnable onComplete) {
        List<PendingAmendment> pending = book.getAppliedHold(payRunId).getPendingAmendmentsList();
        if (pending.isEmpty()) {
            onComplete.run();
            return;
        }
        boolean[] isComplete = {false};
        Runnable completeOnce = () -> {
            if (!isComplete[0]) {
                isComplete[0] = true;
                onComplete.run();
            }
        };
        scope.schedule(CONFIRMATION_TIMEOUT_MS, completeOnce);
        Set<PendingAmendment> stored = new HashSet<>();
        homes.shards.lookUp(
                pending.stream()
                        .map(amendment -> createQuestion(amendment, stored))
                        .toList(),
                deliverResults -> homes.rows.queueTask(pending.size(), () -> {
                    deliverResults.run();
                    removeOriginals(payRunId, stored);
                    homes.rows.awaitCommit(completeOnce);
                }),
                _ -> {});
    }

    private static Question createQuestion(PendingAmendment amendment, Set<PendingAmendment> stored) {
        Lookup lookup = Lookup.newBuilder()
                .setIdempotencyKey(amendment.getReplaces())
                .setAccountId(amendment.getAccountId())
                .setReplacementKey(amendment.getIdempotencyKey())
                .build();
        return new Question(lookup, result -> {
            if (result.getStoredReplaces().equals(amendment.getReplaces())) {
                stored.add(amendment);
            }
        });
    }

    private void removeOriginals(String payRunId, Set<PendingAmendment> stored) {
        StoredRunHold before = book.getHold(payRunId);
        StoredRunHold.Builder hold = before.toBuilder().clearPendingAmendments();
        for (PendingAmendment amendment : before.getPendingAmendmentsList()) {
            if (stored.contains(amendment)) {
                hold.addAmendedKeys(amendment.getReplaces()).setRowCount(hold.getRowCount() - 1);
                Holds.addAmount(hold, amendment.getCurrency(), -amendment.getAmountMinor());
            } else {
                hold.addPendingAmendments(amendment);
            }
        }
        if (hold.getPendingAmendmentsCount() < before.getPendingAmendmentsCount()) {
            homes.holds.putHold(payRunId, before, hold);
        }
    }
}
