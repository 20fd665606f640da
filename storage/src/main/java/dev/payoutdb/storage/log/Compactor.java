package dev.payoutdb.storage.log;

import java.util.Collection;

/**
 * Moves live chunks out of the oldest segments while most of the journal is garbage. Segments are deleted in order, so
 * a few chunks of an idle shard would otherwise keep all that the other shards write afterwards. A pass continues
 * without further changes, because a full witness receives none.
 */
final class Compactor {
    /** Bounds the time for which one step occupies the event loop. */
    private static final int MAX_MOVED_BYTES_PER_STEP = 256 << 10;

    private final Journal journal;
    private final SegmentSet segments;
    private final long segmentBytes;
    private final Collection<JournalShardLog> logs;

    /** The pass moves no segment that ends after this address, so it ends even if its copies are mostly overhead. */
    private long passEndAddress;

    private boolean awaitingSync;

    /** Creates a compactor for {@code logs}, which is a live view of the store's logs. */
    Compactor(Journal journal, SegmentSet segments, long segmentBytes, Collection<JournalShardLog> logs) {
        this.journal = journal;
        this.segments = segments;
        this.segmentBytes = segmentBytes;
        this.logs = logs;
    }

    /** Starts a pass over the present segments, or extends the running pass to them. */
    void startPass() {
        passEndAddress = journal.getEndAddress();
        if (!awaitingSync) {
            runStep();
        }
    }

    private void runStep() {
        // The segments before this one only wait for their deletion.
        Segment source = segments.getOldestLive();
        long addressLimit = segments.getAddressLimit(source);
        long retainedBytes = journal.getEndAddress() - source.getStartAddress();
        awaitingSync =
                addressLimit <= passEndAddress && (retainedBytes - 2 * segments.getLiveBytes()) / 3 > segmentBytes;
        if (awaitingSync) {
            long remainingBytes = Math.min(source.getLiveBytes(), MAX_MOVED_BYTES_PER_STEP);
            for (JournalShardLog log : logs) {
                remainingBytes -= log.moveChunks(addressLimit, remainingBytes);
            }
            journal.sync(this::runStep);
        }
    }
}
