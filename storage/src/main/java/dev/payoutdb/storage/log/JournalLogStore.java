package dev.payoutdb.storage.log;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.runtime.Disk;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.storage.log.LogStore.VerificationStep;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A {@link LogStore} on a {@link Disk}. docs/formats.md describes the files. */
public final class JournalLogStore implements LogStore {
    /** The index file is rewritten after this many segments, or this many times its own size if that is more. */
    private static final int INDEX_FILE_INTERVAL = 8;

    private final EventLoop loop;
    private final long segmentBytes;
    private final SegmentSet segments;
    private final JournalDamage damage;
    private final IndexFile indexFile;
    private final Journal journal;
    private final Compactor compactor;
    private final JournalVerifier verifier;
    private final JournalShardLog.Context context;
    private final Map<Integer, JournalShardLog> logs = new TreeMap<>();
    private final boolean openedWithDamage;
    private final boolean discardedLastWrite;
    private long nextIndexFileAddress;

    private JournalLogStore(Disk disk, EventLoop loop, long segmentBytes, long denseRunCount, SegmentSet segments) {
        this.loop = loop;
        this.segmentBytes = segmentBytes;
        this.segments = segments;
        damage = new JournalDamage(segments);
        indexFile = new IndexFile(disk);
        SegmentOpener opener = new SegmentOpener(disk, segments, damage);
        long endAddress = opener.openSegments(loop.nanoTime());
        discardedLastWrite = opener.hasDiscardedBytes();
        Collection<ShardReplay> replays =
                new JournalRecovery(segments, damage, denseRunCount).replaySegments(indexFile, endAddress);
        journal = new Journal(disk, loop, segmentBytes, segments, endAddress, new SegmentStart());
        compactor = new Compactor(journal, segments, segmentBytes, logs.values());
        context =
                new JournalShardLog.Context(loop, disk, journal, segments, damage, denseRunCount, compactor::startPass);
        verifier = new JournalVerifier(loop, context, logs.values());
        for (ShardReplay replay : replays) {
            JournalShardLog log = replay.createLog(context);
            logs.put(log.createCheckpoint().shard(), log);
        }
        if (damage.getCount() == 0
                && logs.values().stream().anyMatch(log -> log.hasDamage() || log.mayHaveLostChanges())) {
            damage.reportDamage(getMissingFileName(), "it is missing, or its damage was not repaired");
        }
        openedWithDamage = damage.getCount() > 0;
    }

    /**
     * Opens the journal on {@code disk}, or creates an empty one, blocking. It verifies every entry, and all that it then
     * holds is durable. Chunks in damaged, truncated or missing segments become {@link ShardLog#findDamage damage}.
     *
     * @param segmentBytes the size of entries after which a new segment starts
     * @throws CorruptLogException if valid entries contradict each other
     * @throws UnsupportedFormatException if a segment has a newer format version
     */
    public static JournalLogStore open(Disk disk, EventLoop loop, long segmentBytes) {
        return openStore(disk, loop, segmentBytes, Long.MAX_VALUE);
    }

    /**
     * Like {@link #open}, for a journal that may grow as large as its disk. Once the indexes take {@code segmentBytes} of
     * heap, small chunks share their elements, and are trimmed together. The indexes are stored periodically, so an open
     * verifies only the newest entries. See journal/witness-capacity.md.
     */
    public static JournalLogStore openSparse(Disk disk, EventLoop loop, long segmentBytes) {
        return openStore(disk, loop, segmentBytes, segmentBytes / ChunkIndex.RUN_BYTES);
    }

    private static JournalLogStore openStore(Disk disk, EventLoop loop, long segmentBytes, long denseRunCount) {
        checkArgument(segmentBytes > 0, "segmentBytes must be positive, was %s", segmentBytes);
        SegmentSet segments = new SegmentSet(disk, loop);
        try {
            JournalLogStore store = new JournalLogStore(disk, loop, segmentBytes, denseRunCount, segments);
            loop.execute(store::resumeReclamation);
            return store;
        } catch (RuntimeException e) {
            segments.close();
            throw e;
        }
    }

