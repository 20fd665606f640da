package dev.payoutdb.server.witness;

import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.storage.log.LogStore;

/** How full a witness is. It refuses new payouts before its disk is full, because a failed write would stop it. */
final class WitnessCapacity {
    /** The reserve takes what a recovery and the outbox append to a full witness, and the copies of a compaction. */
    private static final int RESERVED_DISK_PERCENT = 5;

    private static final int MIN_RESERVED_SEGMENTS = 4;

    /** Trimming cannot shrink a journal below this. */
    private static final int MIN_CAPACITY_SEGMENTS = 4;

    private final Environment environment;
    private final LogStore store;

    /** The size that the journal would have on a full disk. */
    private long diskBytes;

    WitnessCapacity(Environment environment, LogStore store) {
        this.environment = environment;
        this.store = store;
        measureDisk();
    }

    void measureDisk() {
        diskBytes = store.getSizeBytes() + store.getUsableBytes();
    }

    /** Returns the used share of the journal's capacity, or of that of its index if that is larger. */
    double computeUsedShare() {
        long segmentBytes = environment.getSetting(Setting.LOG_SEGMENT_BYTES);
        long reservedBytes = Math.max(diskBytes / 100 * RESERVED_DISK_PERCENT, MIN_RESERVED_SEGMENTS * segmentBytes);
        long capacityBytes = Math.min(
                environment.getSetting(Setting.WITNESS_CAPACITY_BYTES),
                Math.max(diskBytes - reservedBytes, MIN_CAPACITY_SEGMENTS * segmentBytes));
        return Math.max(
                (double) store.getSizeBytes() / capacityBytes,
                (double) store.getIndexEntryCount() / environment.getSetting(Setting.WITNESS_CAPACITY_CHUNKS));
    }
}
