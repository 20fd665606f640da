package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Lists the pending payouts that the bank has rejected. */
@Command(
        name = "rejected",
        description = "List the pending payouts that the bank has rejected.",
        subcommands = RejectedCommand.ListCommand.class)
public final class RejectedCommand {
    private RejectedCommand() {}

    @Command(name = "list", description = "List rejected payouts with the bank's error. Exits with 4 if there is one.")
    static final class ListCommand extends OperatorCommand {
        @Mixin
        PayoutListOptions list;

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
            return list.printPayouts(
                    operator.listRejectedPayouts(),
                    terminal,
                    json,
                    "No pending payout has been rejected.",
                    "Next: correct the cause and wait for the next attempt, or cancel a bad payout and replace it",
                    ExitCodes.ATTENTION);
        }
    }
}
