package dev.payoutdb.server.witness;

import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.proto.WitnessAppend;
import dev.payoutdb.core.proto.WitnessSpace;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.protocol.WitnessSpaces;
import dev.payoutdb.storage.log.LogStore;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * How full a witness is. A failed write would stop it, and the other two of its group at the same time, because their
 * journals are equal. So it takes less and less as its disk fills, and never a chunk that does not fit.
 */
final class WitnessCapacity {
    /** The reserve takes what a recovery, the outbox and operators append to a full witness. */
    private static final int RESERVED_DISK_PERCENT = 5;

    private static final int MIN_RESERVED_SEGMENTS = 4;

    /** Trimming cannot shrink a journal below this. */
    private static final int MIN_CAPACITY_SEGMENTS = 4;

    /** Reserved in addition for the batch and the outcome of each pending payout, up to half of the disk. Both have its key. */
    private static final int BACKLOG_BYTES_PER_PAYOUT = 2 * PayoutValidator.MAX_KEY_LENGTH + 130;

    /** Covers the chunk by which an append may exceed a page. */
    private static final int CHUNK_BYTES = 256 << 10;

    /** Stays free for seals and trims. */
    private static final int METADATA_BYTES = 64 << 10;

    private final Map<Integer, Long> backlogCountsByShard = new HashMap<>();
    private long backlogCount;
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

    void recordBacklog(int shard, long shardBacklogCount) {
        backlogCount +=
                shardBacklogCount - Objects.requireNonNullElse(backlogCountsByShard.put(shard, shardBacklogCount), 0L);
    }

    WitnessSpace computeSpace() {
        long freeBytes = computeSpareDiskBytes() - store.getSizeBytes();
        if (freeBytes < computeReservedBytes() / 4) {
            return WitnessSpace.SPACE_FOR_EPOCH_STARTS;
        }
        if (freeBytes < computeReservedBytes() / 2) {
            return WitnessSpace.SPACE_FOR_OUTCOMES;
        }
        return computeUsedShare() >= 1 ? WitnessSpace.SPACE_FOR_BATCHES : WitnessSpace.SPACE_FOR_PAYOUTS;
    }

    /** Returns 100 or more if, and only if, the witness takes no new payouts. */
    int computeUsedPercent() {
        int percent = (int) (100 * computeUsedShare());
        return computeSpace() == WitnessSpace.SPACE_FOR_PAYOUTS ? percent : Math.max(100, percent);
    }

    /** Returns whether the witness takes the chunks of {@code append}. */
    boolean acceptsChunks(WitnessAppend append) {
        return WitnessSpaces.acceptsChunks(computeSpace(), append)
                && store.getSizeBytes() + append.getSerializedSize() + METADATA_BYTES <= diskBytes;
    }

    /** Returns the disk's size without the room for one append, and for the copies of one segment's compaction. */
    private long computeSpareDiskBytes() {
        return diskBytes
                - environment.getSetting(Setting.LOG_SEGMENT_BYTES)
                - environment.getSetting(Setting.PAGE_BYTES)
                - CHUNK_BYTES;
    }

    private long computeReservedBytes() {
        return Math.max(
                diskBytes / 100 * RESERVED_DISK_PERCENT,
                MIN_RESERVED_SEGMENTS * environment.getSetting(Setting.LOG_SEGMENT_BYTES));
    }

    /** Returns the used share of the journal's capacity, or of that of its index if that is larger. */
    double computeUsedShare() {
        long segmentBytes = environment.getSetting(Setting.LOG_SEGMENT_BYTES);
        long reservedBytes = computeReservedBytes() + Math.min(diskBytes / 2, backlogCount * BACKLOG_BYTES_PER_PAYOUT);
        long capacityBytes = Math.min(
                environment.getSetting(Setting.WITNESS_CAPACITY_BYTES),
                Math.max(computeSpareDiskBytes() - reservedBytes, MIN_CAPACITY_SEGMENTS * segmentBytes));
        return Math.max(
                (double) store.getSizeBytes() / capacityBytes,
                (double) store.getIndexEntryCount() / environment.getSetting(Setting.WITNESS_CAPACITY_CHUNKS));
    }
}
