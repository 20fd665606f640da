package dev.payoutdb.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TestSummaryTest {
    @TempDir
    Path directory;

    @Test
    void namesEachFailureAndErrorOfAllReports() throws IOException {
        writeReport("first", """
                <testcase classname="A" name="passes"><system-out><![CDATA[<failure>]]></system-out></testcase>
                <testcase classname="A" name="fails"><failure>expected 1</failure></testcase>""");
        writeReport("second", """
                <testcase classname="B" name="throws"><error>disk full</error></testcase>""");

        assertThat(new TestSummary(directory).hasFailures()).isTrue();
        assertThat(printSummary()).contains("expected 1", "disk full").endsWith("""
                FAILED A#fails
                FAILED B#throws
                1 passed, 2 failed, 0 skipped, 0 expected failures
                """);
    }

    @Test
    void countsAFailedAssumptionInsideAnExpectedFailureAsASkip() throws IOException {
        writeReport("first", """
                <testcase classname="A" name="known"><skipped>TestAbortedException: A known issue
                \tat org.junitpioneer.jupiter.ExpectedToFailExtension.invokeAndInvertResult(Unknown Source)
                </skipped></testcase>
                <testcase classname="A" name="assumes"><skipped>needs strace
                \tat org.junit.jupiter.api.Assumptions.assumeTrue(Unknown Source)
                \tat org.junitpioneer.jupiter.ExpectedToFailExtension.invokeAndInvertResult(Unknown Source)
                </skipped></testcase>""");

        assertThat(new TestSummary(directory).hasFailures()).isFalse();
        assertThat(printSummary()).endsWith("""
                SKIPPED A#assumes: needs strace
                0 passed, 0 failed, 1 skipped, 1 expected failures
                """);
    }

    @Test
    void shortensAHugeFailureMessage() throws IOException {
        writeReport(
                "first",
                "<testcase classname='A' name='fails'><failure>%s</failure></testcase>"
                        .formatted("&quot;".repeat(200_000)));
        assertThat(printSummary()).contains("FAILED A#fails").hasSizeLessThan(3_000);
    }

    @Test
    void rejectsATruncatedReport() throws IOException {
        writeReport("first", "<testcase");
        assertThatIOException().isThrownBy(() -> new TestSummary(directory)).withMessageContaining("TEST-first.xml");
    }

    private void writeReport(String name, String testCases) throws IOException {
        Path file = Files.createDirectory(directory.resolve(name)).resolve("TEST-" + name + ".xml");
        Files.writeString(file, "<testsuite>" + testCases + "</testsuite>");
    }

    private String printSummary() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        new TestSummary(directory).print(new PrintStream(output, true, StandardCharsets.UTF_8));
        return output.toString(StandardCharsets.UTF_8);
    }
}
