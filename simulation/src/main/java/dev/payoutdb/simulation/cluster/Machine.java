package dev.payoutdb.simulation.cluster;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.ClusterRecords;
import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.core.version.ClusterVersion;
import dev.payoutdb.core.version.VersionRange;
import dev.payoutdb.server.coordinator.Coordinator;
import dev.payoutdb.server.gateway.Gateway;
import dev.payoutdb.server.node.Node;
import dev.payoutdb.server.node.replication.NodeLogRepair;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.witness.Witness;
import dev.payoutdb.simulation.external.SimulatedEnsemble;
import dev.payoutdb.simulation.history.KnownChunk;
import dev.payoutdb.simulation.history.PayoutChangeObserver;
import dev.payoutdb.simulation.runtime.PowerCut;
import dev.payoutdb.simulation.runtime.SimulatedDisk;
import dev.payoutdb.simulation.runtime.SimulatedEventLoop;
import dev.payoutdb.simulation.runtime.SimulatedKeyValueStore;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.runtime.StorageFaults;
import dev.payoutdb.simulation.runtime.Trace;
import dev.payoutdb.simulation.runtime.Violation;
import dev.payoutdb.simulation.runtime.World;
import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.kv.SalvagingKeyValueStore;
import dev.payoutdb.storage.log.JournalLogStore;
import dev.payoutdb.storage.log.LogStore;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One process and its storage, across restarts. An exception from the production code is a violation, unless an
 * injected storage fault explains it. In that case the process stops, and a supervisor restarts it.
 */
public final class Machine {
    private static final long MAX_SUPERVISOR_DELAY_MS = 2_000;

    private final SimulatedCluster cluster;
    private final World world;
    private final ProcessSpec spec;
    /** Differs from the machine's name if the machine has replaced another under that one's name. */
    private final String processName;

    private CompositeMeterRegistry metrics = new CompositeMeterRegistry();
    private Conditions conditions = new Conditions();
    private final long maxBlockingNanos;
    private final StorageFaults storageFaults = new StorageFaults();
    private SimulatedDisk disk;
    private SimulatedKeyValueStore store;
    private SimulatedEventLoop loop;
    private ClusterRecords clusterRecords = ClusterRecords.getDefaultInstance();
    private VersionRange installedBuild = VersionRange.SUPPORTED;
    private int initialVersion = VersionRange.SUPPORTED.newest();
    private ClusterVersion clusterVersion = ClusterVersion.createInMemory();
    private int storedFinalizedVersion;
    private @Nullable Topology ownTopology;
    private int diskGeneration;
    private String location;

    private boolean stopping;
    private boolean damagedWhileRunning;
    private boolean foreign;
    private long startNanos;
    private boolean restartPending;
    private Cancellable supervisorRestart = () -> {};
    private long lastUncleanStopNanos = -1;

    /** The running process stores its pulls in a damaged store, so its successor may lack them. */
    private boolean hasDamagedStore;

    private @Nullable Router router;
    private @Nullable Node node;
    private @Nullable Witness witness;
    private @Nullable JournalVerification journalVerification;
    private Consumer<Runnable> stopAction = Runnable::run;

    /** A copy of everything that a machine has made durable. */
    public record DiskImage(
            SimulatedDisk disk,
            SimulatedKeyValueStore store,
            SimulatedEnsemble.@Nullable State member,
            ClusterRecords clusterRecords,
            int finalizedVersion) {}

    Machine(SimulatedCluster cluster, World world, ProcessSpec spec, String processName, long maxBlockingNanos) {
        this.processName = processName;
        location = spec.name();
        this.cluster = cluster;
        this.world = world;
        this.spec = spec;
        this.maxBlockingNanos = maxBlockingNanos;
        disk = new SimulatedDisk(world.random(), storageFaults);
        store = new SimulatedKeyValueStore(world.random(), storageFaults);
        loop = new SimulatedEventLoop(world, spec.name(), maxBlockingNanos, this::handleFailure);
        if (spec.kind() == ProcessKind.WITNESS) {
            try (LogStore logStore = openJournal()) {
                Witness.format(cluster.getTopology(), processName, logStore, false);
            }
        }
        loop.terminate();
    }

    public ProcessSpec getSpec() {
        return spec;
    }

