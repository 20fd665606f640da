package dev.payoutdb.server.gateway.nacha;

import dev.payoutdb.core.proto.RailState;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.server.gateway.BankProvider.Problem;
import dev.payoutdb.server.gateway.nacha.RailOptions.Name;
import dev.payoutdb.server.protocol.Backoff;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One gateway's share of the exchange with the bank. Every gateway has one, and any of them can finish what another has begun. */
final class RailWorker {
    private static final Logger LOG = LoggerFactory.getLogger(RailWorker.class);
    private static final long MIN_RETRY_DELAY_MS = 1_000;

    /** Each failed attempt may leave a copy of its file in the archive. */
    private static final long MAX_RETRY_DELAY_MS = 60_000;

    private static final long MAX_FILE_DELAY_MS = 60_000;
    private static final long MAX_IMPORT_DELAY_MS = 10_000;
    private static final long MAX_DURATION_MS = 30L * 86_400_000;
    private static final int MAX_NAMED_PROBLEMS = 3;

    /** The values of the worker's options. */
    record Settings(
            FileSender.Settings files,
            long reportIntervalMs,
            long acknowledgementTimeoutMs,
            IgnoredReports ignoredReports,
            List<String> rejectionCodes) {
        static Settings parseOptions(RailOptions options) {
            return new Settings(
                    FileSender.Settings.parseOptions(options),
                    options.getNumber(Name.REPORT_INTERVAL_MS, 100, MAX_DURATION_MS),
                    options.getNumber(Name.ACKNOWLEDGEMENT_TIMEOUT_MS, 1_000, MAX_DURATION_MS),
                    IgnoredReports.parseOptions(options),
                    options.getList(Name.REJECTION_CODES));
        }
    }

