package dev.payoutdb.server.node.replication;

import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayDeque;
import java.util.Deque;

/** Runs operations on the staged rows on other threads, one at a time and in order. */
final class StoreTaskQueue {
    private final EventLoop loop;
    private final Scope nodeScope;

    /** The first task is running. */
    private final Deque<Runnable> tasks = new ArrayDeque<>();

    StoreTaskQueue(EventLoop loop, Scope nodeScope) {
        this.loop = loop;
        this.nodeScope = nodeScope;
    }

    boolean isEmpty() {
        return tasks.isEmpty();
    }

    void addTask(Runnable work, Runnable onComplete) {
        tasks.add(() -> loop.executeBlocking(work, nodeScope.guard(() -> {
            tasks.removeFirst();
            if (!tasks.isEmpty()) {
                tasks.getFirst().run();
            }
            onComplete.run();
        })));
        if (tasks.size() == 1) {
            tasks.getFirst().run();
        }
    }
}
