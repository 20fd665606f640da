package dev.payoutdb.testsupport;

import dev.payoutdb.testsupport.TestResult.Outcome;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Prints the failures, the skips and the totals of all JUnit XML reports below a directory. */
public final class TestSummary {
    private static final int MAX_DETAILED_FAILURES = 20;
    private static final int MAX_DETAIL_LINES = 60;
    private static final int MAX_LINE_LENGTH = 2_000;

    private final List<TestResult> results = new ArrayList<>();

    TestSummary(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(TestSummary::isReport).sorted().toList()) {
                results.addAll(TestResult.readReport(file));
            }
        }
    }

    /** Exits with 1 if a test failed. */
    public static void main(String[] arguments) throws IOException {
        TestSummary summary = new TestSummary(Path.of(arguments[0]));
        summary.print(System.out);
        System.exit(summary.hasFailures() ? 1 : 0);
    }

    boolean hasFailures() {
        return !getResults(Outcome.FAILED).isEmpty();
    }

    void print(PrintStream output) {
        List<TestResult> failures = getResults(Outcome.FAILED);
        for (TestResult failure : failures.subList(0, Math.min(failures.size(), MAX_DETAILED_FAILURES))) {
            output.printf("%n--- %s%n", failure.name());
            failure.detail()
                    .lines()
                    .limit(MAX_DETAIL_LINES)
                    .forEach(line -> output.println(line.substring(0, Math.min(line.length(), MAX_LINE_LENGTH))));
        }
        output.println();
        for (TestResult skip : getResults(Outcome.SKIPPED)) {
            output.printf(
                    "SKIPPED %s: %s%n",
                    skip.name(), skip.detail().lines().findFirst().orElse(""));
        }
        failures.forEach(failure -> output.println("FAILED " + failure.name()));
        output.printf(
                "%d passed, %d failed, %d skipped, %d expected failures%n",
                getResults(Outcome.PASSED).size(),
                failures.size(),
                getResults(Outcome.SKIPPED).size(),
                getResults(Outcome.EXPECTED_FAILURE).size());
    }

    private List<TestResult> getResults(Outcome outcome) {
        return results.stream().filter(result -> result.outcome() == outcome).toList();
    }

    private static boolean isReport(Path file) {
        return file.getFileName().toString().matches("TEST-.*\\.xml");
    }
}
