package dev.payoutdb.simulation.history;

/**
 * What a payout's row showed after the record at {@code position} had changed it.
 *
 * @param mayBePaid whether it was paid, or had a conflicting receipt that was neither declined nor reversed
 */
public record PayoutChange(
        String idempotencyKey,
        long position,
        boolean mayBePaid,
        boolean hasCancelledBy,
        boolean hasResolvedBy,
        String payRunId) {}
