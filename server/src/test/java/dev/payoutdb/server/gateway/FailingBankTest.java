package dev.payoutdb.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One gateway with a backlog, and a bank that fails, refuses or is slow. */
class FailingBankTest {
    private static final int SHARD_COUNT = 4;
    private static final int BACKLOG_COUNT = 60_000;
    private static final long MAX_IN_FLIGHT_PAYOUTS = 8_000;

    private final GatewayFixture fixture =
            new GatewayFixture(SHARD_COUNT, Map.of(Setting.MAX_IN_FLIGHT_PAYOUTS, MAX_IN_FLIGHT_PAYOUTS));
    private final FakeBank bank = fixture.bank;
    private final ManualLoop loop = fixture.loop;
    private final List<ModelPrimary> primaries = IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> new ModelPrimary(fixture, shard, action -> loop.schedule(10, action)))
            .toList();

    @BeforeEach
    void createBacklog() {
        fixture.onSend = sent -> loop.schedule(
                10, () -> primaries.get(sent.envelope().getShard()).receive(sent.envelope()));
        IntStream.range(0, SHARD_COUNT).forEach(shard -> fixture.announcePrimary(shard, 1));
        primaries.forEach(primary -> primary.createPayouts(BACKLOG_COUNT / SHARD_COUNT));
    }

    @Test
    void losesOneWindowToAnOutageAndThenProbesWithSinglePayouts() {
        bank.findFailure = _ -> Optional.of(new SubmitResult.Unknown("HTTP status 422: INSUFFICIENT_FUNDS"));
        loop.advance(120_000);
        int lostCount = countSubmittedPayouts();
        assertThat(lostCount).isLessThan(6_020);
        assertThat(bank.requestSizes).endsWith(1, 1, 1, 1, 1);
        assertThat(fixture.conditions.collect())
                .anySatisfy(condition -> assertThat(condition.getMessage()).contains("INSUFFICIENT_FUNDS"));
        repairBankAndAssertArrivals(BACKLOG_COUNT - lostCount);
    }

    /** The delay grows from 0.5 s to 30 s. */
    @Test
    void backsOffFromAFailingProbe() {
        bank.probeOverride = Optional.of(new ReadResult.Failed("HTTP status 400"));
        loop.advance(10_000);
        int submittedCount = countSubmittedPayouts();
        int probeCount = bank.probeCount;
        assertThat(probeCount).isBetween(2, 9);

        loop.advance(120_000);

        assertThat(bank.probeCount - probeCount).isBetween(3, 12);
        assertThat(countSubmittedPayouts()).isEqualTo(submittedCount);
    }

    @Test
    void keepsTheBacklogWhileHalfOfTheRequestsAreLost() {
        Random random = new Random(1);
        bank.findFailure = _ ->
                Optional.<SubmitResult>of(new SubmitResult.Unknown("reset")).filter(_ -> random.nextBoolean());
        loop.advance(60_000);
        assertThat(countSubmittedPayouts() - bank.receipts.size()).isLessThan(15_000);
    }

    @Test
    void opensTheCircuitForAnswersWithoutReceipts() {
        bank.findFailure = _ -> Optional.of(new SubmitResult.Answered(List.of()));
        loop.advance(20_000);
        assertThat(countSubmittedPayouts()).isLessThan(6_020);
        assertThat(getConditionCodes()).containsExactly("bank_circuit_open");
    }

    @Test
    void boundsThePayoutsInFlightAtASlowBank() {
        bank.latencyMs = 35_000;
        for (int round = 0; round < 4; round++) {
            int earlierCount = bank.receipts.size();
            loop.advance(35_000);
            assertThat(bank.receipts.size() - earlierCount).isBetween(5_000, (int) MAX_IN_FLIGHT_PAYOUTS);
        }
        assertThat(getConditionCodes()).containsExactly("bank_slow");
        bank.latencyMs = 40;
        repairBankAndAssertArrivals(BACKLOG_COUNT);
    }

    @Test
    void sendsNothingBeforeALongRetryAfter() {
        bank.findFailure = _ -> Optional.of(new SubmitResult.Throttled(300_000));
        loop.advance(1_000);
        int requestCount = bank.requestSizes.size();
        loop.advance(298_000);
        assertThat(bank.requestSizes).hasSize(requestCount);
        assertThat(bank.lookupCount).isZero();
        assertThat(getConditionCodes()).containsExactly("bank_throttling");
        repairBankAndAssertArrivals(BACKLOG_COUNT);
    }

    @Test
    void losesNothingWhileTheBankRejectsEveryRequest() {
        bank.findFailure = _ -> Optional.of(new SubmitResult.Rejected("INSUFFICIENT_FUNDS", true));
        loop.advance(120_000);
        assertThat(bank.receipts).isEmpty();
        repairBankAndAssertArrivals(BACKLOG_COUNT);
    }

    @Test
    void paysAllButThePayoutsThatTheBankRejects() {
        List<String> rejectedKeys = primaries.stream()
                .flatMap(primary -> IntStream.of(0, 1, 2, 7_777).mapToObj(List.copyOf(primary.pendingKeys)::get))
                .toList();
        bank.findFailure = bodies -> rejectedKeys.stream()
                .map(GatewayFixture::createBody)
                .filter(bodies::contains)
                .findFirst()
                .map(_ -> new SubmitResult.Rejected("INVALID_ACCOUNT", true));
        loop.advance(30_000);
        assertThat(bank.getArrivedKeys()).doesNotHaveDuplicates().hasSize(BACKLOG_COUNT - rejectedKeys.size());
        loop.advance(60_000);
        assertThat(primaries.stream().flatMap(primary -> primary.soleRejections.keySet().stream()))
                .containsExactlyInAnyOrderElementsOf(rejectedKeys);
        assertThat(primaries.stream().flatMap(primary -> primary.soleRejections.values().stream()))
                .allMatch(rejection -> rejection.getError().equals("INVALID_ACCOUNT") && rejection.getCount() >= 5);
        assertThat(bank.getArrivedKeys()).hasSize(BACKLOG_COUNT - rejectedKeys.size());
    }

    private void repairBankAndAssertArrivals(int expectedCount) {
        bank.findFailure = _ -> Optional.empty();
        loop.advance(80_000);
        assertThat(bank.getArrivedKeys()).doesNotHaveDuplicates().hasSize(expectedCount);
        assertThat(getConditionCodes()).isEmpty();
    }

    private int countSubmittedPayouts() {
        return bank.requestSizes.stream().mapToInt(Integer::intValue).sum();
    }

    private List<String> getConditionCodes() {
        return fixture.conditions.collect().stream()
                .filter(condition -> condition.getSubject().equals("bank"))
                .map(Condition::getCode)
                .toList();
    }
}
