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
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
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
    private final ArchiveRelocation relocation;
    private final Thread thread;
    private final ScheduledExecutorService leaseTimer =
            Executors.newSingleThreadScheduledExecutor(createThreadFactory("lease"));
    private volatile String unreadyReason = "The adapter is reading the archive";

    /** The SSH client takes an interrupt for a failed request, and clears it. */
    private volatile boolean isClosed;

    private volatile boolean isBankRemoved;
    private volatile boolean isIndexDamaged;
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
        relocation = new ArchiveRelocation(options, archive, segments, environment);
        thread = createThreadFactory("files").newThread(this::runSteps);
        thread.start();
        var _ = leaseTimer.scheduleWithFixedDelay(
                this::renewLease, STEP_INTERVAL_MS, STEP_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    static ThreadFactory createThreadFactory(String purpose) {
        return Thread.ofPlatform().daemon().name("nacha-" + purpose + "-", 0).factory();
    }

    private void renewLease() {
        RailWorker running = worker;
        try {
            if (running != null) {
                running.renewLease();
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("Cannot renew the lease: {}", e.toString());
        }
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
                    reportFailure(e);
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
        if (gateway != null && isIndexDamaged) {
            deleteIndex();
        }
        if (gateway != null && worker == null) {
            RailLog opened = openLog();
            relocation.claimLog(opened);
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

    /** Has a damaged index built again. */
    void reportFailure(Exception failure) {
        if (RailIndex.isDamage(failure)) {
            isIndexDamaged = true;
        }
    }

    private synchronized void deleteIndex() throws IOException {
        LOG.warn("The index in directory={} is damaged, and is built again from the archive", getIndexDirectory());
        unreadyReason = "The adapter is reading the archive, because its index was damaged";
        worker = null;
        log = null;
        if (store != null) {
            store.close();
            store = null;
        }
        if (Files.exists(getIndexDirectory())) {
            MoreFiles.deleteRecursively(getIndexDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        isIndexDamaged = false;
    }

    private synchronized Path getIndexDirectory() {
        return (gateway == null ? requireNonNull(temporaryDirectory) : gateway.directory())
                .resolve("nacha-" + archiveId);
    }

    /** A gateway must not answer from a copy of the archive, or from a part of it. */
    private void checkOpen() throws IOException {
        if (gateway != null && worker == null) {
            throw new IOException(unreadyReason);
        }
    }

    /** Returns the log. Outside a gateway, the first call builds its index. */
    RailLog getLog() throws IOException {
        checkOpen();
        return openLog();
    }

    private synchronized RailLog openLog() throws IOException {
        String id = archiveId;
        if (id == null) {
            throw new IOException(unreadyReason);
        }
        if (log == null) {
            if (gateway == null && temporaryDirectory == null) {
                temporaryDirectory = Files.createTempDirectory("payoutdb-nacha-");
            }
            if (store == null) {
                // An adapter that this one replaces locks the directory until it is closed.
                store = RocksKeyValueStore.open(getIndexDirectory());
            }
            log = new RailLog(segments, store, new BankReferences(id), environment);
        }
        return log;
    }

    SegmentStore getSegments() throws IOException {
        checkOpen();
        return segments;
    }

    /** Throws if the log goes on at another location after the segment {@code lastNumber}. */
    void checkEndOfLog(long lastNumber) throws IOException {
        if (gateway != null) {
            relocation.checkLastSegment(segments.readSegment(lastNumber));
        }
    }

    /** Makes {@link #close} hold the unsent entries. */
    void reportBankRemoved() {
        isBankRemoved = true;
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

    /** Stops the worker and {@code otherUsers}, which may use the log, and then closes it. */
    void close(List<ExecutorService> otherUsers, Duration timeout) {
        List<ExecutorService> users =
                Stream.concat(otherUsers.stream(), Stream.of(leaseTimer)).toList();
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
            if (isBankRemoved) {
                holdUnsentEntries();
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

    private void holdUnsentEntries() {
        try {
            DeliveryHolds.holdRemovedBank(getLog(), environment);
        } catch (IOException | RuntimeException e) {
            LOG.warn(
                    "The archive does not record the removal of its bank, so a gateway that names that bank still sends its queued payouts: {}",
                    e.toString());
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
