package dev.payoutdb.testbed.load;

import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import dev.payoutdb.testbed.history.ApiModel.Request;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.KeySpace;
import dev.payoutdb.testbed.history.Observation;
import dev.payoutdb.testbed.history.Promise;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts one worker's share of a load on schedule, whether or not earlier requests have been answered. */
final class LoadDriver {
    private static final long MIN_TIMER_MICROS = 100;
    private static final long MAX_TIMER_MICROS = 100_000;

    /** A stream of arrivals that is behind schedule yields after this time, so that replies and other streams run. */
    private static final long MAX_TURN_MICROS = 2000;

    private static final int MAX_IN_FLIGHT_PER_KIND = 16_000;
    private static final AtomicLong NEXT_SESSION_ID = new AtomicLong(System.currentTimeMillis() << 20);

    private final Traffic traffic;
    private final LoadProfile profile;
    private final History history;
    private final LoadStatistics statistics;
    private final TargetSelector selector;
    private final PayRunSequence payRuns;
    private final double recordedFraction;
    private final Deque<Session> idleSessions = new ArrayDeque<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private final ShardQuota writeQuota;
    private final ShardQuota readQuota;
    private long endMicros;
    private boolean ended;
    private boolean newPayoutsOnly;
    private int inFlightCount;

    /** Maps the offsets of arrivals at a steady rate to times on the history's clock. */
    private record Schedule(long startMicros, Peak peak) {
        long computeTimeMicros(double offsetMicros) {
            return startMicros + (long) peak.computeOffsetMicros(offsetMicros);
        }
    }

    LoadDriver(Traffic traffic) {
        this.traffic = traffic;
        this.profile = traffic.profile();
        this.history = traffic.history();
        this.statistics = traffic.statistics();
        this.selector = new TargetSelector(traffic);
        this.payRuns = new PayRunSequence(traffic.random());
        this.recordedFraction = computeRecordedFraction(profile);
        int shardCount = traffic.observer().getShardMap().shardCount();
        this.writeQuota = new ShardQuota(shardCount, MAX_IN_FLIGHT_PER_KIND);
        this.readQuota = new ShardQuota(shardCount, MAX_IN_FLIGHT_PER_KIND);
    }

    /** Spreads the history's capacity over the whole duration, and leaves a margin for other loads. */
    private static double computeRecordedFraction(LoadProfile profile) {
        double totalWeight = profile.readWeights.values().stream()
                .mapToInt(Integer::intValue)
                .sum();
        double observationsPerRead = 1
                + (profile.readWeights.getOrDefault(LoadProfile.ReadKind.LOOKUP, 0) * (double) profile.lookupSize
                                + profile.readWeights.getOrDefault(LoadProfile.ReadKind.LIST, 0)
                                        * ReadOperation.LIST_LIMIT)
                        / totalWeight;
        double observationsPerSecond = profile.readsPerSecond * observationsPerRead
                + profile.payoutsPerSecond * profile.peak.factor() * (1 + profile.replayRatio);
        return 0.8 * History.MAX_OBSERVATIONS / (observationsPerSecond * profile.duration.toMillis() / 1000);
    }

    /** Offers {@code share} of the profile's rates. The result completes when the last request has finished. */
    CompletableFuture<Void> start(long startMicros, double share) {
        traffic.worker().execute(() -> {
            endMicros = startMicros + profile.duration.toNanos() / 1000;
            double payRunRate = share * profile.payoutsPerSecond * profile.payRunFraction;
            double otherRate = share * profile.payoutsPerSecond - payRunRate;
            double singleRate = otherRate * (1 - profile.batchFraction);
            double batchRate = otherRate * profile.batchFraction / profile.batchSize;
            Schedule writes = new Schedule(startMicros, profile.peak);
            startWeightedArrivals(writes, payRunRate, this::submitPayRunPart);
            startArrivals(writes, singleRate, time -> submitPayouts(time, 1, false, null));
            startArrivals(writes, batchRate, time -> submitPayouts(time, profile.batchSize, true, null));
            startArrivals(writes, singleRate * profile.replayRatio, _ -> submitReplays(false));
            startArrivals(writes, batchRate * profile.replayRatio, _ -> submitReplays(true));
            startArrivals(writes, share * profile.payoutsPerSecond * profile.conflictRatio, _ -> submitConflict());
            startArrivals(new Schedule(startMicros, Peak.NONE), share * profile.readsPerSecond, this::sendRead);
        });
        return drained;
    }

