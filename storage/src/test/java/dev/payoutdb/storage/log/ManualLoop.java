package dev.payoutdb.storage.log;

import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;

/** Runs tasks when the test says so. Blocking work runs at a random later step. */
final class ManualLoop implements EventLoop {
    private final Random random;
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final List<Runnable> blockingWork = new ArrayList<>();

    ManualLoop(Random random) {
        this.random = random;
    }

    boolean runStep() {
        if (!blockingWork.isEmpty() && (tasks.isEmpty() || random.nextBoolean())) {
            blockingWork.remove(random.nextInt(blockingWork.size())).run();
        } else if (!tasks.isEmpty()) {
            tasks.remove().run();
        } else {
            return false;
        }
        return true;
    }

    void runUntilIdle() {
        while (runStep()) {
            // Each step may queue more.
        }
    }

    @Override
    public long nanoTime() {
        return random.nextLong();
    }

    @Override
    public long currentTimeMillis() {
        return 0;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public Cancellable schedule(long delayMs, Runnable task) {
        // Time does not pass, so the journal is never idle.
        return () -> {};
    }

    @Override
    public void executeBlocking(Runnable work, Runnable onComplete) {
        blockingWork.add(() -> {
            work.run();
            tasks.add(onComplete);
        });
    }
}
