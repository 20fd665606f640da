package dev.payoutdb.server.transport;

import java.util.Locale;

/** A class of messages with a connection of its own, so that a large transfer never delays a heartbeat. */
public enum Lane {
    CONTROL,
    REPLICATION,
    BULK;

    public String getWireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
