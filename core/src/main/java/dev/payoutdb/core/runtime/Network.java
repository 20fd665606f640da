package dev.payoutdb.core.runtime;

import dev.payoutdb.core.proto.Envelope;
import java.util.function.Consumer;

/**
 * Authenticated, unreliable messaging between named processes. All methods are called on the owner's event loop.
 *
 * <p>A peer name is a process name from the topology. A process with several event loops, such as a router, has one
 * network for each, whose peer name is {@code process#index}. Such a peer is reachable only over connections that it
 * opened.
 */
public interface Network {
    /** The largest serialized envelope. */
    int MAX_MESSAGE_BYTES = 32 << 20;

    /** Returns {@code peer} without its loop index. */
    static String getProcessName(String peer) {
        int separatorIndex = peer.indexOf('#');
        return separatorIndex < 0 ? peer : peer.substring(0, separatorIndex);
    }

    /** Queues {@code envelope} without blocking. It is dropped if the peer is unreachable or its queue is full. */
    void send(String peer, Envelope envelope);

    /** Keeps connections to {@code peer} open from now on, so that a later message waits for no handshake. */
    void keepConnected(String peer);

    /** Returns whether a request to {@code peer} would now leave without waiting for a connection. */
    default boolean isConnected(String peer) {
        return true;
    }

    void setReceiver(Receiver receiver);

    /**
     * Gives {@code listener} each peer whose process has evidently exited: its connection was closed, and a new one was
     * refused, or closed before any reply. A firewall that rejects connections looks the same.
     */
    default void setExitListener(Consumer<String> listener) {}

    /** Returns whether a peer has reached this process at the address that the peer has for its name. */
    default boolean isReachableByName() {
        return true;
    }

    /** Returns whether two processes have one host in their addresses. Loopback addresses do not count. */
    default boolean areOnSameHost(String firstProcess, String secondProcess) {
        return false;
    }

    /** Handles the messages that the sender's identity is authorized to send. */
    @FunctionalInterface
    interface Receiver {
        void receive(String peer, Envelope envelope);
    }
}
