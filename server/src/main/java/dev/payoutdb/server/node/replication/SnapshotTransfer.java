package dev.payoutdb.server.node.replication;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.SnapshotRead;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Makes the staged rows equal to one snapshot of one source. It requests no row that this node has, either staged by an
 * earlier transfer or in its state, and no timeout limits a page's duration. See journal/snapshot-transfer.md.
 */
final class SnapshotTransfer implements StateTransfer {
    private static final long TARGET_PAGE_DURATION_MS = 1_000;
    private static final long CATCH_UP_POLL_INTERVAL_MS = 250;
    private static final long CATCH_UP_TIMEOUT_MS = 5_000;

    /** The smallest page is this fraction of the largest. */
    private static final int PAGE_SIZE_RANGE = 256;

    private final ShardContext context;
    private final Scope scope;
    private final KeyValueStore store;
    private final StoreTaskQueue storeTasks;
    private final String source;
    private final Listener listener;
    private final SnapshotChannel channel;

    /** A random ID until the first page, and then the source's. */
    private long snapshotId;

    private StateHeader header = StateHeader.getDefaultInstance();
    private int pageBytes;
    private long receivedBytes;

    SnapshotTransfer(
            ShardContext context, KeyValueStore store, StoreTaskQueue storeTasks, String source, Listener listener) {
        this.context = context;
        this.store = store;
        this.storeTasks = storeTasks;
        this.source = source;
        this.listener = listener;
        scope = context.createScope();
        snapshotId = context.environment().createRandomId();
        pageBytes = Math.ceilDiv(context.getPageBytes(), 16);
        channel = new SnapshotChannel(context, scope, source);
    }

    @Override
    public void start() {
        channel.start(() -> SnapshotChannel.SOURCE_TIMEOUT_MS, () -> listener.onFailed("it does not answer"));
        requestPage(ByteString.EMPTY);
    }

    @Override
    public void close() {
        scope.close();
    }

    @Override
    public String getSource() {
        return source;
    }

    @Override
    public long getReceivedBytes() {
        return receivedBytes;
    }

    private void requestPage(ByteString startKey) {
        SnapshotRead.Builder read = SnapshotRead.newBuilder()
                .setSnapshotId(snapshotId)
                .setStartKey(startKey)
                .setMaxBytes(pageBytes);
        int scanBytes = Math.min(pageBytes * SnapshotPages.KNOWN_ROWS_FACTOR, SnapshotServer.getMaxPageBytes(context));
        List<Row> knownRows = new ArrayList<>();
        runOnStore(
                () -> {
                    knownRows.addAll(store.scanStaged(startKey.toByteArray(), scanBytes));
                    if (knownRows.isEmpty()) {
                        knownRows.addAll(readOwnRows(startKey, scanBytes));
                    }
                    SnapshotPages.addKnownRows(read, knownRows);
                },
                () -> channel.readPage(read.build(), (page, durationMs) -> receivePage(page, knownRows, durationMs)));
    }

    /** Returns rows of this node's state, and none at its end or at damage. */
    private List<Row> readOwnRows(ByteString startKey, int maxBytes) {
        try (KeyValueStore.Snapshot snapshot = store.createSnapshot()) {
            return snapshot.scan(startKey.toByteArray(), maxBytes);
        } catch (DamagedStoreException _) {
            return List.of();
        }
    }

    private void receivePage(SnapshotPage page, List<Row> knownRows, long durationMs) {
        if (page.getExpired() && !page.getUnreadable()) {
            listener.onFailed("it has no open snapshot");
            return;
        }
        snapshotId = page.getSnapshotId();
        header = Protos.parse(StateHeader.parser(), page.getHeader());
        if (!listener.canInstall(header.getApplied())) {
            listener.onFailed("its snapshot ends at position=%d, which is too old"
                    .formatted(header.getApplied().getPosition()));
        } else if (page.getUnreadable()) {
            copyOwnRows(ShardState.alignSpliceKey(page.getStartKey()), page.getStartKey(), context.getMonotonicMs());
        } else {
            receivedBytes += page.getSerializedSize();
            adaptPageSize(durationMs);
            runOnStore(
                    () -> store.writeStaged(SnapshotPages.createMutations(page, knownRows)),
                    () -> continueAt(page.getEndKey()));
        }
    }

