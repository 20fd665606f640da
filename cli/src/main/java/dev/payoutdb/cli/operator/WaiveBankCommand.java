package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.model.GapLedger;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lets ledgers do without the receipt log of a closed bank. */
@Command(
        name = "waive-bank",
        description =
                "Go on without the receipt log of a closed bank, and withhold all that it may have paid. Asks first.")
final class WaiveBankCommand extends LedgerCommand.SelectionCommand {
    @Mixin
    ReasonOption reason;

    @Mixin
    ConfirmationOption confirmation;

    @Option(
            names = "--provider",
            required = true,
            paramLabel = "URL",
            description = "The closed bank, as payoutdb status names it.")
    String provider;

    @Override
    int runOnLedgers(List<GapLedger> ledgers, OperatorClient operator, Terminal terminal)
            throws IOException, InterruptedException {
        terminal.printNote("Every pending payout becomes uncertain, and is sent only if you cancel and reissue it.");
        terminal.confirm(
                confirmation.isConfirmed,
                "If the shards have lost payouts that this bank paid, running their payroll again pays them twice.",
                "waive");
        return BulkAction.run(
                terminal,
                json,
                ledgers,
                GapLedger::id,
                ledger -> operator.waiveBank(ledger.id(), provider, reason.text),
                ledger -> "the bank is waived. Next: payoutdb ledger show " + ledger.id());
    }
}
