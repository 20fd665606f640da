package dev.payoutdb.cli.operator;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.model.Problem;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Applies an action to several shards or ledgers in parallel. One failure does not stop the others. */
final class BulkAction {
    private static final int THREAD_COUNT = 64;

    private record ActionResult<R>(
            String target, @Nullable R result, @Nullable Problem error) {}

    private BulkAction() {}

    /** Prints each target's result or error, and returns the exit code of the first error. */
    static <T, R> int run(
            Terminal terminal,
            boolean json,
            List<T> targets,
            Function<T, String> getName,
            Function<T, R> action,
            Function<R, String> describe)
            throws IOException, InterruptedException {
        List<ActionResult<R>> results = Tasks.runAll(targets, THREAD_COUNT, target -> {
            try {
                return new ActionResult<>(getName.apply(target), action.apply(target), null);
            } catch (PayoutdbException error) {
                return new ActionResult<R>(getName.apply(target), null, error.getProblem());
            }
        });
        int exitCode = ExitCodes.OK;
        for (ActionResult<R> result : results) {
            if (result.error() != null) {
                PayoutdbException error = PayoutdbException.create(result.error());
                terminal.printNote("error: %s: %s".formatted(result.target(), error.getMessage()));
                exitCode = exitCode == ExitCodes.OK ? ExitCodes.getExitCode(error) : exitCode;
            } else if (!json) {
                terminal.printLine(result.target() + ": " + describe.apply(requireNonNull(result.result())));
            }
        }
        if (json) {
            terminal.printJson(Map.of("results", results));
        }
        return exitCode;
    }
}
