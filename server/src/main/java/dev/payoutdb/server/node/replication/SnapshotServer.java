package dev.payoutdb.server.node.replication;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Fetch;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.SnapshotRead;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoreFile;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.StoreFiles;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves consistent copies of the key-value store to nodes that cannot catch up from the log, or whose state is damaged. */
public final class SnapshotServer implements StateListener {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotServer.class);
    private static final long IDLE_TIMEOUT_MS = 15_000;
    private static final int PAGES_PER_REPLY = 4;

    private static final int MAX_FILE_PAGE_BYTES = 2 << 20;

    /** A router reads one snapshot for each backup that it serves. */
    private static final int MAX_SESSIONS_PER_ROUTER = 4;

    /** One reader, from its first read until it has installed the snapshot. */
    private static final class Session {
        final String reader;
        final long loadId;
        final long snapshotId;
        final KeyValueStore.Snapshot snapshot;
        final ByteString header;

        /** Only the queued tasks use it. */
        StoreFiles.@Nullable Checkpoint checkpoint;

        long lastContactAtMs;
        boolean hasSentLastPage;
        volatile boolean closed;

        Session(String reader, long loadId, long snapshotId, KeyValueStore.Snapshot snapshot, ByteString header) {
            this.reader = reader;
            this.loadId = loadId;
            this.snapshotId = snapshotId;
            this.snapshot = snapshot;
            this.header = header;
        }

        long getPosition() {
            return ShardState.parseApplied(header).getPosition();
        }
    }

    private final ShardContext context;
    private final KeyValueStore store;
    private final Scope nodeScope;
    private final StoreTaskQueue storeTasks;
    private final SnapshotRetention retention;
    private final List<Session> sessions = new ArrayList<>();

    public SnapshotServer(ShardContext context, Scope nodeScope, KeyValueStore store) {
        this.context = context;
        this.nodeScope = nodeScope;
        this.store = store;
        storeTasks = new StoreTaskQueue(context.environment().loop(), nodeScope);
        retention = new SnapshotRetention(context);
    }

    static int getMaxPageBytes(ShardContext context) {
        return PAGES_PER_REPLY * context.getPageBytes();
    }

    /** Reads the store on another thread, and answers all requests in order, on which a reader's keep-alive relies. */
    public void receive(String reader, Envelope request) {
        SnapshotRead read = request.getSnapshotRead();
        if (read.getRetainedPosition() > 0) {
            retention.retainAfter(reader, read.getRetainedPosition());
        }
        Optional<Session> session = read.getKeepAlive()
                ? Optional.empty()
                : findSession(reader, read).or(() -> openSession(reader, read));
        SnapshotPage.Builder page = SnapshotPage.newBuilder()
                .setStartKey(read.getStartKey())
                .setExpired(session.isEmpty() && !read.getKeepAlive());
        recordContact(reader, isRouter(reader) ? session : findNodeSession(reader));
        int maxPageBytes = getMaxPageBytes(context);
        storeTasks.addTask(() -> session.ifPresent(open -> fillPage(page, open, read, maxPageBytes)), () -> {
            session.ifPresent(open -> open.hasSentLastPage |= ShardState.isAfterHeaderKey(page.getEndKey()));
            context.send(reader, Protos.createReply(request).setSnapshotPage(page));
        });
    }

    private static boolean isFirstRead(SnapshotRead read) {
        return read.getStartKey().isEmpty() && read.getFileName().isEmpty();
    }

    /** A repeated first read may create a second snapshot, whose pages must not continue those of the first. */
    private Optional<Session> findSession(String reader, SnapshotRead read) {
        return streamSessions(reader)
                .filter(session -> read.getSnapshotId() == (isFirstRead(read) ? session.loadId : session.snapshotId))
                .findFirst();
    }

    private Optional<Session> findNodeSession(String node) {
        return streamSessions(node).findFirst();
    }

    private Stream<Session> streamSessions(String reader) {
        return sessions.stream().filter(session -> session.reader.equals(reader));
    }

    /** Only nodes and routers may read snapshots, and a router's peer name is that of one of its loops. */
    private boolean isRouter(String reader) {
        return context.getTopology().getNodes(context.shard()).stream()
                .noneMatch(node -> node.name().equals(reader));
    }

    private Optional<Session> openSession(String reader, SnapshotRead read) {
        if (!isFirstRead(read)
                || context.forkDetector().isForked()
                || context.getState().isReloading()
                || (read.getListsFiles() && store.findDamage().isPresent())) {
            return Optional.empty();
        }
        KeyValueStore.Snapshot snapshot = store.createSnapshot();
        Optional<ByteString> header = ShardState.findHeader(snapshot);
        if (header.map(bytes -> Protos.parse(StateHeader.parser(), bytes))
                .filter(stored ->
                        !stored.hasPartlyApplied() && stored.getApplied().getPosition() >= read.getMinPosition())
                .isEmpty()) {
            snapshot.close();
            if (read.getMinPosition() > 0) {
                context.stateMachine().expediteWrite();
            }
            return Optional.empty();
        }
        Session session = new Session(
                reader, read.getSnapshotId(), context.environment().createRandomId(), snapshot, header.get());
        if (streamSessions(reader).count() >= (isRouter(reader) ? MAX_SESSIONS_PER_ROUTER : 1)) {
            streamSessions(reader)
                    .min(Comparator.comparingLong(other -> other.lastContactAtMs))
                    .ifPresent(replaced -> closeSessions(replaced::equals));
        }
        sessions.add(session);
        retention.retainAfter(reader, session.getPosition());
        return Optional.of(session);
    }

    private void fillPage(SnapshotPage.Builder page, Session session, SnapshotRead read, int maxPageBytes) {
        page.setSnapshotId(session.snapshotId).setHeader(session.header);
        try {
            if (read.getListsFiles() || !read.getFileName().isEmpty()) {
                fillFilePage(page, session, read);
            } else {
                SnapshotPages.fillPage(page, session.snapshot, read, maxPageBytes);
            }
        } catch (DamagedStoreException _) {
            page.setExpired(true).setUnreadable(true);
        } catch (IllegalStateException e) {
            if (!session.closed) {
                throw e;
            }
            page.setExpired(true);
        }
    }

    private void fillFilePage(SnapshotPage.Builder page, Session session, SnapshotRead read) {
        try {
            if (session.checkpoint == null) {
                session.checkpoint = store.getFiles().createCheckpoint();
            }
            List<StoreFile> files = session.checkpoint.listFiles();
            if (read.getListsFiles()) {
                page.addAllFiles(files);
            } else if (files.stream().anyMatch(file -> file.getName().equals(read.getFileName()))) {
                page.setFileBytes(session.checkpoint.readFile(
                        read.getFileName(),
                        read.getFileOffset(),
                        Math.clamp(read.getMaxBytes(), 1, MAX_FILE_PAGE_BYTES)));
            }
        } catch (UncheckedIOException e) {
            // The reader takes another source. This node's own reads and writes may still work.
            LOG.warn("Cannot serve the files of the state", e);
            page.setExpired(read.getListsFiles());
        }
    }

    private void recordContact(String reader, Optional<Session> session) {
        retention.recordContact(reader);
        session.ifPresent(open -> open.lastContactAtMs = context.getMonotonicMs());
    }

    /** Keeps the log for a follower that has installed its snapshot, for as long as it is catching up. */
    public void observeFetch(String follower, Fetch fetch) {
        Session session = findNodeSession(follower).orElse(null);
        long position = fetch.getCommitted().getPosition();
        retention.observeFetch(follower, position);
        if (session != null && session.hasSentLastPage && position >= session.getPosition()) {
            closeSessions(session::equals);
        }
    }

    /** Returns the position after which the log must stay, so that the followers can continue from their snapshots. */
    public long getRetainedPosition() {
        return retention.getRetainedPosition();
    }

    public void closeIdleSessions() {
        retention.removeReadersSilentFor(IDLE_TIMEOUT_MS);
        closeSessions(session -> context.getMonotonicMs() - session.lastContactAtMs > IDLE_TIMEOUT_MS);
    }

    public void closeAllSessions() {
        closeSessions(_ -> true);
    }

    @Override
    public void onReload() {
        closeAllSessions();
    }

    private void closeSessions(Predicate<Session> filter) {
        sessions.stream().filter(filter).forEach(this::closeSession);
        sessions.removeIf(filter);
    }

    private void closeSession(Session session) {
        session.closed = true;
        session.snapshot.close();
        if (!nodeScope.isClosed()) {
            storeTasks.addTask(
                    () -> Optional.ofNullable(session.checkpoint).ifPresent(StoreFiles.Checkpoint::close), () -> {});
        }
    }
}
