package dev.payoutdb.server.node.reconciliation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.proto.FollowerReport;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.LedgerUpdate.Step;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.MissingRecord;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.Rollbacks;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.protocol.Ancestry;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether evidence disproves a seal's assumption that the witnesses' disks were current, and commits that.
 * Without such an assumption, the same evidence is only an anomaly of its own key.
 */
final class RestoreDetector {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreDetector.class);

    private static final int WITNESS_COUNT = 3;

    private final ShardContext context;
    private final ShardState state;
    private final CommitLog commitLog;
    private final Map<String, MissingRecord> missingRecords = new HashMap<>();
    private boolean detected;

    RestoreDetector(ShardContext context, CommitLog commitLog) {
        this.context = context;
        state = context.getState();
        this.commitLog = commitLog;
    }

    /** Returns whether a restore epoch will follow this one, and read the provider's log from the committed cursor. */
    boolean isRestoreDetected() {
        return detected || state.getLedgers().findDisproved().isPresent();
    }

    /** Considers a receipt without a payout or without a claim, and returns {@link #isRestoreDetected}. */
    @CanIgnoreReturnValue
    boolean observeUnknownKey(Receipt receipt, String source) {
        if (mayBeOwn(receipt, source)) {
            disproveAssumption("receipt_id=" + receipt.getReceiptId() + " is for a key that this shard does not know."
                    + describeSender(receipt));
        }
        return isRestoreDetected();
    }

    /** Considers the receipt of a payout that is in no batch, and returns {@link #isRestoreDetected}. */
    boolean observeUnsentPayout(Receipt receipt, String source) {
        if (mayBeOwn(receipt, source)) {
            disproveAssumption("receipt_id=" + receipt.getReceiptId() + " is for a payout that this shard has not sent."
                    + describeSender(receipt));
        }
        return isRestoreDetected();
    }

    private static String describeSender(Receipt receipt) {
        return receipt.getOrigin().isEmpty()
                ? " It has no origin tag, so the shard cannot tell whether it has lost that payment or an undeclared system made it."
                : "";
    }

    /** The first read of the log cannot tell the receipt of a lost send from one that precedes the cluster. */
    private boolean mayBeOwn(Receipt receipt, String source) {
        return !receipt.getIsForeign()
                && !state.getUnexplainedReceipts().belongsToOtherSystem(receipt.getIdempotencyKey())
                && (!source.equals(ReceiptVerifier.PROVIDER_SOURCE)
                        || state.getUnexplainedReceipts().hasReachedEnd());
    }

    /** A primary that can still commit has no successor, so a later {@code knownEpoch} belongs to a lost history. */
    void observeGatewayEpoch(long knownEpoch) {
        if (knownEpoch > commitLog.getEpoch()) {
            disproveAssumption("A gateway knows epoch=" + knownEpoch + ", which this shard does not.");
        }
    }

    /** Considers the {@code report} of a follower, whose disk may have escaped the restore. */
    void observeFollower(String follower, FollowerReport report) {
        LogPoint committed = report.getDurable();
        boolean isUnknown = committed.getEpoch() > commitLog.getEpoch()
                || (state.compareHistory(committed, report.getEpochHistory()) == Ancestry.FORK
                        && committed.getPosition() > 0
                        && !state.getLedgers().hasForcedLedgerAfter(committed.getEpoch()));
        if (isUnknown) {
            disproveAssumption("node=%s has committed epoch=%d position=%d, which this shard does not know."
                    .formatted(follower, committed.getEpoch(), committed.getPosition()));
        }
    }

    /** Considers a record of any shard that {@code witness} lacks. Two witnesses had it at its commit, and only one may lose data. */
    void observeMissingRecord(String witness, MissingRecord missing) {
        missingRecords.put(witness, missing);
        if (Collections.frequency(missingRecords.values(), missing) == WITNESS_COUNT) {
            disproveAssumption("node=%s of shard=%d has committed epoch=%d position=%d, which no witness has."
                    .formatted(
                            missing.getNode(),
                            missing.getShard(),
                            missing.getPoint().getEpoch(),
                            missing.getPoint().getPosition()));
        }
    }

    /** Considers the rollback that {@code shard} has detected. This shard may have lost operator actions, which leave no receipt. */
    void observePeerRollback(int shard, long rollbackAgeMs) {
        if (state.getLedgers()
                .findPossibleRestore()
                .filter(ledger -> Rollbacks.mayInclude(context, ledger, rollbackAgeMs))
                .isPresent()) {
            disproveAssumption("shard=" + shard + " has detected a disk rollback, and this shard has no later record.");
        }
    }

    private void disproveAssumption(String reason) {
        Optional<Ledger> ledger = state.getLedgers().findPossibleRestore();
        // An unfinished forced ledger expects unknown receipts, and already takes the steps of a restore.
        if (ledger.isPresent() && !detected && state.permits(ShardOperation.TRUST_ROWS)) {
            detected = true;
            LOG.error("The shard's data is from a backup or from old disks: {}", reason);
            commitLog.append(Reconciler.createStep(
                    ledger.orElseThrow(),
                    Step.RESTORE_DETECTED,
                    LedgerUpdate.newBuilder().setReason(reason)));
        }
    }
}
