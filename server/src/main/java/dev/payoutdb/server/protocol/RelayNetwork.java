package dev.payoutdb.server.protocol;

import dev.payoutdb.core.Relays;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Relay;
import dev.payoutdb.core.runtime.Network;

/**
 * The network of a router or a node, on which a peer can also be reached through a gateway. Such a peer is named by the
 * path {@code gateway>peer}, so a reply to the sender's name returns through the same gateway. The gateway keeps no state.
 * See journal/write-relays.md.
 */
public final class RelayNetwork implements Network {
    private static final char SEPARATOR = '>';

    private final Network network;

    public RelayNetwork(Network network) {
        this.network = network;
    }

    public static String createPath(String gateway, String peer) {
        return gateway + SEPARATOR + peer;
    }

    public static boolean isRelayed(String path) {
        return path.indexOf(SEPARATOR) >= 0;
    }

    /** Returns the peer at the end of {@code path}, which may be direct or relayed. */
    public static String getPeer(String path) {
        return path.substring(path.indexOf(SEPARATOR) + 1);
    }

    public static String getGateway(String relayedPath) {
        return relayedPath.substring(0, relayedPath.indexOf(SEPARATOR));
    }

    /** The gateway's part: passes {@code relay}, which came from {@code source}, on to its destination. */
    public static void forwardMessage(Network network, String source, Relay relay) {
        network.send(
                relay.getPeer(),
                wrapRelay(
                        Relays.parseContent(relay).getShard(), relay.toBuilder().setPeer(source)));
    }

    private static Envelope wrapRelay(int shard, Relay.Builder relay) {
        return Envelope.newBuilder().setShard(shard).setRelay(relay).build();
    }

    @Override
    public void send(String path, Envelope envelope) {
        if (isRelayed(path)) {
            network.send(
                    getGateway(path),
                    wrapRelay(
                            envelope.getShard(),
                            Relay.newBuilder().setPeer(getPeer(path)).setContent(envelope.toByteString())));
        } else {
            network.send(path, envelope);
        }
    }

    @Override
    public void setReceiver(Receiver receiver) {
        network.setReceiver((peer, envelope) -> {
            if (envelope.hasRelay()) {
                receiver.receive(
                        createPath(peer, envelope.getRelay().getPeer()), Relays.parseContent(envelope.getRelay()));
            } else {
                receiver.receive(peer, envelope);
            }
        });
    }

    @Override
    public void keepConnected(String peer) {
        network.keepConnected(peer);
    }

    @Override
    public boolean isReachableByName() {
        return network.isReachableByName();
    }
}
