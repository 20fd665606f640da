package dev.payoutdb.server.node.reads;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.ReadRequest;
import dev.payoutdb.core.proto.ReadResult;
import dev.payoutdb.core.runtime.CoalescingTimer;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.store.RowTable;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Queues a node's reads, and runs them in short slices, between which the loop commits and replicates. A primary also
 * keeps to its {@link ReadBudget}. Reads that cannot be answered yet wait in a bounded list.
 */
final class ReadScheduler {
    private static final long MIN_SLICE_NANOS = 500_000;
    /** Each slice ends with a reply, and so with a wake-up of the router. */
    private static final long MIN_FOLLOWER_SLICE_NANOS = 2_000_000;

    private static final long PRIMARY_SLICE_NANOS = 1_000_000;
    private static final long MAX_SLICE_NANOS = 20_000_000;
    /** While commits keep a primary's loop busy, reads get their share divided by this. */
    private static final long BUSY_SHARE_DIVISOR = 4;
    /** Bounds the size of a reply. */
    private static final int REPLY_ROW_COUNT = 256;

    /** Fewer reads gain nothing from a batched lookup of their rows. */
    private static final int MIN_BATCHED_COUNT = 4;

    private static final int MAX_QUEUED_COUNT = 20_000;
    private static final int MAX_WAITING_COUNT = 10_000;
    private static final long WAIT_CHECK_INTERVAL_MS = 25;
    /** Other threads cost more CPU time than the loop, so they read rows only while the queue is this long. */
    private static final long READ_AHEAD_DELAY_MS = 3;

    /** The queue may absorb a burst up to this delay. */
    private static final long BURST_DELAY_MS = 250;
    /** A queue that has not been empty for {@link #STANDING_AFTER_MS} is an overload, and is kept this short. */
    private static final long STANDING_DELAY_MS = 40;

    private static final long STANDING_AFTER_MS = 1_000;

    private final Environment environment;
    private final EventLoop loop;
    private final ReadHost host;
    private final ReadEvaluator evaluator;
    private final ReplyBuffer replies;
    private final QueryReadAhead readAhead;
    private final DiskReadQueue diskReads;
    private final ReadBudget budget;
    private final ArrayDeque<PendingRead> queue = new ArrayDeque<>();
    private final ArrayDeque<PendingRead> waiting = new ArrayDeque<>();
    private final Map<ReadResult.Status, Counter> resultCounters = new EnumMap<>(ReadResult.Status.class);
    private final Counter expiredCounter;
    private long lastEmptyNanos;
    private long sliceEndNanos;
    private int unflushedRowCount;
    private final CoalescingTimer sliceTimer;
    private final CoalescingTimer wakeTimer;
    private final CoalescingTimer waitCheckTimer;

    ReadScheduler(
            Environment environment,
            ReadHost host,
            ReadEvaluator evaluator,
            ReplyBuffer replies,
            QueryReadAhead readAhead,
            DiskReadQueue diskReads) {
        this.diskReads = diskReads;
        this.environment = environment;
        this.loop = environment.loop();
        waitCheckTimer = new CoalescingTimer(loop::schedule);
        wakeTimer = new CoalescingTimer(loop::schedule);
        sliceTimer = new CoalescingTimer(loop::schedule);
        this.host = host;
        this.evaluator = evaluator;
        this.replies = replies;
        this.readAhead = readAhead;
        this.budget = new ReadBudget(loop.nanoTime());
        this.sliceEndNanos = loop.nanoTime();
        for (ReadResult.Status status : ReadResult.Status.values()) {
            resultCounters.put(status, createCounter(status.name().toLowerCase(Locale.ROOT)));
        }
        this.expiredCounter = createCounter("expired");
    }

    private Counter createCounter(String result) {
        return environment.metrics().counter("payoutdb.node.reads", "result", result);
    }

    void receiveRequest(String peer, long requestId, ReadRequest request) {
        long nowNanos = loop.nanoTime();
        ReplyBuffer.Destination destination = new ReplyBuffer.Destination(peer, requestId);
        replies.openReply(destination);
        List<PendingRead> reads = new ArrayList<>(request.getQueriesCount());
        for (int index = 0; index < request.getQueriesCount(); index++) {
            reads.add(new PendingRead(destination, index, request.getQueries(index), nowNanos));
        }
        if (isOverloaded(nowNanos)) {
            reads.forEach(this::refuseAsOverloaded);
            replies.flush();
        } else if (getQueueDelayMs(nowNanos) >= READ_AHEAD_DELAY_MS && readAhead.canStart(reads.size())) {
            readAhead.start(reads, this::enqueueReads);
            replies.flush();
        } else {
            enqueueReads(reads);
        }
    }

    private void enqueueReads(List<PendingRead> reads) {
        queue.addAll(reads);
        if (sliceTimer.isScheduled()) {
            replies.flush();
        } else {
            runSlice(0);
        }
    }

    private long getSharePercent() {
        return environment.getSetting(Setting.PRIMARY_READ_SHARE_PERCENT);
    }

    private long getQueueDelayMs(long nowNanos) {
        return queue.isEmpty() ? 0 : TimeUnit.NANOSECONDS.toMillis(nowNanos - queue.getFirst().queuedAtNanos);
    }

    private boolean isOverloaded(long nowNanos) {
        if (queue.isEmpty()) {
            lastEmptyNanos = nowNanos;
            return false;
        }
        boolean standing = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastEmptyNanos) > STANDING_AFTER_MS;

