package dev.payoutdb.storage.log;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.runtime.Disk;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A {@link LogStore} on a {@link Disk}. docs/formats.md describes the files. */
public final class JournalLogStore implements LogStore {
    private final Journal journal;
    private final Compactor compactor;
    private final JournalShardLog.Context context;
    private final Map<Integer, JournalShardLog> logs = new TreeMap<>();

    private JournalLogStore(Disk disk, EventLoop loop, long segmentBytes, SegmentSet segments) {
        this.journal = new Journal(disk, loop, segmentBytes, segments, this::createCheckpoints);
        this.compactor = new Compactor(journal, segments, segmentBytes, logs.values());
        this.context = new JournalShardLog.Context(disk, journal, segments, compactor::startPass);
    }

    /**
     * Opens the journal on {@code disk}, or creates an empty one, blocking. All that it then holds is durable.
     *
     * @param segmentBytes the size of entries after which a new segment starts
     * @throws CorruptLogException if fsynced bytes are damaged or a segment is missing
     * @throws UnsupportedFormatException if a segment has another format version
     */
    public static JournalLogStore open(Disk disk, EventLoop loop, long segmentBytes) {
        checkArgument(segmentBytes > 0, "segmentBytes must be positive, was %s", segmentBytes);
        SegmentSet segments = new SegmentSet(disk, loop);
        try {
            Collection<ShardReplay> replays = new JournalRecovery(disk, segments).replaySegments(loop.nanoTime());
            JournalLogStore store = new JournalLogStore(disk, loop, segmentBytes, segments);
            for (ShardReplay replay : replays) {
                ShardCheckpoint checkpoint = replay.createCheckpoint();
                store.logs.put(checkpoint.shard(), new JournalShardLog(store.context, checkpoint, replay.buildIndex()));
            }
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
            return new JournalShardLog(context, ShardCheckpoint.createEmpty(shard, base), new ChunkIndex(base));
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
    public long getChunkCount() {
        return context.segments().getLiveEntryCount();
    }

    @Override
    public void close() {
        journal.close();
    }

    private List<ShardCheckpoint> createCheckpoints() {
        return logs.values().stream().map(JournalShardLog::createCheckpoint).toList();
    }

    /** Continues the deletions and the compaction that the end of the previous process may have interrupted. */
    private void resumeReclamation() {
        if (!journal.isClosed()) {
            journal.deleteObsoleteSegments();
            compactor.startPass();
        }
    }
}
