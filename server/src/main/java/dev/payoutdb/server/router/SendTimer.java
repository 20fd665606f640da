package dev.payoutdb.server.router;

import dev.payoutdb.core.runtime.EventLoop;

/**
 * Schedules the send of queued requests. Under load it keeps sends an interval apart, which makes fewer and larger
 * messages. Below two requests a millisecond a delay would merge little, so there is none. See
 * journal/cpu-per-payout.md.
 */
final class SendTimer {
    private static final long WINDOW_MS = 20;
    private static final long BUSY_REQUEST_COUNT = 2 * WINDOW_MS;

    private final EventLoop loop;
    private final long intervalMs;
    private final Runnable send;
    private long windowStartMs;
    private long windowRequestCount;
    private boolean busy;
    private long lastSendAtMs;
    private boolean scheduled;

    SendTimer(EventLoop loop, long intervalMs, Runnable send) {
        this.loop = loop;
        this.intervalMs = intervalMs;
        this.send = send;
        windowStartMs = loop.monotonicMillis();
    }

    /** Call it once for each queued request. */
    void scheduleSend() {
        windowRequestCount++;
        if (scheduled) {
            return;
        }
        scheduled = true;
        long nowMs = loop.monotonicMillis();
        if (nowMs - windowStartMs >= WINDOW_MS) {
            busy = windowRequestCount * WINDOW_MS >= BUSY_REQUEST_COUNT * (nowMs - windowStartMs);
            windowStartMs = nowMs;
            windowRequestCount = 0;
        }
        loop.schedule(busy ? Math.max(0, lastSendAtMs + intervalMs - nowMs) : 0, this::runSend);
    }

    private void runSend() {
        scheduled = false;
        lastSendAtMs = loop.monotonicMillis();
        send.run();
    }
}
