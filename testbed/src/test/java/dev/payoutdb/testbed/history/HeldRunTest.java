package dev.payoutdb.testbed.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HeldRunTest {
    private static final Instant RELEASE_AT = Instant.parse("2027-01-29T14:00:00Z");
    private static final HeldRun RUN = new HeldRun(Set.of("amended", "payable"), Set.of("payable"), RELEASE_AT);

    private static String listViolations(Map<String, Instant> arrivalTimes, Set<String> uncertainKeys) {
        Violations violations = new Violations();
        RUN.checkArrivals(arrivalTimes, uncertainKeys, violations);
        return violations.toList().toString();
    }

    @Test
    void acceptsATimelyOrUncertainPayout() {
        assertThat(listViolations(Map.of("payable", RELEASE_AT), Set.of())).isEqualTo("[]");
        assertThat(listViolations(Map.of(), Set.of("payable"))).isEqualTo("[]");
    }

    @Test
    void reportsAnEarlyAMissingAndAnAmendedPayout() {
        assertThat(listViolations(Map.of("payable", RELEASE_AT.minusMillis(1)), Set.of()))
                .contains("early or unapproved");
        assertThat(listViolations(Map.of(), Set.of())).contains("was not sent");
        assertThat(listViolations(Map.of("payable", RELEASE_AT, "amended", RELEASE_AT), Set.of()))
                .contains("after its amendment");
    }
}
