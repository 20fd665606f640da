package dev.payoutdb.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.List;

/**
 * One continuous load, whose phases alternate between a baseline and one execution of {@code command}.
 *
 * @param command a program and its arguments
 */
public record OverheadBenchmark(List<String> command, Duration baselineDuration, int roundCount) {
    private static final Duration MAX_COMMAND_DURATION = Duration.ofMinutes(30);

    public OverheadBenchmark {
        checkArgument(
                baselineDuration.isPositive() && roundCount >= 1,
                "baselineDuration=%s and roundCount=%s must be positive",
                baselineDuration,
                roundCount);
    }

    public BenchmarkReport run(Benchmark benchmark) throws IOException {
        Duration maxDuration = baselineDuration.plus(MAX_COMMAND_DURATION).multipliedBy(roundCount);
        return benchmark.measure(maxDuration, (_, measurements) -> {
            for (int round = 1; round <= roundCount; round++) {
                benchmark.logProgress("Round %d of %d".formatted(round, roundCount));
                measurements.beginPhase("baseline " + round);
                Uninterruptibles.sleepUninterruptibly(baselineDuration);
                measurements.beginPhase("command " + round);
                long startNanos = System.nanoTime();
                runCommand();
                measurements.figures.put("command_%d_seconds".formatted(round), (System.nanoTime() - startNanos) / 1e9);
                // Phases are whole seconds, and this one must include the requests that the command's end delayed.
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            }
        });
    }

    private void runCommand() {
        try {
            Process process = new ProcessBuilder(command)
                    .inheritIO()
                    .redirectOutput(Redirect.DISCARD)
                    .start();
            int exitCode = process.onExit().join().exitValue();
            checkState(exitCode == 0, "command=%s exited with %s", command, exitCode);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
