package dev.payoutdb.cli.pay;

import dev.payoutdb.client.model.Problem;
import java.time.Duration;

/** The latest end of the routers' {@code Retry-After} delays. The client enforces those of proxies. Thread-safe. */
final class RouterDelay {
    private long endNanos = System.nanoTime();

    synchronized void recordFailure(Problem problem, Duration retryAfter) {
        if (!problem.isUnanswered() && retryAfter.compareTo(getRemainingDelay()) > 0) {
            endNanos = System.nanoTime() + retryAfter.toNanos();
        }
    }

    synchronized Duration getRemainingDelay() {
        return Duration.ofNanos(Math.max(0, endNanos - System.nanoTime()));
    }
}
