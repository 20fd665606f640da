package dev.payoutdb.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InFlightLimitTest {
    private static final int MAX_IN_FLIGHT_PAYOUTS = 1_000;
    private static final long TIMEOUT_MS = 120_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 990, 1_000})
    void sendsAHungBankNoMoreThanTheLimitAndThenSinglePayouts(int firstCount) {
        GatewayFixture fixture =
                new GatewayFixture(1, Map.of(Setting.MAX_IN_FLIGHT_PAYOUTS, (long) MAX_IN_FLIGHT_PAYOUTS));
        ModelPrimary primary = new ModelPrimary(fixture, 0, action -> fixture.loop.schedule(10, action));
        fixture.onSend = sent -> fixture.loop.schedule(10, () -> primary.receive(sent.envelope()));
        fixture.bank.latencyMs = TIMEOUT_MS;
        fixture.bank.findFailure = _ -> Optional.of(new SubmitResult.Unknown("timeout"));
        fixture.announcePrimary(0, 1);
        primary.createPayouts(firstCount);
        fixture.loop.advance(2_000);

        primary.createPayouts(3_000);
        fixture.loop.advance(TIMEOUT_MS - 3_000);
        assertThat(countSubmittedPayouts(fixture)).isEqualTo(MAX_IN_FLIGHT_PAYOUTS);

        fixture.loop.advance(TIMEOUT_MS);
        assertThat(countSubmittedPayouts(fixture)).isEqualTo(MAX_IN_FLIGHT_PAYOUTS + 1);
    }

    private static int countSubmittedPayouts(GatewayFixture fixture) {
        return fixture.bank.requestSizes.stream().mapToInt(Integer::intValue).sum();
    }
}
