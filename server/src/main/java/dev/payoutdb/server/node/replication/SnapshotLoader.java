package dev.payoutdb.server.node.replication;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.protocol.Ancestry;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.log.ShardLog;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a follower's old or damaged state with a copy of another node's. The state may be the last in its region, so
 * it stays until the copy is complete and durable.
 */
public final class SnapshotLoader implements StateTransfer.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotLoader.class);
    private static final long WITNESS_LOG_TIMEOUT_MS = 1_500;
    private static final long BODY_SEARCH_POLL_INTERVAL_MS = 100;

    /** Shorter than the time for which the source keeps the log after an idle snapshot. */
    private static final long BODY_SEARCH_TIMEOUT_MS = 5_000;

    private final ShardContext context;
    private final Scope nodeScope;
    private final KeyValueStore store;
    private final StoreTaskQueue storeTasks;
    private final LogDiscardGuard discardGuard = new LogDiscardGuard();

    /** The peers whose files are not requested again in this load. */
    private final Set<String> excludedFileSources = new HashSet<>();

    private @Nullable StateTransfer transfer;
    private boolean installing;

    /** From a snapshot's installation until a node's log continues it, with the last progress since then. */
    private boolean isContinuingSnapshot;

    private long continuedPosition;
    private long continuedAtMs;
    private boolean awaitsBodySearch;

    /** An earlier process may have left staged rows. */
    private boolean mayHaveStagedRows = true;

    public SnapshotLoader(ShardContext context, Scope nodeScope, KeyValueStore store) {
        this.context = context;
        this.nodeScope = nodeScope;
        this.store = store;
        storeTasks = new StoreTaskQueue(context.environment().loop(), nodeScope);
        nodeScope.onClose(this::cancel);
        context.environment().conditions().addSource(this::reportConditions);
    }

    boolean isBusy() {
        return transfer != null || installing || !storeTasks.isEmpty();
    }

    /** A repair keeps the log current, because its own rows may be needed at the snapshot's position. */
    boolean blocksFetches() {
        return (context.getState().isReloading() && !awaitsBodySearch)
                || (transfer != null && !context.stateMachine().isRepairing());
    }

    public Optional<String> findSource() {
        return Optional.ofNullable(transfer).map(StateTransfer::getSource);
    }

    /** Archives the log and the state, which have records that the shard's history lacks, and leaves the node empty. */
    void archiveDivergedData() {
        LOG.info("Archiving the log and the state, which diverged at a forced failover or a rollback");
        cancel();
        ShardLog log = context.getLog();
        log.archiveAfter(log.getBase().getPosition());
        discardStagedRows();
        awaitsBodySearch = false;
        installing = true;
        // The log goes first, because it would otherwise be applied to the empty state after a crash.
        context.stateMachine().beginReload(() -> {
            log.reset(LogPoint.getDefaultInstance());
            context.logStore().sync(nodeScope.guard(() -> installStaged(true)));
        });
    }

    /** Frees the disk space of interrupted transfers, unless one is running. */
    void discardStagedRows() {
        if (mayHaveStagedRows && transfer == null) {
            mayHaveStagedRows = false;
            storeTasks.addTask(store::discardStaged, () -> {});
        }
    }

    /** Returns whether a repair waits until the primary has searched this node's log, which the snapshot would replace. */
    public boolean awaitsBodySearch() {
        return awaitsBodySearch;
    }

    public LogDiscardGuard getDiscardGuard() {
        return discardGuard;
    }

    /** Starts a transfer from {@code source}, or from a nearer node, unless one is running. The shard has reached {@code committed}. */
    void load(String source, LogPoint committed) {
        if (transfer == null) {
            mayHaveStagedRows = true;
            transfer = createTransfer(source, committed);
            LOG.info("Loading a snapshot from node={}", transfer.getSource());
            transfer.start();
        }
    }

    private StateTransfer createTransfer(String source, LogPoint committed) {
        Optional<String> fileSource = context.getPeerNodes().stream()
                .filter(peer ->
                        (context.isInOwnSite(peer) || peer.equals(source)) && !excludedFileSources.contains(peer))
                .min(Comparator.comparing(source::equals));
        if (fileSource.isEmpty() || committed.getPosition() < context.getSetting(Setting.FILE_COPY_MIN_POSITIONS)) {
            return new SnapshotTransfer(context, store, storeTasks, source, this);
        }
        // Another node's state is useful only if the log that continues it is still retained.
        LogPoint oldestApplied = fileSource.get().equals(source)
                ? LogPoint.getDefaultInstance()
                : Protos.createPoint(
                        committed.getEpoch(),
                        Math.max(0, committed.getPosition() - context.getSetting(Setting.NODE_RETENTION_POSITIONS)));
        return new FileTransfer(
                context, store, storeTasks, fileSource.get(), oldestApplied, committed.getPosition(), this);
    }

    /** Ends the transfer, and keeps its rows for the next one. */
    public void cancel() {
        if (transfer != null) {
            transfer.close();
            transfer = null;
        }
    }

    @Override
    public boolean canInstall(LogPoint applied) {
        LogPoint committed = context.getCommitted();
        // The source may have restarted from a rolled-back disk since it asked for the load.
        boolean isAhead = applied.getPosition() > committed.getPosition() && applied.getEpoch() >= committed.getEpoch();
        return isAhead
                || (context.stateMachine().isRepairing()
                        && ((isInLog(applied) && !precedesAppliedDamage(applied))
                                || applied.getEpoch() > committed.getEpoch()));
    }

    /** Returns whether a state at {@code point} would have to apply a damaged chunk that the present state has passed. */
    private boolean precedesAppliedDamage(LogPoint point) {
        // A state that damage has suspended has no applied position.
        long passedPosition = Math.max(
                context.getState().getApplied().getPosition(),
                context.stateMachine().getWrittenPosition());
        return context.getLog()
                .findDamage(point.getPosition())
                .filter(range -> range.afterPosition() < passedPosition)
                .isPresent();
    }

    private boolean isInLog(LogPoint point) {
        return LogSummaries.contains(context.getLog().getSummary(), point);
    }

    @Override
    public void onComplete(StateHeader header) {
        installAfterBodySearch(header, context.getMonotonicMs() + BODY_SEARCH_TIMEOUT_MS);
    }

    /** A repair requests the search only now. It keeps its copy until {@code deadlineMs}, because another may take as long. */
    private void installAfterBodySearch(StateHeader header, long deadlineMs) {
        LogPoint applied = header.getApplied();
        awaitsBodySearch = !isInLog(applied)
                && (isForkOfSnapshot(applied)
                        || !discardGuard.mayDiscardThrough(
                                context.getLog().getCommittedPosition(),
                                header,
                                ShardState.lacksStagedBodies(store) || mayHaveUnsalvagedPayouts()));
        if (awaitsBodySearch && context.stateMachine().isRepairing() && context.getMonotonicMs() < deadlineMs) {
            StateTransfer completed = requireNonNull(transfer);
            nodeScope.schedule(BODY_SEARCH_POLL_INTERVAL_MS, () -> {
                if (completed.equals(transfer)) {
                    installAfterBodySearch(header, deadlineMs);
                }
            });
            return;
        }
        if (awaitsBodySearch) {
            onFailed("the primary has not searched this node's log for payouts and bodies that the shard lacks");
            return;
        }
        if (!canInstall(applied)) {
            onFailed("this node has passed position=" + applied.getPosition());
            return;
        }
        LOG.info(
                "Installing the snapshot of position={}, after received_bytes={}",
                applied.getPosition(),
                requireNonNull(transfer).getReceivedBytes());
        cancel();
        // No primary has searched a damaged node for bodies, or compared its log with a forced failover's.
        boolean isRepairing = context.stateMachine().isRepairing();
        boolean archivesLog = isRepairing && !isInLog(applied);
        boolean archivesState =
                archivesLog || (isRepairing && context.getState().getHeader().getUnresolvedCount() > 0);
        ShardLog log = context.getLog();
        log.archiveAfter(archivesLog ? log.getBase().getPosition() : log.getCommittedPosition());
        installing = true;
        context.stateMachine().beginReload(() -> installStaged(archivesState));
    }

    /** No snapshot replaces committed records that it lacks. Only a primary that has salvaged them tells this node to archive them. */
    private boolean isForkOfSnapshot(LogPoint applied) {
        return Ancestry.compare(context.getCommitted(), ShardState.describeStagedHistory(store, applied))
                == Ancestry.FORK;
    }

    /** A repair takes its snapshot from any peer, so no primary has compared this log with the history after a forced failover. */
    private boolean mayHaveUnsalvagedPayouts() {
        ShardLog log = context.getLog();
        return context.stateMachine().isRepairing()
                && log.getEnd().getPosition() > log.getBase().getPosition()
                && ShardState.hasStagedForcedLedgerAfter(store, log.getEnd().getEpoch());
    }

    @Override
    public void onFailed(String reason) {
        LOG.warn("The snapshot from node={} is interrupted: {}", findSource().orElseThrow(), reason);
        if (transfer instanceof FileTransfer files) {
            excludedFileSources.add(files.getSource());
            if (files.shouldKeepRows()) {
                excludedFileSources.addAll(context.getPeerNodes());
                storeTasks.addStagingTask(
                        store, nodeScope, store.getFiles()::stageRowsOfPartialCopy, () -> {}, LOG::warn);
            }
        } else if (requireNonNull(transfer).getReceivedBytes() == 0) {
            excludedFileSources.clear();
        }
        cancel();
    }

    private void installStaged(boolean archive) {
        storeTasks.addTask(() -> store.installStaged(archive), () -> {
            installing = false;
            excludedFileSources.clear();

            mayHaveStagedRows = false;
            context.stateMachine().finishReload();
            isContinuingSnapshot = true;
            continuedPosition = context.getLog().getCommittedPosition();
            continuedAtMs = context.getMonotonicMs();
        });
    }

    /**
     * Returns whether a witness may still supply the log after the snapshot that was just installed. A new primary may have trimmed
     * that log during the transfer, and a second snapshot would take as long again.
     */
    boolean awaitsWitnessLog() {
        if (isContinuingSnapshot && context.getLog().getCommittedPosition() > continuedPosition) {
            continuedPosition = context.getLog().getCommittedPosition();
            continuedAtMs = context.getMonotonicMs();
        }
        isContinuingSnapshot &= context.getMonotonicMs() - continuedAtMs < WITNESS_LOG_TIMEOUT_MS;
        return isContinuingSnapshot && !context.stateMachine().isRepairing();
    }

    /** Records that a node has supplied the next chunks. */
    void recordFetchedChunks() {
        isContinuingSnapshot = false;
    }

    private void reportConditions(Conditions.Sink sink) {
        if (transfer != null) {
            sink.add(
                    "snapshot_loading",
                    Severity.WARNING,
                    context.getName(),
                    "It is loading a snapshot from %s, and has received %d bytes. Until that ends, it cannot be promoted."
                            .formatted(transfer.getSource(), transfer.getReceivedBytes()),
                    "Wait. If the count does not rise, check the network between the two nodes.");
        }
    }
}
