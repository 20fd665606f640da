package dev.payoutdb.server.node.state.store;

/**
 * Java has no prefetch instruction. But a processor overlaps the cache misses of independent loads in a short loop, so a method
 * that <em>touches</em> the data of many rows costs a fraction of the misses that the rules would have one at a time. Such a method
 * changes nothing. See journal/apply-cache-misses.md.
 */
public final class MemoryLoads {
    @SuppressWarnings("UnusedVariable") // Only its writes matter, and any thread may make them.
    private static long lastResult;

    private MemoryLoads() {}

    /** Keeps the compiler from removing the loads that have computed {@code result}. */
    public static void keepResult(long result) {
        lastResult = result;
    }
}
