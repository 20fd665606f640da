package dev.payoutdb.server.process;

import java.util.concurrent.CancellationException;

/** The service that {@link NodeWarmUp} loads. The module {@code simulation} provides it. */
public interface FailoverSimulator {
    /**
     * Runs a failover of a simulated cluster on the calling thread. It uses no file and no socket, and logs nothing on that thread.
     *
     * @throws CancellationException at the next simulated event after the thread is interrupted
     */
    void simulateFailover(int index);
}
