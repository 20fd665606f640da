package dev.payoutdb.simulation.audit;

import static dev.payoutdb.simulation.runtime.Violation.verify;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.history.CommittedRecord;
import dev.payoutdb.simulation.history.ShardHistory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Verifies that the store of every running node holds the whole committed log, and the state that the primary lists. */
final class ReplicaAudit {
    private ReplicaAudit() {}

    static void verifyReplicas(SimulatedCluster cluster, int shard, ShardListing listing) {
        ShardHistory history = cluster.getMonitor().getHistory(shard);
        Set<String> owedKeys = PayRunAudit.computeOwedKeys(listing.payouts(), history);
        for (Machine node : cluster.getNodes(shard)) {
            if (node.isRunning()) {
                ShardState state = new ShardState(
                        node.getStore().copyVisible(),
                        ClusterConfig.CLUSTER_ID,
                        shard,
                        node.getClusterVersion().getSupported().newest());
                verify(
                        state.getApplied().getPosition() == history.getCommittedPosition()
                                && history.isCommitted(state.getApplied())
                                && state.permits(ShardOperation.READ_ROWS),
                        "replica-behind",
                        "%s has stored applied=%s, and the log ends at position=%s",
                        node.getName(),
                        state.getApplied(),
                        history.getCommittedPosition());
                verifyRows(node.getName(), state, history, listing);
                verifyIndexes(node.getName(), state, listing);
                PayRunAudit.verifyAggregates(state, listing.payouts(), owedKeys);
            }
        }
    }

    private static void verifyRows(String nodeName, ShardState state, ShardHistory history, ShardListing listing) {
        Map<String, List<StoredPayout>> payoutsByAccount = new TreeMap<>();
        for (StoredPayout listed : listing.payouts()) {
            StoredPayout stored = state.findPayout(listed.getEvidence().getIdempotencyKey());
            verifyEqual(nodeName, stored == null ? null : dropWithheldBody(stored), dropWithheldBody(listed));
            payoutsByAccount
                    .computeIfAbsent(listed.getEvidence().getAccountId(), _ -> new ArrayList<>())
                    .add(listed);
        }
        payoutsByAccount.forEach((accountId, payouts) -> {
            StoredAccount account = requireNonNull(state.findAccount(accountId), accountId);
            verifyEqual(nodeName, account.getPayoutCount(), (long) payouts.size());
            LedgerAudit.verifyTotals(account.getTotalsList(), payouts, _ -> GapStatus.GAP_STATUS_UNSPECIFIED);
        });
        for (CommittedRecord record : history.getRecords()) {
            if (record.content().hasClaim()) {
                String key = record.content().getClaim().getIdempotencyKey();
                verifyEqual(nodeName, state.findClaim(key), history.getModel().findClaim(key));
            }
        }
        verifyEqual(
                nodeName,
                state.getLedgers().getAll().stream().map(Ledger::toStored).collect(Collectors.toSet()),
                new HashSet<>(listing.ledgers()));
    }

    private static void verifyIndexes(String nodeName, ShardState state, ShardListing listing) {
        List<String> pendingKeys = findKeys(listing, PayoutState.PENDING);
        List<IndexEntry> indexed = new ArrayList<>(state.scanPendingOrHeld(0, Integer.MAX_VALUE));
        // A merged page ends with the shorter index, so only an empty page marks the end.
        for (List<IndexEntry> page = indexed; !page.isEmpty(); indexed.addAll(page)) {
            page = state.scanPendingOrHeld(indexed.getLast().position(), Integer.MAX_VALUE);
        }
        verifyEqual(nodeName, indexed.stream().map(IndexEntry::idempotencyKey).toList(), pendingKeys);
        long heldCount =
                listing.payouts().stream().filter(StoredPayout::getIsHeld).count();
        verifyEqual(nodeName, state.getHeader().getHeldCount(), heldCount);
        verifyEqual(nodeName, state.getHeader().getPendingCount(), pendingKeys.size() - heldCount);
        verifyEqual(nodeName, state.getHeader().getUncertainCount(), (long)
                findKeys(listing, PayoutState.UNCERTAIN).size());
        verifyEqual(nodeName, state.getHeader().getPayoutCount(), (long)
                listing.payouts().size());
    }

    private static List<String> findKeys(ShardListing listing, PayoutState state) {
        return listing.payouts().stream()
                .filter(payout -> payout.getState() == state)
                .map(payout -> payout.getEvidence().getIdempotencyKey())
                .toList();
    }

    /** A withheld body is one node's private copy, and not part of the replicated state. */
    private static StoredPayout dropWithheldBody(StoredPayout payout) {
        return payout.toBuilder().clearWithheldBody().build();
    }

    private static void verifyEqual(String nodeName, @Nullable Object actual, @Nullable Object expected) {
        verify(
                Objects.equals(actual, expected),
                "replica-differs",
                "%s has %s, expected %s",
                nodeName,
                actual,
                expected);
    }
}
