package dev.payoutdb.testbed.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.KeySpace;
import dev.payoutdb.testbed.history.Observation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Sends traffic to a cluster's routers, and records it in a {@link History}. Loads and payrolls can run at the same
 * time, from any threads.
 */
public final class LoadGenerator implements AutoCloseable {
    private static final int PAYROLL_BATCH_SIZE = 1000;
    private static final int PAYROLL_BATCHES_IN_FLIGHT = 16;
    private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(3);

    private final ClusterEndpoints endpoints;
    private final History history;
    private final ClusterObserver observer;
    private final List<Worker> workers = new ArrayList<>();
    private final ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(
            2, Thread.ofPlatform().daemon().name("load-sampler-", 0).factory());
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final SplittableRandom random;
    private final AtomicInteger nextPayrollAccount = new AtomicInteger();

    /**
     * The generator's resources.
     *
     * @param connectionCount the most connections to each router, once for writes and once for reads
     */
    public record Options(int threadCount, int connectionCount, Duration readTimeout) {
        public static final Options DEFAULT = new Options(2, 1024);

        public Options(int threadCount, int connectionCount) {
            this(threadCount, connectionCount, Duration.ofSeconds(5));
        }

        public Options {
            checkArgument(
                    threadCount >= 1 && connectionCount >= threadCount,
                    "threadCount=%s must be 1 to connectionCount=%s",
                    threadCount,
                    connectionCount);
        }
    }

    /** Returns a generator with an empty history. Runs on one cluster need different seeds. */
    public static LoadGenerator create(ClusterEndpoints endpoints, long seed) {
        return new LoadGenerator(endpoints, new History(new KeySpace(seed, 0)), Options.DEFAULT);
    }

    public LoadGenerator(ClusterEndpoints endpoints, History history, Options options) {
        this.endpoints = endpoints;
        this.history = history;
        this.observer = new ClusterObserver(endpoints, history);
        this.random = new SplittableRandom(
                Objects.hash(history.getKeySpace().seed(), history.getKeySpace().idOffset(), history.getPayoutCount()));
        for (int index = 0; index < options.threadCount(); index++) {
            workers.add(new Worker(
                    endpoints,
                    observer.getShardMap().shardCount(),
                    options.connectionCount() / options.threadCount(),
                    options.readTimeout(),
                    failure::completeExceptionally));
        }
        var _ = scheduler.scheduleWithFixedDelay(this::pollCluster, 0, 250, TimeUnit.MILLISECONDS);
    }

    public ClusterEndpoints getEndpoints() {
        return endpoints;
    }

    public History getHistory() {
        return history;
    }

    public ShardMap getShardMap() {
        return observer.getShardMap();
    }

    public Load start(LoadProfile profile) {
        LoadStatistics statistics = new LoadStatistics();
        return new Load(
                this,
                profile,
                statistics,
                createTraffic(profile, statistics).stream().map(LoadDriver::new).toList());
    }

    /** Defines one payout for each of {@code payoutCount} accounts, all on {@code shard} if it is present. */
    public Payroll createPayroll(int payoutCount, OptionalInt shard) {
        return createPayroll(IntStream.range(0, payoutCount).map(_ -> takePayrollAccount(shard)));
    }

    /** Defines one payout for each of {@code accounts}. */
    public Payroll createPayroll(IntStream accounts) {
        int[] numbers = accounts.toArray();
        return new Payroll(history.addPayouts(numbers), numbers.length);
    }

    /** Submits {@code payroll} in batches as fast as the cluster answers, and waits for every result. */
    public PayrollResult submitPayroll(Payroll payroll) {
        List<Traffic> traffic = createTraffic(LoadProfile.builder().build(), new LoadStatistics());
        PayrollCounts counts = new PayrollCounts();
        Deque<CompletableFuture<Void>> inFlight = new ArrayDeque<>();
        for (int offset = 0; offset < payroll.payoutCount(); offset += PAYROLL_BATCH_SIZE) {
            if (inFlight.size() == PAYROLL_BATCHES_IN_FLIGHT) {
                awaitCompletion(inFlight.removeFirst());
            }
            int[] indexes = IntStream.range(offset, Math.min(payroll.payoutCount(), offset + PAYROLL_BATCH_SIZE))
                    .map(index -> payroll.firstIndex() + index)
                    .toArray();
            inFlight.addLast(counts.submitBatch(traffic.get(offset / PAYROLL_BATCH_SIZE % traffic.size()), indexes));
        }
        inFlight.forEach(this::awaitCompletion);
        return new PayrollResult(counts.created.sum(), counts.replayed.sum(), counts.failed.sum());
    }

    /** Sleeps until {@code timeMicros} on the history's clock. */
    public void sleepUntil(long timeMicros) {
        Uninterruptibles.sleepUninterruptibly(timeMicros - history.getTimeMicros(), TimeUnit.MICROSECONDS);
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
        workers.forEach(Worker::close);
    }

    ClusterObserver getObserver() {
        return observer;
    }

    ScheduledExecutorService getScheduler() {
        return scheduler;
    }

    /** Throws if a worker has failed, which would leave {@code future} incomplete or the history unreliable. */
    void awaitCompletion(CompletableFuture<Void> future) {
        CompletableFuture.anyOf(failure, future)
                .orTimeout(COMPLETION_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
    }

    private void pollCluster() {
        try {
            observer.poll();
        } catch (RuntimeException e) {
            failure.completeExceptionally(e);
        }
    }

    private synchronized List<Traffic> createTraffic(LoadProfile profile, LoadStatistics statistics) {
        return workers.stream()
                .map(worker -> new Traffic(worker, profile, history, statistics, observer, random.split()))
                .toList();
    }

    private int takePayrollAccount(OptionalInt shard) {
        return nextPayrollAccount.updateAndGet(account -> shard.isPresent()
                ? TargetSelector.findAccountOnShard(getShardMap(), shard.getAsInt(), account + 1)
                : account + 1);
    }

    private static final class PayrollCounts {
        private final LongAdder created = new LongAdder();
        private final LongAdder replayed = new LongAdder();
        private final LongAdder failed = new LongAdder();

        CompletableFuture<Void> submitBatch(Traffic traffic, int[] indexes) {
            CompletableFuture<Void> finished = new CompletableFuture<>();
            WriteOperation.Listener listener = new WriteOperation.Listener() {
                @Override
                public void onAcknowledged(int createdCount, int replayedCount, long nowMicros) {
                    created.add(createdCount);
                    replayed.add(replayedCount);
                }

                @Override
                public void onFinished(int failedCount) {
                    failed.add(failedCount);
                    finished.complete(null);
                }
            };
            traffic.worker()
                    .execute(() -> new WriteOperation(
                                    traffic, new Session(Observation.NO_SESSION, false), indexes, true, null, listener)
                            .sendAttempt());
            return finished;
        }
    }
}
