package dev.payoutdb.server.transport;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.server.transport.TransportMetrics.CloseReason;
import dev.payoutdb.server.transport.TransportMetrics.DropReason;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The path to one peer on one lane. It sends on the newest established connection, whichever end dialed it, because an
 * older one may lead to a machine that has lost power. Without one, it queues briefly and dials.
 */
final class Link {
    private static final Logger LOG = LoggerFactory.getLogger(Link.class);
    private static final long MIN_BACKOFF_MS = 25;
    private static final long MAX_BACKOFF_MS = 1_000;

    /** A queued message shortens the backoff to this. */
    private static final long MAX_BACKOFF_WITH_MESSAGES_MS = 200;

    private static final long MAX_QUEUE_TIME_MS = 2_000;
    private static final long CUT_AFTER_MS = 3_000;
    private static final int MAX_QUEUED_MESSAGES = 1_000;
    private static final int MAX_QUEUED_BYTES = 4 << 20;

    /** An exiting process may still accept a dial, and then reset it or begin its handshake. Neither is a refusal. */
    private static final int EXIT_PROBE_COUNT = 3;

    private final NettyNetwork network;
    private final String peer;
    private final String processName;
    private final Lane lane;
    private final ArrayDeque<QueuedMessage> queue = new ArrayDeque<>();
    private final StallRedialer redialer;

    private @Nullable Connection dialedConnection;
    private @Nullable Connection acceptedConnection;
    private @Nullable Connection currentConnection;
    private @Nullable Cancellable dialTimer;
    private long dialTimerDeadlineMs;
    private boolean connecting;
    private boolean keptConnected;
    /** Positive while the peer has closed the last connection, and the next dial may show that its process has exited. */
    private int remainingExitProbeCount;

    private long backoffMs;
    private long lastFailureAtMs;
    private long disconnectedAtMs;
    private long queuedBytes;

    private record QueuedMessage(Envelope envelope, long queuedAtMs) {}

    Link(NettyNetwork network, String peer, Lane lane) {
        this.network = network;
        this.peer = peer;
        this.processName = Network.getProcessName(peer);
        this.lane = lane;
        this.redialer = new StallRedialer(network, this);
        this.lastFailureAtMs = network.getLoop().monotonicMillis();
    }

    String getPeer() {
        return peer;
    }

    String getProcessName() {
        return processName;
    }

    Lane getLane() {
        return lane;
    }

    boolean isConnected() {
        return currentConnection != null;
    }

    void send(Envelope envelope) {
        int size = envelope.getSerializedSize();
        if (currentConnection != null) {
            currentConnection.send(envelope, lane != Lane.CONTROL && network.isInOtherSite(processName));
            if (envelope.hasWitnessAppend()) {
                redialer.recordHeartbeat(envelope);
            }
        } else if (!network.canDial(peer)) {
            network.getMetrics().recordDrop(DropReason.UNREACHABLE);
        } else {
            queue.add(new QueuedMessage(envelope, network.getLoop().monotonicMillis()));
            queuedBytes += size;
            while (queue.size() > MAX_QUEUED_MESSAGES || (queuedBytes > MAX_QUEUED_BYTES && queue.size() > 1)) {
                dropOldestMessage(DropReason.QUEUE_FULL);
            }
            scheduleDial();
        }
    }

    /** Returns whether a link that is kept connected has had no connection for long. */
    boolean isCut() {
        return keptConnected
                && currentConnection == null
                && network.getLoop().monotonicMillis() - disconnectedAtMs > CUT_AFTER_MS;
    }

    void keepConnected() {
        if (!keptConnected) {
            disconnectedAtMs = network.getLoop().monotonicMillis();
        }
        keptConnected = true;
        scheduleDial();
    }

    /** Dials at once, also if the peer has connected, to learn which process answers at its address, if any. */
    void dialBack() {
        if (dialedConnection == null && !connecting) {
            connecting = true;
            network.dial(peer, () -> finishExitProbe(true), this::handleDialResult);
        }
    }

    void dropExpiredMessages() {
        while (!queue.isEmpty()
                && network.getLoop().monotonicMillis() - queue.element().queuedAtMs() > MAX_QUEUE_TIME_MS) {
            dropOldestMessage(DropReason.UNREACHABLE);
        }
    }

    private void dropOldestMessage(DropReason reason) {
        queuedBytes -= queue.remove().envelope().getSerializedSize();
        network.getMetrics().recordDrop(reason);
    }

