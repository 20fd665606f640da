package dev.payoutdb.server.witness;

import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ChunkPage;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.RecoverySource;
import dev.payoutdb.core.proto.SalvagePage;
import dev.payoutdb.core.proto.SalvageRead;
import dev.payoutdb.core.proto.WitnessMetadata;
import dev.payoutdb.server.protocol.ChunkPages;
import dev.payoutdb.server.protocol.LogIds;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.SalvageParts;
import dev.payoutdb.storage.log.LogStore;
import dev.payoutdb.storage.log.ShardLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A witness's metadata and logs for one shard. A reset does not delete the log, which may hold the last copy of a body.
 * It detaches the log, which then serves only reads of bodies until the primary's trim position has passed it.
 */
final class WitnessStorage {
    private final LogStore store;
    private final int shard;
    private WitnessMetadata metadata;
    private ShardLog activeLog;

    WitnessStorage(LogStore store, int shard) {
        this.store = store;
        this.shard = shard;
        metadata = Protos.parse(WitnessMetadata.parser(), getLog(0).getMetadata());
        activeLog = getLog(metadata.getActiveLogIndex());
        if (metadata.getAdmittedOnce() && (getLog(0).mayHaveLostChanges() || activeLog.mayHaveLostChanges())) {
            // It may lack records that it has acknowledged, so it counts as empty until it is readmitted.
            saveMetadata(metadata.toBuilder().setAdmittedOnce(false));
        }
        if (store.hasDiscardedLastWrite() && metadata.getAdmittedOnce()) {
            saveMetadata(metadata.toBuilder().setLastWriteDiscarded(true));
            // The next start finds no trace of those bytes.
            store.sync(() -> {});
        }
    }

    WitnessMetadata getMetadata() {
        return metadata;
    }

    void saveMetadata(WitnessMetadata.Builder changed) {
        checkState(
                changed.getPromise().getEpoch() >= metadata.getPromise().getEpoch()
                        && changed.getForcedEpoch() >= metadata.getForcedEpoch(),
                "The promised epoch=%s or forced_epoch=%s would decrease, to %s and %s",
                metadata.getPromise().getEpoch(),
                metadata.getForcedEpoch(),
                changed.getPromise().getEpoch(),
                changed.getForcedEpoch());
        metadata = changed.build();

        getLog(0).setMetadata(metadata.toByteString());
    }

    ShardLog getActiveLog() {
        return activeLog;
    }

    /** Returns why the active log may lack a record that this store has acknowledged. */
    RecoverySource.Defect findDefect() {
        if (activeLog.hasDamage()) {
            return RecoverySource.Defect.DAMAGED;
        }
        if (!metadata.getAdmittedOnce()) {
            return RecoverySource.Defect.NOT_READMITTED;
        }
        return metadata.getLastWriteDiscarded()
                ? RecoverySource.Defect.LAST_WRITE_DISCARDED
                : RecoverySource.Defect.VERIFIED;
    }

    /** Returns the summary of the active log up to its first damaged chunk, which is what a candidate can copy. */
    LogSummary getReadableSummary() {
        LogSummary summary = activeLog.getSummary();
        return activeLog
                .findDamage(0)
                .map(damage -> LogSummaries.sliceLog(summary, summary.getBase().getPosition(), damage.afterPosition()))
                .orElse(summary);
    }

    /** Returns the summary of the intact, possibly empty part after each damaged range of the active log. */
    List<LogSummary> listSummariesAfterDamage() {
        List<LogSummary> summaries = new ArrayList<>();
        Optional<ShardLog.DamagedRange> damage = activeLog.findDamage(0);
        while (damage.isPresent()) {
            long afterPosition = damage.get().endPosition();
            damage = activeLog.findDamage(afterPosition);
            long endPosition = damage.map(ShardLog.DamagedRange::afterPosition)
                    .orElse(activeLog.getEnd().getPosition());
            summaries.add(LogSummaries.sliceLog(activeLog.getSummary(), afterPosition, endPosition));
        }
        return summaries;
    }

    /** Detaches the active log, and continues with an empty one at {@code base}. */
    void resetTo(LogPoint base) {
        replaceActiveLog(base, metadata.toBuilder().addDetachedLogIndexes(metadata.getActiveLogIndex()));
    }

    /** As {@link #resetTo}, but keeps the log, and the detached ones before it, until {@link #readSalvage} releases them. */
    void abandonLog(LogPoint base) {
        saveMetadata(metadata.toBuilder()
                .addAllAbandonedLogIndexes(metadata.getDetachedLogIndexesList())
                .clearDetachedLogIndexes());
        replaceActiveLog(base, metadata.toBuilder().addAbandonedLogIndexes(metadata.getActiveLogIndex()));
    }

