package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.KeyList;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.SettlementWait;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ReadAhead;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Passes over the submitted payouts. It looks up those whose result the bank's log will not show, and commits that a result is
 * overdue. An append-only log needs a pass only when a payout may have become overdue. See journal/later-settlement.md.
 */
final class SettlementMonitor {
    private static final int KEYS_PER_LOOKUP = 1_000;

    /** The shortest time between two slices of the whole cluster. */
    private static final long MIN_CLUSTER_PAUSE_MS = 100;

    /** Passes that only search for overdue payouts begin at most this often in one {@code settlement_timeout_ms}. */
    private static final int MAX_PASSES_PER_TIMEOUT = 100;

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final ReceiptReader reader;
    private final ReceiptVerifier verifier;
    private final Predicate<String> hasChangingEntries;
    private final ShardState state;

    /** The wall-clock time of the oldest change among the submitted payouts that are not overdue, or an earlier one. */
    private long oldestChangeAtMs;

    /** As {@link #oldestChangeAtMs}, for their versions. */
    private long oldestVersion;

    /** The applied positions by monotonic time, which show a payout's age even if the wall clock is behind. */
    private final NavigableMap<Long, Long> positionsByTimeMs = new TreeMap<>();

    private long lastPassAtMs = ShardContext.NEVER_MS;

