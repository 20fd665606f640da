package dev.payoutdb.server.node.replication;

import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** Runs operations of the store on other threads, one at a time and in order. */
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

    /** Adds a task of a transfer with {@code scope}. Damage discards the staged rows, and is reported to {@code onFailed}. */
    void addStagingTask(
            KeyValueStore store, Scope scope, Runnable work, Runnable onComplete, Consumer<String> onFailed) {
        List<DamagedStoreException> failures = new ArrayList<>(1);
        addTask(
                () -> {
                    try {
                        if (!scope.isClosed()) {
                            work.run();
                        }
                    } catch (DamagedStoreException e) {
                        failures.add(e);
                        store.discardStaged();
                    }
                },
                scope.guard(() -> {
                    if (failures.isEmpty()) {
                        onComplete.run();
                    } else {
                        onFailed.accept("the staged rows were damaged: "
                                + failures.getFirst().getMessage());
                    }
                }));
    }
}
