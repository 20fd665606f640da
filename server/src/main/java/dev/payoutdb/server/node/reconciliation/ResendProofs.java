package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.UnexplainedReceipts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides when {@code provider_request_bound_ms} proves that an uncertain payout never arrived. After the bound, both a lookup and
 * the receipt log of the bank that got the request must lack its key. A receipt for any other key may be this payout's, under a
 * key that the bank has altered, and any shard may be the one that stores it.
 * A payout is resent at most once, which limits the damage of a proof that is wrong nevertheless.
 */
final class ResendProofs {
    /** What the other shards have confirmed about one provider's log. */
    private static final class PeerCoverage {
        long requiredUntilMs = Long.MIN_VALUE;
        long coveredUntilMs = Long.MIN_VALUE;
        long lastFindingAtMs = Long.MIN_VALUE;
        boolean isRequested;
    }

    private final ShardContext context;
    private final ReceiptNotices notices;
    private final CommitLog commitLog;
    private final BiPredicate<String, Long> isLogCovered;

    private final Map<String, PeerCoverage> peerCoverages = new HashMap<>();

    /** When this primary first saw each batch closed. No request of the batch began after that. */
    private final Map<Long, Long> batchClosedAtMs = new HashMap<>();

    /** {@code isLogCovered} tells whether the state has the receipts that a provider showed at a monotonic time. */
    ResendProofs(
            ShardContext context, CommitLog commitLog, ReceiptNotices notices, BiPredicate<String, Long> isLogCovered) {
        this.notices = notices;
        this.context = context;
        this.commitLog = commitLog;
        this.isLogCovered = isLogCovered;
    }

    /** Returns those of {@code payouts} whose proof a lookup that starts now can complete, and asks the other shards about the rest. */
    List<StoredPayout> selectCandidates(String provider, List<StoredPayout> payouts) {
        List<StoredPayout> pastBound =
                payouts.stream().filter(payout -> isPastBound(provider, payout)).toList();
        PeerCoverage peers = peerCoverages.computeIfAbsent(provider, _ -> new PeerCoverage());
        Predicate<StoredPayout> isConfirmed = payout ->
                peers.coveredUntilMs >= getVisibleAtMs(payout) && payout.getCreatedAtMs() > peers.lastFindingAtMs;
        peers.requiredUntilMs =
                pastBound.stream().mapToLong(this::getVisibleAtMs).reduce(peers.requiredUntilMs, Math::max);
        if (!peers.isRequested && !pastBound.stream().allMatch(isConfirmed)) {
            peers.isRequested = true;
            long untilMs = peers.requiredUntilMs;
            notices.awaitCoverage(provider, untilMs, () -> false, lastFindingAtMs -> {
                peers.isRequested = false;
                peers.coveredUntilMs = untilMs;
                peers.lastFindingAtMs = lastFindingAtMs;
            });
        }
        return pastBound.stream().filter(isConfirmed).toList();
    }

    private boolean isPastBound(String provider, StoredPayout payout) {
        long boundMs = context.getSetting(Setting.PROVIDER_REQUEST_BOUND_MS);
        // An open batch has no bound, because its gateway may be paused just before the write.
        if (boundMs == 0
                || payout.getResentAfterBound()
                || payout.getState() != PayoutState.UNCERTAIN
                || payout.getBatchPosition() == 0
                || context.getState().getOpenBatches().containsKey(payout.getBatchPosition())) {
            return false;
        }
        // Such a batch names no provider, and provider.url may have changed with the upgrade.
        if (context.getState().getLedgers().isOfFormatVersion1(payout.getBatchPosition())) {
            return false;
        }
        return isLogCovered.test(provider, getVisibleAtMs(payout));
    }

    /** Returns the monotonic time from which the bank shows the receipt of {@code payout}, whose batch is closed, if it has one. */
    private long getVisibleAtMs(StoredPayout payout) {
        long closedAtMs = batchClosedAtMs.computeIfAbsent(payout.getBatchPosition(), _ -> context.getMonotonicMs());
        return closedAtMs + context.getSetting(Setting.PROVIDER_REQUEST_BOUND_MS) + 1;
    }

    /** {@code receipts} is the whole answer to a lookup of {@code requestedKeys}, which include those of {@code candidates}. */
    void appendProofs(List<StoredPayout> candidates, List<String> requestedKeys, List<Receipt> receipts) {
        if (candidates.isEmpty()) {
            return;
        }
        Set<String> receivedKeys =
                receipts.stream().map(Receipt::getIdempotencyKey).collect(Collectors.toSet());
        UnexplainedReceipts unexplained = context.getState().getUnexplainedReceipts();
        if (!Set.copyOf(requestedKeys).containsAll(receivedKeys) || unexplained.countUnaccepted() > 0) {
            return;
        }
        long lastFindingAtMs = unexplained.findLastAlarmTimeMs().orElse(Long.MIN_VALUE);
        Map<Long, BatchOutcome.Builder> proofs = new TreeMap<>();
        for (StoredPayout payout : candidates) {
            String key = payout.getEvidence().getIdempotencyKey();
            if (!receivedKeys.contains(key) && payout.getCreatedAtMs() > lastFindingAtMs) {
                proofs.computeIfAbsent(
                                payout.getBatchPosition(),
                                position -> BatchOutcome.newBuilder()
                                        .setBatchPosition(position)
                                        .setDisposition(BatchOutcome.Disposition.PROVEN_UNSENT))
                        .addUnsentKeys(key);
            }
        }
        proofs.values().forEach(proof -> commitLog.append(LogRecord.newBuilder().setOutcome(proof)));
    }
}
