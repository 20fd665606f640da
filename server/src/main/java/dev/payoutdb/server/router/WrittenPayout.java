package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.StoredPayout;

/** A committed payout. It is {@code replayed} if an earlier request, and not this one, created it. */
public record WrittenPayout(StoredPayout payout, boolean replayed) {}
