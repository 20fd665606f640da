package dev.payoutdb.server.transport;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** The transport's counters. Networks that share a registry share them. */
final class TransportMetrics {
    private final Counter sentMessages;
    private final Counter receivedMessages;
    private final Counter sentBytes;
    private final Counter receivedBytes;
    private final Map<DropReason, Counter> droppedMessages = new EnumMap<>(DropReason.class);
    private final Map<CloseReason, Counter> closedConnections = new EnumMap<>(CloseReason.class);

    enum DropReason {
        UNREACHABLE,
        QUEUE_FULL,
        OVERSIZED,
        UNAUTHORIZED
    }

    enum CloseReason {
        /** The peer or the operating system ended the connection, or refused it. */
        DISCONNECTED,
        TIMEOUT,
        /** The peer failed authentication or sent a malformed frame. */
        REJECTED,
        /** This process replaced the connection, reached its connection limit, or stopped. */
        LOCAL
    }

    TransportMetrics(MeterRegistry registry) {
        sentMessages = registry.counter("payoutdb.transport.messages", "direction", "sent");
        receivedMessages = registry.counter("payoutdb.transport.messages", "direction", "received");
        sentBytes = registry.counter("payoutdb.transport.bytes", "direction", "sent");
        receivedBytes = registry.counter("payoutdb.transport.bytes", "direction", "received");
        for (DropReason reason : DropReason.values()) {
            droppedMessages.put(reason, createCounter(registry, "payoutdb.transport.dropped.messages", reason));
        }
        for (CloseReason reason : CloseReason.values()) {
            closedConnections.put(reason, createCounter(registry, "payoutdb.transport.closed.connections", reason));
        }
    }

    private static Counter createCounter(MeterRegistry registry, String name, Enum<?> reason) {
        return registry.counter(name, "reason", reason.name().toLowerCase(Locale.ROOT));
    }

    void recordSentMessage() {
        sentMessages.increment();
    }

    void recordReceivedMessage() {
        receivedMessages.increment();
    }

    void recordSentBytes(int byteCount) {
        sentBytes.increment(byteCount);
    }

    void recordReceivedBytes(int byteCount) {
        receivedBytes.increment(byteCount);
    }

    void recordDrop(DropReason reason) {
        requireNonNull(droppedMessages.get(reason)).increment();
    }

    void recordClose(CloseReason reason) {
        requireNonNull(closedConnections.get(reason)).increment();
    }
}
