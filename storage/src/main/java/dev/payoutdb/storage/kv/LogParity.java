package dev.payoutdb.storage.kv;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The XOR of all stripes of a {@link RowLog}'s file. Byte {@code offset} of the file is in column {@code offset % STRIPE_BYTES}. */
final class LogParity {
    static final int STRIPE_BYTES = 16 << 10;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final byte[] columns = new byte[STRIPE_BYTES];

    /** Adds the first {@code byteCount} of {@code bytes}, which lie at {@code fileOffset}. Adding them again removes them. */
    void addBytes(byte[] bytes, int byteCount, long fileOffset) {
        for (int start = 0; start < byteCount; ) {
            int column = (int) ((fileOffset + start) % STRIPE_BYTES);
            int length = Math.min(byteCount - start, STRIPE_BYTES - column);
            int index = 0;
            for (; index + Long.BYTES <= length; index += Long.BYTES) {
                WORDS.set(
                        columns,
                        column + index,
                        (long) WORDS.get(columns, column + index) ^ (long) WORDS.get(bytes, start + index));
            }
            for (; index < length; index++) {
                columns[column + index] ^= bytes[start + index];
            }
            start += length;
        }
    }

    byte getColumn(long fileOffset) {
        return columns[(int) (fileOffset % STRIPE_BYTES)];
    }

    /** Omits the columns that a file of {@code fileBytes} lacks. */
    ByteString encode(long fileBytes) {
        return ByteString.copyFrom(columns, 0, (int) Math.min(STRIPE_BYTES, fileBytes));
    }
}
