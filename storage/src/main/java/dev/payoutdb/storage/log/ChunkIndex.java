package dev.payoutdb.storage.log;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The boundaries, epochs and journal addresses of one shard's chunks, in 20 bytes of primitive arrays for each. */
final class ChunkIndex {
    private static final int MIN_CAPACITY = 16;

    /** What the index holds for one chunk. {@code size} is that of its journal entry. */
    record Location(long epoch, long firstPosition, long lastPosition, long address, int size, boolean bodiesMissing) {
        static Location describeChunk(LogChunk chunk, long address) {
            return new Location(
                    chunk.getEpoch(),
                    chunk.getFirstPosition(),
                    Protos.getLastPosition(chunk),
                    address,
                    Entry.computeSize(chunk),
                    chunk.getBodiesMissing());
        }
    }

    /** The key is the first retained position of the epoch. */
    private final NavigableMap<Long, Long> epochsByPosition = new TreeMap<>();

    private long[] lastPositions = new long[MIN_CAPACITY];
    private long[] addresses = new long[MIN_CAPACITY];
    /** Negated for a chunk whose bodies are missing. */
    private int[] signedSizes = new int[MIN_CAPACITY];
    /** The array index of chunk 0. */
    private int head;

    private int chunkCount;
    private LogPoint base;

    ChunkIndex(LogPoint base) {
        this.base = base;
    }

    LogPoint getBase() {
        return base;
    }

    long getEndPosition() {
        return getPositionBefore(chunkCount);
    }

    LogPoint getEnd() {
        return getPointAt(getEndPosition());
    }

    int getChunkCount() {
        return chunkCount;
    }

    LogPoint getPointAt(long position) {
        return Protos.createPoint(getEpochAt(position), position);
    }

    long getEpochAt(long position) {
        checkPosition(position, base.getPosition());
        Map.Entry<Long, Long> epochStart = epochsByPosition.floorEntry(position);
        return epochStart == null ? base.getEpoch() : epochStart.getValue();
    }

    List<LogPoint> getEpochStarts() {
        List<LogPoint> points = new ArrayList<>();
        epochsByPosition.forEach((position, epoch) -> points.add(Protos.createPoint(epoch, position)));
        return points;
    }

    /** Returns the number of chunks that end at or before {@code position}. */
    int countChunksThrough(long position) {
        int result = Arrays.binarySearch(lastPositions, head, head + chunkCount, position);
        return (result >= 0 ? result + 1 : -result - 1) - head;
    }

    /** Returns the index of the chunk that holds the retained {@code position}. */
    int findChunk(long position) {
        checkPosition(position, base.getPosition() + 1);
        return countChunksThrough(position - 1);
    }

    /** Returns the position that precedes chunk {@code index}, which may be the chunk count. */
    long getPositionBefore(int index) {
        return index == 0 ? base.getPosition() : lastPositions[head + index - 1];
    }

    long getAddress(int index) {
        return addresses[head + index];
    }

    int getSize(int index) {
        return Math.abs(signedSizes[head + index]);
    }

    boolean areBodiesMissing(int index) {
        return signedSizes[head + index] < 0;
    }

    Location getLocation(int index) {
        long lastPosition = lastPositions[head + index];
        return new Location(
                getEpochAt(lastPosition),
                getPositionBefore(index) + 1,
                lastPosition,
                getAddress(index),
                getSize(index),
                areBodiesMissing(index));
    }

    /** Throws unless {@code chunk} can be appended. */
    void checkFollowsEnd(Location chunk) {
        long endPosition = getEndPosition();
        long endEpoch = getEpochAt(endPosition);
        if (chunk.firstPosition() != endPosition + 1
                || chunk.lastPosition() <= endPosition
                || chunk.epoch() < endEpoch) {
            throw new IllegalArgumentException(
                    "The chunk with epoch=%d and positions [%d, %d] cannot follow endEpoch=%d, endPosition=%d"
                            .formatted(
                                    chunk.epoch(), chunk.firstPosition(), chunk.lastPosition(), endEpoch, endPosition));
        }
    }

    void append(Location chunk) {
        checkFollowsEnd(chunk);
        if (head + chunkCount == addresses.length) {
            resizeArrays();
        }
        if (chunkCount == 0 || epochsByPosition.lastEntry().getValue() != chunk.epoch()) {
            epochsByPosition.put(chunk.firstPosition(), chunk.epoch());
        }
        setLocation(chunkCount++, chunk);
    }

    /** Returns the index of the retained chunk with the epoch and the positions of {@code chunk}, or throws. */
    int findMatchingChunk(Location chunk) {
        int index = findChunk(chunk.firstPosition());
        Location retained = getLocation(index);
        checkArgument(
                retained.epoch() == chunk.epoch()
                        && retained.firstPosition() == chunk.firstPosition()
                        && retained.lastPosition() == chunk.lastPosition(),
                "chunk=%s does not match retainedChunk=%s",
                chunk,
                retained);
        return index;
    }

    void setLocation(int index, Location chunk) {
        lastPositions[head + index] = chunk.lastPosition();
        addresses[head + index] = chunk.address();
        signedSizes[head + index] = chunk.bodiesMissing() ? -chunk.size() : chunk.size();
    }

    void truncateAfter(long position) {
        chunkCount = countChunksThrough(position);
        epochsByPosition.tailMap(position, false).clear();
    }

    void trimThrough(long position) {
        int removedCount = countChunksThrough(position);
        LogPoint newBase = getPointAt(getPositionBefore(removedCount));
        if (removedCount < chunkCount) {
            epochsByPosition.put(newBase.getPosition() + 1, getEpochAt(newBase.getPosition() + 1));
        }
        epochsByPosition.headMap(newBase.getPosition(), true).clear();
        base = newBase;
        head += removedCount;
        chunkCount -= removedCount;
        if (addresses.length > 4 * (chunkCount + MIN_CAPACITY)) {
            resizeArrays();
        }
    }

    private void resizeArrays() {
        int end = head + chunkCount + chunkCount / 2 + MIN_CAPACITY;
        lastPositions = Arrays.copyOfRange(lastPositions, head, end);
        addresses = Arrays.copyOfRange(addresses, head, end);
        signedSizes = Arrays.copyOfRange(signedSizes, head, end);
        head = 0;
    }

    private void checkPosition(long position, long minimumPosition) {
        if (position < minimumPosition || position > getEndPosition()) {
            throw new IllegalArgumentException(
                    "position=%d is outside [%d, %d]".formatted(position, minimumPosition, getEndPosition()));
        }
    }
}
