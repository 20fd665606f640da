package dev.payoutdb.cli.operator;

import static java.util.Objects.requireNonNullElse;

import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.cli.support.TotalsBuilder;
import dev.payoutdb.client.model.Attribution;
import dev.payoutdb.client.model.GapLedger;
import dev.payoutdb.client.model.GapStatus;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.Total;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints gap ledgers. */
final class LedgerView {
    static final String LOST_ACTIONS_STEP =
            "Next: run the later payrolls again, and repeat every cancellation, resolution, write-off, reissue and token revocation of that time,"
                    + " all in their original order."
                    + " The outbox stays paused until you state with a resume that you have.";

    private LedgerView() {}

    static Table createTable(List<GapLedger> ledgers) {
        Table table = new Table(
                "LEDGER",
                "INCIDENT",
                "PROMOTED",
                "CAUSE",
                ">RECOVERED",
                ">RECONSTRUCTED",
                ">UNRESOLVED",
                ">UNCERTAIN",
                "SIGN-OFF");
        for (GapLedger ledger : ledgers) {
            table.addRow(
                    ledger.id(),
                    ledger.incidentId(),
                    Text.formatTime(ledger.promotedAt()),
                    ledger.cause() + (ledger.complete() ? "" : " (INCOMPLETE)"),
                    Text.formatCount(ledger.counts().recovered()),
                    Text.formatCount(ledger.counts().reconstructed()),
                    Text.formatCount(ledger.counts().unresolved()),
                    Text.formatCount(ledger.countEntries(PayoutState.UNCERTAIN)),
                    describeSignOff(ledger));
        }
        return table;
    }

    static List<Total> sumTotals(List<GapLedger> ledgers) {
        TotalsBuilder totals = new TotalsBuilder();
        ledgers.forEach(ledger -> ledger.totals().forEach(totals::add));
        return totals.build();
    }

    /** Prints the ledgers, their totals, what is wrong with each, and the next steps. */
    static void printIncident(String id, List<GapLedger> ledgers, Terminal terminal) {
        terminal.printTable(createTable(ledgers));
        terminal.printLine("");
        List<Total> totals = sumTotals(ledgers);
        if (totals.isEmpty()) {
            terminal.printLine("No payouts are listed.");
        } else {
            terminal.printTable(TotalsBuilder.createTable(totals));
        }
        terminal.printLine("");
        if (ledgers.size() == 1) {
            printDetails(ledgers.getFirst(), terminal);
        }
        ledgers.forEach(ledger -> printProblems(ledger, terminal));
        List<GapLedger> open =
                ledgers.stream().filter(ledger -> !ledger.signedOff()).toList();
        long readyCount = open.stream()
                .filter(ledger -> ledger.signOffBlockers().isEmpty())
                .count();
        if (readyCount > 0) {
            terminal.printLine(
                    readyCount == open.size()
                            ? "Next: payoutdb ledger sign-off %s --reason TEXT".formatted(id)
                            : "%d of %d open ledgers can be signed off already.".formatted(readyCount, open.size()));
        }
        if (ledgers.stream().anyMatch(GapLedger::awaitsResume)) {
            terminal.printLine(LOST_ACTIONS_STEP);
        }
        if (totals.stream().anyMatch(LedgerView::awaitsResubmission)) {
            terminal.printLine(
                    "Next: run the same payroll again, with the same keys, to recover the unresolved payouts");
        }
        if (totals.stream().anyMatch(total -> total.state() == PayoutState.UNCERTAIN)) {
            terminal.printLine("Next: payoutdb uncertain list");
        }
    }

    private static void printDetails(GapLedger ledger, Terminal terminal) {
        terminal.printLine("Primary:    %s (epoch %d) to %s (epoch %d)"
                .formatted(
                        requireNonNullElse(ledger.oldPrimary(), "none"),
                        ledger.oldEpoch(),
                        ledger.newPrimary(),
                        ledger.newEpoch()));
        terminal.printLine("Positions:  after %d through %d".formatted(ledger.replayPosition(), ledger.endPosition()));
        terminal.printLine("Checked:    " + String.join(", ", ledger.sources().checked()));
        if (!ledger.sources().unreachable().isEmpty()) {
            terminal.printLine(
                    "No answer:  " + String.join(", ", ledger.sources().unreachable()));
        }
        if (ledger.requestedBy() != null) {
            terminal.printLine("Requested:  " + describeAttribution(ledger.requestedBy()));
        }
        if (ledger.signedOffBy() != null) {
            terminal.printLine("Signed off: " + describeAttribution(ledger.signedOffBy()));
        }
        GapLedger.Comparison comparison = ledger.comparison();
        if (comparison != null) {
            terminal.printLine("Bank log:   %s receipts compared, %s mismatches"
                    .formatted(
                            Text.formatCount(comparison.receiptCount()), Text.formatCount(comparison.mismatchCount())));
        }
        printEvent(terminal, ledger.timeline().lastHeartbeatAt(), "last heartbeat");
        printEvent(terminal, ledger.timeline().detectedAt(), "detected");
        printEvent(terminal, ledger.timeline().sealedAt(), "old primary fenced");
        printEvent(terminal, ledger.promotedAt(), "promoted");
        printEvent(terminal, ledger.reconciledAt(), "reconciled");
        printEvent(terminal, ledger.signedOffAt(), "signed off");
        terminal.printLine("");
    }

