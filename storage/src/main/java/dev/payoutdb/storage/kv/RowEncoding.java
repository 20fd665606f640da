package dev.payoutdb.storage.kv;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A row in a log or a page: the key's length in 2 bytes, the value's in 4, the key and the value. A deletion has the length -1. */
final class RowEncoding {
    static final int HEADER_BYTES = Character.BYTES + Integer.BYTES;

    private RowEncoding() {}

    static int getByteCount(Mutation row) {
        byte[] value = row.value();
        return HEADER_BYTES + row.key().length + (value == null ? 0 : value.length);
    }

    static void writeRow(ByteBuffer output, Mutation row) {
        byte[] key = row.key();
        byte[] value = row.value();
        checkArgument(key.length <= Character.MAX_VALUE, "A key has %s bytes, and may have 65535", key.length);
        output.putChar((char) key.length)
                .putInt(value == null ? -1 : value.length)
                .put(key);
        if (value != null) {
            output.put(value);
        }
    }

    static int readByteCount(byte[] bytes, int offset) {
        return HEADER_BYTES + readKeyLength(bytes, offset) + Math.max(0, readValueLength(bytes, offset));
    }

    static Mutation readRow(byte[] bytes, int offset) {
        return readRow(bytes, offset, readKey(bytes, offset));
    }

    static byte[] readKey(byte[] bytes, int offset) {
        int keyStart = offset + HEADER_BYTES;
        return Arrays.copyOfRange(bytes, keyStart, keyStart + readKeyLength(bytes, offset));
    }

    /** Returns the row at {@code offset}, whose key is known to be {@code key}. */
    static Mutation readRow(byte[] bytes, int offset, byte[] key) {
        int valueStart = offset + HEADER_BYTES + key.length;
        int valueLength = readValueLength(bytes, offset);
        return new Mutation(
                key, valueLength < 0 ? null : Arrays.copyOfRange(bytes, valueStart, valueStart + valueLength));
    }

    /** Compares the key of the row at {@code offset} with {@code key}. */
    static int compareKey(byte[] bytes, int offset, byte[] key) {
        int keyStart = offset + HEADER_BYTES;
        return Arrays.compareUnsigned(bytes, keyStart, keyStart + readKeyLength(bytes, offset), key, 0, key.length);
    }

    private static int readKeyLength(byte[] bytes, int offset) {
        return BigEndian.readUnsignedShort(bytes, offset);
    }

    private static int readValueLength(byte[] bytes, int offset) {
        return BigEndian.readInt(bytes, offset + Character.BYTES);
    }
}
