package dev.payoutdb.simulation.faults;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.SeededRandom;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** A uniform sample of the packets sent so far, of equal size for each kind, so that rare kinds are in it. */
final class PacketSample {
    private static final int PACKETS_PER_KIND = 12;

    private final SeededRandom random;
    private final Map<MessageCase, Reservoir> reservoirs = new EnumMap<>(MessageCase.class);

    private static final class Reservoir {
        private final List<Packet> packets = new ArrayList<>();
        private int offeredCount;
    }

    PacketSample(SeededRandom random) {
        this.random = random;
    }

    void offer(Packet packet) {
        Reservoir reservoir = reservoirs.computeIfAbsent(packet.getKind(), _ -> new Reservoir());
        int index = random.nextInt(++reservoir.offeredCount);
        if (reservoir.packets.size() < PACKETS_PER_KIND) {
            reservoir.packets.add(packet);
        } else if (index < PACKETS_PER_KIND) {
            reservoir.packets.set(index, packet);
        }
    }

    void clear() {
        reservoirs.clear();
    }

    List<Packet> getPackets() {
        return reservoirs.values().stream()
                .flatMap(reservoir -> reservoir.packets.stream())
                .toList();
    }
}
