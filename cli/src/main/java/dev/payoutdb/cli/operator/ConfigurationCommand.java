package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import java.io.IOException;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Confirms the values that differ after a forced failover or a restore. */
@Command(
        name = "configuration",
        description = "Confirm a topology value after a forced failover or a restore, or a statement about the bank.",
        subcommands = ConfigurationCommand.ConfirmCommand.class)
public final class ConfigurationCommand {
    private ConfigurationCommand() {}

    @Command(
            name = "confirm",
            description =
                    "Let a value of the witnesses' topology files replace the one in force. 'status' lists the differences.")
    static final class ConfirmCommand extends OperatorCommand {
        @Parameters(paramLabel = "FIELD=VALUE", description = "As 'status' shows it.")
        String assignment = "";

        @ArgGroup(multiplicity = "1")
        ShardSelection selection;

        @Mixin
        ReasonOption reason;

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            int separatorIndex = assignment.indexOf('=');
            if (separatorIndex < 1) {
                throw new CommandException("Expected FIELD=VALUE, was " + assignment);
            }
            return BulkAction.run(
                    terminal,
                    json,
                    selection.selectShards(operator),
                    shard -> "shard " + shard.shard(),
                    shard -> operator.confirmConfiguration(
                            shard.shard(),
                            assignment.substring(0, separatorIndex),
                            assignment.substring(separatorIndex + 1),
                            reason.text),
                    confirmed -> "confirmed " + confirmed.field());
        }
    }
}
