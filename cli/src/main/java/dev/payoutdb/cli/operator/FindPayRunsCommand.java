package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.ListedPayRun;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.Total;
import java.util.List;
import java.util.stream.Stream;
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

    record PayRunList(List<ListedPayRun> payRuns, boolean truncated, List<Integer> unavailableShards) {}

    @Override
    protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
        checkUsage(limit >= 1, "--limit must be at least 1");
        MissingShards missing = new MissingShards();
        List<ListedPayRun> runs = missing.streamAvailable(operator.listPayRuns(search))
                .limit(limit + 1L)
                .toList();
        PayRunList result =
                new PayRunList(runs.subList(0, Math.min(limit, runs.size())), runs.size() > limit, missing.getShards());
        if (json) {
            terminal.printJson(result);
        } else if (runs.isEmpty()) {
            terminal.printLine("No pay run matches.");
        } else {
            terminal.printTable(createTable(result.payRuns()));
            terminal.printLine((result.truncated() ? "There are more. " : "") + "payoutdb pay-run show ID sums one.");
        }
        return missing.reportShards(terminal, "payouts", ExitCodes.OK);
    }

    private static Table createTable(List<ListedPayRun> runs) {
        Table table = new Table("PAY RUN", ">PAID", ">OWED", "CANCELLED");
        for (ListedPayRun run : runs) {
            table.addRow(
                    run.payRunId(),
                    formatPayoutCount(run.totals().stream().filter(total -> total.state() == PayoutState.PAID)),
                    formatPayoutCount(run.owed().stream()),
                    run.hasCancellation() ? "yes" : "no");
        }
        return table;
    }

    private static String formatPayoutCount(Stream<Total> totals) {
        return Text.formatCount(totals.mapToLong(Total::count).sum());
    }
}
