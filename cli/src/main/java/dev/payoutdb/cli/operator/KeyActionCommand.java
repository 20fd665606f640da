package dev.payoutdb.cli.operator;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.payoutdb.cli.csv.CsvOptions;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.cli.support.PendingFile;
import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.cli.support.TotalsBuilder;
import dev.payoutdb.client.ClientOptions;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.Problem;
import dev.payoutdb.client.model.Total;
import dev.payoutdb.core.text.CsvCells;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * A command that acts on payouts named by arguments or by a file. It reads them first, shows their totals, and asks, so that
 * a wrong file changes nothing.
 */
abstract class KeyActionCommand extends OperatorCommand {
    private static final int BATCH_SIZE = 1_000;
    private static final int CONCURRENT_BATCH_COUNT = 8;
    private static final int MAX_SHOWN_COUNT = 20;

    /** Keeps a detail within the limit of {@link DataOutput#writeUTF}. */
    private static final int MAX_DETAIL_LENGTH = 20_000;

    /** How long the lookups for an unavailable shard may delay the cancellations on the other shards. */
    private static final Duration MAX_LOOKUP_DELAY = Duration.ofSeconds(10);

    private final RetrySchedule retrySchedule = new RetrySchedule();

    @Parameters(paramLabel = "KEY", description = "Idempotency keys.")
    private List<String> keys = new ArrayList<>();

    @Option(
            names = "--file",
            paramLabel = "F",
            description = "An export, or any CSV file with the column idempotency_key.")
    private @Nullable Path keyFile;

    @Option(
            names = "--allow-partial-export",
            description = "Accept an export that lacks its closing rows, as after copying some of its rows.")
    private boolean allowsPartialExport;

    @Mixin
    private CsvOptions csv;

    @Option(names = "--dry-run", description = "Show the totals of the payouts, and change nothing.")
    private boolean isDryRun;

    @Option(names = "--report", paramLabel = "F", description = "Write the result for each key to this CSV file.")
    private @Nullable Path reportPath;

    @Mixin
    private ConfirmationOption confirmation;

    private int exitCode = ExitCodes.OK;

    /** {@code result} is the past tense of the action, or an error's code. */
    record KeyResult(String idempotencyKey, String result, String detail) {}

    /** A row whose last attempt failed transiently with {@code failure}. */
    private record OpenRow(KeyFile.Row row, KeyResult failure) {}

    private interface RowSource {
        List<KeyFile.Row> readRows(int maxCount) throws IOException;
    }

    record Report(
            boolean dryRun,
            List<Total> selected,
            Map<String, Long> counts,
            List<KeyResult> failures,
            List<KeyResult> successes) {}

    /** Returns the question, with {@code %s} for the number of payouts. */
    abstract String getQuestionFormat();

    abstract List<Result> performAction(PayoutdbClient client, List<String> idempotencyKeys);

    abstract KeyResult describeSuccess(String idempotencyKey, Payout payout);

    /** Returns the payouts that the command's own options select, if any of those is given. */
    Optional<Stream<Payout>> selectPayouts(PayoutdbClient client) {
        return Optional.empty();
    }

    /** Returns the request with which the cluster evaluates a dry run. Its results are the payouts that it would act on. */
    Optional<Function<List<String>, List<Result>>> findDryRunCheck(PayoutdbClient client) {
        return Optional.empty();
    }

    /** Returns why the command must not act on {@code payout}, which has changed since its row was exported. */
    Optional<String> findStaleRowRefusal(Payout payout) {
        return Optional.empty();
    }

    /** Returns whether {@link #findStaleRowRefusal} may refuse a payout, which must then be read again just before the action. */
    boolean refusesStaleRows() {
        return false;
    }

    /** Returns whether the action stops unsent payouts, which may be paid while their keys wait for the retries of other keys. */
    boolean stopsPayouts() {
        return false;
    }

    /** Returns whether this class makes the retries, because the client's would block the file's later keys. */
    private boolean retriesInPasses() {
        return stopsPayouts() && keyFile != null;
    }

    private Duration getPassRetryTimeout() {
        return retriesInPasses() ? getRetryTimeout() : Duration.ZERO;
    }

    @Override
    protected final void configureClient(ClientOptions options) {
        if (retriesInPasses()) {
            options.setRetryTimeout(Duration.ZERO)
                    .setEnforcesProxyDelay(true)
                    .setFailureListener(createFailureListener()
                            .andThen((_, retryAfter) -> retrySchedule.recordRetryAfter(retryAfter)));
        }
    }

