package dev.payoutdb.server.process;

import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.health.SlownessWindow;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Records how late an event loop's timers run, which shows garbage collection pauses, long tasks and a lack of CPU. */
final class LoopDelayMonitor {
    private static final String CODE = "process_slow";
    private static final long MIN_INTERVAL_MS = 100;
    private static final long MAX_INTERVAL_MS = 300;
    private static final long SLOW_MS = 20;

    private final Environment environment;
    private final Timer delayTimer;
    private final SlownessWindow window = new SlownessWindow();

    LoopDelayMonitor(Environment environment) {
        this.environment = environment;
        delayTimer = environment.metrics().timer("payoutdb.event.loop.delay");
    }

    /** The interval is random, so that the probes do not fall into phase with a CPU quota's period. */
    void scheduleProbe() {
        EventLoop loop = environment.loop();
        long intervalMs = environment.random().nextLong(MIN_INTERVAL_MS, MAX_INTERVAL_MS);
        long dueNanos = loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(intervalMs);
        loop.schedule(intervalMs, () -> {
            recordDelay(Duration.ofNanos(loop.nanoTime() - dueNanos));
            scheduleProbe();
        });
    }

    /** A router's loops share the condition, so a loop clears it only when its own slowness ends. */
    private void recordDelay(Duration delay) {
        delayTimer.record(delay);
        boolean wasSlow = window.isSlow();
        window.addSample(environment.loop().monotonicMillis(), delay.toMillis() > SLOW_MS);
        if (window.isSlow()) {
            environment
                    .conditions()
                    .raise(
                            CODE,
                            Severity.WARNING,
                            environment.processName(),
                            "Most of its tasks wait over %d ms for a processor.".formatted(SLOW_MS),
                            "Check its load, its CPU quota, and what else runs on its machine.");
        } else if (wasSlow) {
            environment.conditions().clear(CODE, environment.processName());
        }
    }
}
