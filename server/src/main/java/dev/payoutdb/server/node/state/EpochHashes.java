package dev.payoutdb.server.node.state;

import com.google.common.hash.Hashing;
import dev.payoutdb.core.proto.EpochHistory;
import java.util.HashMap;
import java.util.Map;

/** For each epoch, a hash of its start and of all earlier ones. It is derived from the ledgers, and not stored. */
final class EpochHashes {
    private final Map<Long, Long> hashesByEpoch = new HashMap<>();
    private EpochHistory history = EpochHistory.getDefaultInstance();

    /** Ledgers must be added oldest first. */
    void addLedger(Ledger ledger) {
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
                .setLastEpoch(ledger.getEpoch())
                .setHash(hash)
                .build();
    }

    EpochHistory getHistory() {
        return history;
    }

    boolean conflictsWith(EpochHistory other) {
        return hashesByEpoch.getOrDefault(other.getLastEpoch(), other.getHash()) != other.getHash();
    }
}
