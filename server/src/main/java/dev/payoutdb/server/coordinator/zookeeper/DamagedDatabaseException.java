package dev.payoutdb.server.coordinator.zookeeper;

import com.google.common.base.Throwables;

/** ZooKeeper's files are readable, but their content is invalid. The member can start empty, and sync from the others. */
public final class DamagedDatabaseException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    DamagedDatabaseException(Throwable cause) {
        super("Cannot load ZooKeeper's database: " + Throwables.getRootCause(cause), cause);
    }
}
