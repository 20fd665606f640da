package dev.payoutdb.cli.pay;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.payoutdb.cli.support.ClientCommand;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.HoldTexts;
import dev.payoutdb.cli.support.LocalClusterAccess;
import dev.payoutdb.cli.support.PendingFile;
import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.Sum;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.ClientOptions;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.Hold;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.Problem;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.PaySchedules;
import dev.payoutdb.core.payout.PayoutValidator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The reference payout job. It reads a file, has the cluster admit it, and submits its rows. */
@Command(
        name = "pay",
        description = {
            "Validate a CSV file, have the cluster compare it with earlier files, and then submit its payouts. Running it again is safe.",
            "Columns: idempotency_key (or --pay-run), account_id, amount in major units, currency, routing_number (unless the account is an IBAN), account_number, holder_name, and optionally account_type, split, reference and replaces."
        })
public final class PayCommand extends ClientCommand {
    private static final int PREVIEW_ROW_COUNT = 10;

    private final RouterDelay routerDelay = new RouterDelay();
    private volatile boolean hasHeldRows;

    @Parameters(paramLabel = "FILE")
    private Path path;

    @Mixin
    private PayrollOptions options;

    @Option(names = "--wait", description = "Wait until every row is settled. Exits with 0 only if all are paid.")
    private boolean waits;

    @Option(
            names = "--wait-timeout",
            paramLabel = "S",
            defaultValue = "960",
            description =
                    "End --wait when no row is held, and none has settled for this many seconds. Default: ${DEFAULT-VALUE}.")
    private int waitTimeoutSeconds;

    @Option(
            names = "--report",
            paramLabel = "F",
            description = "Write every invalid or failed row, or every finding, to this CSV file.")
    private @Nullable Path reportPath;

    @Override
    protected boolean isLongRunning() {
        return true;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (RequestFile.hasExtension(path)) {
            return payRequestFile();
        }
        checkOptions();
        // The client makes no retries. All steps share it, so that each knows a proxy's Retry-After.
        try (PendingFile report = reportPath == null ? null : new PendingFile(reportPath);
                Payroll payroll = new Payroll(options);
                PayoutdbClient client = options.isDryRun && !hasConnection()
                        ? null
                        : new PayoutdbClient(createPayOptions().setRetryTimeout(Duration.ZERO))) {
            int exitCode = runPayroll(payroll, new RowProblems(report == null ? null : report.getOutput()), client);
            if (report != null) {
                report.commit();
            }
            return exitCode;
        }
    }

    private void checkOptions() throws IOException {
        checkUsage(options.batchSize >= 1 && options.batchSize <= 10_000, "--batch-size must be from 1 to 10000");
        checkUsage(options.concurrency >= 1 && options.concurrency <= 256, "--concurrency must be from 1 to 256");
        checkUsage(
                options.payRun == null || (!options.payRun.isEmpty() && options.payRun.equals(options.payRun.strip())),
                "--pay-run must not be empty, or start or end with a space");
        checkUsage(
                options.payRun == null || PayRunId.isDecodedReliably(options.payRun),
                "--pay-run has characters that this locale cannot decode, so its keys would differ from those of other runs. Set LC_ALL=C.UTF-8, and give the ID in UTF-8.");
        checkUsage(!options.addsRows || options.payRun != null, "--add-rows needs --pay-run");
        checkUsage(
                options.correctedRunIds.isEmpty() || options.payRun != null,
                "--corrects needs --pay-run, with a new ID for the correction");
        checkUsage(
                options.payRun != null || (options.releaseAt == null && options.payDate == null),
                "--release-at and --pay-date need --pay-run");
        try {
            PaySchedules.parseSchedule(options.releaseAt, Objects.toString(options.payDate, null));
        } catch (InvalidPayoutException error) {
            checkUsage(false, requireNonNull(error.getMessage()));
        }
        checkUsage(options.runType == null || options.period != null, "--run-type needs --period");
        checkUsage(waitTimeoutSeconds >= 0, "--wait-timeout must be at least 0");
        List<String> runIds = Streams.concat(
                        Stream.ofNullable(options.payRun),
                        options.correctedRunIds.stream(),
                        options.closedRunIds.stream())
                .toList();
        checkUsage(
                Set.copyOf(runIds).size() == runIds.size(),
                "--pay-run, --corrects and --close-run must name different runs");
        for (String runId : runIds) {
            try {
                PayoutValidator.validatePayRunId(runId);
            } catch (InvalidPayoutException error) {
                checkUsage(false, requireNonNull(error.getMessage()));
            }
        }
        checkUsage(
                reportPath == null
                        || !Files.exists(reportPath)
                        || !Files.exists(path)
                        || !Files.isSameFile(reportPath, path),
                "--report must not be FILE");
    }