    @Override
    public ShardLog getLog(int shard) {
        return logs.computeIfAbsent(shard, _ -> {
            LogPoint base = LogPoint.getDefaultInstance();
            return new JournalShardLog(
                    context, ShardCheckpoint.createEmpty(shard, base), new ChunkIndex(base), openedWithDamage);
        });
    }

    @Override
    public void sync(Runnable onDurable) {
        journal.sync(onDurable);
    }

    @Override
    public long getSizeBytes() {
        return journal.getSizeBytes();
    }

    @Override
    public long getUsableBytes() {
        return context.disk().getUsableBytes() - (journal.getEndAddress() - journal.getDurableAddress());
    }

    @Override
    public long getIndexEntryCount() {
        return segments.getLiveRunCount();
    }

    @Override
    public void verifyNext(int maxBytes, Consumer<VerificationStep> onDone) {
        checkArgument(maxBytes > 0, "maxBytes must be positive, was %s", maxBytes);
        verifier.verifyNext(maxBytes, onDone);
    }

    @Override
    public List<String> getDamagedFiles() {
        List<String> fileNames = damage.getFileNames();
        return fileNames.isEmpty() && hasDamagedChunks() ? List.of(getMissingFileName()) : fileNames;
    }

    @Override
    public long getDamageCount() {
        return damage.getCount();
    }

    @Override
    public boolean hasDiscardedLastWrite() {
        return discardedLastWrite;
    }

    @Override
    public void completeRepair() {
        if (damage.getCount() == 0) {
            return;
        }
        long endAddress = journal.getEndAddress();
        logs.values().forEach(JournalShardLog::appendCheckpointAfterDamage);
        if (journal.getEndAddress() > endAddress) {
            sync(() -> {});
        }
        if (!damage.getFileNames().isEmpty() && isDamageUnused()) {
            long damageCount = damage.getCount();
            sync(() -> {
                // The replacements of damage that was found since may not be durable yet.
                if (damage.getCount() == damageCount) {
                    damage.overwriteAll(journal.getDurableAddress());
                }
            });
        }
    }

    @Override
    public void close() {
        journal.close();
    }

    private boolean hasDamagedChunks() {
        return logs.values().stream().anyMatch(ShardLog::hasDamage);
    }

    /** Chunks that are damaged without any invalid byte were in a segment before the oldest one. */
    private String getMissingFileName() {
        return Segment.formatFileName(segments.getOldest().getHeader().sequence() - 1);
    }

    private boolean isDamageUnused() {
        if (hasDamagedChunks()) {
            return false;
        }
        // The read of one log may have found invalid bytes that belong to another.
        damage.getAddressRanges()
                .forEach(range ->
                        logs.values().forEach(log -> log.isolateDamage(range.lowerEndpoint(), range.upperEndpoint())));
        return !hasDamagedChunks();
    }

    /** Continues the deletions and the compaction that the end of the previous process may have interrupted. */
    private void resumeReclamation() {
        if (!journal.isClosed()) {
            journal.deleteObsoleteSegments();
            // Moving a chunk is a change, which would end mayHaveLostChanges before the owner of the log has seen it.
            if (logs.values().stream().noneMatch(ShardLog::mayHaveLostChanges)) {
                compactor.startPass();
            }
        }
    }

    private final class SegmentStart implements Journal.SegmentListener {
        @Override
        public List<ShardCheckpoint> createCheckpoints() {
            return logs.values().stream().map(JournalShardLog::createCheckpoint).toList();
        }

        @Override
        public void onSegmentStarted() {
            if (!context.isSparse()
                    || journal.getSizeBytes() < INDEX_FILE_INTERVAL * segmentBytes
                    || journal.getEndAddress() < nextIndexFileAddress) {
                return;
            }
            ByteBuffer content = IndexFile.encodeContent(
                    segments.getAll(),
                    logs.values().stream().map(JournalShardLog::getIndex).toList());
            nextIndexFileAddress =
                    journal.getEndAddress() + INDEX_FILE_INTERVAL * Math.max(segmentBytes, content.remaining());
            // The file may name the segment only once the segment's header is durable.
            sync(() -> loop.executeBlocking(() -> segments.runIfOpen(() -> indexFile.writeContent(content)), () -> {}));
        }
    }
}
