package dev.payoutdb.server.router;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PayoutWrite;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.WriteResult;
import dev.payoutdb.server.node.state.ledger.TokenCheck;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The committed log of a shard whose commits, replication and failovers are instantaneous. */
final class ModelShard {
    /** A claim, a payout's new row, or, with neither, an epoch start. */
    record Entry(long epoch, long committedAtNanos, KeyClaim claim, StoredPayout payout) {}

    final List<Entry> log = new ArrayList<>();
    final List<ModelNode> nodes = new ArrayList<>();
    final Set<Long> forcedEpochs = new HashSet<>();
    long epoch;
    ModelNode primary;

    private final VirtualRuntime runtime;

    ModelShard(VirtualRuntime runtime) {
        this.runtime = runtime;
    }

    /** Promotes {@code node}. A forced promotion discards what it has not applied. The other nodes are not told. */
    void promote(ModelNode node, boolean forced) {
        epoch++;
        if (forced) {
            forcedEpochs.add(epoch);
            log.subList((int) node.getApplied().getPosition(), log.size()).clear();
        }
        primary = node;
        node.stalled = false;
        appendRecord(null, null);
        node.learnEpoch();
    }

    private void appendRecord(KeyClaim claim, StoredPayout payout) {
        log.add(new Entry(epoch, runtime.getNowNanos(), claim, payout));
        primary.applyLog();
    }

    /** Returns whether the key belongs to the claim's account afterwards. */
    boolean claimKey(KeyClaim claim) {
        if (primary.findClaim(claim.getIdempotencyKey()) == null) {
            appendRecord(claim, null);
        }
        return claim.getAccountId().equals(primary.findClaim(claim.getIdempotencyKey()));
    }

    WriteResult writePayout(PayoutWrite write) {
        WriteResult.Builder result = WriteResult.newBuilder();
        for (LogPoint point : write.getTokenList()) {
            if (primary.checkToken(point) instanceof TokenCheck.Lost lost) {
                return result.setOutcome(WriteResult.Outcome.TOKEN_LOST)
                        .setLedgerEpoch(lost.ledgerEpoch())
                        .build();
            }
        }
        PayoutRequest request = Protos.parse(PayoutRequest.parser(), write.getBody());
        StoredPayout existing = primary.findPayout(request.getIdempotencyKey());
        if (existing != null) {
            boolean same = existing.getBody().equals(write.getBody());
            return result.setOutcome(same ? WriteResult.Outcome.REPLAYED : WriteResult.Outcome.CONFLICT)
                    .setPayout(existing.toByteString())
                    .build();
        }
        StoredAccount account = primary.findAccount(request.getAccountId());
        StoredPayout payout = appendRow(StoredPayout.newBuilder()
                .setEvidence(PayoutEvidence.newBuilder()
                        .setIdempotencyKey(request.getIdempotencyKey())
                        .setAccountId(request.getAccountId())
                        .setSubmissionId(write.getSubmissionId())
                        .setAmountMinor(request.getAmountMinor()))
                .setBody(write.getBody())
                .setState(PayoutState.PENDING)
                .setCommitPosition(log.size() + 1L)
                .setPreviousKey(account == null ? "" : account.getNewestKey()));
        return result.setOutcome(WriteResult.Outcome.CREATED)
                .setPayout(payout.toByteString())
                .build();
    }

    void markPaid(String key) {
        appendRow(primary.findPayout(key).toBuilder().setState(PayoutState.PAID));
    }

    private StoredPayout appendRow(StoredPayout.Builder row) {
        StoredPayout payout =
                row.setVersionEpoch(epoch).setVersion(log.size() + 1L).build();
        appendRecord(null, payout);
        return payout;
    }
}
