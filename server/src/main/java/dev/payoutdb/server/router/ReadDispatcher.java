package dev.payoutdb.server.router;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.payout.Blockers;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.ReadReply;
import dev.payoutdb.core.proto.ReadRequest;
import dev.payoutdb.core.proto.ReadResult;
import dev.payoutdb.core.runtime.CoalescingTimer;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.protocol.HiddenPauseClock;
import dev.payoutdb.server.protocol.RelayNetwork;
import dev.payoutdb.server.protocol.RequestIds;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes each {@link ShardRead} to followers, then to the primary, and then refuses it. The queries for one node leave
 * in one message per loop iteration. A node acknowledges each message at once, so a dead or paused node is noticed
 * within a few round trips, and its reads are hedged on another node.
 */
final class ReadDispatcher {

    private static final int MAX_BATCH_SIZE = 500;
    private static final long SWEEP_INTERVAL_MS = 5;
    /** Added to twice the round trip, after which an unacknowledged message is hedged. */
    private static final long HEDGE_SLACK_MS = 20;
    /** The longest that a follower queues and holds a query. A later result was lost. */
    private static final long RESULT_SLACK_MS = 600;

    /** An overload is reported late, or clients that retry at once would saturate this loop, and delay its writes. */
    private static final long MIN_REFUSAL_DELAY_MS = 200;

    private static final long MAX_REFUSAL_DELAY_MS = 500;

    private static final ReadResult UNAVAILABLE =
            ReadResult.newBuilder().setStatus(ReadResult.Status.UNAVAILABLE).build();

    /** One message to one node. An entry of {@code reads} becomes null when its attempt ends. */
    private static final class Batch {
        final NodeState node;
        final String path;
        final boolean toPrimary;
        final List<@Nullable ShardRead> reads = new ArrayList<>();
        int openCount;
        long sentAtNanos;
        long hiddenNanos;
        long sentAtMs;
        /** The shard's newest epoch whose primary has had the chance to answer these reads. */
        long epoch;

        long firstDeadlineMs = Long.MAX_VALUE;
        boolean acknowledged;
        boolean hedged;

        Batch(NodeState node, String path, boolean toPrimary) {
            this.node = node;
            this.path = path;
            this.toPrimary = toPrimary;
        }
    }

    private final Environment environment;
    private final EventLoop loop;

    private final NodeDirectory directory;
    private final FutureTokenCheck futureTokens;
    private final ReplicaSelector selector;
    private final HiddenPauseClock pauseClock;
    private final ReadCache cache;
    private final HeldReads heldReads;
    private final Map<String, Batch> openBatchesByPath = new HashMap<>();
    private final List<Batch> unsentBatches = new ArrayList<>();
    private final Map<Long, Batch> sentBatches = new LinkedHashMap<>();
    private final Counter followerAnswers;
    private final Counter primaryAnswers;
    private final Counter cacheAnswers;
    private final Map<ErrorCode, Counter> refusalCounters = new EnumMap<>(ErrorCode.class);
    private final Counter hedges;
    private final RequestIds requestIds;
    private int pendingCount;
    private final CoalescingTimer sweepTimer;
    private boolean hedgingDeferred;

    ReadDispatcher(
            Environment environment, NodeDirectory directory, ShardOutages outages, FutureTokenCheck futureTokens) {
        this.futureTokens = futureTokens;
        this.environment = environment;
        this.loop = environment.loop();
        sweepTimer = new CoalescingTimer(loop::schedule);
        this.directory = directory;
        this.selector = new ReplicaSelector(directory);
        this.pauseClock = new HiddenPauseClock(environment.loop());
        this.cache = new ReadCache(directory, pauseClock);
        this.heldReads = new HeldReads(loop, directory, outages, read -> restartRead(read, true), this::refuseHeldRead);
        this.requestIds = new RequestIds(environment.createRandomId());
        MeterRegistry metrics = environment.metrics();
        this.followerAnswers = metrics.counter("payoutdb.router.reads.answered", "source", "replica");
        this.primaryAnswers = metrics.counter("payoutdb.router.reads.answered", "source", "primary");

        this.cacheAnswers = metrics.counter("payoutdb.router.reads.answered", "source", "cache");
        this.hedges = metrics.counter("payoutdb.router.reads.hedged");
    }

    int getPendingCount() {
        return pendingCount;
    }

    /** Returns whether every one of {@code tokenPoints} is of the epoch in which the primary of {@code shard} answers. */
    boolean isOfCurrentEpoch(int shard, List<LogPoint> tokenPoints) {
        return tokenPoints.stream()
                .allMatch(point -> point.getEpoch() == directory.getEpoch(shard)
                        && directory.findResponsivePrimary(shard) != null);
    }