    @Override
    protected final boolean isLongRunning() {
        return keys.isEmpty();
    }

    @Override
    protected final int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
            throws IOException, InterruptedException {
        checkUsage(
                reportPath == null
                        || keyFile == null
                        || !Files.exists(reportPath)
                        || !Files.isSameFile(reportPath, keyFile),
                "--report must not be --file");
        try (SpillFile<KeyFile.Row> selectedKeys = new SpillFile<>(new KeyCodec());
                PendingFile reportFile = reportPath == null ? null : new PendingFile(reportPath)) {
            TotalsBuilder totals = new TotalsBuilder();
            AtomicLong keyCount = new AtomicLong();
            readSelection(client, (row, payout) -> {
                selectedKeys.append(payout == null ? row : new KeyFile.Row(row.idempotencyKey(), payout.version()));
                keyCount.incrementAndGet();
                if (payout != null) {
                    totals.add(createTotal(payout));
                }
            });
            Report report = new Report(isDryRun, totals.build(), new TreeMap<>(), new ArrayList<>(), new ArrayList<>());
            long selectedCount = keyCount.get();
            long unreadCount = selectedCount
                    - report.selected().stream().mapToLong(Total::count).sum();
            if (unreadCount > 0) {
                terminal.printNote("warning: The totals lack %s payouts whose shards are unavailable."
                        .formatted(Text.formatCount(unreadCount)));
            }
            Optional<Function<List<String>, List<Result>>> check =
                    findDryRunCheck(client).filter(_ -> isDryRun);
            if (check.isPresent()) {
                report = checkSelection(selectedKeys, check.get());
            }
            if (!json && !report.selected().isEmpty()) {
                terminal.printTable(PayRunCommand.createTotalsTable(report.selected()));
            }
            if (isDryRun || selectedCount == 0) {
                terminal.printNote(selectedCount == 0 ? "No payout is selected." : "Dry run: nothing was changed.");
            } else {
                terminal.confirm(
                        confirmation.isConfirmed,
                        getQuestionFormat().formatted(Text.formatCount(selectedCount)),
                        "yes");
            }
            // An empty selection has a report too, so that an earlier one is not taken for it.
            if (!isDryRun) {
                try (Progress progress = terminal.startProgress("Sending", selectedCount)) {
                    actOnKeys(
                            client,
                            selectedKeys,
                            report,
                            reportFile == null ? OutputStream.nullOutputStream() : reportFile.getOutput(),
                            progress);
                }
                if (reportFile != null) {
                    reportFile.commit();
                }
            }
            printReport(report, terminal);
            return exitCode;
        }
    }

    private static Total createTotal(Payout payout) {
        return new Total(null, payout.state(), payout.currency(), 1, BigInteger.valueOf(payout.amountMinor()), "");
    }

    /** Returns the totals of the payouts that {@code check} accepts. A refusal is an answer, and so does not fail the dry run. */
    private Report checkSelection(SpillFile<KeyFile.Row> selectedKeys, Function<List<String>, List<Result>> check)
            throws IOException {
        TotalsBuilder totals = new TotalsBuilder();
        Map<String, Long> counts = new TreeMap<>();
        List<KeyResult> refusals = new ArrayList<>();
        for (List<KeyFile.Row> rows = selectedKeys.readNext(BATCH_SIZE);
                !rows.isEmpty();
                rows = selectedKeys.readNext(BATCH_SIZE)) {
            Iterator<KeyFile.Row> remaining = rows.iterator();
            for (Result result :
                    check.apply(rows.stream().map(KeyFile.Row::idempotencyKey).toList())) {
                String key = remaining.next().idempotencyKey();
                Problem error = result.error();
                if (error == null) {
                    totals.add(createTotal(result.getOrThrow()));
                    continue;
                }
                exitCode = error.isTransient() ? ExitCodes.UNAVAILABLE : exitCode;
                counts.merge(error.code(), 1L, Long::sum);
                if (refusals.size() < MAX_SHOWN_COUNT) {
                    refusals.add(new KeyResult(key, error.code(), error.detail()));
                }
            }
        }
        return new Report(true, totals.build(), counts, refusals, List.of());
    }

