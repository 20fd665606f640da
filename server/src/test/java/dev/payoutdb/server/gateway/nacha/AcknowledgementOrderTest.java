package dev.payoutdb.server.gateway.nacha;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import dev.payoutdb.core.proto.Receipt;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The results and alarms of several acknowledgements about one file. */
class AcknowledgementOrderTest extends ReportScenario {
    /** {@code description} has rows that are joined by a plus sign, such as {@code settled file 12}, whose digits index the entries. */
    private String formatReport(String description) {
        return Stream.of(description.split("\\+", -1))
                .map(row -> row.strip().split(" ", -1))
                .map(parts -> formatRow(
                        parts[0],
                        parts[1],
                        parts[2].chars().map(digit -> digit - '0').toArray()))
                .collect(Collectors.joining("", HEADER, ""));
    }

    /** The shard raises a conflict for an entry that is both paid and declined. */
    private String describeResults() throws IOException {
        List<String> results = new ArrayList<>();
        for (FakeBank.Arrival entry : entries) {
            Set<String> kinds = fixture.readAllReceipts().stream()
                    .filter(receipt -> receipt.getReceiptId().startsWith(entry.getReference()))
                    .map(ReportTest::describeReceipt)
                    .filter(kind -> !kind.equals("submitted"))
                    .collect(Collectors.toSet());
            results.add(kinds.size() > 1 ? "conflict" : kinds.stream().findAny().orElse("submitted"));
        }
        return String.join(" ", results);
    }

    private void assertOutcome(String order, String expectedResults, String expectedProblem) throws IOException {
        runStepAfter(60_000);
        assertThat(describeResults()).as(order).isEqualTo(expectedResults);
        assertThat(listProblems())
                .as(order)
                .hasSize(expectedProblem.isEmpty() ? 0 : 1)
                .allMatch(problem -> problem.contains(expectedProblem));
    }

    @ParameterizedTest
    @CsvSource({
        "accepted file 012/duplicate file 012,submitted submitted submitted,duplicate",
        "duplicate file 012/rejected file 012,conflict conflict conflict,''",
        "accepted file 012/duplicate file 012/rejected file 012,conflict conflict conflict,''",
        "accepted file 012/duplicate file 012/rejected entry 0,conflict submitted submitted,duplicate",
        "accepted file 012/pended file 012/duplicate file 012/settled file 012,paid paid paid,''",
        "accepted file 012/rejected file 012/settled file 012,conflict conflict conflict,''",
        "accepted file 012/rejected batch 2/settled file 01,paid paid declined,''",
        "accepted file 012/rejected entry 0/settled file 012,conflict paid paid,''",
        "pended batch 01/accepted batch 2,submitted submitted submitted,holds it",
        "pended batch 01/accepted file 012/settled batch 2,submitted submitted paid,holds it",
        "accepted batch 2/settled entry 0,paid submitted submitted,no acknowledgement",
        "pended batch 2/settled batch 2,submitted submitted paid,no acknowledgement",
        "rejected entry 0/accepted file 12/rejected entry 1/settled file 2,declined declined paid,''",
        "rejected entry 0+accepted file 12/rejected entry 1+settled file 2,declined declined paid,''",
        "rejected entry 0/settled file 12/rejected entry 1,declined conflict paid,''",
        "rejected entry 0/rejected file 12,declined declined declined,''"
    })
    void givesTheSameOutcomeInEveryOrderAndAfterRepetitions(
            String descriptions, String expectedResults, String expectedProblem) throws IOException {
        for (List<String> order : Collections2.permutations(List.of(descriptions.split("/", -1)))) {
            sendFile();
            for (int index = 0; index < order.size(); index++) {
                importReport(index + ".csv", formatReport(order.get(index)));
            }
            assertOutcome(order.toString(), expectedResults, expectedProblem);

            for (int index = 0; index < order.size(); index++) {
                String report = formatReport(order.get(index));
                assertThat(importReport(index + ".csv", report)).isEmpty();
                assertThat(importReport("resaved-" + index + ".csv", report.replace("\n", "\r\n")))
                        .isEmpty();
                assertOutcome(order + " with a repetition", expectedResults, expectedProblem);
            }
        }
    }

    @Test
    void matchesALineThatOmitsOnlyTheEarlierOfManyRejections() throws IOException {
        for (int count = 0; count < 40; count++) {
            submitPayouts(fixture.createPayout("acme"));
        }
        runStepAfter(2_000);
        entries = fixture.bank.arrivals.subList(3, 43);
        for (int first : new int[] {0, 15}) {
            importReport(
                    first + ".csv",
                    IntStream.range(first, first + 15)
                            .mapToObj(index -> formatRow("rejected", "entry", index))
                            .collect(Collectors.joining("", HEADER, "")));
        }

        assertThat(importReport(
                        "accepted.csv",
                        HEADER
                                + formatRow(
                                        "accepted",
                                        "file",
                                        IntStream.range(15, 40).toArray())))
                .isEmpty();

        assertThat(listProblems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"accepted", "pended"})
    void raisesNoConflictForAnInterimStatusThatIsRepeatedAfterTheRejection(String status) throws IOException {
        importReport("1.csv", formatFileReport(status));
        assertThat(importResults("2.csv", formatFileReport("rejected"))).containsOnly("declined");

        assertThat(importReport("1.csv", formatFileReport(status) + "\n")).isEmpty();

        assertThat(listProblems()).isEmpty();
    }

    @Test
    void endsTheAlarmOfAHeldBatchAtItsAcceptance() throws IOException {
        importReport("1.csv", formatReport("pended batch 01+accepted batch 2"));
        assertOneProblem("holds it");

        importReport("2.csv", formatReport("accepted batch 01"));

        assertOutcome("", "submitted submitted submitted", "");
    }

    @Test
    void givesEachContradictionOfARejectionItsOwnReceiptId() throws IOException {
        importReport("1.csv", formatFileReport("rejected"));
        List<Receipt> conflicts = new ArrayList<>();
        for (String status : List.of("pended", "accepted", "duplicate", "settled")) {
            conflicts.addAll(importReport(status + ".csv", formatFileReport(status)));
        }
        conflicts.addAll(importReport("later.csv", formatFileReport("settled").replace("2027-01-15", "2027-01-19")));

        assertThat(conflicts).map(ReportTest::describeReceipt).hasSize(15).containsOnly("conflict");
        assertThat(conflicts).map(Receipt::getReceiptId).doesNotHaveDuplicates();
    }
}
