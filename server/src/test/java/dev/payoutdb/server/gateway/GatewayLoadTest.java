package dev.payoutdb.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.gateway.FakeBank.Behavior;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a gateway against model primaries in virtual time. */
class GatewayLoadTest {
    private static final int STEP_MS = 10;

    private Map<Setting, Long> settings = Map.of();
    private GatewayFixture fixture;
    private List<ModelPrimary> primaries;

    @ParameterizedTest(name = "{0} of 40 shards at {1}/s, round trip {2} ms, limit {3} requests/s")
    @CsvSource({
        "40, 300, 25, 100",
        "40, 300, 140, 100",
        "1, 12000, 25, 100",
        "1, 12000, 140, 100",
        "1, 60000, 140, 100",
        "40, 2000, 140, 100",
        "40, 3000, 140, 0"
    })
    void keepsUpWithTheOfferedLoad(int activeShardCount, int shardRate, int roundTripMs, int requestRate) {
        createCluster(40, action -> fixture.loop.schedule(roundTripMs / 2, action));
        fixture.bank.limits = new BankProvider.Limits(1_000, requestRate);
        int seconds = 4;
        for (int step = 0; step < seconds * 1_000 / STEP_MS; step++) {
            for (int shard = 0; shard < primaries.size(); shard++) {
                primaries.get(shard).createPayouts(shard < activeShardCount ? shardRate * STEP_MS / 1_000 : 0);
            }
            fixture.loop.advance(STEP_MS);
        }
        int offeredRate = activeShardCount * shardRate;
        int unsentCount = seconds * offeredRate - fixture.bank.receipts.size();
        assertThat(unsentCount).as("unsent payouts").isLessThan(offeredRate * 400 / 1_000);
        assertThat(primaries)
                .allSatisfy(primary -> assertThat(primary.abandonedCount).isZero());
        if (requestRate > 0) {
            assertThat(fixture.bank.requestSizes).hasSizeLessThanOrEqualTo(seconds * requestRate + 2);
        }
    }

    @Test
    void sendsThePeakOfTheTargetToASlowBank() {
        createCluster(40, action -> fixture.loop.schedule(12, action));
        fixture.bank.limits = new BankProvider.Limits(5_000, 60);
        fixture.bank.latencyMs = 200;
        fixture.bank.probeLatencyMs = 200;
        int offeredRate = 120_000;
        int seconds = 8;
        for (int step = 0; step < seconds * 1_000 / STEP_MS; step++) {
            primaries.forEach(primary -> primary.createPayouts(offeredRate / 40 * STEP_MS / 1_000));
            fixture.loop.advance(STEP_MS);
        }

        assertThat(seconds * offeredRate - fixture.bank.receipts.size())
                .as("unsent payouts")
                .isLessThan(offeredRate * 400 / 1_000);
        assertThat(primaries)
                .allSatisfy(primary -> assertThat(primary.abandonedCount).isZero());
    }

    @ParameterizedTest(name = "{0} payouts a request, {1} requests/s, latency {2} ms")
    @CsvSource({
        "5000, 60, 300, true",
        "1000, 200, 300, true",
        "1000, 120, 300, true",
        "2000, 60, 300, true",
        "2000, 60, 450, true",
        "1000, 100, 450, true",
        "5000, 60, 2000, false"
    })
    void asksForAnotherGatewayWhileItsPayoutsInFlightLimitAResponsiveBank(
            int requestSize, int requestRate, int latencyMs, boolean expected) {
        settings = Map.of(Setting.MAX_IN_FLIGHT_PAYOUTS, 32_000L);
        createCluster(40, action -> fixture.loop.schedule(12, action));
        fixture.bank.limits = new BankProvider.Limits(requestSize, requestRate);
        fixture.bank.latencyMs = latencyMs;
        primaries.forEach(primary -> primary.createPayouts(25_000));
        fixture.loop.advance(3_000);
        List<Boolean> statements = new ArrayList<>();
        Consumer<GatewayFixture.Sent> forward = fixture.onSend;
        fixture.onSend = sent -> {
            if (sent.envelope().getPull().getMaxPayouts() > 0) {
                statements.add(sent.envelope().getPull().getSaturated());
            }
            forward.accept(sent);
        };

        fixture.loop.advance(3_000);

        assertThat(statements).containsOnly(expected);
    }

