package dev.payoutdb.server.process;

import java.util.function.LongConsumer;

/** One verification pass over one store. The store's owner repairs and reports the damage that it finds. */
@FunctionalInterface
interface StoreCheck {
    /** Blocks until the pass ends. {@code onVerified} receives the bytes of each step, and blocks to limit the rate. */
    void verifyFiles(LongConsumer onVerified);

    /** Returns whether a read has found damage that the next pass repairs. */
    default boolean needsRepair() {
        return false;
    }
}
