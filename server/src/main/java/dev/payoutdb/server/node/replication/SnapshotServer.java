package dev.payoutdb.server.node.replication;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Fetch;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.SnapshotRead;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Serves consistent copies of the key-value store to nodes that cannot catch up from the log, or whose state is damaged. */
public final class SnapshotServer implements StateListener {
    private static final long IDLE_TIMEOUT_MS = 15_000;
    private static final int PAGES_PER_REPLY = 4;

    /** Bounds the heap that the log's index takes for a slow reader, which then loads the rows that have changed. */
    private static final long MAX_RETAINED_POSITIONS = 3_000_000;

    /** One reader, from its first read until it has caught up from the log. */
    private static final class Session {
        final long loadId;
        final long snapshotId;
        final KeyValueStore.Snapshot snapshot;
        final ByteString header;
        long retainedPosition;
        long lastContactAtMs;
        boolean hasSentLastPage;
        boolean loaded;

        Session(long loadId, long snapshotId, KeyValueStore.Snapshot snapshot, ByteString header) {
            this.loadId = loadId;
            this.snapshotId = snapshotId;
            this.snapshot = snapshot;
            this.header = header;
            retainedPosition = ShardState.parseApplied(header).getPosition();
        }
    }

    private final ShardContext context;
    private final KeyValueStore store;
    private final Map<String, Session> sessions = new TreeMap<>();

    public SnapshotServer(ShardContext context, KeyValueStore store) {
        this.context = context;
        this.store = store;
    }

    static int getMaxPageBytes(ShardContext context) {
        return PAGES_PER_REPLY * context.getPageBytes();
    }

    public void receive(String reader, Envelope request) {
        SnapshotRead read = request.getSnapshotRead();
        SnapshotPage.Builder page = SnapshotPage.newBuilder().setStartKey(read.getStartKey());
        if (!read.getKeepAlive()) {
            findSession(reader, read)
                    .or(() -> openSession(reader, read))
                    .ifPresentOrElse(session -> fillPage(page, session, read), () -> page.setExpired(true));
        }
        recordContact(reader);
        context.send(reader, Protos.createReply(request).setSnapshotPage(page));
    }

    /** A repeated first read may create a second snapshot, whose pages must not continue those of the first. */
    private Optional<Session> findSession(String reader, SnapshotRead read) {
        return Optional.ofNullable(sessions.get(reader))
                .filter(session -> !session.loaded
                        && read.getSnapshotId()
                                == (read.getStartKey().isEmpty() ? session.loadId : session.snapshotId));
    }

    private Optional<Session> openSession(String reader, SnapshotRead read) {
        if (!read.getStartKey().isEmpty() || context.getState().isReloading()) {
            return Optional.empty();
        }
        KeyValueStore.Snapshot snapshot = store.createSnapshot();
        Optional<ByteString> header = ShardState.findHeader(snapshot);
        if (header.isEmpty()) {
            snapshot.close();
            return Optional.empty();
        }
        Session session =
                new Session(read.getSnapshotId(), context.environment().createRandomId(), snapshot, header.get());
        Session replaced = sessions.put(reader, session);
        if (replaced != null) {
            replaced.snapshot.close();
        }
        return Optional.of(session);
    }

    private void fillPage(SnapshotPage.Builder page, Session session, SnapshotRead read) {
        page.setSnapshotId(session.snapshotId).setHeader(session.header);
        try {
            SnapshotPages.fillPage(page, session.snapshot, read, getMaxPageBytes(context));
            session.hasSentLastPage |= ShardState.isAfterHeaderKey(page.getEndKey());
        } catch (DamagedStoreException _) {
            page.setExpired(true).setUnreadable(true);
        }
    }

    private void recordContact(String reader) {
        Session session = sessions.get(reader);
        if (session != null) {
            session.lastContactAtMs = context.getMonotonicMs();
        }
    }

    /** Keeps the log for a follower that has installed its snapshot, for as long as it is catching up. */
    public void observeFetch(String follower, Fetch fetch) {
        Session session = sessions.get(follower);
        long position = fetch.getCommitted().getPosition();
        if (session != null && session.hasSentLastPage && position >= session.retainedPosition) {
            session.snapshot.close();
            session.loaded = true;
            session.retainedPosition = position;
            recordContact(follower);
            if (context.getLog().getCommittedPosition() - position
                    <= context.getSetting(Setting.NODE_RETENTION_POSITIONS)) {
                sessions.remove(follower);
            }
        }
    }

    /** Returns the position after which the log must stay, so that the followers can continue from their snapshots. */
    public long getRetainedPosition() {
        return Math.max(
                sessions.values().stream()
                        .mapToLong(session -> session.retainedPosition)
                        .min()
                        .orElse(Long.MAX_VALUE),
                context.getLog().getCommittedPosition() - MAX_RETAINED_POSITIONS);
    }

    public void closeIdleSessions() {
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
        sessions.values().stream().filter(filter).forEach(session -> session.snapshot.close());
        sessions.values().removeIf(filter);
    }
}
