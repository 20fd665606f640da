package dev.payoutdb.server.node.commit;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.BodyList;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.RecordList;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.proto.WitnessSpace;
import dev.payoutdb.core.runtime.CoalescingTimer;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Where a primary appends records. It groups them into chunks, and tells callers when they are committed and applied.
 * No callback runs after the primary is deposed.
 */
public final class CommitLog implements StateListener {
    private static final int MAX_CHUNK_RECORDS = 1_000;
    private static final int MAX_CHUNK_BYTES = 256 << 10;

    /** A chunk is applied at once, and each payout that it changes can take 9 KiB of heap. */
    private static final int MAX_CHUNK_CHANGED_PAYOUTS = 1_000;

    /** A shard that has been quiet may run this many intervals ahead, so that the interval delays only a steady load. */
    private static final int MAX_SAVED_INTERVALS = 2;

    /** Waits until {@code threshold}, a position or a round, is reached. {@code order} breaks ties. */
    private record Waiter(long threshold, long order, Runnable callback) {}

    private static final Comparator<Waiter> WAITER_ORDER =
            Comparator.comparingLong(Waiter::threshold).thenComparingLong(Waiter::order);

    private final ShardContext context;
    private final UnappliedOrders unappliedOrders;
    private final Scope scope;
    private final WitnessQuorum quorum;
    private final Epoch epoch;
    private final RecordList.Builder openRecords = RecordList.newBuilder();
    private final BodyList.Builder openBodies = BodyList.newBuilder();
    private final PriorityQueue<Waiter> positionWaiters = new PriorityQueue<>(WAITER_ORDER);
    private final PriorityQueue<Waiter> roundWaiters = new PriorityQueue<>(WAITER_ORDER);

    /** The chunks from the first one with a body that was appended during a switchover's drain. */
    private final List<LogChunk> heldChunks = new ArrayList<>();

    private boolean draining;
    private boolean isAppendingAtomically;
    private int openBytes;
    private int openChangedPayoutCount;
    private long endPosition;
    private long waiterCount;
    private long lastFlushAtMs = ShardContext.NEVER_MS;
    private long nextRecordFlushAtMs = ShardContext.NEVER_MS;
    private long flushedPosition;
    private long awaitedRound;
    private CommitTimes commitTimes = CommitTimes.NONE;

    /** The end of the one commit that is being timed, or 0. */
    private long timedPosition;

    private long timedFlushNanos;
    private final CoalescingTimer recordFlushTimer;
    private final CoalescingTimer confirmationTimer;

    public CommitLog(ShardContext context, Scope scope, WitnessQuorum quorum, Epoch epoch) {
        this.context = context;
        unappliedOrders = new UnappliedOrders(context.getState());
        this.scope = scope;
        confirmationTimer = new CoalescingTimer(scope::schedule);
        recordFlushTimer = new CoalescingTimer(scope::schedule);
        this.quorum = quorum;
        this.epoch = epoch;
        endPosition = context.getLog().getEnd().getPosition();
        flushedPosition = endPosition;
    }

    public void start() {
        context.listen(scope, this);
        scope.onClose(context.environment().conditions().addSource(this::reportConditions)::cancel);
        quorum.start(() -> runWaiters(roundWaiters, quorum.getConfirmedRound()));
    }

    private void reportConditions(Conditions.Sink sink) {
        if (!acceptsBatches()) {
            sink.add(
                    "witness_disks_full",
                    Severity.CRITICAL,
                    "shard " + context.shard(),
                    "Pending payouts wait, because the disks of these witnesses are almost full: %s."
                            .formatted(String.join(
                                    ", ",
                                    quorum.getLinks().stream()
                                            .filter(quorum::awaitsDiskSpace)
                                            .map(WitnessLink::getName)
                                            .toList())),
                    "Start the shard's stopped nodes. If it has only one node left, add a second in the surviving region. Restore the lagging region, add disk space, or declare the region lost: payoutdb site declare-lost");
        }
    }

    public long getEpoch() {
        return epoch.number();
    }

    /** Returns whether a token's {@code point} is a record of this epoch, which may be uncommitted. */
    public boolean hasAppended(LogPoint point) {
        return epoch.matchesToken(point) && point.getPosition() <= endPosition;
    }

    /** Returns a time that the clocks of two witnesses have reached, or 0 before they reply. One wrong clock cannot advance it. */
    public long getWitnessTimeMs() {
        return quorum.getClock().getWitnessTimeMs();
    }

    /**
     * Returns the time that one wrong clock cannot delay: the second latest of those of the witnesses and of this node. While the
     * witnesses are silent, it continues from their last time.
     */
    public long getEstimatedTimeMs() {
        return quorum.getClock().getEstimatedTimeMs();
    }