    private boolean needsDial() {
        return currentConnection == null
                && dialedConnection == null
                && !connecting
                && (keptConnected || !queue.isEmpty() || remainingExitProbeCount > 0)
                && network.canDial(peer);
    }

    private void scheduleDial() {
        if (!needsDial()) {
            return;
        }
        long deadlineMs =
                lastFailureAtMs + (queue.isEmpty() ? backoffMs : Math.min(backoffMs, MAX_BACKOFF_WITH_MESSAGES_MS));
        if (dialTimer != null) {
            if (dialTimerDeadlineMs <= deadlineMs) {
                return;
            }
            dialTimer.cancel();
        }
        dialTimerDeadlineMs = deadlineMs;
        dialTimer = network.getLoop()
                .schedule(Math.max(0, deadlineMs - network.getLoop().monotonicMillis()), this::dial);
    }

    private void dial() {
        dialTimer = null;
        if (needsDial()) {
            connecting = true;
            network.dial(peer, () -> finishExitProbe(true), this::handleDialResult);
        }
    }

    private void handleDialResult(@Nullable Connection connection) {
        connecting = false;
        if (connection == null) {
            finishExitProbe(false);
            recordFailure();
        } else {
            dialedConnection = connection;
            connection.startClient(this);
        }
    }

    private void finishExitProbe(boolean refused) {
        if (remainingExitProbeCount > 0 && refused) {
            network.findExitListener().orElseThrow().accept(peer);
        }
        remainingExitProbeCount = refused ? 0 : Math.max(0, remainingExitProbeCount - 1);
    }

    void handleEstablished(Connection connection, boolean accepted) {
        currentConnection = connection;
        remainingExitProbeCount = 0;
        if (redialer.completeReplacement(connection)) {
            LOG.info("Replaced the stalled connection to peer={}", peer);
            Stream<Connection> stalled =
                    Stream.concat(Stream.ofNullable(dialedConnection), Stream.ofNullable(acceptedConnection));
            dialedConnection = connection;
            stalled.forEach(replaced -> replaced.close(CloseReason.LOCAL));
        } else if (accepted) {
            Connection replaced = acceptedConnection;
            acceptedConnection = connection;
            if (replaced != null) {
                replaced.close(CloseReason.LOCAL);
            }
        }
        dropExpiredMessages();
        List<QueuedMessage> messages = List.copyOf(queue);
        queue.clear();
        queuedBytes = 0;
        messages.forEach(message -> send(message.envelope()));
    }

    /** Called when the peer sends a frame, which shows that it accepted this process's certificate. */
    void resetBackoff() {
        backoffMs = 0;
    }

    void recordMessage(Envelope envelope) {
        if (envelope.hasWitnessAppendReply()) {
            redialer.recordReply(envelope.getRequestId());
        }
    }

    void handleClosed(Connection connection, CloseReason reason) {
        if (connection.equals(dialedConnection)) {
            dialedConnection = null;
            finishExitProbe(reason == CloseReason.DISCONNECTED && !connection.hasReceivedBytes());
        }
        if (connection.equals(acceptedConnection)) {
            acceptedConnection = null;
        }
        if (connection.equals(currentConnection)) {
            boolean useDialed = dialedConnection != null && dialedConnection.isEstablished();
            currentConnection = useDialed ? dialedConnection : acceptedConnection;
            disconnectedAtMs = network.getLoop().monotonicMillis();
            if (currentConnection == null && lane == Lane.CONTROL && reason != CloseReason.LOCAL) {
                LOG.info("Lost the connection to peer={}: reason={}", peer, reason);
                if (reason == CloseReason.DISCONNECTED
                        && network.findExitListener().isPresent()
                        && network.canDial(peer)) {
                    remainingExitProbeCount = EXIT_PROBE_COUNT;
                    dialBack();
                }
            }
        }
        recordFailure();
    }

    private void recordFailure() {
        lastFailureAtMs = network.getLoop().monotonicMillis();
        // The jitter spreads the dials of the many processes that lose a peer at the same instant.
        backoffMs = Math.clamp(2 * backoffMs, MIN_BACKOFF_MS, MAX_BACKOFF_MS);
        backoffMs -= ThreadLocalRandom.current().nextLong(backoffMs / 4);
        scheduleDial();
    }
}
