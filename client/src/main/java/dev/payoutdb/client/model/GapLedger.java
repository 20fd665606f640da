package dev.payoutdb.client.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The acknowledged payouts that a promoted node had not received. The OpenAPI file describes each field. */
public record GapLedger(
        String id,
        String incidentId,
        int shard,
        long oldEpoch,
        long newEpoch,
        @Nullable String oldPrimary,
        String newPrimary,
        String cause,
        @Nullable String trigger,
        @Nullable Attribution requestedBy,
        long replayPosition,
        long endPosition,
        boolean complete,
        @Nullable UnknownRange unknownRange,
        boolean signedOff,
        @Nullable Attribution signedOffBy,
        List<String> signOffBlockers,
        List<String> signOffBlockerCodes,
        boolean awaitsResume,
        @Nullable Instant promotedAt,
        @Nullable Instant reconciledAt,
        @Nullable Instant signedOffAt,
        Timeline timeline,
        Counts counts,
        List<Total> totals,
        @Nullable List<Total> signedOffTotals,
        List<Contradiction> contradictions,
        long contradictionCount,
        long settledContradictionCount,
        @Nullable Comparison comparison,
        Sources sources,
        @Nullable Forced forced,
        @Nullable String assumption,
        Salvage salvage) {
    public long countEntries() {
        return counts.recovered() + counts.reconstructed() + counts.unresolved();
    }

    public long countEntries(PayoutState state) {
        return totals.stream()
                .filter(total -> total.state() == state)
                .mapToLong(Total::count)
                .sum();
    }

    /** The log positions of which a forced failover knows nothing. */
    public record UnknownRange(long afterPosition) {}

    /** The steps before the promotion. */
    public record Timeline(
            @Nullable Instant lastHeartbeatAt,
            @Nullable Instant detectedAt,
            @Nullable Instant epochTakenAt,
            @Nullable Instant sealedAt,
            @Nullable Instant gapCopiedAt) {}

    /** The entries by status. */
    public record Counts(long recovered, long reconstructed, long unresolved) {}

    /** A source that disagrees with the witnessed evidence. */
    public record Contradiction(String idempotencyKey, String source, String explanation) {}

    /** The background comparison with the provider's whole log. */
    public record Comparison(
            long receiptCount, long mismatchCount, @Nullable Instant completedAt) {}

    /** The sources of the cross-check. */
    public record Sources(List<String> checked, List<String> unreachable, List<Waiver> waived) {}

    /** A witness or a bank without which an operator let the recovery go on. */
    public record Waiver(String name, String cause, String explanation) {}

    /** The payouts that only returned {@code sources} had. The missing ones are neither submitted since nor dismissed. */
    public record Salvage(
            long salvagedCount,
            long missingCount,
            List<String> sources,
            @Nullable Attribution dismissedBy) {}

    /** The extra steps of a forced failover. */
    public record Forced(
            @Nullable Attribution fenceConfirmedBy,
            boolean receiptsRead,
            boolean claimsRebuilt,
            List<String> withheldAccounts) {}
}
