package dev.payoutdb.server.coordinator;

import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.server.protocol.Memberships;
import java.util.function.Consumer;

/**
 * The replicated store behind one coordinator. Methods are called on the coordinator's event loop and do not block.
 * A callback runs at most once, on any thread. Without a quorum it may never run, and the change may still take effect.
 */
public interface CoordinationStore {
    /**
     * Atomically stores {@code record} if it {@link #supersedes(ShardRecord, ShardRecord) supersedes} the shard's stored
     * record. The result is {@code record}, or a committed record that it does not supersede.
     */
    void takeEpoch(int shard, ShardRecord record, Consumer<ShardRecord> onResult);

    /** Atomically stores the declaration or withdrawal if it {@link #supersedes(DeclareSite, long) supersedes} its site's latest one. */
    void declareSite(DeclareSite declaration, Runnable onStored);

    /**
     * Returns whether {@code record} replaces {@code stored}. So a candidate knows every witness on which an earlier
     * primary can commit, and no earlier primary can add one afterwards.
     */
    static boolean supersedes(ShardRecord record, ShardRecord stored) {
        return record.getGrant().equals(stored.getGrant())
                ? Memberships.isNewer(record.getMembership(), stored.getMembership())
                : record.getGrant().getEpoch() > stored.getGrant().getEpoch()
                        && !Memberships.isNewer(stored.getMembership(), record.getMembership());
    }

    /** Returns whether {@code declaration} replaces one with {@code storedVersion}, which is 0 if there is none. */
    static boolean supersedes(DeclareSite declaration, long storedVersion) {
        return declaration.getVersion() > storedVersion;
    }

    /**
     * Returns all shard records and site records, provided that this member is part of a quorum.
     *
     * @param throughQuorumWrite whether to complete a new quorum write first, so that the result includes every change
     *     that completed before this call; otherwise it includes at least those made through this member
     */
    void readCluster(boolean throughQuorumWrite, Consumer<CoordinatorReply> onResult);

    /** Returns whether all three members have been in contact and synced at some time since this member started. */
    boolean isContinuous();
}
