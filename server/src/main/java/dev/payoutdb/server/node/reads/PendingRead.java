package dev.payoutdb.server.node.reads;

import dev.payoutdb.core.proto.ReadQuery;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One query that a node has received and not yet answered. Times are on the node's monotonic clock. */
final class PendingRead {
    /** Longer budgets are shortened to this, so that no time arithmetic overflows. */
    private static final long MAX_STALENESS_US = TimeUnit.DAYS.toMicros(365);

    final ReplyBuffer.Destination destination;
    final int index;
    final ReadQuery query;
    final long arrivalNanos;
    long queuedAtNanos;
    boolean isPrefetched;
    /** Frees the rows that were read ahead for the request whose last query this is. */
    @Nullable
    Runnable releaseRows;

    private boolean dependsOnOtherRows;
    private boolean freshnessRequired;
    private long requiredNanos;

    PendingRead(ReplyBuffer.Destination destination, int index, ReadQuery query, long arrivalNanos) {
        this.destination = destination;
        this.index = index;
        this.query = query;
        this.arrivalNanos = arrivalNanos;
        this.queuedAtNanos = arrivalNanos;
        if (query.hasMaxStalenessUs()) {
            limitStaleness(query.getMaxStalenessUs());
        }
    }

    boolean dependsOnOtherRows() {
        return dependsOnOtherRows;
    }

    /** Records that a proof that the named rows are unchanged does not suffice for the answer. */
    void markDependsOnOtherRows() {
        dependsOnOtherRows = true;
    }

    /** Tightens the requirement to {@code maxStalenessUs} before the arrival. Returns whether it changed. */
    boolean limitStaleness(long maxStalenessUs) {
        long nanos = arrivalNanos - TimeUnit.MICROSECONDS.toNanos(Math.clamp(maxStalenessUs, 0, MAX_STALENESS_US));
        if (freshnessRequired && nanos - requiredNanos <= 0) {
            return false;
        }
        freshnessRequired = true;
        requiredNanos = nanos;
        return true;
    }

    void finishRun() {
        if (releaseRows != null) {
            releaseRows.run();
            releaseRows = null;
        }
    }

    boolean isFreshEnough(ProvenTime provenTime) {
        return !freshnessRequired || provenTime.covers(requiredNanos);
    }

    /** Returns the time that a proof must cover. Meaningful only while {@link #isFreshEnough} is false. */
    long getRequiredNanos() {
        return requiredNanos;
    }

    long getAgeMs(long nowNanos) {
        return (nowNanos - arrivalNanos) / 1_000_000;
    }
}
