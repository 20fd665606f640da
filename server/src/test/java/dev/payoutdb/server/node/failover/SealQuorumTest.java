package dev.payoutdb.server.node.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.WitnessStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class SealQuorumTest {
    private static final WitnessStatus READMITTED =
            WitnessStatus.newBuilder().setReadmitted(true).build();
    private static final WitnessStatus RESTARTED = WitnessStatus.getDefaultInstance();
    private static final WitnessStatus EMPTY =
            WitnessStatus.newBuilder().setEmptySinceReadmission(true).build();

    @Test
    void acceptsTwoWitnessesOnlyIfBothAreReadmitted() {
        assertThat(SealQuorum.isSufficient(List.of(READMITTED, READMITTED), 0)).isTrue();
        assertThat(SealQuorum.isSufficient(List.of(READMITTED, RESTARTED), 0)).isFalse();
    }

    @Test
    void acceptsAllThreeWitnessesOnlyIfAtMostOneWasEmpty() {
        assertThat(SealQuorum.isSufficient(List.of(RESTARTED, RESTARTED, EMPTY), 0))
                .isTrue();
        assertThat(SealQuorum.isSufficient(List.of(READMITTED, EMPTY, EMPTY), 0))
                .isFalse();
    }

    @Test
    void ignoresWitnessesThatMissedAForcedFailover() {
        WitnessStatus current = READMITTED.toBuilder().setForcedEpoch(7).build();
        assertThat(SealQuorum.isSufficient(List.of(READMITTED, READMITTED, current), 7))
                .isFalse();
        assertThat(SealQuorum.isSufficient(List.of(current, current), 7)).isTrue();
    }
}
