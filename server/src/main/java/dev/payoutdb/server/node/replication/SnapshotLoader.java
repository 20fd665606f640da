package dev.payoutdb.server.node.replication;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.SnapshotRead;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.log.ShardLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a follower's state with a copy of another node's. The old state may be the last in its region, so it stays in
 * use until the copy is complete and durable.
 */
public final class SnapshotLoader {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotLoader.class);
    private static final long PAGE_TIMEOUT_MS = 3_000;
    private static final int MAX_ATTEMPTS_PER_PAGE = 4;
    private static final int MAX_QUEUED_PAGES = 2;

    private final ShardContext context;
    private final Scope nodeScope;
    private final KeyValueStore store;

    /** Store operations, which run one at a time and in order. The first is running. */
    private final Deque<Runnable> storeTasks = new ArrayDeque<>();

    /** Open while pages are read. */
    private @Nullable Scope transfer;

    private @Nullable Runnable deferredRequest;

    public SnapshotLoader(ShardContext context, Scope nodeScope, KeyValueStore store) {
        this.context = context;
        this.nodeScope = nodeScope;
        this.store = store;
        nodeScope.onClose(this::endTransfer);
    }

    boolean isBusy() {
        return transfer != null || !storeTasks.isEmpty() || context.getState().isReloading();
    }

    /** Archives the log and the state, which have records that a forced failover discarded, and leaves the node empty. */
    void archiveDivergedData() {
        LOG.info("Archiving the log and the state, which diverged at a forced failover");
        ShardLog log = context.getLog();
        log.archiveAfter(log.getBase().getPosition());
        runOnStore(store::discardStaged, () -> {});
        // The log goes first, because it would otherwise be applied to the empty state after a crash.
        context.stateMachine().beginReload(() -> {
            log.reset(LogPoint.getDefaultInstance());
            context.logStore().sync(nodeScope.guard(() -> installStaged(true)));
        });
    }

    void load(String source) {
        LOG.info("Loading a snapshot from node={}", source);
        runOnStore(store::discardStaged, () -> {});
        transfer = context.createScope();
        requestPage(
                source,
                SnapshotRead.newBuilder()
                        .setSnapshotId(context.environment().createRandomId())
                        .build(),
                1);
    }

    /** Gives up a load that is not complete yet. */
    public void cancel() {
        if (transfer != null) {
            endTransfer();
            runOnStore(store::discardStaged, () -> {});
        }
    }

    private void endTransfer() {
        if (transfer != null) {
            transfer.close();
        }
        transfer = null;
        deferredRequest = null;
    }

    private void requestPage(String source, SnapshotRead read, int attempt) {
        requireNonNull(transfer)
                .request(
                        source,
                        context.createMessage().setSnapshotRead(read),
                        PAGE_TIMEOUT_MS,
                        reply -> receivePage(source, reply.getSnapshotPage()),
                        () -> {
                            if (attempt < MAX_ATTEMPTS_PER_PAGE) {
                                requestPage(source, read, attempt + 1);
                            } else {
                                abandonLoad(source, "it does not answer");
                            }
                        });
    }

    private void receivePage(String source, SnapshotPage page) {
        if (page.getExpired() || page.getLast()) {
            abandonLoad(source, "the snapshot has expired or is empty");
            return;
        }
        runOnStore(() -> store.writeStaged(toMutations(page)), () -> {});
        ByteString lastKey = page.getKeysList().getLast();
        // The header completes the copy. Asking for a further page would discard it if the source died now.
        if (ShardState.isHeaderKey(lastKey.toByteArray())) {
            completeLoad(source, ShardState.parseApplied(page.getValuesList().getLast()));
            return;
        }
        SnapshotRead next = SnapshotRead.newBuilder()
                .setSnapshotId(page.getSnapshotId())
                .setStartKey(lastKey.concat(ByteString.copyFrom(new byte[] {0})))
                .build();
        deferredRequest = () -> requestPage(source, next, 1);
        requestIfCapacity();
    }

    private void completeLoad(String source, LogPoint applied) {
        ShardLog log = context.getLog();
        // The source may have restarted from an old disk since it asked for the load.
        if (applied.getPosition() <= log.getCommittedPosition()
                || applied.getEpoch() < context.getCommitted().getEpoch()) {
            abandonLoad(
                    source,
                    "epoch=%d position=%d is not ahead of this node"
                            .formatted(applied.getEpoch(), applied.getPosition()));
            return;
        }
        endTransfer();
        log.archiveAfter(log.getCommittedPosition());
        context.stateMachine().beginReload(() -> installStaged(false));
    }

    private void installStaged(boolean archive) {
        runOnStore(() -> store.installStaged(archive), context.stateMachine()::finishReload);
    }

    private void requestIfCapacity() {
        Runnable request = deferredRequest;
        if (request != null && storeTasks.size() <= MAX_QUEUED_PAGES) {
            deferredRequest = null;
            request.run();
        }
    }

    private void abandonLoad(String source, String reason) {
        LOG.warn("Giving up the snapshot from node={}: {}", source, reason);
        cancel();
    }

    private void runOnStore(Runnable work, Runnable onComplete) {
        storeTasks.add(() -> context.environment().loop().executeBlocking(work, nodeScope.guard(() -> {
            storeTasks.removeFirst();
            if (!storeTasks.isEmpty()) {
                storeTasks.getFirst().run();
            }
            onComplete.run();
            requestIfCapacity();
        })));
        if (storeTasks.size() == 1) {
            storeTasks.getFirst().run();
        }
    }

    private static List<Mutation> toMutations(SnapshotPage page) {
        List<Mutation> mutations = new ArrayList<>(page.getKeysCount());
        for (int index = 0; index < page.getKeysCount(); index++) {
            mutations.add(new Mutation(
                    page.getKeys(index).toByteArray(), page.getValues(index).toByteArray()));
        }
        return mutations;
    }
}
