package dev.payoutdb.cli.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import dev.payoutdb.cli.bank.BankReader;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.LocalClusterAccess;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.PendingFile;
import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.SpillPartitions;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.cli.support.TimeRangeOptions;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.TimeRange;
import dev.payoutdb.core.payout.NachaLimits;
import dev.payoutdb.core.text.CsvCells;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Balances the database against the provider's log. */
@Command(
        name = "audit",
        description =
                "Balance the payouts against the provider's log, for each currency. Exits with 4 if they differ, or if a payout needs an operator.")
public final class AuditCommand extends OperatorCommand {
    private static final String FILE_OPTION_SUFFIX = "_file";

    @Option(
            names = "--provider-url",
            paramLabel = "U",
            description =
                    "The provider. Required with --url. Its token is $PAYOUTDB_PROVIDER_TOKEN or --provider-token-file.")
    private @Nullable URI providerUrl;

    @Option(
            names = "--provider-token-file",
            paramLabel = "F",
            description = "Read the provider's token from this file.")
    private @Nullable Path providerTokenFile;

    @Option(
            names = "--adapter",
            paramLabel = "NAME",
            description = "The bank adapter that reads the providers. Default: ${DEFAULT-VALUE}.")
    private String adapterName = BankReader.DEFAULT_ADAPTER;

    @Option(
            names = "--adapter-option",
            paramLabel = "NAME=VALUE",
            description = "As in provider.options. With NAME_file, the value is read from that file. Repeatable.")
    private Map<String, String> adapterOptions = new LinkedHashMap<>();

    @Option(
            names = "--retired-provider",
            paramLabel = "U=F",
            description = "The URL of an earlier bank that has paid payouts, and the file with its token. Repeatable.")
    private Map<URI, Path> tokenFilesByRetiredUrl = new LinkedHashMap<>();

    @Option(
            names = "--provider-ca-file",
            paramLabel = "F",
            description = "The PEM certificate that signs the provider's certificate.")
    private @Nullable Path providerCaFile;

    @Option(
            names = "--settle-timeout",
            paramLabel = "S",
            defaultValue = "20",
            description =
                    "Seconds to wait for payouts in flight, and for receipts and returns to become visible. Default: ${DEFAULT-VALUE}.")
    private int settleTimeoutSeconds;

    @Option(names = "--report", paramLabel = "F", description = "Write every finding to this CSV file.")
    private @Nullable Path reportPath;

    /**
     * With this, a ranged audit's cost follows the range instead of the whole log. It is off because no reader can tell that the part
     * which it skips is in order. See journal/bugs/ranged-audit-trusts-log-order.md.
     */
    @Option(
            names = "--assume-ordered-log",
            description =
                    "With --since or --before, read only that part of the provider's log. Use it only if the provider guarantees the order of received_at, to within a second.")
    private boolean assumesOrderedLog;

    @Mixin
    private TimeRangeOptions times;

    @Override
    protected boolean isLongRunning() {
        return true;
    }

    @Override
    protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
            throws IOException, InterruptedException {
        checkUsage(settleTimeoutSeconds >= 0, "--settle-timeout must be at least 0");
        TimeRange range = times.getRange();
        AuditReport report;
        try (Closer closer = Closer.create();
                PendingFile reportFile = reportPath == null ? null : new PendingFile(reportPath)) {
            List<BankReader> readers = openBanks(closer, terminal);
            List<BankLog> providers = readers.stream().map(BankLog::new).toList();
            verifyDistinctBanks(readers, providers);
            report = runAudit(
                    new HttpAuditSources(client, providers, new ForeignReceipts(operator)),
                    range,
                    reportFile,
                    terminal);
            if (reportFile != null) {
                reportFile.commit();
            }
        }
        printReport(report, terminal);
        return report.balanced() ? ExitCodes.OK : ExitCodes.ATTENTION;
    }

    /** Refuses two URLs of one bank, whose receipts would all count twice. */
    private void verifyDistinctBanks(List<BankReader> readers, List<BankLog> providers) {
        List<BankLog.Identity> identities = providers.size() == 1
                ? List.of()
                : providers.stream().map(BankLog::readIdentity).toList();
        for (int second = 1; second < identities.size(); second++) {
            for (int first = 0; first < second; first++) {
                checkUsage(
                        !identities.get(first).mayBeSameBank(identities.get(second)),
                        "%s and %s have the same log: they name the same account, or begin with the same receipts. Give each bank once: --retired-provider takes no URL of same_bank_urls. If they are two banks, both have paid these receipts."
                                .formatted(
                                        readers.get(first).getUrl(),
                                        readers.get(second).getUrl()));
            }
        }
    }

    private AuditReport runAudit(
            HttpAuditSources sources, TimeRange range, @Nullable PendingFile reportFile, Terminal terminal)
            throws IOException, InterruptedException {
        long expectedRecordCount = 2 * sources.estimatePayoutCount(range);
        try (SpillPartitions<AuditRecord> partitions = new SpillPartitions<>(expectedRecordCount, AuditRecord.CODEC)) {
            Auditor auditor = new Auditor(
                    range.equals(TimeRange.ALL)
                            ? sources
                            : new TimeRangeAuditSources(sources, range, assumesOrderedLog),
                    Duration.ofSeconds(settleTimeoutSeconds),
                    partitions);
            try (Progress progress = terminal.startProgress("Reading payouts and receipts", expectedRecordCount)) {
                auditor.scanSources(progress);
            }
            writeLine(
                    reportFile, CsvCells.BYTE_ORDER_MARK + CsvCells.formatRow("finding", "idempotency_key", "detail"));
            try (Progress progress = terminal.startProgress("Comparing", expectedRecordCount)) {
                return auditor.compareRecords(
                        finding -> writeLine(
                                reportFile,
                                CsvCells.formatRow(
                                        finding.kind().toString(),
                                        CsvCells.quoteText(finding.idempotencyKey()),
                                        CsvCells.quoteText(finding.detail()))),
                        progress);
            }
        }
    }

