package dev.payoutdb.server.node.replication;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.SnapshotRead;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoreFile;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import dev.payoutdb.storage.kv.StoreFiles;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies a large state as the files of a checkpoint, with several pages in flight. It keeps the files that an earlier transfer
 * completed, also across a restart of either node. See journal/snapshot-transfer.md.
 */
final class FileTransfer implements StateTransfer {
    /** The window is in bytes, so that the rate does not fall with {@code page_bytes} on a long link. */
    private static final int WINDOW_BYTES = 8 << 20;

    private static final int MIN_PAGES_IN_FLIGHT = 8;
    private static final int MAX_PAGES_IN_FLIGHT = 64;
    private static final long FIRST_REPLY_TIMEOUT_MS = 2_500;

    /** Before its first reply, a source links every file, and reads the end of each table. */
    private static final long POSITIONS_PER_CHECKPOINT_MS = 10_000;

    /** Another source has other files, so this one gets time to restart. */
    private static final long RESTART_TIMEOUT_MS = 30_000;

    /** The rate of a {@link SnapshotTransfer} that compares known rows. A faster link copies their files again sooner. */
    private static final long ROW_COMPARISON_BYTES_PER_MS = 10_000;

    private final ShardContext context;
    private final Scope scope;
    private final KeyValueStore store;
    private final StoreFiles files;
    private final StoreTaskQueue storeTasks;
    private final String source;
    private final LogPoint oldestApplied;
    private final Listener listener;
    private final SnapshotChannel channel;
    private final long startedAtMs;
    private final long firstReplyTimeoutMs;

    private @Nullable Copy copy;
    private long receivedBytes;
    private long lastPageAtMs;

    /** {@code oldestApplied} has the lowest epoch and position of a useful state. The shard has reached {@code committedPosition}. */
    FileTransfer(
            ShardContext context,
            KeyValueStore store,
            StoreTaskQueue storeTasks,
            String source,
            LogPoint oldestApplied,
            long committedPosition,
            Listener listener) {
        this.context = context;
        this.store = store;
        this.storeTasks = storeTasks;
        this.source = source;
        this.oldestApplied = oldestApplied;
        this.listener = listener;
        files = store.getFiles();
        scope = context.createScope();
        channel = new SnapshotChannel(context, scope, source);
        startedAtMs = context.getMonotonicMs();
        firstReplyTimeoutMs =
                Math.min(RESTART_TIMEOUT_MS, FIRST_REPLY_TIMEOUT_MS + committedPosition / POSITIONS_PER_CHECKPOINT_MS);
    }

