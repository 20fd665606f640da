package dev.payoutdb.testbed.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.server.security.CredentialFile;
import dev.payoutdb.server.security.ProcessSecrets;
import dev.payoutdb.server.security.Role;
import dev.payoutdb.testbed.cluster.OsProcess.Signal;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.NetworkFaults.Partition;
import dev.payoutdb.testbed.proxy.NetworkFaults.ReplicationLimit;
import dev.payoutdb.testbed.proxy.NetworkFaults.SlowLink;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A whole deployment on this machine: real processes in three simulated sites, behind the fault proxy.
 *
 * <p>The state is in the cluster's directory, so any number of threads and JVMs can control one cluster. A {@code
 * target} is a process name or a site, which stands for all its processes. A fault has taken effect when its method
 * returns. Failures are {@link ClusterException}s, and unknown names {@link IllegalArgumentException}s.
 */
public final class LocalCluster implements AutoCloseable {
    public static final String EAST = "east";
    public static final String WEST = "west";
    public static final String CENTRAL = "central";

    private final ClusterDirectory directory;
    private final ProcessSupervisor supervisor;
    private final NetworkController network;
    private final ClusterLifecycle lifecycle;

    private LocalCluster(ClusterDirectory directory) {
        this.directory = directory;
        supervisor = new ProcessSupervisor(directory);
        network = new NetworkController(directory);
        lifecycle = new ClusterLifecycle(directory, supervisor, network);
    }

    /** Creates or resumes a cluster, and returns when every shard serves from east with its witnesses readmitted. */
    public static LocalCluster up(ClusterOptions options) {
        LocalCluster cluster = new LocalCluster(ClusterDirectory.create(options.directory));
        cluster.lifecycle.start(options);
        return cluster;
    }

    /** Returns a handle to the cluster in {@code directory}. Closing that handle does not stop the cluster. */
    public static LocalCluster attach(Path directory) {
        ClusterDirectory clusterDirectory = new ClusterDirectory(directory);
        clusterDirectory.checkClusterExists();
        return new LocalCluster(clusterDirectory);
    }

    /** Index 0 is the first primary and 1 the first standby, in west. 2 and 3 are in east, and 4 is in west. */
    public static String getNodeName(int shard, int index) {
        return "node-" + shard + "-" + index;
    }

    public Path getDirectory() {
        return directory.getRoot();
    }

    /** Reads the current cluster.json. */
    public ClusterFile getClusterFile() {
        return directory.readClusterFile();
    }

    /** Returns a client of the router in {@code site}, with the operator's credential. */
    public ClusterApi createOperatorApi(String site) {
        ClusterFile file = getClusterFile();
        return new ClusterApi(file.getApiUrl(site), file.operatorToken());
    }

    /** Adds a credential, and returns its token once every router accepts it. */
    public String addCredential(String name, Role role, List<String> employers) throws IOException {
        ClusterFile file = getClusterFile();
        List<CredentialFile> credentialFiles = file.processes().stream()
                .filter(process -> process.kind().equals("router"))
                .map(router ->
                        new CredentialFile(ProcessSecrets.locate(getDirectory().resolve("secrets"), router.name())
                                .getCredentialFile()))
                .toList();
        String token = CredentialFile.addToAll(credentialFiles, name, role, employers);
        file.apiUrls()
                .values()
                .forEach(url -> Polling.waitUntil(
                        "the new credential at " + url,
                        Duration.ofSeconds(30),
                        Duration.ofMillis(100),
                        () -> new ClusterApi(url, token).get("/v1/credential").status() == 200));
        return token;
    }

    public Rail getRail() {
        return directory.readSpec().rail();
    }

    public ClusterApi createProviderApi() {
        ClusterFile file = getClusterFile();
        return new ClusterApi(file.providerUrl(), file.providerToken());
    }

    /** Returns whether the process exists, paused or not. */
    public boolean isRunning(String name) {
        return getClusterFile().getProcess(name).isRunning();
    }

