package dev.payoutdb.server.gateway.nacha;

import dev.payoutdb.core.proto.RailReport;
import dev.payoutdb.core.proto.RailSegment;
import dev.payoutdb.core.proto.RailState;
import dev.payoutdb.core.proto.ReportDelivery;
import dev.payoutdb.server.gateway.nacha.BankServer.Report;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the bank's outbound directory into the archive. A bank may delete a report at its download, so the log has each delivery
 * before that, and the bytes are archived without a lease, and whatever they are. See journal/bank-reports.md.
 */
final class ReportCollector {
    /** A file can change without a new size or time, so one part in this many of the time goes to reading files again. */
    private static final long REREAD_TIME_DIVISOR = 20;

    private static final long MAX_REREAD_BUDGET_MS = 1_000;
    private static final long MIN_REPORT_AGE_MS = 60_000;

    /** Each file number that a report names before its file costs a segment, so a number beyond this distance counts as a typo. */
    private static final long MAX_PREMATURE_FILE_DISTANCE = 10_000;

    /** {@code delivery} was the last one of that name before the download. */
    private record Download(Report report, ReportDelivery delivery, ReportContent content) {}

    private final Rail rail;
    private final ReportStore store;
    private final ReportRegistry registry;
    private final Map<Report, Long> readAtMsByReport = new HashMap<>();
    private final Map<Report, String> readErrors = new HashMap<>();

    /** The last listing, oldest first, and the first segment that the log lacked before it. */
    private Map<String, Report> reportsByName = Map.of();

    private long listingSegmentNumber;

    /** It may be the only copy, so it is kept until the archive has it. */
    private @Nullable Download unarchivedDownload;

    private long rereadBudgetMs = MAX_REREAD_BUDGET_MS;
    private long budgetUpdatedAtMs;

    ReportCollector(Rail rail) {
        this.rail = rail;
        store = new ReportStore(rail);
        registry = store.getRegistry();
        budgetUpdatedAtMs = rail.environment().getMonotonicMs();
    }

    /** Lists and archives the reports for as long as {@code mayContinue}. Returns whether it has tried every new one. */
    boolean collectReports(BooleanSupplier mayContinue) throws IOException {
        archiveDownload();
        listReports();
        for (ReportDelivery delivery : registry.listOpenDeliveries()) {
            Report report = findListedReport(delivery).orElse(null);
            if (report != null && delivery.getContentHash().isEmpty()) {
                if (!mayContinue.getAsBoolean()) {
                    return false;
                }
                rail.log().catchUp();
                if (registry.isOpenAndUnchanged(delivery)) {
                    downloadReport(report, delivery);
                }
            }
        }
        rereadReports();
        return true;
    }

    /** Makes sure that the log has a delivery for each file that the bank's directory has now. */
    void listReports() throws IOException {
        while (true) {
            long segmentNumber = rail.log().catchUp().getNextSegment();
            Map<String, Report> listing = new LinkedHashMap<>();
            rail.bank().listReports().stream()
                    .sorted(Comparator.comparingLong(Report::modifiedAtMs).thenComparing(Report::name))
                    .forEach(report -> listing.putIfAbsent(report.name(), report));
            if (recordDeliveries(listing.values().stream().filter(this::isNew).toList(), segmentNumber)) {
                reportsByName = listing;
                listingSegmentNumber = segmentNumber;
                Set<Report> reports = Set.copyOf(listing.values());
                readAtMsByReport.keySet().retainAll(reports);
                readErrors.keySet().retainAll(reports);
                return;
            }
        }
    }

    private boolean isNew(Report report) {
        String listingId = report.computeListingId();
        return !registry.hasLegacyImport(listingId)
                && registry.findLastDelivery(report.name())
                        .filter(last -> last.getListingId().equals(listingId))
                        .isEmpty();
    }

    /** Returns false if another worker's listing since {@code segmentNumber} differs from {@code reports}, and so may be newer. */
    private boolean recordDeliveries(List<Report> reports, long segmentNumber) throws IOException {
        if (reports.isEmpty()) {
            return true;
        }
        long firstUnsentFile = findFirstUnsentFile();
        store.appendEvent(state -> {
            RailReport.Builder event = RailReport.newBuilder();
            for (Report report : reports) {
                if (isNew(report) && !hasDeliverySince(report.name(), segmentNumber)) {
                    event.addDeliveries(store.createDelivery(report, state).setFirstUnsentFile(firstUnsentFile));
                }
            }
            return Optional.of(event).filter(_ -> event.getDeliveriesCount() > 0);
        });
        return reports.stream().noneMatch(this::isNew);
    }

    private boolean hasDeliverySince(String name, long segmentNumber) {
        return registry.findLastDelivery(name)
                .filter(last -> last.getSegmentNumber() >= segmentNumber)
                .isPresent();
    }

    /** Returns the lowest number from which on no payment file had reached the bank when this call began. */
    private long findFirstUnsentFile() throws IOException {
        RailState state = rail.log().catchUp();
        boolean isOpenFileUnsent = state.hasOpenFile()
                && (!state.getIsOpenFileStaged() || rail.bank().hasStagedFile(state.getOpenFile()));
        return state.getStartedFileCount() + (isOpenFileUnsent ? 0 : 1);
    }

