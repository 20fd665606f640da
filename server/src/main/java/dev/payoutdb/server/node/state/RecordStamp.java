package dev.payoutdb.server.node.state;

/** The identity and time of the record that is being applied. */
record RecordStamp(long epoch, long position, long timestampMs) {}
