package dev.payoutdb.server.process;

import dev.payoutdb.core.Release;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;

/** Registers the metrics of the process itself. It avoids JMX, which would add to the memory of every process. */
final class ProcessMetrics {
    private static final Path STATUS_FILE = Path.of("/proc/self/status");

    private ProcessMetrics() {}

    static void register(MeterRegistry registry) {
        Runtime jvm = Runtime.getRuntime();
        long startSeconds = Instant.now().getEpochSecond();
        Gauge.builder("process.start.time.seconds", () -> startSeconds).register(registry);
        Gauge.builder("process.resident.memory.bytes", ProcessMetrics::readResidentBytes)
                .register(registry);
        FunctionCounter.builder("process.cpu.seconds", jvm, _ -> readCpuSeconds())
                .register(registry);
        Gauge.builder("payoutdb.heap.used.bytes", () -> jvm.totalMemory() - jvm.freeMemory())
                .register(registry);
        Gauge.builder("payoutdb.heap.limit.bytes", jvm::maxMemory).register(registry);
        Gauge.builder("payoutdb.build.info", () -> 1)
                .tag("version", Release.VERSION)
                .register(registry);
    }

    static void register(MeterRegistry registry, DataDirectory directory) {
        Gauge.builder("payoutdb.disk.usable.bytes", directory::getUsableBytes).register(registry);
        Gauge.builder("payoutdb.corrupt.stores", directory::countCorruptStores).register(registry);
    }

    private static double readCpuSeconds() {
        return ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toMillis()
                / 1e3;
    }

    /** Returns NaN on a system other than Linux. */
    private static double readResidentBytes() {
        try (Stream<String> lines = Files.lines(STATUS_FILE)) {
            return lines.filter(line -> line.startsWith("VmRSS:"))
                    .mapToDouble(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024.0)
                    .findFirst()
                    .orElse(Double.NaN);
        } catch (IOException _) {
            return Double.NaN;
        }
    }
}
