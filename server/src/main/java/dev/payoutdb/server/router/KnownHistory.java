package dev.payoutdb.server.router;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.server.protocol.Ancestry;
import dev.payoutdb.server.protocol.LogSummaries;
import org.jspecify.annotations.Nullable;

/** A router's copy of one shard's epochs, with which it accepts a token's entries without asking that shard. */
final class KnownHistory {
    /** Null until the present primary has sent it. */
    private @Nullable LogSummary history;

    private int originFingerprint;
    private long lastAssumedEpoch;

    /** Takes in the {@code status} of the shard's newest known primary. */
    void observePrimary(NodeStatus status) {
        originFingerprint = status.getOriginFingerprint();
        if (status.hasHistory()) {
            history = status.getHistory();
            lastAssumedEpoch = status.getLastAssumedEpoch();
        } else if (history != null && !Epoch.of(LogSummaries.getEnd(history)).equals(Epoch.of(status.getApplied()))) {
            history = null;
        }
    }

    boolean isMissing() {
        return history == null;
    }

    /** Returns whether a token's {@code entry} is in the copy, or continues its last epoch. */
    boolean contains(LogPoint entry) {
        if (history == null || !ShardRead.matchesOrigin(entry, originFingerprint)) {
            return false;
        }
        Ancestry ancestry = Ancestry.compare(LogSummaries.resolveEpochId(history, entry), history);
        return ancestry == Ancestry.ANCESTOR || ancestry == Ancestry.DESCENDANT;
    }

    /** Returns whether a node that has applied {@code point} has records that the shard has lost. */
    boolean isFork(LogPoint point) {
        return history != null && point.getPosition() > 0 && Ancestry.compare(point, history) == Ancestry.FORK;
    }

    /** Returns the epoch whose rolled-back disks lost a token's {@code entry}, or 0. The shard must be proven to lack the entry. */
    long findLosingEpoch(LogPoint entry) {
        return entry.getEpochId() != Epoch.NO_ID
                        && !contains(entry)
                        && ShardRead.matchesOrigin(entry, originFingerprint)
                ? lastAssumedEpoch
                : 0;
    }
}
