package dev.payoutdb.server.node.state.ledger;

import com.google.common.hash.Hashing;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.EpochHistory;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import java.util.HashMap;
import java.util.Map;

/** The epochs of a shard's applied log, from the first one. It is derived from the ledgers, and not stored. */
final class Lineage {
    /** It takes three bytes in a session token. */
    private static final int MAX_ORIGIN_FINGERPRINT = (1 << 21) - 1;

    /** For each epoch without an ID, a hash of its start and of all earlier ones, which tells two such histories apart. */
    private final Map<Long, Long> hashesByEpoch = new HashMap<>();

    private LogSummary summary = LogSummary.getDefaultInstance();
    private EpochHistory history = EpochHistory.getDefaultInstance();
    private int originFingerprint;

    /** Ledgers must be added oldest first. */
    void addLedger(Ledger ledger) {
        if (summary.getEpochStartsCount() == 0) {
            EpochStart start = ledger.getStart();
            int checksum = Hashing.crc32c()
                    .newHasher()
                    .putLong(start.getHistory().getId())
                    .putLong(start.getTimeline().getDetectedAtMs())
                    .hash()
                    .asInt();
            originFingerprint = 1 + Math.floorMod(checksum, MAX_ORIGIN_FINGERPRINT);
        }
        LogPoint start = new Epoch(ledger.getEpoch(), ledger.getEpochId()).createPoint(ledger.getStartPosition());
        summary = summary.toBuilder().addEpochStarts(start).build();
        if (ledger.getEpochId() == Epoch.NO_ID) {
            addHash(ledger);
        }
    }

    private void addHash(Ledger ledger) {
        long hash = Hashing.farmHashFingerprint64()
                .newHasher()
                .putLong(history.getHash())
                .putLong(ledger.getEpoch())
                .putLong(ledger.getEndPosition())
                .putLong(ledger.getStart().getTimeline().getDetectedAtMs())
                .putUnencodedChars(ledger.getStart().getPrimary())
                .hash()
                .asLong();
        hashesByEpoch.put(ledger.getEpoch(), hash);
        history = EpochHistory.newBuilder()
                .setOriginFingerprint(originFingerprint)
                .setLastEpoch(ledger.getEpoch())
                .setHash(hash)
                .build();
    }

    /** Returns the history up to {@code appliedPosition}. A ledger exists already while its epoch start is being applied. */
    LogSummary describeHistory(long appliedPosition) {
        if (summary.getEndPosition() != appliedPosition) {
            summary = summary.toBuilder().setEndPosition(appliedPosition).build();
        }
        int lastIndex = summary.getEpochStartsCount() - 1;
        return lastIndex >= 0 && summary.getEpochStarts(lastIndex).getPosition() > appliedPosition
                ? summary.toBuilder().removeEpochStarts(lastIndex).build()
                : summary;
    }

    EpochHistory getHistory() {
        return history;
    }

    int getOriginFingerprint() {
        return originFingerprint;
    }

    /** Returns whether the node with {@code other} has applied another start of one of the epochs without an ID. */
    boolean conflictsWith(EpochHistory other) {
        return hashesByEpoch.getOrDefault(other.getLastEpoch(), other.getHash()) != other.getHash();
    }
}
