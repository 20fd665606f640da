package dev.payoutdb.storage.kv;

import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Rows with distinct keys in ascending order, deletions included. After it has thrown, it must not be used again. */
@FunctionalInterface
interface RowCursor {
    /** Returns null at the end. */
    @Nullable
    Mutation readNext() throws IOException;
}
