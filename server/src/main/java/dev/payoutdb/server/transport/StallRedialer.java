package dev.payoutdb.server.transport;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.server.transport.TransportMetrics.CloseReason;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a connection whose heartbeats get no reply. After a packet loss of 0.7 s, TCP's exponential backoff delays the
 * next retransmission to about 1.5 s, which is past the failure timeout. A new connection has no backoff, so this dials
 * repeatedly until one passes. The old connection stays in use until then. See journal/failure-timeout.md.
 */
final class StallRedialer {
    /** TCP's first retransmission ends a shorter stall. */
    private static final long STALL_MS = 300;

    private static final long DIAL_INTERVAL_MS = 25;
    /** A handshake that takes longer has probably lost a packet too. */
    private static final long HANDSHAKE_TIMEOUT_MS = 200;
    /** Bounds the dials of one stall. Later, the connection's read timeout replaces it. */
    private static final long MAX_STALL_MS = 2_000;

    private final NettyNetwork network;
    private final Link link;
    private @Nullable Envelope unansweredHeartbeat;
    private long unansweredSinceMs;
    private long requiredRequestId;
    private @Nullable Cancellable timer;
    private @Nullable Connection replacement;
    private long replacementStartedAtMs = Long.MIN_VALUE;
    /** A peer that accepted a new connection and still does not reply gains nothing from a third. */
    private boolean replaced;

    StallRedialer(NettyNetwork network, Link link) {
        this.network = network;
        this.link = link;
    }

    void recordHeartbeat(Envelope heartbeat) {
        if (unansweredHeartbeat == null) {
            unansweredSinceMs = network.getLoop().monotonicMillis();
            if (timer == null) {
                timer = network.getLoop().schedule(STALL_MS, this::dialIfStalled);
            }
        }
        unansweredHeartbeat = heartbeat;
    }

    /** During a stall, a retransmitted reply to an old heartbeat does not show that the other direction has recovered. */
    void recordReply(long requestId) {
        if (requestId < requiredRequestId && getStallMs() <= MAX_STALL_MS) {
            return;
        }
        requiredRequestId = 0;
        replaced = false;
        unansweredHeartbeat = null;
        abortReplacement();
    }

    /** Returns whether {@code connection}, which has become the link's current one, replaces a stalled connection. */
    boolean completeReplacement(Connection connection) {
        if (!connection.equals(replacement)) {
            return false;
        }
        replacement = null;
        replaced = true;
        connection.send(requireNonNull(unansweredHeartbeat), false);
        return true;
    }

    private long getStallMs() {
        return unansweredHeartbeat == null ? 0 : network.getLoop().monotonicMillis() - unansweredSinceMs;
    }

    private void dialIfStalled() {
        timer = null;
        long stallMs = getStallMs();
        if (unansweredHeartbeat == null || stallMs > MAX_STALL_MS || !network.canDial(link.getPeer())) {
            return;
        }
        timer = network.getLoop().schedule(Math.max(DIAL_INTERVAL_MS, STALL_MS - stallMs), this::dialIfStalled);
        if (needsReplacement()) {
            requiredRequestId = unansweredHeartbeat.getRequestId();
            network.dial(link.getPeer(), () -> {}, this::startReplacement);
        }
    }

    private boolean needsReplacement() {
        long nowMs = network.getLoop().monotonicMillis();
        boolean hasRecentAttempt =
                replacementStartedAtMs > unansweredSinceMs && nowMs - replacementStartedAtMs < HANDSHAKE_TIMEOUT_MS;
        return getStallMs() >= STALL_MS && link.isConnected() && !replaced && !hasRecentAttempt;
    }

    private void startReplacement(@Nullable Connection connection) {
        if (connection == null) {
            return;
        }
        if (needsReplacement()) {
            abortReplacement();
            replacement = connection;
            replacementStartedAtMs = network.getLoop().monotonicMillis();
            connection.startClient(link);
        } else {
            connection.close(CloseReason.LOCAL);
        }
    }

    private void abortReplacement() {
        Connection aborted = replacement;
        replacement = null;
        if (aborted != null) {
            aborted.close(CloseReason.LOCAL);
        }
    }
}