    public CommitTimes getCommitTimes() {
        return commitTimes;
    }

    /** Returns the position of the last appended record. */
    public long getEndPosition() {
        return endPosition;
    }

    /** Returns whether so much is waiting that new requests must be refused. */
    public boolean isOverloaded() {
        long limit = context.getSetting(Setting.MAX_UNCOMMITTED_RECORDS);
        return endPosition - context.getState().getApplied().getPosition() >= limit
                || positionWaiters.size() + roundWaiters.size() >= limit;
    }

    /** Returns whether clients may add records. On full witnesses, only recovery and the outbox may. */
    public boolean acceptsWrites() {
        return !isOverloaded() && !quorum.isFull();
    }

    /** Returns whether the witnesses' disks have room for a new batch and its outcome. */
    public boolean acceptsBatches() {
        return !quorum.lacksSpace(WitnessSpace.SPACE_FOR_BATCHES);
    }

    /** Appends a record that has no body, and returns its position. */
    public long append(LogRecord.Builder record) {
        LogRecord built = record.build();
        openRecords.addRecords(built);
        openBytes += built.getSerializedSize();
        openChangedPayoutCount += countChangedPayouts(built);
        endPosition++;
        if (built.hasOperatorAction()) {
            unappliedOrders.addAction(built.getOperatorAction(), endPosition);
        }
        if (openRecords.getRecordsCount() >= MAX_CHUNK_RECORDS
                || openBytes >= MAX_CHUNK_BYTES
                || openChangedPayoutCount >= MAX_CHUNK_CHANGED_PAYOUTS) {
            closeChunk();
            // A full chunk gains little from sharing its round.
            scope.schedule(0, this::flushRecords);
        }
        scheduleRecordFlush();
        return endPosition;
    }

    public UnappliedOrders getUnappliedOrders() {
        return unappliedOrders;
    }

    private int countChangedPayouts(LogRecord record) {
        return switch (record.getKindCase()) {
            case BATCH -> record.getBatch().getIdempotencyKeysCount();
            case OUTCOME -> countChangedPayouts(record.getOutcome());
            case HOLD_RELEASE ->
                record.getHoldRelease().getPartsList().stream()
                        .mapToInt(part -> part.getIdempotencyKeysCount() + part.getAmendedKeysCount())
                        .sum();
            case PAY_RUN_SWEEP -> record.getPayRunSweep().getIdempotencyKeysCount();
            case PAY_RUN_ADOPTION ->
                record.getPayRunAdoption().getIdempotencyKeysCount()
                        + record.getPayRunAdoption().getResubmittedKeysCount();
            case OPERATOR_ACTION ->
                1 + record.getOperatorAction().getWithholdKeys().getIdempotencyKeysCount();
            case PAYOUT_RETURN, RECOVERED_BODY, UNEXPLAINED_RECEIPT -> 1;
            // A new payout counts by its bytes. There is no default, so that each new kind must state its rows.
            case PAYOUT,
                    CLAIM,
                    CLAIM_FENCE,
                    EPOCH_START,
                    LEDGER_UPDATE,
                    RECEIPT_LOG_PROGRESS,
                    CONFIGURATION,
                    SALVAGE,
                    BANK_UPDATE,
                    PAY_RUN_CLOSURE,
                    HOME_UPDATE,
                    MANIFEST_UPDATE,
                    VERSION_CHANGE,
                    KIND_NOT_SET -> 0;
        };
    }

    private int countChangedPayouts(BatchOutcome outcome) {
        StoredBatch batch = context.getState()
                .getOpenBatches()
                .getOrDefault(outcome.getBatchPosition(), StoredBatch.getDefaultInstance());
        return Math.max(
                batch.getBatch().getIdempotencyKeysCount(), outcome.getReceiptsCount() + outcome.getUnsentKeysCount());
    }

    /** Appends a payout or recovered-body record, and returns its position. */
    public long append(LogRecord.Builder record, ByteString body) {
        if (draining && openBodies.getBodiesCount() == 0) {
            // The earlier records may still commit.
            closeChunk();
        }
        openBodies.addBodies(body);
        openBytes += body.size();
        return append(record);
    }

    /** Puts the few records that {@code appendRecords} appends into one chunk, so that all or none commit. Returns the last position. */
    public long appendAtomically(Runnable appendRecords) {
        closeChunk();
        isAppendingAtomically = true;
        appendRecords.run();
        isAppendingAtomically = false;
        return endPosition;
    }

