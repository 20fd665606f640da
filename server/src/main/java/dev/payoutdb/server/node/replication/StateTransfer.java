package dev.payoutdb.server.node.replication;

import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.StateHeader;

/** One attempt to make the staged rows equal to a state of one source. */
sealed interface StateTransfer permits SnapshotTransfer, FileTransfer {
    /** The loader that owns the transfer. */
    interface Listener {
        /** Returns whether a snapshot that ends at {@code applied} may replace this node's state. */
        boolean canInstall(LogPoint applied);

        void onComplete(StateHeader header);

        void onFailed(String reason);
    }

    void start();

    void close();

    String getSource();

    long getReceivedBytes();
}
