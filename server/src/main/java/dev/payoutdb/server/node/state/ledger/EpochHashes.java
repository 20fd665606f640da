package dev.payoutdb.server.node.state.ledger;

import com.google.common.hash.Hashing;
import dev.payoutdb.core.proto.EpochHistory;
import dev.payoutdb.core.proto.EpochStart;
import java.util.HashMap;
import java.util.Map;

/** For each epoch, a hash of its start and of all earlier ones. It is derived from the ledgers, and not stored. */
final class EpochHashes {
    /** It takes three bytes in a session token. */
    private static final int MAX_ORIGIN_FINGERPRINT = (1 << 21) - 1;

    private final Map<Long, Long> hashesByEpoch = new HashMap<>();
    private EpochHistory history = EpochHistory.getDefaultInstance();
    private int originFingerprint;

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
        if (hashesByEpoch.isEmpty()) {
            EpochStart start = ledger.getStart();
            int checksum = Hashing.crc32c()
                    .newHasher()
                    .putLong(start.getHistory().getId())
                    .putLong(start.getTimeline().getDetectedAtMs())
                    .hash()
                    .asInt();
            originFingerprint = 1 + Math.floorMod(checksum, MAX_ORIGIN_FINGERPRINT);
        }
        hashesByEpoch.put(ledger.getEpoch(), hash);
        history = EpochHistory.newBuilder()
                .setLastEpoch(ledger.getEpoch())
                .setHash(hash)
                .build();
    }

    EpochHistory getHistory() {
        return history;
    }

    int getOriginFingerprint() {
        return originFingerprint;
    }

    boolean conflictsWith(EpochHistory other) {
        return hashesByEpoch.getOrDefault(other.getLastEpoch(), other.getHash()) != other.getHash();
    }
}
