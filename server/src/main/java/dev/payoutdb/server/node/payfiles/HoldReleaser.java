package dev.payoutdb.server.node.payfiles;

import com.google.common.collect.Lists;
import dev.payoutdb.core.proto.HoldPart;
import dev.payoutdb.core.proto.HoldQuery;
import dev.payoutdb.core.proto.HoldRelease;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.runtime.CoalescingTimer;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Moves the payouts of released holds to the outbox. It takes the holds in turn, so a large one delays the others by one page. */
final class HoldReleaser {
    static final long RETRY_MS = 20;

    private static final int KEYS_PER_RECORD = 1_000;

    /** Each commit of an urgent run waits for these records. Two keep the log busy. See journal/fair-outbox.md. */
    private static final int MAX_UNAPPLIED_RECORDS = 2;

    private static final int BUSY_SWEEP_COUNT = 4_000;

    /** The release of this shard's part of one hold. */
    private static final class Sweep {
        final HoldQuery.Question hold;
        final Set<String> amendedKeys;
        /** The run's payouts up to here are in appended records. */
        long position;

        Sweep(HoldQuery.Question hold, List<String> amendedKeys) {
            this.hold = hold;
            this.amendedKeys = Set.copyOf(amendedKeys);
        }
    }

    private final CommitLog commitLog;
    private final ShardState state;
    private final BooleanSupplier isDraining;
    private final Deque<Sweep> queue = new ArrayDeque<>();
    private final Set<Long> queuedIds = new HashSet<>();
    private final CoalescingTimer timer;
    private int unappliedRecordCount;

    HoldReleaser(ShardContext context, Scope scope, CommitLog commitLog, BooleanSupplier isDraining) {
        this.commitLog = commitLog;
        this.isDraining = isDraining;
        state = context.getState();
        timer = new CoalescingTimer(scope::schedule);
    }

    boolean isBusy() {
        return queue.size() >= BUSY_SWEEP_COUNT;
    }

    void releaseHold(HoldQuery.Question hold, List<String> amendedKeys, boolean isUrgent) {
        if (queuedIds.add(hold.getHoldId())) {
            if (isUrgent) {
                queue.addFirst(new Sweep(hold, amendedKeys));
            } else {
                queue.addLast(new Sweep(hold, amendedKeys));
            }
            timer.schedule(0, this::appendRecord);
        }
    }

    private void appendRecord() {
        if (queue.isEmpty() || unappliedRecordCount >= MAX_UNAPPLIED_RECORDS) {
            return;
        }
        // An open ledger could block the cancellation of an amended payout by the time the record is applied.
        if (isDraining.getAsBoolean()
                || commitLog.isOverloaded()
                || !commitLog.acceptsBatches()
                || !state.getLedgers().areAllSignedOff()) {
            timer.schedule(RETRY_MS, this::appendRecord);
            return;
        }
        HoldRelease.Builder record = HoldRelease.newBuilder();
        for (int keyCount = 0; keyCount < KEYS_PER_RECORD && !queue.isEmpty(); ) {
            keyCount += Math.max(1, addPage(queue.removeFirst(), KEYS_PER_RECORD - keyCount, record));
        }
        if (record.getPartsCount() > 0) {
            unappliedRecordCount++;
            commitLog.awaitApplied(commitLog.append(LogRecord.newBuilder().setHoldRelease(record)), () -> {
                unappliedRecordCount--;
                timer.schedule(0, this::appendRecord);
            });
        }
        timer.schedule(0, this::appendRecord);
    }

    /** Returns the number of keys added. A payout that is applied after the sweep's end makes its shard ask about the hold again. */
    private int addPage(Sweep sweep, int limit, HoldRelease.Builder record) {
        String payRunId = sweep.hold.getPayRunId();
        HoldPart part = state.getPayRuns().getHoldPart(payRunId, sweep.hold.getHoldId());
        List<IndexEntry> entries = part.getHeldCount() == 0
                ? List.of()
                : state.getPayRuns()
                        .scanPayouts(payRunId, Math.max(sweep.position, part.getReleasedThroughPosition()), limit);
        if (entries.size() < limit) {
            queuedIds.remove(part.getHoldId());
        } else {
            queue.addLast(sweep);
        }
        if (!entries.isEmpty()) {
            sweep.position = entries.getLast().position();
            List<String> keys = Lists.transform(entries, IndexEntry::idempotencyKey);
            record.addParts(HoldRelease.Part.newBuilder()
                    .setHoldId(part.getHoldId())
                    .setPayRunId(payRunId)
                    .setThroughPosition(sweep.position)
                    .addAllIdempotencyKeys(keys)
                    .addAllAmendedKeys(
                            keys.stream().filter(sweep.amendedKeys::contains).toList()));
        }
        return entries.size();
    }
}
