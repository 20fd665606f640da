package dev.payoutdb.server.gateway.nacha;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.payoutdb.core.proto.RailSegment;
import dev.payoutdb.server.gateway.BankProvider.Problem;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the archive and its index in the background, and runs the {@link RailWorker} of a gateway. Without a state directory, as in an
 * audit, it neither writes to the archive by itself nor connects to the bank.
 */
final class RailHost {
    private static final Logger LOG = LoggerFactory.getLogger(RailHost.class);
    private static final long STEP_INTERVAL_MS = 250;

    /** What only a gateway has. */
    private record GatewayParts(Path directory, RailWorker.Settings settings, BankServer bank) {}

    private final RailEnvironment environment = new SystemEnvironment();
    private final String bankUrl;
    private final @Nullable GatewayParts gateway;
    private final Archive archive;
    private final SegmentStore segments;
    private final Thread thread;
    private volatile String unreadyReason = "The adapter is reading the archive";

    /** The SSH client takes an interrupt for a failed request, and clears it. */
    private volatile boolean isClosed;

    private volatile @Nullable String archiveId;
    private volatile @Nullable RailWorker worker;

    /** These are guarded by this object. */
    private @Nullable RailLog log;

    private @Nullable KeyValueStore store;
    private @Nullable Path temporaryDirectory;

    RailHost(BankProviderConfig config) {
        RailOptions options = new RailOptions(config.options());
        String originalUrl = options.getText(RailOptions.Name.ORIGINAL_URL);
        bankUrl = originalUrl.isEmpty() ? config.url().toString() : originalUrl;
        Path directory = config.stateDirectory();
        gateway = directory == null
                ? null
                : new GatewayParts(
                        directory,
                        RailWorker.Settings.parseOptions(options),
                        new SftpBankServer(config.url(), config.token(), options));
        archive = options.openArchive();
        segments = new SegmentStore(archive);
        thread = createThreadFactory("files").newThread(this::runSteps);
        thread.start();
    }

    static ThreadFactory createThreadFactory(String purpose) {
        return Thread.ofPlatform().daemon().name("nacha-" + purpose + "-", 0).factory();
    }

    private void runSteps() {
        try {
            do {
                try {
                    runStep();
                } catch (IOException | RuntimeException e) {
                    String reason = Objects.requireNonNullElse(e.getMessage(), e.toString());
                    if (!reason.equals(unreadyReason)) {
                        LOG.warn("The archive is unusable: {}", e.toString());
                    }
                    unreadyReason = reason;
                }
                environment.sleep(STEP_INTERVAL_MS);
            } while (!isClosed && (gateway != null || !unreadyReason.isEmpty()));
        } catch (InterruptedIOException _) {
            unreadyReason = "The adapter is closed";
        }
    }

    private void runStep() throws IOException {
        if (archiveId == null) {
            if (gateway != null) {
                segments.initializeLog(bankUrl, environment);
            }
            RailSegment.Opening opening = segments.readOpening();
            if (gateway != null && !opening.getBankUrl().equals(bankUrl)) {
                throw new IOException(
                        "The archive belongs to the bank at %s. Another bank needs another archive. If only this bank's address has changed, put the earlier one into options.original_url."
                                .formatted(opening.getBankUrl()));
            }
            archiveId = opening.getArchiveId();
        }
        if (gateway != null && worker == null) {
            RailLog opened = getLog();
            worker = new RailWorker(
                    new Rail(opened, new WorkLease(opened, environment), archive, gateway.bank(), environment),
                    gateway.settings(),
                    gateway.directory().resolve("nacha-" + archiveId + ".ach"));
        }
        RailWorker running = worker;
        if (running != null && !unreadyReason.isEmpty()) {
            getLog().catchUp();
        }
        unreadyReason = "";
        if (running != null) {
            running.runStep();
        }
    }

    /** Returns the log, whose index it builds at the first call. */
    synchronized RailLog getLog() throws IOException {
        String id = archiveId;
        if (id == null) {
            throw new IOException(unreadyReason);
        }
        if (log == null) {
            if (gateway == null && temporaryDirectory == null) {
                temporaryDirectory = Files.createTempDirectory("payoutdb-nacha-");
            }
            // An adapter that this one replaces locks the directory until it is closed.
            store = RocksKeyValueStore.open((gateway == null ? requireNonNull(temporaryDirectory) : gateway.directory())
                    .resolve("nacha-" + id));
            log = new RailLog(segments, store, new BankReferences(id), environment);
        }
        return log;
    }

    SegmentStore getSegments() {
        return segments;
    }

    Optional<String> findArchiveId() {
        return Optional.ofNullable(archiveId);
    }

    /** Returns an empty string while submissions can be written. */
    String getUnreadyReason() {
        return unreadyReason;
    }

    boolean areReportsCurrent() {
        RailWorker running = worker;
        return running != null && running.areReportsCurrent();
    }

    List<Problem> listProblems() {
        RailWorker running = worker;
        return running == null ? List.of() : running.listProblems();
    }

    /** Stops the worker and {@code users}, which may use the log, and then closes it. */
    void close(List<ExecutorService> users, Duration timeout) {
        isClosed = true;
        thread.interrupt();
        users.forEach(ExecutorService::shutdownNow);
        try {
            // One step can make several blocking calls.
            for (long count = 0; count < timeout.toSeconds() && !thread.join(Duration.ofSeconds(1)); count++) {
                thread.interrupt();
            }
            boolean hasStopped = !thread.isAlive();
            for (ExecutorService user : users) {
                hasStopped &= user.awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS);
            }
            if (hasStopped) {
                closeResources();
            } else {
                LOG.warn("A thread of the adapter did not stop within {}, so its index stays open", timeout);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (IOException e) {
            LOG.warn("Cannot delete the adapter's temporary index: {}", e.toString());
        }
    }

    private synchronized void closeResources() throws IOException {
        if (gateway != null) {
            gateway.bank().close();
        }
        archive.close();
        if (store != null) {
            store.flush();
            store.close();
        }
        if (temporaryDirectory != null) {
            MoreFiles.deleteRecursively(temporaryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