    /** Is called before records up to {@code position} are removed, although a region may lack them. */
    void recordIrregularTrim(long position) {
        if (position > metadata.getIrregularTrimPosition()) {
            saveMetadata(metadata.toBuilder().setIrregularTrimPosition(position));
        }
    }

    long getRetainedAfterPosition() {
        return Math.min(activeLog.getBase().getPosition(), metadata.getIrregularTrimPosition());
    }

    private void replaceActiveLog(LogPoint base, WitnessMetadata.Builder changed) {
        if (isEmpty(activeLog)) {
            activeLog.reset(base);
            return;
        }
        int freeIndex = 0;
        while (changed.getDetachedLogIndexesList().contains(freeIndex)
                || changed.getAbandonedLogIndexesList().contains(freeIndex)) {
            freeIndex++;
        }
        // The journal keeps this order, so a crash in between leaves the previous log active.
        activeLog = getLog(freeIndex);
        activeLog.reset(base);
        saveMetadata(changed.setActiveLogIndex(freeIndex));
    }

    /** Deletes the abandoned logs that {@code read} releases, and answers it. Unless the witness {@code isInUse}, all its logs are parts. */
    SalvagePage.Builder readSalvage(SalvageRead read, boolean isInUse, int pageBytes) {
        List<Integer> indexes = new ArrayList<>();
        for (int index : metadata.getAbandonedLogIndexesList()) {
            ShardLog log = getLog(index);
            if (read.getReleasedPartIdsList()
                    .contains(SalvageParts.createLogPart(log, 0, pageBytes).id())) {
                log.trimThrough(log.getEnd().getPosition());
            }
            if (!isEmpty(log)) {
                indexes.add(index);
            }
        }
        if (indexes.size() < metadata.getAbandonedLogIndexesCount()) {
            saveMetadata(metadata.toBuilder().clearAbandonedLogIndexes().addAllAbandonedLogIndexes(indexes));
        }
        if (!isInUse) {
            indexes.addAll(metadata.getDetachedLogIndexesList());
            indexes.add(metadata.getActiveLogIndex());
        }
        return SalvageParts.readPage(
                indexes.stream()
                        .map(index -> SalvageParts.createLogPart(getLog(index), 0, pageBytes))
                        .toList(),
                read);
    }

    /** Trims all logs through {@code position}, and frees the detached ones that become empty. */
    void trimThrough(long position) {
        if (metadata.getDetachedLogIndexesCount() > 0) {
            metadata.getDetachedLogIndexesList().forEach(index -> getLog(index).trimThrough(position));
            List<Integer> remaining = metadata.getDetachedLogIndexesList().stream()
                    .filter(index -> !isEmpty(getLog(index)))
                    .toList();
            if (remaining.size() < metadata.getDetachedLogIndexesCount()) {
                saveMetadata(metadata.toBuilder().clearDetachedLogIndexes().addAllDetachedLogIndexes(remaining));
            }
        }
        if (position > activeLog.getBase().getPosition()) {
            activeLog.trimThrough(position);
        }
    }

    /** Answers {@code read}. Bodies before the base of the active log come from the detached logs. */
    ChunkPage readPage(ChunkRead read, int pageBytes) {
        ShardLog source = activeLog;
        long endPosition = read.getEndPosition();
        if (read.getContent() == ChunkRead.Content.BODIES) {
            // What a detached log holds after the base of a newer log was never committed, or was abandoned.
            long limit = Math.min(endPosition, activeLog.getBase().getPosition());
            for (int index : metadata.getDetachedLogIndexesList().reversed()) {
                ShardLog detached = getLog(index);
                long basePosition = detached.getBase().getPosition();
                if (Math.max(read.getAfterPosition(), basePosition)
                        < Math.min(limit, detached.getEnd().getPosition())) {
                    source = detached;
                    endPosition = limit;
                }
                limit = Math.min(limit, basePosition);
            }
        }
        ChunkPage page = ChunkPages.readPage(
                source, read.toBuilder().setEndPosition(endPosition).build(), pageBytes);
        return source.equals(activeLog)
                ? page
                : page.toBuilder().clearExhausted().build();
    }

    private ShardLog getLog(int index) {
        return store.getLog(LogIds.compute(shard, index));
    }

    private static boolean isEmpty(ShardLog log) {
        return log.getEnd().getPosition() == log.getBase().getPosition();
    }
}
