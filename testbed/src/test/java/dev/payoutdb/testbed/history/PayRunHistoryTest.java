package dev.payoutdb.testbed.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PayRunHistoryTest {
    private final PayRunHistory history = new PayRunHistory();
    private final Map<String, String> states = new HashMap<>(Map.of("sent", "paid", "stopped", "cancelled"));
    private final Map<String, Long> summedCounts = new HashMap<>(Map.of("paid", 1L, "cancelled", 1L));
    private final Set<String> arrivedKeys = new HashSet<>(Set.of("sent"));

    @BeforeEach
    void recordACorrectRun() {
        history.keysByRun.put("run", List.of("sent", "stopped"));
        history.cancelledKeys.add("stopped");
        history.feedStates.putAll(states);
        assertThat(findBrokenRules()).isEmpty();
    }

    @Test
    void reportsACancelledPayoutThatArrived() {
        arrivedKeys.add("stopped");
        assertThat(findBrokenRules()).containsExactly("a cancellation did not hold");
    }

    @Test
    void reportsAnAcknowledgedCancellationThatWasLost() {
        history.cancelledKeys.add("sent");
        assertThat(findBrokenRules()).containsExactly("a cancellation did not hold");
    }

    @Test
    void reportsAMissedSettlement() {
        history.feedStates.put("sent", "pending");
        assertThat(findBrokenRules()).containsExactly("the change feed missed a change");
    }

    @Test
    void reportsAPayoutThatIsSummedAndNotListed() {
        states.remove("sent");
        assertThat(findBrokenRules())
                .containsExactlyInAnyOrder(
                        "a pay run does not list exactly its payouts", "a pay run's totals differ from its payouts");
    }

    private List<String> findBrokenRules() {
        Violations violations = new Violations();
        history.checkRun("run", new PayRunHistory.FinalRun(states, summedCounts, arrivedKeys), violations);
        return violations.toList().stream().map(Violations.Violation::rule).toList();
    }

    @ParameterizedTest
    @CsvSource({"true, false, false, 0", "false, false, true, 0", "true, true, false, 1", "true, false, true, 1"})
    void checksTheRaceOfAReplacementWithAWriteOff(
            boolean isWrittenOff, boolean isCreatedCancelled, boolean hasArrived, int expectedCount) {
        Violations violations = new Violations();

        PayRunHistory.checkRace(
                new PayRunHistory.Race("key", isWrittenOff, isCreatedCancelled), hasArrived, violations);

        assertThat(violations.toList()).hasSize(expectedCount);
    }

    @Test
    void reportsAnotherEmployersPayoutInTheFeed() {
        Violations violations = new Violations();
        history.employerKeys.addAll(List.of("sent", "hidden"));

        history.checkFeedScope(violations);

        assertThat(violations.toList())
                .extracting(Violations.Violation::rule)
                .containsExactly("the change feed showed another employer's payout");
    }
}
