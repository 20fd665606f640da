package dev.payoutdb.testbed.load;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Admits requests to one {@link ConnectionPool}. Those of a stuck shard wait here, and other shards' pass them. */
final class ShardBulkhead {
    private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Request(
            List<Integer> shards, Consumer<Consumer<Reply>> send, Consumer<Reply> onReply, long queuedAtNanos) {}

    private final Worker worker;
    private final ShardQuota quota;
    /** By the shard that had no permit. No queue is empty. */
    private final Map<Integer, Deque<Request>> queuesByShard = new HashMap<>();

    ShardBulkhead(Worker worker, int shardCount, int maxConnections) {
        this.worker = worker;
        this.quota = new ShardQuota(shardCount, maxConnections);
    }

    /** Runs {@code send} once {@code shards} have a permit. A request that waits too long gets {@link Reply#NONE}. */
    void submitRequest(List<Integer> shards, Consumer<Consumer<Reply>> send, Consumer<Reply> onReply) {
        sendOrQueue(new Request(shards, send, onReply, System.nanoTime()));
    }

    private void sendOrQueue(Request request) {
        OptionalInt exhaustedShard = quota.findExhaustedShard(request.shards());
        if (exhaustedShard.isPresent()) {
            queuesByShard
                    .computeIfAbsent(exhaustedShard.getAsInt(), _ -> new ArrayDeque<>())
                    .addLast(request);
            return;
        }
        quota.acquirePermit(request.shards());
        request.send().accept(reply -> {
            quota.releasePermit(request.shards());
            List.copyOf(queuesByShard.keySet()).forEach(this::drainQueue);
            request.onReply().accept(reply);
        });
    }

    private void drainQueue(int shard) {
        Deque<Request> queue = queuesByShard.get(shard);
        while (queue != null && !queue.isEmpty()) {
            if (System.nanoTime() - queue.getFirst().queuedAtNanos() >= QUEUE_TIMEOUT_NANOS) {
                Request expired = queue.removeFirst();
                worker.execute(() -> expired.onReply().accept(Reply.NONE));
            } else if (quota.isExhausted(shard)) {
                return;
            } else {
                sendOrQueue(queue.removeFirst());
            }
        }
        queuesByShard.remove(shard);
    }
}
