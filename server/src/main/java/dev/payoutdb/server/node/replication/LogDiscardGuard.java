package dev.payoutdb.server.node.replication;

import dev.payoutdb.core.proto.StateHeaderOrBuilder;

/**
 * Decides whether a repair may discard a part of this node's log. If the state that remains lacks bodies, the log may have
 * their last copies, so it stays until the primary has searched it.
 */
public final class LogDiscardGuard {
    private long searchedEpoch;
    private long searchedPosition;

    /** Records that the primary of {@code epoch} needs no body from this node's log up to {@code position}. */
    public void recordSearch(long epoch, long position) {
        if (epoch >= searchedEpoch) {
            searchedEpoch = epoch;
            searchedPosition = position;
        }
    }

    /**
     * Returns whether the log up to {@code position} may be discarded.
     *
     * @param header that of the state that remains
     * @param mayLackRecords whether that state has a ledger entry without its body, or may lack payouts of the log
     */
    boolean mayDiscardThrough(long position, StateHeaderOrBuilder header, boolean mayLackRecords) {
        // Only the next epoch's ledger lists the records of a gap that is partly applied.
        boolean isInGap = header.getFirstBodilessPosition() != 0;
        long requiredEpoch = header.getApplied().getEpoch() + (isInGap ? 1 : 0);
        boolean isSearched = searchedEpoch >= requiredEpoch && searchedPosition >= position;
        return isSearched || !(mayLackRecords || isInGap);
    }
}