    private void readSelection(PayoutdbClient client, BiConsumer<KeyFile.Row, @Nullable Payout> consumer)
            throws IOException {
        Optional<Stream<Payout>> selection = selectPayouts(client);
        checkUsage(
                Stream.of(!keys.isEmpty(), keyFile != null, selection.isPresent())
                                .filter(isGiven -> isGiven)
                                .count()
                        == 1,
                "Select the payouts in exactly one way, such as KEY or --file");
        BiConsumer<String, @Nullable Payout> keyConsumer =
                (key, payout) -> consumer.accept(new KeyFile.Row(key, ResolutionFile.CURRENT_VERSION), payout);
        selection.ifPresent(payouts -> payouts.forEach(payout -> keyConsumer.accept(payout.idempotencyKey(), payout)));
        Duration lookupTimeout =
                isDryRun ? getPassRetryTimeout() : Comparators.min(getPassRetryTimeout(), MAX_LOOKUP_DELAY);
        RetrySchedule.Backoff shardBackoff = retrySchedule.createBackoff(lookupTimeout);
        RetrySchedule.Backoff fallbackBackoff = retrySchedule.createBackoff(lookupTimeout);
        consumeLookups(keys, lookUpWithRetries(client, keys, shardBackoff), keyConsumer);
        if (keyFile != null) {
            KeyFile.readRows(keyFile, csv, allowsPartialExport, BATCH_SIZE, rows -> {
                List<String> rowKeys = new ArrayList<>(Lists.transform(rows, KeyFile.Row::idempotencyKey));
                List<Result> results = lookUpWithRetries(client, rowKeys, shardBackoff);
                applyFallbackKeys(client, rows, rowKeys, results, fallbackBackoff);
                Iterator<KeyFile.Row> remaining = rows.iterator();
                consumeLookups(rowKeys, results, (key, payout) -> {
                    KeyFile.Row fileRow = remaining.next();
                    KeyFile.Row row = new KeyFile.Row(key, fileRow.version(), key, fileRow.cells());
                    checkCells(row, payout);
                    checkVersion(row, payout);
                    consumer.accept(row, payout);
                });
            });
        }
    }

    private static void checkCells(KeyFile.Row row, @Nullable Payout payout) {
        if (payout != null) {
            row.findMismatch(payout).ifPresent(mismatch -> {
                throw new CommandException(
                        ExitCodes.INVALID_INPUT,
                        "%s: %s Nothing was changed.".formatted(payout.idempotencyKey(), mismatch));
            });
        }
    }

    private void checkVersion(KeyFile.Row row, @Nullable Payout payout) {
        if (payout != null && row.isStale(payout.version())) {
            findStaleRowRefusal(payout).ifPresent(refusal -> {
                throw new CommandException(
                        ExitCodes.ATTENTION,
                        "%s: %s Export the payouts again. Nothing was changed."
                                .formatted(payout.idempotencyKey(), refusal));
            });
        }
    }

    /** Consecutive calls share the timeout of {@code shardBackoff} until one has no transient error. */
    private List<Result> lookUpWithRetries(
            PayoutdbClient client, List<String> idempotencyKeys, RetrySchedule.Backoff shardBackoff) {
        RetrySchedule.Backoff routerBackoff = retrySchedule.createBackoff(getPassRetryTimeout());
        List<Result> results = new ArrayList<>(client.openSession().lookUpPayouts(idempotencyKeys));
        while (true) {
            List<Integer> openIndexes = IntStream.range(0, results.size())
                    .filter(index -> hasError(results.get(index), Problem::isTransient))
                    .boxed()
                    .toList();
            if (openIndexes.isEmpty()) {
                shardBackoff.resetTimeout();
                return results;
            }
            boolean isUnanswered = results.stream().anyMatch(result -> hasError(result, Problem::isUnanswered));
            if (!(isUnanswered ? routerBackoff : shardBackoff).awaitRetry()) {
                return results;
            }
            Iterator<Result> retryResults = client.openSession()
                    .lookUpPayouts(
                            openIndexes.stream().map(idempotencyKeys::get).toList())
                    .iterator();
            openIndexes.forEach(index -> results.set(index, retryResults.next()));
        }
    }

    private static boolean hasError(Result result, Predicate<Problem> condition) {
        return result.error() != null && condition.test(result.error());
    }

    private static boolean isUnknownKey(Problem error) {
        return List.of("not_found", "invalid_request").contains(error.code());
    }

