package dev.payoutdb.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.cli.CommandRun;
import dev.payoutdb.cli.csv.InvalidRowException;
import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.payout.PayRunKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Currency;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class PayrollFileTest {
    private static final String HEADER = "account_id,amount,currency,routing_number,account_number,holder_name";
    private static final String PAYEE_HEADERS = "account_id,currency,routing_number,account_number,holder_name,";

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "1234.5|USD|123450",
                "1,234.50|USD|123450",
                "1.234,50|EUR|123450",
                "1\u00a0234,50 €|EUR|123450",
                "$1,234.50|USD|123450",
                "1'234.50|CHF|123450",
                "1,23,456.00|INR|12345600",
                "0,500|EUR|50",
                "1,234,567|USD|123456700",
                "0.29|USD|29",
                "1,234|JPY|1234",
                "1.234|KWD|1234",
                "90071992547409.91|USD|9007199254740991"
            })
    void parsesAmountExactly(String cell, String currency, long expectedMinor) throws InvalidRowException {
        assertThat(new AmountParser(null, true).parseMinorUnits(cell, Currency.getInstance(currency)))
                .isEqualTo(expectedMinor);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "1,234|USD|ambiguous",
                "1.230|USD|ambiguous",
                "1,234|KWD|ambiguous",
                "1.000|JPY|ambiguous",
                "1234.567|USD|decimal places",
                "10.5|JPY|decimal places",
                "1.2E+3|USD|scientific",
                "-5|USD|positive",
                "(5.00)|USD|positive",
                "0.00|USD|from 1",
                "€5|USD|not an amount",
                "$|USD|not an amount",
                "12,34.50|USD|not an amount",
                "90071992547409.92|USD|from 1"
            })
    void refusesAmount(String cell, String currency, String expectedCause) {
        assertThatThrownBy(() -> new AmountParser(null, true).parseMinorUnits(cell, Currency.getInstance(currency)))
                .hasMessageContaining(expectedCause);
    }

    @Test
    void readsAmbiguousAmountWithNamedSeparator() throws InvalidRowException {
        assertThat(new AmountParser(AmountParser.DecimalSeparator.COMMA, false)
                        .parseMinorUnits("1.234", Currency.getInstance("EUR")))
                .isEqualTo(123400);
        assertThatThrownBy(() -> new AmountParser(null, false).parseMinorUnits("1.234", Currency.getInstance("KWD")))
                .hasMessageContaining("ambiguous");
    }

    @Test
    void readsSpreadsheetForm() throws IOException {
        Path path = Files.writeString(
                directory.resolve("payroll.csv"),
                "\uFEFFJanuary payroll;;;;;\r\n\r\nHolder Name;AMOUNT;Currency;accountId;Routing-Number;account_number\r\n;;;;;\r\n\"Zoë; B\";1.234,50;usd; w:1 ;'011000015;\"=\"\"000123\"\"\"\r\n");
        PayrollOptions options = new PayrollOptions();
        options.payRun = "jan";
        try (Payroll payroll = new Payroll(options);
                Progress progress = new Terminal(new CommandLine(new PayCommand())).startProgress("Validating", 0)) {
            payroll.readFile(path, new RowProblems(null), progress);
            assertThat(payroll.readRows(10))
                    .containsExactly(new PayrollRow(
                            0,
                            5,
                            new PayoutRequest(
                                    "jan:w%3A1",
                                    "w:1", 123450, "USD", new Destination("011000015", "000123", "Zoë; B")),
                            null));
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "w2,5,USD,011000015,1.23457E+11,B|scientific notation",
                "w2,5,USD,011000015,123456.0,B|formatted it as a number",
                "w2,5,USD,011000015,####,B|error value",
                "w2,5,USD,011000015,1234567890123450,B|15th digit",
                "w2,5,MXN,012,012180001234567800,B|check digit",
                "w2,5,CNY,TESTCNBJ,6200 1234 5678 9010 000,B|15th digit",
                "w2,5,USD,11000015,123,B|leading zeros",
                "w2,1,234.50,USD,011000015,123,B|7 cells",
                "w2,5,USD,011000015,123|5 cells",
                "w1,6,USD,011000015,123,B|repeats the account of row 2",
                "w2,5,XAU,011000015,123,B|ISO 4217",
                ",5,,,,Subtotal|subtotal",
                "w2,5\u001b[2J,USD,011000015,123,B|\\u001b"
            })
    void refusesRowWithNumberAndCause(String row, String expectedCause) throws IOException {
        CommandRun run = runDryRun(HEADER + "\nw1,5,USD,011000015,123,A\n" + row + "\n", "--pay-run", "jan")
                .expectExit(5);
        assertThat(run.errorOutput())
                .contains("row 3: ", expectedCause, "Nothing was sent")
                .doesNotContain("\u001b");
    }

    @Test
    void separatesRepeatedAccountBySplit() throws IOException {
        String text = HEADER + ",part\nw1,5,USD,011000015,123,A,salary\nw1,5,USD,011000015,123,A,bonus\n";
        assertThat(runDryRun(text, "--pay-run", "jan", "--split-column", "Part")
                        .expectExit(0)
                        .output())
                .contains("10.00");
        runDryRun(text, "--pay-run", "jan", "--split-column", "amount").expectExit(5);
        assertThat(PayRunKeys.deriveKey("a", "b", "c"))
                .isEqualTo("a:b:c")
                .isNotIn(PayRunKeys.deriveKey("a:b", "c", ""), PayRunKeys.deriveKey("a", "b:c", ""));
    }

    @Test
    void readsTheReplacedKeyAsItReadsAKey() throws IOException {
        String header = HEADER + ",idempotency_key,replaces\n";
        assertThat(runDryRun(header + "w1,5,USD,011000015,123,A,k2,1.23457E+11\n")
                        .expectExit(5)
                        .errorOutput())
                .contains("replaces is in scientific notation");
    }

    @Test
    void refusesFileWithCause() throws IOException {
        assertThat(runDryRun(HEADER + "\nw1,5,USD,1,1,A\n").expectExit(5).errorOutput())
                .contains("--pay-run");
        assertThat(runDryRun("w0,5,USD,1,1,A\n" + HEADER + "\nw1,5,USD,1,1,A\n", "--pay-run", "jan")
                        .expectExit(5)
                        .errorOutput())
                .contains("above the header");
        assertThat(runDryRun(HEADER + "\nw1,5,USD,1,1,\"A\nw2,5,USD,1,1,B\n", "--pay-run", "jan")
                        .expectExit(5)
                        .errorOutput())
                .contains("row 2");
        assertThat(runDryRun(HEADER + "\nw1,5,USD,1,1,Zoë\n", "--pay-run", "jan", "--encoding", "US-ASCII")
                        .expectExit(5)
                        .errorOutput())
                .contains("--encoding");
    }

    @Test
    void namesTheMissingDirectoryOfAReport() throws IOException {
        Path missingDirectory = directory.resolve("missing");
        CommandRun run = runDryRun(HEADER, "--report", missingDirectory + "/report.csv");
        assertThat(run.expectExit(1).errorOutput()).contains(missingDirectory + " is not a writable directory");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Transaction Type|Credit|Debit",
                "Pay method|Transfer|Check",
                "Maksukielto|''|Kyllä",
                "支払区分|振込|現金",
                "On Hold|no|yes",
                "Approved|Y|''",
                "Status|Approved|Approved except bonus",
                "Pay Date|2020-01-31|2999-01-01",
                "Notes|''|Left in May"
            })
    void refusesUnknownColumnUntilOptionNamesIt(String header, String permittingCell, String otherCell)
            throws IOException {
        String format =
                "%s,Department,%s,Unused\nw1,5,USD,011000015,123,A,Sales,%s,\nw2,5,USD,011000015,124,B,Sales,%s,\n";
        String text = format.formatted(HEADER, header, permittingCell, otherCell);
        assertThat(runDryRun(text, "--pay-run=jan").expectExit(5).errorOutput())
                .contains(
                        '"' + header + '"',
                        "--column",
                        "--require-value",
                        ShellWords.formatOption("--ignore-column", header))
                .doesNotContain("Department", "Unused");
        runDryRun(text, "--pay-run=jan", "--ignore-column", header).expectExit(0);

        String requirement = "--require-value=" + header + "=" + permittingCell;
        assertThat(runDryRun(text, "--pay-run=jan", requirement).expectExit(5).errorOutput())
                .contains("row 3: the column " + header)
                .doesNotContain("row 2");
        runDryRun(format.formatted(HEADER, header, permittingCell, permittingCell), "--pay-run=jan", requirement)
                .expectExit(0);
        runDryRun(text, "--pay-run=jan", requirement, "--require-value=" + header + "=" + otherCell)
                .expectExit(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Status=Approved", "currency", "=USD"})
    void refusesRequiredValueWithoutColumn(String option) throws IOException {
        assertThat(runDryRun(HEADER + ",\nw1,5,USD,011000015,123,A,\n", "--pay-run=jan", "--require-value=" + option)
                        .expectExit(5)
                        .errorOutput())
                .contains("must be HEADER=VALUE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"✓", "?", "#"})
    void refusesFirstColumnWhoseHeaderHasOnlySymbols(String header) throws IOException {
        String text = header + "," + HEADER + "\n1,w1,5,USD,011000015,123,A\n0,w2,6,USD,011000015,124,B\n";
        assertRefusal(text, '"' + header + '"');
        runDryRun(text, "--pay-run=jan", "--require-value=" + header + "=1").expectExit(5);
        runDryRun(text, "--pay-run=jan", "--ignore-column=" + header).expectExit(0);
    }

    @Test
    void quotesHeaderInSuggestedOption() throws IOException {
        assertRefusal(HEADER + ",It's $(x)\nw1,5,USD,011000015,123,A,y\n", "--ignore-column='It'\\''s $(x)'");
    }

    @Test
    void refusesRowsBetweenStrayQuotes() throws IOException {
        String firstLines = HEADER + ",note\nw1,5,USD,011000015,123,A,\"Award\n";
        assertThat(runDryRun(firstLines + "w2,5,USD,011000015,124,B,Monitor 27\"\n", "--pay-run", "jan")
                        .expectExit(5)
                        .errorOutput())
                .contains("line 2", "line 3");
        runDryRun(firstLines + "for May, June\"\n", "--pay-run", "jan", "--ignore-column=note")
                .expectExit(0);
    }

    @Test
    void checksControlTotals() throws IOException {
        String text = HEADER + "\nw1,5.25,USD,011000015,123,A\nw2,1000,USD,011000015,124,B\n";
        assertThat(runDryRun(
                                text + "Total,1005.25,,,,\n",
                                "--pay-run",
                                "jan",
                                "--expect-count",
                                "2",
                                "--expect-total",
                                "USD=1,005.25")
                        .expectExit(0)
                        .output())
                .contains("2 rows", "jan:w2");
        assertThat(runDryRun(text + ",1105.25,USD,,,Total\n", "--pay-run", "jan")
                        .expectExit(5)
                        .errorOutput())
                .contains("row 4 is 1,105.25", "1,005.25");
        runDryRun(text, "--pay-run", "jan", "--expect-count", "3").expectExit(5);
        runDryRun(text, "--pay-run", "jan", "--expect-total", "1005.26").expectExit(5);
        assertThat(runDryRun(text + "w3,5,JPY,0005001,1250,C\n", "--pay-run", "jan", "--expect-total", "1005.25 USD")
                        .expectExit(5)
                        .errorOutput())
                .contains("JPY");
    }

    @Test
    void refusesFileThatEndsInsideAmount() throws IOException {
        String text =
                "account_id,currency,routing_number,account_number,holder_name,amount\nw1,USD,011000015,123,A,990.10\nw2,USD,011000015,124,B,27";
        assertThat(runDryRun(text, "--pay-run", "jan").expectExit(5).errorOutput())
                .contains("truncated");
        runDryRun(text + "\n", "--pay-run", "jan").expectExit(0);
        assertRefusal(text + "00.00", "pass --expect-total");
        runDryRun(text + "00.00", "--pay-run=jan", "--expect-count=2").expectExit(0);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "amount,idempotency_key,account_id,account_number;5,jan-w11,w11,5550123911;6,jan-w12,w12,55501239;5",
                "amount,account_id,account_number,idempotency_key;5,w11,123,jan-w11;6,w12,124,jan-w;5",
                "amount,idempotency_key,account_number,account_id;5,jan-w11,123,w11;6,jan-w12,124,w1;5",
                "idempotency_key,account_id,account_number,amount;jan-w11,w11,123,5;jan-w12,w12,124,6;0"
            })
    void acceptsExpectedTotalAsProofOnlyOfLastAmount(
            String header, String firstRow, String lastRow, int expectedExitCode) throws IOException {
        String text = "currency,routing_number,holder_name,%s\nUSD,011000015,A,%s\nUSD,011000015,B,%s"
                .formatted(header, firstRow, lastRow);
        runDryRun(text, "--expect-total=11.00").expectExit(expectedExitCode);
        runDryRun(text + "\n", "--expect-total=11.00").expectExit(0);
    }

    @Test
    void refusesFileCutBeforeLastReplacesCell() throws IOException {
        String text = """
                idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name,replaces
                repair-w1,w1,5.00,USD,011000015,123,A,jan:w1
                repair-w2,w2,6.00,USD,011000015,124,B,""";
        assertThat(runDryRun(text, "--expect-count=2", "--expect-total=11.00")
                        .expectExit(5)
                        .errorOutput())
                .contains("may be truncated");
        runDryRun(text + "jan:w2\n").expectExit(0);
        runDryRun(text + "\n").expectExit(0);
        runDryRun(text.replace("jan:w1", "") + "\n").expectExit(0);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "account_id,idempotency_key;w999,jan-w999;w1000,jan-w100",
                "reference,account_id;wage,w999;wage,w100",
                "account_id,split;w1,;w2,",
                "account_id,reference;w1,January;w2,Janu",
                "account_id,unused;w1,;w2,",
                "account_id,replaces;w1,;w2,",
                "account_id,replaces;w1,dec:w1;w2,dec:w2"
            })
    void refusesLastIdentifierWithoutLineBreakAtAnyLength(String headers, String firstCells, String lastCells)
            throws IOException {
        String text =
                "amount,currency,routing_number,account_number,holder_name,%s\n5,USD,011000015,123,A,%s\n6,USD,011000015,124,B,%s"
                        .formatted(headers, firstCells, lastCells);
        assertThat(runDryRun(text, "--pay-run=jan", "--expect-total=11")
                        .expectExit(5)
                        .errorOutput())
                .contains("may be truncated");
        runDryRun(text + "\n", "--pay-run=jan").expectExit(0);
    }

    @Test
    void acceptsLastCellWithoutLineBreakOnlyIfIgnoredAndCounted() throws IOException {
        String text = HEADER + ",Status\nw1,5,USD,011000015,123,A,OK";
        runDryRun(text, "--pay-run=jan", "--expect-count=1", "--require-value=Status=OK")
                .expectExit(5);
        runDryRun(text, "--pay-run=jan", "--ignore-column=Status").expectExit(5);
        runDryRun(text, "--pay-run=jan", "--ignore-column=Status", "--expect-count=1")
                .expectExit(0);
    }

    @Test
    void refusesFileCutInsideLastHolderName() throws IOException {
        String text = HEADER + "\nw1,5,USD,011000015,123,Ann Exam";
        assertRefusal(text, "may be truncated");
        runDryRun(text, "--pay-run=jan", "--expect-count=1", "--expect-total=5").expectExit(5);
        runDryRun(text.replace("Ann Exam", "\"Ann Example\""), "--pay-run=jan", "--expect-count=1")
                .expectExit(0);
    }

    @Test
    void refusesFileCutAtAnyCharacterInsideRow() throws IOException {
        String firstRows = HEADER + ",Department\nw1,5,USD,011000015,123,Ann,Sales\n";
        String lastRow = "w2,60.25,USD,011000015,124,\"Ray, Bo\",Sales";
        for (int length = 1; length <= lastRow.length(); length++) {
            runDryRun(firstRows + lastRow.substring(0, length), "--pay-run=jan").expectExit(5);
        }
    }

    @Test
    void readsMappedColumnsAndIbanWithoutRoutingNumber() throws IOException {
        String text = "Employee,Amount,Net Pay,currency,IBAN,holder_name\nw1,99,71.50,EUR,DE89370400440532013000,A\n";
        assertThat(runDryRun(
                                text,
                                "--pay-run",
                                "jan",
                                "--column",
                                "account_id=Employee",
                                "--column",
                                "amount=Net Pay",
                                "--column",
                                "account_number=IBAN")
                        .expectExit(0)
                        .output())
                .contains("71.50", "****3000")
                .doesNotContain("99", "DE89");
    }

    @ParameterizedTest
    @CsvSource({
        "00417,5",
        "2027-01-15,5",
        "1.10,5",
        "MAR1,5",
        "1234567890123456789,5",
        "417,0",
        "2027-01-15-00417,0",
        "jan-2027-w1,0",
        "marketing-7,0"
    })
    void requiresPayRunForKeyThatSpreadsheetRewrites(String key, int expectedExitCode) throws IOException {
        String text = HEADER + ",idempotency_key\nw1,5,USD,011000015,123,A," + key + "\n";
        runDryRun(text).expectExit(expectedExitCode);
        runDryRun(text, "--pay-run", "jan").expectExit(0);
    }

    @Test
    void refusesPayRunIdThatLooksLikeAnother() {
        assertThat(Stream.of("Ma\u0308rz", "jan\u20132027", "j\u0430n", "\uff12027", "jan\u00a02027", "jan\u200b"))
                .allMatch(id -> PayRunId.findCreationRefusal(id) != null);
        assertThat(Stream.of("März-2027", "給与-2027-06", "Зарплата Q1"))
                .allMatch(id -> PayRunId.findCreationRefusal(id) == null);
        assertThat(PayRunId.isDecodedReliably("M\ufffd\ufffdrz")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"w0,5,USD,011000015,122,A,,", "w0,5.00,,,,,,", "w0,,USD,,122,,,", "w0,five,USD,BANK,none,A,,"})
    void refusesIncompleteRowAboveHeader(String row) throws IOException {
        String text = HEADER + ",reference,replaces\nw1,5,USD,011000015,123,B,,\n";
        assertRefusal(row + "\n" + text, "row 1 is above the header");
        runDryRun("Payroll January 2027\nCompany,Acme\nPay date,2027-01-15\nWorkers:,1\n" + text, "--pay-run=jan")
                .expectExit(0);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "amount,|1840.50,|1,840.50|column 7, which has no header",
                "amount,,note|1840.50,,|1840,50,|column 7, which has no header",
                "amount,reference|1840.50,January|1,840.50|unquoted comma",
                "amount,department|1840,Sales|1840,50|unquoted comma",
                "amount,department|1,840.50|2,100.00|unquoted comma",
                "amount,hours,note|940.50,40,|2,100.00,40|unquoted comma"
            })
    void refusesAmountThatCommaHasSplit(String headers, String firstCells, String secondCells, String expectedCause)
            throws IOException {
        String text = "%s%s\nw1,USD,011000015,123,A,%s\nw2,USD,011000015,124,B,%s\n"
                .formatted(PAYEE_HEADERS, headers, firstCells, secondCells);
        assertThat(runDryRun(text, "--pay-run=jan", "--ignore-column=hours", "--ignore-column=note")
                        .expectExit(5)
                        .errorOutput())
                .contains(expectedCause);
    }

    @Test
    void acceptsIndexColumnAndNumbersAfterAmount() throws IOException {
        runDryRun(
                        "," + PAYEE_HEADERS
                                + "amount,hours,\n0,w1,USD,011000015,123,A,1500,40,\n1,w2,USD,011000015,124,B,900,24\n",
                        "--pay-run=jan",
                        "--ignore-column=hours")
                .expectExit(0);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "TND|1.250.000|750.000",
                "KWD|\"1250,5\"|750.125",
                "JOD|950|1.250",
                "IQD|900.000|750.000",
                "EUR|1840.50|\"12,50\"",
                "JPY|1.250.000|\"750,000\""
            })
    void refusesAmountsWithoutCommonNotation(String currency, String first, String second) throws IOException {
        assertRefusal(createAmountFile(currency, first, second) + "\n", "ambiguous");
    }

    @ParameterizedTest
    @CsvSource({
        "USD,2150.75 1500 1975.25 18,5",
        "USD,2150.75 1500 1840,5",
        "USD,2150.75 1500 1840.7,5",
        "USD,900 1500 184,5",
        "JPY,315000 280000 31,5",
        "USD,18,5",
        "IDR,12.500.000 11.250.000,5",
        "USD,2150.75 1500 18.75,0",
        "USD,900 1500 1840,5",
        "JPY,315000 280000 125000,5",
        "EUR,900€ 1840€,0",
        "KWD,750.250 1250.000,0"
    })
    void refusesLastAmountThatMayBeCut(String currency, String amounts, int expectedExitCode) throws IOException {
        String text = createAmountFile(currency, amounts.split(" "));
        runDryRun(text, "--pay-run=jan", "--expect-count=" + amounts.split(" ").length)
                .expectExit(expectedExitCode);
        runDryRun(text + "\n", "--pay-run=jan").expectExit(0);
    }

    /** Without a control total, such a file equals a whole one. The setting require_control_total demands one. */
    @Test
    void refusesFileThatIsCutBetweenRowsByEachControlTotal() throws IOException {
        String text = createAmountFile("USD", "2150.75", "1840.00", "987.65");
        String cutText = text.substring(0, text.lastIndexOf('\n') + 1);
        runDryRun(cutText, "--pay-run=jan", "--expect-count=3").expectExit(5);
        runDryRun(cutText, "--pay-run=jan", "--expect-total=4978.40").expectExit(5);
        runDryRun(text + "\n", "--pay-run=jan", "--expect-count=3", "--expect-total=4978.40")
                .expectExit(0);
    }

    @ParameterizedTest
    @CsvSource({"USD,011000015,555012398,5", "MXN,002,002180001234567896,0", "EUR,'',DE89370400440532013000,0"})
    void refusesLastAccountNumberWithoutCheckDigitsOrLineBreak(
            String currency, String routingNumber, String accountNumber, int expectedExitCode) throws IOException {
        String text =
                "account_id,amount,currency,routing_number,holder_name,account_number\nw1,5,USD,011000015,A,771203948\nw2,6,%s,%s,B,%s"
                        .formatted(currency, routingNumber, accountNumber);
        runDryRun(text, "--pay-run=jan", "--expect-count=2").expectExit(expectedExitCode);
        runDryRun(text + "\n", "--pay-run=jan").expectExit(0);
    }

    @ParameterizedTest
    @CsvSource({"002180001234567870,0", "012180001234567200,0", "002180001234567890,5", "646180001234502000,5"})
    void acceptsClabeThatEndsInZeros(String accountNumber, int expectedExitCode) throws IOException {
        runDryRun(HEADER + "\nw1,5,MXN,002,%s,A\n".formatted(accountNumber), "--pay-run=jan")
                .expectExit(expectedExitCode);
    }

    @Test
    void checksLastCellDespiteOtherCurrencysTotalAndShorterCells() throws IOException {
        assertRefusal(
                createAmountFile("EUR", "5.25")
                        + "\nTotal,EUR,,,,5.25\nw8,USD,011000015,128,C,990.10\nw9,USD,011000015,129,D,27",
                "truncated");
        assertRefusal(
                "account_id,amount,currency,routing_number,holder_name,account_number\nw1,5,USD,011000015,A,12345\nw2,6,USD,011000015,B,123456789\nw3,7,USD,011000015,C,123456",
                "truncated");
    }

    @ParameterizedTest
    @CsvSource({
        "TOTAL,Employer,99",
        "Grand Total,Employer,99",
        "Sales subtotal,Employer,99",
        "w9,Total,99",
        "Итого,Employer,61"
    })
    void refusesTotalRowWithAccountNumber(String accountId, String holderName, String amount) throws IOException {
        assertRefusal(
                createAmountFile("USD", "10", "20", "31")
                        + "\n%s,USD,011000015,777,%s,%s\n".formatted(accountId, holderName, amount),
                "a total");
    }

    @Test
    void paysWageThatEqualsSumOfOthersWithControlTotal() throws IOException {
        String text = createAmountFile("USD", "61", "10", "20", "31") + "\n";
        assertRefusal(text, "row 2 may be a total");
        runDryRun(text, "--pay-run=jan", "--expect-count=4").expectExit(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"#N/A", "#NV", "#Н/Д", "#DIV/0!", "jan-#REF!", "Err:502", "nan", "NULL", "????-w1", "-"})
    void refusesDamagedIdentifier(String cell) throws IOException {
        String header = HEADER + ",idempotency_key\n";
        assertRefusal(header + "w1,5,USD,011000015,123,A," + cell + "\n", "row 2: idempotency_key");
        assertRefusal(header + cell + ",5,USD,011000015,123,A,k1\n", "row 2: account_id");
        assertRefusal(header + "w1,5,USD,011000015,123," + cell + ",k1\n", "row 2: holder_name");
    }

    @ParameterizedTest
    @ValueSource(strings = {"idempotency_key", "split"})
    void refusesKeyColumnThatByteOrderMarkHides(String column) throws IOException {
        assertThat(runDryRun(
                                "\uFEFF" + column + "," + HEADER + "\nk1,w1,5,USD,011000015,123,A\n",
                                "--pay-run=jan",
                                "--encoding=windows-1252")
                        .expectExit(5)
                        .errorOutput())
                .contains("resembles " + column);
    }

    @ParameterizedTest
    @CsvSource({
        "Amount (¢),USD",
        "Amount %,USD",
        "Net (cents),USD",
        "amount_minor,USD",
        "amountcents,USD",
        "Amount (p),GBP",
        "Net ('000),USD",
        "Betrag in Rappen,CHF",
        "Net (quetzales),USD",
        "Net quetzales,USD",
        "金額(千円),JPY",
        "Amount (€),USD",
        "Amount (€),SEK",
        "Amount ($),CHF",
        "Amount (£),PLN",
        "Amount (₨),EUR",
        "Amount (﷼),EUR",
        "Net (GRD),USD",
        "Net MRO,USD",
        "mro net,MRU",
        "Net (BGN),EUR",
        "net_pay_sll,SLE",
        "net_pay_eur,USD",
        "Net pay in euros,USD",
        "Net (Canadian dollars),USD",
        "Net (лв.),EUR",
        "СУМА В ЛВ,EUR",
        "Net Rs.,USD",
        "Netto (zł),EUR",
        "Netto [kr],EUR",
        "Net (R$),USD",
        "Net (US$),CAD",
        "Net (S$),USD"
    })
    void refusesOtherUnitInAmountHeader(String header, String currency) throws IOException {
        assertThat(runWithAmountHeader(header, currency).expectExit(5).errorOutput())
                .contains("may name another unit than the " + currency + " of row 2");
    }

    @ParameterizedTest
    @CsvSource({
        "Amount ($),USD",
        "NET PAY USD,USD",
        "netPayUsd,USD",
        "EARNINGS$,USD",
        "Net (US$),USD",
        "Net (US dollars),USD",
        "Net pay in euros,EUR",
        "Net (sterling),GBP",
        "Amount ($),CLP",
        "Amount (₱),PHP",
        "Amount (￥),JPY",
        "Amount (₨),PKR",
        "Net (Rs.),INR",
        "Amount (SLE),SLE",
        "Netto (zł),PLN",
        "Netto [kr],DKK",
        "Net (R$),BRL",
        "Net (S$),SGD",
        "Take-home pay,USD"
    })
    void acceptsOwnCurrencyInAmountHeader(String header, String currency) throws IOException {
        runWithAmountHeader(header, currency).expectExit(0);
    }

    @Test
    void ignoresOnlyNamedWordOfAmountHeader() throws IOException {
        assertThat(runWithAmountHeader("Palkka EUR", "EUR").expectExit(5).errorOutput())
                .contains("pass --ignore-amount-word palkka. ");
        runWithAmountHeader("Palkka EUR", "EUR", "--ignore-amount-word=Palkka").expectExit(0);
        runWithAmountHeader("Palkka EUR", "USD", "--ignore-amount-word=Palkka").expectExit(5);
    }

    private CommandRun runWithAmountHeader(String header, String currency, String... options) throws IOException {
        return runDryRun(
                PAYEE_HEADERS + "%s\nw1,%s,TESTUS33,123,A,1840\n".formatted(header, currency),
                Stream.concat(Stream.of("--pay-run=jan", "--column=amount=" + header), Stream.of(options))
                        .toArray(String[]::new));
    }

    @Test
    void refusesTotalBetweenItsRows() throws IOException {
        assertRefusal(createAmountFile("USD", "10", "20", "61", "31") + "\n", "row 4 may be a total");
    }

    @Test
    void refusesHoldInFirstColumnWithoutHeader() throws IOException {
        assertRefusal("," + HEADER + "\nHOLD,w1,5,USD,011000015,123,A\n", "column 1, which has no header");
    }

    /** Returns a file whose last column is the amount, without a final line break. */
    private static String createAmountFile(String currency, String... amounts) {
        return PAYEE_HEADERS + "amount"
                + IntStream.range(0, amounts.length)
                        .mapToObj(index ->
                                "\nw%d,%s,011000015,12%d,A,%s".formatted(index, currency, index, amounts[index]))
                        .collect(Collectors.joining());
    }

    private void assertRefusal(String text, String expectedCause) throws IOException {
        assertThat(runDryRun(text, "--pay-run=jan").expectExit(5).errorOutput()).contains(expectedCause);
    }

    private CommandRun runDryRun(String text, String... options) throws IOException {
        Path path = Files.writeString(directory.resolve("payroll.csv"), text);
        return CommandRun.run(Stream.concat(Stream.of("pay", path.toString(), "--dry-run"), Stream.of(options))
                .toArray(String[]::new));
    }
}
