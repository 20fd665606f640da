package dev.payoutdb.server.node.replication;

import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.protocol.LogRepair;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.log.ShardLog;
import dev.payoutdb.storage.log.ShardLog.DamagedRange;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs a node's log from the other nodes and the witnesses. Where no peer has a damaged chunk with its bodies, the
 * node trims it if it is applied, and otherwise takes its evidence as uncommitted. Without that too, it archives the log from
 * there on, and catches up as any follower does.
 */
public final class NodeLogRepair {
    private static final Logger LOG = LoggerFactory.getLogger(NodeLogRepair.class);
    private static final long CHECK_INTERVAL_MS = 250;
    private static final int MAX_ATTEMPTS = 2;
    private static final long WITNESS_TIMEOUT_MS = 20_000;

    /** Stops a running node, which cannot lower its committed position. Its next start does that. */
    public static final class RestartRequiredException extends RuntimeException {
        private static final long serialVersionUID = 1;

        RestartRequiredException(DamagedRange range) {
            super("No peer has the damaged log positions (%d, %d]. Start this node again, and it catches up from there."
                    .formatted(range.afterPosition(), range.endPosition()));
        }
    }

    private final ShardContext context;
    private final Scope scope;
    private final LogServer logServer;
    private final LogDiscardGuard discardGuard;
    private final ShardLog log;
    private final Runnable stepDown;
    private final long createdAtMs;

    /** Null once the node has started. */
    private @Nullable Runnable startNode;

    /** The end of an applied range that no peer could supply. */
    private long trimPosition;

    private boolean running;
    private int failedAttemptCount;

    /** {@code stepDown} makes the node a follower, the only role that does not depend on the uncommitted tail. */
    public NodeLogRepair(
            ShardContext context, Scope scope, LogServer logServer, LogDiscardGuard discardGuard, Runnable stepDown) {
        this.discardGuard = discardGuard;
        this.stepDown = stepDown;
        this.context = context;
        this.scope = scope;
        this.logServer = logServer;
        log = context.getLog();
        createdAtMs = context.getMonotonicMs();
    }

    /** Runs {@code startNode} once no unapplied chunk is damaged. Until then, the node only serves its verified chunks. */
    public void start(Runnable startNode) {
        this.startNode = startNode;
        LostReplacements.markAsDamaged(log, context.getState());
        if (findUnappliedDamage().isPresent()) {
            context.environment().network().setReceiver(this::receiveEnvelope);
        }
        startNodeIfReady();
        scope.repeat(CHECK_INTERVAL_MS, this::repairIfDamaged);
    }

    private void receiveEnvelope(String peer, Envelope envelope) {
        if (envelope.hasChunkPage()) {
            context.messenger().receiveReply(peer, envelope);
        } else if (envelope.hasChunkRead() && !scope.isClosed()) {
            logServer.receiveChunkRead(peer, envelope);
        }
    }

    private void repairIfDamaged() {
        context.logStore().completeRepair();
        if (log.findDamage(0)
                        .filter(range -> range.endPosition() == trimPosition)
                        .isPresent()
                && mayTrimDamage()) {
            context.stateMachine().flushAndTrimLog(trimPosition);
            return;
        }
        if (running) {
            return;
        }
        running = log.hasDamage();
        if (running) {
            startAttempt(ChunkRead.Content.RECORDS, failedAttemptCount, this::finishRecordAttempt);
        } else {
            failedAttemptCount = 0;
        }
    }

    private boolean mayTrimDamage() {
        ShardState state = context.getState();
        return !state.isReloading()
                && !context.stateMachine().isRepairing()
                && discardGuard.mayDiscardThrough(
                        trimPosition,
                        state.getHeader(),
                        state.getLedgers().getAll().stream().anyMatch(ledger -> ledger.countUnresolved() > 0));
    }

    private List<String> listSources() {
        return Stream.concat(context.getWitnesses("").stream(), context.getPeerNodes().stream())
                .sorted(Comparator.comparing(source -> !context.isInOwnSite(source)))
                .toList();
    }

    /** Where no peer has the bodies, the evidence alone keeps the later chunks, which may have the last copies of theirs. */
    private void finishRecordAttempt(boolean allAnswered) {
        failedAttemptCount++;
        if (!log.hasDamage() || !mayShortenLog() || (!allAnswered && failedAttemptCount < MAX_ATTEMPTS)) {
            finishAttempt();
            return;
        }
        Optional<DamagedRange> unapplied = findUnappliedDamage();
        if (unapplied.isEmpty()) {
            removeDamage();
            return;
        }
        uncommitRange(unapplied.get());
        startAttempt(ChunkRead.Content.EVIDENCE, 0, _ -> {
            if (awaitsWitness()) {
                finishAttempt();
            } else {
                removeDamage();
            }
        });
    }

    private void startAttempt(ChunkRead.Content content, int timeoutDoublings, Consumer<Boolean> onFinished) {
        LogRepair.startAttempt(
                new LogRepair.Target(scope, context.shard(), () -> log),
                listSources(),
                content,
                timeoutDoublings,
                onFinished);
    }

    /** A node that has lost its state loads a snapshot only after its start. */
    private boolean mayShortenLog() {
        return startNode != null || !context.getState().isReloading();
    }

    /** Returns whether the start waits for a silent witness, which may have the evidence. */
    private boolean awaitsWitness() {
        return startNode != null
                && context.getMonotonicMs() - createdAtMs < WITNESS_TIMEOUT_MS
                && !context.getWitnesses("").stream()
                        .allMatch(witness -> context.messenger().hasRepliedWithin(witness, WITNESS_TIMEOUT_MS));
    }

    private void removeDamage() {
        if (mayShortenLog()) {
            findUnappliedDamage().ifPresent(this::truncateBefore);
            log.findDamage(0).ifPresent(range -> trimPosition = range.endPosition());
        }
        finishAttempt();
    }

    private void finishAttempt() {
        running = false;
        if (startNode == null) {
            context.stateMachine().applyCommitted();
        }
        startNodeIfReady();
    }

    private void uncommitRange(DamagedRange range) {
        if (startNode == null) {
            if (range.afterPosition() < log.getCommittedPosition()) {
                throw new RestartRequiredException(range);
            }
            stepDown.run();
        }
        log.markCommitted(Math.min(log.getCommittedPosition(), range.afterPosition()));
    }

    private void truncateBefore(DamagedRange range) {
        uncommitRange(range);
        LOG.warn(
                "No peer has the damaged chunks after position={}, so the log is archived from there",
                range.afterPosition());
        log.archiveAfter(range.afterPosition());
        log.truncateAfter(range.afterPosition());
    }

    private Optional<DamagedRange> findUnappliedDamage() {
        return log.findDamage(context.getState().getApplied().getPosition());
    }

    private void startNodeIfReady() {
        Runnable task = startNode;
        if (task != null && findUnappliedDamage().isEmpty()) {
            startNode = null;
            task.run();
        }
    }
}