    private ClientOptions createPayOptions() throws IOException {
        return createClientOptions(LocalClusterAccess::clientToken)
                .setBatchSize(options.batchSize)
                .setEnforcesProxyDelay(true)
                .setFailureListener(routerDelay::recordFailure);
    }

    private int runPayroll(Payroll payroll, RowProblems problems, @Nullable PayoutdbClient client)
            throws IOException, InterruptedException {
        Terminal terminal = getTerminal();
        try (Progress progress = terminal.startProgress("Validating", 0)) {
            payroll.readFile(path, problems, progress);
        }
        RequestRetrier retrier = new RequestRetrier(
                problems.getCount() == 0 ? getRetryTimeout() : Duration.ZERO,
                new ReceiptLogWait(terminal, hasRetryTimeoutOption() ? Duration.ZERO : ReceiptLogWait.DEFAULT_TIMEOUT),
                routerDelay);
        StoredKeys storedKeys = new StoredKeys(client, retrier);
        try {
            storedKeys.checkReplayedRows(payroll, problems);
        } catch (PayoutdbException error) {
            if (problems.getCount() == 0) {
                throw error;
            }
        }
        if (problems.getCount() > 0) {
            createReport(payroll, problems).print(Map.of(), List.of());
            terminal.printNote("error: %s of %s rows are invalid. Nothing was sent."
                    .formatted(Text.formatCount(problems.getCount()), Text.formatCount(payroll.getRowCount())));
            return ExitCodes.INVALID_INPUT;
        }
        if (client == null) {
            return printDryRun(
                    payroll, problems, "No cluster is named, so the file was not compared with earlier ones.");
        }
        NamedRuns namedRuns = new NamedRuns(client, retrier, options, terminal);
        FileAdmission.Refusal refusal;
        try {
            storedKeys.resolveMarkedKeys(payroll);
            namedRuns.prepareRuns();
            refusal = new FileAdmission(client, retrier, payroll, options, terminal).admitFile();
        } catch (PayoutdbException.UnavailableException error) {
            createReport(payroll, problems).print(RowResults.createUnsentTotals(payroll.getTotals()), List.of());
            terminal.printNote(
                    "error: The file could not be checked (%s: %s). Nothing was sent. Run the same command again."
                            .formatted(
                                    error.getProblem().code(),
                                    error.getProblem().detail()));
            return ExitCodes.UNAVAILABLE;
        }
        if (refusal != null) {
            FindingAdvice advice = new FindingAdvice(refusal, options.correctedRunIds);
            advice.addProblems(payroll, problems);
            createReport(payroll, problems).printRefusal(refusal.confirmation());
            advice.printAdvice(terminal);
            return ExitCodes.INVALID_INPUT;
        }
        if (options.isDryRun) {
            return printDryRun(payroll, problems, "The cluster would admit the file.");
        }
        try (RowResults results = new RowResults(problems, options.payRun)) {
            Problem stopCause = sendPayroll(payroll, results, client, retrier);
            if (stopCause == null && problems.getCount() == 0) {
                namedRuns.closeCorrectedRuns();
            }
            if (hasHeldRows && options.payRun != null) {
                printHold(client, options.payRun);
            }
            return waits && problems.getCount() == 0
                    ? awaitSettlement(payroll, problems, results)
                    : printResults(payroll, problems, results, stopCause);
        }
    }

    private int printDryRun(Payroll payroll, RowProblems problems, String conclusion) throws IOException {
        payroll.rewindRows();
        createReport(payroll, problems)
                .print(Map.of("valid", payroll.getTotals()), payroll.readRows(PREVIEW_ROW_COUNT));
        getTerminal().printNote("Dry run: nothing was sent. " + conclusion);
        return ExitCodes.OK;
    }