    /** Replaces the elements of {@code rowKeys} and {@code results} whose key is unknown, unless the row's fallback key is too. */
    private void applyFallbackKeys(
            PayoutdbClient client,
            List<KeyFile.Row> rows,
            List<String> rowKeys,
            List<Result> results,
            RetrySchedule.Backoff backoff) {
        List<Integer> indexes = IntStream.range(0, rows.size())
                .filter(index -> hasError(results.get(index), KeyActionCommand::isUnknownKey)
                        && !rows.get(index).fallbackKey().equals(rowKeys.get(index)))
                .boxed()
                .toList();
        if (indexes.isEmpty()) {
            return;
        }
        List<String> fallbackKeys =
                indexes.stream().map(index -> rows.get(index).fallbackKey()).toList();
        Iterator<Result> fallbackResults =
                lookUpWithRetries(client, fallbackKeys, backoff).iterator();
        for (int index : indexes) {
            Result result = fallbackResults.next();
            if (!hasError(result, KeyActionCommand::isUnknownKey)) {
                rowKeys.set(index, rows.get(index).fallbackKey());
                results.set(index, result);
            }
        }
    }

    private static void consumeLookups(
            List<String> idempotencyKeys, List<Result> results, BiConsumer<String, @Nullable Payout> consumer) {
        for (int index = 0; index < results.size(); index++) {
            Problem error = results.get(index).error();
            if (error != null && isUnknownKey(error)) {
                throw new CommandException(
                        ExitCodes.NOT_FOUND,
                        "No payout has the key '%s'. Nothing was changed. If a restore or a forced failover has lost it, submit it again and then repeat this command, before you resume the outbox."
                                .formatted(idempotencyKeys.get(index)));
            }
            // One unavailable shard must not keep the other payouts from being cancelled.
            boolean isShardUnavailable = error != null && error.isTransient() && !error.isUnanswered();
            consumer.accept(
                    idempotencyKeys.get(index),
                    isShardUnavailable ? null : results.get(index).getOrThrow());
        }
    }

    /** Attempts every key once before it retries any, and gives up when no key has got a final result for the retry timeout. */
    private void actOnKeys(
            PayoutdbClient client,
            SpillFile<KeyFile.Row> selectedKeys,
            Report report,
            OutputStream reportOutput,
            Progress progress)
            throws IOException, InterruptedException {
        reportOutput.write((CsvCells.BYTE_ORDER_MARK + CsvCells.formatRow(KeyColumn.NAME, "result", "detail"))
                .getBytes(StandardCharsets.UTF_8));
        RetrySchedule.Backoff backoff = retrySchedule.createBackoff(getPassRetryTimeout());
        SpillFile<OpenRow> openRows = sendPass(client, selectedKeys::readNext, backoff, report, reportOutput, progress);
        try {
            while (!openRows.readNext(1).isEmpty() && backoff.awaitRetry()) {
                try (SpillFile<OpenRow> rows = openRows) {
                    rows.rewind();
                    RowSource source = maxCount -> Lists.transform(rows.readNext(maxCount), OpenRow::row);
                    openRows = sendPass(client, source, backoff, report, reportOutput, progress);
                }
            }
            openRows.rewind();
            for (List<OpenRow> batch = openRows.readNext(BATCH_SIZE);
                    !batch.isEmpty();
                    batch = openRows.readNext(BATCH_SIZE)) {
                for (OpenRow open : batch) {
                    recordResult(open.failure(), ExitCodes.UNAVAILABLE, report, reportOutput);
                }
            }
        } finally {
            openRows.close();
        }
    }

    /** Records the final results, and returns the rows that failed transiently. */
    private SpillFile<OpenRow> sendPass(
            PayoutdbClient client,
            RowSource source,
            RetrySchedule.Backoff backoff,
            Report report,
            OutputStream reportOutput,
            Progress progress)
            throws IOException, InterruptedException {
        SpillFile<OpenRow> openRows = new SpillFile<>(new OpenRowCodec());
        int roundSize = BATCH_SIZE * CONCURRENT_BATCH_COUNT;
        for (List<KeyFile.Row> round = source.readRows(roundSize);
                !round.isEmpty();
                round = source.readRows(roundSize)) {
            Iterator<KeyFile.Row> roundRows = round.iterator();
            for (Result result : Iterables.concat(Tasks.runAll(
                    Lists.partition(round, BATCH_SIZE),
                    CONCURRENT_BATCH_COUNT,
                    batch -> actOnUnchangedRows(client, batch)))) {
                KeyFile.Row row = roundRows.next();
                Problem error = result.error();
                if (error != null && (error.status() == 401 || error.status() == 403)) {
                    throw PayoutdbException.create(error);
                }
                KeyResult keyResult = error == null
                        ? describeSuccess(row.idempotencyKey(), result.getOrThrow())
                        : new KeyResult(row.idempotencyKey(), error.code(), error.detail());
                if (error != null && error.isTransient()) {
                    openRows.append(new OpenRow(row, keyResult));
                } else {
                    recordResult(keyResult, error == null ? ExitCodes.OK : ExitCodes.ATTENTION, report, reportOutput);
                    backoff.resetTimeout();
                    progress.advance(1);
                }
            }
        }
        return openRows;
    }

