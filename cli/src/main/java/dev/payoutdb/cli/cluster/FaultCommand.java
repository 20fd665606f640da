package dev.payoutdb.cli.cluster;

import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.NetworkFaults.ReplicationLimit;
import dev.payoutdb.testbed.proxy.NetworkFaults.SlowLink;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

@Command(name = "fault", description = "Injects or ends a fault. It has taken effect when the command returns.")
final class FaultCommand {
    @Spec
    private CommandSpec command;

    // Inherited, so that it may stand before or after the fault's name.
    @Option(names = "--dir", paramLabel = "D", scope = ScopeType.INHERIT, description = "The cluster's directory.")
    private @Nullable Path directory;

    /** The processes that a fault applies to. */
    static final class Targets {
        @Spec(Spec.Target.MIXEE)
        private CommandSpec command;

        @Parameters(paramLabel = "NAME", description = "A process name from cluster.json.")
        private List<String> names = new ArrayList<>();

        @Option(names = "--site", paramLabel = "S", description = "Every process of east, west or central.")
        private List<String> sites = new ArrayList<>();

        String[] toArray() {
            if (names.isEmpty() && sites.isEmpty()) {
                throw new ParameterException(command.commandLine(), "Give a process NAME or --site S.");
            }
            return Stream.concat(names.stream(), sites.stream()).toArray(String[]::new);
        }
    }

    /** How a death appears to the peers. */
    static final class DeathOption {
        @Option(names = "--silent", description = "As in a power loss, no connection reset reaches the peers.")
        private boolean silent;

        Death getDeath() {
            return silent ? Death.SILENT : Death.RESET;
        }
    }

    /** The followers that a replication fault applies to. */
    static final class Followers {
        @Option(names = "--shard", paramLabel = "N", description = "Only this shard's followers.")
        private @Nullable Integer shard;

        @Option(names = "--node", paramLabel = "NAME", description = "Only this follower.")
        private @Nullable String node;

        ReplicationScope toScope() {
            return new ReplicationScope(shard, node);
        }
    }

    @Command(
            name = "kill",
            description = "Sends SIGKILL. Bytes that the proxy still holds from the process are dropped.")
    void kill(@Mixin Targets targets, @Mixin DeathOption death) {
        attachCluster().kill(death.getDeath(), targets.toArray());
    }

    @Command(name = "destroy", description = "Kills the process and deletes its disk.")
    void destroy(@Mixin Targets targets, @Mixin DeathOption death) {
        attachCluster().destroy(death.getDeath(), targets.toArray());
    }

    @Command(name = "terminate", description = "Sends SIGTERM and waits for the exit.")
    void terminate(@Mixin Targets targets) {
        attachCluster().terminate(targets.toArray());
    }

    @Command(name = "pause", description = "Sends SIGSTOP.")
    void pause(@Mixin Targets targets) {
        attachCluster().pause(targets.toArray());
    }

    @Command(name = "resume", description = "Sends SIGCONT.")
    void resume(@Mixin Targets targets) {
        attachCluster().resume(targets.toArray());
    }

    @Command(name = "start", description = "Starts a process that is not running, with whatever its disk holds.")
    void start(@Mixin Targets targets) {
        attachCluster().start(targets.toArray());
    }

    @Command(name = "partition", description = "Silently blocks the traffic between two sites or processes.")
    void partition(
            @Parameters(index = "0", paramLabel = "A", description = "A site or a process name.") String first,
            @Parameters(index = "1", paramLabel = "B", description = "A site or a process name.") String second,
            @Option(names = "--one-way", description = "Block only what A sends to B.") boolean oneWay) {
        if (oneWay) {
            attachCluster().partitionOneWay(first, second);
        } else {
            attachCluster().partition(first, second);
        }
    }

    @Command(name = "slow-link", description = "Adds delay or packet loss to what A sends.")
    void slowLink(
            @Parameters(index = "0", paramLabel = "A", description = "A site or a process name.") String source,
            @Parameters(
                            index = "1",
                            arity = "0..1",
                            paramLabel = "B",
                            description = "Only what A sends to this site or process.")
                    @Nullable
                    String destination,
            @Option(names = "--delay-ms", paramLabel = "MS", description = "Added to the latency.") long delayMs,
            @Option(names = "--loss-percent", paramLabel = "N", description = "From 0 to 50. TCP retransmits.")
                    int lossPercent) {
        if (delayMs == 0 && lossPercent == 0) {
            throw new ParameterException(command.commandLine(), "Give --delay-ms, --loss-percent or both.");
        }
        attachCluster().slowLink(new SlowLink(source, destination, delayMs, lossPercent));
    }

    @Command(name = "slow-disk", description = "Delays each fsync of the process.")
    void slowDisk(
            @Mixin Targets targets,
            @Option(names = "--fsync-delay-ms", paramLabel = "MS", required = true, description = "0 ends the fault.")
                    long delayMs) {
        attachCluster().setFsyncDelay(delayMs, targets.toArray());
    }

    @Command(name = "slow-process", description = "Stops the process for a part of every 100 ms.")
    void slowProcess(
            @Mixin Targets targets,
            @Option(
                            names = "--cpu-percent",
                            paramLabel = "N",
                            required = true,
                            description = "The share of the time in which it runs. 100 ends the fault.")
                    int cpuPercent) {
        attachCluster().limitCpu(cpuPercent, targets.toArray());
    }

    @Command(name = "heal", description = "Ends every partition and slow link.")
    void heal() {
        attachCluster().heal();
    }

    @Command(name = "stall-replication", description = "Blocks only the log stream, by default to every follower.")
    void stallReplication(@Mixin Followers followers) {
        attachCluster().stallReplication(followers.toScope());
    }

    @Command(name = "limit-replication", description = "Delays the log stream, or limits its bandwidth.")
    void limitReplication(
            @Mixin Followers followers,
            @Option(names = "--delay-ms", paramLabel = "MS", description = "Added to the latency.") long delayMs,
            @Option(names = "--bytes-per-second", paramLabel = "N", description = "For each follower.")
                    long bytesPerSecond) {
        if (delayMs == 0 && bytesPerSecond == 0) {
            throw new ParameterException(command.commandLine(), "Give --delay-ms, --bytes-per-second or both.");
        }
        attachCluster().limitReplication(followers.toScope(), new ReplicationLimit(false, delayMs, bytesPerSecond));
    }

    @Command(name = "resume-replication", description = "Ends the stall, the delay and the bandwidth limit.")
    void resumeReplication(@Mixin Followers followers) {
        attachCluster().resumeReplication(followers.toScope());
    }

    private LocalCluster attachCluster() {
        if (directory == null) {
            throw new ParameterException(command.commandLine(), "Missing required option: '--dir=D'");
        }
        return LocalCluster.attach(directory);
    }
}
