package dev.payoutdb.storage.kv;

import com.github.luben.zstd.ZstdDecompressCtx;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/** Sorted rows of a {@link RowRun}. Its block has the rows' uncompressed length, or 0 if they are not compressed, and then the rows. */
final class RowPage {
    private static final int ROWS_START = RowFile.CHECKSUM_BYTES + Integer.BYTES;
    private static final Deque<ZstdDecompressCtx> IDLE_DECOMPRESSORS = new ConcurrentLinkedDeque<>();

    private final byte[] bytes;
    private final IntArrayList offsets = new IntArrayList(16);

    private RowPage(byte[] bytes, int start) {
        this.bytes = bytes;
        for (int offset = start; offset < bytes.length; offset += RowEncoding.readByteCount(bytes, offset)) {
            offsets.add(offset);
        }
    }

    /** Reads the page whose pointer begins at {@code pointer[start]}. */
    static RowPage read(RowFile file, byte[] pointer, int start) throws IOException {
        return decode(file.readBlock(pointer, start));
    }

    /** {@code block} is verified. */
    static RowPage decode(byte[] block) {
        int rawBytes = BigEndian.readInt(block, RowFile.CHECKSUM_BYTES);
        if (rawBytes == 0) {
            return new RowPage(block, ROWS_START);
        }
        byte[] rows = new byte[rawBytes];
        ZstdDecompressCtx idle = IDLE_DECOMPRESSORS.poll();
        ZstdDecompressCtx decompressor = idle == null ? new ZstdDecompressCtx() : idle;
        decompressor.decompressByteArray(rows, 0, rawBytes, block, ROWS_START, block.length - ROWS_START);
        IDLE_DECOMPRESSORS.push(decompressor);
        return new RowPage(rows, 0);
    }

    int getRowCount() {
        return offsets.size();
    }

    Mutation getRow(int index) {
        return RowEncoding.readRow(bytes, offsets.getInt(index));
    }

    RowPage readChild(RowFile file, int index) throws IOException {
        int offset = offsets.getInt(index);
        return read(file, bytes, offset + RowEncoding.readByteCount(bytes, offset) - RowFile.POINTER_BYTES);
    }

    @Nullable
    Mutation findRow(byte[] key) {
        int index = findFloor(key);
        return index < getRowCount() && compareKey(index, key) == 0 ? getRow(index) : null;
    }

    /** Returns the index of the last row whose key is at most {@code key}, or 0 if there is none. */
    int findFloor(byte[] key) {
        int low = 0;
        for (int high = offsets.size() - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (compareKey(middle, key) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    int compareKey(int index, byte[] key) {
        return RowEncoding.compareKey(bytes, offsets.getInt(index), key);
    }
}
