package dev.payoutdb.testbed.load;

/**
 * The result of one submission of a {@link Payroll}.
 *
 * @param replayedCount also counts payouts whose retry found that an earlier attempt had committed
 */
public record PayrollResult(long createdCount, long replayedCount, long failedCount) {}
