package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.Listing;
import dev.payoutdb.client.model.ListedPayRun;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.Total;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;

/** Prints a list of pay runs. */
final class PayRunPrinter {
    record PayRunList(List<ListedPayRun> payRuns, boolean truncated, List<Integer> unavailableShards) {}

    private PayRunPrinter() {}

    /** Prints the first {@code limit} runs, and returns the exit code. */
    static int printRuns(Listing<ListedPayRun> listing, int limit, Terminal terminal, boolean json) {
        MissingShards missing = new MissingShards();
        List<ListedPayRun> runs =
                missing.streamAvailable(listing).limit(limit + 1L).toList();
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
        boolean hasTimes = runs.getFirst().payTime() != null;
        Table table = new Table(
                "PAY RUN",
                ">PAID",
                ">OWED",
                "CANCELLED",
                "EMPLOYER",
                hasTimes ? "PAY TIME" : "",
                hasTimes ? ">MISSING" : "");
        for (ListedPayRun run : runs) {
            table.addRow(
                    run.payRunId(),
                    formatPayoutCount(run.totals().stream().filter(total -> total.state() == PayoutState.PAID)),
                    formatPayoutCount(run.owed().stream()),
                    run.hasCancellation() ? "yes" : "no",
                    run.employer(),
                    run.payTime() == null
                            ? ""
                            : run.payTime().truncatedTo(ChronoUnit.SECONDS).toString(),
                    run.missingCount() == null ? "" : Text.formatCount(run.missingCount()));
        }
        return table;
    }

    private static String formatPayoutCount(Stream<Total> totals) {
        return Text.formatCount(totals.mapToLong(Total::count).sum());
    }
}
