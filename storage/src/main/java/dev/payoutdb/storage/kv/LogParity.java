package dev.payoutdb.storage.kv;

import com.google.protobuf.ByteString;

/** The XOR of all stripes of a {@link RowLog}'s file. Byte {@code offset} of the file is in column {@code offset % STRIPE_BYTES}. */
final class LogParity {
    static final int STRIPE_BYTES = 16 << 10;

    private final byte[] columns = new byte[STRIPE_BYTES];

    /** Adds the first {@code byteCount} of {@code bytes}, which lie at {@code fileOffset}. Adding them again removes them. */
    void addBytes(byte[] bytes, int byteCount, long fileOffset) {
        for (int start = 0; start < byteCount; ) {
            int column = (int) ((fileOffset + start) % STRIPE_BYTES);
            int length = Math.min(byteCount - start, STRIPE_BYTES - column);
            for (int index = 0; index < length; index++) {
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