        return queue.size() >= MAX_QUEUED_COUNT
                || getQueueDelayMs(nowNanos) > (standing ? STANDING_DELAY_MS : BURST_DELAY_MS);
    }

    /** Runs a slice that other work has delayed by {@code latenessNanos}. */
    private void runSlice(long latenessNanos) {
        long startNanos = loop.nanoTime();
        long sharePercent = getSharePercent();
        boolean limited = sharePercent > 0 && host.isPrimary();
        long delayMs = limited ? budget.computeDelayMs(startNanos, sharePercent) : 0;
        if (delayMs == 0) {
            // Reads may take as long as other work just did, or a follower that is catching up would starve them.
            long maxSliceNanos = limited
                    ? Math.clamp(
                            latenessNanos / 100 * sharePercent / BUSY_SHARE_DIVISOR,
                            PRIMARY_SLICE_NANOS,
                            MAX_SLICE_NANOS)
                    : MAX_SLICE_NANOS;
            long sliceNanos = Math.clamp(
                    startNanos - sliceEndNanos,
                    host.isPrimary() ? MIN_SLICE_NANOS : MIN_FOLLOWER_SLICE_NANOS,
                    maxSliceNanos);
            runReads(startNanos, sharePercent == 0 ? Long.MAX_VALUE : sliceNanos);
            diskReads.startTasks(this::enqueueReads);
        }
        replies.flush();
        sliceEndNanos = loop.nanoTime();
        if (limited && delayMs == 0) {
            budget.charge(sliceEndNanos - startNanos);
        }
        if (queue.isEmpty()) {
            lastEmptyNanos = startNanos;
        } else {
            long dueNanos = sliceEndNanos + TimeUnit.MILLISECONDS.toNanos(delayMs);
            sliceTimer.schedule(delayMs, () -> runSlice(loop.nanoTime() - dueNanos));
        }
    }

    private void runReads(long startNanos, long sliceNanos) {
        unflushedRowCount = 0;
        for (long nowNanos = startNanos;
                !queue.isEmpty() && nowNanos - startNanos < sliceNanos;
                nowNanos = loop.nanoTime()) {
            int groupSize = Math.min(queue.size(), RowTable.LOOKUP_GROUP_SIZE);
            Runnable runGroup = () -> runGroup(groupSize, startNanos, sliceNanos);
            if (groupSize < MIN_BATCHED_COUNT) {
                runGroup.run();
            } else {
                evaluator.runWithRows(
                        queue.stream()
                                .limit(groupSize)
                                .filter(read -> !diskReads.needsPrefetch(read))
                                .toList(),
                        nowNanos,
                        runGroup);
            }
        }
    }

    /** Runs the first of the next {@code groupSize} reads, and the others until the slice ends. */
    private void runGroup(int groupSize, long startNanos, long sliceNanos) {
        for (int index = 0; index < groupSize; index++) {
            long nowNanos = loop.nanoTime();
            if (index > 0 && nowNanos - startNanos >= sliceNanos) {
                return;
            }
            PendingRead read = queue.removeFirst();
            unflushedRowCount += runRead(read, nowNanos);
            read.finishRun();
            if (unflushedRowCount >= REPLY_ROW_COUNT) {
                replies.flush();
                unflushedRowCount = 0;
            }
        }
    }

    /** Answers, parks or drops {@code read}, and returns the number of rows that it cost, at least 1. */
    private int runRead(PendingRead read, long nowNanos) {
        if (read.getAgeMs(nowNanos) >= read.query.getTimeoutMs()) {
            expiredCounter.increment();
            return 1;
        }
        if (diskReads.needsPrefetch(read)) {
            if (!diskReads.offerRead(read)) {
                refuseAsOverloaded(read);
            }
            return 1;
        }
        ReadResult.Builder result = evaluator.evaluate(read, nowNanos);
        if (result != null) {
            finishRead(read, result);
            return Math.max(1, result.getPayoutsCount());
        }
        if (waiting.size() >= MAX_WAITING_COUNT) {
            refuseAsOverloaded(read);
        } else {
            waiting.addLast(read);
            evaluator.requestProgress(read);
            scheduleWaitCheck();
        }
        return 1;
    }

    private void refuseAsOverloaded(PendingRead read) {
        finishRead(read, ReadResult.newBuilder().setStatus(ReadResult.Status.OVERLOADED));
    }

    private void finishRead(PendingRead read, ReadResult.Builder result) {
        requireNonNull(resultCounters.get(result.getStatus())).increment();
        replies.addResult(read, result);
    }

    /** Checks the waiting reads again, in a task of its own, so that the caller's work is not delayed. */
    void wakeReads() {
        if (!waiting.isEmpty()) {
            wakeTimer.schedule(0, this::checkWaitingReads);
        }
    }

    private void scheduleWaitCheck() {
        waitCheckTimer.schedule(WAIT_CHECK_INTERVAL_MS, this::checkWaitingReads);
    }

    private void checkWaitingReads() {
        long nowNanos = loop.nanoTime();
        for (int remaining = waiting.size(); remaining > 0; remaining--) {
            PendingRead read = waiting.removeFirst();
            if (evaluator.shouldWait(read, nowNanos)) {
                waiting.addLast(read);
            } else {
                read.queuedAtNanos = nowNanos;
                queue.addLast(read);
            }
        }
        if (!waiting.isEmpty()) {
            evaluator.requestProgress(waiting.getLast());
            scheduleWaitCheck();
        }
        if (!sliceTimer.isScheduled() && !queue.isEmpty()) {
            runSlice(0);
        }
    }
}
