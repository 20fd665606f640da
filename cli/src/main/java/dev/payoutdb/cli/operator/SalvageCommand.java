package dev.payoutdb.cli.operator;

import static java.util.Objects.requireNonNullElse;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.Export;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.model.ExportSummary;
import dev.payoutdb.client.model.GapLedger;
import dev.payoutdb.client.model.SalvagedPayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists, exports and dismisses the payouts that only a returned witness or node had. */
@Command(
        name = "salvage",
        description = "List, export and dismiss the payouts that only a returned witness or node had.",
        subcommands = {
            SalvageCommand.ListCommand.class,
            SalvageCommand.ExportCommand.class,
            SalvageCommand.DismissCommand.class
        })
final class SalvageCommand {
    private SalvageCommand() {}

    private static long countMissing(List<GapLedger> ledgers) {
        return ledgers.stream()
                .mapToLong(ledger -> ledger.salvage().missingCount())
                .sum();
    }

    /** A source often returns after later promotions, so {@code latest} is the newest incident that has missing payouts. */
    abstract static class SalvageSelectionCommand extends LedgerCommand.SelectionCommand {
        @Override
        List<GapLedger> filterLatestCandidates(List<GapLedger> ledgers) {
            List<GapLedger> candidates = ledgers.stream()
                    .filter(ledger -> ledger.salvage().missingCount() > 0)
                    .toList();
            return candidates.isEmpty() ? ledgers : candidates;
        }
    }

    @Command(name = "list", description = "List the salvaged payouts that the shards still lack.")
    static final class ListCommand extends SalvageSelectionCommand {
        @Option(
                names = "--limit",
                paramLabel = "N",
                defaultValue = "100",
                description = "The most payouts to show. Default: ${DEFAULT-VALUE}.")
        int limit;

        record Report(long missingCount, List<SalvagedPayout> payouts) {}

        @Override
        boolean isAction() {
            return false;
        }

        @Override
        int runOnLedgers(List<GapLedger> ledgers, OperatorClient operator, Terminal terminal) {
            checkUsage(limit >= 0, "--limit must be at least 0");
            List<SalvagedPayout> payouts = ledgers.stream()
                    .filter(ledger -> ledger.salvage().missingCount() > 0)
                    .flatMap(ledger -> operator.listSalvagedPayouts(ledger.id()).stream())
                    .filter(payout -> !payout.status().equals("stored")
                            && !payout.status().equals("dismissed"))
                    .limit(limit)
                    .toList();
            if (json) {
                terminal.printJson(new Report(countMissing(ledgers), payouts));
                return ExitCodes.OK;
            }
            Table table = new Table("KEY", "ACCOUNT", ">AMOUNT", "CURRENCY", "PAY RUN", "SOURCE", "STATUS");
            payouts.forEach(payout -> table.addRow(
                    payout.idempotencyKey(),
                    payout.accountId(),
                    Text.formatAmount(payout.amountMinor(), payout.currency()),
                    payout.currency(),
                    requireNonNullElse(payout.payRunId(), "-"),
                    payout.source(),
                    payout.status()));
            terminal.printTable(table);
            terminal.printLine("Listed %s of %s missing payouts."
                    .formatted(Text.formatCount((long) payouts.size()), Text.formatCount(countMissing(ledgers))));
            return ExitCodes.OK;
        }
    }

    @Command(
            name = "export",
            description =
                    "Write the payable ones, with their keys and whole account numbers, as a file for payoutdb pay.")
    static final class ExportCommand extends SalvageSelectionCommand {
        @Option(
                names = {"-o", "--output"},
                required = true,
                paramLabel = "F",
                description = "The file to write. Its name ends with .jsonl.")
        Path outputPath;

        @Override
        boolean isAction() {
            return false;
        }

        @Override
        protected boolean isLongRunning() {
            return true;
        }

        @Override
        boolean needsAllShards() {
            return true;
        }

        @Override
        int runOnLedgers(List<GapLedger> ledgers, OperatorClient operator, Terminal terminal) throws IOException {
            checkUsage(
                    outputPath.toString().endsWith(".jsonl"),
                    "--output must end with .jsonl, by which payoutdb pay knows the file");
            long missingCount = countMissing(ledgers);
            ExportSummary summary = ExportOptions.downloadFile(
                    id.equals(ledgers.getFirst().id())
                            ? operator.exportLedgerSalvage(id)
                            : operator.exportIncidentSalvage(id),
                    Export.Format.JSONL,
                    outputPath,
                    missingCount,
                    terminal);
            if (json) {
                terminal.printJson(summary);
            } else {
                terminal.printLine("Wrote %s payouts to %s.".formatted(Text.formatCount(summary.count()), outputPath));
            }
            if (summary.count() < missingCount) {
                terminal.printNote(
                        "%s others may be cancelled or paid, or lack their destination. See payoutdb ledger salvage list %s"
                                .formatted(Text.formatCount(missingCount - summary.count()), id));
            }
            if (summary.count() > 0) {
                terminal.printNote(
                        "Next: pay the file while the outbox is paused, and repeat the cancellations of that time before you resume it.");
            }
            return ExitCodes.OK;
        }
    }

    @Command(
            name = "dismiss",
            description = "State that the salvaged payouts which the shards still lack are not to be paid. Asks first.")
    static final class DismissCommand extends SalvageSelectionCommand {
        @Mixin
        ReasonOption reason;

        @Mixin
        ConfirmationOption confirmation;

        @Override
        int runOnLedgers(List<GapLedger> ledgers, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            List<GapLedger> targets = ledgers.stream()
                    .filter(ledger -> ledger.salvage().missingCount() > 0)
                    .toList();
            if (targets.isEmpty()) {
                terminal.printNote(id + " has no missing salvaged payouts.");
            } else {
                terminal.confirm(
                        confirmation.isConfirmed,
                        "This leaves %s payouts unpaid, which payoutdb ledger salvage list %s lists."
                                .formatted(Text.formatCount(countMissing(targets)), id),
                        "yes");
            }
            return BulkAction.run(
                    terminal,
                    json,
                    targets,
                    GapLedger::id,
                    ledger -> operator.dismissSalvage(
                            ledger.id(), ledger.salvage().salvagedCount(), reason.text),
                    _ -> "dismissed");
        }
    }
}
