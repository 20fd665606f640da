package dev.payoutdb.server.gateway.nacha;

import dev.payoutdb.core.proto.RailReport;
import dev.payoutdb.server.gateway.nacha.BankServer.Report;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Adopts the imports by 0.7.0, which knew a report by its name, size and time. An adoption records the hash and the statements of the
 * archived copy, and no receipt, so that the report does not take effect again. See journal/bank-reports.md.
 */
final class LegacyImports {
    private final Rail rail;
    private final ReportStore store;
    private final ReportRegistry registry;
    private final ReportCollector collector;
    private final IgnoredReports ignoredReports;
    private final List<String> rejectionCodes;

    LegacyImports(Rail rail, ReportCollector collector, IgnoredReports ignoredReports, List<String> rejectionCodes) {
        this.rail = rail;
        this.collector = collector;
        this.ignoredReports = ignoredReports;
        this.rejectionCodes = rejectionCodes;
        store = new ReportStore(rail);
        registry = store.getRegistry();
    }

    /** Adopts imports for as long as {@code mayContinue}, and returns whether none is left. */
    boolean adoptImports(BooleanSupplier mayContinue) throws IOException {
        // Their order is unknown, and an acknowledgement may match only once the rejections that preceded it are
        // adopted.
        int previousCount = 0;
        for (List<RailReport> imports = registry.listLegacyImports();
                !imports.isEmpty();
                imports = registry.listLegacyImports()) {
            for (RailReport legacy : imports) {
                if (!collector.hasListing() || !mayContinue.getAsBoolean()) {
                    return false;
                }
                rail.log().catchUp();
                if (registry.hasLegacyImport(legacy.getId())) {
                    adoptImport(legacy, imports.size() == previousCount);
                }
            }
            previousCount = imports.size();
        }
        return true;
    }

    private void adoptImport(RailReport legacy, boolean isLastAttempt) throws IOException {
        RailReport.Builder event = RailReport.newBuilder().setAdoptedId(legacy.getId());
        boolean isWhole = legacy.getWarning().isEmpty();
        boolean isAcknowledgement = ReportContent.isAcknowledgementName(legacy.getName());
        ReportContent content = store.findContent(legacy.getId()).orElse(null);
        // An acknowledgement had a warning only for premature lines, which the bank may repeat byte for byte.
        if (content != null && (isWhole || !isAcknowledgement)) {
            event.setImportedHash(content.getHash()).setIsWhole(isWhole);
            try {
                if (isAcknowledgement) {
                    event.addAllStatements(new AcknowledgementReport(
                                    AcknowledgementReader.readLines(content, rejectionCodes), Long.MAX_VALUE, rail)
                            .getStatements());
                }
            } catch (ReportException _) {
                if (!isLastAttempt) {
                    return;
                }
            }
        }
        Optional<Report> listed = collector.findReport(legacy.getName(), legacy.getId());
        if (content != null && listed.isPresent()) {
            store.writeContent(content);
        }
        // With 0.7.0, an operator dismissed a warning by deleting the report or by listing its name.
        boolean isOpen = !isWhole && !ignoredReports.hasName(legacy.getName());
        store.appendEvent(state -> {
            RailReport.Builder adoption = event.clone();
            if (content != null && listed.isPresent()) {
                adoption.addDeliveries(store.createDelivery(listed.get(), state)
                        .setContentHash(content.getHash())
                        .setWarning(legacy.getWarning())
                        .setClosure(isOpen ? "" : "0.7.0 has imported it"));
            }
            return Optional.of(adoption).filter(_ -> registry.hasLegacyImport(legacy.getId()));
        });
    }
}
