package dev.payoutdb.server.gateway.nacha;

import com.google.common.io.ByteSource;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.proto.RailReport;
import dev.payoutdb.core.proto.RailSegment;
import dev.payoutdb.core.proto.RailState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReportDelivery;
import dev.payoutdb.server.gateway.nacha.BankServer.Report;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the bytes of the bank's reports in the archive, and appends their events to its log. */
record ReportStore(Rail rail) {
    private static final Logger LOG = LoggerFactory.getLogger(ReportStore.class);
    static final String OBJECT_PREFIX = "report-";

    ReportRegistry getRegistry() {
        return rail.log().getIndex().getReports();
    }

    void writeContent(ReportContent content) throws IOException {
        if (!rail.archive().hasObject(OBJECT_PREFIX + content.getHash())) {
            rail.archive().createObject(OBJECT_PREFIX + content.getHash(), ByteSource.wrap(content.getBytes()));
        }
    }

    /** {@code id} is a content's hash, or the ID of an import by 0.7.0. */
    Optional<ReportContent> findContent(String id) throws IOException {
        try (InputStream input = rail.archive().openObject(OBJECT_PREFIX + id).orElse(null)) {
            return input == null ? Optional.empty() : Optional.of(new ReportContent(input.readAllBytes()));
        }
    }

    ReportContent readContent(ReportDelivery delivery) throws IOException, ReportException {
        String hash = delivery.getContentHash();
        return findContent(hash)
                .filter(content -> content.getHash().equals(hash))
                .orElseThrow(() -> new ReportException(
                        "its copy %s%s in the archive is lost or damaged".formatted(OBJECT_PREFIX, hash)));
    }

    /** Returns a new delivery for the segment that follows {@code state}. */
    ReportDelivery.Builder createDelivery(Report report, RailState state) {
        return ReportDelivery.newBuilder()
                .setId(rail.environment().drawId())
                .setSegmentNumber(state.getNextSegment())
                .setName(report.name())
                .setSizeBytes(report.sizeBytes())
                .setListingId(report.computeListingId());
    }

    /** Appends the event that {@code factory} returns for the state at the log's end, and returns whether there was one. */
    @CanIgnoreReturnValue
    boolean appendEvent(Function<RailState, Optional<RailReport.Builder>> factory) throws IOException {
        return rail.log()
                .appendSegment(state -> factory.apply(state).map(event -> createSegment(event, state)))
                .isPresent();
    }

    /** Appends {@code receipts} with {@code event}, which has the new state of {@code delivery}, unless another worker came first. */
    boolean finishDelivery(
            ReportDelivery delivery, RailReport.Builder event, List<Receipt> receipts, Predicate<RailState> condition)
            throws IOException {
        return rail.log()
                .appendSegment(state -> {
                    if (!getRegistry().isOpenAndUnchanged(delivery) || !condition.test(state)) {
                        return Optional.empty();
                    }
                    RailSegment.Builder segment = createSegment(event, state).addAllReceipts(receipts);
                    if (!rail.log().getIndex().hasReportEvent(delivery.getListingId())) {
                        segment.getImportedReportBuilder()
                                .setId(delivery.getListingId())
                                .setName(delivery.getName());
                    }
                    return Optional.of(segment);
                })
                .isPresent();
    }

    void closeDelivery(ReportDelivery delivery, String closure) throws IOException {
        RailReport.Builder event =
                RailReport.newBuilder().addDeliveries(delivery.toBuilder().setClosure(closure));
        if (finishDelivery(delivery, event, List.of(), _ -> true)) {
            LOG.info(
                    "Closed the bank's report={} with report_id={}: {}", delivery.getName(), delivery.getId(), closure);
        }
    }

    private static RailSegment.Builder createSegment(RailReport.Builder event, RailState state) {
        return RailSegment.newBuilder()
                .setImportedReport(
                        event.setId("event-" + state.getNextSegment()).setSegmentNumber(state.getNextSegment()));
    }
}
