package dev.payoutdb.storage.log;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link ChunkRun}s that cover one log from its base to its end, in 40 bytes of one primitive array for each. */
final class ChunkIndex {
    /** The {@code mergeAddress} with which a chunk always gets a run of its own. */
    static final long NO_MERGE = Long.MAX_VALUE;

    private static final int MIN_CAPACITY = 16;
    private static final int LAST_POSITION_FIELD = 0;
    private static final int EPOCH_FIELD = 1;
    private static final int ADDRESS_FIELD = 2;
    /** The span in the upper 32 bits, then the size, and {@code bodiesMissing} in the lowest bit. */
    private static final int SIZES_FIELD = 3;

    private static final int EPOCH_ID_FIELD = 4;
    private static final int FIELD_COUNT = 5;
    static final int RUN_BYTES = FIELD_COUNT * Long.BYTES;

    /** Is told of the undamaged runs that enter and leave the index. */
    interface Listener {
        void onAdded(ChunkRun run);

        void onRemoved(ChunkRun run);
    }

    private long[] fields = new long[MIN_CAPACITY * FIELD_COUNT];
    /** The number of trimmed runs that precede run 0 in {@link #fields}. */
    private int head;

    private int runCount;
    private int damagedRunCount;
    private LogPoint base;
    private @Nullable Listener listener;
    /** The chunk whose entry is this log's newest. Only its run can be extended without spanning an obsolete copy. */
    private @Nullable ChunkRun lastStored;

    ChunkIndex(LogPoint base) {
        this.base = base;
    }

    /** Reads what {@link #encode} wrote for a log with {@code base}. */
    static ChunkIndex decode(LogPoint base, ByteBuffer source) {
        ChunkIndex index = new ChunkIndex(base);
        index.runCount = source.getInt();
        index.fields = new long[index.runCount * FIELD_COUNT];
        source.asLongBuffer().get(index.fields);
        source.position(source.position() + index.fields.length * Long.BYTES);
        for (int i = 0; i < index.runCount; i++) {
            index.reportAdded(index.getRun(i));
        }
        return index;
    }

    int getEncodedSize() {
        return Integer.BYTES + runCount * RUN_BYTES;
    }

    void encode(ByteBuffer target) {
        int endOffset = target.position() + getEncodedSize();
        target.putInt(runCount).asLongBuffer().put(fields, head * FIELD_COUNT, runCount * FIELD_COUNT);
        target.position(endOffset);
    }

    /** Sets the listener, and reports the present runs to it. */
    void setListener(Listener listener) {
        this.listener = listener;
        damagedRunCount = 0;
        for (int i = 0; i < runCount; i++) {
            reportAdded(getRun(i));
        }
    }

    LogPoint getBase() {
        return base;
    }

    long getEndPosition() {
        return getPositionBefore(runCount);
    }

    LogPoint getEnd() {
        return getPointAt(getEndPosition());
    }

    int getRunCount() {
        return runCount;
    }

    boolean hasDamagedRuns() {
        return damagedRunCount > 0;
    }

    LogPoint getPointAt(long position) {
        return getEpochAt(position).createPoint(position);
    }

    Epoch getEpochAt(long position) {
        return position == base.getPosition() ? Epoch.of(base) : getRunEpoch(findRun(position));
    }

    private Epoch getRunEpoch(int index) {
        return new Epoch(getField(index, EPOCH_FIELD), (int) getField(index, EPOCH_ID_FIELD));
    }

    /** Returns whether the base or a retained record has that epoch and position. */
    boolean containsRecord(Epoch epoch, long position) {
        return position >= base.getPosition()
                && position <= getEndPosition()
                && getEpochAt(position).equals(epoch);
    }

    /** Returns the summary. The epochs of the runs must not decrease. */
    LogSummary getSummary() {
        LogSummary.Builder summary = LogSummary.newBuilder().setBase(base).setEndPosition(getEndPosition());
        for (int i = 0; i < runCount; i = countRunsUpTo(EPOCH_FIELD, getField(i, EPOCH_FIELD))) {
            summary.addEpochStarts(getRunEpoch(i).createPoint(getPositionBefore(i) + 1));
        }
        return summary.build();
    }

    /** Returns the number of runs that end at or before {@code position}. */
    int countRunsThrough(long position) {
        return countRunsUpTo(LAST_POSITION_FIELD, position);
    }

    /** Returns the index of the run that holds the retained {@code position}. */
    int findRun(long position) {
        if (position <= base.getPosition() || position > getEndPosition()) {
            throw new IllegalArgumentException(
                    "position=%d is outside (%d, %d]".formatted(position, base.getPosition(), getEndPosition()));
        }
        return countRunsThrough(position - 1);
    }

    /** Returns the position that precedes run {@code index}, which may be the run count. */
    long getPositionBefore(int index) {
        return index == 0 ? base.getPosition() : getField(index - 1, LAST_POSITION_FIELD);
    }

    ChunkRun getRun(int index) {
        long sizes = getField(index, SIZES_FIELD);
        return new ChunkRun(
                getRunEpoch(index),
                getPositionBefore(index) + 1,
                getField(index, LAST_POSITION_FIELD),
                getField(index, ADDRESS_FIELD),
                (int) (sizes >>> Integer.SIZE),
                (int) sizes >>> 1,
                (sizes & 1) == 1);
    }

