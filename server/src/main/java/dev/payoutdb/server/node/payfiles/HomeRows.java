package dev.payoutdb.server.node.payfiles;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.HomeUpdate;
import dev.payoutdb.core.proto.HomeUpdate.Change;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;

/**
 * The home table as it will be once the primary's log is applied, and the queue of the work that changes it. Tasks run in turn, a
 * bounded number of rows in each turn of the event loop, so a large file delays neither small ones nor anything else.
 *
 * <p>The changes of one task commit atomically, unless it calls {@link #allowCommit}.
 */
final class HomeRows {
    /** As many as a turn of writes has. With fewer, a busy loop would admit rows more slowly than it writes them. */
    private static final int ROWS_PER_TURN = 4 * WageClaims.PAGE_ROW_COUNT;

    private static final int RECORD_BYTES = 128 << 10;
    private static final int MAX_UNAPPLIED_BYTES = 4 << 20;

    private static final long STALL_RETRY_MS = 20;

    /** Fewer rows are read on the event loop, which saves the switch of threads. */
    private static final int MIN_READ_AHEAD_KEYS = 8;

    private record Task(int rowCount, Runnable work) {}

    private final ShardState state;
    private final EventLoop loop;
    private final Scope scope;
    private final CommitLog commitLog;
    private final BooleanSupplier mayAppend;
    private final Deque<Task> tasks = new ArrayDeque<>();
    private final Map<ByteString, Change> unappended = new LinkedHashMap<>();
    private final Map<ByteString, Change> unapplied = new HashMap<>();
    private final List<Runnable> commitWaiters = new ArrayList<>();
    private int unappendedBytes;
    private long unappliedBytes;
    private long lastPosition;

    private boolean isTurnScheduled;

    HomeRows(ShardContext context, Scope scope, CommitLog commitLog, BooleanSupplier mayAppend) {
        state = context.getState();
        loop = context.environment().loop();
        this.scope = scope;
        this.commitLog = commitLog;
        this.mayAppend = mayAppend;
    }

    /** Returns the row of {@code key}, which is empty if there is none. */
    ByteString getRow(ByteString key) {
        Change change = unapplied.get(key);
        return change == null ? getAppliedRow(key) : change.getValue();
    }

    ByteString getAppliedRow(ByteString key) {
        return state.getHomeTable().getRow(key);
    }

    SortedMap<ByteString, ByteString> scanAppliedRows(ByteString startKey, ByteString endKey, int limit) {
        return state.getHomeTable().scanRows(startKey, endKey, limit);
    }

    /** Calls {@code onLoaded} once reading {@code keys} needs no disk access, possibly at once. */
    void readAhead(List<ByteString> keys, Runnable onLoaded) {
        if (keys.size() < MIN_READ_AHEAD_KEYS) {
            onLoaded.run();
        } else {
            state.getHomeTable().readAhead(loop, keys, scope.guard(onLoaded));
        }
    }

    /** Only a task may call this. An empty {@code value} deletes the row. */
    void putRow(ByteString key, ByteString value) {
        Change change = Change.newBuilder().setKey(key).setValue(value).build();
        unappended.put(key, change);
        unapplied.put(key, change);
        unappendedBytes += key.size() + value.size();
    }

    /** States that the task's changes so far may commit without its later ones, which bounds the size of a record. */
    void allowCommit() {
        if (unappendedBytes >= RECORD_BYTES) {
            appendChanges();
        }
    }

    /** Runs {@code callback} once all that the current task has read or changed is committed. */
    void awaitCommit(Runnable callback) {
        commitWaiters.add(callback);
    }

    /** Queues {@code work}, which handles about {@code rowCount} rows. */
    void queueTask(int rowCount, Runnable work) {
        tasks.add(new Task(Math.max(1, rowCount), work));

        scheduleTurn(0);
    }

    private void scheduleTurn(long delayMs) {
        if (!isTurnScheduled) {
            isTurnScheduled = true;
            scope.schedule(delayMs, this::runTurn);
        }
    }

    private void runTurn() {
        boolean isStalled = unappliedBytes > MAX_UNAPPLIED_BYTES || !mayAppend.getAsBoolean();
        for (int rowCount = 0; !isStalled && rowCount < ROWS_PER_TURN && !tasks.isEmpty(); ) {
            Task task = tasks.removeFirst();

            rowCount += task.rowCount();
            task.work().run();
            allowCommit();
        }
        appendChanges();
        List<Runnable> waiters = List.copyOf(commitWaiters);
        commitWaiters.clear();
        isTurnScheduled = false;
        if (!waiters.isEmpty()) {
            commitLog.awaitApplied(lastPosition, () -> waiters.forEach(Runnable::run));
        }
        if (!tasks.isEmpty()) {
            scheduleTurn(isStalled ? STALL_RETRY_MS : 0);
        }
    }

    private void appendChanges() {
        if (unappended.isEmpty()) {
            return;
        }
        HomeUpdate update =
                HomeUpdate.newBuilder().addAllChanges(unappended.values()).build();
        int byteCount = unappendedBytes;
        unappended.clear();
        unappendedBytes = 0;
        unappliedBytes += byteCount;
        lastPosition = commitLog.append(LogRecord.newBuilder().setHomeUpdate(update));
        commitLog.awaitApplied(lastPosition, () -> {
            unappliedBytes -= byteCount;
            // An equal later change of the same key must stay, because another may lie between the two.
            update.getChangesList()
                    .forEach(change -> unapplied.computeIfPresent(
                            change.getKey(), (_, newest) -> isSameObject(newest, change) ? null : newest));
        });
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isSameObject(Change first, Change second) {
        return first == second;
    }
}