    @ParameterizedTest(name = "{1} requests/s of {0} payouts")
    @CsvSource({"1000, 100", "100, 20", "50, 5"})
    void sharesASaturatedProviderFairlyAndHoldsLittle(int requestSize, int requestRate) {
        createCluster(40, action -> fixture.loop.schedule(70, action));
        fixture.bank.limits = new BankProvider.Limits(requestSize, requestRate);
        int capacity = requestSize * requestRate;
        int seconds = 400 / requestRate;
        primaries.forEach(primary -> primary.createPayouts(2 * seconds * capacity / 40));
        int maxOpenCount = 0;
        for (int step = 0; step < seconds * 1_000 / STEP_MS; step++) {
            fixture.loop.advance(STEP_MS);
            int openCount = primaries.stream()
                    .flatMap(primary -> primary.openBatches.values().stream())
                    .mapToInt(List::size)
                    .sum();
            maxOpenCount = Math.max(maxOpenCount, openCount);
        }
        assertThat(fixture.bank.receipts.size())
                .isBetween(seconds * capacity * 8 / 10, seconds * capacity + 2 * requestSize);
        assertThat(maxOpenCount).as("payouts that a crash could affect").isLessThan(capacity / 2 + 2 * requestSize);
        assertThat(primaries).allSatisfy(primary -> {
            assertThat(primary.abandonedCount).isZero();
            assertThat(primary.createdCount - primary.pendingKeys.size()).isGreaterThan(seconds * capacity / 40 / 2);
        });
    }

    /**
     * A crash leaves unsent the batch of every pull that is not yet written, also if the primary has still to answer it.
     * The oldest such pull therefore bounds the loss: it must not be older than one round trip and the wait for a permit.
     */
    @ParameterizedTest(name = "{0} shards, round trip {1} ms, limit {2} requests/s")
    @CsvSource({
        "1, 24, 100, 5",
        "1, 140, 100, 5",
        "1, 140, 200, 5",
        "1, 24, 20, 50",
        "4, 24, 100, 25",
        "40, 140, 100, 100"
    })
    void drainsABacklogAndLeavesOnePullCycleUnsent(
            int shardCount, int roundTripMs, int requestRate, int maxPermitWaitMs) {
        createCluster(shardCount, action -> fixture.loop.schedule(roundTripMs / 2, action));
        fixture.bank.limits = new BankProvider.Limits(1_000, requestRate);
        int backlogCount = 200_000;
        primaries.forEach(primary -> primary.createPayouts(backlogCount / shardCount));
        List<Integer> arrivalCounts = new ArrayList<>();
        List<Integer> pulledCounts = new ArrayList<>();
        AtomicInteger pulledCount = new AtomicInteger();
        Consumer<GatewayFixture.Sent> forward = fixture.onSend;
        fixture.onSend = sent -> {
            pulledCount.addAndGet(sent.envelope().getPull().getMaxPayouts());
            forward.accept(sent);
        };
        while (fixture.bank.receipts.size() < backlogCount) {
            fixture.loop.advance(1);
            arrivalCounts.add(fixture.bank.receipts.size());
            pulledCounts.add(Math.min(pulledCount.get(), backlogCount));
        }

        // A batch can wait for the permit that one probe has taken.
        int probePermitMs = 1_000 / requestRate;
        int longestCycleMs = 0;
        int maxUnsentCount = 0;
        for (int crashMs = 0, sentMs = 0; crashMs < arrivalCounts.size(); crashMs++) {
            while (arrivalCounts.get(sentMs) < pulledCounts.get(crashMs)) {
                sentMs++;
            }
            longestCycleMs = Math.max(longestCycleMs, sentMs - crashMs);
            maxUnsentCount = Math.max(maxUnsentCount, pulledCounts.get(crashMs) - arrivalCounts.get(crashMs));
        }
        assertThat(longestCycleMs)
                .as("longest time from pull to write")
                .isLessThanOrEqualTo(roundTripMs + maxPermitWaitMs + probePermitMs);
        assertThat(maxUnsentCount)
                .as("payouts pulled and unsent")
                .isLessThanOrEqualTo(requestRate * longestCycleMs + 1_000);
        assertThat(fixture.bank.probeCount)
                .as("probes: the first, and then one a second")
                .isLessThanOrEqualTo(2 + arrivalCounts.size() / 1_000);
        int expectedDrainMs = backlogCount / Math.min(requestRate, 100) + fixture.bank.probeCount * probePermitMs;
        assertThat(arrivalCounts).as("milliseconds to drain").hasSizeLessThan(expectedDrainMs + 4 * roundTripMs + 100);
    }

