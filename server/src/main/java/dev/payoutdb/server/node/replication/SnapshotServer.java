package dev.payoutdb.server.node.replication;

import com.google.protobuf.UnsafeByteOperations;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.SnapshotRead;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import dev.payoutdb.storage.kv.KeyValueStore.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Serves consistent copies of the key-value store to followers that cannot catch up from the log. */
public final class SnapshotServer implements StateListener {
    private static final long IDLE_TIMEOUT_MS = 15_000;
    private static final int PAGES_PER_REPLY = 4;

    private record Session(long loadId, long snapshotId, Snapshot snapshot, long position, long lastReadAtMs) {}

    private final ShardContext context;
    private final KeyValueStore store;
    private final Map<String, Session> sessions = new TreeMap<>();

    public SnapshotServer(ShardContext context, KeyValueStore store) {
        this.context = context;
        this.store = store;
    }

    public void receive(String follower, Envelope request) {
        SnapshotRead read = request.getSnapshotRead();
        SnapshotPage.Builder page = SnapshotPage.newBuilder().setStartKey(read.getStartKey());
        Session session = sessions.get(follower);
        // A repeated first read may create a second snapshot, whose pages must not continue those of the first.
        boolean isKnown = session != null
                && read.getSnapshotId() == (read.getStartKey().isEmpty() ? session.loadId() : session.snapshotId());
        if (!isKnown && read.getStartKey().isEmpty() && !context.getState().isReloading()) {
            if (session != null) {
                session.snapshot().close();
            }
            session = new Session(
                    read.getSnapshotId(),
                    context.environment().createRandomId(),
                    store.createSnapshot(),
                    context.stateMachine().getWrittenPosition(),
                    0);
            isKnown = true;
        }
        if (session != null && isKnown) {
            sessions.put(
                    follower,
                    new Session(
                            session.loadId(),
                            session.snapshotId(),
                            session.snapshot(),
                            session.position(),
                            context.getMonotonicMs()));
            List<Row> rows =
                    session.snapshot().scan(read.getStartKey().toByteArray(), PAGES_PER_REPLY * context.getPageBytes());
            rows.forEach(row -> page.addKeys(UnsafeByteOperations.unsafeWrap(row.key()))
                    .addValues(UnsafeByteOperations.unsafeWrap(row.value())));
            page.setSnapshotId(session.snapshotId()).setLast(rows.isEmpty());
        } else {
            page.setExpired(true);
        }
        context.send(follower, Protos.createReply(request).setSnapshotPage(page));
    }

    /** Returns the position after which the log must stay, so that the followers can continue from their snapshots. */
    public long getRetainedPosition() {
        return sessions.values().stream().mapToLong(Session::position).min().orElse(Long.MAX_VALUE);
    }

    public void closeIdleSessions() {
        closeSessions(session -> context.getMonotonicMs() - session.lastReadAtMs() > IDLE_TIMEOUT_MS);
    }

    public void closeAllSessions() {
        closeSessions(_ -> true);
    }

    @Override
    public void onReload() {
        closeAllSessions();
    }

    private void closeSessions(Predicate<Session> filter) {
        sessions.values().stream()
                .filter(filter)
                .forEach(session -> session.snapshot().close());
        sessions.values().removeIf(filter);
    }
}
