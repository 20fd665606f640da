package dev.payoutdb.server.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElectionGracePeriodTest {
    private final ElectionGracePeriod gracePeriod = new ElectionGracePeriod(0);

    @Test
    void isInactiveBeforeTheFirstQuorum() {
        assertThat(gracePeriod.isActive(0)).isFalse();
    }

    @Test
    void spansOneElection() {
        leaveQuorumAt(1);

        assertThat(gracePeriod.isActive(SECONDS.toNanos(3))).isTrue();
        assertThat(gracePeriod.isActive(SECONDS.toNanos(4))).isFalse();
    }

    @Test
    void isInactiveWhileTheMemberKeepsLosingItsQuorum() {
        leaveQuorumAt(1);
        for (int timeSeconds = 5; timeSeconds <= 21; timeSeconds += 4) {
            leaveQuorumAt(timeSeconds);
            assertThat(gracePeriod.isActive(SECONDS.toNanos(timeSeconds))).isFalse();
        }

        leaveQuorumAt(26);
        assertThat(gracePeriod.isActive(SECONDS.toNanos(26))).isTrue();
    }

    private void leaveQuorumAt(int timeSeconds) {
        gracePeriod.recordConnection(SECONDS.toNanos(timeSeconds));
        gracePeriod.recordDisconnection(SECONDS.toNanos(timeSeconds));
    }
}
