package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.HoldTexts;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.cli.support.TimeRangeOptions;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayRunClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.model.Attribution;
import dev.payoutdb.client.model.CancellationGroup;
import dev.payoutdb.client.model.PayRun;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.TimeRange;
import dev.payoutdb.client.model.Total;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sums, lists, exports and cancels one pay run. */
@Command(
        name = "pay-run",
        description = "Find, show, list, export, approve or cancel a pay run.",
        subcommands = {
            FindPayRunsCommand.class,
            PayRunCommand.ShowCommand.class,
            PayRunCommand.ListCommand.class,
            PayRunCommand.ExportCommand.class,
            HoldCommands.HeldCommand.class,
            HoldCommands.ReviewCommand.class,
            HoldCommands.ApproveCommand.class,
            PayRunCommand.CancelRunCommand.class
        })
public final class PayRunCommand {
    private PayRunCommand() {}

    /** Fails for an unknown run, whose empty list would look like a run without problems. */
    static PayRunClient openExistingPayRun(PayoutdbClient client, String payRunId) {
        PayRunClient run = client.openSession().openPayRun(payRunId);
        try {
            run.getSummary();
        } catch (PayoutdbException.UnavailableException error) {
            // The listing names the unavailable shards.
            if (error.getProblem().isUnanswered()) {
                throw error;
            }
        }
        return run;
    }

    static Table createTotalsTable(List<Total> totals) {
        Table table = new Table("STATE", ">PAYOUTS", ">AMOUNT", "CURRENCY");
        totals.forEach(total -> table.addRow(
                total.state() + (total.status() == null ? "" : ", " + total.status()),
                Text.formatCount(total.count()),
                Text.formatAmount(total.amountMinor(), total.currency()),
                total.currency()));
        return table;
    }

    private static void printSummary(PayRun run, Terminal terminal) {
        terminal.printLine(
                "Pay run %s is %s.".formatted(run.payRunId(), run.fullyPaid() ? "fully paid" : "not fully paid"));
        if (run.controlTotal() != null) {
            terminal.printLine("Control total: " + run.controlTotal()
                    + (run.controlTotal().equals("none") ? ", so rows that its file lacked would not be missed" : ""));
        }
        if (run.period() != null) {
            terminal.printLine("Period: %s, %s".formatted(run.period(), run.runType()));
        }
        if (run.hold() != null) {
            terminal.printLine(HoldTexts.describeHold(run.hold()));
        }
        if (!run.corrects().isEmpty()) {
            terminal.printLine("Corrects: " + String.join(", ", run.corrects()));
        }
        Attribution cancellation = run.cancellation();
        if (cancellation != null) {
            terminal.printLine("Cancelled by %s: %s".formatted(cancellation.actor(), cancellation.reason()));
            if (!run.cancelled()) {
                terminal.printLine("The cancellation has not reached every shard. Run payoutdb pay-run cancel again.");
            }
        }
        terminal.printTable(createTotalsTable(run.totals()));
        printCount(terminal, "Replacements among these", run.replacementCount());
        printCount(terminal, "Replaced outside this run", run.replacedElsewhereCount());
        printCount(terminal, "Cancelled on request or written off", run.withdrawnCount());
        printCount(terminal, "With an open conflict", run.conflictCount());
        printCount(terminal, "Rows of its file that have no payout in this run", run.missingCount());
        if (run.mayOmitPayouts()) {
            terminal.printLine(
                    "These totals may omit rows, because of a restore, a forced failover or an upgrade. Pay each of the run's files again under this ID, with --add-rows if pay asks for it. This note stays until every rebuilt payout is submitted again.");
        }
        if (!run.owed().isEmpty()) {
            terminal.printLine("Still owed (see payoutdb pay-run list --owed):");
            terminal.printTable(createTotalsTable(run.owed()));
        }
    }

    private static void printCount(Terminal terminal, String label, long count) {
        if (count > 0) {
            terminal.printLine(label + ": " + Text.formatCount(count));
        }
    }

    abstract static class RunCommand extends OperatorCommand {
        @Parameters(paramLabel = "ID", description = "The pay run's ID.")
        String payRunId;
    }

    static final class LineFilter {
        @Option(
                names = "--owed",
                description = "Only payouts that are pending or uncertain, or have failed and need a replacement.")
        boolean onlyOwed;

        @Option(
                names = "--state",
                paramLabel = "S",
                description = "Only payouts in this state: ${COMPLETION-CANDIDATES}.")
        @Nullable
        PayoutState state;
    }

