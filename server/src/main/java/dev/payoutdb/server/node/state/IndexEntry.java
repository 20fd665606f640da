package dev.payoutdb.server.node.state;

/** A payout's key, under the position by which an index orders it. */
public record IndexEntry(long position, String idempotencyKey) {}