    /** Short pages bound what a broken connection loses. */
    private void adaptPageSize(long durationMs) {
        int maxBytes = SnapshotServer.getMaxPageBytes(context);
        long scaledBytes = pageBytes * TARGET_PAGE_DURATION_MS / Math.max(durationMs, TARGET_PAGE_DURATION_MS / 4);
        pageBytes = Math.clamp(scaledBytes, Math.ceilDiv(maxBytes, PAGE_SIZE_RANGE), maxBytes);
    }

    /** The header completes the copy. Asking for a further page would fail if the source died now. */
    private void continueAt(ByteString key) {
        if (ShardState.isAfterHeaderKey(key)) {
            listener.onComplete(header);
        } else {
            requestPage(key);
        }
    }

    /**
     * Stages this node's rows from {@code startKey} until after {@code unreadableKey}, which the source cannot read. They
     * are the same rows once this node has applied and written the log up to exactly the snapshot's position.
     */
    private void copyOwnRows(ByteString startKey, ByteString unreadableKey, long lastProgressAtMs) {
        long position = context.getState().getApplied().getPosition();
        if (!context.stateMachine().raiseApplyLimit(header.getApplied().getPosition())
                || context.getMonotonicMs() - lastProgressAtMs > CATCH_UP_TIMEOUT_MS) {
            listener.onFailed("its state is damaged, and this node has no rows of the same position");
        } else if (context.stateMachine().hasWritten(header)) {
            stageOwnPage(startKey, unreadableKey);
        } else {
            scope.schedule(
                    CATCH_UP_POLL_INTERVAL_MS,
                    () -> copyOwnRows(
                            startKey,
                            unreadableKey,
                            context.getState().getApplied().getPosition() > position
                                    ? context.getMonotonicMs()
                                    : lastProgressAtMs));
        }
    }

    private void stageOwnPage(ByteString startKey, ByteString unreadableKey) {
        int maxBytes = context.getPageBytes();
        List<Row> rows = new ArrayList<>();
        runOnStore(
                () -> {
                    rows.addAll(readOwnRows(startKey, maxBytes));
                    if (!rows.isEmpty()) {
                        deleteStagedRows(startKey.toByteArray(), rows.getLast().key(), maxBytes);
                        store.writeStaged(rows.stream()
                                .map(row -> new Mutation(row.key(), row.value()))
                                .toList());
                    }
                },
                () -> {
                    if (rows.isEmpty()) {
                        listener.onFailed("its state is damaged in the same rows as this node's");
                        return;
                    }
                    ByteString endKey =
                            SnapshotPages.createSuccessorKey(rows.getLast().key());
                    ByteString spliceKey = ShardState.alignSpliceKey(endKey);
                    if (ByteString.unsignedLexicographicalComparator().compare(spliceKey, unreadableKey) > 0) {
                        continueAt(spliceKey);
                    } else {
                        stageOwnPage(endKey, unreadableKey);
                    }
                });
    }

    private void deleteStagedRows(byte[] firstKey, byte[] lastKey, int maxBytes) {
        List<Mutation> deletions;
        do {
            deletions = store.scanStaged(firstKey, maxBytes).stream()
                    .takeWhile(row -> Arrays.compareUnsigned(row.key(), lastKey) <= 0)
                    .map(row -> new Mutation(row.key(), null))
                    .toList();
            store.writeStaged(deletions);
        } while (!deletions.isEmpty());
    }

    private void runOnStore(Runnable work, Runnable onComplete) {
        storeTasks.addStagingTask(store, scope, work, onComplete, listener::onFailed);
    }
}
