package dev.payoutdb.testbed.load;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** A running open-loop load. */
public final class Load {
    private final LoadGenerator generator;
    private final LoadStatistics statistics;
    private final List<LoadDriver> drivers;
    private final CompletableFuture<Void> drained;
    private final ScheduledFuture<?> sampling;
    private final long startMicros;

    Load(LoadGenerator generator, LoadProfile profile, LoadStatistics statistics, List<LoadDriver> drivers) {
        this.generator = generator;
        this.statistics = statistics;
        this.drivers = drivers;
        this.startMicros = generator.getHistory().getTimeMicros();
        this.sampling = generator.getScheduler().scheduleAtFixedRate(this::closeInterval, 1, 1, TimeUnit.SECONDS);
        this.drained = CompletableFuture.allOf(drivers.stream()
                .map(driver -> driver.start(startMicros, 1.0 / drivers.size()))
                .toArray(CompletableFuture[]::new));
    }

    /** Returns the start time on the history's clock. */
    public long getStartMicros() {
        return startMicros;
    }

    /** Returns the seconds that have been completed. */
    public LoadResult getResult() {
        return statistics.getResult();
    }

    /** Starts to record the requests that finish from now on. */
    public ShardLatencies recordShardLatencies(Set<Integer> affectedShards) {
        ShardLatencies latencies = new ShardLatencies(affectedShards);
        statistics.addShardLatencies(latencies);
        return latencies;
    }

    /** Starts no more reads and replays. New payouts continue. */
    public void stopReadsAndReplays() {
        drivers.forEach(LoadDriver::stopReadsAndReplays);
    }

    /** Starts no more requests, and waits for those in flight and their retries. */
    public LoadResult stop() {
        drivers.forEach(LoadDriver::stop);
        generator.awaitCompletion(drained);
        if (sampling.cancel(false)) {
            closeInterval();
        }
        return getResult();
    }

    private void closeInterval() {
        statistics.closeInterval(generator.getObserver().getMaxStalenessMs());
    }
}
