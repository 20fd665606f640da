package dev.payoutdb.server.node.reconciliation;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;

/** A set of uniform hashes that forgets its oldest generation. It is partitioned, so that no growth pauses the event loop. */
final class RecentHashes {
    private static final int PARTITION_BITS = 6;
    private static final int GENERATION_COUNT = 3;

    /** Fills a table of 128 KiB. The set then takes 24 MiB, and has at least the last 1.5 million hashes. */
    private static final int MAX_GENERATION_SIZE = 12_000;

    /** By partition, and newest first. */
    private final LongSet[][] generations = new LongSet[1 << PARTITION_BITS][GENERATION_COUNT];

    RecentHashes() {
        clearHashes();
    }

    void addHash(long hash) {
        LongSet[] partition = getPartition(hash);
        if (partition[0].size() == MAX_GENERATION_SIZE) {
            startGeneration(partition);
        }
        partition[0].add(hash);
    }

    boolean containsHash(long hash) {
        for (LongSet generation : getPartition(hash)) {
            if (generation.contains(hash)) {
                return true;
            }
        }
        return false;
    }

    void startGeneration() {
        for (LongSet[] partition : generations) {
            startGeneration(partition);
        }
    }

    private static void startGeneration(LongSet[] partition) {
        System.arraycopy(partition, 0, partition, 1, GENERATION_COUNT - 1);
        partition[0] = new LongOpenHashSet(partition[0].size());
    }

    void clearHashes() {
        for (LongSet[] partition : generations) {
            Arrays.setAll(partition, _ -> new LongOpenHashSet(0));
        }
    }

    private LongSet[] getPartition(long hash) {
        return generations[(int) (hash >>> (Long.SIZE - PARTITION_BITS))];
    }
}
