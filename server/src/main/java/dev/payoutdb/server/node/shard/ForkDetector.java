package dev.payoutdb.server.node.shard;

import dev.payoutdb.core.proto.HistoryVerdict;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.server.protocol.Ancestry;
import dev.payoutdb.server.protocol.LogSummaries;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether this node's committed history is the shard's, or a fork that a rollback or a forced failover has abandoned. A
 * node that has just started does not know, until a primary or two witnesses have compared it. See journal/epoch-ids.md.
 */
public final class ForkDetector {
    private static final int WITNESS_QUORUM = 2;

    /** Outlasts the statuses of a poll, which can predate the records that this node has committed since. */
    private static final long PROOF_DELAY_MS = 1_000;

    private final Supplier<LogPoint> committed;
    private final LongSupplier clockMs;
    private boolean compared;

    /** The committed record that was found on a fork. A fork does not grow, so the finding ends with any other record. */
    private @Nullable LogPoint forkEnd;

    private long foundAtMs;
    private boolean proven;

    public ForkDetector(Supplier<LogPoint> committed, LongSupplier clockMs) {
        this.committed = committed;
        this.clockMs = clockMs;
        compared = committed.get().getPosition() == 0;
    }

    /**
     * Returns whether two of {@code witnessLogs} fork from {@code history}. One alone may only have an uncommitted tail. A log that is
     * trimmed beyond the fork counts if another witness still has the records before its base.
     */
    public static boolean isContradicted(LogSummary history, List<LogSummary> witnessLogs) {
        return witnessLogs.stream()
                        .map(log -> LogSummaries.extendBackward(log, witnessLogs))
                        .filter(log -> Ancestry.compare(history, log) == Ancestry.FORK)
                        .count()
                >= WITNESS_QUORUM;
    }

    /** Compares this node's committed {@code history} with the logs of the witnesses in use. */
    public void observeWitnesses(LogSummary history, List<LogSummary> witnessLogs) {
        long relatedCount = witnessLogs.stream()
                .map(log -> Ancestry.compare(history, log))
                .filter(ancestry -> ancestry == Ancestry.ANCESTOR || ancestry == Ancestry.DESCENDANT)
                .count();
        if (isContradicted(history, witnessLogs)) {
            recordFork(committed.get());
            proven |= clockMs.getAsLong() - foundAtMs >= PROOF_DELAY_MS;
        } else if (relatedCount >= WITNESS_QUORUM) {
            compared = true;
            // Witnesses on rolled-back disks are ancestors of both sides of a fork, so only a log that has this history
            // withdraws a finding.
            forkEnd = witnessLogs.stream().anyMatch(log -> Ancestry.compare(history, log) == Ancestry.ANCESTOR)
                    ? null
                    : forkEnd;
        }
    }

    /** Takes in the verdict of the primary that this node follows, which must be for this incarnation. */
    public void observeVerdict(HistoryVerdict verdict) {
        if (!verdict.getForked()) {
            compared = true;
            forkEnd = verdict.getCommitted().equals(forkEnd) ? null : forkEnd;
        } else if (verdict.getCommitted().equals(committed.get())) {
            recordFork(verdict.getCommitted());
        }
    }

    /** Records that a seal quorum has accepted this node's history. */
    public void observePromotion() {
        compared = true;
        forkEnd = null;
    }

    private void recordFork(LogPoint end) {
        if (!end.equals(forkEnd)) {
            forkEnd = end;
            foundAtMs = clockMs.getAsLong();
            proven = false;
        }
    }

    /** Returns whether this node's history seems to be a fork. Its rows then answer no read, and no node copies them. */
    public boolean isForked() {
        return forkEnd != null && forkEnd.equals(committed.get());
    }

    /** Returns whether the witnesses have proven the fork, so that a primary with a lower epoch number is not a deposed one. */
    public boolean isForkProven() {
        return proven && isForked();
    }

    /** Returns whether this node's history was compared with the shard's, and is no fork. */
    public boolean isVerified() {
        return compared && !isForked();
    }
}