    private void recordResult(KeyResult row, int rowExitCode, Report report, OutputStream reportOutput)
            throws IOException {
        exitCode = Math.max(exitCode, rowExitCode);
        report.counts().merge(row.result(), 1L, Long::sum);
        List<KeyResult> shown = rowExitCode == ExitCodes.OK ? report.successes() : report.failures();
        if (shown.size() < MAX_SHOWN_COUNT) {
            shown.add(row);
        }
        reportOutput.write(CsvCells.formatRow(
                        CsvCells.quoteText(row.idempotencyKey()), row.result(), CsvCells.quoteText(row.detail()))
                .getBytes(StandardCharsets.UTF_8));
    }

    /** A payout may have changed while the question was open, or while its shard was unavailable and its cells were not compared. */
    private List<Result> actOnUnchangedRows(PayoutdbClient client, List<KeyFile.Row> rows) {
        List<String> rowKeys = rows.stream().map(KeyFile.Row::idempotencyKey).toList();
        if (!refusesStaleRows() && rows.stream().allMatch(row -> row.cells().equals(PayoutCells.NONE))) {
            return performAction(client, rowKeys);
        }
        List<Result> results = new ArrayList<>(PayoutLookup.lookUpPayouts(client, rowKeys));
        List<Integer> unchangedIndexes = new ArrayList<>();
        for (int index = 0; index < rows.size(); index++) {
            Payout payout = results.get(index).payout();
            KeyFile.Row row = rows.get(index);
            Optional<String> refusal = payout == null
                    ? Optional.empty()
                    : row.findMismatch(payout)
                            .or(() -> findStaleRowRefusal(payout).filter(_ -> row.isStale(payout.version())));
            if (refusal.isPresent()) {
                results.set(
                        index,
                        new Result(null, new Problem(409, "precondition_failed", refusal.get(), null, null, null)));
            } else if (payout != null) {
                unchangedIndexes.add(index);
            }
        }
        Iterator<Result> actionResults = performAction(
                        client, unchangedIndexes.stream().map(rowKeys::get).toList())
                .iterator();
        unchangedIndexes.forEach(index -> results.set(index, actionResults.next()));
        return results;
    }

    private void printReport(Report report, Terminal terminal) {
        if (json) {
            terminal.printJson(report);
        } else if (!report.counts().isEmpty()) {
            Table table = new Table("KEY", "RESULT", "DETAIL");
            Iterables.concat(report.failures(), report.successes())
                    .forEach(row -> table.addRow(row.idempotencyKey(), row.result(), row.detail()));
            terminal.printTable(table);
            terminal.printLine(report.counts().entrySet().stream()
                    .map(count -> Text.formatCount(count.getValue()) + " " + count.getKey())
                    .collect(Collectors.joining(", ")));
            if (report.counts().values().stream().mapToLong(Long::longValue).sum()
                    > report.failures().size() + report.successes().size()) {
                terminal.printNote(
                        isDryRun
                                ? "Not every refused key is shown."
                                : "Not every key is shown. --report F lists all. Running the command again is safe.");
            }
        }
    }

    private static final class OpenRowCodec implements SpillFile.Codec<OpenRow> {
        private final KeyCodec keyCodec = new KeyCodec();

        @Override
        public void write(DataOutput output, OpenRow open) throws IOException {
            keyCodec.write(output, open.row());
            output.writeUTF(open.failure().result());
            output.writeUTF(Ascii.truncate(Strings.nullToEmpty(open.failure().detail()), MAX_DETAIL_LENGTH, "..."));
        }

        @Override
        public OpenRow read(DataInput input) throws IOException {
            KeyFile.Row row = keyCodec.read(input);
            return new OpenRow(row, new KeyResult(row.idempotencyKey(), input.readUTF(), input.readUTF()));
        }
    }

    private static final class KeyCodec implements SpillFile.Codec<KeyFile.Row> {
        @Override
        public void write(DataOutput output, KeyFile.Row row) throws IOException {
            output.writeUTF(row.idempotencyKey());
            output.writeLong(row.version());
            row.cells().writeTo(output);
        }

        @Override
        public KeyFile.Row read(DataInput input) throws IOException {
            String key = input.readUTF();
            return new KeyFile.Row(key, input.readLong(), key, PayoutCells.readFrom(input));
        }
    }
}
