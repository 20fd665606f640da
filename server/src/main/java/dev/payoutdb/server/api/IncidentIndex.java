package dev.payoutdb.server.api;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.RecoveryTimeline;
import dev.payoutdb.core.proto.StoredLedger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Groups the ledgers of one event. Shards fail over independently and share no record of the event, so the groups are
 * derived from the start of every ledger that this router has seen. They are for display only. Thread-safe.
 */
final class IncidentIndex {
    /** The longest time between two consecutive promotions of one incident. */
    static final long MAX_INTERVAL_MS = 10_000;

    private final Map<LedgerId, Start> starts = new HashMap<>();
    private final Map<LedgerId, String> incidentIds = new HashMap<>();

    private record Start(LedgerId id, PromotionCause kind, long timeMs) {}

    synchronized void add(int shard, StoredLedger ledger) {
        LedgerId id = new LedgerId(shard, ledger.getNewEpoch());
        Start start = new Start(id, getKind(ledger.getStart().getCause()), getStartTimeMs(ledger));
        if (!start.equals(starts.put(id, start))) {
            incidentIds.clear();
        }
    }

    synchronized boolean contains(LedgerId id) {
        return starts.containsKey(id);
    }

    /** Returns the incident of a ledger that was added. */
    synchronized String getIncidentId(LedgerId id) {
        if (incidentIds.isEmpty()) {
            assignIncidentIds();
        }
        return requireNonNull(incidentIds.get(id));
    }

    private void assignIncidentIds() {
        List<Start> ordered = new ArrayList<>(starts.values());
        ordered.sort(Comparator.comparing(Start::kind)
                .thenComparingLong(Start::timeMs)
                .thenComparingInt(start -> start.id().shard())
                .thenComparingLong(start -> start.id().epoch()));
        Set<Integer> incidentShards = new HashSet<>();
        String incidentId = "";
        Start previous = null;
        for (Start start : ordered) {
            if (previous == null
                    || previous.kind() != start.kind()
                    || start.timeMs() - previous.timeMs() > MAX_INTERVAL_MS
                    || incidentShards.contains(start.id().shard())) {
                incidentId = "incident-" + start.id();
                incidentShards.clear();
            }
            incidentShards.add(start.id().shard());
            incidentIds.put(start.id(), incidentId);
            previous = start;
        }
    }

    private static PromotionCause getKind(PromotionCause cause) {
        return cause == PromotionCause.OPERATOR_FAILOVER || cause == PromotionCause.FORCED_FAILOVER
                ? PromotionCause.AUTOMATIC_FAILOVER
                : cause;
    }

    private static long getStartTimeMs(StoredLedger ledger) {
        RecoveryTimeline timeline = ledger.getStart().getTimeline();
        return LongStream.of(
                        timeline.getLastHeartbeatAtMs(),
                        timeline.getDetectedAtMs(),
                        timeline.getEpochTakenAtMs(),
                        timeline.getSealedAtMs())
                .filter(timeMs -> timeMs != 0)
                .findFirst()
                .orElse(ledger.getPromotedAtMs());
    }
}
