package dev.payoutdb.server.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ListingQueueTest {
    private final TurnLoop loop = new TurnLoop();
    private final ListingQueue queue = new ListingQueue(loop);
    private final List<String> served = new ArrayList<>();

    @Test
    void runsOneListingInEachTurn() {
        List.of("a", "b", "c").forEach(this::addListing);

        loop.runTurn();
        assertThat(served).containsExactly("a");
        addListing("d");
        loop.runTurn();
        assertThat(served).containsExactly("a", "b");
        loop.runTurn();
        loop.runTurn();

        assertThat(served).containsExactly("a", "b", "c", "d");
        assertThat(loop.timers).isEmpty();
    }

    @Test
    void waitsForAnAsynchronousListing() {
        List<Runnable> completions = new ArrayList<>();
        queue.addAsynchronous(completions::add);
        addListing("next");
        loop.runTurn();
        loop.runTurn();
        assertThat(served).isEmpty();

        completions.getFirst().run();
        loop.runTurn();
        assertThat(served).containsExactly("next");
    }

    @Test
    void dropsListingsThatRouterNoLongerAwaits() {
        addListing("expired");
        loop.nowNanos += TimeUnit.SECONDS.toNanos(6);
        addListing("recent");

        loop.runTurn();
        loop.runTurn();

        assertThat(served).containsExactly("recent");
    }

    @Test
    void repliesInTimeWhenMoreArriveThanItCanServe() {
        List<Long> latenciesMs = new ArrayList<>();
        for (int turn = 0; turn < 100; turn++) {
            long queuedAtMs = loop.monotonicMillis();
            for (int index = 0; index < 2; index++) {
                queue.add(() -> {
                    loop.nowNanos += TimeUnit.MILLISECONDS.toNanos(400);
                    latenciesMs.add(loop.monotonicMillis() - queuedAtMs);
                });
            }
            loop.runTurn();
        }

        assertThat(latenciesMs).hasSize(100).allMatch(latencyMs -> latencyMs < 5_000);
    }

    private void addListing(String name) {
        queue.add(() -> served.add(name));
    }

    /** Like the production loop, it runs a timer that a task sets in the next turn. */
    private static final class TurnLoop implements EventLoop {
        final List<Runnable> timers = new ArrayList<>();
        long nowNanos;

        void runTurn() {
            List<Runnable> dueTimers = List.copyOf(timers);
            timers.clear();
            dueTimers.forEach(Runnable::run);
        }

        @Override
        public long nanoTime() {
            return nowNanos;
        }

        @Override
        public long currentTimeMillis() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void execute(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Cancellable schedule(long delayMs, Runnable task) {
            timers.add(task);
            return () -> timers.remove(task);
        }

        @Override
        public void executeBlocking(Runnable work, Runnable onComplete) {
            throw new UnsupportedOperationException();
        }
    }
}
