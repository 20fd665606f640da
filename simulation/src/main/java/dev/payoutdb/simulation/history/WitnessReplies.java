package dev.payoutdb.simulation.history;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.proto.LogPoint;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** What the witnesses of one shard have told its nodes: accepted positions, and seals. */
final class WitnessReplies {
    private static final int QUORUM_SIZE = 2;

    private final Map<Long, Map<String, Long>> matchedPositionsByEpoch = new HashMap<>();
    private final Map<Long, Set<String>> sealedWitnessesByEpoch = new HashMap<>();
    private final NavigableMap<Long, Long> sealNanosByEpoch = new TreeMap<>();
    private final Set<Long> sealRequestIds = new HashSet<>();
    private final Map<String, Long> sealedEpochsByWitness = new HashMap<>();
    private final Map<String, LogPoint> committedPointsByWitness = new HashMap<>();

    void recordAccepted(String witnessName, long epoch, long matchedPosition) {
        long sealedEpoch = sealedEpochsByWitness.getOrDefault(witnessName, 0L);
        verify(
                epoch >= sealedEpoch,
                "seal-forgotten",
                "%s accepts an append of epoch=%s after it answered the seal of epoch=%s",
                witnessName,
                epoch,
                sealedEpoch);
        matchedPositionsByEpoch
                .computeIfAbsent(epoch, _ -> new HashMap<>())
                .merge(witnessName, matchedPosition, Math::max);
    }

    /** Registers a witness's answer to the seal of the candidate that holds {@code epoch}. */
    void recordSeal(String witnessName, long epoch, long nowNanos) {

        Set<String> witnesses = sealedWitnessesByEpoch.computeIfAbsent(epoch, _ -> new HashSet<>());
        if (witnesses.add(witnessName) && witnesses.size() == QUORUM_SIZE) {
            sealNanosByEpoch.put(epoch, nowNanos);
        }
    }

    void recordSealRequest(long requestId) {
        sealRequestIds.add(requestId);
    }

    /** Only the answer to a seal is a promise. That to a query does not wait for the fsync, and overtakes other replies. */
    void recordStatus(String witnessName, long requestId, long promisedEpoch) {
        if (sealRequestIds.contains(requestId)) {
            sealedEpochsByWitness.merge(witnessName, promisedEpoch, Math::max);
        }
    }

    /** Notes the witnesses on whose word {@code point} is committed. */
    void recordCommit(LogPoint point) {
        matchedPositionsByEpoch.getOrDefault(point.getEpoch(), Map.of()).forEach((witnessName, position) -> {
            if (position >= point.getPosition()) {
                committedPointsByWitness.put(witnessName, point);
            }
        });
    }

    /** Returns the last committed record that any incarnation of the witness had accepted by its commit. */
    LogPoint getCommittedPoint(String witnessName) {
        return committedPointsByWitness.getOrDefault(witnessName, LogPoint.getDefaultInstance());
    }

    boolean hasQuorumAccepted(LogPoint point) {
        return matchedPositionsByEpoch.getOrDefault(point.getEpoch(), Map.of()).values().stream()
                        .filter(position -> position >= point.getPosition())
                        .count()
                >= QUORUM_SIZE;
    }

    /** Returns whether two witnesses had answered the seal of an epoch after {@code epoch} by {@code timeNanos}. */
    boolean wasSealed(long epoch, long timeNanos) {
        return sealNanosByEpoch.tailMap(epoch, false).values().stream().anyMatch(sealNanos -> sealNanos < timeNanos);
    }
}
