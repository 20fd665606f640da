package dev.payoutdb.cli.bench;

import dev.payoutdb.testbed.history.ApiModel;
import java.io.IOException;
import java.time.LocalTime;
import java.time.ZoneOffset;
import picocli.CommandLine.Option;

/** Prints progress to standard error, and results to standard output. */
final class Output {
    @Option(names = "--json", description = "Print each result as one line of JSON.")
    boolean json;

    /** Prints the time in UTC, as in the processes' logs. */
    static void logProgress(String message) {
        System.err.printf("%1$tT.%1$tL %2$s%n", LocalTime.now(ZoneOffset.UTC), message);
    }

    void printResult(Object result, String text) throws IOException {
        System.out.println(json ? ApiModel.JSON.writeValueAsString(result) : text);
    }
}
