package dev.payoutdb.server.gateway.nacha;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.primitives.Bytes;
import dev.payoutdb.core.proto.RailFile;
import dev.payoutdb.core.proto.RailReport;
import dev.payoutdb.core.proto.RailSegment;
import dev.payoutdb.core.proto.RailState;
import dev.payoutdb.server.gateway.nacha.BankServer.Report;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends the results in the bank's reports to the log. A report that cannot be used is named and skipped, and blocks no other. */
final class ReportImporter {
    private static final Logger LOG = LoggerFactory.getLogger(ReportImporter.class);
    private static final long MAX_REPORT_BYTES = 64 << 20;
    private static final int SEGMENT_RECEIPT_COUNT = 10_000;

    /** A report is checked again after another was imported, because it may have overtaken a rejection. An unreadable one has the count -1. */
    private record Refusal(String cause, long importedReportCount) {}

    private final Rail rail;
    private final List<String> ignoredNames;
    private final List<String> rejectionCodes;
    private final Map<Report, Refusal> refusals = new HashMap<>();
    private List<String> problems = List.of();

    ReportImporter(Rail rail, List<String> ignoredNames, List<String> rejectionCodes) {
        this.rejectionCodes = rejectionCodes;
        this.rail = rail;
        this.ignoredNames = ignoredNames;
    }

    /** Describes each report that was not imported whole, as of the last {@link #importReports}. */
    List<String> getProblems() {
        return problems;
    }

    /** Imports the new reports, oldest first, for as long as {@code mayContinue}. Returns whether it has dealt with all. */
    boolean importReports(BooleanSupplier mayContinue) throws IOException {
        List<Report> reports = rail.bank().listReports().stream()
                .filter(report -> !ignoredNames.contains(report.name()))
                .sorted(Comparator.comparingLong(Report::modifiedAtMs).thenComparing(Report::name))
                .toList();
        // Each listed report concerns files that the log had before.
        rail.log().catchUp();
        refusals.keySet().retainAll(Set.copyOf(reports));
        List<String> found = new ArrayList<>();
        for (Report report : reports) {
            if (isDue(report) && !(mayContinue.getAsBoolean() && importReport(report))) {
                return false;
            }
            findImported(report)
                    .map(RailReport::getWarning)
                    .or(() -> Optional.ofNullable(refusals.get(report)).map(Refusal::cause))
                    .filter(cause -> !cause.isEmpty())
                    .ifPresent(cause -> found.add(report.name() + ": " + cause));
        }
        problems = found;
        return true;
    }

    private boolean isDue(Report report) {
        Refusal refusal = refusals.get(report);
        return findImported(report).isEmpty()
                && (refusal == null || refusal.importedReportCount() != getImportedReportCount());
    }

    private long getImportedReportCount() {
        return rail.log().getIndex().getState().getImportedReportCount();
    }

    private Optional<RailReport> findImported(Report report) {
        return rail.log().getIndex().findReport(computeId(report));
    }

    private static String computeId(Report report) {
        return Hashing.sha256()
                .hashString(
                        "%d/%d/%s".formatted(report.sizeBytes(), report.modifiedAtMs(), report.name()),
                        StandardCharsets.UTF_8)
                .toString();
    }

    /** Returns false if another worker has the lease. */
    private boolean importReport(Report report) throws IOException {
        if (!rail.lease().isAvailable(rail.log().catchUp())) {
            return false;
        }
        long importedReportCount = getImportedReportCount();
        byte[] content;
        ParsedReport parsed;
        try {
            content = readReport(report);
            recordPrematureReport(content);
            parsed = Ascii.toLowerCase(report.name()).endsWith(".csv")
                    ? new AcknowledgementReport(AcknowledgementLine.parseReport(content, rejectionCodes), rail)
                    : new ReturnReport(content, rail.log());
        } catch (ReportException e) {
            if (refusals.put(
                            report,
                            new Refusal(
                                    Strings.nullToEmpty(e.getMessage()),
                                    e.getCause() instanceof IOException ? -1 : importedReportCount))
                    == null) {
                LOG.warn("Skipped the bank's report={}: {}", report.name(), e.getMessage());
            }
            return true;
        }
        if (!rail.lease().acquire(_ -> findImported(report).isEmpty())) {
            return findImported(report).isPresent();
        }
        String id = computeId(report);
        rail.archive().createObject("report-" + id, rail.lease().renewWhileReading(ByteSource.wrap(content)));
        RailSegment.Builder segment = RailSegment.newBuilder();
        RailReport.Builder imported = parsed.createReceipts(receipt -> {
            if (segment.addReceipts(receipt).getReceiptsCount() == SEGMENT_RECEIPT_COUNT) {
                rail.lease().appendSegment(segment);
                segment.clear();
            }
            rail.lease().renewIfDue();
        });
        rail.lease().appendSegment(segment.setImportedReport(imported.setId(id).setName(report.name())));
        LOG.info("Imported the bank's report={}", report.name());
        return true;
    }

    /**
     * Records that {@code content} names a file which the bank does not have yet, even if the report is malformed. Its lines can
     * return in a corrected, extended or copied report, and nothing then tells them from the bank's own.
     */
    private void recordPrematureReport(byte[] content) throws IOException {
        RailState state = rail.log().getIndex().getState();
        RailFile file = state.getOpenFile();
        if (state.hasOpenFile()
                && !rail.log().getIndex().wasReportedPrematurely(file)
                && Bytes.indexOf(content, file.getName().getBytes(StandardCharsets.US_ASCII)) >= 0
                && (!state.getIsOpenFileStaged() || rail.bank().hasStagedFile(file.getName()))) {
            Optional<RailSegment> _ = rail.log()
                    .appendSegment(
                            _ -> Optional.of(RailSegment.newBuilder().setPrematurelyReportedFile(file.getNumber())));
        }
    }

    private byte[] readReport(Report report) throws IOException, ReportException {
        if (report.sizeBytes() > MAX_REPORT_BYTES) {
            throw new ReportException(1, "the report has more than %d bytes".formatted(MAX_REPORT_BYTES));
        }
        try {
            return rail.bank().readReport(report);
        } catch (IOException e) {
            // Only a server that still answers shows that the fault is this report's.
            rail.bank().checkConnection();
            throw new ReportException(1, "the report cannot be read: " + e.getMessage(), e);
        }
    }
}
