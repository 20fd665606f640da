package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.csv.CsvOptions;
import dev.payoutdb.client.model.PayPeriod;
import dev.payoutdb.client.model.RunType;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** How a payroll file is read, and what its user states about it. */
final class PayrollOptions {
    @Option(
            names = "--pay-run",
            paramLabel = "ID",
            description =
                    "The pay run of the rows. A file without keys gets them from this ID and the account. Use the same ID to run the file again.")
    @Nullable
    String payRun;

    @Option(
            names = "--period",
            paramLabel = "START..END",
            converter = PeriodConverter.class,
            description =
                    "The days that the run pays for, as in 2027-01-01..2027-01-31. Runs of different periods never count as repetitions.")
    @Nullable
    PayPeriod period;

    @Option(
            names = "--run-type",
            paramLabel = "TYPE",
            description = "With --period: ${COMPLETION-CANDIDATES}. Default: regular.")
    @Nullable
    RunType runType;

    @Option(
            names = "--release-at",
            paramLabel = "TIME",
            description =
                    "Hold the run until this time, as in 2027-01-29T09:00-05:00. Without an offset, it is in the employer's time zone.")
    @Nullable
    String releaseAt;

    @Option(
            names = "--pay-date",
            paramLabel = "DATE",
            description = "Hold the run until this banking day begins in the employer's time zone, as in 2027-01-29.")
    @Nullable
    LocalDate payDate;

    @Option(
            names = "--dry-run",
            description =
                    "Validate, and show the first rows and the totals. If a cluster is named, also ask it for findings.")
    boolean isDryRun;

    @Option(
            names = "--confirm",
            paramLabel = "DIGEST",
            description =
                    "Pay a refused file, if its rows and its findings are still those of the refusal that gave this digest.")
    @Nullable
    String confirmation;

    @Option(
            names = "--add-rows",
            description = "Accept keys that the pay run does not have yet, unless a row repeats one of its wages.")
    boolean addsRows;

    @Option(
            names = "--split-column",
            paramLabel = "NAME",
            description = "The column that tells an account's payouts apart. Default: split, if the file has it.")
    @Nullable
    String splitColumn;

    @Option(
            names = "--decimal-separator",
            paramLabel = "point|comma",
            description = "Needed only for amounts such as 1,234 or 1.234.")
    AmountParser.@Nullable DecimalSeparator decimalSeparator;

    @Mixin
    CsvOptions csv = new CsvOptions();

    @Option(
            names = "--require-value",
            paramLabel = "HEADER=VALUE",
            description =
                    "Send nothing unless every row has this value in this column, as in Status=Approved. Repeat it for other columns, or for other permitted values.")
    List<String> requiredValues = new ArrayList<>();

    @Option(
            names = "--ignore-amount-word",
            paramLabel = "WORD",
            description = "This word in the amount's header is no unit. Repeatable.")
    List<String> ignoredAmountWords = new ArrayList<>();

    @Option(
            names = "--trust-long-numbers",
            description = "Accept bank numbers that have only zeros after their 15th digit.")
    boolean trustsLongNumbers;

    @Option(
            names = "--allow-similar-keys",
            description = "Pay a row although an earlier row with its bank numbers has another spelling of its key.")
    boolean allowsSimilarKeys;

    @Option(
            names = "--allow-repeated-wages",
            description =
                    "The rows are new wages, even if they equal recent ones. Prefer --period, which still finds a repeated file.")
    boolean allowsRepeatedWages;

    @Option(
            names = "--corrects",
            paramLabel = "ID",
            description =
                    "The file corrects this cancelled run. Each row replaces a stopped wage, and the run is closed once the file is committed.")
    List<String> correctedRunIds = new ArrayList<>();

    @Option(
            names = "--close-run",
            paramLabel = "ID",
            description = "This cancelled run needs no further corrected file. Close it before the file is compared.")
    List<String> closedRunIds = new ArrayList<>();

    @Option(
            names = "--expect-count",
            paramLabel = "N",
            description = "Send nothing unless the file has this many payouts.")
    @Nullable
    Long expectedCount;

    @Option(
            names = "--expect-total",
            paramLabel = "[CUR=]AMOUNT",
            description =
                    "Send nothing unless the payouts add up to this amount in major units. Repeat it for each currency.")
    List<String> expectedTotals = new ArrayList<>();

    @Option(names = "--batch-size", paramLabel = "N", description = "Rows in a request. Default: ${DEFAULT-VALUE}.")
    int batchSize = 1_000;

    @Option(names = "--concurrency", paramLabel = "N", description = "Requests in progress. Default: ${DEFAULT-VALUE}.")
    int concurrency = 16;

    static final class PeriodConverter implements ITypeConverter<PayPeriod> {
        @Override
        public PayPeriod convert(String text) {
            String[] dates = text.split("\\.\\.", 2);
            try {
                return new PayPeriod(LocalDate.parse(dates[0]), LocalDate.parse(dates[dates.length - 1]));
            } catch (DateTimeParseException | IllegalArgumentException _) {
                throw new TypeConversionException(
                        "'%s' must be a day, or a first and a last day, as in 2027-01-01..2027-01-31".formatted(text));
            }
        }
    }
}
