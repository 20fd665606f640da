package dev.payoutdb.server.node.state.payrun;

import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.server.node.state.payout.PayoutSummary;
import dev.payoutdb.server.node.state.store.RowWriter;
import dev.payoutdb.server.node.state.store.TotalSet;
import org.jspecify.annotations.Nullable;

/** Sums the payouts of a pay run that are neither paid nor owed, by the reason. */
public final class UnpaidTotals {
    private final TotalSet cancelled;
    private final TotalSet writtenOff;
    private final TotalSet superseded;

    public UnpaidTotals(StoredPayRun stored) {
        cancelled = new TotalSet(stored.getCancelledTotalsList());
        writtenOff = new TotalSet(stored.getWrittenOffTotalsList());
        superseded = new TotalSet(stored.getSupersededTotalsList());
    }

    /** Adds ({@code sign} 1) or removes ({@code sign} -1) the payout, unless it is paid or owed. */
    public void addPayout(PayoutEvidence payout, PayoutSummary summary, int sign) {
        TotalSet totals = selectTotals(summary);
        if (totals != null) {
            totals.add(payout, summary.state(), GapStatus.GAP_STATUS_UNSPECIFIED, sign);
        }
    }

    private @Nullable TotalSet selectTotals(PayoutSummary summary) {
        return switch (summary.wageStatus()) {
            case PENDING, UNCERTAIN, SUBMITTED, PAID, FAILED, DISPUTED -> null;
            case CANCELLED, CANCELLED_DISPUTED -> cancelled;
            case WRITTEN_OFF -> writtenOff;
            case REPLACED, PAID_EARLIER -> superseded;
        };
    }

    static void clearTotals(StoredPayRun.Builder run) {
        run.clearCancelledTotals().clearWrittenOffTotals().clearSupersededTotals();
    }

    void writeTotals(RowWriter writer) {
        cancelled.writeTotals(StoredPayRun.CANCELLED_TOTALS_FIELD_NUMBER, writer);
        writtenOff.writeTotals(StoredPayRun.WRITTEN_OFF_TOTALS_FIELD_NUMBER, writer);
        superseded.writeTotals(StoredPayRun.SUPERSEDED_TOTALS_FIELD_NUMBER, writer);
    }

    /** Replaces these totals in {@code run}, and returns it. */
    public StoredPayRun.Builder writeTotals(StoredPayRun.Builder run) {
        clearTotals(run);
        return run.addAllCancelledTotals(cancelled.toTotals())
                .addAllWrittenOffTotals(writtenOff.toTotals())
                .addAllSupersededTotals(superseded.toTotals());
    }
}
