package dev.payoutdb.testbed.cluster;

import com.google.common.base.Splitter;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.process.JvmOptions;
import dev.payoutdb.server.process.ProcessMain;
import dev.payoutdb.testbed.provider.ProviderMain;
import dev.payoutdb.testbed.proxy.ProxyMain;
import java.io.File;
import java.net.URI;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the command line of each process, with this JVM's Java installation, class path and class archive. */
final class LaunchCommands {
    private static final List<String> PROXY_JVM_OPTIONS =
            List.of("-Xms64m", "-Xmx512m", "-XX:MaxDirectMemorySize=8g", "-XX:+UseSerialGC");
    private static final List<String> PROVIDER_JVM_OPTIONS = List.of("-Xms128m", "-Xmx2g", "-XX:+UseSerialGC");
    private static final List<String> WATCHDOG_JVM_OPTIONS =
            List.of("-Xmx64m", "-XX:+UseSerialGC", ClusterOptions.QUICK_START_JVM_OPTION);

    private final ClusterDirectory directory;
    private final ClusterSpec spec;

    LaunchCommands(ClusterDirectory directory, ClusterSpec spec) {
        this.directory = directory;
        this.spec = spec;
    }

    ProcessBuilder createBuilder(ClusterProcess process) {
        List<String> command = createSessionPrefix();
        List<String> cpuLists = getMatchingValues(spec.cpuLists(), process.name());
        if (!cpuLists.isEmpty()) {
            command.addAll(List.of("taskset", "--cpu-list", cpuLists.getLast()));
        }
        List<String> jvmOptions = new ArrayList<>(getJvmOptions(process));
        if (process.kind().equals(ClusterProcess.NODE)) {
            ClassArchive.findNodeOption().ifPresent(jvmOptions::add);
        }
        if (ClusterOptions.isSmallMachine()) {
            jvmOptions.add(ClusterOptions.QUICK_START_JVM_OPTION);
        }
        for (String options : getMatchingValues(spec.jvmOptions(), process.name())) {
            Splitter.on(' ').omitEmptyStrings().split(options).forEach(jvmOptions::add);
        }
        Path patchLink = directory.getPatchLink(process.name());
        command.addAll(createJavaCommand(jvmOptions, Files.exists(patchLink) ? patchLink + File.pathSeparator : ""));
        command.addAll(getMainArguments(process));
        ProcessBuilder builder = createBuilder(command, process.logFile()).redirectInput(new File("/dev/null"));
        builder.environment().putAll(JvmOptions.ENVIRONMENT);
        return builder;
    }

    ProcessBuilder createWatchdogBuilder(boolean temporary) {
        List<String> command = createSessionPrefix();
        command.addAll(createJavaCommand(WATCHDOG_JVM_OPTIONS, ""));
        command.addAll(
                List.of(ClusterWatchdog.class.getName(), directory.getRoot().toString(), Boolean.toString(temporary)));
        return createBuilder(command, directory.getLogFile("watchdog"));
    }

    private ProcessBuilder createBuilder(List<String> command, Path logFile) {
        return new ProcessBuilder(command)
                .directory(directory.getRoot().toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    }

    private static List<String> getJvmOptions(ClusterProcess process) {
        return switch (process.kind()) {
            case ClusterProcess.PROXY -> addCommonOptions(PROXY_JVM_OPTIONS);
            case ClusterProcess.PROVIDER -> addCommonOptions(PROVIDER_JVM_OPTIONS);
            default -> JvmOptions.getOptions(ProcessKind.valueOf(process.kind().toUpperCase(Locale.ROOT)));
        };
    }

    private static List<String> addCommonOptions(List<String> options) {
        return Stream.concat(JvmOptions.getCommonOptions().stream(), options.stream())
                .toList();
    }

    private List<String> getMainArguments(ClusterProcess process) {
        return switch (process.kind()) {
            case ClusterProcess.PROXY ->
                List.of(
                        ProxyMain.class.getName(),
                        directory.getProxyConfigFile().toString());
            case ClusterProcess.PROVIDER ->
                Stream.concat(
                                Stream.of(
                                        ProviderMain.class.getName(),
                                        "--data-directory",
                                        process.dataDirectory().toString(),
                                        "--port",
                                        Integer.toString(URI.create(process.monitoringUrl())
                                                .getPort()),
                                        "--token-file",
                                        directory.getProviderTokenFile().toString(),
                                        "--settings",
                                        spec.formatProviderSettings()),
                                streamAchArguments())
                        .toList();
            case ClusterProcess.COORDINATOR ->
                getProductArguments(process, directory.getCoordinatorTopologyFile(process.name()));
            default -> getProductArguments(process, directory.getTopologyFile());
        };
    }

    private Stream<String> streamAchArguments() {
        return spec.rail() == Rail.NACHA
                ? Stream.of(
                        "--sftp-port",
                        Integer.toString(
                                new ClusterLayout(spec).getSftpAddress().port()),
                        "--archive",
                        directory.getArchiveDirectory().toString())
                : Stream.of();
    }

    private static List<String> getProductArguments(ClusterProcess process, Path topologyFile) {
        return List.of(
                ProcessMain.class.getName(),
                "--topology",
                topologyFile.toString(),
                "--name",
                process.name(),
                "--data-directory",
                process.dataDirectory().toString());
    }

    /** In a session of its own, a process gets neither the terminal's Ctrl-C nor its hangup. */
    static List<String> createSessionPrefix() {
        Path setsid = Path.of("/usr/bin/setsid");
        return new ArrayList<>(Files.isExecutable(setsid) ? List.of(setsid.toString()) : List.of());
    }

    private static List<String> createJavaCommand(List<String> jvmOptions, String classPathPrefix) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ClassArchive.getJvmOptions());
        command.addAll(jvmOptions);
        command.add("-cp");
        command.add(classPathPrefix
                + Splitter.on(File.pathSeparator)
                        .omitEmptyStrings()
                        .splitToStream(System.getProperty("java.class.path"))
                        .map(entry -> Path.of(entry).toAbsolutePath().toString())
                        .collect(Collectors.joining(File.pathSeparator)));
        return command;
    }

    private static List<String> getMatchingValues(Map<String, String> valuesByGlob, String name) {
        return valuesByGlob.entrySet().stream()
                .filter(entry -> FileSystems.getDefault()
                        .getPathMatcher("glob:" + entry.getKey())
                        .matches(Path.of(name)))
                .map(Map.Entry::getValue)
                .toList();
    }
}