    /** The primary needs 20 ms for a batch, so it hands over 50,000 payouts a second however many pulls are open. */
    @ParameterizedTest(name = "round trip {0} ms")
    @ValueSource(ints = {24, 140})
    void queuesFewPullsAtASaturatedPrimary(int roundTripMs) {
        int batchCostMs = 20;
        createCluster(1, action -> fixture.loop.schedule(roundTripMs / 2, action));
        AtomicInteger pullCount = new AtomicInteger();
        AtomicLong busyUntilMs = new AtomicLong(fixture.loop.monotonicMillis());
        Consumer<GatewayFixture.Sent> forward = fixture.onSend;
        fixture.onSend = sent -> {
            long nowMs = fixture.loop.monotonicMillis();
            if (sent.envelope().hasPull()) {
                pullCount.incrementAndGet();
                busyUntilMs.set(Math.max(nowMs, busyUntilMs.get()) + batchCostMs);
            }
            fixture.loop.schedule(Math.max(0, busyUntilMs.get() - nowMs), () -> forward.accept(sent));
        };
        primaries.getFirst().createPayouts(300_000);
        int maxUnsentBatchCount = 0;
        for (int elapsedMs = 0; elapsedMs < 5_000; elapsedMs++) {
            fixture.loop.advance(1);
            maxUnsentBatchCount = Math.max(maxUnsentBatchCount, pullCount.get() - fixture.bank.requestSizes.size());
        }
        double batchesPerCycle = (double) (roundTripMs + batchCostMs) / batchCostMs;
        assertThat(maxUnsentBatchCount).isLessThanOrEqualTo((int) Math.ceil(1.5 * batchesPerCycle) + 1);
        assertThat(fixture.bank.receipts).hasSizeGreaterThan(200_000);
    }

    @Test
    void pullsNoFasterThanASlowAdapterSends() {
        createCluster(40, action -> fixture.loop.schedule(70, action));
        fixture.bank.submitCostMs = 50;
        primaries.forEach(primary -> primary.createPayouts(10_000));
        fixture.loop.advance(10_000);
        assertThat(fixture.bank.receipts).hasSizeGreaterThan(150_000);
        assertThat(primaries)
                .allSatisfy(primary -> assertThat(primary.abandonedCount).isZero());
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void sendsEveryPayoutExactlyOnceThroughFaultsAndOrderlyRestarts(long seed) {
        Random random = new Random(seed);
        createCluster(3, action -> {
            int copyCount = random.nextInt(10) < 8 ? 1 : 2 * random.nextInt(2);
            for (int copy = 0; copy < copyCount; copy++) {
                fixture.loop.schedule(random.nextInt(random.nextInt(10) == 0 ? 1_500 : 30), action);
            }
        });
        List<Behavior> behaviors = List.of(Behavior.values());
        fixture.bank.nextBehavior = () -> random.nextInt(4) == 0 ? behaviors.get(random.nextInt(4)) : Behavior.ANSWER;
        int loadStepCount = 4_000;
        for (int step = 0; step < 2 * loadStepCount; step++) {
            ModelPrimary primary = primaries.get(random.nextInt(primaries.size()));
            primary.createPayouts(step < loadStepCount ? random.nextInt(4) : 0);
            if (random.nextInt(20) == 0) {
                primary.queryOpenBatches();
            }
            if (step < loadStepCount && random.nextInt(200) == 0) {
                primary.startNextEpoch();
                fixture.bank.limits = new BankProvider.Limits(random.nextInt(20, 200), 50 * random.nextInt(2));
            }
            if (step < loadStepCount && step % 700 == 699) {
                fixture.gateway.stop(fixture::startIncarnation);
            }
            fixture.loop.advance(STEP_MS);
        }
        assertThat(fixture.bank.getArrivedKeys())
                .doesNotHaveDuplicates()
                .hasSize(primaries.stream()
                        .mapToInt(primary -> primary.createdCount)
                        .sum());
        assertThat(primaries)
                .allSatisfy(primary -> assertThat(primary.abandonedCount).isPositive());
    }

    private void createCluster(int shardCount, Consumer<Runnable> transmit) {
        fixture = new GatewayFixture(shardCount, settings);
        primaries = IntStream.range(0, shardCount)
                .mapToObj(shard -> new ModelPrimary(fixture, shard, transmit))
                .toList();
        fixture.onSend = sent ->
                transmit.accept(() -> primaries.get(sent.envelope().getShard()).receive(sent.envelope()));
        IntStream.range(0, shardCount).forEach(shard -> fixture.announcePrimary(shard, 1));
    }
}
