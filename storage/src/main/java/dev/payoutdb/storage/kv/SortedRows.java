package dev.payoutdb.storage.kv;

import static dev.payoutdb.storage.kv.MappedRows.DIGIT_BYTES;
import static dev.payoutdb.storage.kv.MappedRows.ROW_START;
import static dev.payoutdb.storage.kv.MappedRows.TOUCHED_ROW_COUNT;

import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the newest row of each key in a log, in key order. It sorts one window of keys at a time, which bounds its heap. Each
 * window takes a pass over the log that verifies every row.
 */
final class SortedRows implements RowCursor {
    /** Sorting takes 32 bytes for each key of a window. */
    private static final int WINDOW_KEY_COUNT = 1 << 19;

    private final MappedRows rows;
    private final byte[] endKey;
    private final int windowKeyCount;

    // The offsets are those of all keys in [windowStartKey, windowEndKey).
    private byte[] windowStartKey = {};
    private byte[] windowEndKey = {};
    private long[] offsets = {};
    private int nextIndex;

    @SuppressWarnings("UnusedVariable") // Its writes keep the compiler from removing the loads.
    private long loadedSum;

    /** The cursor starts at the first key, and stops before {@code endKey}. */
    SortedRows(MappedRows rows, byte[] endKey) {
        this(rows, endKey, WINDOW_KEY_COUNT);
    }

    SortedRows(MappedRows rows, byte[] endKey, int windowKeyCount) {
        this.rows = rows;
        this.endKey = endKey;
        this.windowKeyCount = windowKeyCount;
    }

    /** Moves the cursor to {@code startKey}, and returns it. */
    SortedRows seek(byte[] startKey) {
        if (Arrays.compareUnsigned(startKey, windowStartKey) < 0
                || Arrays.compareUnsigned(startKey, windowEndKey) > 0) {
            loadWindow(startKey);
        }
        nextIndex = 0;
        for (int high = offsets.length; nextIndex < high; ) {
            int middle = (nextIndex + high) >>> 1;
            if (RowEncoding.compareKey(rows.readBlock(offsets[middle]), ROW_START, startKey) < 0) {
                nextIndex = middle + 1;
            } else {
                high = middle;
            }
        }
        return this;
    }

    @Override
    public @Nullable Mutation readNext() {
        if (nextIndex == offsets.length && !Arrays.equals(windowEndKey, endKey)) {
            loadWindow(windowEndKey);
        }
        if (nextIndex % TOUCHED_ROW_COUNT == 0) {
            touchRows();
        }
        return nextIndex < offsets.length ? RowEncoding.readRow(rows.readBlock(offsets[nextIndex++]), ROW_START) : null;
    }

    private void touchRows() {
        long sum = 0;
        for (int index = nextIndex; index < Math.min(offsets.length, nextIndex + TOUCHED_ROW_COUNT); index++) {
            sum += RowFile.touchBytes(rows.mapping(), offsets[index], 1);
        }
        loadedSum = sum;
    }

    private void loadWindow(byte[] startKey) {
        LongArrayList selected = new LongArrayList();
        byte[] limitKey = endKey;
        for (long offset = 0; offset < rows.byteCount(); ) {
            byte[] block = rows.readBlock(offset);
            if (RowEncoding.compareKey(block, ROW_START, startKey) >= 0
                    && RowEncoding.compareKey(block, ROW_START, limitKey) < 0) {
                selected.add(offset);
            }
            if (selected.size() == 2 * windowKeyCount) {
                sortOffsets(selected);
                if (selected.size() > windowKeyCount) {
                    limitKey = RowEncoding.readKey(rows.readBlock(selected.getLong(windowKeyCount)), ROW_START);
                    selected.size(windowKeyCount);
                }
            }
            offset += block.length;
        }
        sortOffsets(selected);
        offsets = selected.toLongArray();
        windowStartKey = startKey;
        windowEndKey = limitKey;
        nextIndex = 0;
    }

    private void sortOffsets(LongArrayList selected) {
        sortRange(selected.elements(), new long[selected.size()], 0, selected.size(), 0);
        selected.removeIf((long offset) -> offset < 0);
    }

    /** Sorts rows whose keys agree in their first {@code depth} bytes, and replaces the offsets of outdated rows with -1. */
    private void sortRange(long[] selected, long[] digits, int start, int end, int depth) {
        for (int index = start; index < end; index++) {
            digits[index] = rows.readDigit(selected[index], depth);
        }
        LongArrays.radixSort(digits, selected, start, end);
        for (int groupStart = start; groupStart < end; ) {
            long digit = digits[groupStart];
            int groupEnd = groupStart + 1;
            while (groupEnd < end && digits[groupEnd] == digit) {
                groupEnd++;
            }
            if ((digit & 0xff) <= DIGIT_BYTES) {
                Arrays.fill(selected, groupStart, groupEnd - 1, -1);
            } else if (groupEnd - groupStart > 1) {
                sortRange(selected, digits, groupStart, groupEnd, depth + DIGIT_BYTES);
            }
            groupStart = groupEnd;
        }
    }
}
