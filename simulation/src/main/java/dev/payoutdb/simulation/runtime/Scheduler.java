package dev.payoutdb.simulation.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.core.runtime.Cancellable;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The simulated clock and the queue of future events. Events of equal time run in the order of scheduling. */
public final class Scheduler {
    public static final long NANOS_PER_MS = 1_000_000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long nextSequence;
    private long eventCount;

    public long getNowNanos() {
        return nowNanos;
    }

    public long getNowMs() {
        return nowNanos / NANOS_PER_MS;
    }

    public long getEventCount() {
        return eventCount;
    }

    public Cancellable scheduleNanos(long delayNanos, Runnable task) {
        checkArgument(delayNanos >= 0, "delayNanos must be >= 0, was %s", delayNanos);
        Event event = new Event(nowNanos + delayNanos, nextSequence++, task);
        events.add(event);
        return event;
    }

    public Cancellable schedule(long delayMs, Runnable task) {
        return scheduleNanos(delayMs * NANOS_PER_MS, task);
    }

    /** Runs the next event that is due by {@code deadlineNanos}. Without one, it advances the clock and returns false. */
    public boolean runNextEvent(long deadlineNanos) {
        while (!events.isEmpty() && events.element().timeNanos <= deadlineNanos) {
            Event event = events.remove();
            if (event.task != null) {
                // Distinct times give the checks a total order of events.
                nowNanos = Math.max(nowNanos + 1, event.timeNanos);
                eventCount++;
                event.task.run();
                return true;
            }
        }
        nowNanos = Math.max(nowNanos, deadlineNanos);
        return false;
    }

    private static final class Event implements Comparable<Event>, Cancellable {
        private final long timeNanos;
        private final long sequence;
        private @Nullable Runnable task;

        Event(long timeNanos, long sequence, Runnable task) {
            this.timeNanos = timeNanos;
            this.sequence = sequence;
            this.task = task;
        }

        @Override
        public int compareTo(Event other) {
            int order = Long.compare(timeNanos, other.timeNanos);
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }

        @Override
        public void cancel() {
            task = null;
        }
    }
}
