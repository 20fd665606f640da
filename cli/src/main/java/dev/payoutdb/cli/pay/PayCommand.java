package dev.payoutdb.cli.pay;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import dev.payoutdb.cli.support.ClientCommand;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.LocalClusterAccess;
import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.cli.support.PendingFile;
import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.Sum;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.ClientOptions;
import dev.payoutdb.client.PayRunClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.ManifestResult;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.Problem;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.text.CsvCells;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The reference payout job. */
@Command(
        name = "pay",
        description = {
            "Validate a CSV file, and then submit its payouts. Running it again is safe.",
            "Columns: idempotency_key (or --pay-run), account_id, amount in major units, currency, routing_number (unless the account is an IBAN), account_number, holder_name, and optionally reference and replaces."
        })
public final class PayCommand extends ClientCommand {
    private static final int PREVIEW_ROW_COUNT = 10;

    private final RouterDelay routerDelay = new RouterDelay();
    private final ManifestGuard manifestGuard = new ManifestGuard();

    @Parameters(paramLabel = "FILE")
    private Path path;

    @Mixin
    private PayrollOptions options;

    @Option(names = "--dry-run", description = "Validate, and show the first rows and the totals. It needs no cluster.")
    private boolean isDryRun;

    @Option(
            names = "--add-rows",
            description = "Accept keys that the pay run does not have yet, unless a row repeats one of its wages.")
    private boolean addsRows;

    @Option(names = "--wait", description = "Wait until every row is settled. Exits with 0 only if all are paid.")
    private boolean waits;

    @Option(
            names = "--wait-timeout",
            paramLabel = "S",
            defaultValue = "960",
            description = "End --wait when no row has settled for this many seconds. Default: ${DEFAULT-VALUE}.")
    private int waitTimeoutSeconds;

    @Option(names = "--report", paramLabel = "F", description = "Write every invalid or failed row to this CSV file.")
    private @Nullable Path reportPath;

