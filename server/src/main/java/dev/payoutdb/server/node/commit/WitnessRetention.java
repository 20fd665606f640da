package dev.payoutdb.server.node.commit;

/** Tells the commit path what each witness may discard. */
public interface WitnessRetention {
    /** Returns the position that a node in each region has fsynced, as far as this primary knows. */
    long getReplicatedPosition();

    /** Returns the position up to which {@code witness} may trim. */
    long getTrimPosition(WitnessLink witness);

    /**
     * Returns whether another witness may have the only copy of a gap's bodies. The primary's log lacks them, so a refill does not
     * yet make {@code witness} a second copy.
     */
    boolean awaitsBodiesFromPeers(WitnessLink witness);
}
