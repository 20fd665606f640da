package dev.payoutdb.server.node.commit;

/** A payout that the primary has appended at {@code position}, and that the state does not have yet. */
public record UnappliedPayout(String idempotencyKey, long position, int bodyBytes, boolean isReplacement) {}