    /** Gives this machine a topology file of its own, or the cluster's if {@code topology} is null. */
    public void setTopology(@Nullable Topology topology) {
        ownTopology = topology;
    }

    /** Installs a build that supports {@code versions}. A running process keeps its own. */
    public void installBuild(VersionRange versions) {
        installedBuild = versions;
    }

    /** Makes a cluster that this machine creates start at {@code version}, as if an earlier release had created it. */
    public void setInitialVersion(int version) {
        initialVersion = version;
    }

    public int getInitialVersion() {
        return initialVersion;
    }

    /** Returns that of the running process, or of the last one. */
    public ClusterVersion getClusterVersion() {
        return clusterVersion;
    }

    /** Makes this machine a clone of {@code original}, with its disk, its host name and its configured addresses. */
    public void cloneMachine(Machine original) {
        restoreDisk(original.copyDisk());
        location = original.location;
    }

    Topology getTopology() {
        return ownTopology == null ? cluster.getTopology() : ownTopology;
    }

    public String getName() {
        return spec.name();
    }

    public Site getSite() {
        return Site.parse(spec.site());
    }

    public SimulatedEventLoop getLoop() {
        return loop;
    }

    public StorageFaults getStorageFaults() {
        return storageFaults;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public SimulatedKeyValueStore getStore() {
        return store;
    }

    public KnownChunk.DiskId getDiskId() {
        return new KnownChunk.DiskId(spec.name(), diskGeneration);
    }

    /** Returns the registry of the running process. It records nothing until a test adds another to it. */
    public CompositeMeterRegistry getMetrics() {
        return metrics;
    }

    /** A damaged row stops the process, as it does when the process answers a health query. */
    public List<Condition> listConditions() {
        try {
            return conditions.collect();
        } catch (DamagedStoreException error) {
            loop.runTask(() -> {
                throw error;
            });
            return List.of();
        }
    }

    public List<String> listConditionCodes() {
        return listConditions().stream().map(Condition::getCode).toList();
    }

    public Router getRouter() {
        return requireNonNull(router, "The machine has never run a router");
    }

    public Node getNode() {
        return requireNonNull(node, "The machine has never run a node");
    }

    public boolean isServingWitness() {
        return isRunning() && witness != null && witness.isServing();
    }

    public boolean isRunning() {
        return !loop.isTerminated();
    }

    public boolean isStopping() {
        return stopping && isRunning();
    }

    /** Returns whether the process is stopped, and no supervisor is about to restart it. */
    public boolean isShutDown() {
        return !isRunning() && !restartPending;
    }

    /** Returns when the process last crashed or lost data, or -1. */
    public long getLastUncleanStopNanos() {
        return lastUncleanStopNanos;
    }

    /** Starts the process unless it is running. */
    public void start() {
        if (isRunning()) {
            return;
        }
        if (storedFinalizedVersion > installedBuild.newest()) {
            world.trace().countPath("upgrade.directory-refused");
            restartPending = false;
            return;
        }
        world.trace().write(Trace.Level.EVENTS, "*** start", spec.name());
        supervisorRestart.cancel();
        stopping = false;
        damagedWhileRunning = false;
        startNanos = world.scheduler().getNowNanos();
        loop = new SimulatedEventLoop(world, spec.name(), maxBlockingNanos, this::handleFailure);
        loop.runTask(this::startProcess);
    }

    /** Kills the process. Its connections close, and its unsynced writes stay in the page cache. */
    public void crash() {
        if (isRunning()) {
            cluster.getNetwork().closeConnections(spec.name());
        }
        crashSilently();
    }

    /** As {@link #crash}, but peers notice only the silence. */
    public void crashSilently() {
        if (isRunning()) {
            world.trace().recordEvent("fault.crash", spec.name());
            lastUncleanStopNanos = world.scheduler().getNowNanos();
        }
        terminate();
    }

    public void cutPower() {
        crashSilently();
        world.trace().recordEvent("fault.power-cut", spec.name());
        disk.cutPower();
    }

    /** Stops the process as SIGTERM does, and then runs {@code onStopped}, unless it crashes first. */
    public void stopInOrder(Runnable onStopped) {
        if (!isRunning() || stopping) {
            return;
        }
        stopping = true;
        world.trace().recordEvent("fault.orderly-stop", spec.name());
        loop.runTask(() -> stopAction.accept(() -> {
            terminate();
            cluster.getNetwork().closeConnections(spec.name());
            world.scheduler().schedule(0, onStopped);
        }));
    }

    public DiskImage copyDisk() {
        return new DiskImage(
                disk.copyDurable(),
                store.copyDurable(),
                spec.kind() == ProcessKind.COORDINATOR ? cluster.getEnsemble().getState(spec.name()) : null,
                clusterRecords,
                storedFinalizedVersion);
    }

    /** Kills the process, and gives it the rolled-back disk {@code image}. */
    public void restoreDisk(DiskImage image) {
        world.trace().recordEvent("fault.old-disk", spec.name());
        replaceDisk(image);
    }

    /** Kills the process, and gives it an empty disk. */
    public void destroy() {
        world.trace().recordEvent("fault.empty-disk", spec.name());
        replaceDisk(new DiskImage(
                new SimulatedDisk(world.random(), storageFaults),
                new SimulatedKeyValueStore(world.random(), storageFaults),
                null,
                ClusterRecords.getDefaultInstance(),
                0));
    }

    /** Kills the process, and gives it the disk with which it would join a new cluster. */
    public void reformat() {
        restoreDisk(new Machine(cluster, world, spec, processName, maxBlockingNanos).copyDisk());
    }

    /** Kills the process, and damages one file of its journal. */
    public void corruptDisk() {
        world.trace().recordEvent("fault.corruption", spec.name());
        loseData();
        damageJournal(SimulatedDisk::corruptRandomFile);
    }

    /** Applies {@code damage} to the journal's files. A running process finds it when it reads or verifies them. */
    public void damageJournal(Consumer<SimulatedDisk> damage) {
        diskGeneration++;
        damagedWhileRunning = isRunning();
        damage.accept(disk);
    }

    /** Starts a verification pass over the journal of a running node or witness, after the present pass. */
    public void verifyJournal() {
        JournalVerification verification = journalVerification;
        if (isRunning() && verification != null) {
            verification.requestPass();
        }
    }

    /** Returns whether the process has no journal, or one that is verified and without damage. */
    public boolean isJournalIntact() {
        return journalVerification == null || journalVerification.isIntact();
    }

    /** Kills the process, and gives it the disk that a process of its name had in an earlier cluster. */
    public void installForeignDisk(DiskImage image) {
        world.trace().recordEvent("fault.foreign-disk", spec.name());
        replaceDisk(image);
        // A gateway goes on working, and ignores the foreign rows.
        setForeign(spec.kind() != ProcessKind.GATEWAY);
    }

    public boolean isForeign() {
        return foreign;
    }

    private void setForeign(boolean foreign) {
        this.foreign = foreign;
        cluster.getMonitor().setForeign(spec.name(), foreign);
    }

    /** Does what the runbook says for a foreign disk. */
    public void replaceIfForeign() {
        if (foreign) {
            destroy();
            start();
        }
    }

    /** Applies {@code damage} to the key-value store, while the process goes on running. */
    public void damageStore(Consumer<SimulatedKeyValueStore> damage) {
        world.trace().recordEvent("fault.damaged-store", spec.name());
        diskGeneration++;
        // A running gateway attests from memory, so damage excuses only the pulls of its predecessors.
        lastUncleanStopNanos = isRunning() ? startNanos : world.scheduler().getNowNanos();
        hasDamagedStore |= isRunning();
        damage.accept(store);
    }

    /** Kills the process, and empties its key-value store, as when that cannot be opened. The journal stays. */
    public void loseStore() {
        world.trace().recordEvent("fault.lost-store", spec.name());
        loseData();
        store = new SimulatedKeyValueStore(world.random(), storageFaults);
    }

    /** Runs a verification pass over the key-value store. */
    public void verifyStore() {
        store.verifyFiles();
        if (spec.kind() == ProcessKind.GATEWAY && store.hasDamage()) {
            loop.runTask(new SalvagingKeyValueStore(store)::salvage);
        }
    }

    private Node createNode(Environment environment, LogStore logStore) {
        try {
            return new Node(environment, logStore, store);
        } catch (DamagedStoreException _) {
            store = new SimulatedKeyValueStore(world.random(), storageFaults);
            return new Node(environment, logStore, store);
        }
    }

    private void replaceDisk(DiskImage image) {
        loseData();
        setForeign(false);
        disk = image.disk().copyDurable();
        store = image.store().copyDurable();
        storedFinalizedVersion = image.finalizedVersion();
        if (spec.kind() == ProcessKind.COORDINATOR) {
            clusterRecords = image.clusterRecords();
            cluster.getEnsemble().setState(spec.name(), image.member());
        }
    }

    private void loseData() {
        terminate();
        diskGeneration++;
        lastUncleanStopNanos = world.scheduler().getNowNanos();
    }

    private void terminate() {
        if (hasDamagedStore) {
            lastUncleanStopNanos = world.scheduler().getNowNanos();
            hasDamagedStore = false;
        }
        restartPending = false;
        supervisorRestart.cancel();
        loop.terminate();
        store.crash();
    }

    private void startProcess() {
        metrics = new CompositeMeterRegistry();
        conditions = new Conditions();
        clusterVersion = new ClusterVersion(
                installedBuild,
                initialVersion,
                storedFinalizedVersion,
                version -> storedFinalizedVersion = spec.kind() == ProcessKind.ROUTER ? 0 : version);
        Environment environment = new Environment(
                processName,
                loop,
                cluster.getNetwork().connect(spec.name(), loop, clusterVersion, this::exitForVersion),
                world.random().split(),
                this::getTopology,
                metrics,
                conditions,
                clusterVersion);
        switch (spec.kind()) {
            case NODE -> {
                LogStore logStore = openObservedJournal();
                node = createNode(environment, logStore);
                if (!foreign) {
                    node.getState()
                            .addListener(new PayoutChangeObserver(
                                    cluster.getMonitor().getHistory(spec.shard())));
                }
                stopAction = onStopped -> getNode().prepareStop(() -> {
                    getNode().stop();
                    logStore.close();
                    onStopped.run();
                });
                node.start();
            }
            case WITNESS -> {
                witness = new Witness(environment, openObservedJournal(), location);
                stopAction = witness::prepareStop;
                witness.start();
            }
            case GATEWAY -> {
                Gateway gateway = new Gateway(
                        environment,
                        new SimulatedProviders(
                                cluster,
                                environment::getTopology,
                                () -> cluster.getBank().connect(spec.name(), loop)),
                        new SalvagingKeyValueStore(store));
                stopAction = gateway::stop;
                gateway.start();
            }
            case ROUTER -> {
                router = new Router(environment);
                router.start();
            }
            case COORDINATOR ->
                new Coordinator(
                                environment,
                                cluster.getEnsemble().connect(spec.name(), loop),
                                clusterRecords,
                                records -> clusterRecords = records)
                        .start();
        }
    }

    private void exitForVersion() {
        world.trace().countPath("upgrade.process-refused");
        crash();
    }

    private LogStore openJournal() {
        long segmentBytes = cluster.getTopology().getSetting(Setting.LOG_SEGMENT_BYTES);
        return spec.kind() == ProcessKind.WITNESS
                ? JournalLogStore.openSparse(disk, loop, segmentBytes)
                : JournalLogStore.open(disk, loop, segmentBytes);
    }

    private LogStore openObservedJournal() {
        LogStore journal = openJournal();
        journalVerification = new JournalVerification(journal, loop, world.trace());
        verifyJournal();
        return foreign ? journal : cluster.getMonitor().observeLogStore(journal, getDiskId());
    }

    private void handleFailure(Throwable failure) {
        world.trace().write(Trace.Level.EVENTS, "*** stopped by itself", spec.name(), failure);
        lastUncleanStopNanos = world.scheduler().getNowNanos();
        if (failure instanceof PowerCut) {
            world.trace().countPath("fault.power-cut-inside-task");
            cutPower();
        } else if (failure instanceof DamagedStoreException) {
            world.trace().countPath("fault.damaged-row-read");
            terminate();
        } else if (storageFaults.consumeTriggered()) {
            world.trace().countPath("fault.storage-error");
            terminate();
        } else if (damagedWhileRunning && failure instanceof NodeLogRepair.RestartRequiredException) {
            world.trace().countPath("fault.restart-for-damaged-log");
            terminate();
        } else {
            throw new Violation("process-exception", spec.name() + " threw " + failure, failure);
        }
        restartPending = true;
        supervisorRestart = world.scheduler().schedule(world.random().nextLong(MAX_SUPERVISOR_DELAY_MS), this::start);
    }
}
