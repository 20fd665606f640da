package dev.payoutdb.server.gateway.nacha;

import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.RailFile;
import dev.payoutdb.core.proto.RailReport;
import dev.payoutdb.core.proto.RailSegment;
import dev.payoutdb.core.proto.RailState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.UnacknowledgedFile;
import dev.payoutdb.server.gateway.nacha.SegmentStore.StoredSegment;
import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies the archive's log to a gateway's local store. It holds nothing that the log lacks, so it can be deleted. One thread at a
 * time applies segments, and any thread may read.
 */
final class RailIndex {
    private static final byte[] STATE_KEY = {'S'};

    /** The hash of an idempotency key, and a segment that has a receipt of it. The value may be {@link #FINAL_RESULT}. */
    private static final byte KEYS = 'K';

    /** By the ordinal of a segment's first entry: its number and time. */
    private static final byte ORDINALS = 'O';

    /** By a segment, and the hash of an idempotency key that it has an invalid receipt of: that key. 0.7.0 did not write them. */
    private static final byte CONFLICTS = 'C';

    private static final byte REJECTED_ORDINALS = 'X';
    private static final byte STAGED_FILES = 'F';
    private static final byte UNACKNOWLEDGED_FILES = 'U';
    private static final byte PREMATURELY_REPORTED_FILES = 'P';
    private static final byte REPORTS = 'R';
    private static final byte[] EMPTY = {};

    /** The segment shows that the bank no longer has the payout open. 0.7.0 did not write it. */
    private static final byte[] FINAL_RESULT = {1};

    private static final int SCAN_ROW_COUNT = 10_000;

    /** A segment that queues the entries from {@code firstOrdinal}. */
    record Submission(long segmentNumber, long firstOrdinal, long createdAtMs) {}

    private final KeyValueStore store;
    private final BankReferences references;
    private final ReportRegistry reports = new ReportRegistry();
    private volatile RailState state;

    RailIndex(KeyValueStore store, BankReferences references) {
        this.store = store;
        this.references = references;
        state = Protos.parse(RailState.parser(), Objects.requireNonNullElse(store.get(STATE_KEY), EMPTY));
        store.scan(new byte[] {REPORTS}, new byte[] {REPORTS + 1}, Integer.MAX_VALUE).stream()
                .map(row -> Protos.parse(RailReport.parser(), row.value()))
                .sorted(Comparator.comparingLong(RailReport::getSegmentNumber))
                .forEach(reports::applyEvent);
    }

    /** Returns whether {@code failure} shows that the store must be deleted and built again. */
    static boolean isDamage(Throwable failure) {
        return Throwables.getCausalChain(failure).stream().anyMatch(DamagedStoreException.class::isInstance);
    }

    ReportRegistry getReports() {
        return reports;
    }

    RailState getState() {
        return state;
    }

    void applySegment(StoredSegment stored) throws IOException {
        RailSegment segment = stored.segment();
        if (!segment.getPreviousHash().equals(state.getLastHash())) {
            throw new IOException(
                    "Segment %d of the archive does not follow the one that this gateway read before. Was the archive restored?"
                            .formatted(segment.getNumber()));
        }
        RailState.Builder next =
                state.toBuilder().setNextSegment(segment.getNumber() + 1).setLastHash(stored.hash());
        Map<byte[], byte @Nullable []> rows = new TreeMap<>(Arrays::compareUnsigned);
        for (Receipt receipt : segment.getReceiptsList()) {
            rows.put(
                    createKey(KEYS, hashKey(receipt.getIdempotencyKey()), segment.getNumber()),
                    receipt.getSubmitted()
                                    || receipt.hasChangeNotice()
                                    || receipt.getCode().equals(RailLog.OPEN_ORIGINAL_CODE)
                            ? EMPTY
                            : FINAL_RESULT);
            if (receipt.getSubmitted()) {
                next.setNextOrdinal(next.getNextOrdinal() + 1);
            } else if (!receipt.getInvalidReason().isEmpty()) {
                rows.put(
                        createKey(CONFLICTS, segment.getNumber(), hashKey(receipt.getIdempotencyKey())),
                        receipt.getIdempotencyKey().getBytes(StandardCharsets.UTF_8));
            } else if (receipt.getDeclined()) {
                references
                        .parseOrdinal(receipt.getReceiptId())
                        .ifPresent(ordinal -> rows.put(createKey(REJECTED_ORDINALS, ordinal), EMPTY));
            }
        }
        if (next.getNextOrdinal() > state.getNextOrdinal()) {
            rows.put(
                    createKey(ORDINALS, state.getNextOrdinal()),
                    Bytes.concat(Longs.toByteArray(segment.getNumber()), Longs.toByteArray(segment.getCreatedAtMs())));
        }
        if (segment.hasLeaseHolder()) {
            next.setLeaseHolder(segment.getLeaseHolder()).setLeaseSegment(segment.getNumber());
        }
        applyEvent(segment, next, rows);
        RailState applied = next.build();
        rows.put(STATE_KEY, applied.toByteArray());
        store.write(rows.entrySet().stream()
                .map(row -> new Mutation(row.getKey(), row.getValue()))
                .toList());
        if (segment.hasImportedReport()) {
            reports.applyEvent(segment.getImportedReport());
        }
        state = applied;
    }

