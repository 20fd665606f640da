package dev.payoutdb.server.witness;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.History;
import dev.payoutdb.core.runtime.Network;
import java.util.function.IntFunction;

/** A witness's network, which adds each shard's history to the messages that it sends. */
final class WitnessNetwork implements Network {
    private final Network network;
    private final IntFunction<History> historyByShard;

    WitnessNetwork(Network network, IntFunction<History> historyByShard) {
        this.network = network;
        this.historyByShard = historyByShard;
    }

    @Override
    public void send(String peer, Envelope envelope) {
        network.send(
                peer,
                envelope.toBuilder()
                        .setHistory(historyByShard.apply(envelope.getShard()))
                        .build());
    }

    @Override
    public void keepConnected(String peer) {
        network.keepConnected(peer);
    }

    @Override
    public void setReceiver(Receiver receiver) {
        network.setReceiver(receiver);
    }
}
