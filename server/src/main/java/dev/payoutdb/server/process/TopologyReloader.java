package dev.payoutdb.server.process;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.config.TopologySource;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the topology file, and applies a changed one. After an invalid one, the process keeps its topology. */
final class TopologyReloader {
    private static final Logger LOG = LoggerFactory.getLogger(TopologyReloader.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    private final Path path;
    private final TopologySource source;
    private @Nullable HashCode lastChecksum;
    private volatile boolean rejected;

    TopologyReloader(Path path, TopologySource source, MeterRegistry registry) {
        this.path = path;
        this.source = source;
        Gauge.builder("payoutdb.topology.rejected", () -> rejected ? 1 : 0).register(registry);
    }

    /** Polls until the process ends. */
    void run() throws InterruptedException {
        while (true) {
            Thread.sleep(POLL_INTERVAL);
            reloadIfChanged();
        }
    }

    void reloadIfChanged() {
        HashCode checksum = computeChecksum();
        if (checksum.equals(lastChecksum)) {
            return;
        }
        lastChecksum = checksum;
        try {
            TopologyFile next = TopologyFile.read(path);
            if (!next.equals(source.getFile())) {
                source.update(next);
                LOG.info("Reloaded the topology file {}", path);
            }
            rejected = false;
        } catch (ConfigurationException e) {
            rejected = true;
            LOG.error("Kept the previous topology: {}", e.getMessage());
        }
    }

    private HashCode computeChecksum() {
        try {
            return Hashing.crc32c().hashBytes(Files.readAllBytes(path));
        } catch (IOException _) {
            // The read that follows reports the cause, once.
            return HashCode.fromLong(0);
        }
    }
}