    /** {@code hasChangingEntries} tells whether a provider changes its entries in place. */
    SettlementMonitor(
            ShardContext context,
            Scope scope,
            CommitLog commitLog,
            ReceiptReader reader,
            ReceiptVerifier verifier,
            Predicate<String> hasChangingEntries) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.reader = reader;
        this.verifier = verifier;
        this.hasChangingEntries = hasChangingEntries;
        state = context.getState();
    }

    void start() {
        scope.schedule(context.getSetting(Setting.RECEIPT_LOG_INTERVAL_MS), this::startPassIfDue);
    }

    private void startPassIfDue() {
        long timeoutMs = context.getSetting(Setting.SETTLEMENT_TIMEOUT_MS);
        samplePosition(timeoutMs);
        boolean mayHaveOverdue = (state.getHeader().getOverdueCount() > 0
                        || oldestVersion <= getLatePosition()
                        || context.getWallClockMs() - oldestChangeAtMs >= timeoutMs)
                && context.getMonotonicMs() - lastPassAtMs >= timeoutMs / MAX_PASSES_PER_TIMEOUT;
        boolean isDue = mayHaveOverdue
                || state.getConfiguration().listBanksSince(Long.MAX_VALUE).stream()
                        .anyMatch(hasChangingEntries);
        // Reading a damaged row would stop this primary before it has switched over.
        if (isDue
                && state.getLedgers().areAllReconciled()
                && state.permits(ShardOperation.TRUST_ROWS)
                && context.stateMachine().findDamage().isEmpty()) {
            lastPassAtMs = context.getMonotonicMs();
            oldestChangeAtMs = context.getWallClockMs();
            oldestVersion = state.getApplied().getPosition() + 1;
            continuePass(0);
        } else {
            start();
        }
    }

    private void samplePosition(long timeoutMs) {
        long nowMs = context.getMonotonicMs();
        if (positionsByTimeMs.isEmpty() || nowMs - positionsByTimeMs.lastKey() >= timeoutMs / MAX_PASSES_PER_TIMEOUT) {
            positionsByTimeMs.put(nowMs, state.getApplied().getPosition());
        }
        Long newestExpiredMs = positionsByTimeMs.floorKey(nowMs - timeoutMs);
        if (newestExpiredMs != null) {
            positionsByTimeMs.headMap(newestExpiredMs).clear();
        }
    }

    /** Returns a position that this primary had applied {@code settlement_timeout_ms} ago, or -1. */
    private long getLatePosition() {
        Map.Entry<Long, Long> sample = positionsByTimeMs.floorEntry(
                context.getMonotonicMs() - context.getSetting(Setting.SETTLEMENT_TIMEOUT_MS));
        return sample == null ? -1 : sample.getValue();
    }

    private void continuePass(long afterPosition) {
        List<IndexEntry> entries = state.scanSubmitted(afterPosition, KEYS_PER_LOOKUP);
        if (entries.isEmpty()) {
            start();
            return;
        }
        List<String> keys = entries.stream().map(IndexEntry::idempotencyKey).toList();
        Runnable continueLater = () -> scope.schedule(
                MIN_CLUSTER_PAUSE_MS * context.getTopology().getShardCount(),
                () -> continuePass(entries.getLast().position()));
        ReadAhead.runWithPayouts(
                context.environment().loop(),
                state,
                keys,
                scope.guard(() -> lookUpPayouts(
                        selectLookups(keys),
                        () -> commitLog.awaitAllApplied(() -> {
                            markOverdue(keys);
                            continueLater.run();
                        }))));
    }

    private NavigableMap<String, KeyList.Builder> selectLookups(List<String> keys) {
        NavigableMap<String, KeyList.Builder> keysByProvider = new TreeMap<>();
        for (String key : keys) {
            StoredPayoutOrBuilder payout = state.getPayoutView(key);
            // A payout without a batch may have been accepted by any bank.
            List<String> providers = payout.getBatchPosition() == 0
                    ? state.getConfiguration().listBanksSince(Long.MAX_VALUE)
                    : List.of(ReceiptLookups.getProvider(state, payout));
            boolean isDue = payout.getSettlementWait() == SettlementWait.OVERDUE || isLate(payout);
            providers.stream()
                    .filter(provider -> isDue || hasChangingEntries.test(provider))
                    .forEach(provider -> keysByProvider
                            .computeIfAbsent(provider, _ -> KeyList.newBuilder().setMergeable(true))
                            .addIdempotencyKeys(key));
        }
        return keysByProvider;
    }

    /** A bank that does not answer delays no alarm, so a failed lookup counts as one without a result. */
    private void lookUpPayouts(NavigableMap<String, KeyList.Builder> keysByProvider, Runnable onFinished) {
        Map.Entry<String, KeyList.Builder> lookup = keysByProvider.pollFirstEntry();
        if (lookup == null) {
            onFinished.run();
            return;
        }
        reader.readProvider(
                lookup.getKey(),
                ReceiptRead.newBuilder()
                        .setLookup(lookup.getValue())
                        .setIncludeBodies(true)
                        .build(),
                verifier::verifyLogPage,
                _ -> lookUpPayouts(keysByProvider, onFinished));
    }

    private boolean isLate(StoredPayoutOrBuilder payout) {
        return context.getWallClockMs() - getSubmittedAtMs(payout) >= context.getSetting(Setting.SETTLEMENT_TIMEOUT_MS)
                || payout.getVersion() <= getLatePosition();
    }

    private static long getSubmittedAtMs(StoredPayoutOrBuilder payout) {
        return payout.getSubmittedAtMs() == 0 ? payout.getUpdatedAtMs() : payout.getSubmittedAtMs();
    }

    private void markOverdue(List<String> keys) {
        BatchOutcome.Builder outcome = BatchOutcome.newBuilder();
        for (String key : keys) {
            StoredPayoutOrBuilder payout = state.getPayoutView(key);
            if (payout.getState() != PayoutState.SUBMITTED || payout.getSettlementWait() == SettlementWait.OVERDUE) {
                continue;
            }
            if (isLate(payout)) {
                outcome.addOverdueKeys(key);
            } else {
                oldestChangeAtMs = Math.min(oldestChangeAtMs, getSubmittedAtMs(payout));
                oldestVersion = Math.min(oldestVersion, payout.getVersion());
            }
        }
        if (outcome.getOverdueKeysCount() > 0) {
            commitLog.append(LogRecord.newBuilder().setOutcome(outcome));
        }
    }
}
