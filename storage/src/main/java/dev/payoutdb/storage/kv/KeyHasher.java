package dev.payoutdb.storage.kv;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** SipHash-2-4 with a secret key, so that no client can choose keys that collide. Guava's allocates, and takes several times as long. */
record KeyHasher(long keyLow, long keyHigh) {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    long hash(byte[] bytes) {
        long v0 = keyLow ^ 0x736f6d6570736575L;
        long v1 = keyHigh ^ 0x646f72616e646f6dL;
        long v2 = keyLow ^ 0x6c7967656e657261L;
        long v3 = keyHigh ^ 0x7465646279746573L;
        int wordCount = bytes.length / Long.BYTES + 1;
        // The four rounds of the finalization equal two steps with a word of 0.
        for (int step = 0; step < wordCount + 2; step++) {
            long word = step < wordCount ? readWord(bytes, step * Long.BYTES) : 0;
            v2 ^= step == wordCount ? 0xff : 0;
            v3 ^= word;
            for (int round = 0; round < 2; round++) {
                v0 += v1;
                v2 += v3;
                v1 = Long.rotateLeft(v1, 13) ^ v0;
                v3 = Long.rotateLeft(v3, 16) ^ v2;
                v0 = Long.rotateLeft(v0, 32) + v3;
                v2 += v1;
                v1 = Long.rotateLeft(v1, 17) ^ v2;
                v3 = Long.rotateLeft(v3, 21) ^ v0;
                v2 = Long.rotateLeft(v2, 32);
            }
            v0 ^= word;
        }
        return v0 ^ v1 ^ v2 ^ v3;
    }

    /** The last word has the remaining bytes, and the length in its highest byte. */
    private static long readWord(byte[] bytes, int offset) {
        if (offset + Long.BYTES <= bytes.length) {
            return (long) WORDS.get(bytes, offset);
        }
        long word = (long) bytes.length << 56;
        for (int index = offset; index < bytes.length; index++) {
            word |= Byte.toUnsignedLong(bytes[index]) << (Byte.SIZE * (index - offset));
        }
        return word;
    }
}
