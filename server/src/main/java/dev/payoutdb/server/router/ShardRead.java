package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.ReadQuery;
import dev.payoutdb.core.proto.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One query for one shard, with all its attempts. */
final class ShardRead {
    /** Stands for "no staleness limit". */
    static final long UNLIMITED = Long.MAX_VALUE;

    /** Two monotonic clocks are assumed to differ in rate by less than one part in this many. */
    static final long CLOCK_DRIFT_DIVISOR = 1_000;

    private static final long MAX_WAIT_MS = 200;
    private static final long MAX_STALENESS_MS = TimeUnit.DAYS.toMillis(365);

    /** Receives the end of a read: exactly one of the two calls. */
    interface Listener {
        /** {@code result} is FOUND or NOT_FOUND, and satisfies the token and the staleness limits. */
        void onAnswer(ReadResult result, String nodeName);

        void onError(RouterError error);
    }

    final int shard;
    final ReadQuery.Kind kind;
    final String idempotencyKey;
    final String accountId;
    /** When the client's request arrived. Staleness limits count back from here. */
    final long arrivalNanos;

    final Listener listener;
    int limit;
    List<LogPoint> tokenPoints = List.of();
    long maxStalenessMs = UNLIMITED;
    long absenceMaxStalenessMs = UNLIMITED;
    /** Uniform in [0, 1), and the same for all keys of a lookup, so that a throttle refuses few lookups in part. */
    double throttleDraw;

    boolean mayRelay;

    long deadlineMs;
    final List<NodeState> triedNodes = new ArrayList<>(2);
    /** Attempts that may still be answered. */
    int openAttemptCount;

    ReadResult.Status lastRefusal = ReadResult.Status.UNAVAILABLE;
    /** Why a node's rows, or their absence, prove nothing until the bank's log is read. */
    Blocker blocker = Blocker.NO_BLOCKER;
    /** A follower refused because its state was too old. */
    boolean wasBehind;
    /** A follower waited for its log without success. The primary is next, unless a follower can answer at once. */
    boolean waitTimedOut;

    boolean reachedPrimary;
    /** The read waits for its restart. */
    boolean isHeld;

    boolean skipsFollowers;
    boolean finished;

    ShardRead(
            int shard,
            ReadQuery.Kind kind,
            String idempotencyKey,
            String accountId,
            long arrivalNanos,
            Listener listener) {
        this.shard = shard;
        this.kind = kind;
        this.idempotencyKey = idempotencyKey;
        this.accountId = accountId;
        this.arrivalNanos = arrivalNanos;
        this.listener = listener;
    }

    long getStrictestLimitMs() {
        return Math.min(maxStalenessMs, absenceMaxStalenessMs);
    }

    /** Makes every node eligible again. */
    void forgetAttempts() {
        triedNodes.clear();
        lastRefusal = ReadResult.Status.UNAVAILABLE;
        waitTimedOut = false;
        reachedPrimary = false;
    }

    void recordRefusal(ReadResult.Status status, long elapsedMs) {
        lastRefusal = status;
        if (status == ReadResult.Status.TOO_STALE || status == ReadResult.Status.TOKEN_NOT_REACHED) {
            wasBehind = true;
            waitTimedOut |= elapsedMs >= MAX_WAIT_MS;
        }
    }

    ReadQuery createQuery(long nowNanos, long nowMs) {
        ReadQuery.Builder query = ReadQuery.newBuilder()
                .setKind(kind)
                .setIdempotencyKey(idempotencyKey)
                .setAccountId(accountId)
                .setLimit(limit)
                .setTimeoutMs((int) Math.max(1, deadlineMs - nowMs));
        tokenPoints.forEach(query::addToken);
        if (maxStalenessMs != UNLIMITED) {
            query.setMaxStalenessUs(convertLimitToUs(maxStalenessMs, nowNanos));
        }
        if (absenceMaxStalenessMs != UNLIMITED) {
            query.setAbsenceMaxStalenessUs(convertLimitToUs(absenceMaxStalenessMs, nowNanos));
        }
        return query.build();
    }

    /**
     * Converts a limit that counts back from the arrival into one that counts back from {@code nowNanos}. A node counts
     * it back from the later time at which it receives the query, which only makes it stricter.
     */
    long convertLimitToUs(long limitMs, long nowNanos) {
        long limitUs = Math.min(limitMs, MAX_STALENESS_MS) * 1_000 + (nowNanos - arrivalNanos) / 1_000;
        return limitUs - Math.ceilDiv(limitUs, CLOCK_DRIFT_DIVISOR);
    }

    /** Returns whether {@code originFingerprint} and that of {@code tokenPoint} are equal, or one is unknown. */
    static boolean matchesOrigin(LogPoint tokenPoint, int originFingerprint) {
        return tokenPoint.getOriginFingerprint() == 0
                || originFingerprint == 0
                || tokenPoint.getOriginFingerprint() == originFingerprint;
    }
}
