package dev.payoutdb.client.model;

/** The number of a pay run's payouts that are in an incident's ledgers. */
public record PayRunCount(String payRunId, long payoutCount) {}
