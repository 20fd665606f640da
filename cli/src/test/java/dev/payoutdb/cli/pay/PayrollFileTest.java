package dev.payoutdb.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.cli.CommandRun;
import dev.payoutdb.cli.csv.CsvInput;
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
import org.junitpioneer.jupiter.ExpectedToFail;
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
        try (Payroll payroll = new Payroll();
                Progress progress = new Terminal(new CommandLine(new PayCommand())).startProgress("Validating", 0)) {
            payroll.readFile(path, options, new RowProblems(null), progress);
            assertThat(payroll.readRows(10))
                    .containsExactly(new PayrollRow(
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
                "w2,5,MXN,012,012180001234567800,B|15th digit",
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
                "Type|Bonus|Reversal",
                "Dr/Cr|CR|DR",
                "Transaction Code|22|27",
                "On Hold|no|yes",
                "Approved|Y|''",
                "Status|Approved|Pending approval",
                "Execution Date|2020-01-31T09:00|2999-01-01",
                "Pay Date|1/31/20|31.01.2999",
                "Value Date|31-Jan-2020|soon",
                "Notes|Good work|Left in May - do not pay"
            })
    void refusesColumnThatSaysNotToPay(String header, String harmlessCell, String stoppingCell) throws IOException {
        String text = "%s,Department,%s\nw1,5,USD,011000015,123,A,Debit,%s\nw2,5,USD,011000015,124,B,Sales,%s\n"
                .formatted(HEADER, header, harmlessCell, stoppingCell);
        assertThat(runDryRun(text, "--pay-run", "jan").expectExit(5).errorOutput())
                .contains("row 3: the column " + CsvInput.normalizeColumn(header))
                .doesNotContain("row 2");
        runDryRun(text, "--pay-run", "jan", "--ignore-column", header).expectExit(0);
    }

    @Test
    void refusesRowsBetweenStrayQuotes() throws IOException {
        String firstLines = HEADER + ",note\nw1,5,USD,011000015,123,A,\"Award\n";
        assertThat(runDryRun(firstLines + "w2,5,USD,011000015,124,B,Monitor 27\"\n", "--pay-run", "jan")
                        .expectExit(5)
                        .errorOutput())
                .contains("line 2", "line 3");
        runDryRun(firstLines + "for May, June\"\n", "--pay-run", "jan").expectExit(0);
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
        assertThat(runDryRun(text + "w3,5,JPY,0005001,125,C\n", "--pay-run", "jan", "--expect-total", "1005.25 USD")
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
        runDryRun(text + "00.00", "--pay-run", "jan").expectExit(0);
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
                "account_id,replaces;w1,;w2,",
                "account_id,replaces;w1,dec:w1;w2,dec:w2"
            })
    void refusesLastIdentifierWithoutLineBreakAtAnyLength(String headers, String firstCells, String lastCells)
            throws IOException {
        String text =
                "amount,currency,routing_number,account_number,holder_name,%s\n5,USD,011000015,123,A,%s\n6,USD,011000015,124,B,%s"
                        .formatted(headers, firstCells, lastCells);
        assertRefusal(text, "may be truncated");
        runDryRun(text + "\n", "--pay-run=jan").expectExit(0);
    }

    @ParameterizedTest
    @CsvSource({"Hold,N,''", "Notes,none,do not p", "Pay date,2020-01-01,2020-01-1"})
    void refusesLastInstructionCellWithoutLineBreak(String header, String firstCell, String lastCell)
            throws IOException {
        String text = HEADER
                + ",%s\nw1,5,USD,011000015,123,A,%s\nw2,6,USD,011000015,124,B,%s"
                        .formatted(header, firstCell, lastCell);
        assertRefusal(text, "may be truncated");
        runDryRun(text + "\n", "--pay-run=jan").expectExit(0);
        runDryRun(text, "--pay-run=jan", "--ignore-column=" + header).expectExit(0);
    }

    @Test
    @ExpectedToFail(
            value = "A last holder_name or reference needs no line break",
            withExceptions = AssertionError.class)
    void refusesFileCutInsideLastHolderName() throws IOException {
        assertRefusal(HEADER + "\nw1,5,USD,011000015,123,Ann Exam", "may be truncated");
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
        assertRefusal(
                "%s%s\nw1,USD,011000015,123,A,%s\nw2,USD,011000015,124,B,%s\n"
                        .formatted(PAYEE_HEADERS, headers, firstCells, secondCells),
                expectedCause);
    }

    @Test
    void acceptsIndexColumnAndNumbersAfterAmount() throws IOException {
        runDryRun(
                        "," + PAYEE_HEADERS
                                + "amount,hours,\n0,w1,USD,011000015,123,A,1500,40,\n1,w2,USD,011000015,124,B,900,24\n",
                        "--pay-run=jan")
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
        runDryRun(text, "--pay-run=jan").expectExit(expectedExitCode);
        runDryRun(text + "\n", "--pay-run=jan").expectExit(0);
    }

    @Test
    @ExpectedToFail(
            value = "Without a control total, a file that is cut between two rows equals a whole file",
            withExceptions = AssertionError.class)
    void refusesFileThatIsCutBetweenRows() throws IOException {
        String text = createAmountFile("USD", "2150.75", "1840.00", "987.65");
        runDryRun(text.substring(0, text.lastIndexOf('\n') + 1), "--pay-run=jan")
                .expectExit(5);
    }

    @ParameterizedTest
    @CsvSource({"USD,011000015,555012398,5", "MXN,002,002180001234567896,0", "EUR,'',DE89370400440532013000,0"})
    void refusesLastAccountNumberWithoutCheckDigitsOrLineBreak(
            String currency, String routingNumber, String accountNumber, int expectedExitCode) throws IOException {
        String text =
                "account_id,amount,currency,routing_number,holder_name,account_number\nw1,5,USD,011000015,A,771203948\nw2,6,%s,%s,B,%s"
                        .formatted(currency, routingNumber, accountNumber);
        runDryRun(text, "--pay-run=jan").expectExit(expectedExitCode);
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
        "Amount (¢),5",
        "Amount %,5",
        "Net (cents),5",
        "amount_minor,5",
        "Amount (€),5",
        "ADP Net Pay,0",
        "Net Pay (ADP),0",
        "ATS Net Pay,0",
        "ACME PTE LTD NET PAY,0",
        "Netto mtl,0",
        "Grd Total,0",
        "MRO Net Pay,0",
        "Net (GRD),5",
        "Net MRO,5",
        "Net (BGN),5",
        "HRK Net,5",
        "net_pay_sll,5",
        "Net DEM,5",
        "Net (STD) per month,5",
        "Net EUR,5",
        "Amount ($),0",
        "net_pay_eur,5",
        "Net pay in euros,5",
        "amountcents,5",
        "Amount (p),5",
        "Net pay for all jobs,0",
        "NET PAY USD,0"
    })
    void checksUnitInAmountHeader(String header, int expectedExitCode) throws IOException {
        runDryRun(
                        PAYEE_HEADERS + header + "\nw1,USD,011000015,123,A,1840\n",
                        "--pay-run=jan",
                        "--column=amount=" + header)
                .expectExit(expectedExitCode);
    }

    @ParameterizedTest
    @CsvSource({"€,SEK,5", "$,CHF,5", "£,PLN,5", "$,CLP,0", "₱,PHP,0", "￥,JPY,0"})
    void checksSymbolInAmountHeader(String symbol, String currency, int expectedExitCode) throws IOException {
        runDryRun(
                        PAYEE_HEADERS + "Amount (%s)\nw1,%s,TESTBICX,123,A,1840\n".formatted(symbol, currency),
                        "--pay-run=jan")
                .expectExit(expectedExitCode);
    }

    @ParameterizedTest
    @CsvSource({
        "₨,EUR,5",
        "₨,PKR,0",
        "₨,INR,0",
        "₨,NPR,0",
        "﷼,EUR,5",
        "﷼,SAR,0",
        "BGN,EUR,5",
        "SLL,SLE,5",
        "SLE,SLE,0",
        "mro net,MRU,5",
        "mru net,MRU,0"
    })
    void checksSymbolInMappedAmountHeader(String symbol, String currency, int expectedExitCode) throws IOException {
        runDryRun(
                        PAYEE_HEADERS + "Amount (%s)\nw1,%s,TESTBICX,123,A,1840\n".formatted(symbol, currency),
                        "--pay-run=jan",
                        "--column=amount=Amount (%s)".formatted(symbol))
                .expectExit(expectedExitCode);
    }

    @ParameterizedTest
    @CsvSource({
        "Net (лв.),EUR,5",
        "СУМА В ЛВ,EUR,5",
        "Net (Rs),USD,5",
        "Net Rs.,USD,5",
        "Net (Rs),INR,0",
        "Net (Rs.),PKR,0",
        "Netto (zł),EUR,5",
        "Netto (zł),PLN,0",
        "Netto [kr],EUR,5",
        "Netto [kr],DKK,0",
        "Net (R$),USD,5",
        "Net (R$),BRL,0",
        "Net (US$),CAD,5",
        "Net (US$),USD,0",
        "Net (U.S$),USD,0",
        "Net (S$),USD,5",
        "Net (S$),SGD,0",
        "Net (лв./€),EUR,0",
        "EARNINGS$,USD,0",
        "Net (FT),USD,0",
        "Ft Worth Net,USD,0",
        "RM Net Pay,GBP,0",
        "Net for 40 hrs,USD,0",
        "Выплата за рубежом,USD,0"
    })
    void checksAbbreviationInAmountHeader(String header, String currency, int expectedExitCode) throws IOException {
        runWithAmountHeader(header, currency).expectExit(expectedExitCode);
    }

    @Test
    @ExpectedToFail(
            value = "Only the listed names and abbreviations of currencies are recognized",
            withExceptions = AssertionError.class)
    void refusesUnlistedCurrencyNameInAmountHeader() throws IOException {
        runWithAmountHeader("Net (quetzales)", "USD").expectExit(5);
    }

    private CommandRun runWithAmountHeader(String header, String currency) throws IOException {
        return runDryRun(
                PAYEE_HEADERS + "%s\nw1,%s,TESTBICX,123,A,1840\n".formatted(header, currency),
                "--pay-run=jan",
                "--column=amount=" + header);
    }

    @Test
    void refusesTotalBetweenItsRows() throws IOException {
        assertRefusal(createAmountFile("USD", "10", "20", "61", "31") + "\n", "row 4 may be a total");
    }

    @Test
    void refusesHoldInFirstColumnWithoutHeader() throws IOException {
        assertRefusal("," + HEADER + "\nHOLD,w1,5,USD,011000015,123,A\n", "the column without a header");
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