    /** Throws unless {@code chunk} can be appended. */
    void checkFollowsEnd(ChunkRun chunk) {
        long endPosition = getEndPosition();
        Epoch endEpoch = getEpochAt(endPosition);
        if (chunk.firstPosition() != endPosition + 1
                || chunk.lastPosition() <= endPosition
                || (chunk.epoch().number() <= endEpoch.number()
                        && !chunk.epoch().equals(endEpoch))) {
            throw new IllegalArgumentException(
                    "The chunk with epoch=%s and positions [%d, %d] cannot follow endEpoch=%s, endPosition=%d"
                            .formatted(
                                    chunk.epoch(), chunk.firstPosition(), chunk.lastPosition(), endEpoch, endPosition));
        }
    }

    /**
     * Like {@link #putRun}, for the chunk of this log's newest entry. It joins the preceding run if that has room, and
     * starts at or after {@code mergeAddress}.
     */
    void putChunk(ChunkRun chunk, long mergeAddress) {
        ChunkRun run = chunk;
        long previousPosition = chunk.firstPosition() - 1;
        if (lastStored != null
                && lastStored.address() >= mergeAddress
                && lastStored.lastPosition() == previousPosition
                && previousPosition > base.getPosition()) {
            ChunkRun previous = getRun(findRun(previousPosition));
            if (previous.address() >= mergeAddress
                    && previous.getEndAddress() == lastStored.getEndAddress()
                    && previous.canMergeWith(chunk)) {
                run = previous.mergeWith(chunk);
            }
        }
        putRun(run);
        lastStored = chunk;
    }

    /** Appends {@code run}, or lets it replace the retained positions that it covers. */
    void putRun(ChunkRun run) {
        if (run.firstPosition() == getEndPosition() + 1) {
            replaceRuns(runCount, runCount, List.of(run));
            return;
        }
        int firstIndex = findRun(run.firstPosition());
        int lastIndex = findRun(Math.min(run.lastPosition(), getEndPosition()));
        ChunkRun first = getRun(firstIndex);
        ChunkRun last = getRun(lastIndex);
        List<ChunkRun> replacements = new ArrayList<>(3);
        if (first.firstPosition() < run.firstPosition()) {
            replacements.add(first.slicePositions(first.firstPosition(), run.firstPosition() - 1));
        }
        replacements.add(run);
        if (last.lastPosition() > run.lastPosition()) {
            replacements.add(last.slicePositions(run.lastPosition() + 1, last.lastPosition()));
        }
        replaceRuns(firstIndex, lastIndex + 1, replacements);
    }

    /** Replaces the runs {@code [startIndex, endIndex)}. The result must cover consecutive positions. */
    void replaceRuns(int startIndex, int endIndex, List<ChunkRun> replacements) {
        reportRemoved(startIndex, endIndex);
        int growth = replacements.size() - (endIndex - startIndex);
        if ((head + runCount + growth) * FIELD_COUNT > fields.length) {
            resizeArray(runCount + growth);
        }
        if (growth != 0) {
            int tailOffset = (head + endIndex) * FIELD_COUNT;
            System.arraycopy(
                    fields, tailOffset, fields, tailOffset + growth * FIELD_COUNT, (runCount - endIndex) * FIELD_COUNT);
            runCount += growth;
        }
        int offset = (head + startIndex) * FIELD_COUNT;
        for (ChunkRun run : replacements) {
            fields[offset + LAST_POSITION_FIELD] = run.lastPosition();
            fields[offset + EPOCH_FIELD] = run.epoch().number();
            fields[offset + EPOCH_ID_FIELD] = run.epoch().id();
            fields[offset + ADDRESS_FIELD] = run.address();
            fields[offset + SIZES_FIELD] =
                    ((long) run.span() << Integer.SIZE) | ((long) run.size() << 1) | (run.bodiesMissing() ? 1 : 0);
            offset += FIELD_COUNT;
            reportAdded(run);
        }
    }

    /** Removes all after {@code position}, which must be a chunk boundary from the base to the end. */
    void truncateAfter(long position) {
        if (position == getEndPosition()) {
            return;
        }
        int index = findRun(position + 1);
        ChunkRun cut = getRun(index);
        replaceRuns(
                index,
                runCount,
                cut.firstPosition() > position
                        ? List.of()
                        : List.of(cut.slicePositions(cut.firstPosition(), position)));
        lastStored = null;
    }

    /** Removes all up to {@code newBase}, which must be a retained chunk boundary. */
    void trimThrough(LogPoint newBase) {
        int removedCount = countRunsThrough(newBase.getPosition());
        reportRemoved(0, removedCount);
        base = newBase;
        head += removedCount;
        runCount -= removedCount;
        if (fields.length / FIELD_COUNT > 4 * (runCount + MIN_CAPACITY)) {
            resizeArray(runCount);
        }
    }

    private long getField(int index, int field) {
        return fields[(head + index) * FIELD_COUNT + field];
    }

    /** Returns the number of runs whose {@code field}, which must be sorted, is at most {@code value}. */
    private int countRunsUpTo(int field, long value) {
        int low = 0;
        int high = runCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getField(middle, field) <= value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void reportAdded(ChunkRun run) {
        if (run.isDamaged()) {
            damagedRunCount++;
        } else if (listener != null) {
            listener.onAdded(run);
        }
    }

    private void reportRemoved(int startIndex, int endIndex) {
        for (int i = startIndex; i < endIndex; i++) {
            ChunkRun run = getRun(i);
            if (run.isDamaged()) {
                damagedRunCount--;
            } else if (listener != null) {
                listener.onRemoved(run);
            }
        }
    }

    private void resizeArray(int requiredRunCount) {
        int capacity = requiredRunCount + requiredRunCount / 4 + MIN_CAPACITY;
        fields = Arrays.copyOfRange(fields, head * FIELD_COUNT, (head + capacity) * FIELD_COUNT);
        head = 0;
    }
}
