package dev.payoutdb.server.gateway;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Histories;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.BatchDigest;
import dev.payoutdb.core.proto.FinalPullList;
import dev.payoutdb.core.proto.History;
import dev.payoutdb.core.proto.PullId;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.protocol.ReceiptDigest;
import dev.payoutdb.server.protocol.ReceiptPages;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import dev.payoutdb.storage.log.UnsupportedFormatException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's disk. Every row is an immutable fact, so an old or empty disk loses evidence but never misleads, and the
 * provider has the receipts that it lacks.
 *
 * <pre>
 * 'R' shard position epoch incarnation sequence history -> ReceiptPage with the receipts of one batch, compressed
 * 'D' shard position epoch incarnation sequence history -> their {@link ReceiptDigest}, unless the batch has no receipt
 * 'P' shard incarnation sequence                -> the key of the 'R' row
 * 'F' incarnation                               -> FinalPullList
 * 'V'                                           -> the format version, one byte
 * </pre>
 *
 * The epoch is in the key because a forced failover reuses positions, and the history ID because a new cluster reuses
 * both. Rows of release 0.3.0 have no history ID. Releases before 0.7.0 did not compress, and their 'P' rows name a copy without bodies
 * under 'S'. See journal/gateway-cost.md.
 */
final class ReceiptStore {
    private static final byte RECEIPTS = 'R';
    private static final byte LEGACY_SUMMARIES = 'S';
    private static final byte DIGESTS = 'D';
    private static final byte PULL_INDEX = 'P';
    private static final byte FINAL_LIST = 'F';
    private static final byte VERSION = 'V';
    private static final byte FORMAT_VERSION = 1;
    private static final int SHARD_PREFIX_BYTES = 1 + Integer.BYTES;
    private static final int PULL_ID_OFFSET = SHARD_PREFIX_BYTES + 2 * Long.BYTES;
    private static final int HISTORY_ID_OFFSET = PULL_ID_OFFSET + 2 * Long.BYTES;
    private static final int SCAN_ROW_COUNT = 16;
    private static final int DIGEST_SCAN_ROW_COUNT = 4_096;
    private static final int TRIM_ROW_COUNT = 64;
    /** A shard is trimmed each time that its position advances by this fraction of the retention. */
    private static final int TRIMS_PER_RETENTION = 16;

    private final Environment environment;
    private final KeyValueStore rows;
    /** By shard: the position below which the rows are deleted, or are being deleted. */
    private final long[] trimPositions;

    /** By shard: the history of its last handover. */
    private final long[] historyIds;

    private int blockingTaskCount;
    private boolean closed;

    ReceiptStore(Environment environment, KeyValueStore rows) {
        this.environment = environment;
        this.rows = rows;
        this.trimPositions = new long[environment.getTopology().getShardCount()];
        this.historyIds = new long[trimPositions.length];
        checkFormatVersion(rows);
    }

    /** Sets the history to which the further receipts of {@code shard} belong. */
    void setHistory(int shard, History history) {
        historyIds[shard] = history.getId();
    }

    /** The version is a store's first row, so a crash cannot leave other rows without it. */
    private static void checkFormatVersion(KeyValueStore rows) {
        byte[] key = {VERSION};
        byte[] stored = rows.get(key);
        if (stored == null) {
            rows.write(List.of(new Mutation(key, new byte[] {FORMAT_VERSION})));
        } else if (stored[0] != FORMAT_VERSION) {
            throw new UnsupportedFormatException(
                    "The receipt store has formatVersion=%d, and this release reads only formatVersion=%d. Run the release that wrote it."
                            .formatted(stored[0], FORMAT_VERSION));
        }
    }

    static List<Receipt> stripBodies(List<Receipt> receipts) {
        return receipts.stream().map(ReceiptStore::stripBody).toList();
    }

    static Receipt stripBody(Receipt receipt) {
        return receipt.toBuilder().clearBody().build();
    }

