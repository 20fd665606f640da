package dev.payoutdb.server.process;

import java.util.List;

/** The running state machines and stores of one process. */
interface Service {
    /** Returns the event loops. The first one answers {@link #isReady} and reads the gauges. */
    List<LoopRuntime> getRuntimes();

    /** Returns whether the process can do its job now. It is called on the first event loop. */
    boolean isReady();

    /** Returns a check for each store. */
    default List<StoreCheck> getStoreChecks() {
        return List.of();
    }

    /** Applies the present topology and secrets. It is called every few seconds, off the event loops, and may block. */
    default void reload() {}

    /** Stops in order and closes the stores, blocking. */
    void stop();
}
