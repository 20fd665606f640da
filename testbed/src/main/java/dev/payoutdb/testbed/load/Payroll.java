package dev.payoutdb.testbed.load;

/** A fixed set of payouts, with consecutive indexes in the history, which can be submitted any number of times. */
public record Payroll(int firstIndex, int payoutCount) {}