    @Command(
            name = "show",
            description = "Show counts and amounts by state. Exits with 4 unless the run is fully paid.")
    static final class ShowCommand extends RunCommand {
        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
            PayRun run = client.openSession().openPayRun(payRunId).getSummary();
            if (json) {
                terminal.printJson(run);
            } else {
                printSummary(run, terminal);
            }
            return run.fullyPaid() ? ExitCodes.OK : ExitCodes.ATTENTION;
        }
    }

    @Command(
            name = "list",
            description =
                    "List the pay runs by pay time, or with ID that run's payouts. With --owed, exits with 4 if there is one.")
    static final class ListCommand extends OperatorCommand {
        @Parameters(paramLabel = "ID", arity = "0..1", description = "The pay run's ID.")
        @Nullable
        String payRunId;

        @Option(
                names = "--since",
                paramLabel = "TIME",
                converter = TimeRangeOptions.TimeConverter.class,
                description =
                        "Without ID: only runs paid at or after TIME. A date means its start in UTC. Default: the start of today, unless --before is given.")
        @Nullable
        Instant since;

        @Option(
                names = "--before",
                paramLabel = "TIME",
                converter = TimeRangeOptions.TimeConverter.class,
                description = "Without ID: only runs paid before TIME.")
        @Nullable
        Instant before;

        @ArgGroup
        LineFilter filter = new LineFilter();

        @Mixin
        PayoutListOptions list;

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
            if (payRunId == null) {
                checkUsage(!filter.onlyOwed && filter.state == null, "--owed and --state need the ID of a pay run");
                checkUsage(
                        since == null || before == null || since.isBefore(before),
                        "--since must be earlier than --before");
                TimeRange range = since == null && before == null
                        ? new TimeRange(Instant.now().truncatedTo(ChronoUnit.DAYS), null)
                        : new TimeRange(since, before);
                return PayRunPrinter.printRuns(operator.listPayRunsByTime(range), list.getLimit(), terminal, json);
            }
            checkUsage(since == null && before == null, "--since and --before list pay runs, and take no ID");
            PayRunClient run = openExistingPayRun(client, payRunId);
            return list.printPayouts(
                    filter.onlyOwed ? run.listOwedPayouts() : run.listPayouts(filter.state),
                    terminal,
                    json,
                    "No payout of the run matches.",
                    "payoutdb pay-run export writes them to a file.",
                    filter.onlyOwed ? ExitCodes.ATTENTION : ExitCodes.OK);
        }
    }

    @Command(name = "export", description = "Write the run's payouts as CSV or JSON Lines.")
    static final class ExportCommand extends RunCommand {
        @ArgGroup
        LineFilter filter = new LineFilter();

        @Mixin
        ExportOptions export;

        @Override
        protected boolean isLongRunning() {
            return true;
        }

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) throws IOException {
            long payoutCount =
                    client.openSession().openPayRun(payRunId).getSummary().payoutCount();
            boolean isFiltered = filter.onlyOwed || filter.state != null;
            export.saveExport(
                    operator.exportPayRun(payRunId, filter.state, filter.onlyOwed),
                    isFiltered ? 0 : payoutCount,
                    terminal,
                    json);
            return ExitCodes.OK;
        }
    }

    @Command(
            name = "cancel",
            description =
                    "Stop the run's unsent payouts, and all that it gets later. Exits with 4 if it was too late for one, or one is undecided or missing.")
    static final class CancelRunCommand extends RunCommand {
        private static final int MAX_SHOWN_COUNT = 20;

        @Mixin
        ReasonOption reason;

        @Mixin
        ConfirmationOption confirmation;

        @Option(
                names = "--allow-unknown",
                description = "Also stop a run without payouts, such as one that a restore lost.")
        boolean allowsUnknown;

        @Override
        protected boolean isLongRunning() {
            return true;
        }

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) throws IOException {
            terminal.confirm(
                    confirmation.isConfirmed,
                    "Cancel pay run %s? Nothing can be paid under this ID afterwards.".formatted(payRunId),
                    "yes");
            PayRunClient runClient = client.openSession().openPayRun(payRunId);
            PayRun run = runClient.cancelPayRun(reason.text, allowsUnknown);
            if (run.payoutCount() == 0) {
                terminal.printNote(
                        "The run has no payouts here, so check its ID. If it was lost, the bank may have paid some of it.");
            }
            if (json) {
                terminal.printJson(run);
            } else {
                printResult(run, runClient, terminal);
            }
            return run.countTooLate() + run.cancelledEarlierCount() + run.undecidedCount() + run.missingCount() == 0
                            && !run.mayOmitPayouts()
                    ? ExitCodes.OK
                    : ExitCodes.ATTENTION;
        }

        private static void printResult(PayRun run, PayRunClient runClient, Terminal terminal) {
            terminal.printTable(createTotalsTable(run.totals()));
            terminal.printLine("%s payouts are cancelled. It was too late for %s."
                    .formatted(Text.formatCount(run.stoppedCount()), Text.formatCount(run.countTooLate())));
            if (run.countTooLate() > 0) {
                terminal.printTable(PayoutCommand.createTable(runClient.listPayouts(null).stream()
                        .filter(payout -> payout.cancellationGroup() == CancellationGroup.TOO_LATE)
                        .limit(Math.min(run.countTooLate(), MAX_SHOWN_COUNT))
                        .toList()));
                terminal.printLine("payoutdb pay-run export writes every payout with its cancellation_group.");
                terminal.printLine("Pay a corrected file without these rows, under a new ID and with --corrects %s."
                        .formatted(run.payRunId()));
            }
            if (run.cancelledEarlierCount() > 0) {
                terminal.printLine(
                        "%s more were cancelled by their key before. Their reasons decide whether a corrected file may pay them: see the group cancelled_earlier in payoutdb pay-run export."
                                .formatted(Text.formatCount(run.cancelledEarlierCount())));
            }
            if (run.missingCount() > 0) {
                terminal.printLine(
                        "At least %s rows of the run's files have no payout in it. They are unsent, or have a payout outside the run, which this command does not stop. Before you pay a corrected file, pay each of the run's files again under this ID, which sends nothing, and leave out the rows that it reports in another run or in none."
                                .formatted(Text.formatCount(run.missingCount())));
            }
            if (run.mayOmitPayouts()) {
                terminal.printLine(
                        "These counts may omit rows that the bank paid before a restore, a forced failover or an upgrade. Pay each of the run's files again under this ID, which sends nothing, and repeat this command. This note stays until every rebuilt payout is submitted again.");
            }
            if (run.undecidedCount() > 0) {
                terminal.printLine(
                        "%s are undecided: each may still be paid, or be stopped. Do not pay a corrected file yet. payoutdb pay-run list --owed shows them. Replace or write off those that are cancelled. Write off any that a corrected file has already paid. Repeat this command until none is undecided."
                                .formatted(Text.formatCount(run.undecidedCount())));
            }
        }
    }
}