    private void downloadReport(Report report, ReportDelivery delivery) throws IOException {
        readAtMsByReport.put(report, rail.environment().getMonotonicMs());
        ReportContent content;
        try {
            content = new ReportContent(rail.bank().readReport(report));
        } catch (IOException e) {
            // Only a server that still answers shows that the fault is this report's.
            rail.bank().checkConnection();
            readErrors.put(report, "the report cannot be read: " + e.getMessage());
            return;
        }
        readErrors.remove(report);
        if (!content.getHash().equals(delivery.getContentHash())) {
            unarchivedDownload = new Download(report, delivery, content);
            archiveDownload();
        }
    }

    private void archiveDownload() throws IOException {
        Download download = unarchivedDownload;
        if (download == null) {
            return;
        }
        ReportDelivery listed = download.delivery();
        String hash = download.content().getHash();
        store.writeContent(download.content());
        // Content that was written after the listing may concern a file that was sent since.
        boolean isAsListed =
                listed.getContentHash().isEmpty() && download.content().getBytes().length == listed.getSizeBytes();
        long firstUnsentFile = isAsListed ? listed.getFirstUnsentFile() : findFirstUnsentFile();
        recordPrematureFiles(download.content(), firstUnsentFile);
        rail.log().catchUp();
        store.appendEvent(state -> {
            boolean isAwaited = listed.getContentHash().isEmpty() && registry.isOpenAndUnchanged(listed);
            if (!isAwaited
                    && registry.findLastDelivery(listed.getName())
                            .filter(last -> last.getContentHash().equals(hash))
                            .isPresent()) {
                return Optional.empty();
            }
            ReportDelivery.Builder delivery =
                    isAwaited ? listed.toBuilder() : store.createDelivery(download.report(), state);
            return Optional.of(RailReport.newBuilder()
                    .addDeliveries(delivery.setContentHash(hash).setFirstUnsentFile(firstUnsentFile)));
        });
        unarchivedDownload = null;
    }

    /**
     * Records each file that {@code content} names although the bank did not have it, even if the report is malformed. Its lines can
     * return in a corrected, extended or copied report, and nothing then tells them from the bank's own.
     */
    private void recordPrematureFiles(ReportContent content, long firstUnsentFile) throws IOException {
        for (long number : content.listFileNumbers(rail.log().getReferences())) {
            if (number >= firstUnsentFile && number < firstUnsentFile + MAX_PREMATURE_FILE_DISTANCE) {
                Optional<RailSegment> _ = rail.log()
                        .appendSegment(_ -> Optional.of(RailSegment.newBuilder().setPrematurelyReportedFile(number))
                                .filter(_ -> !rail.log().getIndex().wasReportedPrematurely(number)));
            }
        }
    }

    /** Reads each file at intervals that are proportional to its age, as far as the budget goes. */
    private void rereadReports() throws IOException {
        long nowMs = rail.environment().getMonotonicMs();
        long wallClockMs = rail.environment().getWallClockMs();
        rereadBudgetMs =
                Math.min(MAX_REREAD_BUDGET_MS, rereadBudgetMs + (nowMs - budgetUpdatedAtMs) / REREAD_TIME_DIVISOR);
        budgetUpdatedAtMs = nowMs;
        List<Report> reports = reportsByName.values().stream()
                .sorted(Comparator.comparingDouble(
                        report -> (readAtMsByReport.getOrDefault(report, Long.MIN_VALUE / 2) - nowMs)
                                / (double) (Math.abs(wallClockMs - report.modifiedAtMs()) + MIN_REPORT_AGE_MS)))
                .toList();
        try {
            for (Report report : reports) {
                if (rail.environment().getMonotonicMs() - nowMs >= rereadBudgetMs) {
                    return;
                }
                ReportDelivery last = registry.findLastDelivery(report.name()).orElse(null);
                if (last != null
                        && last.getListingId().equals(report.computeListingId())
                        && !(last.getContentHash().isEmpty()
                                && last.getClosure().isEmpty())) {
                    downloadReport(report, last);
                }
            }
        } finally {
            rereadBudgetMs -= rail.environment().getMonotonicMs() - nowMs;
        }
    }

    private Optional<Report> findListedReport(ReportDelivery delivery) {
        return findReport(delivery.getName(), delivery.getListingId());
    }

    /** Returns the file of the last listing that has {@code name} and {@code listingId}. */
    Optional<Report> findReport(String name, String listingId) {
        return Optional.ofNullable(reportsByName.get(name))
                .filter(report -> report.computeListingId().equals(listingId));
    }

    boolean hasListing() {
        return listingSegmentNumber > 0;
    }

    /** Returns whether a listing that began after {@code delivery} was recorded has lacked it. */
    boolean hasVanished(ReportDelivery delivery) {
        return delivery.getSegmentNumber() < listingSegmentNumber
                && findListedReport(delivery).isEmpty();
    }

    /** Returns why the archive lacks the bytes of {@code delivery}, or nothing if a download may still come. */
    Optional<String> findDownloadError(ReportDelivery delivery) {
        return hasVanished(delivery)
                ? Optional.of("the report was deleted or changed before a gateway had archived it")
                : findListedReport(delivery).map(readErrors::get);
    }
}