    /**
     * During a drain, no further body is committed, nor any record after one. The switchover's target could copy it without
     * the body, and would then have a ledger entry.
     */
    public void setDraining(boolean draining) {
        closeChunk();
        this.draining = draining;
        heldChunks.forEach(quorum::appendChunk);
        heldChunks.clear();
        flushNow();
    }

    /** Runs {@code callback} once {@code position} is committed and applied, at once if it already is. */
    public void awaitApplied(long position, Runnable callback) {
        if (position <= context.getState().getApplied().getPosition()) {
            callback.run();
        } else {
            positionWaiters.add(new Waiter(position, waiterCount++, callback));
        }
    }

    /** Runs {@code callback} once the epoch start is applied. */
    public void awaitEpochStart(Runnable callback) {
        awaitApplied(quorum.getEpochStartPosition(), callback);
    }

    /** Runs {@code callback} once everything appended so far is committed and applied. */
    public void awaitAllApplied(Runnable callback) {
        awaitApplied(endPosition, callback);
    }

    /**
     * Runs {@code callback} once two witnesses have confirmed the epoch in a round that begins after this call, and all
     * that is committed now is applied. The state then includes every commit, of any epoch, from before this call.
     */
    public void confirmEpoch(Runnable callback) {
        long committedPosition = context.getLog().getCommittedPosition();
        awaitedRound = quorum.getNextRound();
        roundWaiters.add(new Waiter(awaitedRound, waiterCount++, () -> awaitApplied(committedPosition, callback)));
        scheduleConfirmation();
    }

    @Override
    public void onApplied() {
        if (timedPosition != 0
                && timedPosition <= context.getState().getApplied().getPosition()) {
            commitTimes = commitTimes.addSample(context.environment().loop().nanoTime() - timedFlushNanos);
            timedPosition = 0;
        }
        runWaiters(positionWaiters, context.getState().getApplied().getPosition());
    }

    private void runWaiters(PriorityQueue<Waiter> waiters, long reached) {
        while (!scope.isClosed() && !waiters.isEmpty() && waiters.element().threshold() <= reached) {
            waiters.remove().callback().run();
        }
    }

    /** Rounds without records do not count toward the interval, so replays and probes delay no commit. */
    private void scheduleRecordFlush() {
        if (!recordFlushTimer.isScheduled()) {
            recordFlushTimer.schedule(Math.max(0, nextRecordFlushAtMs - context.getMonotonicMs()), this::flushRecords);
        }
    }

    private void flushRecords() {
        if (endPosition > flushedPosition) {
            flushNow();
        }
    }

    private void scheduleConfirmation() {
        if (!confirmationTimer.isScheduled()) {
            confirmationTimer.schedule(Math.max(0, lastFlushAtMs + getIntervalMs() - context.getMonotonicMs()), () -> {
                // A scheduled flush of records begins a round too.
                if (awaitedRound >= quorum.getNextRound() && endPosition == flushedPosition) {
                    flushNow();
                }
            });
        }
    }

    private long getIntervalMs() {
        return context.getSetting(Setting.GROUP_COMMIT_INTERVAL_MS);
    }

    /** Begins the commit of all appended records, without waiting for more to join them. */
    public void flushNow() {
        lastFlushAtMs = context.getMonotonicMs();
        if (endPosition > flushedPosition) {
            flushedPosition = endPosition;
            if (timedPosition == 0) {
                timedPosition = endPosition;
                timedFlushNanos = context.environment().loop().nanoTime();
            }
            nextRecordFlushAtMs = getIntervalMs()
                    + Math.clamp(
                            nextRecordFlushAtMs, lastFlushAtMs - MAX_SAVED_INTERVALS * getIntervalMs(), lastFlushAtMs);
        }
        closeChunk();
        quorum.replicate();
    }

    private void closeChunk() {
        int recordCount = openRecords.getRecordsCount();
        if (recordCount == 0 || isAppendingAtomically) {
            return;
        }
        LogChunk chunk = LogChunk.newBuilder()
                .setEpoch(epoch.number())
                .setEpochId(epoch.id())
                .setFirstPosition(endPosition - recordCount + 1)
                .setRecordCount(recordCount)
                // Stored times use 0 for "not yet".
                .setTimestampMs(Math.max(1, context.getWallClockMs()))
                .setEvidence(openRecords.build().toByteString())
                .setBodies(openBodies.build().toByteString())
                .build();
        if (draining && (!heldChunks.isEmpty() || !chunk.getBodies().isEmpty())) {
            heldChunks.add(chunk);
        } else {
            quorum.appendChunk(chunk);
        }
        openRecords.clear();
        openBodies.clear();
        openBytes = 0;
        openChangedPayoutCount = 0;
    }
}
