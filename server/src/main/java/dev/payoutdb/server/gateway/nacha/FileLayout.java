package dev.payoutdb.server.gateway.nacha;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteSource;
import com.opengamma.strata.basics.date.HolidayCalendar;
import dev.payoutdb.core.payout.BankingCalendars;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.PaySchedules;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.RailFile;
import dev.payoutdb.server.gateway.nacha.FileFormat.Totals;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Sorts entries into one batch for each employer and effective date. A first pass counts them, so that a second can write each record
 * at its final offset. The memory therefore grows only with the number of batches.
 */
final class FileLayout {
    private static final int MAX_BATCH_ENTRIES = 999_999;
    private static final int MAX_BATCH_COUNT = 999_999;
    private static final long MAX_CREDIT_MINOR = 999_999_999_999L;

    private record BatchKey(String employer, LocalDate effectiveDate) {}

    private static final class Batch {
        final Totals totals = new Totals();
        int nextRecordIndex;
        int nextSequenceNumber;
    }

    private final FileFormat format;
    private final ZonedDateTime createdAt;
    private final HolidayCalendar calendar = BankingCalendars.getCalendar(BankingCalendars.FEDERAL_RESERVE);
    private final LocalDate nextBankingDay;
    private final Map<BatchKey, Batch> batches = new LinkedHashMap<>();
    private final Totals totals = new Totals();

    FileLayout(FileFormat format, ZonedDateTime createdAt) {
        this.format = format;
        this.createdAt = createdAt;
        nextBankingDay = calendar.next(createdAt.toLocalDate());
    }

    /** A past effective date would ask for a same-day settlement, with its fee. An employer's calendar may differ from the network's. */
    private BatchKey getBatchKey(PayoutRequest payout) {
        return new BatchKey(
                Employers.parseEmployer(payout.getIdempotencyKey()),
                PaySchedules.findEffectiveDate(payout)
                        .filter(date -> !date.isBefore(createdAt.toLocalDate()))
                        .map(calendar::nextOrSame)
                        .orElse(nextBankingDay));
    }

    /** Counts {@code payout} and returns true, unless a counter of the file cannot hold it. */
    boolean addPayout(PayoutRequest payout) {
        BatchKey key = getBatchKey(payout);
        Batch existing = batches.get(key);
        if (totals.creditMinor + payout.getAmountMinor() > MAX_CREDIT_MINOR
                || (existing == null
                        ? batches.size() == MAX_BATCH_COUNT
                        : existing.totals.entryCount == MAX_BATCH_ENTRIES)) {
            return false;
        }
        batches.computeIfAbsent(key, _ -> new Batch()).totals.addPayout(payout);
        totals.addPayout(payout);
        return true;
    }

    int getEntryCount() {
        return totals.entryCount;
    }

    /** Writes {@code file}, whose entries except {@code omittedOrdinals} were all added, into the empty {@code path}. */
    void writeFile(RailFile file, Set<Long> omittedOrdinals, Path path, RailLog log, WorkLease lease)
            throws IOException {
        int blockCount = Math.ceilDiv(2 + 2 * batches.size() + totals.entryCount, FileFormat.BLOCKING_FACTOR);
        long sizeBytes = (long) blockCount * FileFormat.BLOCKING_FACTOR * getLineLength();
        try (Arena arena = Arena.ofConfined();
                FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            // A full disk fails this write with an exception, which a write to a hole of the mapping would not.
            byte[] block = ("9".repeat(NachaFields.RECORD_LENGTH) + format.getLineEnding())
                    .repeat(FileFormat.BLOCKING_FACTOR)
                    .getBytes(StandardCharsets.US_ASCII);
            ByteSource.concat(Collections.nCopies(blockCount, ByteSource.wrap(block)))
                    .copyTo(Channels.newOutputStream(channel));
            MemorySegment output = channel.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes, arena);
            writeControlRecords(file, blockCount, output);
            log.visitPayouts(file.getFirstOrdinal(), file.getEndOrdinal(), (ordinal, payout) -> {
                if (omittedOrdinals.contains(ordinal)) {
                    return true;
                }
                Batch batch = requireNonNull(batches.get(getBatchKey(payout)));
                writeRecord(
                        output,
                        batch.nextRecordIndex++,
                        format.formatEntry(
                                payout, log.getReferences().formatReference(ordinal), batch.nextSequenceNumber++));
                lease.renewIfDue();
                return true;
            });
        }
    }

    private void writeControlRecords(RailFile file, int blockCount, MemorySegment output) {
        writeRecord(output, 0, format.formatFileHeader(file, createdAt));
        int recordIndex = 1;
        int batchNumber = 0;
        for (Map.Entry<BatchKey, Batch> entry : batches.entrySet()) {
            Batch batch = entry.getValue();
            batch.nextSequenceNumber = recordIndex - 2 * batchNumber++;
            writeRecord(
                    output,
                    recordIndex++,
                    format.formatBatchHeader(
                            batchNumber,
                            entry.getKey().employer(),
                            entry.getKey().effectiveDate()));
            batch.nextRecordIndex = recordIndex;
            recordIndex += batch.totals.entryCount;
            writeRecord(
                    output,
                    recordIndex++,
                    format.formatBatchControl(batchNumber, entry.getKey().employer(), batch.totals));
        }
        writeRecord(output, recordIndex, format.formatFileControl(batches.size(), blockCount, totals));
    }

    private int getLineLength() {
        return NachaFields.RECORD_LENGTH + format.getLineEnding().length();
    }

    private void writeRecord(MemorySegment output, int recordIndex, String text) {
        checkState(
                text.length() == NachaFields.RECORD_LENGTH,
                "A record of type=%s has length=%s",
                text.charAt(0),
                text.length());
        output.asSlice((long) recordIndex * getLineLength())
                .copyFrom(MemorySegment.ofArray(text.getBytes(StandardCharsets.US_ASCII)));
    }
}
