package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.RateUsage;
import dev.payoutdb.core.proto.RecorderProbe;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.protocol.Backoff;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Grants permits for provider requests. It keeps to this gateway's share of the provider's stated rate, and goes below it
 * after a 429, because the provider's limit may be unstated.
 */
final class RequestLimiter {
    private static final Logger LOG = LoggerFactory.getLogger(RequestLimiter.class);
    /** Stands for "no limit". It is above what a gateway can send. */
    private static final double MAX_RATE = 2_000;

    private static final double MIN_RATE = 1;
    private static final double BURST_SECONDS = 0.01;
    private static final double DECREASE_FACTOR = 0.7;
    private static final double RELATIVE_INCREASE_PER_SECOND = 0.2;
    private static final double ABSOLUTE_INCREASE_PER_SECOND = 2;
    /** Requests that were in flight together are throttled together, and count as one signal. */
    private static final long DECREASE_INTERVAL_MS = 200;

    /** After this many signals without an answer between them, the provider's quota is taken to be exhausted. */
    private static final int SIGNALS_BEFORE_BACKOFF = 8;

    private static final long MIN_BACKOFF_MS = 1_000;
    private static final long MAX_BACKOFF_MS = 30_000;
    /** Without a further request, throttling is taken to have ended this long after its pause. */
    private static final long THROTTLING_TIMEOUT_MS = 15_000;

    /** The quota counts as scarce for this long after a 429, unless the bank has asked for a longer pause. */
    private static final long SCARCITY_MS = 10_000;

    /** A read of the log that sending waits for is repeated after this time, unless the bank has asked for more. */
    private static final long MAX_AWAITED_LOG_BACKOFF_MS = 1_000;

    private static final long RATE_WINDOW_MS = 1_000;

    /** The usage that other gateways see covers this time. */
    private static final long USAGE_WINDOW_MS = 250;

    private final BankProvider provider;
    private final TokenBucket permits;
    private final RateMeter requests = new RateMeter(RATE_WINDOW_MS);
    private final RateMeter recentRequests = new RateMeter(USAGE_WINDOW_MS);
    private final RateShare share = new RateShare();
    private final Backoff backoff = new Backoff(MIN_BACKOFF_MS, MAX_BACKOFF_MS);
    private final Backoff logBackoff = new Backoff(DECREASE_INTERVAL_MS, MAX_BACKOFF_MS);
    private double rate = MAX_RATE;
    private double sharedRate = MAX_RATE;
    private long limitedUntilMs;
    private long nowMs;
    private long pausedUntilMs;
    private long logPausedUntilMs;
    private long nextDecreaseAtMs;
    private int consecutiveSignalCount;
    private long throttledSinceMs;
    private long scarceUntilMs = Long.MIN_VALUE;
    /** Reads may have a quota of their own, so only an answered submission ends the throttling of submissions. */
    private boolean throttlesSubmissions;

    RequestLimiter(BankProvider provider, long nowMs) {
        this.provider = provider;
        this.permits = new TokenBucket(nowMs);
        this.nowMs = nowMs;
        this.pausedUntilMs = nowMs;
        this.logPausedUntilMs = nowMs;
        this.nextDecreaseAtMs = nowMs;
        this.limitedUntilMs = nowMs;
    }

    /** Advances the time at which the other methods act. */
    void advanceTo(long timeMs) {
        double elapsedSeconds = (timeMs - nowMs) / 1000.0;
        nowMs = timeMs;
        if (consecutiveSignalCount > 0 && nowMs > pausedUntilMs + THROTTLING_TIMEOUT_MS) {
            recordAnswer();
        }
        int statedRate = provider.getLimits().maxRequestsPerSecond();
        rate += (rate * RELATIVE_INCREASE_PER_SECOND + ABSOLUTE_INCREASE_PER_SECOND) * elapsedSeconds;
        rate = Math.min(rate, statedRate == 0 ? MAX_RATE : statedRate);
        sharedRate = statedRate == 0 ? MAX_RATE : share.computeShare(statedRate, nowMs);
        permits.refill(nowMs, getRequestsPerSecond(), getBurstSize());
    }

    /** Continues the throttling of {@code previous}, whose adapter to the same provider was replaced. */
    void inheritThrottling(RequestLimiter previous) {
        logPausedUntilMs = Math.max(logPausedUntilMs, previous.logPausedUntilMs);
        if (previous.pausedUntilMs <= Math.max(pausedUntilMs, nowMs)) {
            return;
        }
        pausedUntilMs = previous.pausedUntilMs;
        consecutiveSignalCount = previous.consecutiveSignalCount;
        throttledSinceMs = previous.throttledSinceMs;
        throttlesSubmissions = previous.throttlesSubmissions;
    }

