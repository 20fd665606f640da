package dev.payoutdb.server.router;

import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.core.proto.ClaimReply;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.WriteResult;
import dev.payoutdb.core.proto.WriteStatus;
import dev.payoutdb.core.runtime.CoalescingTimer;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.protocol.RelayNetwork;
import dev.payoutdb.server.protocol.RequestIds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Carries one stage's writes to one shard's primary. It batches them across client requests, pipelines the batches,
 * and resends each until a primary commits it or all its writes have failed. Both stages are idempotent.
 */
final class WriteChannel {

    private static final int MAX_BATCH_SIZE = 1_000;
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final int MAX_IN_FLIGHT_BATCHES = 32;

    /** A round trip to another site takes ten times as long, and delegated claims make smaller batches. */
    private static final int MAX_REMOTE_IN_FLIGHT_BATCHES = 1_024;

    /** Large requests leave this fraction of the congestion window to small ones. */
    private static final int SMALL_REQUEST_RESERVE_DIVISOR = 8;

    private static final int MIN_BATCHES_PER_WINDOW = 4;

    /** Only large payouts reach this limit. Further writes wait in the router, where a timeout costs the primary nothing. */
    private static final int MAX_IN_FLIGHT_BYTES = 4 << 20;

    private static final int MAX_IN_FLIGHT_BYTES_FOR_LARGE_REQUESTS = 2 << 20;

    /** The payouts in flight postpone a resend at this rate, so that copies cannot saturate a slow primary. */
    private static final int RESEND_BYTES_PER_MS = 512;

    /** While the router batches, writes leave once in this many times {@code router_batch_interval_ms}. */
    static final int FLUSH_INTERVAL_FACTOR = 3;

    private static final long TICK_MS = 50;
    private static final long FIRST_RESEND_MS = 1_000;
    private static final long MAX_RESEND_MS = 2_000;

    /** Slow replies postpone a resend to twice their delay, up to this. */
    private static final long MAX_CONGESTED_RESEND_MS = 4_000;
    /** The shard is polled when a reply is this late, in case its primary was replaced. */
    private static final long REFRESH_AFTER_MS = 500;

    private record QueueKey(Set<Integer> delegatedShards, boolean hasLargeRequests) {}

    private static final class Batch {
        final List<WriteSequence.Run> runs;
        final List<PendingWrite> writes;

        /** The size of the payouts' bodies, which a claim does not carry. */
        final long byteCount;

        /** Built once, so that every reply to its request ID answers the same writes. */
        final Envelope.Builder request;

        /** The path on which a reply is expected, or empty. */
        String path = "";

        /** The paths of the copies for {@link #epoch} that no refusal has followed. */
        final Set<String> usedPaths = new HashSet<>();

        long epoch;
        long sentAtMs;

        /** When the first copy for {@link #epoch} was sent. A reply may answer that one. */
        long firstSentAtMs;

        /** The writes in flight at {@link #firstSentAtMs}, or 0 if the target was a candidate, whose delay shows no congestion. */
        int firstInFlightWriteCount;

        long resendAtMs;

        /** The time that a slow primary may need for this batch and those before it. */
        long transferDelayMs;

        Batch(List<WriteSequence.Run> runs, List<PendingWrite> writes, long byteCount, Envelope.Builder request) {
            this.runs = runs;
            this.writes = writes;
            this.byteCount = byteCount;
            this.request = request;
        }
    }

    private final Environment environment;
    private final EventLoop loop;
    private final NodeDirectory directory;
    private final int shard;
    private final WriteStage stage;

    private final ShardOutages outages;
    private final BooleanSupplier isBatching;

    /** A batch is from one queue, so that it waits for no other shard's claims, and a small request for no large one. */
    private final SequencedMap<QueueKey, ArrayDeque<WriteSequence.Run>> queues = new LinkedHashMap<>();

    private final Map<Long, Batch> inFlight = new LinkedHashMap<>();
    private final CongestionWindow window = new CongestionWindow();
    private int inFlightWriteCount;
    private long inFlightBytes;
    private long lastReplyDelayMs;

    /** The last delay that {@link #window} has recorded, or 0 if no write was waiting for it. */
    private long congestionDelayMs;

    private long nextFlushAtMs = Long.MIN_VALUE;
    private final RequestIds requestIds;
    private final CoalescingTimer flushTimer;
    private final CoalescingTimer tickTimer;

