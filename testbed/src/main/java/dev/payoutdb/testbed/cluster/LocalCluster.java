package dev.payoutdb.testbed.cluster;

import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.NetworkFaults.ReplicationLimit;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.nio.file.Path;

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

    /** Creates or resumes a cluster, and returns when every shard serves from east with its witnesses readmitted. */
    public static LocalCluster up(ClusterOptions options) {
        throw new UnsupportedOperationException();
    }

    /** Returns a handle to the cluster in {@code directory}. Closing that handle does not stop the cluster. */
    public static LocalCluster attach(Path directory) {
        throw new UnsupportedOperationException();
    }

    public Path getDirectory() {
        throw new UnsupportedOperationException();
    }

    /** Reads the current cluster.json. */
    public ClusterFile getClusterFile() {
        throw new UnsupportedOperationException();
    }

    /** Returns whether the process exists, paused or not. */
    public boolean isRunning(String name) {
        throw new UnsupportedOperationException();
    }

    /** Sends SIGKILL. Peers see their connections close. */
    public void kill(String... targets) {
        throw new UnsupportedOperationException();
    }

    /** Sends SIGKILL. {@link Death#SILENT} hides it from the peers, as a power loss does. */
    public void kill(Death death, String... targets) {
        throw new UnsupportedOperationException();
    }

    /** Kills the processes and deletes their disks. */
    public void destroy(String... targets) {
        throw new UnsupportedOperationException();
    }

    public void destroy(Death death, String... targets) {
        throw new UnsupportedOperationException();
    }

    /** Sends SIGTERM and waits for the exit. */
    public void terminate(String... targets) {
        throw new UnsupportedOperationException();
    }

    /** Sends SIGSTOP. */
    public void pause(String... targets) {
        throw new UnsupportedOperationException();
    }

    /** Sends SIGCONT. */
    public void resume(String... targets) {
        throw new UnsupportedOperationException();
    }

    /** Starts those of the processes that are not running, and waits until they listen. */
    public void start(String... targets) {
        throw new UnsupportedOperationException();
    }

    /** Silently blocks the traffic between two targets, in addition to earlier partitions. */
    public void partition(String first, String second) {
        throw new UnsupportedOperationException();
    }

    /** Silently blocks what {@code source} sends to {@code destination}. */
    public void partitionOneWay(String source, String destination) {
        throw new UnsupportedOperationException();
    }

    /** Ends every partition. Replication limits stay. */
    public void heal() {
        throw new UnsupportedOperationException();
    }

    public void stallReplication(ReplicationScope scope) {
        throw new UnsupportedOperationException();
    }

    public void limitReplication(ReplicationScope scope, ReplicationLimit limit) {
        throw new UnsupportedOperationException();
    }

    /** Removes the stall, the delay and the bandwidth limit. */
    public void resumeReplication(ReplicationScope scope) {
        throw new UnsupportedOperationException();
    }

    /** Waits until every shard has a primary that accepts writes, in any site, with all witnesses readmitted. */
    public void awaitReady() {
        throw new UnsupportedOperationException();
    }

    /** Stops every process in good order. The data stays. */
    public void down() {
        throw new UnsupportedOperationException();
    }

    /** Stops the cluster if this handle started it and it is not detached. */
    @Override
    public void close() {
        throw new UnsupportedOperationException();
    }
}
