package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.ReadReply;
import dev.payoutdb.core.topology.ProcessSpec;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What one router has observed of one node. It guides routing only: the node itself decides what it may answer. */
final class NodeState {
    /** An idle follower proves its freshness once a second, so a reported staleness above this is lag. */
    private static final long LAGGING_STALENESS_MS = 1_600;
    /** A read reply's hints are more precise than a status, and prevail for this long. */
    private static final long HINT_LIFETIME_MS = 400;

    static final long UNREACHABLE_AFTER_MS = 1_500;

    /** A node that leaves a status query unanswered for this long is sought through the gateways. */
    static final long OVERDUE_AFTER_MS = 500;

    /** The first handshake with a node can take several seconds when many routers start at once. */
    private static final long FIRST_ANSWER_TIMEOUT_MS = 10_000;

    private static final double REMOTE_ROUND_TRIP_MS = 50;
    private static final double MAX_ROUND_TRIP_MS = 1_000;

    final String name;
    final int shard;
    final RelayRoute relay = new RelayRoute();
    final ReadThrottle throttle = new ReadThrottle();
    /** Queries sent to the node and not yet answered or given up. */
    int outstandingReadCount;
    /** The node is late with a reply, and has sent nothing since. */
    boolean suspected;

    private ProcessSpec process;
    private @Nullable NodeStatus status;
    private long statusAtMs;
    private long queryId;
    private long queryNanos;
    private OptionalLong unansweredSinceMs = OptionalLong.empty();
    private double roundTripMs;
    private LogPoint applied = LogPoint.getDefaultInstance();
    private OptionalLong freshAtMs = OptionalLong.empty();
    private boolean lagging;
    private boolean answered;
    private boolean followsChanges = true;
    private OptionalLong hintAtMs = OptionalLong.empty();

    NodeState(ProcessSpec process, boolean sameSite) {
        this.name = process.name();
        this.shard = process.shard();
        this.process = process;
        this.roundTripMs = sameSite ? 1 : REMOTE_ROUND_TRIP_MS;
    }

    void setProcess(ProcessSpec process) {
        this.process = process;
    }

    void recordQuery(long requestId, long nowNanos, long nowMs) {
        queryId = requestId;
        queryNanos = nowNanos;
        if (unansweredSinceMs.isEmpty()) {
            unansweredSinceMs = OptionalLong.of(nowMs);
        }
    }

    /** Makes the node silent until its next message, although an older message may have arrived since the query. */
    void recordUnansweredQuery(long sentAtMs) {
        unansweredSinceMs = OptionalLong.of(sentAtMs);
    }

    void recordMessage() {
        answered = true;
        suspected = false;
        unansweredSinceMs = OptionalLong.empty();
    }

    void recordStatus(NodeStatus newStatus, long requestId, long nowNanos, long nowMs) {
        // The first exchange includes the connection's handshake.
        if (requestId != 0 && requestId == queryId && status != null) {
            queryId = 0;
            recordRoundTrip(nowNanos - queryNanos);
        }
        status = newStatus;
        statusAtMs = nowMs;
        if (!hasRecentHints(nowMs)) {
            applied = newStatus.getApplied();
            freshAtMs = newStatus.hasStalenessMs()
                    ? OptionalLong.of(nowMs - newStatus.getStalenessMs())
                    : OptionalLong.empty();
            // A status does not tell, so the next read finds out.
            followsChanges = true;
            lagging = !newStatus.hasStalenessMs() || newStatus.getStalenessMs() > LAGGING_STALENESS_MS;
        }
    }

    void recordHints(ReadReply reply, long nowMs) {
        hintAtMs = OptionalLong.of(nowMs);
        applied = reply.getApplied();
        freshAtMs = reply.hasStalenessMs() ? OptionalLong.of(nowMs - reply.getStalenessMs()) : OptionalLong.empty();
        lagging = reply.getLagging();
        followsChanges = reply.getFollowsChanges();
    }

    private boolean hasRecentHints(long nowMs) {
        return hintAtMs.isPresent() && nowMs - hintAtMs.getAsLong() < HINT_LIFETIME_MS;
    }

    /** The estimate falls faster than it rises, because a node that is avoided gives few samples. */
    void recordRoundTrip(long elapsedNanos) {
        double sampleMs = Math.min(elapsedNanos / 1e6, MAX_ROUND_TRIP_MS);
        roundTripMs += (sampleMs - roundTripMs) * (sampleMs < roundTripMs ? 0.5 : 0.125);
    }

    double getRoundTripMs() {
        return roundTripMs;
    }

    /** Returns whether status queries have gone unanswered for long. A node that was only just asked is not silent. */
    boolean isSilent(long nowMs) {
        return unansweredSinceMs.isPresent() && nowMs - unansweredSinceMs.getAsLong() > UNREACHABLE_AFTER_MS;
    }

    boolean isOverdue(long nowMs) {
        return unansweredSinceMs.isPresent() && nowMs - unansweredSinceMs.getAsLong() > OVERDUE_AFTER_MS;
    }

    /** Returns the path through a gateway, if that answers and the direct one does not. */
    @Nullable
    String findRelayPath(long nowMs) {
        return isOverdue(nowMs) ? relay.findPath(nowMs) : null;
    }

    /** Returns the path for writes and operators' requests, or null if the node is silent on every path. */
    @Nullable
    String findPath(long nowMs) {
        String relayPath = findRelayPath(nowMs);
        return relayPath != null || isSilent(nowMs) ? relayPath : name;
    }

    /** Returns whether the node answers in time, directly or through a gateway. */
    boolean isAnswering(long nowMs) {
        return !isOverdue(nowMs) || relay.findPath(nowMs) != null;
    }

    String getSite() {
        return process.site();
    }

    /** Returns the last status, or an empty one if there was none. */
    NodeStatus getStatus() {
        return status == null ? NodeStatus.getDefaultInstance() : status;
    }

    /** Returns the age of the oldest query since the node's last message, or 0. */
    long getSilenceMs(long nowMs) {
        return nowMs - unansweredSinceMs.orElse(nowMs);
    }

    /** Returns the part of {@link #getSilenceMs} that the first handshake does not explain. */
    long getUnexplainedSilenceMs(long nowMs) {
        return Math.max(0, getSilenceMs(nowMs) - (answered ? 0 : FIRST_ANSWER_TIMEOUT_MS));
    }

    boolean hasRole(NodeStatus.Role role) {
        return status != null && status.getRole() == role;
    }

    boolean isLagging() {
        return lagging;
    }

    boolean followsChanges() {
        return followsChanges;
    }

    boolean hasApplied(LogPoint point) {
        return applied.getEpoch() > point.getEpoch()
                || (applied.getEpoch() == point.getEpoch() && applied.getPosition() >= point.getPosition());
    }

    boolean isFreshWithin(long maxStalenessMs, long nowMs) {
        return freshAtMs.isPresent() && nowMs - freshAtMs.getAsLong() <= maxStalenessMs;
    }

    NodeReport createReport(long nowMs) {
        return new NodeReport(
                process,
                status,
                status != null && (hasRole(NodeStatus.Role.PRIMARY) ? findPath(nowMs) != null : !isSilent(nowMs)),
                status == null ? 0 : nowMs - statusAtMs,
                roundTripMs);
    }
}
