package dev.payoutdb.server.process;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.health.ConditionCodes;
import dev.payoutdb.server.health.SlownessWindow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports a slow or stalled disk. Each second it times the fsync of one byte, in a file that it has already unlinked. */
final class DiskLatencyMonitor implements Conditions.Source {
    private static final Logger LOG = LoggerFactory.getLogger(DiskLatencyMonitor.class);
    private static final String CODE = "disk_slow";
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final long SLOW_MS = 50;
    private static final long STALLED_MS = 10_000;

    @FunctionalInterface
    interface Probe {
        void writeAndSync() throws IOException;
    }

    private final String processName;
    private final Probe probe;
    private final LongSupplier monotonicClockMs;
    private final SlownessWindow window = new SlownessWindow();
    private volatile boolean isSlow;

    /** When the first probe after the last successful one began. */
    private volatile OptionalLong unprovenSinceMs = OptionalLong.empty();

    DiskLatencyMonitor(String processName, Probe probe, LongSupplier monotonicClockMs) {
        this.processName = processName;
        this.probe = probe;
        this.monotonicClockMs = monotonicClockMs;
    }

    static void start(String processName, Path probeFile, Conditions conditions) {
        DiskLatencyMonitor monitor = new DiskLatencyMonitor(
                processName, new FileProbe(probeFile), () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        conditions.addSource(monitor);
        Thread.ofPlatform().name("disk-latency").daemon().start(() -> {
            while (true) {
                Uninterruptibles.sleepUninterruptibly(INTERVAL.minusMillis(monitor.takeSample()));
            }
        });
    }

    /** Runs the probe, and returns its duration in milliseconds. */
    long takeSample() {
        long startedAtMs = monotonicClockMs.getAsLong();
        boolean wasProven = unprovenSinceMs.isEmpty();
        if (wasProven) {
            unprovenSinceMs = OptionalLong.of(startedAtMs);
        }
        try {
            probe.writeAndSync();
            long nowMs = monotonicClockMs.getAsLong();
            window.addSample(nowMs, nowMs - startedAtMs > SLOW_MS);
            isSlow = window.isSlow();
            unprovenSinceMs = OptionalLong.empty();
        } catch (IOException e) {
            if (wasProven) {
                LOG.warn("The disk's probe file cannot be written: {}", e.toString());
            }
        }
        return monotonicClockMs.getAsLong() - startedAtMs;
    }

    @Override
    public void reportConditions(Conditions.Sink sink) {
        OptionalLong sinceMs = unprovenSinceMs;
        if (sinceMs.isPresent() && monotonicClockMs.getAsLong() - sinceMs.getAsLong() >= STALLED_MS) {
            sink.add(
                    ConditionCodes.DISK_STALLED,
                    Severity.WARNING,
                    processName,
                    "No fsync has succeeded for %d s, so it cannot take part in a commit or a failover."
                            .formatted(STALLED_MS / 1_000),
                    "Check its disk and its log, and repair or replace the machine.");
        } else if (isSlow) {
            sink.add(
                    CODE,
                    Severity.WARNING,
                    processName,
                    "Most of its fsyncs take over %d ms.".formatted(SLOW_MS),
                    "Check its disk, and the disk's limit of operations.");
        }
    }

    /** Keeps its file open for the life of the process. */
    private static final class FileProbe implements Probe {
        private final Path path;
        private @Nullable FileChannel channel;

        FileProbe(Path path) {
            this.path = path;
        }

        @Override
        public void writeAndSync() throws IOException {
            if (channel == null) {
                channel = FileChannel.open(
                        path, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE);
            }
            channel.write(ByteBuffer.allocate(1), 0);
            channel.force(false);
        }
    }
}
