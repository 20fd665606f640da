package dev.payoutdb.client.model;

/** The result of a failover or a switchover. */
public record Promotion(int shard, long oldEpoch, long epoch, String primary, String ledgerId) {}
