package dev.payoutdb.simulation.history;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.RecordList;
import dev.payoutdb.server.protocol.LogIds;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.storage.log.LogStore;
import dev.payoutdb.storage.log.LogStore.VerificationStep;
import dev.payoutdb.storage.log.ShardLog;
import dev.payoutdb.storage.log.ShardLog.DamagedRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Passes every call to a production log store, and reports appends, commit marks and fsyncs to the monitor. */
final class ObservedLogStore implements LogStore {
    private final LogStore delegate;
    private final ProtocolMonitor monitor;
    private final KnownChunk.DiskId disk;
    private final boolean isNode;
    private final Map<Integer, ObservedLog> logs = new HashMap<>();
    private final List<KnownChunk> unsyncedBodies = new ArrayList<>();
    /** The last record that this process has created as a primary, and the last of those that it has fsynced. */
    private LogPoint createdEnd = LogPoint.getDefaultInstance();

    private LogPoint syncedCreatedEnd = LogPoint.getDefaultInstance();

    ObservedLogStore(LogStore delegate, ProtocolMonitor monitor, KnownChunk.DiskId disk, boolean isNode) {
        this.delegate = delegate;
        this.monitor = monitor;
        this.disk = disk;
        this.isNode = isNode;
    }

    @Override
    public ShardLog getLog(int logId) {
        if (isNode && logId != LogIds.getShard(logId)) {
            // Only the salvage reads a node's abandoned tails, and the final audit checks that.
            return delegate.getLog(logId);
        }
        return logs.computeIfAbsent(logId, _ -> new ObservedLog(LogIds.getShard(logId), delegate.getLog(logId)));
    }

    @Override
    public void sync(Runnable onDurable) {
        List<KnownChunk> covered = List.copyOf(unsyncedBodies);
        unsyncedBodies.clear();
        LogPoint coveredEnd = createdEnd;
        delegate.sync(() -> {
            syncedCreatedEnd = coveredEnd;
            logs.values().forEach(ObservedLog::recordFsyncedCommits);
            covered.forEach(chunk -> chunk.addSyncedBodyHolder(disk));
            onDurable.run();
        });
    }

    @Override
    public long getSizeBytes() {
        return delegate.getSizeBytes();
    }

    @Override
    public long getUsableBytes() {
        return delegate.getUsableBytes();
    }

    @Override
    public long getIndexEntryCount() {
        return delegate.getIndexEntryCount();
    }

    @Override
    public void verifyNext(int maxBytes, Consumer<VerificationStep> onDone) {
        delegate.verifyNext(maxBytes, onDone);
    }

    @Override
    public List<String> getDamagedFiles() {
        return delegate.getDamagedFiles();
    }

    @Override
    public long getDamageCount() {
        return delegate.getDamageCount();
    }

    @Override
    public boolean hasDiscardedLastWrite() {
        return delegate.hasDiscardedLastWrite();
    }

    @Override
    public void completeRepair() {
        delegate.completeRepair();
    }

    @Override
    public void close() {
        delegate.close();
    }

    private final class ObservedLog implements ShardLog {
        private final int shard;
        private final ShardLog log;

        ObservedLog(int shard, ShardLog log) {
            this.shard = shard;
            this.log = log;
            // Opening the journal made durable whatever an earlier incarnation had left unsynced.
            forEachChunkWithBodies(log.getBase().getPosition(), (_, known) -> {
                known.addIndexedBodyHolder(disk);
                // A power cut may have undone the truncation.
                known.getTruncatedWhileUncommitted().remove(disk);
            });
        }

        private void forEachChunkWithBodies(long afterPosition, BiConsumer<LogPoint, KnownChunk> action) {
            for (long position = afterPosition + 1; position <= log.getEnd().getPosition(); ) {
                LogPoint first = log.getPointAt(position);
                KnownChunk known = monitor.getHistory(shard).getChunk(first);
                if (!log.areBodiesMissing(position)) {
                    action.accept(first, known);
                }
                position = Protos.getLastPosition(known.getChunk()) + 1;
            }
        }

        @Override
        public void append(LogChunk chunk) {
            if (!monitor.getHistory(shard).isKnown(chunk)) {
                createdEnd = Protos.getLastPoint(chunk);
                checkReplayPosition(chunk);
            } else if (isNode) {
                monitor.getCopiedChunks(disk.processName()).recordAppend(chunk);
            }
            trackBodies(chunk, monitor.getHistory(shard).recordAppend(disk.processName(), log.getEnd(), chunk));
            log.append(chunk);
        }

        @Override
        public void replaceChunk(LogChunk chunk) {
            if (!isNode && log.isDamagedAt(chunk.getFirstPosition())) {
                monitor.getHistory(shard).getChunk(Protos.getFirstPoint(chunk)).recordUnreadable(disk);
            }
            long position = chunk.getFirstPosition();
            if (log.isDamagedAt(position)) {
                monitor.countPath(isNode ? "node.chunk-repaired" : "witness.chunk-repaired");
            }
            LogPoint previous = log.getPointAt(position - 1);
            trackBodies(chunk, monitor.getHistory(shard).recordAppend(disk.processName(), previous, chunk));
            log.replaceChunk(chunk);
        }

