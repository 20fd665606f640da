package dev.payoutdb.testbed.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import dev.payoutdb.testbed.cluster.OsProcess.Signal;
import dev.payoutdb.testbed.proxy.NetworkFaults;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Starts a whole cluster, and stops it in order. */
final class ClusterLifecycle {
    private static final int MAX_PORT = 65_535;

    /** Hundreds of JVMs that start at once time out each other's handshakes. See journal/local-cluster.md. */
    private static final int START_BATCH_SIZE = 32;

    /** Routers are last, because each of their loops dials every node until it answers. */
    private static final List<String> START_ORDER = List.of(
            ClusterProcess.PROXY,
            ClusterProcess.PROVIDER,
            ClusterProcess.COORDINATOR,
            ClusterProcess.WITNESS,
            ClusterProcess.GATEWAY,
            ClusterProcess.NODE,
            ClusterProcess.ROUTER);

    /** Routers stop taking payouts first. Gateways then drain, which needs the nodes, the witnesses and the provider. */
    private static final List<List<String>> STOP_ORDER = List.of(
            List.of(ClusterProcess.ROUTER),
            List.of(ClusterProcess.GATEWAY),
            List.of(ClusterProcess.NODE),
            List.of(ClusterProcess.WITNESS, ClusterProcess.COORDINATOR, ClusterProcess.PROVIDER, ClusterProcess.PROXY));

    private final ClusterDirectory directory;
    private final ProcessSupervisor supervisor;
    private final NetworkController network;
    private @Nullable PortRange reservedPorts;
    private @Nullable ClusterWatchdog watchdog;

    ClusterLifecycle(ClusterDirectory directory, ProcessSupervisor supervisor, NetworkController network) {
        this.directory = directory;
        this.supervisor = supervisor;
        this.network = network;
    }

    /** Starts the cluster. After a failure, none of its processes is left. */
    void start(ClusterOptions options) {
        try {
            // Under the lock, so that a concurrent start of the same directory finds the processes and is refused.
            directory.callLocked(() -> startProcesses(options));
            options.progressListener.accept("Waiting until every shard serves from east");
            new ClusterReadiness(directory.readClusterFile(), true).awaitReady(options.progressListener);
        } catch (RuntimeException exception) {
            if (watchdog != null) {
                supervisor.abort();
            }
            releaseOwnership();
            throw exception;
        }
        if (options.detached) {
            releaseOwnership();
        }
    }

    boolean isOwner() {
        return watchdog != null;
    }

    void stop() {
        ClusterFile file = directory.readClusterFile();
        supervisor.sendSignal(Signal.CONT, file.getProcessNames(_ -> true));
        network.updateFaults(faults -> new NetworkFaults(List.of(), Map.of(), faults.deadProcesses(), List.of()));
        for (List<String> kinds : STOP_ORDER) {
            supervisor.terminate(file.getProcessNames(process -> kinds.contains(process.kind())));
        }
        network.updateFaults(_ -> NetworkFaults.NONE);
        releaseOwnership();
    }

    private ClusterFile startProcesses(ClusterOptions options) {
        if (directory.hasClusterFile()) {
            stopLeftoverProcesses();
        }
        ClusterSpec spec = choosePorts(readSpec(options));
        try {
            new ClusterInstaller(directory, spec).install();
            watchdog = new ClusterWatchdog(directory, supervisor, options.temporary);
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot set up the cluster in " + directory.getRoot(), exception);
        }
        List<String> names = directory.readClusterFile().processes().stream()
                .sorted(Comparator.comparingInt(process -> START_ORDER.indexOf(process.kind())))
                .map(ClusterProcess::name)
                .toList();
        int launchedCount = 0;
        for (List<String> batch : Lists.partition(names, START_BATCH_SIZE)) {
            options.progressListener.accept("Starting processes %d to %d of %d"
                    .formatted(launchedCount + 1, launchedCount + batch.size(), names.size()));
            launchedCount += batch.size();
            supervisor.launch(batch);
            supervisor.awaitHealthy(batch);
        }
        return directory.readClusterFile();
    }

    /** The proxy and the provider outlive the loss of every site. If anything else runs, the cluster is up. */
    private void stopLeftoverProcesses() {
        ClusterFile file = directory.readClusterFile();
        List<String> running = file.getProcessNames(ClusterProcess::isRunning);
        if (running.stream().anyMatch(name -> file.getProcess(name).site() != null)) {
            throw new ClusterException(
                    "The cluster in %s is already up, with %d processes. Stop it with: payoutdb cluster down --dir %s"
                            .formatted(directory.getRoot(), running.size(), directory.getRoot()));
        }
        supervisor.terminate(running);
    }

    private ClusterSpec readSpec(ClusterOptions options) {
        Optional<ClusterSpec> stored = directory.findSpec();
        if (stored.isPresent() && !stored.get().formatPending()) {
            return stored.get().applyOptions(options);
        }
        if (stored.isEmpty() && Files.exists(directory.getDataRoot())) {
            throw new ClusterException("%s exists, but does not belong to a local cluster. Use another directory."
                    .formatted(directory.getDataRoot()));
        }
        return ClusterSpec.create(options);
    }

    private ClusterSpec choosePorts(ClusterSpec spec) {
        int portCount = ClusterLayout.countPorts(spec);
        if (spec.basePort() == ClusterSpec.NO_PORT) {
            reservedPorts = PortRange.reserve(portCount);
            return spec.withBasePort(reservedPorts.getBasePort());
        }
        int maxBasePort = MAX_PORT - portCount + 1;
        checkArgument(
                spec.basePort() >= 1 && spec.basePort() <= maxBasePort,
                "basePort must be 1 to %s, because the cluster needs %s ports, but was %s",
                maxBasePort,
                portCount,
                spec.basePort());
        PortRange.findBusyPort(spec.basePort(), portCount).ifPresent(port -> {
            throw new ClusterException(
                    "Port %d is in use, and the cluster needs ports %d to %d. Choose others with --base-port."
                            .formatted(port, spec.basePort(), spec.basePort() + portCount - 1));
        });
        return spec;
    }

    private void releaseOwnership() {
        if (watchdog != null) {
            watchdog.cancel();
            watchdog = null;
        }
        if (reservedPorts != null) {
            reservedPorts.close();
            reservedPorts = null;
        }
    }
}
