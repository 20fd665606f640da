package dev.payoutdb.server.node.state.store;

import dev.payoutdb.storage.kv.KeyValueStore.Mutation;

/**
 * Rows under one key prefix, with recent changes held in memory. A payout's states from pending to paid usually fall
 * into one generation, so that they cost one write.
 */
public interface WriteBackTable {
    /** Returns an estimate of the heap that the open generation takes. */
    long getDirtyBytes();

    /**
     * Starts a new generation, and returns the old one, which is encoded as it is iterated, on any thread. The old
     * generation stays readable until the next call, by which time it must be in the store.
     */
    Iterable<Mutation> freezeGeneration();

    /** Frees the old generation, which must be in the store. */
    void dropFrozenGeneration();
}
