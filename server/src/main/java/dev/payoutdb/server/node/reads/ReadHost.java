package dev.payoutdb.server.node.reads;

import java.util.Optional;

/** What the read service needs from its node. */
public interface ReadHost {
    /** Returns whether this node is a primary whose epoch start is committed and applied. */
    boolean isPrimary();

    /** Returns the primary of the newest epoch that this node knows, which may be this node. */
    Optional<String> findPrimary();

    /**
     * On a primary, runs {@code onConfirmed} once two witnesses have confirmed its epoch in a round that began after
     * this call, and everything committed before this call is applied. It never runs if the node is deposed first.
     * Concurrent calls share a round.
     */
    void confirmEpoch(Runnable onConfirmed);

    /** On a follower, fetches the log without the usual pause, because a read is waiting for it. */
    void expediteReplication();

    /** Returns false while this node's rows may be those of an abandoned history. */
    default boolean isHistoryVerified() {
        return true;
    }
}
