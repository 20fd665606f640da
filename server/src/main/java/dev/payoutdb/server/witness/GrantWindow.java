package dev.payoutdb.server.witness;

import dev.payoutdb.core.proto.GrantStatus;
import java.util.BitSet;

/**
 * A recorder's decisions on the newest {@link #SIZE} pulls that one gateway incarnation sent to one shard. A pull moves
 * once, from undecided to granted or to abandoned. Below the floor, decisions are forgotten, so none is made there.
 */
final class GrantWindow {
    /** A gateway sends a shard at most 200 pulls a second, so the window covers at least 20 s. */
    static final int SIZE = 4_096;

    // Ring buffers, indexed by the sequence modulo SIZE.
    private final BitSet granted = new BitSet(SIZE);
    private final BitSet abandoned = new BitSet(SIZE);
    private long floorSequence = 1;

    boolean canGrant(long sequence) {
        return advanceTo(sequence) && !abandoned.get(getIndex(sequence));
    }

    /** Grants the pull unless it is abandoned or below the floor, and returns whether it is granted. */
    boolean grant(long sequence) {
        if (!canGrant(sequence)) {
            return false;
        }
        granted.set(getIndex(sequence));
        return true;
    }

    /** Abandons the pull unless it is granted, and returns what is then certain. */
    GrantStatus.State attest(long sequence) {
        if (!advanceTo(sequence)) {
            return GrantStatus.State.NOT_ATTESTED;
        }
        if (granted.get(getIndex(sequence))) {
            return GrantStatus.State.GRANTED;
        }
        abandoned.set(getIndex(sequence));
        return GrantStatus.State.ABANDONED;
    }

    /** Raises the floor until the window includes {@code sequence}. Returns false if that is below the floor. */
    private boolean advanceTo(long sequence) {
        if (sequence < floorSequence) {
            return false;
        }
        long evictedCount = Math.max(0, sequence - floorSequence - SIZE + 1);
        for (int offset = 0; offset < Math.min(evictedCount, SIZE); offset++) {
            granted.clear(getIndex(floorSequence + offset));
            abandoned.clear(getIndex(floorSequence + offset));
        }
        floorSequence += evictedCount;
        return true;
    }

    private static int getIndex(long sequence) {
        return Math.floorMod(sequence, SIZE);
    }
}
