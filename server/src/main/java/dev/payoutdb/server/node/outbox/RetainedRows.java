package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Reads the payouts of future batches on other threads, and retains the newest loads. See journal/write-grants.md. */
final class RetainedRows {
    /** Covers the batches that are read ahead, and those that are reserved and not yet applied. */
    private static final int MAX_LOADS = 6;

    private final EventLoop loop;
    private final Scope scope;
    private final ShardState state;
    private final Deque<Runnable> releaseCallbacks = new ArrayDeque<>();
    private int runningLoadCount;

    RetainedRows(EventLoop loop, Scope scope, ShardState state) {
        this.loop = loop;
        this.scope = scope;
        this.state = state;
        scope.onClose(() -> releaseCallbacks.forEach(Runnable::run));
    }

    void loadPayouts(List<String> keys) {
        if (keys.isEmpty() || runningLoadCount == MAX_LOADS) {
            return;
        }
        if (runningLoadCount + releaseCallbacks.size() == MAX_LOADS) {
            releaseCallbacks.removeFirst().run();
        }
        runningLoadCount++;
        state.readAhead(loop, List.of(), keys, release -> {
            runningLoadCount--;
            if (scope.isClosed()) {
                release.run();
            } else {
                releaseCallbacks.addLast(release);
            }
        });
    }
}