    private Map<String, String> readAdapterOptions() throws IOException {
        Map<String, String> values = new LinkedHashMap<>();
        for (Map.Entry<String, String> option : adapterOptions.entrySet()) {
            String name = option.getKey();
            if (name.endsWith(FILE_OPTION_SUFFIX)) {
                values.put(
                        name.substring(0, name.length() - FILE_OPTION_SUFFIX.length()),
                        Files.readString(Path.of(option.getValue())).strip());
            } else {
                values.put(name, option.getValue());
            }
        }
        return values;
    }

    /** Returns the readers of the current bank and the retired ones, which {@code closer} closes. */
    private List<BankReader> openBanks(Closer closer, Terminal terminal) throws IOException {
        List<Map.Entry<URI, String>> tokensByUrl = new ArrayList<>();
        if (providerUrl != null) {
            tokensByUrl.add(Map.entry(
                    providerUrl,
                    // This adapter reads only its archive, and never connects to the bank.
                    adapterName.equals(NachaLimits.ADAPTER_NAME)
                            ? ""
                            : readToken(providerTokenFile, "--provider-token-file", "PAYOUTDB_PROVIDER_TOKEN")));
        } else {
            LocalClusterAccess cluster = readClusterFile();
            checkUsage(cluster != null, "--url needs --provider-url");
            tokensByUrl.add(Map.entry(URI.create(requireNonNull(cluster).providerUrl()), cluster.providerToken()));
        }
        for (Map.Entry<URI, Path> retired : tokenFilesByRetiredUrl.entrySet()) {
            tokensByUrl.add(Map.entry(
                    retired.getKey(), Files.readString(retired.getValue()).strip()));
        }
        BankReader.Options options = new BankReader.Options(
                adapterName,
                readAdapterOptions(),
                providerCaFile == null ? "" : Files.readString(providerCaFile),
                getRetryTimeout(),
                createFailureListener(),
                terminal);
        List<BankReader> readers = new ArrayList<>();
        for (Map.Entry<URI, String> bank : tokensByUrl) {
            BankReader reader = new BankReader(bank.getKey(), bank.getValue(), options);
            closer.register(reader::close);
            readers.add(reader);
        }
        return readers;
    }

    private static void writeLine(@Nullable PendingFile file, String line) {
        try {
            if (file != null) {
                file.getOutput().write(line.getBytes(StandardCharsets.UTF_8));
            }
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot write the file of --report", error);
        }
    }

    private void printReport(AuditReport report, Terminal terminal) {
        if (json) {
            terminal.printJson(report);
            return;
        }
        boolean hasSubmitted = report.currencies().stream().anyMatch(balance -> balance.submittedCount() > 0);
        Table balances = new Table(
                "CURRENCY",
                ">PAID IN DATABASE",
                ">PAID AT PROVIDER",
                ">RETURNED",
                ">DIFFERENCE",
                ">PENDING",
                ">UNCERTAIN",
                hasSubmitted ? ">SUBMITTED" : "");
        for (AuditReport.Balance balance : report.currencies()) {
            String currency = balance.currency();
            balances.addRow(
                    currency,
                    Text.formatAmount(balance.databasePaidMinor(), currency),
                    Text.formatAmount(balance.providerPaidMinor(), currency),
                    Text.formatAmount(balance.returnedMinor(), currency),
                    Text.formatAmount(balance.differenceMinor(), currency),
                    Text.formatAmount(balance.pendingMinor(), currency),
                    Text.formatAmount(balance.uncertainMinor(), currency),
                    hasSubmitted ? Text.formatAmount(balance.submittedMinor(), currency) : "");
        }
        terminal.printTable(balances);
        terminal.printLine("");
        if (!report.findings().isEmpty()) {
            Table findings = new Table("FINDING", "KEY", "DETAIL");
            report.findings()
                    .forEach(finding -> findings.addRow(finding.kind(), finding.idempotencyKey(), finding.detail()));
            terminal.printTable(findings);
            terminal.printLine("");
            report.findingCounts()
                    .forEach((kind, count) -> terminal.printLine("%-24s%s".formatted(kind, Text.formatCount(count))));
            if (report.findingCounts().values().stream()
                            .mapToLong(Long::longValue)
                            .sum()
                    > report.findings().size()) {
                terminal.printLine("Not all findings are shown. --report F lists all.");
            }
        }
        report.foreignPayments()
                .forEach(total -> terminal.printLine(
                        "Not compared: %s payments of %s %s have no payout. An operator has accepted them, or declared their system."
                                .formatted(
                                        Text.formatCount(total.count()),
                                        Text.formatAmount(total.amountMinor(), total.currency()),
                                        total.currency())));
        terminal.printLine("%s: %s payouts, %s receipts"
                .formatted(
                        report.balanced() ? "Balanced" : "NOT BALANCED",
                        Text.formatCount(report.payoutCount()),
                        Text.formatCount(report.receiptCount())));
    }
}
