package dev.payoutdb.core;

import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;

/**
 * One term of one primary. A rollback of the coordinators' disks repeats numbers, so only the pair identifies an epoch. The number
 * alone serves for fencing. See journal/epoch-ids.md.
 *
 * @param id random, or {@link #NO_ID}
 */
public record Epoch(long number, int id) {
    /** The ID of every epoch that a release before 0.7.0 started. */
    public static final int NO_ID = 0;

    /** An ID takes four bytes in a session token. */
    public static final int MAX_ID = (1 << 28) - 1;

    public static Epoch of(LogPoint point) {
        return new Epoch(point.getEpoch(), point.getEpochId());
    }

    public static Epoch of(LogChunk chunk) {
        return new Epoch(chunk.getEpoch(), chunk.getEpochId());
    }

    /** Returns the epoch that the candidacy of {@code grant} starts. */
    public static Epoch of(EpochGrant grant) {
        return new Epoch(grant.getEpoch(), 1 + Math.floorMod(grant.getCandidacyId(), MAX_ID));
    }

    public LogPoint createPoint(long position) {
        return LogPoint.newBuilder()
                .setEpoch(number)
                .setEpochId(id)
                .setPosition(position)
                .build();
    }

    /** Returns whether a token's {@code entry} names this epoch. An entry of an earlier release has only the number. */
    public boolean matchesToken(LogPoint entry) {
        return entry.getEpoch() == number && (entry.getEpochId() == id || entry.getEpochId() == NO_ID);
    }
}
