package dev.payoutdb.server.node.state.payout;

import dev.payoutdb.core.lifecycle.BankResult;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.proto.BankDetails;
import dev.payoutdb.core.proto.PaymentTrace;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.Optional;

/** Collects what the bank's entries say about a payout beside its result. The entries may be repeated, and come in any order. */
public final class PaymentDetails {
    /** Bounds a row. A receiving bank sends one notice for a payment, and rarely a corrected one. */
    private static final int MAX_CHANGE_NOTICES = 8;

    private PaymentDetails() {}

    /** Returns the details of {@code payout} with those of {@code entry}, unless that adds nothing. */
    public static Optional<BankDetails> findUpdate(StoredPayoutOrBuilder payout, Receipt entry) {
        BankDetails stored = payout.getBankDetails();
        if (entry.hasChangeNotice()) {
            return stored.getChangeNoticesCount() >= MAX_CHANGE_NOTICES
                            || stored.getChangeNoticesList().contains(entry.getChangeNotice())
                    ? Optional.empty()
                    : Optional.of(stored.toBuilder()
                            .addChangeNotices(entry.getChangeNotice())
                            .build());
        }
        if (!entry.hasTrace()) {
            return Optional.empty();
        }
        BankResult result = PayoutLifecycle.from(payout).bank();
        if (result.explainConflict(entry).isPresent()) {
            return Optional.empty();
        }
        // The entry with the result corrects the expected values. Any other only fills the empty ones.
        PaymentTrace trace = result.isAdvancedBy(entry)
                ? stored.getTrace().toBuilder().mergeFrom(entry.getTrace()).build()
                : entry.getTrace().toBuilder().mergeFrom(stored.getTrace()).build();
        return trace.equals(stored.getTrace())
                ? Optional.empty()
                : Optional.of(stored.toBuilder().setTrace(trace).build());
    }
}
