package dev.payoutdb.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs a range of seeds on several threads, and sums up their outcomes. */
public final class SeedRunner {
    private final List<Simulation.Outcome> failures = new ArrayList<>();
    private final Map<String, Long> pathCounts = new TreeMap<>();
    private final Map<String, Long> pathSeedCounts = new TreeMap<>();
    private final Consumer<Simulation.Outcome> onFailure;
    private long seedCount;
    private long simulatedMs;
    private long eventCount;

    /** Creates a runner that shows each failure to {@code onFailure} as it happens. */
    public SeedRunner(Consumer<Simulation.Outcome> onFailure) {
        this.onFailure = onFailure;
    }

    /** Runs {@code count} seeds from {@code firstSeed}, {@code stride} apart, and stops after {@code maxFailures}. */
    public void runSeeds(long firstSeed, long count, long stride, int threadCount, int maxFailures) {
        AtomicLong nextIndex = new AtomicLong();
        Runnable worker = () -> {
            for (long index = nextIndex.getAndIncrement();
                    index < count && getFailures().size() < maxFailures;
                    index = nextIndex.getAndIncrement()) {
                addOutcome(Simulation.runSeed(firstSeed + index * stride));
            }
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            List<? extends Future<?>> workers = Stream.generate(() -> threads.submit(worker))
                    .limit(threadCount)
                    .toList();
            workers.forEach(Futures::getUnchecked);
        }
    }

    public synchronized List<Simulation.Outcome> getFailures() {
        return List.copyOf(failures);
    }

    /** Returns the number of seeds that reached each path. */
    public synchronized Map<String, Long> getPathSeedCounts() {
        return new TreeMap<>(pathSeedCounts);
    }

    public synchronized String formatCoverage() {
        StringBuilder table = new StringBuilder("%-45s %10s %12s%n".formatted("path", "seeds", "times"));
        pathCounts.forEach(
                (path, count) -> table.append("%-45s %10d %12d%n".formatted(path, pathSeedCounts.get(path), count)));
        return table.toString();
    }

    public synchronized String formatSummary() {
        Map<String, Long> failureCounts = failures.stream()
                .collect(Collectors.groupingBy(
                        failure -> requireNonNull(failure.violation()).getCheckName(),
                        TreeMap::new,
                        Collectors.counting()));
        return "seeds=%d failed=%d %s simulated_seconds=%d events=%d"
                .formatted(seedCount, failures.size(), failureCounts, simulatedMs / 1_000, eventCount);
    }

    private synchronized void addOutcome(Simulation.Outcome outcome) {
        seedCount++;
        simulatedMs += outcome.simulatedMs();
        eventCount += outcome.eventCount();
        outcome.coverage().forEach((path, count) -> {
            pathCounts.merge(path, count, Long::sum);
            pathSeedCounts.merge(path, 1L, Long::sum);
        });
        if (outcome.violation() != null) {
            failures.add(outcome);
            onFailure.accept(outcome);
        }
    }
}