    /** The stored form of one batch's receipts. {@code digest} is null without a receipt. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record EncodedReceipts(byte[] row, byte @Nullable [] digest) {
        /** Any thread may call it. Compressed once here, the row is not compressed again by each compaction. */
        static EncodedReceipts create(List<Receipt> receipts) {
            return new EncodedReceipts(
                    ReceiptPage.newBuilder()
                            .setCompressedPages(ReceiptPages.compress(encodeReceipts(receipts)))
                            .build()
                            .toByteArray(),
                    receipts.isEmpty() ? null : Longs.toByteArray(ReceiptDigest.computeOfReceipts(receipts)));
        }
    }

    /** Records that the batch's request has ended. */
    void putReceipts(Batch batch, EncodedReceipts receipts) {
        if (closed) {
            return;
        }
        IssuedPull pull = batch.pull();
        long incarnation = pull.id().getGatewayIncarnation();
        byte[] key = createKey(
                RECEIPTS,
                pull.shard(),
                batch.position(),
                pull.epoch(),
                incarnation,
                pull.getSequence(),
                historyIds[pull.shard()]);

        byte[] indexKey = createKey(PULL_INDEX, pull.shard(), incarnation, pull.getSequence());
        rows.write(List.of(
                new Mutation(key, receipts.row()),
                new Mutation(replaceKind(key, DIGESTS), receipts.digest()),
                new Mutation(indexKey, key)));

        long retention = environment.getSetting(Setting.RECEIPT_RETENTION_POSITIONS);
        long endPosition = batch.position() - retention;
        long startPosition = trimPositions[pull.shard()];
        if (endPosition - startPosition > retention / TRIMS_PER_RETENTION) {
            trimPositions[pull.shard()] = endPosition;
            runBlocking(() -> deleteRows(pull.shard(), startPosition, endPosition), () -> {});
        }
    }

    /** Returns the receipts of a pull whose request has ended, without bodies, if the store has its row. */
    Optional<List<Receipt>> findReceipts(int shard, PullId pull) {
        byte[] key = rows.get(createKey(PULL_INDEX, shard, pull.getGatewayIncarnation(), pull.getSequence()));
        byte[] value = key == null ? null : rows.get(key);
        return Optional.ofNullable(value).map(row -> stripBodies(parseReceipts(row)));
    }

    /** Reads a page of a {@code stored_after_position} range on another thread, so that shards read in parallel. */
    void readRange(int shard, History history, ReceiptRead read, Consumer<ReceiptPage> onPage) {
        long pageBytes = environment.getSetting(Setting.PAGE_BYTES);
        ReceiptPage.Builder page = ReceiptPage.newBuilder();
        runBlocking(() -> fillPage(shard, history, read, pageBytes, page), () -> onPage.accept(page.build()));
    }

    /** Makes {@code list} and all receipts durable. */
    void putFinalList(long incarnation, FinalPullList list) {
        rows.write(List.of(new Mutation(createFinalListKey(incarnation), list.toByteArray())));
        runBlocking(rows::flush, () -> {});
    }

    Optional<FinalPullList> findFinalList(long incarnation) {
        return Optional.ofNullable(rows.get(createFinalListKey(incarnation)))
                .map(value -> Protos.parse(FinalPullList.parser(), value));
    }

    boolean isIdle() {
        return blockingTaskCount == 0;
    }

    /** Ignores later receipts, so that the owner may close the underlying store once this one is idle. */
    void close() {
        closed = true;
    }

    private void fillPage(int shard, History history, ReceiptRead read, long pageBytes, ReceiptPage.Builder page) {
        byte kind = read.getDigestsOnly() ? DIGESTS : RECEIPTS;
        // The cursor omits the shard prefix, so that no cursor can reach another shard's rows.
        byte[] startKey = read.getCursor().isEmpty()
                ? createKey(kind, shard, read.getStoredAfterPosition() + 1)
                : Bytes.concat(createKey(kind, shard), read.getCursor().toByteArray());
        byte[] endKey = createKey(kind, shard + 1);
        if (read.getDigestsOnly()) {
            page.setNextCursor(visitRows(
                    history,
                    startKey,
                    endKey,
                    () -> page.getBatchDigestsCount() >= ReceiptDigest.MAX_BATCH_COUNT,
                    row -> addDigest(row, page)));
        } else {
            ByteArrayOutputStream values = new ByteArrayOutputStream();
            page.setNextCursor(visitRows(
                            history,
                            startKey,
                            endKey,
                            () -> values.size() >= pageBytes,
                            row -> values.writeBytes(encodeRow(row.value(), read.getIncludeBodies()))))
                    .setCompressedPages(ReceiptPages.compress(values.toByteArray()));
        }
    }

    private static void addDigest(Row row, ReceiptPage.Builder page) {

        page.addBatchDigests(BatchDigest.newBuilder()
                .setBatchPosition(ByteBuffer.wrap(row.key()).getLong(SHARD_PREFIX_BYTES))
                .setDigest(Longs.fromByteArray(row.value())));
    }

    /** Visits rows until {@code isFull}, and returns the cursor of the next row, which is empty after the last. */
    private ByteString visitRows(
            History history, byte[] startKey, byte[] endKey, BooleanSupplier isFull, Consumer<Row> visitor) {
        byte[] nextKey = startKey;
        int scanRowCount = startKey[0] == DIGESTS ? DIGEST_SCAN_ROW_COUNT : SCAN_ROW_COUNT;
        while (true) {
            List<Row> scannedRows = rows.scan(nextKey, endKey, scanRowCount);
            for (Row row : scannedRows) {
                if (isFull.getAsBoolean()) {
                    return ByteString.copyFrom(row.key()).substring(SHARD_PREFIX_BYTES);
                }
                if (belongsToHistory(row.key(), history)) {
                    visitor.accept(row);
                }
            }
            if (scannedRows.size() < scanRowCount) {
                return ByteString.EMPTY;
            }
            nextKey = createSuccessorKey(scannedRows.getLast().key());
        }
    }

    /** A rehearsal may have left receipts for the same keys, from a bank that paid nobody. */
    private static boolean belongsToHistory(byte[] key, History history) {
        return key.length == HISTORY_ID_OFFSET
                ? Histories.areCompatible(Histories.UNIDENTIFIED, history)
                : ByteBuffer.wrap(key).getLong(HISTORY_ID_OFFSET) == history.getId();
    }

    private void deleteRows(int shard, long startPosition, long endPosition) {
        byte[] startKey = createKey(RECEIPTS, shard, startPosition);
        byte[] endKey = createKey(RECEIPTS, shard, endPosition);
        while (true) {
            List<Row> expiredRows = rows.scan(startKey, endKey, TRIM_ROW_COUNT);
            if (expiredRows.isEmpty()) {
                return;
            }
            List<Mutation> deletions = new ArrayList<>();
            for (Row row : expiredRows) {
                ByteBuffer pullId = ByteBuffer.wrap(row.key()).position(PULL_ID_OFFSET);
                deletions.add(new Mutation(row.key(), null));
                deletions.add(new Mutation(replaceKind(row.key(), LEGACY_SUMMARIES), null));
                deletions.add(new Mutation(replaceKind(row.key(), DIGESTS), null));
                deletions.add(new Mutation(createKey(PULL_INDEX, shard, pullId.getLong(), pullId.getLong()), null));
            }
            rows.write(deletions);
            startKey = createSuccessorKey(expiredRows.getLast().key());
        }
    }

    private void runBlocking(Runnable work, Runnable onComplete) {
        blockingTaskCount++;
        environment.loop().executeBlocking(work, () -> {
            blockingTaskCount--;
            onComplete.run();
        });
    }

    private static List<Receipt> parseReceipts(byte[] value) {
        return ReceiptPages.readReceipts(Protos.parse(ReceiptPage.parser(), value));
    }

    /** Returns the receipts of the row {@code value} as a serialized page without compression. */
    private static byte[] encodeRow(byte[] value, boolean includesBodies) {
        if (!includesBodies) {
            return encodeReceipts(stripBodies(parseReceipts(value)));
        }
        ByteString compressed = Protos.parse(ReceiptPage.parser(), value).getCompressedPages();
        return compressed.isEmpty() ? value : ReceiptPages.decompress(compressed);
    }

    private static byte[] createKey(byte kind, int shard, long... parts) {
        ByteBuffer key = ByteBuffer.allocate(SHARD_PREFIX_BYTES + parts.length * Long.BYTES);
        key.put(kind).putInt(shard);
        for (long part : parts) {
            key.putLong(part);
        }
        return key.array();
    }

    private static byte[] encodeReceipts(List<Receipt> receipts) {
        return ReceiptPage.newBuilder().addAllReceipts(receipts).build().toByteArray();
    }

    private static byte[] replaceKind(byte[] receiptsKey, byte kind) {
        byte[] key = receiptsKey.clone();
        key[0] = kind;
        return key;
    }

    private static byte[] createFinalListKey(long incarnation) {
        return Bytes.concat(new byte[] {FINAL_LIST}, Longs.toByteArray(incarnation));
    }

    private static byte[] createSuccessorKey(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }
}
