package dev.payoutdb.server.gateway.nacha;

import com.google.common.base.Strings;
import dev.payoutdb.core.proto.RailReport;
import dev.payoutdb.core.proto.RailSegment;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReportDelivery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the results in the archived reports to the log, each content once. A delivery that cannot be used whole blocks no other. It
 * stays open until a whole one replaces it, or an operator dismisses it. See journal/bank-reports.md.
 */
final class ReportImporter {
    private static final Logger LOG = LoggerFactory.getLogger(ReportImporter.class);
    private static final int SEGMENT_RECEIPT_COUNT = 10_000;

    /** A later report of the same name counts as the same upload for this long. */
    private static final long MAX_UPLOAD_DURATION_MS = 600_000;

    /** An acknowledgement is checked again after another was imported, because it may have overtaken a rejection. */
    private record Refusal(String cause, long acknowledgementCount) {}

    private final Rail rail;
    private final ReportStore store;
    private final ReportRegistry registry;
    private final ReportCollector collector;
    private final LegacyImports legacyImports;
    private final IgnoredReports ignoredReports;
    private final List<String> rejectionCodes;
    private final Map<String, Refusal> refusalsById = new HashMap<>();

    /** By the ID of an open delivery: the last content that was found not to replace it. */
    private final Map<String, String> comparedHashesById = new HashMap<>();

    ReportImporter(Rail rail, ReportCollector collector, IgnoredReports ignoredReports, List<String> rejectionCodes) {
        this.rail = rail;
        this.collector = collector;
        this.ignoredReports = ignoredReports;
        this.rejectionCodes = rejectionCodes;
        store = new ReportStore(rail);
        registry = store.getRegistry();
        legacyImports = new LegacyImports(rail, collector, ignoredReports, rejectionCodes);
    }

    /** Describes each open delivery that only the bank or an operator can close, newest first. */
    List<String> listProblems() {
        return registry.listOpenDeliveries().reversed().stream()
                .flatMap(delivery -> findCause(delivery)
                        .map(cause -> "%s: %s (%sreport_id=%s)"
                                .formatted(
                                        delivery.getName(),
                                        cause,
                                        ReportContent.isTemporaryName(delivery.getName())
                                                ? "its name is that of a hidden or temporary file, "
                                                : "",
                                        delivery.getId()))
                        .stream())
                .toList();
    }

    private Optional<String> findCause(ReportDelivery delivery) {
        if (delivery.getContentHash().isEmpty()) {
            return collector.findDownloadError(delivery);
        }
        return delivery.getWarning().isEmpty()
                ? Optional.ofNullable(refusalsById.get(delivery.getId())).map(Refusal::cause)
                : Optional.of(delivery.getWarning());
    }

    /** Imports or closes the open deliveries, oldest first, for as long as {@code mayContinue}. */
    void importReports(BooleanSupplier mayContinue) throws IOException {
        if (!legacyImports.adoptImports(mayContinue)) {
            return;
        }
        long acknowledgementCount;
        do {
            acknowledgementCount = registry.getAcknowledgementCount();
            for (ReportDelivery delivery : registry.listOpenDeliveries()) {
                if (!mayContinue.getAsBoolean() || !processDelivery(delivery)) {
                    return;
                }
            }
        } while (acknowledgementCount != registry.getAcknowledgementCount());
        List<ReportDelivery> deliveries = registry.listOpenDeliveries();
        Set<String> openIds = deliveries.stream().map(ReportDelivery::getId).collect(Collectors.toSet());
        refusalsById.keySet().retainAll(openIds);
        comparedHashesById.keySet().retainAll(openIds);
        for (ReportDelivery delivery : deliveries) {
            if (findCause(delivery).isPresent()) {
                closeIfObsolete(delivery);
            }
        }
    }

    /** Returns false if another worker has the lease or has come first. */
    private boolean processDelivery(ReportDelivery delivery) throws IOException {
        Optional<String> reason = ignoredReports.findDismissalReason(delivery.getId());
        if (reason.isPresent()) {
            store.closeDelivery(delivery, "an operator has dismissed it: " + reason.get());
            return true;
        }
        if (delivery.getContentHash().isEmpty() || !delivery.getWarning().isEmpty()) {
            return true;
        }
        if (registry.isImported(delivery.getContentHash())) {
            store.closeDelivery(delivery, "its content was imported before");
            return true;
        }
        long acknowledgementCount = registry.getAcknowledgementCount();
        Refusal refusal = refusalsById.get(delivery.getId());
        if (refusal != null
                && (refusal.acknowledgementCount() == acknowledgementCount
                        || !ReportContent.isAcknowledgementName(delivery.getName()))) {
            return true;
        }
        if (!rail.lease().isAvailable(rail.log().catchUp())) {
            return false;
        }
        try {
            return registry.isOpenAndUnchanged(delivery) && importContent(delivery, store.readContent(delivery));
        } catch (ReportException e) {
            refusalsById.put(delivery.getId(), new Refusal(Strings.nullToEmpty(e.getMessage()), acknowledgementCount));
            if (refusal == null) {
                LOG.warn(
                        "Cannot use the bank's report={} with report_id={} and content_hash={}: {}",
                        delivery.getName(),
                        delivery.getId(),
                        delivery.getContentHash(),
                        e.getMessage());
            }
            return true;
        }
    }

