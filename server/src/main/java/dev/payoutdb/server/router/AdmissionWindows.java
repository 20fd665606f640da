package dev.payoutdb.server.router;

import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Limits the rows whose admission one router loop awaits from each home shard. Further requests wait here, where they cost the primary
 * nothing. In its queue they would be resent and refused, and parsing those copies would take all its time. See journal/pay-run-cost.md.
 */
final class AdmissionWindows {
    static final int MAX_ROW_COUNT = 4_000;

    /** Smaller requests have a window of their own, so that they wait for no large one. */
    private static final int MIN_LARGE_ROW_COUNT = 100;

    /** A request leaves its window after this fraction of {@code write_timeout_ms}, because it may be waiting for another shard or file. */
    private static final int OCCUPATION_DIVISOR = 5;

    private record Key(int shard, boolean isLarge) {}

    private record Waiter(int rowCount, long lastStartAtMs, Consumer<Runnable> send, Runnable refuse) {}

    private final Environment environment;
    private final Map<Key, Window> windows = new HashMap<>();

    AdmissionWindows(Environment environment) {
        this.environment = environment;
    }

    /** Calls either {@code send}, possibly at once, with the action that must follow the reply, or {@code refuse} if too little time is left. */
    void submitRequest(int shard, int rowCount, Consumer<Runnable> send, Runnable refuse) {
        long lastStartAtMs = environment.loop().monotonicMillis()
                + environment.getSetting(Setting.WRITE_TIMEOUT_MS)
                - getOccupationMs();
        Window window = windows.computeIfAbsent(new Key(shard, rowCount >= MIN_LARGE_ROW_COUNT), _ -> new Window());
        window.waiters.add(new Waiter(rowCount, lastStartAtMs, send, refuse));
        window.startWaiters();
    }

    private long getOccupationMs() {
        return environment.getSetting(Setting.WRITE_TIMEOUT_MS) / OCCUPATION_DIVISOR;
    }

    private final class Window {
        final Deque<Waiter> waiters = new ArrayDeque<>();
        int rowCount;

        /** A request may end at once, which must not recurse. */
        boolean isStarting;

        void startWaiters() {
            if (isStarting) {
                return;
            }
            isStarting = true;
            while (!waiters.isEmpty() && (rowCount < MAX_ROW_COUNT || isLate(waiters.getFirst()))) {
                Waiter waiter = waiters.removeFirst();
                if (isLate(waiter)) {
                    waiter.refuse().run();
                } else {
                    startRequest(waiter);
                }
            }
            isStarting = false;
        }

        private boolean isLate(Waiter waiter) {
            return environment.loop().monotonicMillis() > waiter.lastStartAtMs();
        }

        private void startRequest(Waiter waiter) {
            int[] occupiedRowCount = {waiter.rowCount()};
            rowCount += waiter.rowCount();
            Runnable leave = () -> {
                rowCount -= occupiedRowCount[0];
                occupiedRowCount[0] = 0;
                startWaiters();
            };
            Cancellable timer = environment.loop().schedule(getOccupationMs(), leave);
            waiter.send().accept(() -> {
                timer.cancel();
                leave.run();
            });
        }
    }
}