    private final Rail rail;
    private final Settings settings;
    private final FileSender sender;
    private final ReportCollector collector;
    private final ReportImporter importer;
    private final Backoff backoff = new Backoff(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
    private long nextAttemptAtMs = Long.MIN_VALUE;
    private long nextCollectionAtMs = Long.MIN_VALUE;
    private volatile String failure = "";
    private volatile List<Problem> problems = List.of();

    /** The log has every report that the bank had at this time. It is reset when an exchange fails. */
    private volatile long collectedAtMs = Long.MIN_VALUE;

    /** The cut-off of the oldest unsent entry. The loop compares it, because a step may block for long. */
    private volatile long dueAtMs = Long.MAX_VALUE;

    RailWorker(Rail rail, Settings settings, Path temporaryFile) {
        this.rail = rail;
        this.settings = settings;
        sender = new FileSender(rail, settings.files(), settings.ignoredReports(), temporaryFile);
        collector = new ReportCollector(rail);
        importer = new ReportImporter(rail, collector, settings.ignoredReports(), settings.rejectionCodes());
    }

    /** Another thread calls this often. */
    void renewLease() throws IOException {
        rail.lease().renewWhileBlocked();
    }

    /** Does all work that is due. It throws only if the archive or its index is unusable. */
    void runStep() throws IOException {
        RailState state = rail.log().catchUp();
        dueAtMs = sender.findDueTimeMs(state).orElse(Long.MAX_VALUE);
        boolean mayLead = rail.lease().isAvailable(state);
        if (rail.environment().getMonotonicMs() >= nextAttemptAtMs) {
            try {
                exchangeFiles(mayLead && sender.isFileDue(state));
            } catch (IOException | RuntimeException e) {
                if (RailIndex.isDamage(e)) {
                    throw e;
                }
                LOG.warn("The exchange of files with the bank failed, and will be repeated: {}", e.toString());
                collectedAtMs = Long.MIN_VALUE;
                failure = Objects.requireNonNullElse(e.getMessage(), e.toString());
                nextAttemptAtMs = rail.environment().getMonotonicMs() + backoff.increaseDelayMs();
                rail.bank().disconnect();
            }
        }
        rail.lease().releaseIfHeld();
        problems = describeProblems();
    }

    private void exchangeFiles(boolean sendsFiles) throws IOException {
        try {
            if (sendsFiles) {
                sendFiles();
            }
        } catch (IOException e) {
            // A file that cannot be sent must not stop the reports about the earlier ones.
            rail.bank().disconnect();
            try {
                importReports(() -> true);
            } catch (IOException other) {
                e.addSuppressed(other);
            }
            throw e;
        }
        // A file that has become due goes before the remaining reports.
        importReports(() -> {
            RailState state = rail.log().getIndex().getState();
            return sendsFiles || !sender.isFileDue(state) || !rail.lease().isAvailable(state);
        });
        failure = "";
        backoff.resetDelay();
    }

    private void sendFiles() throws IOException {
        rail.bank().checkConnection();
        if (rail.lease().acquire(sender::isFileDue)) {
            sender.sendDueFiles(new FileSender.Reports() {
                @Override
                public void listReports() throws IOException {
                    collector.listReports();
                }

                @Override
                public boolean importReports() throws IOException {
                    boolean _ = collector.collectReports(() -> true);
                    importer.importReports(() -> true);
                    return importer.listProblems().isEmpty();
                }
            });
        }
    }

    private void importReports(BooleanSupplier mayContinue) throws IOException {
        long startMs = rail.environment().getMonotonicMs();
        if (startMs >= nextCollectionAtMs || !failure.isEmpty()) {
            rail.lease().releaseIfHeld();
            rail.bank().checkConnection();
            if (collector.collectReports(mayContinue)) {
                nextCollectionAtMs = startMs + settings.reportIntervalMs();
                collectedAtMs = startMs;
            }
        }
        importer.importReports(mayContinue);
    }

    private List<Problem> describeProblems() {
        List<Problem> found = new ArrayList<>();
        long sentBeforeMs = rail.environment().getWallClockMs() - settings.acknowledgementTimeoutMs();
        List<String> files = rail.log().getIndex().listUnacknowledgedFiles().stream()
                .filter(file -> file.getSentAtMs() <= sentBeforeMs
                        && !settings.ignoredReports().hasName(file.getName()))
                .map(file -> file.getName() + ": "
                        + (file.getProblem().isEmpty() ? "no acknowledgement has arrived" : file.getProblem()))
                .toList();
        if (!files.isEmpty()) {
            found.add(
                    new Problem(
                            "bank_file_unacknowledged",
                            Severity.CRITICAL,
                            "The bank has not accepted %d files. %s.".formatted(files.size(), joinFirst(files)),
                            "Ask the bank about each, and never upload one again. Its payouts stay submitted until a report settles or rejects them."));
        }
        List<String> reports = importer.listProblems();
        if (!reports.isEmpty()) {
            found.add(
                    new Problem(
                            "bank_report_unusable",
                            Severity.CRITICAL,
                            "%d reports of the bank were not imported whole. %s."
                                    .formatted(reports.size(), joinFirst(reports)),
                            "It may have returns or dishonors, so replacements wait. Have the bank deliver it whole under the same name. If nothing of it is missing from other reports, add REPORT_ID=REASON to provider.options.ignored_reports."));
        }
        return found;
    }

    private static String joinFirst(List<String> descriptions) {
        return descriptions.stream().limit(MAX_NAMED_PROBLEMS).collect(Collectors.joining("; "));
    }

    /** Returns whether the log has listed every report that the bank had about one report interval ago. Any thread may call it. */
    boolean areReportsCurrent() {
        return collectedAtMs >= rail.environment().getMonotonicMs() - settings.reportIntervalMs() - MAX_IMPORT_DELAY_MS;
    }

    /** It does not block, and any thread may call it. */
    List<Problem> listProblems() {
        boolean isLate = rail.environment().getWallClockMs() - MAX_FILE_DELAY_MS > dueAtMs;
        if (!isLate && failure.isEmpty()) {
            return problems;
        }
        Problem delay = new Problem(
                "bank_files_delayed",
                isLate ? Severity.CRITICAL : Severity.WARNING,
                (isLate ? "The file of the cut-off at %s is not sent. ".formatted(Instant.ofEpochMilli(dueAtMs)) : "")
                        + (failure.isEmpty() ? "" : "The exchange with the bank's server has failed: " + failure),
                "Check the bank's SFTP server, provider.options and the bank credential. The gateways go on by themselves, so upload nothing by hand.");
        return Stream.concat(Stream.of(delay), problems.stream()).toList();
    }
}