    void recordPeerUsage(RecorderProbe probe, RateUsage usage) {
        share.recordUsage(probe, usage, nowMs);
    }

    /** Records that a request is ready, and is not sent now. */
    void recordWaitingRequest() {
        if (getWaitMs() > 0) {
            limitedUntilMs = nowMs + USAGE_WINDOW_MS;
        }
    }

    /** Returns whether a request has recently waited for a permit. */
    boolean isLimiting() {
        return nowMs < limitedUntilMs;
    }

    /** Returns what the other gateways must know, which is nothing without a stated rate or without requests. */
    Optional<RateUsage.Builder> findUsage() {
        double recentRate = recentRequests.getRatePerSecond(nowMs);

        double usedRate = isLimiting() ? getRequestsPerSecond() : Math.min(recentRate, getRequestsPerSecond());
        return provider.getLimits().maxRequestsPerSecond() == 0 || usedRate == 0
                ? Optional.empty()
                : Optional.of(
                        RateUsage.newBuilder().setRequestsPerSecond(usedRate).setLimited(isLimiting()));
    }

    /** Returns the most requests that may be sent at once. */
    double getBurstSize() {
        return 1 + getRequestsPerSecond() * BURST_SECONDS;
    }

    double getRequestsPerSecond() {
        return Math.min(rate, sharedRate);
    }

    long getWaitMs() {
        return Math.max(permits.getWaitMs(), pausedUntilMs - nowMs);
    }

    /** Returns whether the provider's throttling, and not only the rate, stops requests. */
    boolean isPaused() {
        return nowMs < pausedUntilMs;
    }

    /** Returns whether the bank's quota limits the requests, but lets some through. */
    boolean isQuotaScarce() {
        return nowMs < scarceUntilMs && Math.max(pausedUntilMs, logPausedUntilMs) - nowMs < SCARCITY_MS;
    }

    boolean isLogPaused() {
        return nowMs < logPausedUntilMs;
    }

    void takePermit() {
        permits.take(1);
        requests.add(nowMs, 1);
        recentRequests.add(nowMs, 1);
    }

    /** Returns the time from the first of the present run of throttled requests to the end of its pause, or 0. */
    long getThrottledDurationMs() {
        return consecutiveSignalCount == 0 ? 0 : pausedUntilMs - throttledSinceMs;
    }

    void recordReadResult(ReadResult result) {
        if (result instanceof ReadResult.Throttled(long retryAfterMs)) {
            recordThrottle(retryAfterMs);
        } else if (result instanceof ReadResult.Page && !throttlesSubmissions) {
            recordAnswer();
        }
    }

    /** The log may have a quota of its own, so its throttling pauses no other request. See journal/bank-outages.md. */
    void recordLogResult(ReadResult result, boolean isAwaited) {
        if (result instanceof ReadResult.Throttled(long retryAfterMs)) {
            long backoffMs =
                    Math.min(logBackoff.increaseDelayMs(), isAwaited ? MAX_AWAITED_LOG_BACKOFF_MS : MAX_BACKOFF_MS);
            logPausedUntilMs = nowMs + Math.clamp(retryAfterMs, backoffMs, BankProvider.MAX_RETRY_AFTER_MS);
            scarceUntilMs = nowMs + SCARCITY_MS;
        } else {
            logBackoff.resetDelay();
            recordReadResult(result);
        }
    }

    void recordThrottledSubmission(long retryAfterMs) {
        throttlesSubmissions = true;
        recordThrottle(retryAfterMs);
    }

    void recordAnswer() {
        throttlesSubmissions = false;
        consecutiveSignalCount = 0;
        backoff.resetDelay();
    }

    private void recordThrottle(long retryAfterMs) {
        scarceUntilMs = nowMs + SCARCITY_MS;
        pause(Math.clamp(retryAfterMs, 0, BankProvider.MAX_RETRY_AFTER_MS));
        if (nowMs >= nextDecreaseAtMs) {
            nextDecreaseAtMs = nowMs + DECREASE_INTERVAL_MS;
            throttledSinceMs = consecutiveSignalCount == 0 ? nowMs : throttledSinceMs;
            if (++consecutiveSignalCount > SIGNALS_BEFORE_BACKOFF) {
                pause(backoff.increaseDelayMs());
            }
            if (pausedUntilMs - nowMs >= MIN_BACKOFF_MS) {
                LOG.warn("The provider throttles requests, so none is sent for delayMs={}", pausedUntilMs - nowMs);
            }

            rate = Math.max(MIN_RATE, Math.min(rate, requests.getRatePerSecond(nowMs)) * DECREASE_FACTOR);
        }
    }

    private void pause(long durationMs) {
        pausedUntilMs = Math.max(pausedUntilMs, nowMs + durationMs);
    }
}
