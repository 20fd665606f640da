package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.KeyList;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.payout.ReceiptConflicts;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Looks up, in bulk, the payouts that a receipt could still settle or reconstruct. It repeats that, less and less
 * often, for as long as there are any. An empty lookup proves nothing, except as {@link ResendProofs} decides.
 */
final class ReceiptLookups {
    private static final int KEYS_PER_LOOKUP = 1_000;
    private static final long CHECK_INTERVAL_MS = 250;
    private static final long MIN_PASS_INTERVAL_MS = 500;
    private static final long MAX_PASS_INTERVAL_MS = 8_000;
    private static final long RESOLVED_PASS_INTERVAL_MS = 3_600_000;

    /** While a scan that sending waits for is throttled, a shard makes one lookup in this time. */
    private static final long THROTTLED_LOOKUP_INTERVAL_MS = 60_000;

    private final ShardContext context;
    private final Scope scope;
    private final ResendProofs resendProofs;
    private final ReceiptReader reader;
    private final ReceiptVerifier verifier;
    private final BooleanSupplier mayReconstruct;
    private final ShardState state;

    private long passIntervalMs = MIN_PASS_INTERVAL_MS;
    private long lastPassAtMs = ShardContext.NEVER_MS;
    private long lastResolvedPassAtMs = ShardContext.NEVER_MS;
    private long lastLookupAtMs = ShardContext.NEVER_MS;
    private long lastUncertainCount;
    private boolean backgroundPassRunning;
    private boolean hasCompletedPass;

    /** Creates the lookups. {@code mayReconstruct} is false while an original record may still be found. */
    ReceiptLookups(
            ShardContext context,
            Scope scope,
            ResendProofs resendProofs,
            ReceiptReader reader,
            ReceiptVerifier verifier,
            BooleanSupplier mayReconstruct) {
        this.context = context;
        this.scope = scope;
        this.resendProofs = resendProofs;
        this.reader = reader;
        this.verifier = verifier;
        this.mayReconstruct = mayReconstruct;
        state = context.getState();
    }

    void start() {
        scope.repeat(CHECK_INTERVAL_MS, this::runPassIfDue);
    }

    /** Returns whether the provider has answered for every unresolved payout at least once. */
    boolean hasCompletedPass() {
        return hasCompletedPass;
    }

    private void runPassIfDue() {
        long uncertainCount = state.getHeader().getUncertainCount();
        passIntervalMs = uncertainCount > lastUncertainCount ? MIN_PASS_INTERVAL_MS : passIntervalMs;
        lastUncertainCount = uncertainCount;
        if (!backgroundPassRunning
                && mayReconstruct.getAsBoolean()
                && context.getMonotonicMs() - lastPassAtMs >= passIntervalMs) {
            backgroundPassRunning = true;
            // The provider's log also shows a late receipt, so resolved payouts are looked up rarely.
            boolean includesResolved = context.getMonotonicMs() - lastResolvedPassAtMs >= RESOLVED_PASS_INTERVAL_MS;
            lastResolvedPassAtMs = includesResolved ? context.getMonotonicMs() : lastResolvedPassAtMs;
            runPass(payout -> includesResolved || !payout.hasResolvedBy(), _ -> {
                backgroundPassRunning = false;
                lastPassAtMs = context.getMonotonicMs();
                passIntervalMs = Math.min(2 * passIntervalMs, MAX_PASS_INTERVAL_MS);
            });
        }
    }

    /**
     * Looks up the payouts that have changed after {@code replayPosition}, and those that lack their body. {@code onFinished}
     * learns whether the provider answered for all. Older uncertain payouts must not delay a promotion.
     */
    void runLedgerPass(long replayPosition, Consumer<Boolean> onFinished) {
        runPass(payout -> payout.getVersion() > replayPosition, onFinished);
    }

    private void runPass(Predicate<StoredPayout> isSelected, Consumer<Boolean> onFinished) {
        Deque<LongFunction<List<IndexEntry>>> indexes = new ArrayDeque<>();
        indexes.add(afterPosition -> state.scanAwaitingReceipt(afterPosition, KEYS_PER_LOOKUP));
        for (Ledger ledger : state.getLedgers().getAll()) {
            if (ledger.countUnresolvedSettled() > 0) {
                indexes.add(afterPosition -> state.scanPositions(
                        Math.max(afterPosition, ledger.getStart().getReplayPosition()),
                        ledger.getEndPosition(),
                        KEYS_PER_LOOKUP));
            }
        }
        continuePass(indexes, isSelected, 0, new HashSet<>(), onFinished);
    }

