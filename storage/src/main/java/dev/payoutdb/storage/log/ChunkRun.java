package dev.payoutdb.storage.log;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;

/**
 * One element of a {@link ChunkIndex}: consecutive chunks of one epoch, whose entries lie in order in one range of a
 * segment. That range holds no other copy of them. A <em>damaged</em> run has positions and an epoch, but no entries.
 *
 * @param span the length of the range, which includes the entries of other logs
 * @param size the bytes of the run's own entries; an estimate once the run has been split
 */
record ChunkRun(
        Epoch epoch, long firstPosition, long lastPosition, long address, int span, int size, boolean bodiesMissing) {
    private static final long NO_ADDRESS = -1;

    /** With {@link #MAX_MERGED_SIZE}, this bounds the work of reading one chunk of a run. */
    private static final int MAX_MERGED_SPAN = 2 << 20;

    private static final int MAX_MERGED_SIZE = 64 << 10;

    static ChunkRun describeChunk(LogChunk chunk, long address) {
        int size = Entry.computeSize(chunk);
        return new ChunkRun(
                Epoch.of(chunk),
                chunk.getFirstPosition(),
                Protos.getLastPosition(chunk),
                address,
                size,
                size,
                chunk.getBodiesMissing());
    }

    static ChunkRun createDamaged(Epoch epoch, long firstPosition, long lastPosition) {
        return new ChunkRun(epoch, firstPosition, lastPosition, NO_ADDRESS, 0, 0, true);
    }

    boolean isDamaged() {
        return address == NO_ADDRESS;
    }

    long getEndAddress() {
        return address + span;
    }

    /** Returns the part with the positions {@code [first, last]}, which has the same range of addresses. */
    ChunkRun slicePositions(long first, long last) {
        int sliceSize = (int) Math.ceilDiv(size * (last - first + 1), lastPosition - firstPosition + 1);
        return new ChunkRun(epoch, first, last, address, span, sliceSize, bodiesMissing);
    }

    ChunkRun withAddress(long newAddress) {
        return new ChunkRun(epoch, firstPosition, lastPosition, newAddress, span, size, bodiesMissing);
    }

    boolean canMergeWith(ChunkRun next) {
        return epoch.equals(next.epoch)
                && bodiesMissing == next.bodiesMissing
                && next.getEndAddress() - address <= MAX_MERGED_SPAN
                && size + next.size <= MAX_MERGED_SIZE;
    }

    ChunkRun mergeWith(ChunkRun next) {
        int mergedSpan = (int) (next.getEndAddress() - address);
        return new ChunkRun(
                epoch, firstPosition, next.lastPosition, address, mergedSpan, size + next.size, bodiesMissing);
    }
}
