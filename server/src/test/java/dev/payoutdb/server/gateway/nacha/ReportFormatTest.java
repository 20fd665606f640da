package dev.payoutdb.server.gateway.nacha;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Receipt;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reports as banks and spreadsheets write them. */
class ReportFormatTest extends ReportScenario {
    private static final String ROW = "FILE,settled,1,1000.00,,,,2027-01-15\n";

    /** Returns the first entry with an addenda for each of {@code codes}. */
    private String formatEntry(String codes) {
        return Stream.of(codes.split(" ", -1))
                .map(code -> code.equals("05")
                        ? "%-83s00010000001\n".formatted("705INVOICE 4711")
                        : FakeBank.formatReturn(entries.getFirst(), "21", code).substring(95))
                .collect(Collectors.joining(
                        "",
                        FakeBank.formatReturn(entries.getFirst(), "21", "R03").substring(0, 95),
                        ""));
    }

    @ParameterizedTest
    @CsvSource({
        "05 R03,returned",
        "R03 05,returned",
        "C01 R03,change to 5550001/returned",
        "R23 R68,returned/conflict",
        "C61,'change to '",
        "C69,'change to '"
    })
    void importsEveryAddendaOfAnEntry(String codes, String expectedResults) throws IOException {
        assertThat(importResults("1.ach", FakeBank.formatFile(formatEntry(codes))))
                .containsExactly(expectedResults.split("/", -1));
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void namesAnUnknownAddendaAfterAReturn() throws IOException {
        assertThat(importResults("1.ach", formatEntry("R03 X01"))).containsExactly("returned");

        assertOneProblem("'99X01'");
    }

    @Test
    void namesTheCauseOfEachUnmatchedEntry() throws IOException {
        String genuine = formatEntry("R03");
        String reference = entries.getFirst().getReference();

        assertThat(importReport(
                        "1.ach",
                        genuine.substring(0, 78) + "0REJ012340000001\n"
                                + genuine.replace(reference, " ".repeat(15))
                                + FakeBank.formatReturn(entries.getFirst(), "26", "R01")))
                .isEmpty();

        assertOneProblem(
                "Line 1, with reference='%s' and amount_minor=1001, has the bank's reject code REJ01234"
                        .formatted(reference),
                "Line 2, with reference=''",
                "trace_number=021000020000001 and code=R03",
                "transaction code 26");
    }

    @ParameterizedTest
    @CsvSource({"'\uFEFF',''", "'  ',''", "'\u001A',''", "'','\t'", "'',NUL", "'\n\n','\u001A\n'"})
    void skipsPaddingAroundAReturnFile(String prefix, String suffix) throws IOException {
        assertThat(importResults("1.ach", prefix + formatReturnFile(0, "R03") + suffix.replace("NUL", "\0\0")))
                .containsExactly("returned");
        assertThat(listProblems()).isEmpty();
    }

    /** Each name stands for the bytes of its characters, and replaces 8 bytes or 8 characters of UTF-8. */
    @ParameterizedTest
    @ValueSource(strings = {"ANN L\u00C3\u0093E", "ANN\u00C9\u00A0LEE", "ANN L\u00D3E ", "ANN L\u00C3\u0093E "})
    void readsAnAccentedName(String name) throws IOException {
        for (int index = 0; index < 2; index++) {
            String text = formatReturnFile(index, "R03").replace("ANN LEE ", name);
            assertThat(text).contains(name);

            assertThat(importReport(index + ".ach", (index == 0 ? text : text.replace("\n", "")).getBytes(ISO_8859_1)))
                    .map(ReportTest::describeReceipt)
                    .containsExactly("returned");
        }
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void readsAnAddendaWithoutATraceNumber() throws IOException {
        String text = formatEntry("R03");

        assertThat(importResults("1.ach", text.substring(0, 174) + " ".repeat(15) + "\n"))
                .containsExactly("returned");
    }

    @Test
    void refusesAReturnFileThatIsCutAnywhere() throws IOException {
        importReport("1.csv", formatFileReport("accepted"));
        String whole = formatReturnFile(0, "R03");
        for (int length = 0; length < whole.stripTrailing().length(); length += 7) {
            assertThat(importReport("1.ach", whole.substring(0, length))).isEmpty();
        }

        assertThat(importResults("1.ach", whole)).containsExactly("returned");
        assertThat(listProblems()).isEmpty();
    }

    private List<Receipt> importSettlement(String text, boolean isUtf16) throws IOException {
        submitPayouts(RailFixture.createPayout("acme", "large", 100_000));
        runStepAfter(2_000);
        return importReport(
                "1.csv",
                text.replace("FILE,", fixture.bank.arrivals.getLast().fileName() + ",")
                        .replace("FILE;", fixture.bank.arrivals.getLast().fileName() + ";")
                        .replace("FILE\t", fixture.bank.arrivals.getLast().fileName() + "\t")
                        .getBytes(isUtf16 ? UTF_16 : UTF_8));
    }

    static Stream<String> listSpreadsheetForms() {
        return Stream.of(
                "File,STATUS,Entry Count,creditTotal,Batch,Reference,Code,Settlement-Date\n" + ROW,
                (HEADER + ROW).replace(',', ';').replace("1000.00", "1.000,00"),
                "sep=;\n" + (HEADER + ROW).replace(',', ';'),
                (HEADER + ROW).replace(',', '\t'),
                (HEADER + ROW).replace(",", ", "),
                (HEADER + ROW).replace("\n", ",\n"),
                "Acknowledgements of First Bank\n\n" + HEADER + ROW,
                HEADER + ",,,,,,,\n" + ROW + ",,,,,,,\n\u001A",
                HEADER + ROW.replace("1000.00", "\"$1,000.00\""),
                HEADER + ROW.replace("1,1000.00", "1.0,1000"),
                HEADER + ROW.replace("2027-01-15", "1/15/2027"),
                HEADER + ROW.replace("2027-01-15", "15.01.27"));
    }

    @ParameterizedTest
    @MethodSource("listSpreadsheetForms")
    void readsAnAcknowledgementInTheFormOfASpreadsheet(String text) throws IOException {
        assertThat(importSettlement(text, false))
                .map(receipt -> receipt.getTrace().getSettlementDate())
                .containsExactly("2027-01-15");
    }

    @Test
    void readsAnAcknowledgementInUtf16() throws IOException {
        assertThat(importSettlement(HEADER + ROW, true))
                .map(ReportTest::describeReceipt)
                .containsExactly("paid");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "2027-01-15|2027-15-01|line 2: settlement_date '2027-15-01' is no day",
                "2027-01-15|2/1/2027|line 2: settlement_date '2/1/2027' may have the month or the day first",
                "1000.00|1,000.00|line 2: the row has 9 fields",
                "1000.00|(1000.00)|line 2: credit_total must be dollars",
                "batch|trace|line 1: the column 'trace' is unknown",
                "batch|code|line 1: the column 'code' is unknown or repeated",
                "file,status|FILE,duplicate,1,1000.00,,,,BREAKfile,status|line 1: the row names a file"
            })
    void namesWhatIsAmbiguousInAnAcknowledgement(String original, String replacement, String expectedCause)
            throws IOException {
        assertThat(importSettlement((HEADER + ROW).replace(original, replacement.replace("BREAK", "\n")), false))
                .isEmpty();

        assertOneProblem(expectedCause);
    }
}
