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
    private static final String OVERDUE_DESCRIPTION = "Select the submitted payouts whose result is overdue instead.";

    private UncertainCommand() {}

    @Command(name = "list", description = "List uncertain payouts, in a ledger or not. Exits with 4 if there is one.")
    static final class ListCommand extends OperatorCommand {
        @Option(names = "--shard", paramLabel = "N", description = "Only this shard.")
        @Nullable
        Integer shard;

        @Option(names = "--overdue", description = OVERDUE_DESCRIPTION)
        boolean selectsOverdue;

        @Mixin
        PayoutListOptions list;

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
            return list.printPayouts(
                    selectsOverdue
                            ? operator.listOverduePayouts(shard)
                            : operator.listPayouts(shard, PayoutState.UNCERTAIN),
                    terminal,
                    json,
                    selectsOverdue ? "No payout is overdue." : "No payout is uncertain.",
                    "Next: payoutdb uncertain export%s --output FILE, and ask the bank about each"
                            .formatted(selectsOverdue ? " --overdue" : ""),
                    ExitCodes.ATTENTION);
        }
    }

    @Command(name = "export", description = "Write the uncertain payouts. 'uncertain resolve' reads the CSV file back.")
    static final class ExportCommand extends OperatorCommand {
        @Option(names = "--shard", paramLabel = "N", description = "Only this shard.")
        @Nullable
        Integer shard;

        @Option(names = "--overdue", description = OVERDUE_DESCRIPTION)
        boolean selectsOverdue;

        @Mixin
        ExportOptions export;

        @Override
        protected boolean isLongRunning() {
            return true;
        }

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            export.saveExport(
                    selectsOverdue
                            ? operator.exportOverduePayouts(shard)
                            : operator.exportPayouts(shard, PayoutState.UNCERTAIN),
                    0,
                    terminal,
                    json);
            return ExitCodes.OK;
        }
    }
}
