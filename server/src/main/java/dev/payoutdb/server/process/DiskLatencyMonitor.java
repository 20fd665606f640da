package dev.payoutdb.server.process;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.health.SlownessWindow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports a slow disk. Each second it times the fsync of one byte, in a file that it has already unlinked. */
record DiskLatencyMonitor(String processName, Path probeFile, Conditions conditions) {
    private static final Logger LOG = LoggerFactory.getLogger(DiskLatencyMonitor.class);
    private static final String CODE = "disk_slow";
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final long SLOW_MS = 50;

    void start() {
        Thread.ofPlatform().name("disk-latency").daemon().start(() -> {
            try (FileChannel channel = FileChannel.open(
                    probeFile,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE)) {
                sampleContinuously(channel);
            } catch (IOException e) {
                LOG.warn(
                        "The disk's latency is no longer measured, because file={} cannot be written: {}",
                        probeFile,
                        e.toString());
            }
        });
    }

    private void sampleContinuously(FileChannel channel) throws IOException {
        SlownessWindow window = new SlownessWindow();
        while (true) {
            Stopwatch stopwatch = Stopwatch.createStarted();
            channel.write(ByteBuffer.allocate(1), 0);
            channel.force(false);
            window.addSample(
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
                    stopwatch.elapsed().toMillis() > SLOW_MS);
            if (window.isSlow()) {
                conditions.raise(
                        CODE,
                        Severity.WARNING,
                        processName,
                        "Most of its fsyncs take over %d ms.".formatted(SLOW_MS),
                        "Check its disk, and the disk's limit of operations.");
            } else {
                conditions.clear(CODE, processName);
            }
            Uninterruptibles.sleepUninterruptibly(INTERVAL.minus(stopwatch.elapsed()));
        }
    }
}
