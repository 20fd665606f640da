package dev.payoutdb.client.model;

/** A topology value that may now come into force on a shard. */
public record ConfirmedValue(int shard, String field, String value) {}