    WriteChannel(
            Environment environment,
            NodeDirectory directory,
            ShardOutages outages,
            int shard,
            WriteStage stage,
            BooleanSupplier isBatching) {
        this.isBatching = isBatching;
        this.outages = outages;
        this.environment = environment;
        this.loop = environment.loop();
        tickTimer = new CoalescingTimer(loop::schedule);
        flushTimer = new CoalescingTimer(loop::schedule);
        this.directory = directory;
        this.shard = shard;
        this.stage = stage;

        this.requestIds = new RequestIds(environment.createRandomId());
    }

    WriteStage getStage() {
        return stage;
    }

    void submit(WriteSequence.Run run) {
        queues.computeIfAbsent(
                        new QueueKey(
                                run.getDelegatedShards(),
                                run.writes().getFirst().owner.isLarge()),
                        _ -> new ArrayDeque<>())
                .addLast(run);
        scheduleFlush();
        scheduleTick();
    }

    private void scheduleFlush() {
        if (!queues.isEmpty() && !flushTimer.isScheduled()) {
            long nowMs = loop.monotonicMillis();
            flushTimer.schedule(Math.max(nextFlushAtMs, nowMs) - nowMs, this::flushQueues);
        }
    }

    /** A busy router's writes share fewer messages, because the primary would hold them for its group commit in any case. */
    private void flushQueues() {
        sendQueuedRuns();
        if (isBatching.getAsBoolean()) {
            nextFlushAtMs = loop.monotonicMillis()
                    + FLUSH_INTERVAL_FACTOR * environment.getSetting(Setting.ROUTER_BATCH_INTERVAL_MS);
        }
    }

    private void sendQueuedRuns() {
        WriteTarget target = directory.findWriteTarget(shard);
        int writeLimit = window.getWriteLimit();
        int skippedCount = 0;
        while (target != null
                && skippedCount < queues.size()
                && inFlight.size() < getBatchLimit(target)
                && inFlightWriteCount < writeLimit
                && inFlightBytes < MAX_IN_FLIGHT_BYTES) {
            Map.Entry<QueueKey, ArrayDeque<WriteSequence.Run>> queue = queues.pollFirstEntry();
            if (queue.getKey().hasLargeRequests()
                    && (inFlightWriteCount >= writeLimit - writeLimit / SMALL_REQUEST_RESERVE_DIVISOR
                            || inFlightBytes >= MAX_IN_FLIGHT_BYTES_FOR_LARGE_REQUESTS)) {
                queues.put(queue.getKey(), queue.getValue());
                skippedCount++;
                continue;
            }
            List<WriteSequence.Run> runs = takeRuns(queue.getValue());
            if (!queue.getValue().isEmpty()) {
                queues.put(queue.getKey(), queue.getValue());
            }
            startBatch(runs, target);
        }
    }

    /** A candidate answers nothing until its epoch starts, and should by then have all held writes. */
    private int getBatchLimit(WriteTarget target) {
        return target.remote() || target.epoch() > directory.getEpoch(shard)
                ? MAX_REMOTE_IN_FLIGHT_BATCHES
                : MAX_IN_FLIGHT_BATCHES;
    }

    /** Takes first the runs whose reply can precede their timeout. In a long queue, every run would otherwise leave too late. */
    private List<WriteSequence.Run> takeRuns(ArrayDeque<WriteSequence.Run> queue) {
        long minDeadlineMs = loop.monotonicMillis() + 2 * lastReplyDelayMs;
        int maxWriteCount =
                Math.clamp(window.getWriteLimit() / MIN_BATCHES_PER_WINDOW, WriteSequence.MAX_RUN_SIZE, MAX_BATCH_SIZE);
        int uncheckedCount = queue.size();
        List<WriteSequence.Run> runs = new ArrayList<>();
        int writeCount = 0;
        long byteCount = 0;
        while (!queue.isEmpty()
                && byteCount < MAX_BATCH_BYTES
                && writeCount + queue.getFirst().writes().size() <= maxWriteCount) {
            WriteSequence.Run run = queue.removeFirst();
            if (uncheckedCount-- > 0
                    && run.writes().getFirst().owner.getDeadlineMs() < minDeadlineMs
                    && !run.isFinished()) {
                queue.addLast(run);
                continue;
            }
            runs.add(run);
            for (PendingWrite write : run.writes()) {
                writeCount++;
                byteCount += write.body.size();
            }
        }
        return runs;
    }

