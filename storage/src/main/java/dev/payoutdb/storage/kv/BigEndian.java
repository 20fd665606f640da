package dev.payoutdb.storage.kv;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads integers from arrays with one load, where a wrapping buffer would be allocated. */
final class BigEndian {
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private BigEndian() {}

    static int readUnsignedShort(byte[] bytes, int offset) {
        return (char) CHARS.get(bytes, offset);
    }

    static int readInt(byte[] bytes, int offset) {
        return (int) INTS.get(bytes, offset);
    }

    static long readLong(byte[] bytes, int offset) {
        return (long) LONGS.get(bytes, offset);
    }
}
