package dev.payoutdb.testbed.history;

import dev.payoutdb.testbed.history.Observation.Exchange;
import dev.payoutdb.testbed.history.Observation.Kind;
import dev.payoutdb.testbed.history.Observation.Subject;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * P3, from one history alone.
 *
 * <p>A request arrives after it is sent, so a read with budget B must show everything that any client of this history
 * had received B before it was sent. A session must also show everything that it had received itself.
 */
final class ReadCheck {
    private final History history;
    private final PayoutTable payouts;
    private final Violations violations;

    ReadCheck(History history, Violations violations) {
        this.history = history;
        this.payouts = history.getPayouts();
        this.violations = violations;
    }

    void checkReads() {
        List<Observation> observations = history.getObservations().stream()
                .sorted(Comparator.comparingLong(
                        observation -> observation.exchange().receivedMicros()))
                .toList();
        Map<Subject, List<Observation>> bySubject =
                observations.stream().collect(Collectors.groupingBy(Subject::fromObservation));
        Map<Integer, long[]> acknowledgementTimes = collectAcknowledgementTimes(bySubject.keySet());
        bySubject.forEach((subject, ofSubject) -> {
            checkBudgets(
                    ofSubject,
                    subject.account()
                            ? acknowledgementTimes.getOrDefault(subject.number(), new long[0])
                            : new long[] {payouts.getAcknowledgedMicros(subject.number())});
            if (!subject.account()) {
                checkVersions(ofSubject);
            }
        });
        observations.stream()
                .filter(observation -> observation.exchange().session() != Observation.NO_SESSION)
                .collect(Collectors.groupingBy(
                        observation -> observation.exchange().session()))
                .values()
                .forEach(this::checkSession);
    }

    /** Returns the sorted acknowledgement times of each observed account's payouts. */
    private Map<Integer, long[]> collectAcknowledgementTimes(Set<Subject> subjects) {
        BitSet accounts = new BitSet();
        subjects.stream().filter(Subject::account).forEach(subject -> accounts.set(subject.number()));
        Map<Integer, LongStream.Builder> builders = new HashMap<>();
        for (int index = 0; index < payouts.getSize(); index++) {
            if (accounts.get(payouts.getAccount(index))) {
                builders.computeIfAbsent(payouts.getAccount(index), _ -> LongStream.builder())
                        .add(payouts.getAcknowledgedMicros(index));
            }
        }
        Map<Integer, long[]> times = new HashMap<>();
        builders.forEach((account, builder) ->
                times.put(account, builder.build().sorted().toArray()));
        return times;
    }

    private void checkBudgets(List<Observation> observations, long[] acknowledgementTimes) {
        NavigableMap<Long, Observation> newestByTime = new TreeMap<>();
        for (Observation observation : observations) {
            Exchange exchange = observation.exchange();
            if (exchange.budgetMs() != Observation.NO_BUDGET) {
                long cutoffMicros = exchange.sentMicros() - exchange.budgetMs() * 1000;
                int acknowledgedCount = countBefore(acknowledgementTimes, cutoffMicros);
                if (acknowledgedCount > 0
                        && observation.version() < (observation.showsAccount() ? acknowledgedCount : 0)) {
                    reportViolation(
                            "a read omits a payout acknowledged before its staleness budget",
                            observation,
                            "%d acknowledged, the last %d us before the budget began"
                                    .formatted(
                                            acknowledgedCount,
                                            cutoffMicros - acknowledgementTimes[acknowledgedCount - 1]));
                }
                Map.Entry<Long, Observation> earlier = newestByTime.lowerEntry(cutoffMicros);
                if (earlier != null
                        && observation.version() < earlier.getValue().version()) {
                    reportViolation(
                            "a read is older than one answered before its staleness budget",
                            observation,
                            earlier.getValue());
                }
            }
            if (newestByTime.isEmpty()
                    || observation.version()
                            > newestByTime.lastEntry().getValue().version()) {
                newestByTime.put(exchange.receivedMicros(), observation);
            }
        }
    }

    /** One version of a payout has one state, and a final state stays at every later version. */
    private void checkVersions(List<Observation> observations) {
        Observation previous = null;
        for (Observation observation : observations.stream()
                .filter(candidate -> candidate.version() != Observation.ABSENT)
                .sorted(Comparator.comparingLong(Observation::version))
                .toList()) {
            if (observation.exchange().receivedMicros() < payouts.getFirstSentMicros(observation.subject())) {
                violations.add(Promise.P1, "a read shows a payout that no client had sent", observation.toString());
            }
            if (previous != null) {
                boolean sameState = previous.state().equals(observation.state());
                if (previous.version() == observation.version()) {
                    if (!sameState || previous.hasDestination() != observation.hasDestination()) {
                        reportViolation("one version of a payout has two contents", observation, previous);
                    }
                } else if (!ApiModel.mayFollow(previous.state(), observation.state())) {
                    reportViolation("a submitted, paid or declined payout changed its state", observation, previous);
                }
            }
            previous = observation;
        }
    }

    private void checkSession(List<Observation> observations) {
        Map<Subject, Observation> newest = new HashMap<>();
        Map<Integer, Set<Integer>> seenByAccount = new HashMap<>();
        for (Observation observation : observations) {
            Observation earlier = newest.get(Subject.fromObservation(observation));
            if (earlier != null && observation.version() < earlier.version()) {
                reportViolation(
                        earlier.kind() == Kind.WRITE
                                ? "a session does not see its own write"
                                : "a session went backwards",
                        observation,
                        earlier);
            } else {
                newest.put(Subject.fromObservation(observation), observation);
            }
            if (observation.showsAccount()) {
                Set<Integer> seen = seenByAccount.getOrDefault(observation.subject(), Set.of());
                if (Math.max(0, observation.version()) < seen.size()) {
                    reportViolation(
                            "an account omits a payout that the session has seen",
                            observation,
                            "payout indexes " + seen);
                }
            } else if (observation.version() != Observation.ABSENT) {
                seenByAccount
                        .computeIfAbsent(payouts.getAccount(observation.subject()), _ -> new TreeSet<>())
                        .add(observation.subject());
            }
        }
    }

    private static int countBefore(long[] sortedTimes, long cutoffMicros) {
        int index = Arrays.binarySearch(sortedTimes, cutoffMicros - 1);
        return index < 0 ? -index - 1 : index + 1;
    }

    private void reportViolation(String rule, Observation observation, Object reference) {
        String subject = observation.showsAccount()
                ? KeySpace.formatAccountId(observation.subject())
                : history.getKeySpace().formatKey(observation.subject());
        violations.add(Promise.P3, rule, "%s: %s against %s".formatted(subject, observation, reference));
    }
}
