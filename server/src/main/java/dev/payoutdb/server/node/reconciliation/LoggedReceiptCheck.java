package dev.payoutdb.server.node.reconciliation;

import com.google.common.collect.EvictingQueue;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptCheckpoint;
import dev.payoutdb.core.proto.ReceiptLogCursor;
import dev.payoutdb.core.proto.ReceiptLogProgress;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.ReceiptScan;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.reconciliation.StoredReceipts.StoredReceipt;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.store.ChangeIndex;
import dev.payoutdb.server.protocol.ReceiptFingerprint;
import dev.payoutdb.server.protocol.ReceiptPages;
import dev.payoutdb.server.protocol.Scope;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Checks that each receipt of this shard's batches appears in the bank's log within the lag bound, and after the cursor that the
 * shard had before the batch. One that does not becomes a finding. Those that do prove that the log grows at its end, which
 * every read from a stored cursor relies on.
 *
 * <p>The ordinary scans show almost every receipt, so the check remembers the hashes of their keys, and reads the log itself only
 * for the rest. See journal/bank-log-checks.md.
 */
final class LoggedReceiptCheck {
    /** Bounds a generation to 32 MiB. A receipt beyond it costs one further read of the log. */
    private static final int MAX_GENERATION_KEY_COUNT = 3_000_000;

    /** A batch that stays open for this many scans is no longer checked, so that it cannot keep an old cursor in use. */
    private static final int MAX_BASE_AGE_IN_SCANS = 64;

    /** The shard's log had {@code cursor} at {@code position}. */
    private record Base(long position, ReceiptLogCursor cursor) {}

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final ReceiptReader reader;
    private final StoredReceipts storedReceipts;
    private final String provider;
    private final ShardState state;
    private final Queue<Base> recentBases = EvictingQueue.create(MAX_BASE_AGE_IN_SCANS);

    /** The checkpoints to come, by the monotonic time at which their position was applied. */
    private final NavigableMap<Long, ReceiptCheckpoint> candidatesByTimeMs = new TreeMap<>();

    private ReceiptCheckpoint checkpoint;

    /** The last {@link #checkpoint} that passed a change. Storing the others would keep an idle shard committing. */
    private ReceiptCheckpoint storedCheckpoint;

    private boolean isOrderProven;
    private LongSet olderLoggedKeys = new LongOpenHashSet();
    private LongSet newerLoggedKeys = new LongOpenHashSet();

    /** The payouts of {@link #olderLoggedKeys} had their receipts at this position. */
    private long generationEndPosition;

    /** The base stays until this position is checked, which has the last change of a receipt that no scan has shown. */
    private long baseRetainedUntilPosition;

    private boolean running;
    private boolean awaitsScanPermit;
    private long nextScanAtMs = Long.MIN_VALUE;

