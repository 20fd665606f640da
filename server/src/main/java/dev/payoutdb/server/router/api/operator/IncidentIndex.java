package dev.payoutdb.server.router.api.operator;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.RecoveryTimeline;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.server.router.api.payouts.LedgerId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Groups the ledgers of one event. Shards fail over independently and share no record of the event, so the groups are
 * derived from the start of every ledger that this router has seen. They are for display only. Thread-safe.
 */
public final class IncidentIndex {
    /** The longest time between two consecutive promotions of one incident. */
    static final long MAX_INTERVAL_MS = 10_000;

    private final Map<LedgerId, Start> starts = new HashMap<>();
    private final Map<LedgerId, String> incidentIds = new HashMap<>();

    private record Start(LedgerId id, PromotionCause cause, long timeMs) {}

    synchronized void add(int shard, StoredLedger ledger) {
        LedgerId id = new LedgerId(shard, ledger.getNewEpoch());
        Start start = new Start(id, ledger.getStart().getCause(), getStartTimeMs(ledger));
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
        ordered.sort(Comparator.comparing(Start::cause)
                .thenComparingLong(Start::timeMs)
                .thenComparingInt(start -> start.id().shard())
                .thenComparingLong(start -> start.id().epoch()));
        int firstIndex = 0;
        for (int index = 1; index <= ordered.size(); index++) {
            int boundaryIndex = index == ordered.size() ? index : findBoundary(ordered, firstIndex, index);
            for (Start start : ordered.subList(firstIndex, boundaryIndex)) {
                incidentIds.put(
                        start.id(), "incident-" + ordered.get(firstIndex).id());
            }
            firstIndex = boundaryIndex;
        }
    }

    /**
     * Returns where the incident of {@code ordered[index]} begins, given that its predecessor's begins at {@code
     * firstIndex}. A shard that occurs twice had two events, which are divided at the longest interval between them.
     */
    private static int findBoundary(List<Start> ordered, int firstIndex, int index) {
        Start start = ordered.get(index);
        if (start.cause() != ordered.get(index - 1).cause() || getIntervalMs(ordered, index) > MAX_INTERVAL_MS) {
            return index;
        }
        int boundaryIndex = index;
        for (int earlier = index - 1; earlier >= firstIndex; earlier--) {
            if (getIntervalMs(ordered, earlier + 1) > getIntervalMs(ordered, boundaryIndex)) {
                boundaryIndex = earlier + 1;
            }
            if (ordered.get(earlier).id().shard() == start.id().shard()) {
                return boundaryIndex;
            }
        }
        return firstIndex;
    }

    private static long getIntervalMs(List<Start> ordered, int index) {
        return ordered.get(index).timeMs() - ordered.get(index - 1).timeMs();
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
