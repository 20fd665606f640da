package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.protocol.Backoff;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this gateway is impaired, which its pulls state so that the primaries prefer another. Safety does not
 * depend on it, and if all gateways are impaired, the usual one sends. See journal/gateway-selection.md.
 */
final class GatewayHealth {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayHealth.class);

    /** A tick that is this late shows that the loop has no time to spare. */
    private static final long MIN_BUSY_DELAY_MS = 10;

    private static final long MIN_STALL_MS = 35;

    /** One stall counts as at most this long, so that a single pause impairs nothing. */
    private static final int MAX_COUNTED_STALL_MS = 900;

    private static final long STALL_WINDOW_MS = 2_000;
    private static final double MAX_STALLED_MS_PER_SECOND = 600;

    /** A gateway without batches can look healthy, so each relapse doubles the duration. */
    private static final long MIN_IMPAIRED_MS = 10_000;

    private static final long MAX_IMPAIRED_MS = 60_000;

    /** A cause that lasts less long and does not recur, such as a cold start, raises no condition. */
    private static final long REPORT_DELAY_MS = 5_000;

    private final EventLoop loop;
    private final String gatewayName;
    private final RateMeter stalledMs = new RateMeter(STALL_WINDOW_MS);
    private final Backoff backoff = new Backoff(MIN_IMPAIRED_MS, MAX_IMPAIRED_MS);
    private long lastTickAtMs;
    private boolean loopBusy;
    private long impairedSinceMs;
    private long impairedUntilMs;
    private long durationMs;
    private String cause = "";

    GatewayHealth(EventLoop loop, String gatewayName) {
        this.loop = loop;
        this.gatewayName = gatewayName;
        lastTickAtMs = loop.monotonicMillis();
        impairedUntilMs = lastTickAtMs - MAX_IMPAIRED_MS;
    }

    void recordTick(long nowMs, long dueAtMs) {
        long intervalMs = nowMs - lastTickAtMs;
        lastTickAtMs = nowMs;
        loopBusy = nowMs - dueAtMs >= MIN_BUSY_DELAY_MS;
        if (nowMs - dueAtMs >= MIN_STALL_MS) {
            stalledMs.add(nowMs, (int) Math.min(intervalMs, MAX_COUNTED_STALL_MS));
            if (stalledMs.getRatePerSecond(nowMs) > MAX_STALLED_MS_PER_SECOND) {
                recordImpairment("Its event loop is stalled most of the time");
            }
        }
    }

    boolean isLoopBusy() {
        return loopBusy;
    }

    void recordImpairment(String newCause) {
        long nowMs = loop.monotonicMillis();
        if (nowMs - impairedUntilMs >= MAX_IMPAIRED_MS) {
            backoff.resetDelay();
            impairedSinceMs = nowMs;
        }
        if (!isImpaired()) {
            durationMs = backoff.increaseDelayMs();
            LOG.warn("The other gateways take precedence for at least durationMs={}: {}", durationMs, newCause);
        }
        impairedUntilMs = nowMs + durationMs;
        cause = newCause;
    }

    boolean isImpaired() {
        return loop.monotonicMillis() < impairedUntilMs;
    }

    void reportConditions(Conditions.Sink sink) {
        if (isImpaired() && impairedUntilMs - durationMs - impairedSinceMs >= REPORT_DELAY_MS) {
            sink.add(
                    "gateway_impaired",
                    Severity.WARNING,
                    gatewayName,
                    cause + ", so the other gateways take precedence.",
                    "Check its machine's CPU, and its network paths to the witnesses and the bank. It resumes by itself.");
        }
    }
}
