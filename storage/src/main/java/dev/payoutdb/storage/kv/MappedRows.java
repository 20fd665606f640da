package dev.payoutdb.storage.kv;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** The first {@code byteCount} bytes of a {@link RowLog}, which never change. Each row is a block, and is addressed by its offset. */
record MappedRows(RowFile file, MemorySegment mapping, long byteCount) {
    static final int ROW_START = RowFile.CHECKSUM_BYTES;
    static final int DIGIT_BYTES = Long.BYTES - 1;

    /** The number of rows whose cache misses are overlapped. */
    static final int TOUCHED_ROW_COUNT = 32;

    private static final int KEY_START = ROW_START + RowEncoding.HEADER_BYTES;
    private static final ValueLayout.OfChar KEY_LENGTH =
            ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
    private static final ValueLayout.OfLong KEY_WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
    private static final ValueLayout.OfInt VALUE_LENGTH =
            ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    /** Returns the verified block at {@code offset}, whose row begins at {@link #ROW_START}. */
    byte[] readBlock(long offset) {
        long blockBytes = offset + KEY_START <= byteCount ? readBlockBytes(offset) : Long.MAX_VALUE;
        if (blockBytes > Math.min(byteCount - offset, Integer.MAX_VALUE / 2)) {
            throw file.createDamageError("has an invalid length at offset=" + offset);
        }
        return file.readBlock(mapping, offset, (int) blockBytes);
    }

    /** Returns the unverified length of the block at {@code offset}. */
    long readBlockBytes(long offset) {
        return (long) KEY_START
                + readKeyLength(offset)
                + Math.max(0, mapping.get(VALUE_LENGTH, offset + ROW_START + Character.BYTES));
    }

    private int readKeyLength(long offset) {
        return mapping.get(KEY_LENGTH, offset + ROW_START);
    }

    /** Compares two rows without verifying them. */
    boolean hasSameKey(long olderOffset, long newerOffset) {
        int keyEnd = KEY_START + readKeyLength(newerOffset);
        return readKeyLength(olderOffset) == keyEnd - KEY_START
                && MemorySegment.mismatch(
                                mapping,
                                olderOffset + KEY_START,
                                olderOffset + keyEnd,
                                mapping,
                                newerOffset + KEY_START,
                                newerOffset + keyEnd)
                        < 0;
    }

    /** Returns 7 key bytes from {@code depth}, and then the remaining length up to 8, as a number with the keys' order. */
    long readDigit(long offset, int depth) {
        int remainingBytes = readKeyLength(offset) - depth;
        long digit = Math.min(remainingBytes, Long.BYTES);
        if (remainingBytes >= Long.BYTES) {
            return ((mapping.get(KEY_WORD, offset + KEY_START + depth) & ~0xffL) | digit) ^ Long.MIN_VALUE;
        }
        for (int index = 0; index < remainingBytes; index++) {
            digit |= Byte.toUnsignedLong(mapping.get(ValueLayout.JAVA_BYTE, offset + KEY_START + depth + index))
                    << (Byte.SIZE * (DIGIT_BYTES - index));
        }
        return digit ^ Long.MIN_VALUE;
    }
}
