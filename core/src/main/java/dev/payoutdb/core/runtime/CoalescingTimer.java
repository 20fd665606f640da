package dev.payoutdb.core.runtime;

/** A timer with at most one pending task. It serves work that many events ask for, and that one run does for all of them. */
public final class CoalescingTimer {
    private final Scheduler scheduler;
    private boolean scheduled;

    /** The timers of an event loop, or of one role on it. */
    public interface Scheduler {
        void schedule(long delayMs, Runnable task);
    }

    public CoalescingTimer(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Runs {@code task} after {@code delayMs}, unless a task is already pending. A running task may schedule the next. */
    public void schedule(long delayMs, Runnable task) {
        if (!scheduled) {
            scheduled = true;
            scheduler.schedule(delayMs, () -> {
                scheduled = false;
                task.run();
            });
        }
    }

    public boolean isScheduled() {
        return scheduled;
    }
}
