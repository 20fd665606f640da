package dev.payoutdb.server.gateway.nacha;

import dev.payoutdb.core.proto.RailReport;
import dev.payoutdb.core.proto.ReportDelivery;
import dev.payoutdb.core.proto.ReportStatement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** What the log's events say about the bank's reports. It is thread-safe. See journal/bank-reports.md. */
final class ReportRegistry {
    private final Map<String, ReportDelivery> openDeliveriesById = new LinkedHashMap<>();
    private final Map<String, ReportDelivery> lastDeliveriesByName = new HashMap<>();
    private final Map<String, Boolean> isWholeByImportedHash = new HashMap<>();
    private final Map<Long, List<List<ReportStatement>>> statementsByFile = new HashMap<>();
    private final Map<String, RailReport> legacyImportsById = new LinkedHashMap<>();
    private long acknowledgementCount;

    /** Applies the events in the order of the log. An import by 0.7.0 may come at any time before its adoption. */
    synchronized void applyEvent(RailReport event) {
        if (event.getSegmentNumber() == 0) {
            legacyImportsById.put(event.getId(), event);
            return;
        }
        legacyImportsById.remove(event.getAdoptedId());
        for (ReportDelivery delivery : event.getDeliveriesList()) {
            if (delivery.getClosure().isEmpty()) {
                openDeliveriesById.put(delivery.getId(), delivery);
            } else {
                openDeliveriesById.remove(delivery.getId());
            }
            lastDeliveriesByName.merge(
                    delivery.getName(),
                    delivery,
                    (last, next) -> next.getSegmentNumber() >= last.getSegmentNumber() ? next : last);
        }
        if (!event.getImportedHash().isEmpty()) {
            isWholeByImportedHash.putIfAbsent(event.getImportedHash(), event.getIsWhole());
        }
        if (event.getStatementsCount() > 0) {
            acknowledgementCount++;
            event.getStatementsList().stream()
                    .collect(Collectors.groupingBy(ReportStatement::getFileNumber))
                    .forEach((number, statements) -> statementsByFile
                            .computeIfAbsent(number, _ -> new ArrayList<>())
                            .add(statements));
        }
    }

    /** Returns whether the bank may have reported something that the log's receipts lack. */
    synchronized boolean hasOpenReports() {
        return !openDeliveriesById.isEmpty() || !legacyImportsById.isEmpty();
    }

    /** Returns them in the order of their listing. */
    synchronized List<ReportDelivery> listOpenDeliveries() {
        return List.copyOf(openDeliveriesById.values());
    }

    /** Returns whether {@code delivery} is open, and no event has changed it since it was read. */
    synchronized boolean isOpenAndUnchanged(ReportDelivery delivery) {
        return delivery.equals(openDeliveriesById.get(delivery.getId()));
    }

    synchronized Optional<ReportDelivery> findLastDelivery(String name) {
        return Optional.ofNullable(lastDeliveriesByName.get(name));
    }

    synchronized boolean isImported(String contentHash) {
        return isWholeByImportedHash.containsKey(contentHash);
    }

    synchronized boolean isImportedWhole(String contentHash) {
        return isWholeByImportedHash.getOrDefault(contentHash, false);
    }

    /** Returns the statements of each acknowledgement about a file, in the order of the log. */
    synchronized List<List<ReportStatement>> listStatements(long fileNumber) {
        return List.copyOf(statementsByFile.getOrDefault(fileNumber, List.of()));
    }

    /** Returns the number of events with statements. */
    synchronized long getAcknowledgementCount() {
        return acknowledgementCount;
    }

    /** Returns the imports by 0.7.0 that no event has adopted. */
    synchronized List<RailReport> listLegacyImports() {
        return List.copyOf(legacyImportsById.values());
    }

    synchronized boolean hasLegacyImport(String listingId) {
        return legacyImportsById.containsKey(listingId);
    }
}
