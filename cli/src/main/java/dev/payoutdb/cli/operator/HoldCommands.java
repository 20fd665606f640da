package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.HoldTexts;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.Listing;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayRunClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.HeldRow;
import dev.payoutdb.client.model.Hold;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The subcommands of {@code pay-run} about held runs. */
final class HoldCommands {
    private HoldCommands() {}

    @Command(name = "held", description = "List the runs that await an approval or their release time.")
    static final class HeldCommand extends OperatorCommand {
        @Option(
                names = "--limit",
                paramLabel = "N",
                defaultValue = "100",
                description = "The most runs to show. Default: ${DEFAULT-VALUE}.")
        private int limit;

        @Option(names = "--awaiting-approval", description = "Only the runs that await an approval.")
        private boolean onlyUnapproved;

        record HeldList(List<Hold> payRuns, boolean truncated, List<Integer> unavailableShards) {}

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
            checkUsage(limit >= 1, "--limit must be at least 1");
            MissingShards missing = new MissingShards();
            List<Hold> found = missing.streamAvailable(
                            onlyUnapproved
                                    ? client.openSession().listUnapprovedPayRuns()
                                    : client.openSession().listHeldPayRuns())
                    .limit(limit + 1L)
                    .toList();
            List<Hold> shown = found.subList(0, Math.min(limit, found.size()));
            if (json) {
                terminal.printJson(new HeldList(shown, found.size() > limit, missing.getShards()));
            } else if (found.isEmpty()) {
                terminal.printLine("No pay run matches.");
            } else {
                Table table = new Table("PAY RUN", "EMPLOYER", "STATE", "RELEASE TIME", ">ROWS", ">AMOUNT");
                shown.forEach(hold -> table.addRow(
                        hold.payRunId(),
                        hold.employer(),
                        hold.state(),
                        Text.formatTime(hold.releaseAt()),
                        Text.formatCount(hold.rowCount()),
                        HoldTexts.formatAmounts(hold.amounts())));
                terminal.printTable(table);
                if (found.size() > limit) {
                    terminal.printLine("There are more. Raise --limit.");
                }
            }
            return missing.reportShards(terminal, "pay runs", ExitCodes.OK);
        }
    }

    @Command(
            name = "review",
            description =
                    "Print every held row of the run, and then the digest that approves them. With --json, each is one line.")
    static final class ReviewCommand extends PayRunCommand.RunCommand {
        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
            PayRunClient run = client.openSession().openPayRun(payRunId);
            // The digest is read first, so that it never covers a row that is not printed.
            Hold hold = run.getPartialSummary().hold();
            run.listHeldRows().forEachPage(Listing.PAYOUT_PAGE_SIZE, rows -> printRows(rows, terminal));
            if (hold == null
                    || hold.digest() == null
                    || !hold.equals(run.getPartialSummary().hold())) {
                throw new CommandException(
                        ExitCodes.ATTENTION, "The run has changed during the review. Run the command again.");
            }
            if (json) {
                terminal.printJson(hold);
            } else {
                terminal.printLine("%s rows for %s, submitted by %s."
                        .formatted(
                                Text.formatCount(hold.rowCount()),
                                HoldTexts.formatAmounts(hold.amounts()),
                                String.join(", ", hold.submittedBy())));
                terminal.printLine("State: %s. Release time: %s."
                        .formatted(
                                hold.state(),
                                hold.releaseAt() == null ? "at the approval" : Text.formatTime(hold.releaseAt())));
                terminal.printLine("Digest: " + hold.digest());
            }
            return ExitCodes.OK;
        }

        private void printRows(List<HeldRow> rows, Terminal terminal) {
            if (json) {
                rows.forEach(terminal::printJson);
            } else if (!rows.isEmpty()) {
                Table table = new Table("KEY", "ACCOUNT", "SPLIT", ">AMOUNT", "CURRENCY", "ACCOUNT NUMBER", "REPLACES");
                rows.forEach(row -> table.addRow(
                        row.idempotencyKey(),
                        row.accountId(),
                        row.split(),
                        Text.formatAmount(row.amountMinor(), row.currency()),
                        row.currency(),
                        row.accountNumber(),
                        row.replaces()));
                terminal.printTable(table);
            }
        }
    }

    @Command(
            name = "approve",
            description =
                    "Approve the rows that pay-run review has shown. The run is sent at once, or at its release time.")
    static final class ApproveCommand extends PayRunCommand.RunCommand {
        @Option(
                names = "--digest",
                required = true,
                paramLabel = "DIGEST",
                description = "The last line of the review.")
        String digest;

        @Mixin
        ReasonOption reason;

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
            Hold hold = client.openSession().openPayRun(payRunId).approvePayRun(digest, reason.text);
            if (json) {
                terminal.printJson(hold);
            } else {
                terminal.printLine(HoldTexts.describeHold(hold));
            }
            return ExitCodes.OK;
        }
    }
}