    /** Returns false if one of {@code tokenPoints} may be lost, or of an earlier cluster. A node then has the verdict. */
    boolean isInKnownHistory(int shard, List<LogPoint> tokenPoints) {
        return tokenPoints.stream().allMatch(directory.getHistory(shard)::contains);
    }

    /** Returns whether the router knows the history of a serving primary of {@code shard}, and so discards a forked follower's answers. */
    boolean detectsForks(int shard) {
        return !directory.getHistory(shard).isMissing() && directory.findServingPrimary(shard) != null;
    }

    void submit(ShardRead read) {
        long nowNanos = loop.nanoTime();
        ReadCache.Entry cached = ReadCache.isCacheable(read) ? cache.find(read, nowNanos) : null;
        if (cached != null) {
            cacheAnswers.increment();
            read.listener.onAnswer(cached.result(), cached.nodeName());
            return;
        }
        long nowMs = Math.floorDiv(nowNanos, 1_000_000);
        read.deadlineMs = nowMs + environment.getSetting(Setting.READ_TIMEOUT_MS);
        pendingCount++;
        routeRead(read, nowMs);
    }

    /** Starts the next attempt of {@code read}. If there is none, and none is open, refuses it. */
    private void routeRead(ShardRead read, long nowMs) {
        if (!read.isHeld && nowMs < read.deadlineMs && !read.reachedPrimary) {
            if (read.mayRelay && tryRelayRead(read, nowMs)) {
                return;
            }
            NodeState follower = read.skipsFollowers ? null : selector.selectFollower(read, nowMs);
            if (follower != null) {
                addAttempt(read, follower, follower.name, false);
                return;
            }
            NodeState primary = directory.findResponsivePrimary(read.shard);
            if (primary != null) {
                read.reachedPrimary = true;
                if (environment.getSetting(Setting.PRIMARY_READ_SHARE_PERCENT) == 0
                        || primary.throttle.admitRead(nowMs, read.throttleDraw)) {
                    addAttempt(read, primary, primary.name, true);
                    return;
                }
                read.lastRefusal = ReadResult.Status.OVERLOADED;
            }
        }
        if (read.openAttemptCount == 0) {
            holdOrRefuseRead(read);
        }
    }

    private void holdOrRefuseRead(ShardRead read) {
        if (read.isHeld) {
            return;
        }
        if (heldReads.tryHold(read)) {
            read.isHeld = true;
        } else if (heldReads.mayPrimaryCatchUp(read)) {
            read.isHeld = true;
            loop.schedule(drawRefusalDelayMs(), () -> restartRead(read, false));
        } else {
            refuseRead(read);
        }
    }

    private long drawRefusalDelayMs() {
        return environment.random().nextLong(MIN_REFUSAL_DELAY_MS, MAX_REFUSAL_DELAY_MS);
    }

    private void refuseHeldRead(ShardRead read) {
        if (!read.finished) {
            refuseRead(read);
        }
    }

    /** After a failover, the followers may wait long for a proof, so {@code skipsFollowers} saves their timeouts. */
    private void restartRead(ShardRead read, boolean skipsFollowers) {
        if (!read.finished) {
            long nowMs = loop.monotonicMillis();
            read.isHeld = false;
            read.forgetAttempts();
            read.skipsFollowers = skipsFollowers;
            // With its old draw, a read that the throttle has refused would be refused again.
            read.throttleDraw = environment.random().nextDouble();
            read.deadlineMs = nowMs + environment.getSetting(Setting.READ_TIMEOUT_MS);
            routeRead(read, nowMs);
        }
    }

    /** Sends the reads that were routed in an earlier epoch of {@code shard} to its new primary. A follower may still answer first. */
    void onPrimaryChanged(int shard) {
        long epoch = directory.getEpoch(shard);
        Set<ShardRead> lateReads = new LinkedHashSet<>();
        for (Batch batch : sentBatches.values()) {
            if (batch.node.shard == shard && batch.epoch < epoch) {
                batch.epoch = epoch;
                for (int index = 0; index < batch.reads.size(); index++) {
                    ShardRead read = batch.toPrimary ? endAttempt(batch, index, true) : batch.reads.get(index);
                    if (read != null && !read.isHeld) {
                        lateReads.add(read);
                    }
                }
            }
        }
        lateReads.forEach(read -> restartRead(read, true));
        heldReads.releaseReads();
    }

    /** Followers that share this router's side of a cut can prove nothing, so they are not asked first. */
    private boolean tryRelayRead(ShardRead read, long nowMs) {
        NodeState primary = directory.findPrimary(read.shard);
        String path = primary == null ? null : primary.findRelayPath(nowMs);
        if (primary == null || path == null) {
            return false;
        }
        read.reachedPrimary = true;
        addAttempt(read, primary, path, true);
        return true;
    }