    /** Sends SIGKILL. Peers see their connections close. */
    public void kill(String... targets) {
        kill(Death.RESET, targets);
    }

    /** Sends SIGKILL. {@link Death#SILENT} hides it from the peers, as a power loss does. */
    public void kill(Death death, String... targets) {
        List<String> names = resolveTargets(targets);
        // The proxy goes first. Otherwise it would forward the resets, and the bytes that it holds.
        network.updateFaults(faults -> faults.markDead(names, death));
        supervisor.kill(names);
    }

    /** Kills the processes and deletes their disks. */
    public void destroy(String... targets) {
        destroy(Death.RESET, targets);
    }

    public void destroy(Death death, String... targets) {
        kill(death, targets);
        resolveTargets(targets).forEach(name -> ClusterDirectory.deleteRecursively(directory.getDataDirectory(name)));
    }

    /** Sends SIGTERM and waits for the exit. */
    public void terminate(String... targets) {
        supervisor.terminate(resolveTargets(targets));
    }

    /** Sends SIGSTOP. */
    public void pause(String... targets) {
        List<String> names = resolveTargets(targets);
        checkArgument(
                names.stream().anyMatch(this::isRunning), "Cannot pause %s: not running", String.join(", ", targets));
        supervisor.sendSignal(Signal.STOP, names);
    }

    /** Sends SIGCONT. */
    public void resume(String... targets) {
        supervisor.sendSignal(Signal.CONT, resolveTargets(targets));
    }

    /** Starts those of the processes that are not running, the proxy included, and waits until they listen. */
    public void start(String... targets) {

        List<String> names = resolveTargets(targets).stream()
                .filter(name -> !isRunning(name))
                .toList();
        supervisor.launch(List.of(ClusterProcess.PROXY));
        supervisor.awaitHealthy(List.of(ClusterProcess.PROXY));
        network.updateFaults(faults -> faults.markAlive(names));
        supervisor.launch(names);
        supervisor.awaitHealthy(names);
    }

    /** From their next start, the processes prefer the classes in {@code classDirectory} to this build's. Null ends that. */
    public void installPatch(@Nullable Path classDirectory, String... targets) throws IOException {
        for (String name : resolveTargets(targets)) {
            Files.deleteIfExists(directory.getPatchLink(name));
            if (classDirectory != null) {
                Files.createSymbolicLink(directory.getPatchLink(name), classDirectory.toAbsolutePath());
            }
        }
    }

    /** Silently blocks the traffic between two targets, in addition to earlier partitions. */
    public void partition(String first, String second) {
        addPartitions(List.of(new Partition(first, second), new Partition(second, first)));
    }

    /** Silently blocks what {@code source} sends to {@code destination}. */
    public void partitionOneWay(String source, String destination) {
        addPartitions(List.of(new Partition(source, destination)));
    }

    /** Adds delay and loss to one direction of a link. */
    public void slowLink(SlowLink link) {
        checkUp();
        checkProxied(link.source());
        if (link.destination() != null) {
            checkProxied(link.destination());
        }
        network.updateFaults(faults -> faults.withSlowLink(link));
    }

    /** Adds {@code delayMs} to each fsync until the process ends. 0 ends the fault. */
    public void setFsyncDelay(long delayMs, String... targets) {
        checkArgument(delayMs >= 0, "delayMs must be >= 0, was %s", delayMs);
        forEachRunning(
                targets, (_, process) -> FsyncDelayAgent.setDelay(process, delayMs, directory.getAgentJarFile()));
    }

    /** Lets each process run for {@code cpuPercent} of the time until it ends. 100 ends the fault. */
    public void limitCpu(int cpuPercent, String... targets) {
        checkArgument(cpuPercent >= 1 && cpuPercent <= 100, "cpuPercent must be from 1 to 100, was %s", cpuPercent);
        CpuThrottle throttle = new CpuThrottle(directory);
        forEachRunning(targets, (name, process) -> {
            if (cpuPercent == 100) {
                throttle.stop(name);
            } else {
                throttle.start(name, process, cpuPercent);
            }
        });
    }

