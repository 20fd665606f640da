package dev.payoutdb.simulation.faults;

import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.SimulatedNetwork;
import dev.payoutdb.simulation.runtime.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Ends each fault after a random duration. */
final class FaultClock {
    private static final long MIN_DURATION_MS = 20;
    private static final long MAX_DURATION_MS = 9_000;
    private static final long MIN_LONG_DURATION_MS = 1_500;

    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final List<Cancellable> pendingUndos = new ArrayList<>();

    FaultClock(SimulatedCluster cluster, SeededRandom random) {
        this.cluster = cluster;
        this.random = random;
    }

    /** Half of the faults outlast the failure timeout. */
    void undoLater(Runnable undo) {
        long minimumMs = random.nextBoolean() ? MIN_DURATION_MS : MIN_LONG_DURATION_MS;
        pendingUndos.add(
                cluster.getWorld().scheduler().schedule(random.drawLogUniform(minimumMs, MAX_DURATION_MS), undo));
    }

    /** Passes true to {@code setter} now, and false later. */
    void switchOn(String faultName, Object subject, Consumer<Boolean> setter) {
        Trace trace = cluster.getWorld().trace();
        trace.recordEvent("fault." + faultName, subject);
        setter.accept(true);
        undoLater(() -> {
            trace.write(Trace.Level.EVENTS, "*** end of", faultName, subject);
            setter.accept(false);
        });
    }

    /** Drops the matching packets, or delivers them all when the fault ends, as TCP does. */
    void blockPackets(String faultName, Object subject, Predicate<Packet> predicate) {
        SimulatedNetwork network = cluster.getNetwork();
        boolean holds = random.drawChance(0.3);
        PacketFilter filter = holds ? network.holdPackets(predicate) : network.dropPackets(predicate);
        switchOn(faultName, subject + (holds ? " (held)" : ""), active -> {
            if (!active) {
                filter.remove();
            }
        });
    }

    /** Leaves the present faults in place. */
    void cancelUndos() {
        pendingUndos.forEach(Cancellable::cancel);
        pendingUndos.clear();
    }
}
