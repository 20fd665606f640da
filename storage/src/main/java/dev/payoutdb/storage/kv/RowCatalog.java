package dev.payoutdb.storage.kv;

import dev.payoutdb.core.proto.RowManifest;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;

/** The database that holds the manifest of {@link RowFiles}, and all other tables. A crash keeps a prefix of its batches. */
interface RowCatalog {
    interface Batch extends AutoCloseable {
        void addMutation(Mutation mutation);

        /** Writes the mutations and {@code manifest} atomically. */
        void commit(RowManifest manifest);

        @Override
        void close();
    }

    Batch createBatch();

    /** Returns a number that grows with each commit. */
    long getSequenceNumber();

    /** Makes all committed batches durable. */
    void flush();

    void recordDamage(DamagedStoreException error);
}
