package dev.payoutdb.cli.pay;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.payout.PayRunKeys;
import java.io.Closeable;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The checks of a file that need the stored payouts. A row that may not create a payout is valid only if it has one. And a row is
 * invalid if it was paid under another spelling of its key, which matters where no manifest lists the earlier file's keys.
 */
final class EarlierPayments implements Closeable {
    /** One match refuses the whole file, so a sample is enough. */
    private static final int MAX_ALTERNATIVE_KEYS = 10_000;

    private static final int MAX_PADDED_LENGTH = 12;
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

    private final SpillFile<RowProblems.RowProblem> replayOnlyRows = new SpillFile<>(new ProblemCodec());
    private final Map<String, PayrollRow> rowsByAlternativeKey = new LinkedHashMap<>();

    EarlierPayments() throws IOException {}

    void addRow(PayrollRow row, @Nullable String payRun, @Nullable String creationRefusal) {
        String key = row.request().idempotencyKey();
        if (creationRefusal != null) {
            replayOnlyRows.append(new RowProblems.RowProblem(row.rowNumber(), key, "invalid", creationRefusal));
        } else if (rowsByAlternativeKey.size() < MAX_ALTERNATIVE_KEYS) {
            listSpellings(row.request(), payRun).stream()
                    .filter(spelling -> !spelling.equals(key))
                    .forEach(spelling -> rowsByAlternativeKey.put(spelling, row));
        }
    }

    private static List<String> listSpellings(PayoutRequest request, @Nullable String payRun) {
        String key = request.idempotencyKey();
        List<String> spellings = new ArrayList<>();
        if (DIGITS.matchesAllOf(key)) {
            String number = CharMatcher.is('0').trimLeadingFrom(key);
            for (int length = 1; length <= MAX_PADDED_LENGTH; length++) {
                spellings.add(Strings.padStart(number, length, '0'));
            }
        }
        String runPrefix = payRun == null ? "" : PayRunKeys.deriveKey(payRun, "", "");
        if (payRun != null && !key.startsWith(runPrefix)) {
            spellings.add(PayRunKeys.deriveKey(payRun, request.accountId(), ""));
        } else {
            // The locale decodes the ID, and --encoding the rest.
            listDecodings(runPrefix).forEach(prefix -> spellings.add(prefix + key.substring(runPrefix.length())));
        }
        spellings.addAll(listDecodings(key));
        return spellings;
    }

    private static List<String> listDecodings(String text) {
        return CharMatcher.ascii().matchesAllOf(text)
                ? List.of()
                : List.of(
                        Normalizer.normalize(text, Normalizer.Form.NFD),
                        new String(text.getBytes(UTF_8), US_ASCII),
                        new String(text.getBytes(UTF_8), ISO_8859_1),
                        new String(text.getBytes(ISO_8859_1), UTF_8));
    }

    /** Adds the invalid rows to {@code problems}. Without a {@code client}, it assumes that no payout is stored. */
    void checkRows(@Nullable PayoutdbClient client, RowProblems problems) throws IOException {
        for (List<RowProblems.RowProblem> rows = replayOnlyRows.readNext(MAX_ALTERNATIVE_KEYS);
                !rows.isEmpty();
                rows = replayOnlyRows.readNext(MAX_ALTERNATIVE_KEYS)) {
            Map<String, Payout> stored = client == null
                    ? Map.of()
                    : PayoutLookup.findPayouts(
                            client,
                            rows.stream()
                                    .map(RowProblems.RowProblem::idempotencyKey)
                                    .toList());
            rows.stream()
                    .filter(row -> !stored.containsKey(row.idempotencyKey()))
                    .forEach(problems::add);
        }
        if (client != null) {
            findOtherSpellings(client, problems);
        }
    }

    private void findOtherSpellings(PayoutdbClient client, RowProblems problems) {
        Map<PayrollRow, String> earlierKeys = new LinkedHashMap<>();
        PayoutLookup.findPayouts(client, List.copyOf(rowsByAlternativeKey.keySet()))
                .forEach((key, payout) -> {
                    PayrollRow row = rowsByAlternativeKey.get(key);
                    if (row != null && hasSamePayee(row.request(), payout)) {
                        earlierKeys.put(row, key);
                    }
                });
        Map<String, Payout> stored = PayoutLookup.findPayouts(
                client,
                earlierKeys.keySet().stream()
                        .map(row -> row.request().idempotencyKey())
                        .toList());
        earlierKeys.forEach((row, earlierKey) -> {
            String key = row.request().idempotencyKey();
            if (!stored.containsKey(key)) {
                problems.add(new RowProblems.RowProblem(
                        row.rowNumber(),
                        key,
                        "invalid",
                        "its key %s would pay again what the key %s has paid. Remove the rows that are paid."
                                .formatted(key, earlierKey)));
            }
        });
    }

    private static boolean hasSamePayee(PayoutRequest request, Payout payout) {
        return payout.accountId().equals(request.accountId())
                || (payout.destination() != null
                        && payout.destination()
                                .holderName()
                                .equals(request.destination().holderName()));
    }

    @Override
    public void close() throws IOException {
        replayOnlyRows.close();
    }

    private static final class ProblemCodec implements SpillFile.Codec<RowProblems.RowProblem> {
        @Override
        public void write(DataOutput output, RowProblems.RowProblem problem) throws IOException {
            output.writeLong(problem.row());
            output.writeUTF(problem.idempotencyKey());
            output.writeUTF(problem.cause());
        }

        @Override
        public RowProblems.RowProblem read(DataInput input) throws IOException {
            return new RowProblems.RowProblem(input.readLong(), input.readUTF(), "invalid", input.readUTF());
        }
    }
}
