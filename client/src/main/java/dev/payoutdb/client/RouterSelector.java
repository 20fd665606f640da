package dev.payoutdb.client;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the router of each attempt: the nearest one that is not slow and has no failure, or else the one whose failure is oldest.
 *
 * <p>A router that did not answer ranks last until a probe succeeds, so no request waits for it a second time. A refusal counts
 * only against requests of the same kind, because a router that refuses reads may well accept writes.
 */
final class RouterSelector {
    private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    /** After this time, one request tries a router that refused. The others follow if it succeeds. */
    private static final long REFUSAL_EXPIRY_NANOS = Duration.ofSeconds(15).toNanos();

    /** The times are null while there is no such failure. */
    private static final class RouterState {
        final int index;

        @Nullable
        Long unansweredAtNanos;

        @Nullable
        Long readRefusedAtNanos;

        @Nullable
        Long writeRefusedAtNanos;

        /** The end of the delay that a proxy at this URL has asked for. */
        @Nullable
        Long delayedUntilNanos;

        boolean isProbing;

        RouterState(int index) {
            this.index = index;
        }

        @Nullable
        Long getRefusalTime(boolean isRead) {
            return isRead ? readRefusedAtNanos : writeRefusedAtNanos;
        }

        void setRefusalTime(boolean isRead, @Nullable Long timeNanos) {
            if (isRead) {
                readRefusedAtNanos = timeNanos;
            } else {
                writeRefusedAtNanos = timeNanos;
            }
        }

        long getDelayNanos(long nowNanos) {
            return delayedUntilNanos == null ? 0 : Math.max(0, delayedUntilNanos - nowNanos);
        }

        long getFailureAgeNanos(boolean isRead, long nowNanos) {
            Long failedAtNanos = unansweredAtNanos != null ? unansweredAtNanos : getRefusalTime(isRead);
            return failedAtNanos == null ? Long.MAX_VALUE : nowNanos - failedAtNanos;
        }
    }

    private final List<RouterState> routers;
    private final LongSupplier nanoClock;
    private final RouterLatencies latencies;

    RouterSelector(int routerCount, LongSupplier nanoClock) {
        this.routers =
                IntStream.range(0, routerCount).mapToObj(RouterState::new).toList();
        this.nanoClock = nanoClock;
        latencies = new RouterLatencies(routerCount, nanoClock.getAsLong());
    }

    synchronized int selectRouter(boolean isRead) {
        long nowNanos = nanoClock.getAsLong();
        for (RouterState router : routers) {
            if (router.unansweredAtNanos == null
                    && router.getDelayNanos(nowNanos) == 0
                    && !latencies.isSlow(router.index)
                    && router.getFailureAgeNanos(isRead, nowNanos) > REFUSAL_EXPIRY_NANOS) {
                if (router.getRefusalTime(isRead) != null) {
                    router.setRefusalTime(isRead, nowNanos);
                }
                return router.index;
            }
        }
        return routers.stream()
                .max(Comparator.<RouterState>comparingLong(router -> -router.getDelayNanos(nowNanos))
                        .thenComparing(router -> router.unansweredAtNanos == null)
                        .thenComparingLong(router -> router.getFailureAgeNanos(isRead, nowNanos)))
                .orElseThrow()
                .index;
    }

    synchronized void recordAnswer(int index, boolean isRead, boolean isRefusal) {
        RouterState router = routers.get(index);
        router.unansweredAtNanos = null;
        router.setRefusalTime(isRead, isRefusal ? nanoClock.getAsLong() : null);
    }

    /** Avoids the URL at {@code index} for at least {@code delay}, and returns the time until any URL may be tried. */
    synchronized Duration recordDelay(int index, Duration delay) {
        long nowNanos = nanoClock.getAsLong();
        RouterState delayedRouter = routers.get(index);
        delayedRouter.delayedUntilNanos = nowNanos + Math.max(delay.toNanos(), delayedRouter.getDelayNanos(nowNanos));
        return Duration.ofNanos(routers.stream()
                .mapToLong(router -> router.getDelayNanos(nowNanos))
                .min()
                .orElseThrow());
    }

    /** Returns the rest of the delay of the URL at {@code index}. */
    synchronized Duration getDelay(int index) {
        return Duration.ofNanos(routers.get(index).getDelayNanos(nanoClock.getAsLong()));
    }

    synchronized void recordMissingAnswer(int index) {
        routers.get(index).unansweredAtNanos = nanoClock.getAsLong();
    }

    /** Returns whether the caller must now probe the router at {@code index}, and then call {@link #finishProbe}. */
    synchronized boolean beginProbe(int index) {
        RouterState router = routers.get(index);
        boolean isDue = !router.isProbing
                && router.unansweredAtNanos != null
                && nanoClock.getAsLong() - router.unansweredAtNanos > PROBE_INTERVAL_NANOS;
        router.isProbing |= isDue;
        return isDue;
    }

    synchronized void finishProbe(int index, boolean isAnswered) {
        RouterState router = routers.get(index);
        router.isProbing = false;
        router.unansweredAtNanos = isAnswered ? null : nanoClock.getAsLong();
    }

    /** Returns whether the caller must now time a probe of the routers, and pass each time to {@link #recordLatency}. */
    synchronized boolean beginComparison(long requestNanos) {
        return latencies.beginComparison(requestNanos, nanoClock.getAsLong());
    }

    synchronized void recordLatency(int index, long probeNanos) {
        latencies.recordProbe(index, probeNanos);
    }
}