    private void forEachRunning(String[] targets, BiConsumer<String, OsProcess> action) {
        List<ClusterProcess> running = resolveTargets(targets).stream()
                .map(getClusterFile()::getProcess)
                .filter(ClusterProcess::isRunning)
                .toList();
        checkArgument(!running.isEmpty(), "Cannot change the speed of %s: not running", String.join(", ", targets));
        running.forEach(
                process -> action.accept(process.name(), process.findOsProcess().orElseThrow()));
    }

    /** Ends every partition and slow link. Replication limits stay. */
    public void heal() {
        checkUp();
        network.updateFaults(faults -> faults.removePartitions().removeSlowLinks());
    }

    public void stallReplication(ReplicationScope scope) {
        limitReplication(scope, ReplicationLimit.STALLED);
    }

    public void limitReplication(ReplicationScope scope, ReplicationLimit limit) {
        checkUp();
        List<String> followers = getClusterFile()
                .getProcessNames(process -> process.kind().equals(ClusterProcess.NODE)
                        && (scope.shard() == null || scope.shard().equals(process.shard()))
                        && (scope.follower() == null || scope.follower().equals(process.name())));
        checkArgument(
                !followers.isEmpty(),
                "No node matches shard=%s and node=%s",
                Objects.toString(scope.shard(), "any"),
                Objects.toString(scope.follower(), "any"));
        network.updateFaults(faults -> faults.withReplicationLimit(followers, limit));
    }

    /** Removes the stall, the delay and the bandwidth limit. */
    public void resumeReplication(ReplicationScope scope) {
        limitReplication(scope, ReplicationLimit.NONE);
    }

    /** Waits until every shard has a primary that accepts writes, in any site, which every running node follows, and which has readmitted every running witness. */
    public void awaitReady() {
        new ClusterReadiness(getClusterFile(), false).awaitReady(_ -> {});
    }

    /** Switches each primary over to its shard's first node, and waits as {@link #up} does. All processes must run. */
    public void failBack() {
        new ClusterReadiness(getClusterFile(), true).awaitReady(_ -> {});
    }

    /** Stops every process gracefully. The data stays. */
    public void down() {
        lifecycle.stop();
    }

    /** Stops the cluster if this handle started it and it is not detached. */
    @Override
    public void close() {
        if (lifecycle.isOwner()) {
            down();
        }
    }

    /** Adds all of {@code partitions} at one instant. */
    public void addPartitions(List<Partition> partitions) {
        checkUp();
        for (Partition partition : partitions) {
            checkProxied(partition.source(), partition.destination());
            checkArgument(
                    !partition.source().equals(partition.destination()),
                    "Cannot partition %s from itself",
                    partition.source());
        }
        network.updateFaults(faults -> faults.addPartitions(partitions));
    }

    private void checkProxied(String... targets) {
        ClusterFile file = getClusterFile();
        for (String name : resolveTargets(targets)) {
            checkArgument(
                    file.getProcess(name).site() != null,
                    "Cannot partition %s, whose traffic does not pass the proxy",
                    name);
        }
    }

    /** Returns the names of the processes of {@code targets}. */
    public List<String> resolveTargets(String... targets) {
        ClusterFile file = getClusterFile();
        Set<String> names = new LinkedHashSet<>();
        for (String target : targets) {

            List<String> siteProcesses = file.getProcessNames(process -> target.equals(process.site()));
            names.addAll(
                    siteProcesses.isEmpty() ? List.of(file.getProcess(target).name()) : siteProcesses);
        }
        return List.copyOf(names);
    }

    private void checkUp() {
        if (!isRunning(ClusterProcess.PROXY)) {
            throw new ClusterException(
                    "The cluster is not up. Start it with: payoutdb cluster up --dir " + directory.getRoot());
        }
    }
}
