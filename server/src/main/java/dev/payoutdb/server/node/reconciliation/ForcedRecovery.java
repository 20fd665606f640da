package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.LedgerUpdate.Step;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.ReceiptScan;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.Ledger;
import dev.payoutdb.server.node.writes.PayoutAppender;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.List;

/**
 * The extra steps after a forced failover, whose unknown range may hold any payout, send or claim. It reads the
 * provider's log at once, to show the operator what it can, and again after the operator has confirmed that nothing
 * more can arrive. Then it rebuilds the key claims from every shard.
 */
final class ForcedRecovery {
    private static final long CHECK_INTERVAL_MS = 250;

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final PayoutAppender appender;
    private final ReceiptReader reader;
    private final ReceiptVerifier verifier;
    private boolean running;
    private boolean previewed;

    ForcedRecovery(
            ShardContext context,
            Scope scope,
            CommitLog commitLog,
            PayoutAppender appender,
            ReceiptReader reader,
            ReceiptVerifier verifier) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.appender = appender;
        this.reader = reader;
        this.verifier = verifier;
    }

    void start() {
        if (!getForcedLedgers().isEmpty()) {
            scope.repeat(CHECK_INTERVAL_MS, this::runNextStep);
        }
    }

    private List<Ledger> getForcedLedgers() {
        return context.getState().getLedgers().getOpen().stream()
                .filter(Ledger::isForced)
                .toList();
    }

    private void runNextStep() {
        List<Ledger> ledgers = getForcedLedgers();
        if (running
                || ledgers.isEmpty()
                || !context.getState()
                        .getConfiguration()
                        .isSurveyedAfter(ledgers.getLast().getEpoch())
                || !context.getState().getLedgers().areAllReconciled()) {
            return;
        }
        List<Ledger> unread = ledgers.stream()
                .filter(ledger -> ledger.isFenceConfirmed() && !ledger.areReceiptsRead())
                .toList();
        List<Ledger> unclaimed = ledgers.stream()
                .filter(ledger -> ledger.areReceiptsRead() && !ledger.areClaimsRebuilt())
                .toList();
        if (!unread.isEmpty() || !previewed) {
            running = true;
            ReceiptRead read = ReceiptRead.newBuilder()
                    .setScan(ReceiptScan.newBuilder().setIncludeClaimedKeys(true))
                    .setIncludeBodies(true)
                    .build();
            List<String> banks = listBanks(ledgers);
            reader.readProviders(banks, read, this::applyReceipts, isComplete -> {
                previewed |= isComplete;
                finishStep(
                        isComplete && banks.containsAll(listBanks(ledgers)) ? unread : List.of(), Step.RECEIPTS_READ);
            });
        } else if (!unclaimed.isEmpty()) {
            running = true;
            new ClaimRebuild(context, scope, commitLog, appender, () -> finishStep(unclaimed, Step.CLAIMS_REBUILT))
                    .start();
        }
    }

    /** The unknown range may have changed the provider, so the one in force is not enough. */
    private List<String> listBanks(List<Ledger> ledgers) {
        return context.getState()
                .getConfiguration()
                .listBanksSince(ledgers.getFirst().getEndPosition());
    }

    private void finishStep(List<Ledger> ledgers, Step step) {
        ledgers.forEach(ledger -> commitLog.append(Reconciler.createStep(ledger, step, LedgerUpdate.newBuilder())));
        commitLog.awaitAllApplied(() -> running = false);
    }

    private void applyReceipts(List<Receipt> receipts) {
        ShardMap shardMap = context.getTopology().getShardMap();
        List<Receipt> ownReceipts = new ArrayList<>();
        for (Receipt receipt : receipts) {
            if (!receipt.getInvalidReason().isEmpty()) {
                // It names no account, so it may be for a payout of this shard, and it proves no claim.
                ownReceipts.add(receipt);
                continue;
            }
            PayoutRequest request = Protos.parse(PayoutRequest.parser(), receipt.getBody());
            // A replaced payout has the same account, and this receipt may be the only trace of its key.
            for (String key : List.of(request.getIdempotencyKey(), request.getReplaces())) {
                if (!key.isEmpty() && shardMap.getClaimShard(key) == context.shard()) {
                    appender.claimKey(KeyClaim.newBuilder()
                            .setIdempotencyKey(key)
                            .setAccountId(request.getAccountId())
                            .build());
                }
            }
            if (shardMap.getAccountShard(request.getAccountId()) == context.shard()) {
                ownReceipts.add(receipt);
            }
        }
        verifier.verify(ownReceipts, ReceiptVerifier.PROVIDER_SOURCE);
    }
}
