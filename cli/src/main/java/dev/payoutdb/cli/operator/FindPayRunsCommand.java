package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists pay runs. */
@Command(name = "find", description = "List the pay runs, in the order of their IDs.")
final class FindPayRunsCommand extends OperatorCommand {
    @Parameters(paramLabel = "TEXT", arity = "0..1", description = "Only IDs that contain this text, in any case.")
    private @Nullable String search;

    @Option(
            names = "--limit",
            paramLabel = "N",
            defaultValue = "100",
            description = "The most pay runs to show. Default: ${DEFAULT-VALUE}.")
    private int limit;

    @Override
    protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
        checkUsage(limit >= 1, "--limit must be at least 1");
        return PayRunPrinter.printRuns(operator.listPayRuns(search), limit, terminal, json);
    }
}