    @Option(
            names = "--batch-size",
            paramLabel = "N",
            defaultValue = "1000",
            description = "Rows in a request. Default: ${DEFAULT-VALUE}.")
    private int batchSize;

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            defaultValue = "16",
            description = "Requests in progress. Default: ${DEFAULT-VALUE}.")
    private int concurrency;

    @Override
    protected boolean isLongRunning() {
        return true;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (RequestFile.hasExtension(path)) {
            return payRequestFile();
        }
        checkUsage(batchSize >= 1 && batchSize <= 10_000, "--batch-size must be from 1 to 10000");
        checkUsage(concurrency >= 1 && concurrency <= 256, "--concurrency must be from 1 to 256");
        checkUsage(
                options.payRun == null || (!options.payRun.isEmpty() && options.payRun.equals(options.payRun.strip())),
                "--pay-run must not be empty, or start or end with a space");
        checkUsage(
                options.payRun == null || PayRunId.isDecodedReliably(options.payRun),
                "--pay-run has characters that this locale cannot decode, so its keys would differ from those of other runs. Set LC_ALL=C.UTF-8, and give the ID in UTF-8.");
        checkUsage(!addsRows || options.payRun != null, "--add-rows needs --pay-run");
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
        checkUsage(options.splitColumn == null || options.payRun != null, "--split-column needs --pay-run");
        checkUsage(
                reportPath == null
                        || !Files.exists(reportPath)
                        || !Files.exists(path)
                        || !Files.isSameFile(reportPath, path),
                "--report must not be FILE");
        ClientOptions clientOptions = isDryRun
                ? null
                : createClientOptions(LocalClusterAccess::clientToken)
                        .setBatchSize(batchSize)
                        .setEnforcesProxyDelay(true)
                        .setFailureListener(routerDelay::recordFailure);
        try (PendingFile report = reportPath == null ? null : new PendingFile(reportPath);
                Payroll payroll = new Payroll();
                PayoutdbClient client = clientOptions == null
                        ? null
                        : new PayoutdbClient(clientOptions.setRetryTimeout(Duration.ZERO))) {
            int exitCode = runPayroll(
                    payroll,
                    new RowProblems(report == null ? null : report.getOutput()),
                    client,
                    clientOptions,
                    getTerminal());
            if (report != null) {
                report.commit();
            }
            return exitCode;
        }
    }

    /** {@code client} makes no retries. The checks and the submissions share it, so that both know a proxy's {@code Retry-After}. */
    private int runPayroll(
            Payroll payroll,
            RowProblems problems,
            @Nullable PayoutdbClient client,
            @Nullable ClientOptions clientOptions,
            Terminal terminal)
            throws IOException, InterruptedException {
        try (Progress progress = terminal.startProgress("Validating", 0)) {
            payroll.readFile(path, options, problems, progress);
        }
        if (!payroll.getIgnoredColumns().isEmpty()) {
            terminal.printNote("warning: These columns are ignored: " + String.join(", ", payroll.getIgnoredColumns()));
        }
        ReceiptLogWait receiptLogWait =
                new ReceiptLogWait(terminal, hasRetryTimeoutOption() ? Duration.ZERO : ReceiptLogWait.DEFAULT_TIMEOUT);
        if (client != null && options.payRun != null && problems.getCount() == 0) {
            receiptLogWait.awaitProbe(
                    client.openSession().openPayRun(options.payRun)::getManifestStatus, getRetryTimeout(), routerDelay);
        }
        if (clientOptions != null && problems.getCount() == 0) {
            payroll.getEarlierPayments().getCancelledRuns().verifyNamedRuns(() -> createRetryingClient(clientOptions));
        }
        Problem checkError = payroll.getEarlierPayments()
                .checkFile(
                        client,
                        payroll,
                        problems,
                        problems.getCount() == 0 ? getRetryTimeout() : Duration.ZERO,
                        routerDelay);
        if (clientOptions != null && options.payRun != null && problems.getCount() == 0) {
            if (checkError != null) {
                throw PayoutdbException.create(checkError);
            }
            try (PayoutdbClient retryingClient = createRetryingClient(clientOptions)) {
                registerKeys(retryingClient, options.payRun, payroll, problems);
            }
        }
        if (problems.getCount() > 0) {
            createReport(payroll, problems).print(Map.of(), List.of());
            terminal.printNote("error: %s of %s rows are invalid. Nothing was sent."
                    .formatted(Text.formatCount(problems.getCount()), Text.formatCount(payroll.getRowCount())));
            return ExitCodes.INVALID_INPUT;
        }
        if (client == null || clientOptions == null) {
            payroll.rewindRows();
            createReport(payroll, problems)
                    .print(Map.of("valid", payroll.getTotals()), payroll.readRows(PREVIEW_ROW_COUNT));
            terminal.printNote("Dry run: nothing was sent.");
            return ExitCodes.OK;
        }
        try (RowResults results = new RowResults(problems, options.payRun)) {
            return sendPayroll(payroll, problems, results, client, clientOptions, receiptLogWait, checkError, terminal);
        }
    }

    private PayoutdbClient createRetryingClient(ClientOptions clientOptions) {
        return new PayoutdbClient(clientOptions.setRetryTimeout(getRetryTimeout()));
    }

    private int sendPayroll(
            Payroll payroll,
            RowProblems problems,
            RowResults results,
            PayoutdbClient client,
            ClientOptions clientOptions,
            ReceiptLogWait receiptLogWait,
            @Nullable Problem checkError,
            Terminal terminal)
            throws IOException, InterruptedException {
        payroll.rewindRows();
        Problem stopCause;
        try (Progress progress = terminal.startProgress("Paying", payroll.getRowCount())) {
            PayrollSender sender = new PayrollSender(
                    rows -> submitRows(client, payroll.getEarlierPayments(), rows),
                    results,
                    getRetryTimeout(),
                    receiptLogWait,
                    routerDelay,
                    progress);
            if (checkError != null) {
                sender.setStopCause(checkError);
            }
            stopCause = sender.sendPayroll(payroll, batchSize, concurrency);
            results.followReplacements(client.openSession().withMaxStaleness(Duration.ZERO)::lookUpPayouts);
        }
        checkState(
                results.countRows() == payroll.getRowCount(),
                "%s of %s rows have a result",
                results.countRows(),
                payroll.getRowCount());
        if (stopCause == null && problems.getCount() == 0) {
            payroll.getEarlierPayments()
                    .getCancelledRuns()
                    .closeRuns(() -> createRetryingClient(clientOptions), payroll, terminal);
        }
        if (waits && problems.getCount() == 0) {
            return awaitSettlement(payroll, problems, results, clientOptions.setRetryTimeout(getRetryTimeout()));
        }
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

    /** Makes one attempt at {@code rows}. A row that an unavailable shard has left unchecked is checked first. */
    private List<Result> submitRows(PayoutdbClient client, EarlierPayments earlierPayments, List<PayrollRow> rows) {
        Map<Long, Problem> errors = earlierPayments.checkRows(client, rows);
        Map<String, String> unmarkedKeys = findMarkedReplacedKeys(client, rows);
        long startedAtNanos = System.nanoTime();
        manifestGuard
                .findError(client)
                .ifPresent(error -> rows.forEach(row -> errors.putIfAbsent(row.rowNumber(), error)));
        // The batches share no session, so a forced failover cannot invalidate a token.
        Iterator<Result> results = client.openSession()
                .submitPayouts(rows.stream()
                        .filter(row -> !errors.containsKey(row.rowNumber()))
                        .map(row -> createRequest(row.request(), unmarkedKeys))
                        .toList())
                .iterator();
        List<Result> rowResults = new ArrayList<>();
        for (PayrollRow row : rows) {
            Problem error = errors.get(row.rowNumber());
            rowResults.add(error == null ? results.next() : new Result(null, error));
        }
        if (rowResults.stream()
                .anyMatch(result -> result.payout() != null && !result.payout().replayed())) {
            manifestGuard.recordProgress(startedAtNanos);
        }
        if (options.payRun != null) {
            AddedKeys.annotateRefusedRows(client, options.payRun, rows, rowResults);
        }
        return rowResults;
    }

    /** Maps each {@code replaces} that has an export's apostrophe, and is no stored key, to the key without it. */
    private static Map<String, String> findMarkedReplacedKeys(PayoutdbClient client, List<PayrollRow> rows) {
        List<String> keys = rows.stream()
                .map(row -> Strings.nullToEmpty(row.request().replaces()))
                .filter(key -> key.length() > 1 && key.startsWith("'"))
                .toList();
        List<Result> results = PayoutLookup.lookUpPayouts(client, keys);
        Map<String, String> unmarkedKeys = new HashMap<>();
        for (int index = 0; index < keys.size(); index++) {
            Problem error = results.get(index).error();
            if (error != null && PayoutLookup.isAbsence(error)) {
                unmarkedKeys.put(keys.get(index), CsvCells.removeTextMarker(keys.get(index)));
            }
        }
        return unmarkedKeys;
    }

    private PayoutRequest createRequest(PayoutRequest request, Map<String, String> unmarkedKeys) {
        return new PayoutRequest(
                request.idempotencyKey(),
                request.accountId(),
                request.amountMinor(),
                request.currency(),
                request.destination(),
                request.reference(),
                request.metadata(),
                unmarkedKeys.getOrDefault(request.replaces(), request.replaces()),
                options.payRun);
    }

    /** Commits the file's keys to the run's manifest, or adds the rows that the run cannot take to {@code problems}. */
    private void registerKeys(PayoutdbClient client, String payRunId, Payroll payroll, RowProblems problems)
            throws IOException, InterruptedException {
        PayRunClient payRun = client.openSession().openPayRun(payRunId);
        Iterable<String> keys = () ->
                payroll.streamRows().map(row -> row.request().idempotencyKey()).iterator();
        ManifestResult result = payRun.registerKeys(keys, false);
        if (result.accepted()) {
            // A later file may have paid a row that this file registered and has not sent yet.
            long version = payRun.getManifestStatus().version();
            if (version > 1) {
                resumeFile(client, payRunId, payroll, problems);
            } else {
                manifestGuard.setComparedVersion(payRunId, version);
            }
            return;
        }
        if (addsRows) {
            addKeys(client, payRunId, payroll, problems);
            return;
        }
        Iterator<PayrollRow> rows = payroll.streamRows().iterator();
        for (int index = 0; rows.hasNext(); index++) {
            PayrollRow row = rows.next();
            if (result.newKeyIndexes().get(index)) {
                String key = row.request().idempotencyKey();
                problems.add(new RowProblems.RowProblem(
                        row.rowNumber(),
                        key,
                        "invalid",
                        "the pay run's earlier files lack the key %s. If a spreadsheet has rewritten an ID, this would pay twice. If the row is new, pass --add-rows."
                                .formatted(key)));
            }
        }
        checkState(problems.getCount() > 0, "The manifest refused the file without naming a row");
    }

    /** Compares the rows again whenever another file has added its keys in the meantime. */
    private void addKeys(PayoutdbClient client, String payRunId, Payroll payroll, RowProblems problems)
            throws IOException, InterruptedException {
        PayRunClient payRun = client.openSession().openPayRun(payRunId);
        while (true) {
            long version = AddedKeys.awaitOtherFiles(payRun, 0);
            compareWithRun(client, payRunId, payroll, problems);
            Iterable<String> keys = AddedKeys.selectKeys(client, payRunId, payroll, problems);
            if (problems.getCount() > 0 || payRun.addKeys(keys, version).accepted()) {
                // The reservation and the key set take at most one version each.
                manifestGuard.setComparedVersion(
                        payRunId, Math.min(payRun.getManifestStatus().version(), version + 2));
                return;
            }
        }
    }

    /** As {@link #addKeys}, for a file whose keys the run already has. */
    private void resumeFile(PayoutdbClient client, String payRunId, Payroll payroll, RowProblems problems)
            throws IOException, InterruptedException {
        PayRunClient payRun = client.openSession().openPayRun(payRunId);
        while (true) {
            long unsentCount = AddedKeys.countUnsentRows(client, payroll);
            if (unsentCount == 0) {
                return;
            }
            long version = AddedKeys.awaitOtherFiles(payRun, unsentCount);
            compareWithRun(client, payRunId, payroll, problems);
            if (problems.getCount() > 0 || payRun.incrementManifestVersion(version)) {
                manifestGuard.setComparedVersion(payRunId, version + 1);
                return;
            }
        }
    }

    private static void compareWithRun(PayoutdbClient client, String payRunId, Payroll payroll, RowProblems problems)
            throws IOException {
        try (AddedRows addedRows = new AddedRows(client, payRunId, payroll.getRowCount())) {
            addedRows.checkRows(payroll, problems);
        }
    }

    private int awaitSettlement(Payroll payroll, RowProblems problems, RowResults results, ClientOptions clientOptions)
            throws IOException, InterruptedException {
        Map<String, Map<String, Sum>> totals = results.getTotals();
        try (PayoutdbClient client = new PayoutdbClient(clientOptions);
                Progress progress = getTerminal().startProgress("Waiting for the bank", payroll.getRowCount())) {
            totals.putAll(new SettlementWaiter(client, problems, Duration.ofSeconds(waitTimeoutSeconds))
                    .awaitSettlement(payroll, progress));
        }
        createReport(payroll, problems).print(totals, List.of());
        return problems.getCount() > 0 ? ExitCodes.ATTENTION : ExitCodes.OK;
    }

    private PayReport createReport(Payroll payroll, RowProblems problems) {
        return new PayReport(payroll, problems, getTerminal(), isDryRun, json);
    }

    private int payRequestFile() throws IOException {
        listGivenOptions()
                .forEach(name -> checkUsage(
                        RequestFileSender.OPTION_NAMES.contains(name), name + " does not apply to a .jsonl file"));
        RequestFileSender sender = new RequestFileSender(options, getTerminal(), json);
        try (RequestFile file = new RequestFile(path)) {
            file.readFile(options.expectedCount);
            if (isDryRun) {
                return sender.printDryRun(file);
            }
            try (PayoutdbClient client = new PayoutdbClient(createClientOptions(LocalClusterAccess::clientToken))) {
                return sender.sendFile(file, client);
            }
        }
    }
}
