package dev.payoutdb.server.node.reconciliation;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.payoutdb.core.proto.KeyList;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptLogProgress;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.reconciliation.StoredReceipts.StoredReceipt;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.KnownReturn;
import dev.payoutdb.server.node.state.store.ChangeIndex;
import dev.payoutdb.server.node.state.store.CreationTimeIndex;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Looks up the receipts of the return period again and again, 1,000 at a time, because a bank may change or delete an entry
 * instead of appending a return. A changed one is verified like a new one, and a deleted one becomes a finding. A return that
 * the lookup lacks goes to the {@link FailureCheck}. See
 * journal/bank-log-checks.md.
 */
final class ReceiptRereader {
    /** A pass takes this long, unless the two limits of the pause decide. */
    private static final long PASS_DURATION_MS = 86_400_000;

    /** The shortest time between two lookups of the whole cluster. */
    private static final long MIN_CLUSTER_PAUSE_MS = 500;

    /** A shard pauses for at most this many intervals of the log's reading, or for the lag bound if that is longer. */
    private static final int MAX_PAUSE_INTERVAL_COUNT = 5;

    /** A new primary repeats at most this much of a pass. */
    private static final long MAX_UNSAVED_MS = 600_000;

    private final ShardContext context;
    private final ReceiptReader reader;
    private final ReceiptVerifier verifier;
    private final FailureCheck failureCheck;
    private final StoredReceipts storedReceipts;
    private final String provider;
    private final ShardState state;

    /** The change index that the current pass has reached, or 0 before a pass. */
    private long rereadIndex;

    private OptionalLong lastLookupAtMs = OptionalLong.empty();

    /** The last lookup's part of a pass. */
    private double lastSliceFraction = 1;

    /** The keys that the last lookup lacked. The next one repeats it, because a single answer may be from another server. */
    private Set<String> suspectedKeys = Set.of();

    private long savedAtMs;
    private boolean running;

    ReceiptRereader(
            ShardContext context,
            ReceiptReader reader,
            ReceiptVerifier verifier,
            FailureCheck failureCheck,
            StoredReceipts storedReceipts,
            String provider) {
        this.context = context;
        this.reader = reader;
        this.verifier = verifier;
        this.failureCheck = failureCheck;
        this.storedReceipts = storedReceipts;
        this.provider = provider;
        state = context.getState();
        savedAtMs = context.getMonotonicMs();
        rereadIndex = state.getUnexplainedReceipts().getProgress(provider).getRereadIndex();
    }

    /** Adds the index to {@code progress} if {@code isCommitDue}, or after {@link #MAX_UNSAVED_MS}, so that an idle shard rarely commits. */
    void writeProgress(ReceiptLogProgress.Builder progress, boolean isCommitDue) {
        long nowMs = context.getMonotonicMs();
        if (isCommitDue || nowMs - savedAtMs >= MAX_UNSAVED_MS) {
            savedAtMs = nowMs;
            progress.setRereadIndex(rereadIndex);
        }
    }

    /** Rereads the next receipts through {@code endPosition}, which are older than {@code lagBoundMs}, unless it is too early. */
    void rereadIfDue(long endPosition, long lagBoundMs) {
        long nowMs = context.getMonotonicMs();
        long periodMs = context.getSetting(Setting.RETURN_PERIOD_MS);
        if (lastLookupAtMs.isEmpty()) {
            lastLookupAtMs = OptionalLong.of(nowMs);
        }
        if (running || periodMs == 0 || nowMs < lastLookupAtMs.getAsLong() + computePauseMs(lagBoundMs)) {
            return;
        }
        running = true;
        long sinceMs = context.getWallClockMs() - periodMs;
        long startIndex = ChangeIndex.getEndIndex(findPositionBefore(sinceMs));
        long endIndex = ChangeIndex.getEndIndex(endPosition);
        long afterIndex = Math.max(startIndex, rereadIndex);
        storedReceipts.readSlice(afterIndex, endIndex, _ -> true, (receipts, lastIndex) -> {
            List<StoredReceipt> recent = receipts.stream()
                    .filter(receipt -> receipt.isCurrent() && receipt.updatedAtMs() >= sinceMs)
                    .toList();
            if (!recent.isEmpty() || lastIndex.isEmpty()) {
                lastLookupAtMs = OptionalLong.of(nowMs);
                lastSliceFraction = endIndex <= startIndex
                        ? 1
                        : (double) (lastIndex.orElse(endIndex) - afterIndex) / (double) (endIndex - startIndex);
            }
            lookUpReceipts(recent, lastIndex.orElse(0));
        });
    }

