package dev.payoutdb.cli.operator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.payoutdb.client.model.GapLedger;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What {@code latest} names. Epochs order the ledgers of one shard. Only clocks order those of different shards, and a
 * clock may be wrong, so no action relies on that order.
 *
 * @param unordered the other incidents that no epoch shows to be older
 */
record LatestIncident(String id, Set<String> unordered, List<GapLedger> ledgers) {
    private static final Duration MAX_CLOCK_DIFFERENCE = Duration.ofMinutes(1);

    /** Sorts by the time of the promotion, which is lowered where it contradicts a later epoch of its shard. */
    static List<GapLedger> sortOldestFirst(List<GapLedger> ledgers) {
        Map<Integer, Instant> earliestByShard = new HashMap<>();
        Map<String, Instant> times = new HashMap<>();
        ledgers.stream()
                .sorted(Comparator.comparingLong(GapLedger::newEpoch).reversed())
                .forEachOrdered(ledger -> times.put(
                        ledger.id(),
                        earliestByShard.merge(
                                ledger.shard(),
                                requireNonNullElse(ledger.promotedAt(), Instant.MAX),
                                (later, own) -> own.isBefore(later) ? own : later)));
        return ledgers.stream()
                .sorted(Comparator.comparing((GapLedger ledger) -> requireNonNull(times.get(ledger.id())))
                        .thenComparingLong(GapLedger::newEpoch))
                .toList();
    }

    /** {@code allLedgers} must not be empty. */
    static LatestIncident find(List<GapLedger> allLedgers) {
        List<GapLedger> incidents = allLedgers.stream()
                .filter(ledger -> !isRoutineSwitchover(ledger) && !isClosedDuringForcedRecovery(ledger, allLedgers))
                .toList();
        List<GapLedger> ledgers = sortOldestFirst(incidents.isEmpty() ? allLedgers : incidents);
        Set<String> candidates = new LinkedHashSet<>();
        Set<String> superseded = new HashSet<>();
        Set<Integer> seenShards = new HashSet<>();
        ledgers.reversed()
                .forEach(ledger -> (seenShards.add(ledger.shard()) ? candidates : superseded).add(ledger.incidentId()));
        if (!superseded.containsAll(candidates)) {
            candidates.removeAll(superseded);
        }
        String id = candidates.iterator().next();
        candidates.remove(id);
        return new LatestIncident(id, candidates, ledgers);
    }

    /** A return follows a failover's sign-off by itself, and its empty ledger must not hide that of the failover. */
    private static boolean isRoutineSwitchover(GapLedger ledger) {
        return ("preferred_site".equals(ledger.trigger()) || "shutdown".equals(ledger.trigger()))
                && ledger.complete()
                && ledger.totals().isEmpty()
                && ledger.contradictionCount() == 0;
    }

    /** A failover during a restore or a forced failover must not hide the ledger that still waits for the operator. */
    private static boolean isClosedDuringForcedRecovery(GapLedger ledger, List<GapLedger> allLedgers) {
        return ledger.signedOff()
                && ledger.forced() == null
                && !ledger.awaitsResume()
                && allLedgers.stream()
                        .anyMatch(other -> (other.forced() != null && !other.signedOff()) || other.awaitsResume());
    }

    /** Returns the other incidents on which an operator who acts on {@code latest} may intend to act. */
    List<String> listActionAlternatives() {
        boolean signedOff = streamOwnLedgers().allMatch(GapLedger::signedOff);
        return ledgers.stream()
                .filter(ledger -> !ledger.incidentId().equals(id))
                .filter(ledger -> !ledger.signedOff()
                        || (signedOff
                                && unordered.contains(ledger.incidentId())
                                && (!ledger.complete() || ledger.contradictionCount() > 0)))
                .map(GapLedger::incidentId)
                .distinct()
                .toList();
    }

    /** Returns the incidents that may be newer, because this one is dated after {@code now}. */
    List<String> listClockAlternatives(Instant now) {
        boolean futureDated = streamOwnLedgers()
                .anyMatch(
                        ledger -> requireNonNullElse(ledger.promotedAt(), now).isAfter(now.plus(MAX_CLOCK_DIFFERENCE)));
        return futureDated ? List.copyOf(unordered) : List.of();
    }

    private Stream<GapLedger> streamOwnLedgers() {
        return ledgers.stream().filter(ledger -> ledger.incidentId().equals(id));
    }
}
