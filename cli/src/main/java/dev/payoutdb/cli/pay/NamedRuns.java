package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.PayRunClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.model.PayRun;
import org.jspecify.annotations.Nullable;

/** The cancelled runs that {@code --corrects} and {@code --close-run} name. */
record NamedRuns(PayoutdbClient client, RequestRetrier retrier, PayrollOptions options, Terminal terminal) {
    /** Checks all the runs. Then it closes those of {@code --close-run}, because their wages would refuse the file. */
    void prepareRuns() {
        options.correctedRunIds.forEach(this::requireCancelledRun);
        options.closedRunIds.forEach(this::requireCancelledRun);
        if (!options.isDryRun) {
            options.closedRunIds.forEach(runId -> closeRun(runId, null));
        }
    }

    /** Call it once every row is committed. An open run only makes later files ask, so a failure is a warning. */
    void closeCorrectedRuns() {
        for (String runId : options.correctedRunIds) {
            try {
                closeRun(runId, options.payRun);
            } catch (PayoutdbException error) {
                terminal.printNote(
                        "warning: The cancelled pay run %s may not be closed (%s). Run the same command again."
                                .formatted(runId, error.getProblem().code()));
            }
        }
    }

    private void closeRun(String runId, @Nullable String correctedBy) {
        retrier.execute(() -> openRun(runId).closePayRun(correctedBy));
        terminal.printNote("note: The cancelled pay run %s is closed.".formatted(runId));
    }

    private void requireCancelledRun(String runId) {
        PayRun run;
        try {
            run = retrier.execute(() -> openRun(runId).getSummary());
        } catch (PayoutdbException.NotFoundException _) {
            run = null;
        }
        if (run == null || run.cancellation() == null) {
            throw createError("No cancelled pay run has the ID %s. Check the ID, or cancel that run first.", runId);
        }
        if (!run.cancelled()) {
            throw createError(
                    "The cancellation of the pay run %s has not reached every shard, so its rows can still be paid. Repeat pay-run cancel first.",
                    runId);
        }
    }

    private PayRunClient openRun(String runId) {
        return client.openSession().openPayRun(runId);
    }

    private static CommandException createError(String format, String runId) {
        return new CommandException(ExitCodes.INVALID_INPUT, format.formatted(runId) + " Nothing was sent.");
    }
}
