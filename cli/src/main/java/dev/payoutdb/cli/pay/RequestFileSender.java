package dev.payoutdb.cli.pay;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.Sum;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.Finding;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.Problem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Submits a {@link RequestFile} in its order, because a replacement must follow its original. Each request keeps its own pay run. */
final class RequestFileSender {
    /** The options of {@code pay} that apply to such a file. The others describe a CSV file or a single pay run. */
    static final Set<String> OPTION_NAMES = Set.of(
            "--dry-run",
            "--expect-count",
            "--allow-repeated-wages",
            "--json",
            "--dir",
            "--url",
            "--token-file",
            "--ca-file",
            "--retry-timeout");

    private static final int BATCH_SIZE = 1_000;

    private static final int MAX_PRINTED_FAILURES = 20;

    record Row(String result, String currency, long count, String amount) {}

    private final PayrollOptions options;
    private final Terminal terminal;
    private final boolean json;
    private final Map<String, Map<String, Sum>> totals = new TreeMap<>();
    private long failureCount;

    RequestFileSender(PayrollOptions options, Terminal terminal, boolean json) {
        this.options = options;
        this.terminal = terminal;
        this.json = json;
    }

    int printDryRun(RequestFile file) {
        totals.put("valid", file.getTotals());
        printTotals();
        terminal.printNote("Dry run: nothing was sent.");
        return ExitCodes.OK;
    }

    int sendFile(RequestFile file, PayoutdbClient client) throws IOException {
        RequestFileAdmission admission = new RequestFileAdmission(client, options.allowsRepeatedWages);
        Map<RequestFileAdmission.Group, Finding> findingsByRun = admission.admitRuns(file, BATCH_SIZE);
        findingsByRun.values().stream()
                .limit(MAX_PRINTED_FAILURES)
                .forEach(finding -> terminal.printNote("error: " + finding.detail()));
        file.rewindRequests();
        try (Progress progress = terminal.startProgress("Paying", file.getRowCount())) {
            for (List<PayoutRequest> batch = file.readRequests(BATCH_SIZE);
                    !batch.isEmpty();
                    batch = file.readRequests(BATCH_SIZE)) {
                Map<Boolean, List<PayoutRequest>> byRefusal = batch.stream()
                        .collect(Collectors.partitioningBy(
                                request -> findingsByRun.containsKey(RequestFileAdmission.getGroup(request))));
                for (PayoutRequest refused : requireNonNull(byRefusal.get(true))) {
                    failureCount++;
                    addToTotals("refused", refused);
                }
                List<PayoutRequest> admitted = requireNonNull(byRefusal.get(false));
                // The batches share no session, so a forced failover cannot invalidate a token.
                Streams.forEachPair(
                        admitted.stream(), client.openSession().submitPayouts(admitted).stream(), this::addResult);
                progress.advance(batch.size());
            }
        }
        printTotals();
        if (failureCount > 0) {
            terminal.printNote(
                    "error: %s of %s payouts were refused. One finding refuses all rows of its pay run. Delete the lines of wages that were paid since, and pass --expect-count. If all are still owed, pass --allow-repeated-wages."
                            .formatted(Text.formatCount(failureCount), Text.formatCount(file.getRowCount())));
        }
        return failureCount > 0 ? ExitCodes.ATTENTION : ExitCodes.OK;
    }

    private void addResult(PayoutRequest request, Result result) {
        Problem error = result.error();
        if (error != null && error.isTransient()) {
            throw new CommandException(
                    ExitCodes.UNAVAILABLE,
                    "Some payouts are not committed (%s: %s). Run the same command again."
                            .formatted(error.code(), error.detail()));
        }
        if (error != null && ++failureCount <= MAX_PRINTED_FAILURES) {
            terminal.printNote("error: %s: %s: %s".formatted(request.idempotencyKey(), error.code(), error.detail()));
        }
        addToTotals(error != null ? "refused" : result.getOrThrow().replayed() ? "replayed" : "created", request);
    }

    private void addToTotals(String label, PayoutRequest request) {
        totals.computeIfAbsent(label, _ -> new TreeMap<>())
                .computeIfAbsent(request.currency(), _ -> new Sum())
                .add(request.amountMinor());
    }

    private void printTotals() {
        List<Row> rows = new ArrayList<>();
        totals.forEach((result, sums) -> sums.forEach((currency, sum) -> rows.add(
                new Row(result, currency, sum.getCount(), Text.formatAmount(sum.getAmountMinor(), currency)))));
        if (json) {
            terminal.printJson(Map.of("totals", rows));
        } else {
            Table table = new Table("RESULT", ">PAYOUTS", ">AMOUNT", "CURRENCY");
            rows.forEach(
                    row -> table.addRow(row.result(), Text.formatCount(row.count()), row.amount(), row.currency()));
            terminal.printTable(table);
        }
    }
}