    private void continuePass(
            Deque<LongFunction<List<IndexEntry>>> indexes,
            Predicate<StoredPayout> isSelected,
            long afterPosition,
            Set<String> failedProviders,
            Consumer<Boolean> onFinished) {
        if (indexes.isEmpty()) {
            hasCompletedPass |= failedProviders.isEmpty();
            onFinished.accept(failedProviders.isEmpty());
            return;
        }
        if (yieldsToScan()) {
            scope.schedule(
                    CHECK_INTERVAL_MS,
                    () -> continuePass(indexes, isSelected, afterPosition, failedProviders, onFinished));
            return;
        }
        List<IndexEntry> entries = indexes.getFirst().apply(afterPosition);
        if (entries.isEmpty()) {
            indexes.removeFirst();
            continuePass(indexes, isSelected, 0, failedProviders, onFinished);
            return;
        }
        Runnable next =
                () -> continuePass(indexes, isSelected, entries.getLast().position(), failedProviders, onFinished);
        List<StoredPayout> payouts = entries.stream()
                .map(entry -> state.getPayout(entry.idempotencyKey()))
                .filter(payout -> needsReceipt(state, payout))
                .filter(payout -> payout.getGapStatus() == GapStatus.UNRESOLVED || isSelected.test(payout))
                .filter(payout -> !failedProviders.containsAll(listProviders(payout)))
                .toList();
        if (payouts.isEmpty()) {
            scope.schedule(0, next);
        } else {
            // A retired provider that does not answer must not hold up the payouts of the one in effect.
            lookUpByProvider(groupByProvider(payouts, failedProviders), failedProviders, () -> {
                if (failedProviders.contains(state.getConfiguration().getProvider())) {
                    onFinished.accept(false);
                } else {
                    next.run();
                }
            });
        }
    }

    /** Sending also waits for a ledger's lookups. */
    private boolean yieldsToScan() {
        return reader.isScanThrottled()
                && state.getLedgers().areAllSignedOff()
                && context.getMonotonicMs() - lastLookupAtMs < THROTTLED_LOOKUP_INTERVAL_MS;
    }

    private SequencedMap<String, List<StoredPayout>> groupByProvider(
            List<StoredPayout> payouts, Set<String> failedProviders) {
        SequencedMap<String, List<StoredPayout>> payoutsByProvider = new LinkedHashMap<>();
        for (StoredPayout payout : payouts) {
            for (String provider : listProviders(payout)) {
                payoutsByProvider
                        .computeIfAbsent(provider, _ -> new ArrayList<>())
                        .add(payout);
            }
        }
        payoutsByProvider.keySet().removeAll(failedProviders);
        return payoutsByProvider;
    }

    /** Asks about each payout the provider that got its batch, because another one's empty answer proves nothing. */
    private void lookUpByProvider(
            SequencedMap<String, List<StoredPayout>> payoutsByProvider,
            Set<String> failedProviders,
            Runnable onFinished) {
        Map.Entry<String, List<StoredPayout>> group = payoutsByProvider.pollFirstEntry();
        if (group == null) {
            onFinished.run();
            return;
        }
        lookUp(group.getKey(), group.getValue(), isComplete -> {
            if (!isComplete) {
                failedProviders.add(group.getKey());
            }
            lookUpByProvider(payoutsByProvider, failedProviders, onFinished);
        });
    }

    /** A batch that was lost in an unknown range may have gone to any bank since the commit of {@code payout}. */
    private List<String> listProviders(StoredPayout payout) {
        return payout.getBatchPosition() == 0 && ReceiptConflicts.hasDecidableConflict(payout)
                ? state.getConfiguration().listBanksSince(payout.getCommitPosition())
                : List.of(getProvider(state, payout));
    }

    /** Returns the provider that may have a receipt for {@code payout}. */
    static String getProvider(ShardState state, StoredPayoutOrBuilder payout) {
        return state.getConfiguration().getProviderAt(Math.max(payout.getBatchPosition(), payout.getCommitPosition()));
    }

    /** Format version 1 withheld a payout whose receipt did not match, and did not store that receipt. */
    static boolean needsReceipt(ShardState state, StoredPayout payout) {
        return payout.getReceiptId().isEmpty()
                ? payout.getBatchPosition() != 0
                        || ReceiptConflicts.hasDecidableConflict(payout)
                        || (payout.getState() == PayoutState.UNCERTAIN
                                && payout.getConflictingReceiptsCount() == 0
                                && state.getLedgers().isOfFormatVersion1(payout))
                : payout.getGapStatus() == GapStatus.UNRESOLVED;
    }

    private void lookUp(String provider, List<StoredPayout> payouts, Consumer<Boolean> onFinished) {
        lastLookupAtMs = context.getMonotonicMs();
        KeyList.Builder keys = KeyList.newBuilder();
        payouts.forEach(payout -> keys.addIdempotencyKeys(payout.getEvidence().getIdempotencyKey()));
        List<StoredPayout> pastBound = resendProofs.selectCandidates(provider, payouts);
        ReceiptRead read =
                ReceiptRead.newBuilder().setLookup(keys).setIncludeBodies(true).build();
        reader.readProvider(
                provider,
                read,
                receipts -> {
                    // A payout whose receipt is invalid stays uncertain, and the next pass asks again.
                    verifier.attachInvalidReceipts(receipts);
                    verifier.verify(
                            receipts.stream()
                                    .filter(receipt ->
                                            receipt.getInvalidReason().isEmpty())
                                    .toList(),
                            ReceiptVerifier.PROVIDER_SOURCE);
                    resendProofs.appendProofs(pastBound, keys.getIdempotencyKeysList(), receipts);
                },
                onFinished);
    }
}
