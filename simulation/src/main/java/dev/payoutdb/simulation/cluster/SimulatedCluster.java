package dev.payoutdb.simulation.cluster;

import static dev.payoutdb.simulation.runtime.Violation.verify;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.simulation.external.SimulatedBank;
import dev.payoutdb.simulation.external.SimulatedEnsemble;
import dev.payoutdb.simulation.history.CommittedRecord;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.history.LogModel;
import dev.payoutdb.simulation.history.ProtocolMonitor;
import dev.payoutdb.simulation.runtime.NetworkNoise;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.Scheduler;
import dev.payoutdb.simulation.runtime.SimulatedNetwork;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.runtime.Trace;
import dev.payoutdb.simulation.runtime.Violation;
import dev.payoutdb.simulation.runtime.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All processes of a formatted cluster, with their network, their bank and the monitor that checks them. */
public final class SimulatedCluster {
    private static final long POLL_INTERVAL_MS = 5;
    /** Far more than any healthy cluster needs, so that a message storm or a busy loop fails quickly. */
    private static final long MAX_EVENTS_PER_MS = 50_000;

    private static final long MAX_EVENT_COUNT = 20_000_000;

    private final World world;
    private final ClusterConfig config;
    private final SimulatedNetwork network;
    private final SimulatedBank bank;
    private final SimulatedEnsemble ensemble;
    private final ProtocolMonitor monitor;
    private final GrantMonitor grantMonitor;
    private final Map<String, Machine> machines = new LinkedHashMap<>();
    private final Map<String, String> providerByKey = new HashMap<>();
    private final List<String> replacements = new ArrayList<>();
    private Topology topology;

    public SimulatedCluster(World world, ClusterConfig config) {
        this.world = world;
        this.config = config;
        world.trace().write(Trace.Level.EVENTS, "***", config);
        topology = config.createTopology();
        network = new SimulatedNetwork(world.split());
        bank = config.createBank(world.split());
        ensemble = new SimulatedEnsemble(
                world.split(),
                network,
                topology.getProcesses(ProcessKind.COORDINATOR).stream()
                        .map(ProcessSpec::name)
                        .toList());
        monitor = new ProtocolMonitor(world, topology);
        grantMonitor = new GrantMonitor(this);
        new SwitchoverMonitor(this).start();
        network.addSendObserver(monitor::checkPacket);
        bank.addSendObserver(monitor::checkSend);
        for (ProcessKind kind : ProcessKind.values()) {
            for (ProcessSpec spec : topology.getProcesses(kind)) {
                network.addHost(spec.name(), Site.parse(spec.site()));
                machines.put(
                        spec.name(), new Machine(this, world.split(), spec, spec.name(), config.getMaxBlockingNanos()));
            }
        }
    }

    /** Returns the configuration with which the cluster was formatted. */
    public ClusterConfig getConfig() {
        return config;
    }

    public World getWorld() {
        return world;
    }

    public Topology getTopology() {
        return topology;
    }

    /** Gives every process the settings of {@code config}, as a changed topology file does. */
    public void reloadTopology(ClusterConfig config) {
        topology = config.createTopology();
    }

    /**
     * Adds an empty, stopped machine that replaces the witness {@code replaced}, under a new name if {@code isRenamed}, and
     * else at a new address. The replaced machine keeps running. It keeps its topology file, as do {@code staleMachines}.
     */
    public Machine replaceWitness(Machine replaced, boolean isRenamed, List<Machine> staleMachines) {
        ProcessSpec old = replaced.getSpec();
        ProcessSpec spec = new ProcessSpec(old.name() + "-2", old.kind(), old.site(), old.shard(), old.witnessGroup());
        String processName = isRenamed ? spec.name() : old.name();
        List<Machine> unchanged =
                Stream.concat(staleMachines.stream(), Stream.of(replaced)).toList();
        unchanged.forEach(machine -> machine.setTopology(machine.getTopology()));
        topology = TopologyEdits.renameProcess(topology, old.name(), processName);
        network.addHost(spec.name(), replaced.getSite(), processName);
        monitor.addProcess(spec);
        Machine replacement = new Machine(this, world.split(), spec, processName, config.getMaxBlockingNanos());
        replacement.destroy();
        replacements.forEach(earlier -> network.setAddress(spec.name(), earlier));
        replacements.add(spec.name());
        machines.put(spec.name(), replacement);
        getOtherMachines(unchanged).forEach(machine -> network.setAddress(machine.getName(), spec.name()));
        return replacement;
    }