        @Override
        public boolean hasDamage() {
            return log.hasDamage();
        }

        @Override
        public boolean isDamagedAt(long position) {
            return log.isDamagedAt(position);
        }

        @Override
        public Optional<DamagedRange> findDamage(long afterPosition) {
            return log.findDamage(afterPosition);
        }

        @Override
        public boolean mayHaveLostChanges() {
            return log.mayHaveLostChanges();
        }

        @Override
        public void invalidateBodilessChunks(long afterPosition, long endPosition) {
            log.invalidateBodilessChunks(afterPosition, endPosition);
        }

        @Override
        public void markCommitted(long position) {
            if (isNode && position > log.getBase().getPosition()) {
                monitor.recordCommit(disk.processName(), shard, log.getPointAt(position));
                if (log.getEpochAt(position) == createdEnd.getEpoch()) {
                    monitor.getCopiedChunks(disk.processName()).coverThrough(position);
                }
                // A sealed primary may get its last acknowledgements after its successor has committed those records.
                if (log.getEpochAt(position) == syncedCreatedEnd.getEpoch()
                        && position <= syncedCreatedEnd.getPosition()) {
                    monitor.recordFsynced(disk.processName(), shard, log.getPointAt(position));
                }
            }
            log.markCommitted(position);
            recordFsyncedCommits();
        }

        /** The fsync of a primary's own record also covers the committed records that it has copied before it. */
        private void recordFsyncedCommits() {
            long position = Math.min(log.getCommittedPosition(), syncedCreatedEnd.getPosition());
            if (isNode
                    && position > log.getBase().getPosition()
                    && LogSummaries.contains(log.getSummary(), syncedCreatedEnd)) {
                monitor.recordFsynced(disk.processName(), shard, log.getPointAt(position));
            }
        }

        @Override
        public void truncateAfter(long position) {
            if (position < log.getEnd().getPosition()) {
                monitor.countPath(isNode ? "node.tail-truncated" : "witness.tail-truncated");
            }
            forEachChunkWithBodies(position, (first, known) -> {
                if (!monitor.getHistory(shard).isCommitted(first)) {
                    known.getTruncatedWhileUncommitted().add(disk);
                }
            });
            log.truncateAfter(position);
        }

        @Override
        public void trimThrough(long position) {
            long basePosition = log.getBase().getPosition();
            log.trimThrough(position);
            if (log.getBase().getPosition() > basePosition) {
                monitor.countPath(isNode ? "node.trimmed" : "witness.trimmed");
                if (!isNode) {
                    monitor.getHistory(shard)
                            .recordWitnessTrim(disk, log.getBase().getPosition());
                }
                checkBase();
            }
        }

        @Override
        public void reset(LogPoint base) {
            monitor.countPath(isNode ? "node.log-reset" : "witness.log-reset");
            monitor.getCopiedChunks(disk.processName()).recordReset(base);
            log.reset(base);
            checkBase();
        }

        private void checkReplayPosition(LogChunk created) {
            if (created.getEpoch() > log.getEnd().getEpoch()) {
                LogRecord start =
                        Protos.parse(RecordList.parser(), created.getEvidence()).getRecords(0);
                monitor.getCopiedChunks(disk.processName())
                        .checkEpochStart(
                                disk.processName(),
                                created.getEpoch(),
                                log.getSummary(),
                                start.getEpochStart().getReplayPosition());
            }
        }

        private void checkBase() {
            if (!isNode) {
                monitor.checkWitnessBase(
                        disk.processName(), shard, log.getBase().getPosition());
            }
        }

        @Override
        public LogPoint getBase() {
            return log.getBase();
        }

        @Override
        public LogPoint getEnd() {
            return log.getEnd();
        }

        @Override
        public LogSummary getSummary() {
            return log.getSummary();
        }

        @Override
        public long getEpochAt(long position) {
            return log.getEpochAt(position);
        }

        @Override
        public LogPoint getPointAt(long position) {
            return log.getPointAt(position);
        }

        @Override
        public boolean areBodiesMissing(long position) {
            return log.areBodiesMissing(position);
        }

        @Override
        public long findEndOfWholeChunks(long afterPosition, long endPosition) {
            return log.findEndOfWholeChunks(afterPosition, endPosition);
        }

        @Override
        public List<LogChunk> read(long afterPosition, long endPosition, int maxBytes) {
            return log.read(afterPosition, endPosition, maxBytes);
        }

        @Override
        public void archiveAfter(long position) {
            log.archiveAfter(position);
        }

        @Override
        public long getCommittedPosition() {
            return log.getCommittedPosition();
        }

        @Override
        public ByteString getMetadata() {
            return log.getMetadata();
        }

        @Override
        public void setMetadata(ByteString metadata) {
            log.setMetadata(metadata);
        }

        private void trackBodies(LogChunk chunk, KnownChunk known) {
            if (!chunk.getBodies().isEmpty()) {
                unsyncedBodies.add(known);
                known.getTruncatedWhileUncommitted().remove(disk);
            }
        }
    }
}
