package dev.payoutdb.cli.backup;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.core.proto.BackupId;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.process.DataDirectoryInitializer;
import dev.payoutdb.server.process.Restorer;
import dev.payoutdb.testbed.cluster.ClusterDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Prepares the empty data directories of a cluster that starts from a backup. */
@Command(
        name = "restore",
        description = {
            "Prepare an empty data directory for a cluster that starts from a backup.",
            "Run it for every process: a node gets its shard, and a witness or coordinator is formatted."
                    + " To replace one lost disk, start its process on an empty directory instead."
        })
public final class RestoreCommand implements Callable<Integer> {
    private record Target(String name, Path dataDirectory) {}

    @Spec
    private CommandSpec spec;

    @Parameters(
            paramLabel = "BACKUP",
            description = "The backup's directory. A node needs the manifest and its shard's file.")
    private Path backupDirectory;

    @Option(names = "--topology", paramLabel = "FILE", description = "The cluster's topology file.")
    private @Nullable Path topologyFile;

    @Option(names = "--name", paramLabel = "NAME", description = "The process's name in the topology.")
    private @Nullable String name;

    @Option(names = "--data-directory", paramLabel = "DIRECTORY", description = "An empty or absent directory.")
    private @Nullable Path dataDirectory;

    @Option(names = "--dir", paramLabel = "D", description = "Restore every process of the stopped local cluster in D.")
    private @Nullable Path clusterDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (clusterDirectory == null && topologyFile != null && name != null && dataDirectory != null) {
            restoreTargets(topologyFile, List.of(new Target(name, dataDirectory)));
        } else if (clusterDirectory != null && topologyFile == null && name == null && dataDirectory == null) {
            ClusterDirectory cluster = new ClusterDirectory(clusterDirectory);
            restoreTargets(
                    cluster.getTopologyFile(),
                    TopologyFile.read(cluster.getTopologyFile()).processes().stream()
                            .map(process -> new Target(process.name(), cluster.getDataDirectory(process.name())))
                            .toList());
        } else {
            throw new ParameterException(
                    spec.commandLine(), "Give either --topology, --name and --data-directory, or --dir");
        }
        return ExitCodes.OK;
    }

    private void restoreTargets(Path topologyPath, List<Target> targets) throws IOException, InterruptedException {
        TopologyFile topology = TopologyFile.read(topologyPath);
        BackupDirectory backup = new BackupDirectory(backupDirectory);
        BackupManifest manifest = backup.readManifest();
        checkTargets(topology, manifest, targets);
        Tasks.runAll(
                targets.stream()
                        .map(target -> topology.getProcess(target.name()).shard())
                        .filter(Objects::nonNull)
                        .distinct()
                        .toList(),
                BackupCommand.THREAD_COUNT,
                shard -> backup.verifyShard(manifest, shard));

        BackupId backupId = BackupId.newBuilder()
                .setId(manifest.id())
                .setCreatedAtMs(manifest.createdAtMs())
                .build();
        Terminal terminal = new Terminal(spec.commandLine());
        Tasks.runAll(targets, BackupCommand.THREAD_COUNT, target -> {
                    Integer shard = topology.getProcess(target.name()).shard();
                    if (shard == null) {
                        DataDirectoryInitializer.format(topologyPath, target.name(), target.dataDirectory(), true);
                        if (topology.getProcess(target.name()).kind() == ProcessKind.COORDINATOR) {
                            Restorer.restoreRevocations(
                                    topology, target.name(), target.dataDirectory(), manifest.revokedTokenSha256());
                        }
                        return target.name() + ": formatted";
                    }
                    try (InputStream rows = backup.openShard(shard)) {
                        Restorer.restoreNode(topology, target.name(), target.dataDirectory(), backupId, rows);
                    }
                    return target.name() + ": restored shard " + shard;
                })
                .forEach(terminal::printLine);
        terminal.printLine(
                manifest.formatVersion() == BackupManifest.FIRST_FORMAT_VERSION
                        ? "This backup holds no token revocations. Before the start, revoke every revoked credential in each router's file."
                        : "Before the start, revoke again the credentials that were revoked after the backup.");
        terminal.printLine(
                "The backup is complete up to %s. Next: start the cluster, confirm the fence, sign off, and repeat the later payrolls and orders."
                        .formatted(manifest.describeRecoveryPoint()));
    }

    private static void checkTargets(TopologyFile topology, BackupManifest manifest, List<Target> targets)
            throws IOException {
        int shardCount = topology.shardWitnessGroups().size();
        if (!manifest.clusterId().equals(topology.clusterId())
                || manifest.shards().size() != shardCount) {
            throw new CommandException(
                    ExitCodes.INVALID_INPUT,
                    "The backup has cluster_id=%s and %d shards, but the topology has cluster_id=%s and %d shards."
                            .formatted(
                                    manifest.clusterId(), manifest.shards().size(), topology.clusterId(), shardCount));
        }
        for (Target target : targets) {
            if (!Restorer.isEmpty(target.dataDirectory())) {
                throw new CommandException(
                        ExitCodes.REFUSED,
                        "%s is not empty, and a restore overwrites nothing. Stop %s, and move that directory away."
                                .formatted(target.dataDirectory(), target.name()));
            }
        }
    }
}
