package dev.payoutdb.server.state;

/** The identity and time of the record that is being applied. */
record RecordStamp(long epoch, long position, long timestampMs) {}
