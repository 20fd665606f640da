package dev.payoutdb.server.node.state.store;

import com.google.protobuf.ByteString;

/**
 * Java has no prefetch instruction. But a processor overlaps the cache misses of independent loads in a short loop, so a method
 * that <em>touches</em> the data of many rows costs a fraction of the misses that the rules would have one at a time. Such a method
 * changes nothing. See journal/apply-cache-misses.md.
 */
public final class MemoryLoads {
    @SuppressWarnings("UnusedVariable") // Only its writes matter, and any thread may make them.
    private static long lastResult;

    private MemoryLoads() {}

    /** Loads the first, middle and last byte of {@code bytes}. They cover all cache lines of up to 128 bytes. */
    public static int touchBytes(ByteString bytes) {
        int size = bytes.size();
        return size == 0 ? 0 : bytes.byteAt(0) + bytes.byteAt(size / 2) + bytes.byteAt(size - 1);
    }

    /** Loads the length and the last character of {@code text}. */
    static int touchText(String text) {
        return text.isEmpty() ? 0 : text.charAt(text.length() - 1);
    }

    /** Keeps the compiler from removing the loads that have computed {@code result}. */
    public static void keepResult(long result) {
        lastResult = result;
    }
}