    /** Leaves out the finished writes, because they may have been reported as not committed. */
    private void startBatch(List<WriteSequence.Run> runs, WriteTarget target) {
        List<PendingWrite> writes = new ArrayList<>(runs.size());
        for (WriteSequence.Run run : runs) {
            for (PendingWrite write : run.writes()) {
                if (!stage.isDone(write)) {
                    writes.add(write);
                }
            }
        }
        if (writes.isEmpty()) {
            finishRuns(runs);
            return;
        }
        for (PendingWrite write : writes) {
            while (stage == WriteStage.PAYOUT && write.submissionId == 0) {
                write.submissionId = requestIds.takeId();
            }
        }
        long requestId = requestIds.takeId();
        long byteCount = stage == WriteStage.CLAIM
                ? 0
                : writes.stream().mapToLong(write -> write.body.size()).sum();
        Batch batch = new Batch(
                runs,
                writes,
                byteCount,
                stage.createRequest(writes).setShard(shard).setRequestId(requestId));
        inFlight.put(requestId, batch);
        inFlightWriteCount += writes.size();
        inFlightBytes += byteCount;
        sendBatch(batch, target);
    }

    private void releaseBatch(Batch batch) {
        inFlightWriteCount -= batch.writes.size();
        inFlightBytes -= batch.byteCount;
    }

    private void recordDelay(Batch batch) {
        if (batch.firstInFlightWriteCount > 0) {
            long nowMs = loop.monotonicMillis();
            window.recordDelay(batch.firstSentAtMs, nowMs, batch.firstInFlightWriteCount);
            congestionDelayMs = queues.isEmpty() ? 0 : nowMs - batch.firstSentAtMs;
        }
    }

    /** Returns how many writes this channel can finish in {@code durationMs}. There is no limit unless they wait for a slow primary. */
    long estimateCapacity(long durationMs) {
        return queues.isEmpty() || congestionDelayMs < CongestionWindow.TARGET_DELAY_MS / 2
                ? Long.MAX_VALUE
                : window.getWriteLimit() * durationMs / CongestionWindow.TARGET_DELAY_MS;
    }

    private static void finishRuns(List<WriteSequence.Run> runs) {
        runs.forEach(run -> run.sequence().finishRun(run));
    }

    private void sendBatch(Batch batch, WriteTarget target) {
        if (batch.epoch != target.epoch() || batch.path.isEmpty()) {
            batch.usedPaths.clear();
        }
        if (batch.epoch != target.epoch()) {
            batch.firstSentAtMs = loop.monotonicMillis();
            batch.firstInFlightWriteCount = target.epoch() > directory.getEpoch(shard) ? 0 : inFlightWriteCount;
        }
        long resendDelayMs = Math.clamp(
                2 * congestionDelayMs,
                batch.usedPaths.add(target.path()) ? FIRST_RESEND_MS : MAX_RESEND_MS,
                MAX_CONGESTED_RESEND_MS);
        batch.path = target.path();
        batch.epoch = target.epoch();
        batch.sentAtMs = loop.monotonicMillis();
        batch.transferDelayMs = inFlightBytes / RESEND_BYTES_PER_MS;
        batch.resendAtMs = batch.sentAtMs + resendDelayMs + batch.transferDelayMs;
        if (stage == WriteStage.PAYOUT) {
            batch.writes.forEach(write -> write.sendCount++);
            batch.request.getWriteRequestBuilder().setEpoch(batch.epoch);
        }
        environment.network().send(target.path(), batch.request.build());
    }

    private boolean isIdle() {
        return queues.isEmpty() && inFlight.isEmpty();
    }

    private void scheduleTick() {
        if (!isIdle()) {
            tickTimer.schedule(TICK_MS, () -> {
                if (outages.isDown(shard)) {
                    listOpenWrites().forEach(write -> write.owner.refuseWrite(write, shard));
                }
                resendBatches(false);
                scheduleTick();
            });
        }
    }

    private List<PendingWrite> listOpenWrites() {
        return Stream.concat(
                        inFlight.values().stream().flatMap(batch -> batch.runs.stream()),
                        queues.values().stream().flatMap(ArrayDeque::stream))
                .flatMap(run -> run.writes().stream())
                .filter(write -> !stage.isDone(write))
                .toList();
    }