    /** Returns the error that left rows unsent or unknown, or null if there is none. */
    private @Nullable Problem sendPayroll(
            Payroll payroll, RowResults results, PayoutdbClient client, RequestRetrier retrier)
            throws IOException, InterruptedException {
        payroll.rewindRows();
        try (Progress progress = getTerminal().startProgress("Paying", payroll.getRowCount())) {
            // The batches share no session, so a forced failover cannot invalidate a token.
            PayrollSender sender = new PayrollSender(
                    rows -> submitRows(client, Lists.transform(rows, payroll::createRequest)),
                    results,
                    getRetryTimeout(),
                    retrier.receiptLogWait(),
                    routerDelay,
                    progress);
            Problem stopCause = sender.sendPayroll(payroll, options.batchSize, options.concurrency);
            results.followReplacements(client.openSession().withMaxStaleness(Duration.ZERO)::lookUpPayouts);
            checkState(
                    results.countRows() == payroll.getRowCount(),
                    "%s of %s rows have a result",
                    results.countRows(),
                    payroll.getRowCount());
            return stopCause;
        }
    }

    private List<Result> submitRows(PayoutdbClient client, List<PayoutRequest> requests) {
        List<Result> results = client.openSession().submitPayouts(List.copyOf(requests));
        if (results.stream()
                .anyMatch(
                        result -> result.error() == null && result.getOrThrow().holdReason() != null)) {
            hasHeldRows = true;
        }
        return results;
    }

    /** The rows are committed, so a failure here must not change the exit code. */
    private void printHold(PayoutdbClient client, String payRunId) {
        Hold hold;
        try {
            hold = client.openSession().openPayRun(payRunId).getPartialSummary().hold();
        } catch (PayoutdbException _) {
            hold = null;
        }
        getTerminal()
                .printNote("note: "
                        + (hold == null
                                ? "The run is held. See payoutdb pay-run show."
                                : HoldTexts.describeHold(hold)));
    }

    private int printResults(Payroll payroll, RowProblems problems, RowResults results, @Nullable Problem stopCause)
            throws IOException {
        Terminal terminal = getTerminal();
        results.reportUnpaidRows();
        createReport(payroll, problems).print(results.getTotals(), List.of());
        results.getRemarkCounts()
                .forEach((remark, count) -> terminal.printNote("%s: %s: %s"
                        .formatted(
                                remark.needsAttention ? "warning" : "note",
                                remark.description,
                                Text.formatCount(count))));
        if (stopCause != null) {
            terminal.printNote("error: Some rows are not committed (%s: %s). Run the same command again."
                    .formatted(stopCause.code(), stopCause.detail()));
            return ExitCodes.getExitCode(PayoutdbException.create(stopCause));
        }
        return problems.getCount() > 0 ? ExitCodes.ATTENTION : ExitCodes.OK;
    }

    private int awaitSettlement(Payroll payroll, RowProblems problems, RowResults results)
            throws IOException, InterruptedException {
        Map<String, Map<String, Sum>> totals = results.getTotals();
        try (PayoutdbClient client = new PayoutdbClient(createPayOptions());
                Progress progress = getTerminal().startProgress("Waiting for the bank", payroll.getRowCount())) {
            totals.putAll(new SettlementWaiter(client, problems, Duration.ofSeconds(waitTimeoutSeconds))
                    .awaitSettlement(payroll, progress));
        }
        createReport(payroll, problems).print(totals, List.of());
        return problems.getCount() > 0 ? ExitCodes.ATTENTION : ExitCodes.OK;
    }

    private PayReport createReport(Payroll payroll, RowProblems problems) {
        return new PayReport(payroll, problems, getTerminal(), options.isDryRun, json);
    }

    private int payRequestFile() throws IOException {
        listGivenOptions()
                .forEach(name -> checkUsage(
                        RequestFileSender.OPTION_NAMES.contains(name), name + " does not apply to a .jsonl file"));
        RequestFileSender sender = new RequestFileSender(options, getTerminal(), json);
        try (RequestFile file = new RequestFile(path)) {
            file.readFile(options.expectedCount);
            if (options.isDryRun) {
                return sender.printDryRun(file);
            }
            // The file may have the payouts of several employers.
            try (PayoutdbClient client = new PayoutdbClient(createClientOptions(LocalClusterAccess::operatorToken))) {
                return sender.sendFile(file, client);
            }
        }
    }
}
