package dev.payoutdb.cli.pay;

import com.google.common.base.Strings;
import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.cli.support.SpillPartitions;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.payout.PayRunKeys;
import dev.payoutdb.core.text.CsvCells;
import java.io.Closeable;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares the new rows of a run that has several files with its payouts by payee and amount, because keys may be rewritten
 * in any way. A payout whose key, or whose original's key, the file also has is not a candidate: that file lists both wages.
 */
final class AddedRows implements Closeable {
    private static final int LOOKUP_BATCH_SIZE = 10_000;

    private enum Source {
        ADDED_ROW,
        KNOWN_ROW,
        PAYOUT,
        REPLACED_PAYOUT,
        FAILED_PAYOUT
    }

    /** The fields that a row and a payout must share. */
    private enum Criterion {
        ACCOUNT_AND_AMOUNT("account_id and amount"),
        ACCOUNT_SPELLING("account_id in another spelling"),
        HOLDER_AND_NUMBER("holder and account number"),
        DESTINATION_AND_AMOUNT("destination and amount");

        final String description;

        Criterion(String description) {
            this.description = description;
        }
    }

    private record Wage(
            String key,
            String replacedKey,
            String accountId,
            long amountMinor,
            String currency,
            @Nullable Destination destination) {}

    private record Entry(
            Criterion criterion,
            String signature,
            Source source,
            long rowNumber,
            String key,
            String replacedKey,
            String accountId) {}

    private final PayoutdbClient client;
    private final String payRun;
    private final SpillPartitions<Entry> entries;

    AddedRows(PayoutdbClient client, String payRun, long rowCount) throws IOException {
        this.client = client;
        this.payRun = payRun;
        entries = new SpillPartitions<>(2L * Criterion.values().length * rowCount, new EntryCodec());
    }

    /** Adds each row that has no payout, and may repeat one of the run, to {@code problems}. It needs every shard. */
    void checkRows(Payroll payroll, RowProblems problems) throws IOException {
        boolean hasAddedRow = false;
        payroll.rewindRows();
        for (List<PayrollRow> rows = payroll.readRows(LOOKUP_BATCH_SIZE);
                !rows.isEmpty();
                rows = payroll.readRows(LOOKUP_BATCH_SIZE)) {
            hasAddedRow |= addRows(rows);
        }
        if (!hasAddedRow) {
            return;
        }
        try {
            client.openSession().openPayRun(payRun).listPayouts(null).stream().forEach(this::addPayout);
        } catch (PayoutdbException.NotFoundException _) {
            // The run has no payouts.
        }
        BitSet refusedRowNumbers = new BitSet();
        for (SpillFile<Entry> partition : entries.getPartitions()) {
            partition.readNext(Integer.MAX_VALUE).stream()
                    .collect(Collectors.groupingBy(Entry::signature))
                    .values()
                    .forEach(group -> checkGroup(group, refusedRowNumbers, problems));
        }
    }

    /** Returns whether any of {@code rows} would create a payout that is no replacement. */
    private boolean addRows(List<PayrollRow> rows) {
        Set<String> storedKeys = PayoutLookup.findPayouts(
                        client,
                        rows.stream().map(row -> row.request().idempotencyKey()).toList())
                .keySet();
        List<String> derivedKeys = new ArrayList<>();
        for (PayrollRow row : rows) {
            PayoutRequest request = row.request();
            boolean isAdded = !storedKeys.contains(request.idempotencyKey()) && request.replaces() == null;
            addWage(
                    new Wage(
                            request.idempotencyKey(),
                            "",
                            request.accountId(),
                            request.amountMinor(),
                            request.currency(),
                            request.destination()),
                    isAdded ? Source.ADDED_ROW : Source.KNOWN_ROW,
                    row.rowNumber());
            if (isAdded) {
                derivedKeys.addAll(listDerivedKeys(request));
            }
        }
        // Release 0.3.0 and a restore leave payouts that have the run's keys, and are in no run.
        PayoutLookup.findPayouts(client, derivedKeys).values().stream()
                .filter(payout -> !payRun.equals(payout.payRunId()))
                .forEach(this::addPayout);
        return !derivedKeys.isEmpty();
    }

    private List<String> listDerivedKeys(PayoutRequest request) {
        String accountKey = PayRunKeys.deriveKey(payRun, request.accountId(), "");
        String splitSuffix = request.idempotencyKey().startsWith(accountKey + ':')
                ? request.idempotencyKey().substring(accountKey.length())
                : "";
        List<String> keys = new ArrayList<>(List.of(accountKey));
        for (String accountId : IdentifierSpelling.listAlternatives(request.accountId())) {
            keys.add(PayRunKeys.deriveKey(payRun, accountId, "") + splitSuffix);
        }
        return keys;
    }

    private void addPayout(Payout payout) {
        if (EarlierPayments.mayPayWorker(payout)) {
            addWage(
                    new Wage(
                            payout.idempotencyKey(),
                            Strings.nullToEmpty(payout.replaces()),
                            payout.accountId(),
                            payout.amountMinor(),
                            payout.currency(),
                            payout.destination()),
                    EarlierPayments.hasFailed(payout)
                            ? Source.FAILED_PAYOUT
                            : payout.replacedBy() != null ? Source.REPLACED_PAYOUT : Source.PAYOUT,
                    0);
        }
    }