    void onPrimaryChanged() {
        if (isIdle()) {
            return;
        }
        if (stage == WriteStage.CLAIM) {
            listOpenWrites().forEach(write -> write.owner.delegateHeldClaim(write));
        }
        resendBatches(true);
    }

    /** A starved primary makes the path alternate, and a copy for each change would starve it further. */
    private void resendBatches(boolean primaryChanged) {
        removeFinishedRuns();
        WriteTarget target = directory.findWriteTarget(shard);
        long nowMs = loop.monotonicMillis();
        for (Batch batch : inFlight.values()) {
            boolean mayChangePath = nowMs - batch.sentAtMs >= batch.transferDelayMs;
            if (target != null
                    && (nowMs >= batch.resendAtMs
                            || batch.epoch != target.epoch()
                            || (batch.path.isEmpty()
                                    ? primaryChanged
                                    : mayChangePath && !batch.usedPaths.contains(target.path())))) {
                sendBatch(batch, target);
            } else if (nowMs - batch.sentAtMs > REFRESH_AFTER_MS) {
                directory.refreshShard(shard);
            }
        }
        sendQueuedRuns();
    }

    private void removeFinishedRuns() {
        List<WriteSequence.Run> finished = new ArrayList<>();
        for (ArrayDeque<WriteSequence.Run> queue : queues.values()) {
            while (!queue.isEmpty() && queue.getFirst().isFinished()) {
                finished.add(queue.removeFirst());
            }
        }
        queues.values().removeIf(ArrayDeque::isEmpty);
        for (Iterator<Batch> batches = inFlight.values().iterator(); batches.hasNext(); ) {
            Batch batch = batches.next();
            if (batch.runs.stream().allMatch(WriteSequence.Run::isFinished)) {
                releaseBatch(batch);
                if (loop.monotonicMillis() - batch.firstSentAtMs > CongestionWindow.TARGET_DELAY_MS
                        && directory.isWritable(shard)) {
                    recordDelay(batch);
                }
                finished.addAll(batch.runs);
                batches.remove();
            }
        }
        finishRuns(finished);
    }

    void receiveReply(String path, Envelope reply) {
        Batch batch = inFlight.get(reply.getRequestId());
        if (batch == null) {
            return;
        }
        WriteStatus status = stage == WriteStage.CLAIM
                ? reply.getClaimReply().getStatus()
                : reply.getWriteReply().getStatus();
        if (status == WriteStatus.COMMITTED) {
            inFlight.remove(reply.getRequestId());
            releaseBatch(batch);
            lastReplyDelayMs = loop.monotonicMillis() - batch.sentAtMs;
            recordDelay(batch);
            deliverResults(batch.writes, reply, RelayNetwork.getPeer(path));
            finishRuns(batch.runs);
            scheduleFlush();
        } else if (path.equals(batch.path)) {
            batch.path = "";
            batch.resendAtMs = loop.monotonicMillis() + environment.random().nextLong(TICK_MS, 3 * TICK_MS);
            if (status == WriteStatus.OVERLOADED) {
                batch.resendAtMs += batch.byteCount / RESEND_BYTES_PER_MS;
            } else {
                directory.refreshShard(shard);
            }
        }
    }

    private void deliverResults(List<PendingWrite> writes, Envelope reply, String peer) {
        if (stage == WriteStage.PAYOUT) {
            List<WriteResult> results = reply.getWriteReply().getResultsList();
            checkState(results.size() == writes.size(), "Got %s results for %s writes", results.size(), writes.size());
            for (int index = 0; index < writes.size(); index++) {
                writes.get(index).owner.receiveWriteResult(writes.get(index), results.get(index), peer);
            }
            return;
        }
        ClaimReply claims = reply.getClaimReply();
        for (int index : claims.getConflictIndexesList()) {
            writes.get(index).owner.receiveClaimConflict(writes.get(index), claims.getEpoch());
        }
        // All epochs are set first, so that an account's payouts leave in one run.
        for (PendingWrite write : writes) {
            if (write.needsClaim()) {
                write.claimEpoch = claims.getEpoch();
            }
        }
        writes.forEach(write -> write.owner.resumeAccount(write));
    }
}
