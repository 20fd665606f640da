package dev.payoutdb.cli.support;

import dev.payoutdb.client.model.Problem;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** Prints why a request is retried, at once and then every 10 s for each error code. Thread-safe. */
final class RetryNotes implements BiConsumer<Problem, Duration> {
    private static final long INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    private final Terminal terminal;
    private final Map<String, Long> printedAtNanosByCode = new HashMap<>();

    RetryNotes(Terminal terminal) {
        this.terminal = terminal;
    }

    @Override
    public synchronized void accept(Problem problem, Duration retryAfter) {
        long nowNanos = System.nanoTime();
        Long printedAtNanos = printedAtNanosByCode.get(problem.code());
        if (!Thread.currentThread().isInterrupted()
                && (printedAtNanos == null || nowNanos - printedAtNanos >= INTERVAL_NANOS)) {
            printedAtNanosByCode.put(problem.code(), nowNanos);
            terminal.printNote("Retrying after %s: %s".formatted(problem.code(), problem.detail()));
        }
    }
}
