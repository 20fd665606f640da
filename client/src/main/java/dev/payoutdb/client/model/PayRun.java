package dev.payoutdb.client.model;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sums of a pay run over all shards.
 *
 * @param settled whether no payout is pending, uncertain or submitted
 * @param fullyPaid whether every line is paid, itself or through a replacement in this run, and none has an open conflict
 * @param controlTotal {@code verified}, or {@code none} if a file had none, so that {@code fullyPaid} covers only the rows that it had
 * @param corrects the cancelled runs that this run corrects
 * @param hold null if no file of the run was ever held
 * @param payoutCount all payouts, replacements included
 * @param replacedElsewhereCount the payouts whose replacement is not in this run
 * @param withdrawnCount the payouts that were cancelled on request or written off
 * @param missingCount at least this many keys of the manifest have no payout in this run
 * @param owed the payouts that are pending, uncertain or submitted, or have failed and need a replacement
 * @param cancelled whether every shard has the {@code cancellation}
 * @param cancelledEarlierCount the rows that were cancelled by their key, and are not written off
 * @param stoppedCount the rows that the run's cancellation has stopped, which are unpaid for good and not owed
 * @param undecidedCount the rows that are pending, uncertain, or cancelled and still owed
 * @param tooLateCount the rows that are not stopped, cancelled earlier or undecided
 * @param supersededTotals the part of {@code totals} whose wage another payout has
 * @param mayOmitPayouts whether keys of its files may have payouts outside the run, after a restore, a forced failover or an
 *     upgrade. Submitting them again adds those to the run.
 * @param closures the statements that this cancelled run needs no further corrected file, oldest first
 * @param unavailableShards the shards that a partial summary omits
 */
public record PayRun(
        String payRunId,
        String employer,
        boolean settled,
        boolean fullyPaid,
        @Nullable String controlTotal,
        @Nullable PayPeriod period,
        @Nullable RunType runType,
        List<String> corrects,
        @Nullable Hold hold,
        long payoutCount,
        long replacementCount,
        long replacedElsewhereCount,
        long withdrawnCount,
        long conflictCount,
        long missingCount,
        List<Total> totals,
        List<Total> owed,
        @Nullable Attribution cancellation,
        boolean cancelled,
        long stoppedCount,
        long undecidedCount,
        boolean mayOmitPayouts,
        long cancelledEarlierCount,
        long tooLateCount,
        List<Total> cancelledTotals,
        List<Total> writtenOffTotals,
        List<Total> supersededTotals,
        List<Closure> closures,
        List<Integer> unavailableShards) {
    /** {@code correctedBy} is the pay run of the corrected file, if there is one. */
    public record Closure(@Nullable String correctedBy, String submittedBy) {}

    public PayRun {
        corrects = Objects.requireNonNullElse(corrects, List.of());
        closures = Objects.requireNonNullElse(closures, List.of());
        unavailableShards = Objects.requireNonNullElse(unavailableShards, List.of());
    }

    /** Returns the number of rows that a corrected run must leave out. */
    public long countTooLate() {
        return tooLateCount;
    }

    public long countPayouts(PayoutState state) {
        return totals.stream()
                .filter(total -> total.state() == state)
                .mapToLong(Total::count)
                .sum();
    }
}