    /** The writer of {@code segment} has checked the event's precondition against the state that precedes it. */
    private void applyEvent(RailSegment segment, RailState.Builder next, Map<byte[], byte @Nullable []> rows) {
        RailFile file = state.getOpenFile();
        switch (segment.getEventCase()) {
            case STARTED_FILE ->
                next.setOpenFile(segment.getStartedFile())
                        .setStartedFileCount(segment.getStartedFile().getNumber());
            case STAGED_FILE -> {
                next.setIsOpenFileStaged(true)
                        .setQueuedOrdinal(file.getEndOrdinal())
                        .setLastStagedFile(file);
                if (file.getIsEmpty()) {
                    return;
                }
                rows.put(createKey(STAGED_FILES, file.getNumber()), file.toByteArray());
                // The bank may acknowledge the file before it is recorded as sent.
                rows.put(
                        createKey(UNACKNOWLEDGED_FILES, file.getNumber()),
                        describeUnacknowledged(file, Long.MAX_VALUE));
            }
            case SENT_FILE -> {
                next.clearOpenFile().clearIsOpenFileStaged();
                byte[] key = createKey(UNACKNOWLEDGED_FILES, file.getNumber());
                if (Arrays.equals(store.get(key), describeUnacknowledged(file, Long.MAX_VALUE))) {
                    rows.put(
                            key,
                            segment.getSentFileProblem().isEmpty()
                                    ? describeUnacknowledged(file, segment.getCreatedAtMs())
                                    : describeProblem(file, segment.getSentFileProblem()));
                }
            }
            case IMPORTED_REPORT -> {
                RailReport report = segment.getImportedReport();
                next.setImportedReportCount(state.getImportedReportCount() + 1);
                rows.put(
                        createReportKey(report.getId()),
                        report.toBuilder().clearFileProblems().build().toByteArray());
                report.getFileProblemsMap()
                        .forEach((number, problem) -> rows.put(
                                createKey(UNACKNOWLEDGED_FILES, number),
                                problem.isEmpty()
                                        ? null
                                        : describeProblem(findStagedFile(number).orElseThrow(), problem)));
            }
            case PREMATURELY_REPORTED_FILE ->
                rows.put(createKey(PREMATURELY_REPORTED_FILES, segment.getPrematurelyReportedFile()), EMPTY);
            case RELEASING_FILE -> next.setReleasingFile(segment.getReleasingFile());
            case HOLD -> {
                next.setHold(segment.getHold());
                if (segment.getHold().getId().isEmpty()) {
                    next.clearHold();
                }
            }
            case MOVE -> next.addMoves(segment.getMove());
            case OPENING, EVENT_NOT_SET -> {}
        }
    }

    private static byte[] describeUnacknowledged(RailFile file, long sentAtMs) {
        return UnacknowledgedFile.newBuilder()
                .setName(file.getName())
                .setSentAtMs(sentAtMs)
                .build()
                .toByteArray();
    }

    private static byte[] describeProblem(RailFile file, String problem) {
        return UnacknowledgedFile.newBuilder()
                .setName(file.getName())
                .setProblem(problem)
                .build()
                .toByteArray();
    }