    void stopReadsAndReplays() {
        traffic.worker().execute(() -> newPayoutsOnly = true);
    }

    void stop() {
        traffic.worker().execute(() -> {
            ended = true;
            checkDrained();
        });
    }

    private void startArrivals(Schedule schedule, double ratePerSecond, LongConsumer action) {
        startWeightedArrivals(schedule, ratePerSecond, scheduledMicros -> {
            action.accept(scheduledMicros);
            return 1;
        });
    }

    /** {@code action} returns how many units of {@code ratePerSecond} its arrival has used. */
    private void startWeightedArrivals(Schedule schedule, double ratePerSecond, LongToIntFunction action) {
        if (ratePerSecond > 0) {
            runArrivals(traffic.random().nextExponential() * 1e6 / ratePerSecond, schedule, ratePerSecond, action);
        }
    }

    /** Starts the arrivals that are due. The next is at {@code offsetMicros} of {@code schedule}. */
    private void runArrivals(double offsetMicros, Schedule schedule, double ratePerSecond, LongToIntFunction action) {
        long nowMicros = history.getTimeMicros();
        double nextOffsetMicros = offsetMicros;
        do {
            long scheduledMicros = schedule.computeTimeMicros(nextOffsetMicros);
            if (ended || scheduledMicros >= endMicros) {
                return;
            }
            if (scheduledMicros > nowMicros) {
                break;
            }
            statistics.recordLatency(Latency.SCHEDULING, nowMicros - scheduledMicros, 1);
            int weight = action.applyAsInt(scheduledMicros);
            nextOffsetMicros += (weight - 1 + traffic.random().nextExponential()) * 1e6 / ratePerSecond;
        } while (history.getTimeMicros() - nowMicros < MAX_TURN_MICROS);
        double resumedOffsetMicros = nextOffsetMicros;
        long delayMicros = schedule.computeTimeMicros(nextOffsetMicros) - history.getTimeMicros();
        traffic.worker()
                .schedule(
                        Math.clamp(delayMicros, MIN_TIMER_MICROS, MAX_TIMER_MICROS),
                        () -> runArrivals(resumedOffsetMicros, schedule, ratePerSecond, action));
    }

    private int submitPayRunPart(long scheduledMicros) {
        PayRunSequence.Part part = payRuns.drawPart();
        submitPayouts(scheduledMicros, part.rowCount(), true, part.payRunId());
        return part.rowCount();
    }

    private void submitPayouts(long scheduledMicros, int count, boolean batch, @Nullable String payRunId) {
        statistics.addCount(Metric.PAYOUTS_OFFERED, count);
        int firstIndex = history.addPayouts(
                IntStream.generate(selector::pickPaidAccount).limit(count).toArray());
        submit(
                IntStream.range(firstIndex, firstIndex + count).toArray(),
                batch,
                payRunId,
                scheduledMicros,
                (acknowledgedCount, nowMicros) -> {
                    statistics.addCount(Metric.PAYOUTS_ACKNOWLEDGED, acknowledgedCount);
                    statistics.recordLatency(Latency.ACKNOWLEDGEMENT, nowMicros - scheduledMicros, acknowledgedCount);
                },
                failedCount -> statistics.addCount(Metric.PAYOUTS_FAILED, failedCount));
    }

    /** Resends recent payouts, also ones whose first request is still in flight. */
    private void submitReplays(boolean batch) {
        if (!newPayoutsOnly && history.getPayoutCount() > 0) {
            int[] indexes = IntStream.generate(selector::pickRecentPayout)
                    .limit(batch ? profile.batchSize : 1)
                    .distinct()
                    .filter(history::isSent)
                    .toArray();
            if (indexes.length > 0) {
                submit(
                        indexes,
                        batch,
                        null,
                        history.getTimeMicros(),
                        (acknowledgedCount, _) -> statistics.addCount(Metric.REPLAYS, acknowledgedCount),
                        _ -> {});
            }
        }
    }

