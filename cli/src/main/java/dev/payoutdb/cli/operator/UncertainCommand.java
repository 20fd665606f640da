package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.PayoutState;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists, exports and resolves the payouts that may have reached the bank. */
@Command(
        name = "uncertain",
        description = "List, export and resolve the payouts that may have reached the bank.",
        subcommands = {UncertainCommand.ListCommand.class, UncertainCommand.ExportCommand.class, ResolveCommand.class})
public final class UncertainCommand {
    private UncertainCommand() {}

    @Command(name = "list", description = "List uncertain payouts, in a ledger or not. Exits with 4 if there is one.")
    static final class ListCommand extends OperatorCommand {
        @Option(names = "--shard", paramLabel = "N", description = "Only this shard.")
        @Nullable
        Integer shard;

        @Mixin
        PayoutListOptions list;

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
            return list.printPayouts(
                    operator.listPayouts(shard, PayoutState.UNCERTAIN),
                    terminal,
                    json,
                    "No payout is uncertain.",
                    "Next: payoutdb uncertain export --output FILE, and ask the bank about each",
                    ExitCodes.ATTENTION);
        }
    }

    @Command(name = "export", description = "Write the uncertain payouts. 'uncertain resolve' reads the CSV file back.")
    static final class ExportCommand extends OperatorCommand {
        @Option(names = "--shard", paramLabel = "N", description = "Only this shard.")
        @Nullable
        Integer shard;

        @Mixin
        ExportOptions export;

        @Override
        protected boolean isLongRunning() {
            return true;
        }

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            export.saveExport(operator.exportPayouts(shard, PayoutState.UNCERTAIN), 0, terminal, json);
            return ExitCodes.OK;
        }
    }
}
