package dev.payoutdb.server.node.state;

import dev.payoutdb.core.proto.StoredPayoutOrBuilder;

/**
 * Also observes single rows. Within an epoch, every change of a visible field is reported. Calling every {@link StateListener} for
 * each row would cost a tenth of the time to apply it.
 */
public interface RowListener extends StateListener {
    /** The record at {@code position} added a claim. */
    default void onClaimAdded(String idempotencyKey, String accountId, long position) {}

    /** The record at {@code position} created or changed {@code payout}, and with it its account. {@code payout} is a live row, and must not be kept. */
    default void onPayoutChanged(StoredPayoutOrBuilder payout, long position) {}
}
