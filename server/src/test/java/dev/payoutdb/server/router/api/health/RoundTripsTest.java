package dev.payoutdb.server.router.api.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoundTripsTest {
    private static final List<String> PROCESSES = List.of("node", "witness", "gateway");

    @Test
    void namesSlowProcess() {
        assertThat(listSubjects(List.of("witness"), 4_000)).containsExactly("witness");
    }

    @Test
    void namesRouterWhenEveryProcessIsSlow() {
        assertThat(listSubjects(PROCESSES, 4_000)).containsExactly("router");
    }

    @Test
    void forgetsProcessThatNoLongerAnswers() {
        assertThat(listSubjects(List.of("witness"), 20_000)).isEmpty();
    }

    private static List<String> listSubjects(List<String> slowProcesses, long nowMs) {
        RoundTrips roundTrips = new RoundTrips("router");
        for (long sentAtMs = 0; sentAtMs <= 3_000; sentAtMs += 1_000) {
            for (String process : PROCESSES) {
                roundTrips.recordAnswer(process, sentAtMs, sentAtMs + (slowProcesses.contains(process) ? 300 : 70));
            }
        }
        List<String> subjects = new ArrayList<>();
        roundTrips.reportConditions((_, _, subject, _, _) -> subjects.add(subject), nowMs);
        return subjects;
    }
}
