package dev.payoutdb.server.router.api.payouts;

import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.protocol.YieldingQueue;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Starts a bounded amount of reads in each iteration of an event loop, and queues the rest. Iterations therefore stay
 * short under any read load, and writes, which bypass the queue, keep their latency. See journal/read-routing.md.
 */
final class ReadAdmission {
    /** About 1.5 ms of the loop's time, in units of one row. */
    static final int ITERATION_COST = 128;
    /** What parsing a request and sending its reply cost beside the rows. */
    static final int REQUEST_COST = 3;
    /** A refusal costs most of what an answer does, so a long queue answers more reads than early refusals would. */
    static final long MAX_QUEUE_DELAY_MS = 1_000;

    /** Beyond this the nodes are the limit, and more reads would only be refused key by key, after part of the work. */
    static final int MAX_PENDING_QUERY_COUNT = 20_000;

    private record QueuedRead(int cost, long queuedAtMs, Runnable start, Consumer<Problem> refuse) {}

    private final EventLoop loop;
    private final IntSupplier pendingQueryCount;
    /** Its length is bounded by the router's connections, each of which has one request at a time. */
    private final YieldingQueue<QueuedRead> queue;

    ReadAdmission(EventLoop loop, IntSupplier pendingQueryCount) {
        this.loop = loop;
        this.pendingQueryCount = pendingQueryCount;
        queue = new YieldingQueue<>(
                loop::schedule, ITERATION_COST, read -> hasCapacity() || isExpired(read), this::handleRead);
    }

    /** Calls either {@code start} or {@code refuse} for a read of {@code rowCount} rows, possibly before it returns. */
    void submit(int rowCount, Runnable start, Consumer<Problem> refuse) {
        queue.submitItem(new QueuedRead(REQUEST_COST + rowCount, loop.monotonicMillis(), start, refuse));
    }

    private boolean hasCapacity() {
        return pendingQueryCount.getAsInt() < MAX_PENDING_QUERY_COUNT;
    }

    private boolean isExpired(QueuedRead read) {
        return loop.monotonicMillis() - read.queuedAtMs() >= MAX_QUEUE_DELAY_MS;
    }

    /** Starts or refuses {@code read}, and returns the cost of that. */
    private int handleRead(QueuedRead read) {
        if (isExpired(read)) {
            read.refuse()
                    .accept(new Problem(
                            ProblemCode.OVERLOADED,
                            "The router could not start this read within %d ms. Retry later."
                                    .formatted(MAX_QUEUE_DELAY_MS)));
            return REQUEST_COST;
        }
        read.start().run();
        return read.cost();
    }
}
