package dev.payoutdb.testbed.bench;

import dev.payoutdb.testbed.cluster.ClusterProcess;
import dev.payoutdb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the CPU time and resident memory of this process and of a local cluster from /proc, once a second. */
public final class ResourceMeter implements AutoCloseable {
    public static final String GENERATOR = "generator";

    private static final Logger LOGGER = LoggerFactory.getLogger(ResourceMeter.class);
    private static final Set<String> TESTBED_KINDS = Set.of(GENERATOR, ClusterProcess.PROVIDER, ClusterProcess.PROXY);

    private final @Nullable LocalCluster cluster;
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("resource-meter").factory());
    private final Map<Long, Sample> firstSamples = new HashMap<>();
    private final Map<Long, Sample> lastSamples = new HashMap<>();

    /**
     * The usage of all processes of one kind.
     *
     * @param peakRssMib the highest peak of one process, since its start
     * @param peakAnonymousMib the highest sample of one process without its mapped files, which are page cache
     * @param startRssMib the largest process at the first sample, to compare with {@code endRssMib}
     */
    public record Usage(
            int processCount,
            double cpuSeconds,
            long peakRssMib,
            long peakAnonymousMib,
            long startRssMib,
            long endRssMib) {
        Usage add(Usage other) {
            return new Usage(
                    processCount + other.processCount,
                    cpuSeconds + other.cpuSeconds,
                    Math.max(peakRssMib, other.peakRssMib),
                    Math.max(peakAnonymousMib, other.peakAnonymousMib),
                    Math.max(startRssMib, other.startRssMib),
                    Math.max(endRssMib, other.endRssMib));
        }
    }

    private record Sample(String kind, double cpuSeconds, long rssMib, long peakRssMib, long peakAnonymousMib) {}

    /** Starts to measure. Without a {@code cluster}, it measures only this process. */
    public ResourceMeter(@Nullable LocalCluster cluster) {
        this.cluster = cluster;
        sampleProcesses();
        firstSamples.putAll(lastSamples);
        var _ = scheduler.scheduleAtFixedRate(this::sampleProcesses, 1, 1, TimeUnit.SECONDS);
    }

    /** Returns the CPU seconds of the product's processes, without the generator, the provider and the proxy. */
    public static double sumProductCpuSeconds(Map<String, Usage> usage) {
        return usage.entrySet().stream()
                .filter(entry -> !TESTBED_KINDS.contains(entry.getKey()))
                .mapToDouble(entry -> entry.getValue().cpuSeconds())
                .sum();
    }

    /** Returns the usage since the start, by process kind. */
    public synchronized Map<String, Usage> getUsage() {
        sampleProcesses();
        Map<String, Usage> usage = new TreeMap<>();
        lastSamples.forEach((pid, last) -> {
            Sample first = firstSamples.getOrDefault(pid, new Sample(last.kind(), 0, 0, 0, 0));
            usage.merge(
                    last.kind(),
                    new Usage(
                            1,
                            last.cpuSeconds() - first.cpuSeconds(),
                            last.peakRssMib(),
                            last.peakAnonymousMib(),
                            first.rssMib(),
                            last.rssMib()),
                    Usage::add);
        });
        return usage;
    }

    @Override
    public void close() {
        scheduler.shutdown();
    }

    private synchronized void sampleProcesses() {
        sampleProcess(GENERATOR, ProcessHandle.current().pid());
        if (cluster != null) {
            for (ClusterProcess process : cluster.getClusterFile().processes()) {
                if (process.pid() != null) {
                    sampleProcess(process.kind(), process.pid());
                }
            }
        }
    }

    private void sampleProcess(String kind, long pid) {
        try {
            List<String> status = Files.readAllLines(Path.of("/proc", Long.toString(pid), "status"));
            ProcessHandle.of(pid)
                    .flatMap(handle -> handle.info().totalCpuDuration())
                    .ifPresent(cpu -> {
                        long rssMib = parseMib(status, "VmRSS:");
                        if (rssMib > 0) {
                            Sample previous = lastSamples.get(pid);
                            long peakAnonymousMib = Math.max(
                                    parseMib(status, "RssAnon:"), previous == null ? 0 : previous.peakAnonymousMib());
                            lastSamples.put(
                                    pid,
                                    new Sample(
                                            kind,
                                            cpu.toMillis() / 1e3,
                                            rssMib,
                                            parseMib(status, "VmHWM:"),
                                            peakAnonymousMib));
                        }
                    });
        } catch (IOException e) {
            LOGGER.debug("pid={} has exited, so its last sample stands", pid, e);
        }
    }

    private static long parseMib(List<String> status, String field) {
        return status.stream()
                .filter(line -> line.startsWith(field))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024)
                .findFirst()
                .orElse(0);
    }
}
