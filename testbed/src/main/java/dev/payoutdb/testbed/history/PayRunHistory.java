package dev.payoutdb.testbed.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** What a payroll client sent and was told, and the check of that against the final payouts and the provider's receipts. */
final class PayRunHistory {
    /** The keys of each pay run whose submission was acknowledged. */
    final Map<String, List<String>> keysByRun = new LinkedHashMap<>();

    /** The keys whose cancellation was acknowledged, or that were first submitted after their run's was. */
    final Set<String> cancelledKeys = new HashSet<>();

    /** The acknowledged keys that repeat the wage of an earlier acknowledged one. */
    final List<String> repeatedKeys = new ArrayList<>();

    /** The state that the change feed last showed for each key. */
    final Map<String, String> feedStates = new HashMap<>();

    /** The stored keys that were submitted for an employer other than that of the feed's reader. */
    final Set<String> employerKeys = new HashSet<>();

    final List<Race> races = new ArrayList<>();

    /**
     * One pay run after the faults.
     *
     * @param states the state of each payout in the run's list
     * @param summedCounts the counts by state in the run's summary
     * @param arrivedKeys the keys for which the provider has a receipt
     */
    record FinalRun(Map<String, String> states, Map<String, Long> summedCounts, Set<String> arrivedKeys) {}

    /**
     * A replacement and a write-off of one payout that were sent together.
     *
     * @param isCreatedCancelled whether the replacement's first version was cancelled, so that it followed the write-off
     */
    record Race(String replacementKey, boolean isWrittenOff, boolean isCreatedCancelled) {}

    static void checkRace(Race race, boolean hasArrived, Violations violations) {
        if (race.isCreatedCancelled()) {
            violations.add(Promise.API, "a written-off payout got a replacement", race.replacementKey());
        }
        if (race.isWrittenOff() && hasArrived) {
            violations.add(Promise.API, "a written-off wage was sent", race.replacementKey());
        }
    }

    void checkRepetitions(Violations violations) {
        repeatedKeys.forEach(key -> violations.add(Promise.API, "a wage was accepted under a second key", key));
    }

    void checkFeedScope(Violations violations) {
        employerKeys.stream()
                .filter(feedStates::containsKey)
                .forEach(key -> violations.add(Promise.API, "the change feed showed another employer's payout", key));
    }

    void checkRun(String payRunId, FinalRun run, Violations violations) {
        List<String> keys = keysByRun.getOrDefault(payRunId, List.of());
        if (!run.states().keySet().equals(Set.copyOf(keys))) {
            violations.add(
                    Promise.API,
                    "a pay run does not list exactly its payouts",
                    payRunId + ": " + run.states().keySet());
        }
        Map<String, Long> listedCounts =
                run.states().values().stream().collect(Collectors.groupingBy(state -> state, Collectors.counting()));
        if (!listedCounts.equals(run.summedCounts())) {
            violations.add(
                    Promise.API,
                    "a pay run's totals differ from its payouts",
                    "%s: %s, listed %s".formatted(payRunId, run.summedCounts(), listedCounts));
        }
        run.states().forEach((key, state) -> {
            boolean isCancelled = state.equals("cancelled");
            if (isCancelled ? run.arrivedKeys().contains(key) : cancelledKeys.contains(key)) {
                violations.add(Promise.API, "a cancellation did not hold", "%s has state=%s".formatted(key, state));
            }
            if (!state.equals(feedStates.get(key))) {
                violations.add(
                        Promise.API,
                        "the change feed missed a change",
                        "%s has state=%s, and the feed showed %s".formatted(key, state, feedStates.get(key)));
            }
        });
    }
}
