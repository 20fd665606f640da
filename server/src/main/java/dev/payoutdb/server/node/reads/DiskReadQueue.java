package dev.payoutdb.server.node.reads;

import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.QueryPrefetcher;
import dev.payoutdb.server.node.state.StateView;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps the event loop of a large shard from waiting for the disk. A read whose rows are not cached first has them prefetched
 * on another thread. A small shard fits the page cache, where that would only cost CPU time. See journal/large-shard.md.
 */
final class DiskReadQueue {
    private static final int MAX_RUNNING_COUNT = 16;
    private static final int MAX_QUEUED_COUNT = 5_000;
    private static final int MAX_READS_PER_TASK = 32;

    private final Environment environment;
    private final StateView state;
    private final Deque<PendingRead> queue = new ArrayDeque<>();

    private int runningCount;

    DiskReadQueue(Environment environment, StateView state) {
        this.environment = environment;
        this.state = state;
    }

    /** Cached rows count as prefetched from then on. */
    boolean needsPrefetch(PendingRead read) {
        if (read.isPrefetched
                || state.getApplied().getPosition() < environment.getSetting(Setting.PREFETCH_MIN_POSITIONS)) {
            return false;
        }
        read.isPrefetched = state.findPrefetcher()
                .filter(prefetcher -> prefetcher.mayReadDisk(read.query))
                .isEmpty();
        return !read.isPrefetched;
    }

    /** Queues {@code read} for {@link #startTasks}, and returns false if the queue is full. */
    boolean offerRead(PendingRead read) {
        read.isPrefetched = true;
        return queue.size() < MAX_QUEUED_COUNT && queue.add(read);
    }

    /** Divides the queued reads among the threads. {@code onPrefetched} receives each part on the loop. */
    void startTasks(Consumer<List<PendingRead>> onPrefetched) {
        while (!queue.isEmpty() && runningCount < MAX_RUNNING_COUNT) {
            int readCount = Math.min(MAX_READS_PER_TASK, Math.ceilDiv(queue.size(), MAX_RUNNING_COUNT - runningCount));
            List<PendingRead> reads =
                    Stream.generate(queue::removeFirst).limit(readCount).toList();
            QueryPrefetcher prefetcher = state.findPrefetcher().orElseThrow();
            runningCount++;
            environment
                    .loop()
                    .executeBlocking(
                            () -> reads.forEach(
                                    read -> prefetcher.prefetchRows(read.query, ReadEvaluator.MAX_PAGE_SIZE)),
                            () -> {
                                runningCount--;
                                reads.forEach(read ->
                                        read.queuedAtNanos = environment.loop().nanoTime());
                                onPrefetched.accept(reads);
                                startTasks(onPrefetched);
                            });
        }
    }
}
