package dev.payoutdb.testsupport;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/** One test case of a JUnit XML report. {@code detail} is the stack trace of a failure, or the reason for a skip. */
record TestResult(String name, Outcome outcome, String detail) {
    /** JUnit Pioneer aborts a test that fails as expected, so a report lists it as skipped, with this frame. */
    private static final String EXPECTED_FAILURE_FRAME = "at org.junitpioneer.jupiter.ExpectedToFailExtension.";

    enum Outcome {
        PASSED,
        FAILED,
        EXPECTED_FAILURE,
        SKIPPED
    }

    static List<TestResult> readReport(Path file) throws IOException {
        try {
            DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
            // Each escaped character of a failure's message counts toward these limits of 100,000.
            factory.setAttribute("jdk.xml.maxGeneralEntitySizeLimit", "0");
            factory.setAttribute("jdk.xml.totalEntitySizeLimit", "0");
            NodeList testCases =
                    factory.newDocumentBuilder().parse(file.toFile()).getElementsByTagName("testcase");
            return IntStream.range(0, testCases.getLength())
                    .mapToObj(index -> parseTestCase((Element) testCases.item(index)))
                    .toList();
        } catch (ParserConfigurationException | SAXException exception) {
            throw new IOException("The report %s is invalid".formatted(file), exception);
        }
    }

    private static TestResult parseTestCase(Element testCase) {
        String name = testCase.getAttribute("classname") + "#" + testCase.getAttribute("name");
        for (String tag : List.of("failure", "error")) {
            if (testCase.getElementsByTagName(tag).item(0) instanceof Element failure) {
                return new TestResult(name, Outcome.FAILED, failure.getTextContent());
            }
        }
        if (testCase.getElementsByTagName("skipped").item(0) instanceof Element skip) {
            String detail = skip.getTextContent().isBlank() ? skip.getAttribute("message") : skip.getTextContent();
            return new TestResult(name, isExpectedFailure(detail) ? Outcome.EXPECTED_FAILURE : Outcome.SKIPPED, detail);
        }
        return new TestResult(name, Outcome.PASSED, "");
    }

    /** Only the top frame counts: a failed assumption inside such a test is a real skip. */
    private static boolean isExpectedFailure(String stackTrace) {
        return stackTrace
                .lines()
                .filter(line -> line.startsWith("\tat "))
                .limit(1)
                .anyMatch(line -> line.strip().startsWith(EXPECTED_FAILURE_FRAME));
    }
}
