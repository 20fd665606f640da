package dev.payoutdb.cli.cluster;

import dev.payoutdb.cli.support.WitnessLayoutConverter;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.config.SignOffPolicy;
import dev.payoutdb.testbed.cluster.ClusterFile;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.Rail;
import dev.payoutdb.testbed.cluster.WitnessLayout;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "up",
        sortOptions = false,
        description = {
            "Starts every process, in three sites with injected latency, and returns when all shards serve from east.",
            "On a directory that holds a cluster, it resumes with its data, and omitted options keep their values."
        })
final class UpCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private ClusterDirectoryOption cluster;

    @Option(names = "--shards", paramLabel = "N", description = "The shard count. Default: 2.")
    private Optional<Integer> shardCount = Optional.empty();

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first of the consecutive ports, and east's API port. Default: a free range.")
    private Optional<Integer> basePort = Optional.empty();

    @Option(names = "--provider-url", paramLabel = "U", description = "Use this provider, and start no simulated one.")
    private Optional<String> providerUrl = Optional.empty();

    @Option(
            names = "--provider-token-file",
            paramLabel = "F",
            description = "Holds the provider's bearer token. Default: a random token, which cluster.json shows.")
    private Optional<Path> providerTokenFile = Optional.empty();

    @Option(
            names = "--rail",
            paramLabel = "http|nacha",
            description = "With nacha, the simulated bank takes ACH files over SFTP. Default: http.")
    private Optional<Rail> rail = Optional.empty();

    @Option(names = "--sign-off", paramLabel = "auto|manual", description = "Who signs off gap ledgers. Default: auto.")
    private Optional<SignOffPolicy> signOffPolicy = Optional.empty();

    @Option(
            names = "--witness-layout",
            paramLabel = "three-sites|one-region",
            converter = WitnessLayoutConverter.class,
            description = "one-region puts all witnesses in east, and a spare group in west. Default: three-sites.")
    private Optional<WitnessLayout> witnessLayout = Optional.empty();

    @Option(names = "--shards-per-witness-group", paramLabel = "N", description = "Default: 10.")
    private Optional<Integer> shardsPerWitnessGroup = Optional.empty();

    @Option(
            names = "--router-loops",
            paramLabel = "N",
            description = "Each router's event loops. Default: one for 5 shards.")
    private Optional<Integer> routerLoopCount = Optional.empty();

    @Option(
            names = "--latency",
            negatable = true,
            description = "Whether there is latency between sites. Default: yes.")
    private Optional<Boolean> latencyEnabled = Optional.empty();

    @Option(
            names = "--setting",
            paramLabel = "NAME=VALUE",
            description = "Overrides a setting, as in failure_timeout_ms=2000.")
    private Map<Setting, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--provider-setting",
            paramLabel = "NAME=VALUE",
            description = "Sets the simulated provider's latency, limits or faults, as in max_requests_per_second=100.")
    private Map<String, String> providerSettings = new LinkedHashMap<>();

    @Option(names = "--pin", paramLabel = "GLOB=CPUS", description = "Pins processes to CPUs, as in 'node-*-0=4-7'.")
    private Map<String, String> cpuLists = new LinkedHashMap<>();

    @Option(
            names = "--jvm-options",
            paramLabel = "GLOB=OPTIONS",
            description = "Adds JVM options, as in 'router-*=-Xmx4g'.")
    private Map<String, String> jvmOptions = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException {
        PrintWriter output = command.commandLine().getOut();
        long startNanos = System.nanoTime();
        LocalCluster started = LocalCluster.up(createOptions().setDetached(true).setProgressListener(output::println));
        ClusterFile file = started.getClusterFile();
        output.printf(
                Locale.ROOT,
                "The cluster is up after %.1f s, with shard_count=%d and %d processes.%n",
                (System.nanoTime() - startNanos) / 1e9,
                file.shardCount(),
                file.processes().size());
        file.apiUrls().forEach((site, url) -> output.printf("  %-9s %s%n", site + " API", url));
        output.printf("  %-9s %s/console, with the operator_token%n", "console", file.getApiUrl(LocalCluster.WEST));
        output.printf("  %-9s %s%n", "provider", file.providerUrl());
        output.printf("  %-9s %s%n", "tokens", started.getDirectory().resolve(ClusterFile.FILE_NAME));
        return 0;
    }

    private ClusterOptions createOptions() throws IOException {
        ClusterOptions options = new ClusterOptions(cluster.directory);
        shardCount.ifPresent(options::setShardCount);
        basePort.ifPresent(options::setBasePort);
        providerUrl.ifPresent(options::setProviderUrl);
        rail.ifPresent(options::setRail);
        if (providerTokenFile.isPresent()) {
            options.setProviderToken(Files.readString(providerTokenFile.get()).strip());
        }
        signOffPolicy.ifPresent(policy -> options.setManualSignOff(policy == SignOffPolicy.MANUAL));
        witnessLayout.ifPresent(options::setWitnessLayout);
        shardsPerWitnessGroup.ifPresent(options::setShardsPerWitnessGroup);
        routerLoopCount.ifPresent(options::setRouterLoopCount);
        latencyEnabled.ifPresent(options::setLatencyEnabled);
        settings.forEach(options::putSetting);
        providerSettings.forEach((name, value) -> options.putProviderSetting(name, formatProviderValue(name, value)));
        cpuLists.forEach(options::putCpuList);
        jvmOptions.forEach(options::putJvmOptions);
        return options;
    }

    private static String formatProviderValue(String name, String value) {
        try {
            return value.equals("true") || value.equals("false") ? value : new BigDecimal(value).toPlainString();
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(
                    "--provider-setting %s must be a number, true or false, was '%s'".formatted(name, value), e);
        }
    }
}
