package dev.payoutdb.server.node.state.store;

/** The identity and time of the record that is being applied. */
public record RecordStamp(long epoch, long position, long timestampMs) {}
