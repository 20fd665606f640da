package dev.payoutdb.client.model;

/** Whether a shard's primary role is kept from returning to the preferred site. */
public record PinState(int shard, boolean pinned) {}
