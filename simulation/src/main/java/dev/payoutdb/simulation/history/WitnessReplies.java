package dev.payoutdb.simulation.history;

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

    void recordAccepted(String witnessName, long epoch, long matchedPosition) {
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
