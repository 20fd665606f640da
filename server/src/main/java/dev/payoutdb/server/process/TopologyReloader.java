package dev.payoutdb.server.process;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.TopologyFields;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.config.TopologySource;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the topology file, and applies a changed one. After an invalid one, the process keeps its topology. */
final class TopologyReloader {
    private static final Logger LOG = LoggerFactory.getLogger(TopologyReloader.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    private final Path path;
    private final TopologySource source;
    private final ProcessConfig process;
    private final Conditions conditions;
    private final TopologyFile startedFile;
    private @Nullable HashCode lastChecksum;
    private volatile boolean rejected;

    TopologyReloader(
            Path path, TopologySource source, ProcessConfig process, Conditions conditions, MeterRegistry registry) {
        this.process = process;
        this.conditions = conditions;
        startedFile = source.getFile();
        conditions.setProperties(TopologyFields.listSharedFields(startedFile));
        this.path = path;
        this.source = source;
        Gauge.builder("payoutdb.topology.rejected", () -> rejected ? 1 : 0).register(registry);
    }

    /** Polls until the process ends. {@code afterPoll} applies what depends on the topology or on other files. */
    void run(Runnable afterPoll) throws InterruptedException {
        while (true) {
            Thread.sleep(POLL_INTERVAL);
            reloadIfChanged();
            afterPoll.run();
        }
    }

    void reloadIfChanged() {
        HashCode checksum = computeChecksum(path);
        if (checksum.equals(lastChecksum)) {
            return;
        }
        lastChecksum = checksum;
        try {
            TopologyFile next = TopologyFile.read(path);
            if (next.findProcess(process.name()).isEmpty()) {
                throw new ConfigurationException("processes lacks the running process with name=" + process.name());
            }
            if (!next.equals(source.getFile())) {
                source.update(next);
                LOG.info("Reloaded the topology file {}", path);
            }
            rejected = false;
            conditions.clear("topology_rejected", process.name());
            reportPendingRestart();
        } catch (ConfigurationException e) {
            source.addRevocations(path);
            rejected = true;
            LOG.error("Kept the previous topology: {}", e.getMessage());
            conditions.raise(
                    "topology_rejected",
                    Severity.WARNING,
                    process.name(),
                    "It keeps its previous topology, and applies no change of its file: " + e.getMessage(),
                    "Correct the topology file.");
        }
        conditions.setProperties(TopologyFields.listSharedFields(source.getFile()));
    }

    private void reportPendingRestart() {
        List<String> fields = TopologyFields.listRestartFields(startedFile, source.getFile(), process);
        if (fields.isEmpty()) {
            conditions.clear("restart_pending", process.name());
        } else {
            LOG.warn("The changes of {} apply at the next restart", fields);
            conditions.raise(
                    "restart_pending",
                    Severity.WARNING,
                    process.name(),
                    "Its topology file has changed %s, which applies only at a restart."
                            .formatted(String.join(", ", fields)),
                    "Restart the named processes, one at a time.");
        }
    }

    static HashCode computeChecksum(Path path) {
        try {
            return Hashing.crc32c().hashBytes(Files.readAllBytes(path));
        } catch (IOException _) {
            // The read that follows reports the cause, once.
            return HashCode.fromLong(0);
        }
    }
}
