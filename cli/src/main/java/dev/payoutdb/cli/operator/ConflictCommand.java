package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.Payout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists, exports and settles the payouts that the bank's receipts contradict. */
@Command(
        name = "conflict",
        description = "List, export and settle payouts with a mismatched or late receipt.",
        subcommands = {
            ConflictCommand.ListCommand.class,
            ConflictCommand.ExportCommand.class,
            ConflictCommand.SettleCommand.class
        })
public final class ConflictCommand {
    private ConflictCommand() {}

    @Command(name = "list", description = "List the payouts with an open conflict. Exits with 4 if there is one.")
    static final class ListCommand extends OperatorCommand {
        @Mixin
        PayoutListOptions list;

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
            return list.printPayouts(
                    operator.listConflicts(),
                    terminal,
                    json,
                    "No payout has an open conflict.",
                    "Next: ask the bank about each, and record its answer with payoutdb conflict settle",
                    ExitCodes.ATTENTION);
        }
    }

    @Command(name = "export", description = "Write the payouts with an open conflict.")
    static final class ExportCommand extends OperatorCommand {
        @Mixin
        ExportOptions export;

        @Override
        protected boolean isLongRunning() {
            return true;
        }

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) throws IOException {
            export.saveExport(operator.exportConflicts(), 0, terminal, json);
            return ExitCodes.OK;
        }
    }

    @Command(
            name = "settle",
            description = "Record that conflicts were reviewed with the bank, which ends their alarm.")
    static final class SettleCommand extends OperatorCommand {
        @Parameters(paramLabel = "KEY", arity = "1..*", description = "Idempotency keys.")
        List<String> keys = new ArrayList<>();

        @Option(
                names = "--bank-confirmation",
                required = true,
                paramLabel = "TEXT",
                description = "The bank's answer, or a reference to it.")
        String bankConfirmation;

        @Option(
                names = "--receipts-reversed",
                description =
                        "The bank confirms that the mismatched receipts moved no money, so the payouts may be cancelled and replaced.")
        boolean receiptsReversed;

        @Mixin
        ReasonOption reason;

        @Mixin
        ConfirmationOption confirmation;

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            List<Payout> payouts = client.openSession().lookUpPayouts(keys).stream()
                    .map(Result::getOrThrow)
                    .toList();
            if (!json) {
                terminal.printTable(PayoutCommand.createTable(payouts));
            }
            terminal.confirm(
                    confirmation.isConfirmed,
                    receiptsReversed
                            ? "If the bank did pay these receipts, a replacement pays the worker twice."
                            : "Settle these conflicts?",
                    "yes");
            return BulkAction.run(
                    terminal,
                    json,
                    payouts,
                    Payout::idempotencyKey,
                    payout -> operator.settleConflict(
                            payout.idempotencyKey(), payout.version(), bankConfirmation, receiptsReversed, reason.text),
                    payout -> "conflict settled; the payout is " + payout.state());
        }
    }
}