    private void submit(
            int[] indexes,
            boolean batch,
            @Nullable String payRunId,
            long scheduledMicros,
            BiConsumer<Integer, Long> onAcknowledged,
            IntConsumer onFinished) {
        List<Integer> shards = traffic.getPayoutShards(IntStream.of(indexes));
        if (!beginOperation(writeQuota, shards)) {
            statistics.recordRequest(true, shards, scheduledMicros, history.getTimeMicros(), true);
            onFinished.accept(indexes.length);
            return;
        }
        Session session = acquireSession();
        new WriteOperation(traffic, session, indexes, batch, payRunId, new WriteOperation.Listener() {
                    @Override
                    public void onAcknowledged(int createdCount, int replayedCount, long nowMicros) {
                        onAcknowledged.accept(createdCount + replayedCount, nowMicros);
                    }

                    @Override
                    public void onFinished(int failedCount) {
                        statistics.recordRequest(
                                true, shards, scheduledMicros, history.getTimeMicros(), failedCount > 0);
                        onFinished.accept(failedCount);
                        releaseSession(session);
                        endOperation(writeQuota, shards);
                    }
                })
                .sendAttempt();
    }

    /** Reuses an acknowledged key with another amount or another account. */
    private void submitConflict() {
        int index = history.getPayoutCount() == 0 ? -1 : selector.pickRecentPayout();
        if (index < 0 || !history.isAcknowledged(index)) {
            return;
        }
        Request original = history.getRequest(index);
        boolean otherAccount = traffic.random().nextBoolean();
        Request request = new Request(
                original.idempotencyKey(),
                KeySpace.formatAccountId(history.getAccount(index) + (otherAccount ? 1 : 0)),
                original.amountMinor() + (otherAccount ? 0 : 1),
                original.currency(),
                original.destination(),
                original.reference(),
                original.metadata());
        ShardMap shardMap = traffic.observer().getShardMap();
        List<Integer> shards = Stream.of(
                        shardMap.getClaimShard(request.idempotencyKey()), shardMap.getAccountShard(request.accountId()))
                .distinct()
                .toList();
        if (!beginOperation(writeQuota, shards)) {
            return;
        }
        traffic.worker()
                .getWriteClient()
                .send(traffic.pickRouterOffset(), shards, "/v1/payouts", null, request, reply -> {
                    if (reply.isSuccess()) {
                        history.recordViolation(
                                Promise.P1,
                                "an acknowledged key was accepted with other content",
                                request + " gave " + reply.parseBody(Payout.class));
                    } else if ("idempotency_conflict"
                            .equals(reply.parseProblem().code())) {
                        statistics.addCount(Metric.CONFLICTS, 1);
                    } else {
                        traffic.recordProblem(reply.parseProblem(), "conflicting write of " + request.idempotencyKey());
                    }
                    endOperation(writeQuota, shards);
                });
    }

    private void sendRead(long scheduledMicros) {
        if (newPayoutsOnly) {
            return;
        }
        statistics.addCount(Metric.READS_OFFERED, 1);
        Session session = traffic.random().nextDouble() < profile.tokenFraction
                ? acquireSession()
                : createSession(Observation.NO_SESSION);
        ReadOperation.Query query = selector.pickQuery(session);
        List<Integer> shards = query.getShards(traffic);
        if (beginOperation(readQuota, shards)) {
            new ReadOperation(traffic, session, query, shards, scheduledMicros, () -> {
                        releaseSession(session);
                        endOperation(readQuota, shards);
                    })
                    .sendAttempt();
        } else {
            statistics.recordRequest(false, shards, scheduledMicros, history.getTimeMicros(), true);
        }
    }

    /** Returns false, and counts the request as dropped, if one of {@code shards} has too many in flight. */
    private boolean beginOperation(ShardQuota quota, List<Integer> shards) {
        if (quota.findExhaustedShard(shards).isPresent()) {
            statistics.addCount(Metric.REQUESTS_DROPPED, 1);
            return false;
        }
        quota.acquirePermit(shards);
        inFlightCount++;
        return true;
    }

    private void endOperation(ShardQuota quota, List<Integer> shards) {
        quota.releasePermit(shards);
        inFlightCount--;
        checkDrained();
    }

    /** Takes the session that finished last, so that a read follows its session's write as closely as possible. */
    private Session acquireSession() {
        Session session = idleSessions.pollLast();
        return session != null ? session : createSession(NEXT_SESSION_ID.getAndIncrement());
    }

    private Session createSession(long id) {
        return new Session(id, traffic.random().nextDouble() < recordedFraction);
    }

    private void releaseSession(Session session) {
        if (session.isReusable()) {
            idleSessions.addLast(session);
        }
    }

    private void checkDrained() {
        if (ended && inFlightCount == 0) {
            drained.complete(null);
        }
    }
}
