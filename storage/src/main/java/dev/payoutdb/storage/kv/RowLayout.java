package dev.payoutdb.storage.kv;

/**
 * Selects the tables that a store keeps in {@link RowFiles} instead of RocksDB, by the first byte of their keys, as ASCII.
 *
 * @param residentPrefixes tables whose rows keep changing. The index of all their keys stays in memory.
 * @param historyPrefixes tables that grow without bound, and whose old rows rarely change
 * @param expiringPrefixes as {@code historyPrefixes}, for tables whose old rows are replaced or deleted. Further merges free their space.
 * @param tailBytes the size at which the newest history rows are sorted, compressed and indexed
 * @param runsPerMerge how many of the resulting runs are merged into one
 */
public record RowLayout(
        String residentPrefixes, String historyPrefixes, String expiringPrefixes, long tailBytes, int runsPerMerge) {
    static final long DEFAULT_TAIL_BYTES = 32L << 20;
    private static final int DEFAULT_RUNS_PER_MERGE = 16;

    public RowLayout(String residentPrefixes, String historyPrefixes, String expiringPrefixes, long tailBytes) {
        this(residentPrefixes, historyPrefixes, expiringPrefixes, tailBytes, DEFAULT_RUNS_PER_MERGE);
    }

    boolean isResident(int prefix) {
        return residentPrefixes.indexOf(prefix) >= 0;
    }

    boolean isExpiring(int prefix) {
        return expiringPrefixes.indexOf(prefix) >= 0;
    }

    boolean includes(int prefix) {
        return isResident(prefix) || historyPrefixes.indexOf(prefix) >= 0 || isExpiring(prefix);
    }

    /** Returns the first byte of {@code key}, or -1 if it is empty. */
    static int getPrefix(byte[] key) {
        return key.length == 0 ? -1 : Byte.toUnsignedInt(key[0]);
    }
}
