package dev.payoutdb.core.runtime;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.core.version.ClusterVersion;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Everything outside a state machine except its disk. Production and the simulation inject different implementations.
 *
 * @param topologySource returns the current topology, whose addresses and sites can change while the process runs
 */
public record Environment(
        String processName,
        EventLoop loop,
        Network network,
        RandomGenerator random,
        Supplier<Topology> topologySource,
        MeterRegistry metrics,
        Conditions conditions,
        ClusterVersion clusterVersion) {

    /** Creates the environment of a state machine that shares its conditions and its cluster version with nothing else. */
    public Environment(
            String processName,
            EventLoop loop,
            Network network,
            RandomGenerator random,
            Supplier<Topology> topologySource,
            MeterRegistry metrics) {
        this(
                processName,
                loop,
                network,
                random,
                topologySource,
                metrics,
                new Conditions(),
                ClusterVersion.createInMemory());
    }

    /** Returns this environment with {@code replacement} as its network. */
    public Environment withNetwork(Network replacement) {
        return new Environment(
                processName, loop, replacement, random, topologySource, metrics, conditions, clusterVersion);
    }

    public Topology getTopology() {
        return topologySource.get();
    }

    public long getSetting(Setting setting) {
        return getTopology().getSetting(setting);
    }

    /** Returns a random, positive identifier for an incarnation, a candidacy or the start of a request ID sequence. */
    public long createRandomId() {
        return random.nextLong(1, 1L << 62);
    }
}
