package dev.payoutdb.server.router.api;

import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.router.api.http.ApiLimits;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Runs on the Vert.x context. Timers of a minute or more run only when the test says so. */
final class ManualTimeoutLoop implements EventLoop {
    final Set<Runnable> longTimeouts = ConcurrentHashMap.newKeySet();
    /** It is added to the monotonic clock. */
    final AtomicLong clockOffsetNanos = new AtomicLong();

    private final Vertx vertx;
    private final Context context;

    ManualTimeoutLoop(Vertx vertx, Context context) {
        this.vertx = vertx;
        this.context = context;
    }

    void expireLongTimeouts() {
        execute(() -> List.copyOf(longTimeouts).forEach(Runnable::run));
    }

    @Override
    public long nanoTime() {
        return System.nanoTime() + clockOffsetNanos.get();
    }

    @Override
    public long currentTimeMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public void execute(Runnable task) {
        context.runOnContext(_ -> task.run());
    }

    @Override
    public Cancellable schedule(long delayMs, Runnable task) {
        if (delayMs >= ApiLimits.IDLE_TIMEOUT_MS) {
            longTimeouts.add(task);
            return () -> longTimeouts.remove(task);
        }
        long timerId = vertx.setTimer(Math.max(1, delayMs), _ -> task.run());
        return () -> vertx.cancelTimer(timerId);
    }

    @Override
    public void executeBlocking(Runnable work, Runnable onComplete) {
        throw new UnsupportedOperationException("A router does no blocking work");
    }
}
