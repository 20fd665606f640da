package dev.payoutdb.server.node.state.apply;

import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.protocol.ValueAge;
import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.log.ShardLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives the state from the committed log, in slices that leave the event loop responsive, and writes it to the
 * key-value store in the background. The log is the store's write-ahead log.
 */
public final class StateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(StateMachine.class);

    /** A payout that is open when its generation ends is written twice and read again, so a failover has larger generations. */
    private static final int GAP_GENERATION_FACTOR = 2;

    /** A flush delays the next generation, and only shortens a restart. The default then covers a gap of a million payouts. */
    private static final int GAP_FLUSH_FACTOR = 12;

    /** How long after a catch-up its promotion and first payouts are expected to take, the failure timeout included. */
    private static final long PROMOTION_WINDOW_MS = 3_000;

    /** After a region's loss, other standbys on this machine still apply their gaps. See journal/failover-pauses.md. */
    private static final Duration GAP_COMPACTION_DELAY = Duration.ofSeconds(10);

    private final Environment environment;
    private final KeyValueStore store;
    private final ShardLog log;
    private final ShardState state;
    private final ValueAge<LogPoint> pauseAge;

    private final List<Runnable> idleWaiters = new ArrayList<>();
    private ApplyPipeline pipeline;

    private long writtenPosition;
    private long flushedPosition;
    private long requiredFlushPosition;
    private long lastWriteAtMs;
    private long promotionExpectedUntilMs = Long.MIN_VALUE;
    private boolean applyScheduled;
    private boolean following;
    private boolean writing;
    private boolean stopped;

    /** During a repair, the last position that is applied. */
    private long applyLimit = Long.MAX_VALUE;

    /** Why the log cannot be applied to the store, although the store shows no damage. */
    private Optional<String> stateLoss = Optional.empty();

    public StateMachine(Environment environment, int shard, ShardLog log, KeyValueStore store) {
        this.environment = environment;
        this.store = store;
        this.log = log;
        state = new ShardState(
                store,
                environment.getTopology().getClusterId(),
                shard,
                environment.clusterVersion().getSupported().newest());
        if (state.getHeader().getRulesVersion() > environment.clusterVersion().getVersionInEffect()) {
            // The state is from a backup, which was taken after the finalization.
            environment.clusterVersion().finalizeVersion(state.getHeader().getRulesVersion());
        }
        pauseAge = new ValueAge<>(environment.loop());
        pauseAge.observeValue(state.getHeader().getLastPause(), 0);

        lastWriteAtMs = environment.loop().monotonicMillis();
        pipeline = createPipeline();
        if (state.getApplied().getPosition() < log.getBase().getPosition()) {
            // The log may hold a region's only copy of its records, so it stays until a snapshot continues into it.
            stateLoss = Optional.of("the state ends at position=%d, and the journal starts after position=%d"
                    .formatted(state.getApplied().getPosition(), log.getBase().getPosition()));
            log.markCommitted(Math.max(log.getCommittedPosition(), log.getBase().getPosition()));
            beginReload(() -> {});
        } else {
            alignLog();
        }
        if (findDamage().isPresent()) {
            beginRepair();
        }
    }

    /** Describes why the state must be replaced with a snapshot, if it must. */
    public Optional<String> findDamage() {
        return store.findDamage().or(() -> stateLoss);
    }

    /** Has the state replaced if a forced failover lost the epoch start that would have named its chunks without bodies. */
    private void detectUnlistedMissingBodies() {
        long position = state.getHeader().getFirstBodilessPosition();
        if (position == 0 || hasBacklog() || !state.ledgers.areAllReconciled()) {
            return;
        }
        Ledger forced = state.ledgers.find(state.ledgers.getForcedEpoch());
        // Within a later gap, the forced epoch's own chunks lack their bodies too, and that gap's epoch start names
        // them all.
        if (forced != null && position <= forced.getEndPosition() && isLastAppliedChunkWhole()) {
            stateLoss = Optional.of("it lacks bodies from position=%d, which no ledger lists".formatted(position));
        }
    }

    private boolean isLastAppliedChunkWhole() {
        long position = state.getApplied().getPosition();
        return position > log.getBase().getPosition() && !log.areBodiesMissing(position);
    }

    /** Stops reads, and applies no further commits. Damage then suspends the state, and does not stop the process. */
    public void beginRepair() {
        if (!state.repairing) {
            state.repairing = true;
            applyLimit = log.getCommittedPosition();
        }
    }

    /** A follower begins a repair when an applied record meets damage. Any other role stops the process. */
    public void setFollowing(boolean following) {
        this.following = following;
    }

    public void endRepair() {
        state.repairing = false;
        applyLimit = Long.MAX_VALUE;
    }

    public boolean isRepairing() {
        return state.repairing;
    }

    /** Lets a repairing state advance to {@code position} and no further. Returns false if it cannot stop there. */
    public boolean raiseApplyLimit(long position) {
        if (applyLimit > position || state.isReloading()) {
            return false;
        }
        applyLimit = position;
        applyCommitted();
        return true;
    }

    /** Returns whether the store has the rows that {@code header} describes. */
    public boolean hasWritten(StateHeader header) {
        return !writing
                && writtenPosition == header.getApplied().getPosition()
                && state.tables
                        .header
                        .build()
                        .equals(header.toBuilder().clearOwedTotals().build());
    }

    /** Makes the log continue the state. After a crash, either may be the older one. */
    private void alignLog() {
        LogPoint applied = state.getApplied();
        long position = applied.getPosition();
        if (!log.contains(applied)) {
            LOG.info("The log does not contain applied position={}, and restarts there", position);
            log.reset(applied);
        } else if (hasUncommittedBodilessChunk(position)) {
            // The state may come from the original chunks, whose write the crash lost. No epoch start would then cover
            // these copies, and a follower that fetched them would never get their bodies.
            LOG.info("The log lacks bodies up to applied position={}, and is trimmed there", position);
            log.trimThrough(position);
        }
        log.markCommitted(Math.max(log.getCommittedPosition(), position));
        writtenPosition = position;
        flushedPosition = position;
        pipeline = createPipeline();
    }

    private boolean hasUncommittedBodilessChunk(long endPosition) {
        long afterPosition = Math.max(log.getBase().getPosition(), log.getCommittedPosition());
        return log.findEndOfWholeChunks(afterPosition, endPosition) < endPosition;
    }

    private ApplyPipeline createPipeline() {
        return new ApplyPipeline(
                environment,
                state,
                (afterPosition, maxBytes) -> afterPosition < getApplyEndPosition()
                        ? log.read(afterPosition, getApplyEndPosition(), maxBytes)
                        : List.of(),
                this::applyCommitted);
    }

    /** Returns a lower bound of the time since the last pause of the outbox was applied. */
    public long getPauseAgeMs() {
        return pauseAge.getAgeMs(state.getHeader().getLastPause());
    }

    public ShardState getState() {
        return state;
    }

    /** Records that the log is committed up to {@code position}, and applies it. */
    public void commitThrough(long position) {
        if (position > log.getCommittedPosition()) {
            log.markCommitted(position);
        }
        applyCommitted();
    }

    /** Applies the committed records that the state lacks, unless a slice is already scheduled. */
    public void applyCommitted() {
        if (!applyScheduled) {
            applySlice();
        }
    }

    private void applySlice() {
        applyScheduled = false;
        if (stopped
                || state.isReloading()
                || !hasBacklog()
                || log.isDamagedAt(state.getApplied().getPosition() + 1)
                || pipeline.isWaiting()
                || (writing && isGenerationFull())) {
            return;
        }
        // Listeners may commit more, and must not re-enter this method.
        applyScheduled = true;
        try {
            pipeline.applySlice();
        } catch (DamagedStoreException e) {
            applyScheduled = false;
            suspendAfterDamage(e);
            return;
        }
        pauseAge.observeValue(state.getHeader().getLastPause(), 0);
        detectUnlistedMissingBodies();

        if (isGenerationFull()) {
            writeGeneration();
        }
        List.copyOf(state.getListeners()).forEach(StateListener::onApplied);
        applyScheduled = hasBacklog();
        if (applyScheduled) {
            environment.loop().schedule(0, this::applySlice);
        }
    }

    /** Keeps the next changes in memory while they fit, so that writing them does not delay a promotion. */
    public void expectPromotion() {
        promotionExpectedUntilMs = environment.loop().monotonicMillis() + PROMOTION_WINDOW_MS;
    }

    public boolean isInFailover() {
        return !state.permits(ShardOperation.READ_ROWS)
                || environment.loop().monotonicMillis() < promotionExpectedUntilMs;
    }

    private boolean hasBacklog() {
        return state.getApplied().getPosition() < getApplyEndPosition();
    }

    private long getApplyEndPosition() {
        return Math.min(log.getCommittedPosition(), applyLimit);
    }

    /** Abandons the rows in memory, which {@code error} has left incomplete. A primary's requests may depend on them. */
    private void suspendAfterDamage(DamagedStoreException error) {
        if (!state.repairing && !following) {
            throw error;
        }
        if (findDamage().isEmpty()) {
            stateLoss = Optional.ofNullable(error.getMessage());
        }
        beginRepair();
        beginReload(() -> {});
    }

    private boolean isGenerationFull() {
        return state.tables.getDirtyBytes()
                >= environment.getSetting(Setting.STATE_GENERATION_BYTES)
                        * (isInFailover() ? GAP_GENERATION_FACTOR : 1);
    }

    /** Writes the changed rows if they are old enough. During a reconciliation they are about to change again. */
    public void writeIfDue() {
        if (state.repairing && state.getApplied().getPosition() > writtenPosition) {
            writeGeneration();
        }
        if (isInFailover()) {
            lastWriteAtMs = environment.loop().monotonicMillis();
            return;
        }
        boolean isDue = environment.loop().monotonicMillis() - lastWriteAtMs
                >= environment.getSetting(Setting.STATE_WRITE_INTERVAL_MS);
        if (isDue && state.getApplied().getPosition() > writtenPosition) {
            writeGeneration();
        }
    }

    /** Makes the next {@link #writeIfDue} write, whatever {@code state_write_interval_ms} is. */
    public void expediteWrite() {
        lastWriteAtMs = environment.loop().monotonicMillis() - environment.getSetting(Setting.STATE_WRITE_INTERVAL_MS);
    }

    private void writeGeneration() {
        if (writing || stopped) {
            return;
        }
        writing = true;
        boolean isLarge = state.tables.getDirtyBytes() >= environment.getSetting(Setting.STATE_GENERATION_BYTES);
        if (isLarge && isInFailover()) {
            store.delayCompactions(GAP_COMPACTION_DELAY);
        }
        long position = state.getApplied().getPosition();
        boolean flush = flushedPosition < requiredFlushPosition
                || position - flushedPosition
                        >= environment.getSetting(Setting.STATE_FLUSH_POSITIONS)
                                * (isInFailover() ? GAP_FLUSH_FACTOR : 1);
        Iterable<Mutation> generation = state.freezeGeneration();
        List<DamagedStoreException> failures = new ArrayList<>(1);
        Runnable write = () -> {
            try {
                store.write(generation);
                if (flush) {
                    store.flush();
                }

            } catch (DamagedStoreException e) {
                failures.add(e);
            }
        };
        environment.loop().executeBlocking(write, () -> {
            failures.forEach(this::suspendAfterDamage);
            // A small generation stays as a cache of the rows that are most likely to be read and changed.
            if (isLarge) {
                state.tables.dropFrozenGeneration();
            }

            finishWrite(position, flush);
        });
    }

    private void finishWrite(long position, boolean flushed) {
        writing = false;
        writtenPosition = position;
        flushedPosition = flushed ? position : flushedPosition;
        lastWriteAtMs = environment.loop().monotonicMillis();
        List<Runnable> waiters = List.copyOf(idleWaiters);
        idleWaiters.clear();
        waiters.forEach(Runnable::run);
        applyCommitted();
    }

    /** Returns the position up to which the store has the state, although perhaps not durably. */
    public long getWrittenPosition() {
        return writtenPosition;
    }

    /** Discards the log up to {@code position}, as far as the durable state makes it unnecessary. */
    public void trimLog(long position) {
        long trimPosition = Math.min(position, flushedPosition);
        if (trimPosition > log.getBase().getPosition()) {
            log.trimThrough(trimPosition);
        }
    }

    /** Like {@link #trimLog}, but also starts the flush that lets a later call reach the applied {@code position}. */
    public void flushAndTrimLog(long position) {
        requiredFlushPosition = position;
        if (flushedPosition < position) {
            writeGeneration();
        }
        trimLog(position);
    }

    /** Stops applying the log, and runs {@code onIdle} once nothing uses the store, whose rows the caller then replaces. */
    public void beginReload(Runnable onIdle) {

        pipeline.close();
        state.beginReload();

        if (writing) {
            idleWaiters.add(onIdle);
        } else {
            onIdle.run();
        }
    }

    /** Continues from the rows of the store, which the caller has flushed. */
    public void finishReload() {
        endRepair();
        stateLoss = Optional.empty();
        state.finishReload();
        alignLog();
        List.copyOf(state.getListeners()).forEach(StateListener::onApplied);
        applyCommitted();
    }

    public void stop() {
        stopped = true;
    }
}
