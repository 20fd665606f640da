package dev.payoutdb.simulation.history;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.RecordList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A chunk that some node has appended, committed or not. */
public final class KnownChunk {
    private final LogChunk chunk;
    private final LogPoint previous;
    private final long createdAtNanos;
    private final List<LogRecord> records;
    private final Set<DiskId> bodyHolders = new LinkedHashSet<>();
    private final Set<DiskId> unverifiedBodyHolders = new LinkedHashSet<>();
    private final Set<DiskId> truncatedWhileUncommitted = new LinkedHashSet<>();
    private final Map<Long, Map<String, PayoutChange>> payoutChangesByPosition = new HashMap<>();

    /** One disk of a process. The generation rises whenever the process loses data that it had fsynced. */
    public record DiskId(String processName, int generation) {}

    KnownChunk(LogChunk chunk, LogPoint previous, long createdAtNanos) {
        this.chunk = chunk;
        this.previous = previous;
        this.createdAtNanos = createdAtNanos;
        this.records = Protos.parse(RecordList.parser(), chunk.getEvidence()).getRecordsList();
    }

    public LogChunk getChunk() {
        return chunk;
    }

    /** Returns the disks on which the bodies of this chunk were fsynced. */
    public Set<DiskId> getBodyHolders() {
        return bodyHolders;
    }

    /** Records that the index of a journal that was just opened on {@code disk} lists the bodies. A witness has not read them yet. */
    void addIndexedBodyHolder(DiskId disk) {
        if (bodyHolders.add(disk)) {
            unverifiedBodyHolders.add(disk);
        }
    }

    void addSyncedBodyHolder(DiskId disk) {
        bodyHolders.add(disk);
        unverifiedBodyHolders.remove(disk);
    }

    /** Withdraws {@code disk} if only its index listed the bodies, because the damage then precedes this generation. */
    void recordUnreadable(DiskId disk) {
        if (unverifiedBodyHolders.remove(disk)) {
            bodyHolders.remove(disk);
        }
    }

    /** Returns the disks whose log cut this chunk off before it was committed, and has not taken its bodies since. */
    public Set<DiskId> getTruncatedWhileUncommitted() {
        return truncatedWhileUncommitted;
    }

    void recordPayoutChange(PayoutChange change) {
        payoutChangesByPosition
                .computeIfAbsent(change.position(), _ -> new LinkedHashMap<>())
                .put(change.idempotencyKey(), change);
    }

    Collection<PayoutChange> getPayoutChanges(long position) {
        return payoutChangesByPosition.getOrDefault(position, Map.of()).values();
    }

    LogPoint getPrevious() {
        return previous;
    }

    long getCreatedAtNanos() {
        return createdAtNanos;
    }

    List<LogRecord> getRecords() {
        return records;
    }

    boolean startsForcedEpoch() {
        EpochStart start = records.getFirst().getEpochStart();
        return start.getCause() == PromotionCause.FORCED_FAILOVER
                || start.getRestore().hasBackup();
    }
}