    private boolean importContent(ReportDelivery delivery, ReportContent content) throws IOException, ReportException {
        String name = delivery.getName();
        if (content.isPdfDocument(name)) {
            store.closeDelivery(delivery, "it is a PDF document");
            return true;
        }
        if (ignoredReports.hasName(name)) {
            if (content.mayBeReport(name, rail.log().getReferences())) {
                throw new ReportException(
                        "it may be a report, and options.ignored_reports has its name. Remove that name to import it");
            }
            store.closeDelivery(delivery, "it is no report, and options.ignored_reports has its name");
            return true;
        }
        ParsedReport parsed = parseContent(delivery, content);
        // The results depend on the statements of all earlier acknowledgements, which the lease keeps unchanged.
        if (!rail.lease()
                .acquire(_ -> registry.isOpenAndUnchanged(delivery)
                        && !registry.isImported(content.getHash())
                        && registry.listLegacyImports().isEmpty())) {
            return false;
        }
        List<Receipt> receipts = new ArrayList<>();
        RailReport.Builder event = parsed.createReceipts(entryReceipts -> {
            receipts.addAll(entryReceipts);
            if (receipts.size() >= SEGMENT_RECEIPT_COUNT) {
                rail.lease().appendSegment(RailSegment.newBuilder().addAllReceipts(receipts));
                receipts.clear();
            }
            rail.lease().renewIfDue();
        });
        boolean isWhole = event.getWarning().isEmpty();
        event.setImportedHash(parsed.hasPrematureLines() ? "" : content.getHash())
                .setIsWhole(isWhole)
                .addDeliveries(delivery.toBuilder()
                        .setWarning(event.getWarning())
                        .setClosure(isWhole ? "it is imported" : ""));
        if (!store.finishDelivery(delivery, event, receipts, rail.lease()::isHeld)) {
            return false;
        }
        LOG.info(
                "Imported the bank's report={} with report_id={} and content_hash={}",
                name,
                delivery.getId(),
                content.getHash());
        return true;
    }

    private ParsedReport parseContent(ReportDelivery delivery, ReportContent content)
            throws IOException, ReportException {
        Optional<String> format = content.findOtherFormat();
        if (format.isPresent()) {
            throw new ReportException(1, "the file is %s, and neither NACHA nor CSV".formatted(format.get()));
        }
        return ReportContent.isAcknowledgementName(delivery.getName())
                ? new AcknowledgementReport(
                        AcknowledgementReader.readLines(content, rejectionCodes), delivery.getFirstUnsentFile(), rail)
                : new ReturnReport(content, rail.log());
    }

    private void closeIfObsolete(ReportDelivery delivery) throws IOException {
        String name = delivery.getName();
        if ((name.endsWith("/") || ReportContent.isTemporaryName(name))
                && delivery.getWarning().isEmpty()
                && collector.hasVanished(delivery)) {
            store.closeDelivery(
                    delivery, "it was a temporary file or an unreadable directory, and is no longer listed");
            return;
        }
        ReportDelivery last = registry.findLastDelivery(name).orElseThrow();
        String hash = last.getContentHash();
        if (registry.isImportedWhole(hash) && !hash.equals(comparedHashesById.get(delivery.getId()))) {
            if (isReplacedBy(delivery, last)) {
                store.closeDelivery(delivery, "report_id=%s replaces it".formatted(last.getId()));
            } else {
                comparedHashesById.put(delivery.getId(), hash);
            }
        }
    }

    /** A bank may use one name every day, so a later report replaces an earlier one only if it lacks nothing that is known of that. */
    private boolean isReplacedBy(ReportDelivery earlier, ReportDelivery later) throws IOException {
        boolean isSameUpload = rail.log().readCreatedAtMs(later.getSegmentNumber())
                        - rail.log().readCreatedAtMs(earlier.getSegmentNumber())
                <= MAX_UPLOAD_DURATION_MS;
        if (earlier.getContentHash().isEmpty()) {
            return isSameUpload && later.getSizeBytes() >= earlier.getSizeBytes();
        }
        try {
            BankReferences references = rail.log().getReferences();
            ReportContent content = store.readContent(earlier);
            return content.findOtherFormat().isEmpty()
                    && (isSameUpload || content.hasSubject(references))
                    && store.readContent(later).hasSubjectsOf(content, references);
        } catch (ReportException _) {
            return false;
        }
    }
}