    private void addAttempt(ShardRead read, NodeState node, String path, boolean toPrimary) {
        Batch batch = openBatchesByPath.get(path);
        if (batch == null || batch.reads.size() >= MAX_BATCH_SIZE || batch.toPrimary != toPrimary) {
            batch = new Batch(node, path, toPrimary);
            batch.epoch = directory.getEpoch(node.shard);
            openBatchesByPath.put(path, batch);
            if (unsentBatches.isEmpty()) {
                loop.schedule(0, this::sendBatches);
            }
            unsentBatches.add(batch);
        }
        batch.reads.add(read);
        batch.openCount++;
        batch.firstDeadlineMs = Math.min(batch.firstDeadlineMs, read.deadlineMs);
        read.triedNodes.add(node);
        read.openAttemptCount++;
        node.outstandingReadCount++;
    }

    private void sendBatches() {
        long nowNanos = loop.nanoTime();
        long nowMs = loop.monotonicMillis();
        for (Batch batch : unsentBatches) {
            ReadRequest.Builder request = ReadRequest.newBuilder();
            for (ShardRead read : batch.reads) {
                request.addQueries(requireNonNull(read).createQuery(nowNanos, nowMs));
            }
            long requestId = requestIds.takeId();
            batch.sentAtNanos = nowNanos;
            batch.hiddenNanos = pauseClock.pollHiddenNanos(nowNanos);
            batch.sentAtMs = nowMs;
            sentBatches.put(requestId, batch);
            openBatchesByPath.remove(batch.path);

            Envelope.Builder envelope =
                    Envelope.newBuilder().setShard(batch.node.shard).setRequestId(requestId);
            environment
                    .network()
                    .send(batch.path, envelope.setReadRequest(request).build());
        }
        unsentBatches.clear();
        scheduleSweep();
    }

    void receiveReply(NodeState node, long requestId, ReadReply reply) {
        long nowMs = loop.monotonicMillis();
        node.recordHints(reply, nowMs);
        Batch batch = sentBatches.get(requestId);
        if (batch == null || !batch.node.equals(node)) {
            return;
        }
        if (!batch.acknowledged) {
            batch.acknowledged = true;
            if (!RelayNetwork.isRelayed(batch.path)) {
                node.recordRoundTrip(loop.nanoTime() - batch.sentAtNanos);
            }
        }
        // A follower that is cut off from the new primary cannot know that its records are lost.
        boolean isForked = !batch.toPrimary
                && reply.getResultsCount() > 0
                && directory.getHistory(node.shard).isFork(reply.getApplied());
        for (ReadResult result : reply.getResultsList()) {
            ShardRead read = endAttempt(batch, result.getIndex(), result.getStatus() != ReadResult.Status.OVERLOADED);
            if (read != null && !read.finished) {
                handleResult(read, batch, isForked ? UNAVAILABLE : result, nowMs);
            }
        }
        if (batch.openCount == 0) {
            sentBatches.remove(requestId);
        }
    }

    /** Returns the read whose attempt this ends, or null if the attempt had ended before. */
    private @Nullable ShardRead endAttempt(Batch batch, int index, boolean accepted) {
        ShardRead read = batch.reads.set(index, null);
        if (read != null) {
            batch.openCount--;
            batch.node.outstandingReadCount--;
            read.openAttemptCount--;
            if (batch.toPrimary) {
                batch.node.throttle.recordOutcome(accepted);
            }
        }
        return read;
    }

    private void handleResult(ShardRead read, Batch batch, ReadResult result, long nowMs) {
        switch (result.getStatus()) {
            case FOUND, NOT_FOUND -> {
                finishRead(read);
                if (result.getStatus() == ReadResult.Status.FOUND
                        && ReadCache.isCacheable(read)
                        && environment.getSetting(Setting.READ_CACHE_ENABLED) != 0) {
                    cache.put(read, result, batch.node.name, batch.toPrimary, batch.sentAtNanos, batch.hiddenNanos);
                }
                // A claim that exists is the first half of a read.
                if (result.getClaimAccountId().isEmpty()) {
                    (batch.toPrimary ? primaryAnswers : followerAnswers).increment();
                }
                read.listener.onAnswer(result, batch.node.name);
            }
            case TOKEN_LOST -> failRead(read, RouterError.createTokenLost(read.shard, result.getLedgerEpoch()));
            case TOKEN_INVALID -> failRead(read, RouterError.createInvalidToken(read.shard));
            case TOKEN_NOT_REACHED, TOO_STALE, OVERLOADED, UNAVAILABLE, UNRECOGNIZED -> {
                if (result.getBlocker() != Blocker.NO_BLOCKER && result.getBlocker() != Blocker.STATE_UNAVAILABLE) {
                    read.blocker = result.getBlocker();
                }
                read.recordRefusal(result.getStatus(), nowMs - batch.sentAtMs);
                routeRead(read, nowMs);
            }
        }
    }

