package dev.payoutdb.core.runtime;

/**
 * The thread and the clocks of one state machine. Tasks, timers and received messages run one at a time on it. An
 * exception that escapes one of them is a defect or a disk failure, and stops the process.
 */
public interface EventLoop {
    /**
     * Returns a monotonic time with an arbitrary origin, which includes the host's suspensions. It is never compared between
     * processes. Any thread may call it.
     */
    long nanoTime();

    /** Returns the wall-clock time, which may step. It is used for display only. */
    long currentTimeMillis();

    /** Queues {@code task}. This is the only method that another thread may call. */
    void execute(Runnable task);

    /** Runs {@code task} after {@code delayMs}. With a delay of 0, it runs after the loop has next polled for I/O. */
    Cancellable schedule(long delayMs, Runnable task);

    /**
     * Schedules the next run of a periodic task. It may be up to 25 ms early or late, so that the periodic tasks of a process
     * share their wake-ups. So it must not measure a timeout.
     */
    default Cancellable scheduleTick(long intervalMs, Runnable task) {
        return schedule(intervalMs, task);
    }

    /**
     * Runs {@code work} on another thread, and then {@code onComplete} on the loop. Two calls may overlap and complete
     * in either order. An exception from {@code work} stops the process.
     */
    void executeBlocking(Runnable work, Runnable onComplete);

    /** Returns {@link #nanoTime} in milliseconds, for timeouts. */
    default long monotonicMillis() {
        return Math.floorDiv(nanoTime(), 1_000_000);
    }
}