    /** Returns true only if the log has a result of {@code idempotencyKey}. After false, its receipts must tell. */
    boolean hasFinalResult(String idempotencyKey) {
        return scanKey(idempotencyKey).stream().anyMatch(row -> Arrays.equals(row.value(), FINAL_RESULT));
    }

    private List<KeyValueStore.Row> scanKey(String idempotencyKey) {
        long hash = hashKey(idempotencyKey);
        return store.scan(createKey(KEYS, hash, 0), createKey(KEYS, hash, Long.MAX_VALUE), Integer.MAX_VALUE);
    }

    /** Returns the segments that may have a receipt of {@code idempotencyKey}. */
    List<Long> listSegments(String idempotencyKey) {
        return scanKey(idempotencyKey).stream()
                .map(row -> ByteBuffer.wrap(row.key()).getLong(1 + Long.BYTES))
                .toList();
    }

    /** Returns the keys that have an invalid receipt after the segment {@code number}. */
    List<String> listConflictingKeysAfter(long number) {
        return store
                .scan(createKey(CONFLICTS, number + 1), createKey(CONFLICTS, Long.MAX_VALUE), Integer.MAX_VALUE)
                .stream()
                .map(row -> new String(row.value(), StandardCharsets.UTF_8))
                .toList();
    }

    /** Returns the submission that has {@code ordinal}, which must be in the log. */
    Submission getSubmission(long ordinal) {
        KeyValueStore.Row row = store.scanBackward(createKey(ORDINALS, 0), createKey(ORDINALS, ordinal + 1), 1)
                .getFirst();
        ByteBuffer value = ByteBuffer.wrap(row.value());
        return new Submission(value.getLong(), ByteBuffer.wrap(row.key()).getLong(1), value.getLong());
    }

    /** Returns the entries of {@code file} that the bank has rejected, by their offset from its first ordinal. */
    BitSet listRejectedEntries(RailFile file) {
        BitSet offsets = new BitSet();
        List<KeyValueStore.Row> rows;
        do {
            rows = store.scan(
                    createKey(REJECTED_ORDINALS, file.getFirstOrdinal() + offsets.length()),
                    createKey(REJECTED_ORDINALS, file.getEndOrdinal()),
                    SCAN_ROW_COUNT);
            rows.forEach(row ->
                    offsets.set(Math.toIntExact(ByteBuffer.wrap(row.key()).getLong(1) - file.getFirstOrdinal())));
        } while (rows.size() == SCAN_ROW_COUNT);
        return offsets;
    }

    Optional<RailFile> findStagedFile(long number) {
        return Optional.ofNullable(store.get(createKey(STAGED_FILES, number)))
                .map(row -> Protos.parse(RailFile.parser(), row));
    }

    boolean wasReportedPrematurely(long fileNumber) {
        return store.get(createKey(PREMATURELY_REPORTED_FILES, fileNumber)) != null;
    }

    /** Returns the oldest ones. */
    List<UnacknowledgedFile> listUnacknowledgedFiles() {
        return store
                .scan(
                        createKey(UNACKNOWLEDGED_FILES, 0),
                        createKey(UNACKNOWLEDGED_FILES, Long.MAX_VALUE),
                        SCAN_ROW_COUNT)
                .stream()
                .map(row -> Protos.parse(UnacknowledgedFile.parser(), row.value()))
                .toList();
    }

    /** Returns whether an acknowledgement has given {@code file} a problem that no later one has ended. */
    boolean hasProblem(RailFile file) {
        byte[] row = store.get(createKey(UNACKNOWLEDGED_FILES, file.getNumber()));
        return row != null
                && !Protos.parse(UnacknowledgedFile.parser(), row).getProblem().isEmpty();
    }

    boolean hasReportEvent(String id) {
        return store.get(createReportKey(id)) != null;
    }

    private static byte[] createReportKey(String id) {
        return Bytes.concat(new byte[] {REPORTS}, id.getBytes(StandardCharsets.UTF_8));
    }

    private static long hashKey(String idempotencyKey) {
        return Hashing.farmHashFingerprint64()
                .hashString(idempotencyKey, StandardCharsets.UTF_8)
                .asLong();
    }

    private static byte[] createKey(byte table, long... parts) {
        ByteBuffer key = ByteBuffer.allocate(1 + Long.BYTES * parts.length).put(table);
        for (long part : parts) {
            key.putLong(part);
        }
        return key.array();
    }
}