    @Override
    public void start() {
        channel.start(
                () -> receivedBytes == 0 ? firstReplyTimeoutMs : RESTART_TIMEOUT_MS,
                () -> listener.onFailed("it does not answer"));
        scope.repeat(SnapshotChannel.KEEP_ALIVE_INTERVAL_MS, this::requestRetention);
        requestCheckpoint();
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

    /** Returns whether the source is lost on so slow a link that the next one should send only the rows that the copied files lack. */
    boolean shouldKeepRows() {
        boolean isSourceLost = context.getMonotonicMs() - lastPageAtMs > RESTART_TIMEOUT_MS;
        return isSourceLost
                && receivedBytes > 0
                && receivedBytes < ROW_COMPARISON_BYTES_PER_MS * (lastPageAtMs - startedAtMs);
    }

    /** Any peer may be the primary when the copy ends. */
    private void requestRetention() {
        if (copy != null) {
            SnapshotRead read = SnapshotRead.newBuilder()
                    .setKeepAlive(true)
                    .setRetainedPosition(copy.position)
                    .build();
            context.getPeerNodes()
                    .forEach(peer -> context.send(peer, context.createMessage().setSnapshotRead(read)));
        }
    }

    private void requestCheckpoint() {
        copy = null;
        channel.readPage(
                SnapshotRead.newBuilder()
                        .setSnapshotId(context.environment().createRandomId())
                        .setListsFiles(true)
                        .build(),
                (page, _) -> receiveListing(page));
    }

    private void receiveListing(SnapshotPage page) {
        LogPoint applied = ShardState.parseApplied(page.getHeader());
        if (page.getExpired()) {
            listener.onFailed("it has no intact state");
        } else if (!listener.canInstall(applied)
                || applied.getEpoch() < oldestApplied.getEpoch()
                || applied.getPosition() < oldestApplied.getPosition()) {
            listener.onFailed("its state ends at position=%d, which is too old".formatted(applied.getPosition()));
        } else {
            Copy started = new Copy(page.getSnapshotId(), applied.getPosition());
            copy = started;
            requestRetention();
            runOnStore(
                    () -> started.unrequestedFiles.addAll(files.beginCopy(page.getFilesList())), started::requestPages);
        }
    }

    /** The checkpoint may be newer than the header of its listing. */
    private void stageCopy() {
        List<Row> header = new ArrayList<>(1);
        runOnStore(
                () -> {
                    files.stageCopy();
                    header.addAll(store.scanStaged(ShardState.getHeaderKey(), 1));
                },
                () -> {
                    if (header.isEmpty()) {
                        listener.onFailed("its files have no header");
                    } else {
                        listener.onComplete(Protos.parse(
                                StateHeader.parser(), header.getFirst().value()));
                    }
                });
    }

    private void runOnStore(Runnable work, Runnable onComplete) {
        storeTasks.addStagingTask(store, scope, work, onComplete, listener::onFailed);
    }

    /** The progress in one checkpoint of the source. */
    private final class Copy {
        final long snapshotId;
        final long position;
        final Deque<StoreFile> unrequestedFiles = new ArrayDeque<>();
        final Map<String, Long> receivedBytesByFile = new HashMap<>();
        long nextOffset;

        /** The pages that are requested and not yet written. */
        int pageCount;

        Copy(long snapshotId, long position) {
            this.snapshotId = snapshotId;
            this.position = position;
        }

        void requestPages() {
            if (!equals(copy)) {
                return;
            }
            int maxPageCount =
                    Math.clamp(WINDOW_BYTES / context.getPageBytes(), MIN_PAGES_IN_FLIGHT, MAX_PAGES_IN_FLIGHT);
            while (pageCount < maxPageCount && !unrequestedFiles.isEmpty()) {
                StoreFile file = unrequestedFiles.getFirst();
                SnapshotRead read = SnapshotRead.newBuilder()
                        .setSnapshotId(snapshotId)
                        .setFileName(file.getName())
                        .setFileOffset(nextOffset)
                        .setMaxBytes(context.getPageBytes())
                        .build();
                channel.readPage(read, (page, _) -> receivePage(file, read, page));
                pageCount++;
                nextOffset += read.getMaxBytes();
                if (nextOffset >= file.getByteCount()) {
                    unrequestedFiles.removeFirst();
                    nextOffset = 0;
                }
            }
            if (pageCount == 0) {
                stageCopy();
            }
        }

        private void receivePage(StoreFile file, SnapshotRead read, SnapshotPage page) {
            if (!equals(copy)) {
                return;
            }
            if (page.getExpired()) {
                requestCheckpoint();
                return;
            }
            ByteString bytes = page.getFileBytes();
            if (bytes.size() != Math.min(read.getMaxBytes(), file.getByteCount() - read.getFileOffset())) {
                listener.onFailed("its file=%s is truncated".formatted(file.getName()));
                return;
            }
            receivedBytes += bytes.size();
            lastPageAtMs = context.getMonotonicMs();
            boolean isLast =
                    receivedBytesByFile.merge(file.getName(), (long) bytes.size(), Long::sum) == file.getByteCount();
            runOnStore(
                    () -> {
                        files.writeCopy(file, read.getFileOffset(), bytes);
                        if (isLast) {
                            files.completeFile(file);
                        }
                    },
                    () -> {
                        pageCount--;
                        requestPages();
                    });
        }
    }
}
