package dev.payoutdb.server.node.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BankOutagesTest {
    private static final BankOutages.Bounds BOUNDS = new BankOutages.Bounds(5_000, 300_000);

    private final BankOutages outages = new BankOutages(0);

    @ParameterizedTest
    @CsvSource({"4999, 5000", "5000, 300000"})
    void waitsForTheLagBoundOnlyAfterALongOutage(long outageMs, long expectedWaitMs) {
        outages.recordAvailability(outageMs, 0, BOUNDS);

        assertThat(outages.getReadAfterMs(BOUNDS)).isEqualTo(outageMs + expectedWaitMs);
    }

    @Test
    void keepsAnEstablishedOutageThatAGatewayHasNotNoticed() {
        outages.recordUnavailability(1_000, BOUNDS);
        outages.recordUnavailability(6_000, BOUNDS);

        outages.recordAvailability(7_000, 60_000, BOUNDS);

        assertThat(outages.getLongReadAfterMs(BOUNDS)).isEqualTo(6_000 + BOUNDS.lagBoundMs());
    }
}
