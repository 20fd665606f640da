package dev.payoutdb.server.transport;

import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** An {@link EventLoop} on the thread that also polls its sockets, so that a message crosses no thread boundary. */
public final class NettyEventLoop implements EventLoop {
    /** Periodic tasks run at multiples of this on the monotonic clock. */
    private static final long TICK_MS = 50;

    private final io.netty.channel.EventLoop nettyLoop;
    private final Executor blockingExecutor;
    private final Consumer<Throwable> fatalErrorHandler;
    private volatile boolean stopped;

    /**
     * Creates a loop.
     *
     * @param blockingExecutor must not queue, or an fsync would wait behind a compaction
     * @param fatalErrorHandler receives any exception that escapes a task, after which the loop runs no further task
     */
    public NettyEventLoop(
            io.netty.channel.EventLoop nettyLoop, Executor blockingExecutor, Consumer<Throwable> fatalErrorHandler) {
        this.nettyLoop = nettyLoop;
        this.blockingExecutor = blockingExecutor;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    @Override
    public long nanoTime() {
        return BootClock.readNanos();
    }

    @Override
    public long currentTimeMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public void execute(Runnable task) {
        if (!stopped) {
            nettyLoop.execute(() -> runGuarded(task));
        }
    }

    @Override
    public Cancellable schedule(long delayMs, Runnable task) {
        // Netty collects the due timers once after each poll, so a timer that a task sets runs after the next poll.
        Future<?> timer = nettyLoop.schedule(() -> runGuarded(task), delayMs, TimeUnit.MILLISECONDS);
        return () -> timer.cancel(false);
    }

    @Override
    public Cancellable scheduleTick(long intervalMs, Runnable task) {
        if (intervalMs == 0 || intervalMs % TICK_MS != 0) {
            return schedule(intervalMs, task);
        }
        long msAfterNearestTick = Math.floorMod(monotonicMillis() + TICK_MS / 2, TICK_MS) - TICK_MS / 2;
        return schedule(intervalMs - msAfterNearestTick, task);
    }

    @Override
    public void executeBlocking(Runnable work, Runnable onComplete) {
        blockingExecutor.execute(() -> {
            try {
                work.run();
                execute(onComplete);
            } catch (Throwable error) {
                fail(error);
            }
        });
    }

    /** Discards all further tasks, timers and messages, so that the stores can be closed. */
    public void stop() {
        stopped = true;
    }

    public io.netty.channel.EventLoop getNettyLoop() {
        return nettyLoop;
    }

    /** Runs {@code task} on the loop: now if the caller is on its thread, and otherwise after the caller's earlier tasks. */
    void dispatch(Runnable task) {
        if (nettyLoop.inEventLoop()) {
            runGuarded(task);
        } else {
            execute(task);
        }
    }

    /** Runs {@code task} now. The caller is on the loop's thread. */
    void runGuarded(Runnable task) {
        if (stopped) {
            return;
        }
        try {
            task.run();
        } catch (Throwable error) {
            fail(error);
        }
    }

    void fail(Throwable error) {
        stop();
        fatalErrorHandler.accept(error);
    }
}
