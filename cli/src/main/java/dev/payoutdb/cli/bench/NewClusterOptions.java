package dev.payoutdb.cli.bench;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.payoutdb.cli.support.WitnessLayoutConverter;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.Rail;
import dev.payoutdb.testbed.cluster.WitnessLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a cluster that a command starts for itself. */
final class NewClusterOptions {
    @Option(
            names = "--shards",
            defaultValue = "2",
            description = "Shards of the new cluster. Default: ${DEFAULT-VALUE}.")
    int shardCount;

    @Option(
            names = "--work-directory",
            paramLabel = "D",
            description =
                    "Where to create the cluster's directory, which is kept if the run fails. Default: the temporary directory.")
    Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--keep", description = "Keep the cluster's directory also if the run passes.")
    boolean keep;

    @Option(names = "--base-port", paramLabel = "P", description = "The cluster's first port. Default: a free range.")
    @Nullable
    Integer basePort;

    @Option(names = "--no-latency", description = "Remove the latency between sites.")
    boolean noLatency;

    @Option(
            names = "--witness-layout",
            paramLabel = "three-sites|one-region",
            converter = WitnessLayoutConverter.class,
            description = "As for 'cluster up'. Default: three-sites.")
    WitnessLayout witnessLayout = WitnessLayout.THREE_SITES;

    /** Only {@code chaos} has an option for it, because the benchmarks time the bank's answers. */
    Rail rail = Rail.HTTP;

    @Option(names = "--router-loops", paramLabel = "N", description = "Event loops of each router.")
    @Nullable
    Integer routerLoopCount;

    @Option(names = "--setting", paramLabel = "NAME=VALUE", description = "Override a setting of the topology file.")
    Map<Setting, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--provider-setting",
            paramLabel = "NAME=VALUE",
            description = "Set a latency, limit or fault of the simulated provider.")
    Map<String, String> providerSettings = new LinkedHashMap<>();

    @Option(names = "--pin", paramLabel = "GLOB=CPUS", description = "Pin processes to CPUs, as in 'node-0-0=3'.")
    Map<String, String> cpuLists = new LinkedHashMap<>();

    @Option(
            names = "--jvm-options",
            paramLabel = "GLOB=OPTIONS",
            description = "Add JVM options to the matching processes.")
    Map<String, String> jvmOptions = new LinkedHashMap<>();

    interface Run<T> {
        T runOn(LocalCluster cluster) throws IOException;
    }

    /** Runs on a new cluster, and deletes its directory if the result has {@code passed}. */
    <T> T runOnNewCluster(boolean manualSignOff, Run<T> run, Predicate<T> passed) throws IOException {
        Path directory = Files.createTempDirectory(Files.createDirectories(workDirectory), "payoutdb-");
        Output.logProgress("Starting %d shards in %s".formatted(shardCount, directory));
        T result;
        try (LocalCluster cluster = LocalCluster.up(createOptions(directory).setManualSignOff(manualSignOff))) {
            result = run.runOn(cluster);
        }
        if (keep || !passed.test(result)) {
            Output.logProgress("The logs and data are kept in " + directory);
        } else {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        return result;
    }

    private ClusterOptions createOptions(Path directory) {
        ClusterOptions options = new ClusterOptions(directory)
                .setShardCount(shardCount)
                .setLatencyEnabled(!noLatency)
                .setWitnessLayout(witnessLayout)
                .setRail(rail);
        Optional.ofNullable(basePort).ifPresent(options::setBasePort);
        Optional.ofNullable(routerLoopCount).ifPresent(options::setRouterLoopCount);
        settings.forEach(options::putSetting);
        providerSettings.forEach(options::putProviderSetting);
        cpuLists.forEach(options::putCpuList);
        jvmOptions.forEach(options::putJvmOptions);
        return options;
    }
}
