package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.csv.CsvOptions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a payroll file is read. */
final class PayrollOptions {
    @Option(
            names = "--pay-run",
            paramLabel = "ID",
            description =
                    "The pay run of the rows. A file without keys gets them from this ID and the account. Use the same ID to run the file again.")
    @Nullable
    String payRun;

    @Option(
            names = "--split-column",
            paramLabel = "NAME",
            description =
                    "With --pay-run, the column that tells an account's payouts apart. Default: split, if the file has it.")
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
            description = "Pay a row although its key resembles that of an earlier payout to its account.")
    boolean allowsSimilarKeys;

    @Option(
            names = "--allow-repeated-wages",
            description =
                    "Compare this file only with the cancelled runs that it corrects. Later files are still compared.")
    boolean allowsRepeatedWages;

    @Option(
            names = "--allow-missing-rows",
            description =
                    "Accept a run of --corrects that may lack rows. The file is still compared with the rows that the run has.")
    boolean allowsMissingRows;

    @Option(
            names = "--corrects",
            paramLabel = "ID",
            description =
                    "The file corrects this cancelled run. Refuse the rows that the run has paid, and close it once the file is committed.")
    List<String> correctedRunIds = new ArrayList<>();

    @Option(
            names = "--close-run",
            paramLabel = "ID",
            description =
                    "This cancelled run needs no further corrected file. Equal rows in this and later files are new wages.")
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
}
