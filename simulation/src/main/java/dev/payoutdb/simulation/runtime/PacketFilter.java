package dev.payoutdb.simulation.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Drops or holds the packets that match a predicate when they are sent, until it is removed. */
public final class PacketFilter {
    private final SimulatedNetwork network;
    private final Predicate<Packet> predicate;
    private final boolean holdsPackets;
    private final List<Packet> heldPackets = new ArrayList<>();
    private int matchCount;

    PacketFilter(SimulatedNetwork network, Predicate<Packet> predicate, boolean holdsPackets) {
        this.network = network;
        this.predicate = predicate;
        this.holdsPackets = holdsPackets;
    }

    public int getMatchCount() {
        return matchCount;
    }

    /** Stops filtering, and returns the held packets without delivering them. */
    public List<Packet> removeAndTakePackets() {
        network.removeFilter(this);
        List<Packet> packets = List.copyOf(heldPackets);
        heldPackets.clear();
        return packets;
    }

    /** Stops filtering, and sends the held packets on. */
    public void remove() {
        removeAndTakePackets().forEach(network::route);
    }

    boolean matches(Packet packet) {
        return predicate.test(packet);
    }

    boolean intercept(Packet packet) {
        if (!matches(packet)) {
            return false;
        }
        matchCount++;
        if (holdsPackets) {
            heldPackets.add(packet);
        }
        return true;
    }
}
