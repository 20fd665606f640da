package dev.payoutdb.server.process;

import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.Node;
import dev.payoutdb.server.node.state.apply.ApplyWarmUp;
import java.util.ServiceLoader;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the code of a failover linked and compiled on a standby. Another thread first runs the failovers of a simulated cluster,
 * which shares only its code with the real node. {@link ApplyWarmUp} follows, because the simulation's classes would deoptimize
 * its result. The nearest witness gets a read of one page. See journal/standby-warm-up.md.
 */
final class NodeWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(NodeWarmUp.class);
    private static final long POLL_INTERVAL_MS = 500;
    private static final long CANCELLATION_POLL_INTERVAL_MS = 20;

    /** The witness may have restarted since its last warm-up. */
    private static final long WITNESS_INTERVAL_MS = 60_000;

    /** A standby that lags more needs its CPU time for the catch-up. */
    private static final long MAX_STALENESS_MS = 2_000;

    /** A simulated failover runs in a heap of 40 MiB. */
    private static final long MIN_FREE_HEAP_BYTES = 256 << 20;

    private final Environment environment;
    private final EventLoop loop;
    private final Node node;

    NodeWarmUp(Environment environment, Node node) {
        this.environment = environment;
        this.node = node;
        loop = environment.loop();
    }

    /** Must be called on the node's event loop. */
    void start() {
        if (RouterWarmUp.hasOptimizingCompiler()) {
            startFailover(0);
        }
    }

    private void startFailover(int index) {
        if (index >= environment.getSetting(Setting.STANDBY_WARM_UP_FAILOVERS)) {
            startApplyWarmUp();
        } else if (isCurrentStandby() && getFreeHeapBytes() >= MIN_FREE_HEAP_BYTES) {
            cancelIfNeeded(Thread.ofPlatform().daemon().name("warm-up").start(() -> simulateFailover(index)));
        } else {
            loop.schedule(POLL_INTERVAL_MS, () -> startFailover(index));
        }
    }

    private boolean isCurrentStandby() {
        if (!node.isIdleStandby()) {
            return false;
        }
        NodeStatus status = node.getStatus();
        return status.hasStalenessMs() && status.getStalenessMs() <= MAX_STALENESS_MS;
    }

    private static long getFreeHeapBytes() {
        Runtime runtime = Runtime.getRuntime();
        return runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
    }

    private void cancelIfNeeded(Thread thread) {
        if (!node.isIdleStandby()) {
            thread.interrupt();
        } else if (thread.isAlive()) {
            loop.schedule(CANCELLATION_POLL_INTERVAL_MS, () -> cancelIfNeeded(thread));
        }
    }

    /** An uncaught error would halt the process. The simulation discards this thread's log lines, so the event loop writes them. */
    private void simulateFailover(int index) {
        long startNanos = System.nanoTime();
        try {
            ServiceLoader.load(FailoverSimulator.class)
                    .findFirst()
                    .orElseThrow(() -> new IllegalStateException("The class path lacks payoutdb-simulation"))
                    .simulateFailover(index);
            long durationMs = (System.nanoTime() - startNanos) / 1_000_000;
            loop.execute(() -> {
                LOG.info("Warmed up with a simulated failover: index={} duration_ms={}", index, durationMs);
                startFailover(index + 1);
            });
        } catch (CancellationException _) {
            loop.execute(() -> startFailover(index));
        } catch (Throwable error) {
            loop.execute(() -> {
                LOG.warn("The simulated failover failed, so a real one will be slower: {}", error.toString());
                startApplyWarmUp();
            });
        }
    }

    private void startApplyWarmUp() {
        new ApplyWarmUp(
                        environment,
                        environment.getSetting(Setting.STANDBY_WARM_UP_PAYOUTS),
                        node::isIdleStandby,
                        count -> {
                            LOG.info("Warmed up with payout_count={} in memory", count);
                            warmUpWitness();
                        })
                .startRound();
    }

    private void warmUpWitness() {
        if (node.isIdleStandby()) {
            node.warmUpWitness();
        }
        loop.schedule(WITNESS_INTERVAL_MS, this::warmUpWitness);
    }
}