    /** Gives {@code machine} the cluster's topology file, with the addresses of all replacements. */
    public void updateTopologyFile(Machine machine) {
        machine.setTopology(null);
        replacements.forEach(replacement -> network.setAddress(machine.getName(), replacement));
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public SimulatedBank getBank() {
        return bank;
    }

    /** Returns the provider that last got each key. */
    public Map<String, String> getProviderByKey() {
        return providerByKey;
    }

    public SimulatedEnsemble getEnsemble() {
        return ensemble;
    }

    public ProtocolMonitor getMonitor() {
        return monitor;
    }

    public GrantMonitor getGrantMonitor() {
        return grantMonitor;
    }

    public LogModel getModel(int shard) {
        return monitor.getHistory(shard).getModel();
    }

    public List<Integer> getShards() {
        return IntStream.range(0, topology.getShardCount()).boxed().toList();
    }

    public Machine getMachine(String name) {
        return requireNonNull(machines.get(name), name);
    }

    public List<Machine> getMachines() {
        return List.copyOf(machines.values());
    }

    public List<Machine> getMachines(ProcessKind kind) {
        return findMachines(machine -> machine.getSpec().kind() == kind);
    }

    public List<Machine> getMachines(Site site) {
        return findMachines(machine -> machine.getSite() == site);
    }

    public List<Machine> getNodes(int shard) {
        return findMachines(machine -> machine.getSpec().shard() == shard);
    }

    public List<Machine> findMachines(Predicate<Machine> predicate) {
        return machines.values().stream().filter(predicate).toList();
    }

    /** Returns the primary of the newest epoch with a committed start, or the first node before there is one. */
    public Machine getPrimary(int shard) {
        Map.Entry<Long, LedgerModel> newest = getModel(shard).getLedgers().lastEntry();
        return newest == null
                ? getNodes(shard).getFirst()
                : getMachine(newest.getValue().getStart().getPrimary());
    }

    /** Returns whether the gateway of {@code batch} has crashed or lost data since the named incarnation began to pull. */
    public boolean hasGatewayCrashed(@Nullable CommittedRecord batch) {
        if (batch == null) {
            return false;
        }
        OutboxBatch content = batch.content().getBatch();
        return getMachine(content.getGateway()).getLastUncleanStopNanos()
                >= monitor.getFirstPullNanos(content.getPull().getGatewayIncarnation());
    }

    /** Returns a predicate for the packets from any of {@code sources} to any of {@code destinations}. */
    public static Predicate<Packet> matchDirection(List<Machine> sources, List<Machine> destinations) {
        Set<String> sourceNames = sources.stream().map(Machine::getName).collect(Collectors.toSet());
        Set<String> destinationNames =
                destinations.stream().map(Machine::getName).collect(Collectors.toSet());
        return packet -> sourceNames.contains(packet.source()) && destinationNames.contains(packet.destination());
    }

    /** Returns a predicate for the packets between the two sides, in either direction. */
    public static Predicate<Packet> matchPartition(List<Machine> firstSide, List<Machine> secondSide) {
        return matchDirection(firstSide, secondSide).or(matchDirection(secondSide, firstSide));
    }

    public List<Machine> getOtherMachines(List<Machine> side) {
        return findMachines(machine -> !side.contains(machine));
    }

    /** Ends every fault of the network, the bank and the storage, and starts and resumes every process. */
    public void healAll() {
        world.trace().write(Trace.Level.EVENTS, "*** heal all");
        network.setNoise(NetworkNoise.NONE);
        network.removeAllFilters();
        bank.clearFaults();
        for (Machine machine : machines.values()) {
            machine.getStorageFaults().clear();
            machine.getLoop().pausePeriodically(0, 0);
            machine.getLoop().setDiskDelayMs(0);
            machine.getLoop().setDiskStuck(false);
            machine.replaceIfForeign();
            machine.verifyStore();
            machine.start();
        }
    }

    public void runFor(long durationMs) {
        Scheduler scheduler = world.scheduler();
        long deadlineNanos = scheduler.getNowNanos() + durationMs * Scheduler.NANOS_PER_MS;
        long eventLimit = Math.min(MAX_EVENT_COUNT, scheduler.getEventCount() + (durationMs + 1) * MAX_EVENTS_PER_MS);
        while (scheduler.runNextEvent(deadlineNanos)) {
            if (scheduler.getEventCount() > eventLimit) {
                throw new Violation("event-storm", "Reached eventCount=" + scheduler.getEventCount());
            }
        }
    }

    /** Runs until {@code condition} holds, and returns false if it does not within {@code timeoutMs}. */
    public boolean tryRunUntil(BooleanSupplier condition, long timeoutMs) {
        long deadlineMs = world.scheduler().getNowMs() + timeoutMs;
        while (!condition.getAsBoolean()) {
            if (world.scheduler().getNowMs() >= deadlineMs) {
                return false;
            }
            runFor(POLL_INTERVAL_MS);
        }
        return true;
    }

    public void runUntil(String description, long timeoutMs, BooleanSupplier condition) {
        verify(tryRunUntil(condition, timeoutMs), "no-progress", "Not within %s ms: %s", timeoutMs, description);
    }

    /** Starts an operation, and runs until it passes its result to the callback. */
    public <T> T awaitResult(long timeoutMs, Consumer<Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        runUntil("the router answers a request", timeoutMs, () -> !results.isEmpty());
        return results.getFirst();
    }
}
