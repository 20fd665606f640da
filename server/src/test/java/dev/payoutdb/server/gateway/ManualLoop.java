package dev.payoutdb.server.gateway;

import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;

/** An event loop whose clock moves only when a test advances it. */
public final class ManualLoop implements EventLoop {
    private record Task(long dueMs, long order, Runnable action) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueMs).thenComparingLong(Task::order));
    /** Negative, because the origin of a monotonic clock is arbitrary. */
    private long nowMs = -1_000_000;

    private long suspendedMs;
    private long taskCount;

    public void advance(long durationMs) {
        long endMs = nowMs + durationMs;
        while (!tasks.isEmpty() && tasks.peek().dueMs() <= endMs) {
            Task task = tasks.remove();
            nowMs = Math.max(nowMs, task.dueMs());
            task.action().run();
        }
        nowMs = endMs;
    }

    /** Moves the clock without running tasks, as a process pause does. */
    void pause(long durationMs) {
        nowMs += durationMs;
    }

    /** Moves only the wall clock, as a suspension of the host does. */
    void suspend(long durationMs) {
        suspendedMs += durationMs;
    }

    @Override
    public long nanoTime() {
        return nowMs * 1_000_000;
    }

    @Override
    public long currentTimeMillis() {
        return nowMs + suspendedMs;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public Cancellable schedule(long delayMs, Runnable action) {
        Task task = new Task(nowMs + delayMs, taskCount++, action);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    @Override
    public void executeBlocking(Runnable work, Runnable onComplete) {
        schedule(1, () -> {
            work.run();
            onComplete.run();
        });
    }
}
