package dev.payoutdb.server.router.api.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latency and count of one event loop's requests, by operation and status. No tag holds a part of a request. */
final class RequestMetrics {
    private static final int STATUS_LIMIT = 600;
    private static final Duration[] BUCKETS = Stream.of(1, 5, 25, 50, 100, 250, 1_000, 5_000)
            .map(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final MeterRegistry registry;
    private final Map<@Nullable Route, Timer[]> timersByRoute = new HashMap<>();

    RequestMetrics(MeterRegistry registry) {
        this.registry = registry;
    }

    void recordRequest(@Nullable Route route, int status, long durationNanos) {
        Timer[] timers = timersByRoute.computeIfAbsent(route, _ -> new Timer[STATUS_LIMIT]);
        if (timers[status] == null) {
            timers[status] = Timer.builder("payoutdb.http.requests")
                    .tag("operation", route == null ? "unknown" : route.getMethod() + " " + route.getPath())
                    .tag("status", Integer.toString(status))
                    .serviceLevelObjectives(BUCKETS)
                    .register(registry);
        }
        timers[status].record(durationNanos, TimeUnit.NANOSECONDS);
    }
}