    private void scheduleSweep() {
        if (!sweepTimer.isScheduled() && !sentBatches.isEmpty()) {
            long dueAtMs = loop.monotonicMillis() + SWEEP_INTERVAL_MS;
            sweepTimer.schedule(SWEEP_INTERVAL_MS, () -> {
                // After a pause of this router, the replies are probably in its sockets. It reads them once before it
                // hedges.
                hedgingDeferred = !hedgingDeferred && loop.monotonicMillis() - dueAtMs > HEDGE_SLACK_MS / 2;
                sweepBatches();
                scheduleSweep();
            });
        }
    }

    /** Hedges late attempts and ends expired ones. New attempts go to unsent batches, so the iteration is safe. */
    private void sweepBatches() {
        long nowMs = loop.monotonicMillis();
        Iterator<Batch> batches = sentBatches.values().iterator();
        while (batches.hasNext()) {
            Batch batch = batches.next();
            double lateAfterMs =
                    2 * batch.node.getRoundTripMs() + (batch.acknowledged ? RESULT_SLACK_MS : HEDGE_SLACK_MS);
            if (!hedgingDeferred && !batch.hedged && !batch.toPrimary && nowMs - batch.sentAtMs > lateAfterMs) {
                hedgeBatch(batch, nowMs);
            }
            if (nowMs >= batch.firstDeadlineMs) {
                expireAttempts(batch, nowMs);
            }
            if (batch.openCount == 0) {
                batches.remove();
            }
        }
    }

    private void hedgeBatch(Batch batch, long nowMs) {
        batch.hedged = true;
        batch.node.suspected |= !batch.acknowledged;
        for (ShardRead read : batch.reads) {
            if (read != null && !read.finished) {
                hedges.increment();
                routeRead(read, nowMs);
            }
        }
    }

    private void expireAttempts(Batch batch, long nowMs) {
        batch.firstDeadlineMs = Long.MAX_VALUE;
        for (int index = 0; index < batch.reads.size(); index++) {
            ShardRead read = batch.reads.get(index);
            if (read != null && nowMs < read.deadlineMs) {
                batch.firstDeadlineMs = Math.min(batch.firstDeadlineMs, read.deadlineMs);
            } else if (endAttempt(batch, index, false) != null && !requireNonNull(read).finished) {
                read.lastRefusal = ReadResult.Status.UNAVAILABLE;
                holdOrRefuseRead(read);
            }
        }
    }

    private RouterError createRefusal(ShardRead read) {
        if (read.blocker == Blocker.NO_BLOCKER) {
            return RouterError.createReadRefusal(read.shard, read.lastRefusal, environment.random());
        }
        String message = read.blocker == Blocker.RESTORE_CHECK_PENDING
                ? "Shard %d cannot tell yet that this does not exist. %s"
                        .formatted(read.shard, Blockers.describeBlocker(read.blocker))
                : "After a restore or a forced failover, shard %d cannot tell yet which payouts were sent. See what it waits for: payoutdb ledger list --open"
                        .formatted(read.shard);
        return RouterError.createRefusal(ErrorCode.SHARD_UNAVAILABLE, message, false, environment.random())
                .withBlocker(read.blocker);
    }

    private void refuseRead(ShardRead read) {
        RouterError error = createRefusal(read);
        refusalCounters
                .computeIfAbsent(
                        error.code(),
                        code -> environment
                                .metrics()
                                .counter(
                                        "payoutdb.router.reads.refused",
                                        "code",
                                        code.name().toLowerCase(Locale.ROOT)))
                .increment();
        if (error.code() == ErrorCode.TOKEN_NOT_REACHED && read.reachedPrimary) {
            read.finished = true;
            futureTokens.refineRefusal(read.shard, read.tokenPoints, error, refined -> failRead(read, refined));
            return;
        }
        if (error.code() != ErrorCode.OVERLOADED) {
            failRead(read, error);
            return;
        }
        read.finished = true;
        loop.schedule(drawRefusalDelayMs(), () -> failRead(read, error));
    }

    private void failRead(ShardRead read, RouterError error) {
        finishRead(read);
        read.listener.onError(error);
    }

    private void finishRead(ShardRead read) {
        read.finished = true;
        pendingCount--;
    }
}