    private void addWage(Wage wage, Source source, long rowNumber) {
        for (Criterion criterion : Criterion.values()) {
            List<Object> fields = selectFields(criterion, wage);
            if (!fields.isEmpty()) {
                String signature = criterion.name() + fields;
                entries.append(
                        signature,
                        new Entry(
                                criterion,
                                signature,
                                source,
                                rowNumber,
                                wage.key(),
                                wage.replacedKey(),
                                wage.accountId()));
            }
        }
    }

    /** Returns nothing if {@code wage} lacks a field of {@code criterion}. */
    private static List<Object> selectFields(Criterion criterion, Wage wage) {
        Destination destination = wage.destination();
        return switch (criterion) {
            case ACCOUNT_AND_AMOUNT -> List.of(wage.accountId(), wage.amountMinor(), wage.currency());
            case ACCOUNT_SPELLING -> List.of(IdentifierSpelling.canonicalize(wage.accountId()));
            case HOLDER_AND_NUMBER ->
                destination == null
                        ? List.of()
                        : List.of(PayeeIndex.getVisibleDigits(destination), PayeeIndex.listHolderWords(destination));
            case DESTINATION_AND_AMOUNT ->
                destination == null
                        ? List.of()
                        : List.of(
                                PayeeIndex.getVisibleDigits(destination),
                                IdentifierSpelling.canonicalize(destination.routingNumber()),
                                wage.amountMinor(),
                                wage.currency());
        };
    }

    private void checkGroup(List<Entry> group, BitSet refusedRowNumbers, RowProblems problems) {
        if (group.stream().noneMatch(entry -> entry.source() == Source.ADDED_ROW)) {
            return;
        }
        Set<String> fileKeys = group.stream()
                .filter(entry -> entry.rowNumber() > 0)
                .map(Entry::key)
                .collect(Collectors.toSet());
        List<Entry> payouts =
                group.stream().filter(entry -> entry.rowNumber() == 0).toList();
        Entry omitted = payouts.stream()
                .filter(payout -> !fileKeys.contains(payout.key()) && !fileKeys.contains(payout.replacedKey()))
                .filter(payout -> payout.source() != Source.REPLACED_PAYOUT || mayChainPayWorker(payout))
                .findFirst()
                .orElse(null);
        // Fields that the run's payouts share across accounts identify no worker.
        if (omitted == null
                || payouts.stream().anyMatch(payout -> !payout.accountId().equals(omitted.accountId()))) {
            return;
        }
        for (Entry row : group) {
            int rowNumber = Math.toIntExact(row.rowNumber());
            if (row.source() == Source.ADDED_ROW && isRepetition(row, omitted) && !refusedRowNumbers.get(rowNumber)) {
                refusedRowNumbers.set(rowNumber);
                problems.add(new RowProblems.RowProblem(
                        rowNumber,
                        row.key(),
                        "invalid",
                        EarlierPayments.describeRepetition(
                                        row.key(), omitted.key(), omitted.source() == Source.FAILED_PAYOUT)
                                + " Both are in this pay run, and have the same %s. Restore the earlier key, or remove the row. If it is another wage, list both rows in the file, or use another run ID."
                                        .formatted(row.criterion().description)));
            }
        }
    }

    private boolean mayChainPayWorker(Entry payout) {
        Payout first = PayoutLookup.lookUpPayouts(client, List.of(payout.key()))
                .getFirst()
                .getOrThrow();
        return PayoutChain.readChain(client, first).mayPayWorker();
    }

    private static boolean isRepetition(Entry row, Entry payout) {
        boolean isSameAccount = row.accountId().equals(payout.accountId());
        return switch (row.criterion()) {
            case ACCOUNT_AND_AMOUNT -> true;
            case ACCOUNT_SPELLING, HOLDER_AND_NUMBER ->
                !isSameAccount
                        || new IdentifierSpelling(row.key()).isConfusableWith(new IdentifierSpelling(payout.key()));
            // Two workers of a large run often share a bank, an amount and the visible digits.
            case DESTINATION_AND_AMOUNT -> mayBeRewritten(row.accountId()) || mayBeRewritten(payout.accountId());
        };
    }

    private static boolean mayBeRewritten(String accountId) {
        return CsvCells.mayBeRewritten(accountId) || !accountId.matches("[-\\w:./]*");
    }

    @Override
    public void close() throws IOException {
        entries.close();
    }

    private static final class EntryCodec implements SpillFile.Codec<Entry> {
        @Override
        public void write(DataOutput output, Entry entry) throws IOException {
            output.writeUTF(entry.criterion().name());
            output.writeUTF(entry.signature());
            output.writeUTF(entry.source().name());
            output.writeLong(entry.rowNumber());
            output.writeUTF(entry.key());
            output.writeUTF(entry.replacedKey());
            output.writeUTF(entry.accountId());
        }

        @Override
        public Entry read(DataInput input) throws IOException {
            return new Entry(
                    Criterion.valueOf(input.readUTF()),
                    input.readUTF(),
                    Source.valueOf(input.readUTF()),
                    input.readLong(),
                    input.readUTF(),
                    input.readUTF(),
                    input.readUTF());
        }
    }
}
