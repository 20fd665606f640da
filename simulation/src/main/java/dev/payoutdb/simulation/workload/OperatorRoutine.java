package dev.payoutdb.simulation.workload;

import dev.payoutdb.core.proto.BankIdentity;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.node.state.BankState;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.protocol.AgreedFields;
import dev.payoutdb.server.protocol.BankIdentities;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator's periodic duties: signing off ledgers, and cancelling and replacing uncertain payouts. */
public final class OperatorRoutine {
    private static final long MAX_INTERVAL_MS = 2_000;
    private static final int PAGE_SIZE = 3;

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final Clients clients;
    private final SeededRandom random;
    private boolean resolving;
    private boolean fenceConfirmed;
    private @Nullable Cancellations cancellations;

    public OperatorRoutine(Operator operator, Clients clients) {
        this.cluster = clients.cluster;
        this.operator = operator;
        this.clients = clients;
        random = cluster.getWorld().random().split();
    }

    /** Sets whether uncertain and overdue payouts are cancelled and replaced, without regard to receipts that may still come. */
    public void setResolving(boolean resolving) {
        this.resolving = resolving;
    }

    /** Also confirms the fence of later forced ledgers. A failover that interrupts a restore can open a second one. */
    public void keepConfirmingFences() {
        fenceConfirmed = true;
    }

    /** Repeats the lost ones among {@code orders} before each resume that follows a forced ledger's sign-off. */
    public void setCancellations(Cancellations orders) {
        cancellations = orders;
        orders.includeLostActions();
    }

    public void start() {
        cluster.getWorld().scheduler().schedule(random.nextLong(MAX_INTERVAL_MS), this::start);
        for (int shard : cluster.getShards()) {
            for (LedgerModel ledger : cluster.getModel(shard).getLedgers().values()) {
                if (!ledger.isSignedOff() && ledger.isForced()) {
                    settleContradictions(shard, ledger);
                }
                if (fenceConfirmed && ledger.isForced() && !ledger.isFenceConfirmed()) {
                    operator.confirmFence(shard, ledger.getEpoch());
                }
                // The request may come too early, which the primary must refuse.
                if (!ledger.isSignedOff() && (cluster.getTopology().isManualSignOff() || ledger.needsOperator())) {
                    operator.signOff(shard, ledger.getEpoch());
                }
            }
            if (cluster.getModel(shard).awaitsLostActions()
                    && (cancellations == null || cancellations.repeatLostActions(shard, clients))) {
                operator.setOutboxPaused(shard, false);
            }
            confirmChangeOfBank(shard);
            confirmBankStatements(shard);
            if (resolving) {
                resolvePayouts(shard, PayoutListing.newBuilder().setState(PayoutState.UNCERTAIN));
                if (cluster.getBank().hasScheduledEvents()) {
                    resolvePayouts(shard, PayoutListing.newBuilder().setOverdue(true));
                }
            }
        }
    }

    private void resolvePayouts(int shard, PayoutListing.Builder listing) {
        operator.listPayouts(
                shard,
                listing.setLimit(PAGE_SIZE),
                result -> Results.findValue(result)
                        .ifPresent(reply -> reply.getPayoutsList().forEach(this::cancelAndReplace)));
    }

    /** Follows the remedies of {@code refusals_unconfirmed} and {@code bank_identity_mismatch}, after asking the bank. */
    private void confirmBankStatements(int shard) {
        Machine primary = cluster.getPrimary(shard);
        if (!primary.isRunning()) {
            return;
        }
        if (primary.listConditionCodes().contains("refusals_unconfirmed")) {
            operator.confirmConfiguration(shard, "refusals", "trusted");
        }
        ShardState state = primary.getNode().getState();
        BankIdentity identity =
                BankState.getIdentity(state, state.getConfiguration().getProvider());
        if (identity.getAnchorsCount() > 0
                && identity.getAnchorsList().stream()
                        .allMatch(anchor -> cluster.getBank().isKeyUnreadable(anchor.getIdempotencyKey()))) {
            operator.confirmConfiguration(shard, BankIdentities.CONFIRMATION_FIELD, identity.getProvider());
        }
    }

    /** Follows the remedy of {@code provider_retired}. */
    private void confirmChangeOfBank(int shard) {
        Machine primary = cluster.getPrimary(shard);
        if (!primary.isRunning() || !primary.listConditionCodes().contains("provider_retired")) {
            return;
        }
        String provider = primary.getNode()
                .getState()
                .getConfiguration()
                .getRecord()
                .getUnconfirmedValuesMap()
                .get(AgreedFields.PROVIDER);
        if (provider != null) {
            operator.confirmConfiguration(shard, AgreedFields.PROVIDER, provider);
        }
    }

    /** Sometimes names no keys, which must not lift the blocker of a receipt without a key. */
    private void settleContradictions(int shard, LedgerModel ledger) {
        if (random.nextBoolean()) {
            operator.settleContradictions(shard, ledger.getEpoch());
        } else {
            operator.settleContradictions(
                    shard, ledger.getEpoch(), cluster.getBank().getKeysMissingFromInvalidReceipts(), List.of());
        }
    }

    private void cancelAndReplace(StoredPayout payout) {
        if (!resolving) {
            return;
        }
        operator.resolve(payout, PayoutState.CANCELLED);
        PayoutEvidence evidence = payout.getEvidence();
        PayoutRequest replacement = clients.createRequest(evidence.getAccountId()).toBuilder()
                .setReplaces(evidence.getIdempotencyKey())
                .build();
        cluster.getWorld().scheduler().schedule(random.nextLong(MAX_INTERVAL_MS / 4), () -> {
            if (resolving) {
                clients.createSession(Site.EAST).writePayouts(List.of(replacement), _ -> {});
            }
        });
    }
}