    LoggedReceiptCheck(
            ShardContext context,
            Scope scope,
            CommitLog commitLog,
            ReceiptReader reader,
            StoredReceipts storedReceipts,
            String provider) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.reader = reader;
        this.storedReceipts = storedReceipts;
        this.provider = provider;
        state = context.getState();
        ReceiptLogProgress progress = state.getUnexplainedReceipts().getProgress(provider);
        if (progress.hasCheckpoint()) {
            checkpoint = progress.getCheckpoint();
            recentBases.add(new Base(checkpoint.getBasePosition(), checkpoint.getBaseCursor()));
        } else {
            checkpoint = createCandidate();
        }
        storedCheckpoint = checkpoint;
        isOrderProven = progress.getIsOrderProven();
    }

    /** Returns whether a read from a stored cursor is known to show all later receipts. */
    boolean isOrderProven() {
        isOrderProven &= state.getUnexplainedReceipts().countUnacceptedMissing() == 0;
        return isOrderProven;
    }

    /** Returns a position before which every receipt is older than the lag bound. */
    long getCheckedPosition() {
        return checkpoint.getCheckedPosition();
    }

    void writeProgress(ReceiptLogProgress.Builder progress) {
        progress.setCheckpoint(storedCheckpoint).setIsOrderProven(isOrderProven());
    }

    void recordLoggedReceipts(List<Receipt> receipts) {
        receipts.forEach(receipt -> recordLoggedKey(hashKey(receipt.getIdempotencyKey())));
    }

    void recordLoggedKey(long keyHash) {
        if (newerLoggedKeys.size() < MAX_GENERATION_KEY_COUNT) {
            newerLoggedKeys.add(keyHash);
        }
    }

    /** Checks the receipts that a scan should have shown, which began at {@code startedAtMs} and has just reached the log's end. */
    void checkDueReceipts(long startedAtMs, long lagBoundMs) {
        long nowMs = context.getMonotonicMs();
        Map.Entry<Long, ReceiptCheckpoint> newest = candidatesByTimeMs.lastEntry();
        if (state.getApplied().getPosition() > (newest == null ? checkpoint : newest.getValue()).getCheckedPosition()) {
            candidatesByTimeMs.put(nowMs, createCandidate());
        }
        Map.Entry<Long, ReceiptCheckpoint> due =
                candidatesByTimeMs.floorEntry(startedAtMs - lagBoundMs - ReceiptPages.MAX_CACHED_AGE_MS);
        if (due != null && !running && (!awaitsScanPermit || nowMs >= nextScanAtMs)) {
            running = true;
            new Round(due.getKey(), due.getValue(), lagBoundMs).start();
        }
    }

    /** Its base precedes the open batches, whose receipts are still to come. */
    private ReceiptCheckpoint createCandidate() {
        long position = state.getApplied().getPosition();
        recentBases.add(new Base(
                position, state.getUnexplainedReceipts().getProgress(provider).getCursor()));
        long firstOpenPosition = state.getOpenBatches().isEmpty()
                ? Long.MAX_VALUE
                : state.getOpenBatches().firstKey();
        Base base = recentBases.element();
        for (Base later : recentBases) {
            base = later.position() < firstOpenPosition ? later : base;
        }
        return ReceiptCheckpoint.newBuilder()
                .setCheckedPosition(position)
                .setBasePosition(base.position())
                .setBaseCursor(base.cursor())
                .build();
    }

    private static long hashKey(String idempotencyKey) {
        return ReceiptFingerprint.hashText(idempotencyKey);
    }

    /** Checks the receipts from {@link #checkpoint} to {@link #target}. */
    private final class Round {
        private final long targetTimeMs;
        private final ReceiptCheckpoint target;
        private final long lagBoundMs;
        private final LongSet missingKeys = new LongOpenHashSet();

        /** A read from the log's start shows every receipt in any order, so it can prove none. */
        private boolean provesOrder = !isOrderProven()
                && !checkpoint.getBaseCursor().getProviderCursor().isEmpty();

        private boolean hasChanges;

        Round(long targetTimeMs, ReceiptCheckpoint target, long lagBoundMs) {
            this.targetTimeMs = targetTimeMs;
            this.target = target;
            this.lagBoundMs = lagBoundMs;
        }

        void start() {
            visitReceipts(
                    ChangeIndex.getEndIndex(checkpoint.getCheckedPosition()),
                    key -> {
                        hasChanges = true;
                        return provesOrder || !isLogged(hashKey(key));
                    },
                    receipt -> missingKeys.add(hashKey(receipt.idempotencyKey())),
                    this::scanIfNeeded);
        }

        private boolean isLogged(long keyHash) {
            return newerLoggedKeys.contains(keyHash) || olderLoggedKeys.contains(keyHash);
        }

        private void visitReceipts(
                long afterIndex, Predicate<String> isSelected, Consumer<StoredReceipt> visitor, Runnable onFinished) {
            long endIndex = ChangeIndex.getEndIndex(target.getCheckedPosition());
            storedReceipts.readSlice(afterIndex, endIndex, isSelected, (receipts, lastIndex) -> {
                receipts.stream()
                        .filter(receipt -> receipt.batchPosition() > checkpoint.getBasePosition())
                        .forEach(receipt -> receipt.laterChangePosition()
                                .ifPresentOrElse(
                                        position -> deferIfUnlogged(receipt.idempotencyKey(), position),
                                        () -> visitor.accept(receipt)));
                commitLog.awaitAllApplied(() -> lastIndex.ifPresentOrElse(
                        index -> scope.schedule(1, () -> visitReceipts(index, isSelected, visitor, onFinished)),
                        onFinished));
            });
        }

        private void deferIfUnlogged(String idempotencyKey, long changePosition) {
            if (!isLogged(hashKey(idempotencyKey))) {
                baseRetainedUntilPosition = Math.max(baseRetainedUntilPosition, changePosition);
            }
        }

        /** One scan in each lag bound limits the cost of a bank whose receipts often appear before visible ones. */
        private void scanIfNeeded() {
            awaitsScanPermit = !missingKeys.isEmpty() && context.getMonotonicMs() < nextScanAtMs;
            if (missingKeys.isEmpty()) {
                advanceCheckpoint();
            } else if (awaitsScanPermit) {
                running = false;
            } else {
                nextScanAtMs = context.getMonotonicMs() + lagBoundMs;
                scanFromBase();
            }
        }

        private void scanFromBase() {
            reader.scanProvider(
                    provider,
                    ReceiptRead.newBuilder()
                            .setScan(ReceiptScan.getDefaultInstance())
                            .setCursor(checkpoint.getBaseCursor().toByteString())
                            .build(),
                    receipts -> receipts.forEach(receipt -> missingKeys.remove(hashKey(receipt.getIdempotencyKey()))),
                    (page, continueScan) -> {
                        // In a descending log, new entries can push the expected ones behind an offset cursor.
                        provesOrder &= !page.getRestarted() && !page.getHasMovedEntries();
                        if (missingKeys.isEmpty()) {
                            isOrderProven |= provesOrder;
                            advanceCheckpoint();
                        } else {
                            continueScan.run();
                        }
                    },
                    isComplete -> {
                        if (isComplete) {
                            reportMissingReceipts();
                        } else {
                            running = false;
                        }
                    });
        }

        private void reportMissingReceipts() {
            isOrderProven = false;
            visitReceipts(
                    ChangeIndex.getEndIndex(checkpoint.getCheckedPosition()),
                    key -> missingKeys.contains(hashKey(key)),
                    storedReceipts::reportMissing,
                    this::pauseIfAcceptancesAreUnlisted);
        }

        /** A log that has none of the submitted payouts may list them only at settlement, so a restore would send them again. */
        private void pauseIfAcceptancesAreUnlisted() {
            Set<Boolean> areListed = new HashSet<>();
            visitReceipts(
                    ChangeIndex.getEndIndex(checkpoint.getCheckedPosition()),
                    _ -> true,
                    receipt -> {
                        if (state.getPayoutView(receipt.idempotencyKey()).getState() == PayoutState.SUBMITTED) {
                            areListed.add(!missingKeys.contains(hashKey(receipt.idempotencyKey())));
                        }
                    },
                    () -> {
                        if (areListed.equals(Set.of(false))
                                && !state.getHeader().getOutboxPaused()) {
                            commitLog.append(LogRecord.newBuilder()
                                    .setOperatorAction(OperatorAction.newBuilder()
                                            .setAttribution(
                                                    Attribution.newBuilder()
                                                            .setActor(context.getName())
                                                            .setReason(
                                                                    "The bank's log lacks the payouts that it has accepted, so a restored cluster would send them again."))
                                            .setSetOutboxPaused(true)));
                        }
                        advanceCheckpoint();
                    });
        }

        private void advanceCheckpoint() {
            running = false;
            checkpoint = target.getCheckedPosition() >= baseRetainedUntilPosition
                    ? target
                    : checkpoint.toBuilder()
                            .setCheckedPosition(target.getCheckedPosition())
                            .build();
            storedCheckpoint = hasChanges ? checkpoint : storedCheckpoint;
            candidatesByTimeMs.headMap(targetTimeMs, true).clear();
            if (target.getCheckedPosition() >= generationEndPosition) {
                olderLoggedKeys = newerLoggedKeys;
                newerLoggedKeys = new LongOpenHashSet();
                generationEndPosition = commitLog.getEndPosition();
            }
        }
    }
}
