package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.Listing;
import dev.payoutdb.client.model.Payout;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Prints the first payouts of a list. */
final class PayoutListOptions {
    @Option(
            names = "--limit",
            paramLabel = "N",
            defaultValue = "100",
            description = "The most rows to show. Default: ${DEFAULT-VALUE}.")
    private int limit;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    record PayoutList(List<Payout> payouts, boolean truncated, List<Integer> unavailableShards) {}

    int getLimit() {
        if (limit < 1) {
            throw new ParameterException(command.commandLine(), "--limit must be at least 1");
        }
        return limit;
    }

    /** Prints a table and {@code nextStep}, or else {@code emptyMessage}. Returns the exit code, which is {@code foundExitCode} if there is a payout and no shard is missing. */
    int printPayouts(
            Listing<Payout> listing,
            Terminal terminal,
            boolean json,
            String emptyMessage,
            String nextStep,
            int foundExitCode) {
        MissingShards missing = new MissingShards();
        List<Payout> payouts =
                missing.streamAvailable(listing).limit(getLimit() + 1L).toList();
        PayoutList result = new PayoutList(
                payouts.subList(0, Math.min(limit, payouts.size())), payouts.size() > limit, missing.getShards());
        if (json) {
            terminal.printJson(result);
        } else if (payouts.isEmpty()) {
            terminal.printLine(
                    missing.getShards().isEmpty() ? emptyMessage : "The available shards have no such payout.");
        } else {
            terminal.printTable(PayoutCommand.createTable(result.payouts()));
            terminal.printLine((result.truncated() ? "There are more. " : "") + nextStep);
        }
        return missing.reportShards(terminal, "payouts", payouts.isEmpty() ? ExitCodes.OK : foundExitCode);
    }
}
