package dev.payoutdb.client.model;

/** Whether an operator has paused a shard's outbox. */
public record OutboxState(int shard, boolean outboxPaused, long pauseVersion) {}
