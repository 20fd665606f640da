package dev.payoutdb.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The provider ID "bank" stands for a new token, "alias" for a new URL of that bank, and "other" for another bank. */
class AdapterReplacementTest {
    private static final int MAX_IN_FLIGHT_PAYOUTS = 700;
    private static final long TIMEOUT_MS = 120_000;

    private final GatewayFixture fixture =
            new GatewayFixture(1, Map.of(Setting.MAX_IN_FLIGHT_PAYOUTS, (long) MAX_IN_FLIGHT_PAYOUTS));
    private final ModelPrimary primary = new ModelPrimary(fixture, 0, action -> fixture.loop.schedule(10, action));
    private final FakeBank successor = new FakeBank(fixture.loop);

    @BeforeEach
    void createBacklog() {
        fixture.onSend = sent -> fixture.loop.schedule(10, () -> primary.receive(sent.envelope()));
        fixture.announcePrimary(0, 1);
        primary.createPayouts(3_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"bank", "alias"})
    void keepsTheInFlightLimitOfAHungBank(String providerId) {
        simulateHang(fixture.bank);
        simulateHang(successor);
        fixture.loop.advance(2_000);
        assertThat(fixture.bank.requestSizes.stream()
                        .mapToInt(Integer::intValue)
                        .sum())
                .isEqualTo(MAX_IN_FLIGHT_PAYOUTS);

        replaceAdapter(providerId);
        fixture.loop.advance(TIMEOUT_MS - 3_000);
        assertThat(successor.requestSizes).isEmpty();
        assertThat(fixture.conditions.collect()).extracting(Condition::getCode).contains("bank_slow");

        fixture.loop.advance(TIMEOUT_MS);
        assertThat(successor.requestSizes).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"bank", "alias"})
    void keepsRetryAfter(String providerId) {
        fixture.bank.findFailure = _ -> Optional.of(new SubmitResult.Throttled(60_000));
        fixture.loop.advance(2_000);

        replaceAdapter(providerId);
        fixture.loop.advance(57_000);
        assertThat(successor.requestSizes).isEmpty();

        fixture.loop.advance(20_000);
        assertThat(successor.receipts).isNotEmpty();
    }

    @Test
    void resumesAtOnceWhenANewTokenEndsTheFailures() {
        fixture.bank.findFailure = _ -> Optional.of(new SubmitResult.Unknown("HTTP status 403"));
        fixture.loop.advance(TIMEOUT_MS);

        replaceAdapter("bank");
        fixture.loop.advance(3_000);
        assertThat(successor.receipts).hasSizeGreaterThan(MAX_IN_FLIGHT_PAYOUTS);
    }

    @Test
    void sendsToAnotherBankWhileTheFirstHangs() {
        simulateHang(fixture.bank);
        fixture.loop.advance(2_000);

        replaceAdapter("other");
        fixture.loop.advance(10_000);
        assertThat(successor.receipts).hasSize(3_000 - MAX_IN_FLIGHT_PAYOUTS);
    }

    private void replaceAdapter(String providerId) {
        fixture.providerId = providerId;
        fixture.adapter = successor;
    }

    private static void simulateHang(FakeBank bank) {
        bank.latencyMs = TIMEOUT_MS;
        bank.findFailure = _ -> Optional.of(new SubmitResult.Unknown("timeout"));
    }
}
