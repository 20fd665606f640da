package dev.payoutdb.server.node;

/**
 * The role of a node. A node starts as a follower, whatever it was before. These are the legal transitions:
 *
 * <pre>
 * starting  -> follower    the node starts
 * follower  -> candidate   the failure detector starts an election, or an operator asks
 * candidate -> primary     the gap is copied and the epoch start appended
 * candidate -> follower    the candidacy fails, or a newer primary announces itself
 * candidate -> candidate   an operator forces a failover
 * primary   -> follower    two witnesses have promised a newer epoch, or a newer primary announces itself
 * primary   -> candidate   one witness has promised a newer epoch that nobody uses, or an operator forces a failover
 * </pre>
 */
sealed interface NodeRole permits NodeRole.Starting, Follower, NodeRole.Candidate, Primary {
    /** The node has been constructed, and has not started. */
    record Starting() implements NodeRole {}

    /** The node has taken {@code epoch} at the coordinator, and is sealing the witnesses or copying the gap. */
    record Candidate(long epoch) implements NodeRole {}

    static void checkTransition(NodeRole current, NodeRole next) {
        boolean isLegal = switch (next) {
            case Starting _ -> false;
            case Follower _ -> !(current instanceof Follower);
            case Candidate _ -> !(current instanceof Starting);
            case Primary primary -> current instanceof Candidate candidate && candidate.epoch() == primary.getEpoch();
        };
        if (!isLegal) {
            throw new IllegalStateException("Illegal role transition from current=%s to next=%s"
                    .formatted(
                            current.getClass().getSimpleName(), next.getClass().getSimpleName()));
        }
    }
}
