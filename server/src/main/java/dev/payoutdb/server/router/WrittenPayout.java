package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.StoredPayout;

/** A committed payout. It is {@code replayed} if it existed before the attempt that reports it. */
public record WrittenPayout(EncodedPayout row, boolean replayed) {
    public StoredPayout payout() {
        return row.toMessage();
    }
}
