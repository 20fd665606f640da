package dev.payoutdb.server.state;

import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.util.List;
import java.util.function.Consumer;

/**
 * Rows under one key prefix, with recent changes held in memory. A payout's states from pending to paid usually fall
 * into one generation, so that they cost one write.
 */
interface WriteBackTable {
    /** Returns an estimate of the heap that the open generation takes. */
    long getDirtyBytes();

    /**
     * Starts a new generation, and returns the encoder of the old one, which may run on another thread. The old
     * generation stays readable until the next call, by which time it must be in the store.
     */
    Consumer<List<Mutation>> freezeGeneration();

    /** Frees the old generation, which must be in the store. */
    void dropFrozenGeneration();
}
