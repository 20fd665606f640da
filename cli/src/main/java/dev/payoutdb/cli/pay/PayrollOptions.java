package dev.payoutdb.cli.pay;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a payroll file is read. */
final class PayrollOptions {
    @Option(
            names = "--pay-run",
            paramLabel = "ID",
            description =
                    "For a file without keys: derive each from this ID and the account. Use the same ID to run the file again.")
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

    @Option(names = "--encoding", paramLabel = "E", description = "The file's encoding. Default: UTF-8.")
    Charset charset = StandardCharsets.UTF_8;

    @Option(
            names = "--trust-long-numbers",
            description = "Accept bank numbers that have only zeros after their 15th digit.")
    boolean trustsLongNumbers;
}