    private long computePauseMs(long lagBoundMs) {
        long maxPauseMs =
                Math.max(lagBoundMs, MAX_PAUSE_INTERVAL_COUNT * context.getSetting(Setting.RECEIPT_LOG_INTERVAL_MS));
        return Math.max(MIN_CLUSTER_PAUSE_MS * context.getTopology().getShardCount(), Math.min(maxPauseMs, (long)
                (lastSliceFraction * PASS_DURATION_MS)));
    }

    /** Returns a position that precedes every change since {@code timeMs}. */
    private long findPositionBefore(long timeMs) {
        return state.getHistoryIndexes()
                .getCreationTimes()
                .narrowRange(new CreationTimeIndex.PositionRange(0, Long.MAX_VALUE), Long.MIN_VALUE, timeMs)
                .map(range -> Math.max(0, range.throughPosition() - CreationTimeIndex.BLOCK_POSITION_COUNT))
                .orElse(0L);
    }

    private void lookUpReceipts(List<StoredReceipt> expectedReceipts, long nextIndex) {
        if (expectedReceipts.isEmpty()) {
            rereadIndex = nextIndex;
            running = false;
            return;
        }
        KeyList.Builder keys = KeyList.newBuilder().setMergeable(true);
        expectedReceipts.stream().map(StoredReceipt::idempotencyKey).distinct().forEach(keys::addIdempotencyKeys);
        Set<String> missingKeys = new HashSet<>(keys.getIdempotencyKeysList());
        SetMultimap<String, KnownReturn> unlistedReturns = LinkedHashMultimap.create();
        expectedReceipts.forEach(receipt -> unlistedReturns.putAll(receipt.idempotencyKey(), receipt.returns()));
        reader.readProvider(
                provider,
                ReceiptRead.newBuilder().setLookup(keys).setIncludeBodies(true).build(),
                receipts -> {
                    for (Receipt receipt : receipts) {
                        String key = receipt.getIdempotencyKey();
                        missingKeys.remove(key);
                        unlistedReturns.get(key).removeIf(known -> known.matchesEntry(receipt));
                    }
                    verifier.verifyLogPage(receipts);
                },
                isComplete -> {
                    running = isComplete && !unlistedReturns.isEmpty();
                    if (running) {
                        failureCheck.checkFailures(List.copyOf(unlistedReturns.keySet()), _ -> running = false);
                    }
                    if (isComplete) {
                        completeLookup(
                                expectedReceipts.stream()
                                        .filter(receipt -> receipt.batchPosition() != 0
                                                && missingKeys.remove(receipt.idempotencyKey()))
                                        .toList(),
                                nextIndex);
                    }
                });
    }

    private void completeLookup(List<StoredReceipt> missingReceipts, long nextIndex) {
        missingReceipts.stream()
                .filter(receipt -> suspectedKeys.contains(receipt.idempotencyKey()))
                .forEach(storedReceipts::reportMissing);
        suspectedKeys = suspectedKeys.isEmpty()
                ? missingReceipts.stream().map(StoredReceipt::idempotencyKey).collect(Collectors.toSet())
                : Set.of();
        rereadIndex = suspectedKeys.isEmpty() ? nextIndex : rereadIndex;
    }
}