    private static void printEvent(Terminal terminal, @Nullable Instant time, String event) {
        if (time != null) {
            terminal.printLine("  %-24s  %s".formatted(time, event));
        }
    }

    private static void printProblems(GapLedger ledger, Terminal terminal) {
        if (ledger.unknownRange() != null) {
            terminal.printLine(
                    "%s is INCOMPLETE: payouts after position %d may be missing. Run every payroll of that time again."
                            .formatted(ledger.id(), ledger.unknownRange().afterPosition()));
        }
        ledger.sources()
                .waived()
                .forEach(waiver -> terminal.printLine(
                        "%s waives %s, which %s.".formatted(ledger.id(), waiver.name(), waiver.explanation())));
        if (ledger.salvage().salvagedCount() > 0) {
            terminal.printLine("%s has salvaged %s payouts, of which the shard still lacks %s.%s"
                    .formatted(
                            ledger.id(),
                            Text.formatCount(ledger.salvage().salvagedCount()),
                            Text.formatCount(ledger.salvage().missingCount()),
                            ledger.salvage().missingCount() == 0
                                    ? ""
                                    : " Next: payoutdb ledger salvage list " + ledger.id()));
        }
        if (ledger.assumption() != null) {
            terminal.printLine(ledger.id() + ": " + ledger.assumption());
        }
        ledger.signOffBlockers()
                .forEach(blocker -> terminal.printLine("%s is blocked: %s".formatted(ledger.id(), blocker)));
        if (ledger.contradictionCount() > 0) {
            terminal.printLine("%s has %d contradictions, of which %d are settled:"
                    .formatted(ledger.id(), ledger.contradictionCount(), ledger.settledContradictionCount()));
            ledger.contradictions()
                    .forEach(contradiction -> terminal.printLine("  %s, in %s: %s"
                            .formatted(
                                    contradiction.idempotencyKey(),
                                    contradiction.source(),
                                    contradiction.explanation())));
        }
        for (String account : getWithheldAccounts(ledger)) {
            terminal.printLine(
                    "%s withholds the payouts of the account %s. See payoutdb ledger settle-contradictions --help"
                            .formatted(ledger.id(), account));
        }
        if (ledger.comparison() != null && ledger.comparison().mismatchCount() > 0) {
            terminal.printLine("%s differs from the bank's log. Next: payoutdb audit".formatted(ledger.id()));
        }
    }

    static boolean needsOperator(GapLedger ledger) {
        return !ledger.signedOff()
                || ledger.awaitsResume()
                || ledger.salvage().missingCount() > 0
                || ledger.totals().stream().anyMatch(LedgerView::awaitsResubmission)
                || ledger.countEntries(PayoutState.UNCERTAIN) > 0
                || ledger.contradictionCount() > ledger.settledContradictionCount()
                || !getWithheldAccounts(ledger).isEmpty();
    }

    private static boolean awaitsResubmission(Total total) {
        return total.status() == GapStatus.UNRESOLVED && total.state() == PayoutState.PENDING;
    }

    static List<String> getWithheldAccounts(GapLedger ledger) {
        return ledger.forced() == null ? List.of() : ledger.forced().withheldAccounts();
    }

    static String describeSignOff(GapLedger ledger) {
        if (!ledger.signedOff()) {
            return ledger.signOffBlockers().isEmpty() ? "ready" : "blocked";
        }
        return ledger.signedOffBy() == null
                ? "signed off automatically"
                : "signed off by " + ledger.signedOffBy().actor();
    }

    /** The reason of a forced failover has its statement on a second line. */
    static String describeAttribution(@Nullable Attribution attribution) {
        return attribution == null
                ? "-"
                : attribution.actor() + ": " + attribution.reason().replace("\n", " | ");
    }
}
