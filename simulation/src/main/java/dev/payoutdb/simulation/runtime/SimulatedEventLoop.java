package dev.payoutdb.simulation.runtime;

import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The event loop of one incarnation of a process. Once it is terminated, none of its tasks run. */
public final class SimulatedEventLoop implements EventLoop {
    private static final long START_WALL_CLOCK_MS = 1_800_000_000_000L;
    private static final long MAX_TIMER_LATENESS_NANOS = 200_000;

    private final World world;
    private final String processName;
    private final long maxBlockingNanos;
    private final Consumer<Throwable> onFailure;
    private long monotonicOriginNanos;
    private OptionalLong suspendedAtNanos = OptionalLong.empty();
    private boolean hasSteppedBackward;
    private boolean wasSuspended;
    private final long timerLatenessNanos;
    private final Deque<Runnable> pausedTasks = new ArrayDeque<>();
    private final Deque<Runnable> stuckWork = new ArrayDeque<>();
    private long wallClockOffsetMs;
    private long diskDelayMs;
    private Cancellable nextPauseChange = () -> {};
    private boolean paused;
    private boolean diskStuck;
    private boolean terminated;

    /**
     * Creates a loop.
     *
     * @param onFailure receives whatever escapes a task, after the loop has terminated
     */
    public SimulatedEventLoop(World world, String processName, long maxBlockingNanos, Consumer<Throwable> onFailure) {
        this.world = world;
        this.processName = processName;
        this.maxBlockingNanos = maxBlockingNanos;
        this.onFailure = onFailure;
        // Half of the origins are negative, and some are near 0, where a default field value looks like a recent time.
        this.monotonicOriginNanos = world.random().drawChance(0.2)
                ? -world.scheduler().getNowNanos()
                : world.random().nextLong(-(1L << 58), 1L << 58);
        this.timerLatenessNanos = world.random().nextLong(10_000, MAX_TIMER_LATENESS_NANOS);
    }

    @Override
    public long nanoTime() {
        return monotonicOriginNanos + suspendedAtNanos.orElse(world.scheduler().getNowNanos());
    }

    @Override
    public long currentTimeMillis() {
        return getTrueTimeMs(world) + wallClockOffsetMs;
    }

    public static long getTrueTimeMs(World world) {
        return START_WALL_CLOCK_MS + world.scheduler().getNowMs();
    }

    @Override
    public void execute(Runnable task) {
        world.scheduler().scheduleNanos(0, () -> runTask(task));
    }

    @Override
    public Cancellable schedule(long delayMs, Runnable task) {
        Timer timer = new Timer(task);
        long delayNanos = Math.max(0, delayMs) * Scheduler.NANOS_PER_MS + timerLatenessNanos;
        world.scheduler().scheduleNanos(delayNanos, () -> runTask(timer));
        return timer;
    }

    /** The work takes effect at one random instant between this call and its completion. */
    @Override
    public void executeBlocking(Runnable work, Runnable onComplete) {
        long durationNanos = world.random().nextLong(10_000, maxBlockingNanos);
        if (world.random().drawChance(0.01)) {
            durationNanos *= 10;
        }
        durationNanos += diskDelayMs * Scheduler.NANOS_PER_MS;
        long effectNanos = world.random().nextBoolean() ? 0 : world.random().nextLong(durationNanos);
        long remainingNanos = durationNanos - effectNanos;
        scheduleWork(effectNanos, () -> {
            work.run();
            world.scheduler().scheduleNanos(remainingNanos, () -> runTask(onComplete));
        });
    }

    /** Runs {@code task} as the process: now, or after the pause, or never if the loop is terminated. */
    public void runTask(Runnable task) {
        if (terminated) {
            return;
        }
        if (paused || !pausedTasks.isEmpty()) {
            pausedTasks.add(task);
        } else {
            runGuarded(task);
        }
    }

    /** Pauses the process as a hypervisor does, so that only the wall clock shows the pause. A backward step could hide even that. */
    public void setSuspended(boolean suspended) {
        if (suspended && suspendedAtNanos.isEmpty() && !hasSteppedBackward) {
            suspendedAtNanos = OptionalLong.of(world.scheduler().getNowNanos());
            wasSuspended = true;
        }
        setPaused(suspended);
    }

    /** Returns whether a backward step of the wall clock could remove the only evidence of a pause. */
    public boolean wasSuspended() {
        return wasSuspended;
    }

    public void setPaused(boolean paused) {
        this.paused = paused;
        if (!paused) {
            monotonicOriginNanos = nanoTime() - world.scheduler().getNowNanos();
            suspendedAtNanos = OptionalLong.empty();
            world.scheduler().scheduleNanos(0, this::runNextPausedTask);
        }
    }

    /** Alternates pauses of {@code pauseMs} with runs of {@code runMs}. A {@code pauseMs} of 0 ends any pause. */
    public void pausePeriodically(long pauseMs, long runMs) {
        nextPauseChange.cancel();
        setPaused(pauseMs > 0);
        if (pauseMs > 0 && !terminated) {
            nextPauseChange = world.scheduler().schedule(pauseMs, () -> {
                setPaused(false);
                nextPauseChange = world.scheduler().schedule(runMs, () -> pausePeriodically(pauseMs, runMs));
            });
        }
    }

    /** Adds {@code diskDelayMs} to all blocking work that begins from now on. */
    public void setDiskDelayMs(long diskDelayMs) {
        this.diskDelayMs = diskDelayMs;
    }

    /** While the disk is stuck, no blocking work takes effect. */
    public void setDiskStuck(boolean diskStuck) {
        this.diskStuck = diskStuck;
        while (!diskStuck && !stuckWork.isEmpty()) {
            scheduleWork(world.random().nextLong(maxBlockingNanos), stuckWork.remove());
        }
    }

    /** Returns how far this clock is ahead of the true time. */
    public long getWallClockOffsetMs() {
        return wallClockOffsetMs;
    }

    public void stepWallClock(long stepMs) {
        hasSteppedBackward |= stepMs < 0;
        wallClockOffsetMs += stepMs;
    }

    public void terminate() {
        terminated = true;
        pausedTasks.clear();
        stuckWork.clear();
    }

    public boolean isTerminated() {
        return terminated;
    }

    public boolean isPaused() {
        return paused;
    }

    private void scheduleWork(long delayNanos, Runnable work) {
        world.scheduler().scheduleNanos(delayNanos, () -> {
            if (diskStuck) {
                stuckWork.add(work);
            } else {
                runTask(work);
            }
        });
    }

    private void runNextPausedTask() {
        if (!paused && !pausedTasks.isEmpty()) {
            runGuarded(pausedTasks.remove());
            world.scheduler().scheduleNanos(0, this::runNextPausedTask);
        }
    }

    private void runGuarded(Runnable task) {
        world.trace().setCurrentProcess(processName);
        try {
            task.run();
        } catch (RuntimeException | PowerCut | StackOverflowError failure) {
            terminate();
            onFailure.accept(failure);
        }
    }

    private static final class Timer implements Runnable, Cancellable {
        private @Nullable Runnable task;

        Timer(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }

        @Override
        public void cancel() {
            task = null;
        }
    }
}
