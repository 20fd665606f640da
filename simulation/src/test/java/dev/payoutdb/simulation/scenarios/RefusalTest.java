package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A refusal, and the stop on resends after a false one, outlive the gateway and the primary that saw them. */
class RefusalTest extends Scenario {
    private static final long LAG_BOUND_MS = Setting.RECEIPT_LAG_BOUND_MS.getDefaultValue();
    private static final ReadResult EMPTY_LOOKUP = new ReadResult.Page(List.of(), "");

    /** The bank's log is not read again, so that only a lookup can reveal a false refusal. */
    private static ClusterConfig createConfig() {
        return new ClusterConfig().setShardCount(2).set(Setting.RECEIPT_LOG_INTERVAL_MS, 120_000);
    }

    @SeededTest
    void paysARefusedPayoutAfterTheLossOfItsPrimaryAndItsGateway(long seed) {
        start(seed);
        bank.setConnected("gateway-central", false);
        bank.setConnected("gateway-west", false);
        cluster.runFor(2_000);
        String key = writeThrottledPayout(0);
        runUntil("the refusal is committed", () -> getModel().findPayout(key).isLastBatchRefused());

        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        bank.clearFaults();

        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void paysARefusedPayoutWhoseGatewayLosesTheBank(long seed) {
        start(seed);
        String key = writeThrottledPayout(0);

        bank.setConnected("gateway-central", false);
        cluster.runFor(4_000);

        assertThat(bank.findReceipt(key)).isNotNull();
    }

    @SeededTest
    void paysARefusedPayoutWhoseGatewayStopsWhileLookupsFail(long seed) {
        start(seed);
        bank.overrideLookups(new ReadResult.Failed("timeout"));
        String key = writeThrottledPayout(0);
        Machine gateway = getMachine("gateway-central");

        gateway.stopInOrder(gateway::destroy);
        cluster.runFor(8_000);
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.UNCERTAIN);

        bank.overrideLookups(null);

        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void reportsARefusalFromTheFinalListOfAStoppedGateway(long seed) {
        start(seed);
        Machine gateway = getMachine("gateway-central");
        PacketFilter reports = network.dropPackets(matchFrom(gateway, MessageCase.BATCH_REPORT));
        String key = writeThrottledPayout(0);

        gateway.stopInOrder(() -> {});
        runUntil("the gateway stops", gateway::isShutDown);
        gateway.start();
        reports.remove();

        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void paysARefusedPayoutWhoseGatewayIsRemovedDuringAFailover(long seed) {
        start(seed);
        Machine gateway = getMachine("gateway-central");
        network.dropPackets(matchTo(firstPrimary, MessageCase.BATCH_REPORT));
        String key = writeThrottledPayout(0);
        isolate(firstPrimary);

        gateway.stopInOrder(gateway::destroy);
        cluster.runFor(OBSERVATION_MS);

        assertThat(gateway.isRunning()).isFalse();
        awaitReceipts(List.of(key));
    }

    @SeededTest
    void appendsNoRefusalAfterTheFinalOutcomeOfItsBatch(long seed) {
        start(seed);
        Machine gateway = getMachine("gateway-central");
        PacketFilter reports = network.holdPackets(packet ->
                packet.envelope().getBatchReport().getStatusesList().stream().anyMatch(PullStatus::hasRefusal));
        String key = writeThrottledPayout(0);
        awaitMatch(reports);
        PacketFilter outcomes = network.holdPackets(matchNewAppends(LogRecord.KindCase.OUTCOME));
        gateway.destroy();
        gateway.start();
        awaitMatch(outcomes);

        reports.remove();
        cluster.runFor(50);
        outcomes.remove();

        awaitState(key, PayoutState.UNCERTAIN);
        assertThat(countPath("outcome.closed")).isEqualTo(1);
        assertThat(getModel().findPayout(key).isLastBatchRefused()).isFalse();
    }

    @SeededTest
    void resendsNothingOnAnyShardAfterAFalseRefusalAndARestartOfAllGateways(long seed) {
        start(seed, createConfig());
        awaitState(writeFalselyRefusedPayout(0), PayoutState.PAID);
        cluster.runFor(1_000);
        cluster.getNodes(0).forEach(Machine::crash);
        cluster.getMachines(ProcessKind.GATEWAY).forEach(Machine::destroy);
        cluster.getMachines(ProcessKind.GATEWAY).forEach(Machine::start);
        cluster.getPrimary(1).crash();

        // From here on, a lookup would take each refusal for true.
        bank.overrideLookups(EMPTY_LOOKUP);
        String key = writeFalselyRefusedPayout(1);

        assertNotBatchedAgain(key, 20_000);
    }

    @SeededTest
    void keepsResendingAfterADeposedPrimaryFindsTheReceiptOfAResend(long seed) {
        start(seed, createConfig().setShardCount(1));
        String primaryName = firstPrimary.getName();
        PacketFilter lookups = network.holdPackets(matchFrom(firstPrimary, MessageCase.RECEIPT_READ)
                .and(packet -> packet.envelope().getReceiptRead().hasLookup()));
        String key = writeThrottledPayout(0);
        awaitMatch(lookups);
        PacketFilter partition = network.dropPackets(
                packet -> List.of(packet.source(), packet.destination()).contains(primaryName)
                        && !packet.envelope().hasReceiptRead()
                        && !packet.envelope().hasReceiptPage()
                        && !packet.envelope().hasBatchQuery());
        runUntil("the next primary resends the payout", () -> bank.findReceipt(key) != null);

        lookups.remove();
        cluster.runFor(1_000);
        partition.remove();
        cluster.runFor(3_000);

        awaitState(writeThrottledPayout(0), PayoutState.PAID);
    }

    @SeededTest
    void resendsAgainOnceTheTrustVersionIsRaised(long seed) {
        start(seed, createConfig());
        awaitState(writeFalselyRefusedPayout(0), PayoutState.PAID);
        assertNotBatchedAgain(writeThrottledPayout(0), 5_000);
        assertThat(firstPrimary.listConditionCodes()).contains("bank_processed_refused_request");

        cluster.reloadTopology(createConfig().set(Setting.REFUSAL_TRUST_VERSION, 2));
        cluster.runFor(3_000);

        awaitState(writeThrottledPayout(0), PayoutState.PAID);
        assertThat(firstPrimary.listConditionCodes()).doesNotContain("bank_processed_refused_request");
    }

    @SeededTest
    void doesNotTrustALookupThatOmitsAKnownReceipt(long seed) {
        start(seed, createConfig());
        awaitState(writePayout(), PayoutState.PAID);
        bank.overrideLookups(EMPTY_LOOKUP);

        assertNotBatchedAgain(writeFalselyRefusedPayout(1), 20_000);
    }

    @SeededTest
    void waitsForTheReceiptsOfARefusedRequestToBecomeVisible(long seed) {
        start(seed, createConfig());
        bank.overrideLookups(EMPTY_LOOKUP);

        assertNotBatchedAgain(writeFalselyRefusedPayout(0), 900);
    }

    @Test
    void doesNotResendARefusedRequestWhileLookupsFail() {
        start(1, createConfig().setShardCount(1));
        network.dropPackets(packet -> packet.envelope().getReceiptRead().hasScan());
        bank.overrideLookups(new ReadResult.Failed("HTTP status 500"));

        assertNotBatchedAgain(writeFalselyRefusedPayout(0), 700_000);
        cluster.runUntil("a lookup finds the receipt", 70_000, () -> countPath("outcome.closed") > 0);
    }

    @Test
    void resendsARefusedPayoutAfterLookupsHaveFailedForAnyTime() {
        start(1, createConfig().setShardCount(1));
        bank.overrideLookups(new ReadResult.Failed("HTTP status 500"));
        String key = writeThrottledPayout(0);
        assertNotBatchedAgain(key, 700_000);

        cluster.runFor(60_000);

        awaitState(key, PayoutState.PAID);
    }

    /** The bank itself fails the test at a key's second arrival. */
    @ParameterizedTest
    @CsvSource({
        "3000, false, false",
        "3000, true, false",
        "3000, true, true",
        "200000, true, false",
        "200000, false, true"
    })
    void paysAFalselyRefusedPayoutOnceAtALaggingBank(long lagMs, boolean hasEarlierPayout, boolean hasLaterPayouts) {
        startWithDefaultLagBound(new ClusterConfig());
        if (hasEarlierPayout) {
            awaitState(writePayout(), PayoutState.PAID);
        }
        bank.setLagBoundMs(lagMs);
        String key =
                writeRefusedPayout(0, new BankFaults(0, 0, 0, 0, 0, 1, lagMs, 0, 1), "bank.refusal-after-acceptance");
        for (int index = 0; hasLaterPayouts && index < 3; index++) {
            awaitState(writePayout(), PayoutState.PAID);
        }

        assertNotBatchedAgain(key, lagMs + 70_000);
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.PAID);
    }

    @ParameterizedTest
    @CsvSource({
        "0, 32000, 2000, PENDING",
        "1, 32000, 2000, PENDING",
        "0, 1, 2000, PENDING",
        "0, 32000, 20000, UNCERTAIN",
        "1, 32000, 20000, UNCERTAIN",
        "0, 1, 20000, UNCERTAIN"
    })
    void paysOtherPayoutsWhileARefusedOneWaits(
            int laterShard, int maxInFlightPayouts, long idleMs, PayoutState expectedState) {
        startWithDefaultLagBound(
                new ClusterConfig().setShardCount(2).set(Setting.MAX_IN_FLIGHT_PAYOUTS, maxInFlightPayouts));
        String key = writeThrottledPayout(0);
        assertNotBatchedAgain(key, idleMs);
        assertThat(firstPrimary.listConditionCodes()).contains("refusal_unverified");

        for (int index = 0; index < 5; index++) {
            awaitState(write(createSession(), clients.createRequest(laterShard, laterShard)), PayoutState.PAID);
        }

        assertNotBatchedAgain(key, LAG_BOUND_MS - 20_000 - idleMs);
        assertThat(readPayout(key).getState()).isEqualTo(expectedState);
        awaitState(key, PayoutState.PAID);
    }

    @ParameterizedTest
    @CsvSource({"300000, 0, false", "1500, 20000, true"})
    void reportsTheStatedLagBoundBeforeTheFirstLookup(long configuredMs, long statedMs, boolean expectsCondition) {
        start(2, new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, configuredMs));
        bank.setStatedLagBoundMs(statedMs);
        bank.overrideLookups(new ReadResult.Failed("timeout"));
        String key = writeThrottledPayout(0);
        cluster.runFor(2_000);

        boolean hasCondition = firstPrimary.listConditionCodes().contains("refusal_unverified");

        bank.overrideLookups(null);
        awaitState(key, PayoutState.PAID);
        assertThat(hasCondition).isEqualTo(expectsCondition);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesTheWaitAfterAFailover(boolean isClockAhead) {
        startWithDefaultLagBound(new ClusterConfig());
        String key = writeThrottledPayout(0);
        assertNotBatchedAgain(key, LAG_BOUND_MS / 2);
        if (isClockAhead) {
            cluster.getNodes(0).stream()
                    .filter(node -> !node.equals(firstPrimary))
                    .forEach(node -> node.getLoop().stepWallClock(LAG_BOUND_MS));
        }

        long promotionMs = timePromotion(firstPrimary::crash);

        assertNotBatchedAgain(key, LAG_BOUND_MS / 2 - promotionMs - 1_000);
        awaitState(key, PayoutState.PAID);
    }

    @Test
    void resendsAfterTheBoundOfRefusals() {
        startWithDefaultLagBound(new ClusterConfig().set(Setting.REFUSAL_LAG_BOUND_MS, 10_000));
        String key = writeThrottledPayout(0);

        assertNotBatchedAgain(key, 9_000);
        awaitState(key, PayoutState.PAID);
    }

    @Test
    void resendsAfterTheLagBoundWithoutALaterRequest() {
        startWithDefaultLagBound(new ClusterConfig());
        String key = writeThrottledPayout(0);

        assertNotBatchedAgain(key, Setting.RECEIPT_LAG_BOUND_MS.getDefaultValue() - 1_000);
        awaitState(key, PayoutState.PAID);
    }

    @ParameterizedTest
    @CsvSource({"60000, false", "300000, true"})
    void isolatesARejectedPayoutThatReturnsAfterTheLagBound(long lagBoundMs, boolean declaresStatuses) {
        start(2, new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, lagBoundMs));
        if (declaresStatuses) {
            declareNotProcessedStatus();
        }
        List<String> keys = writeWhilePaused(() -> writePayouts(30));
        bank.rejectPayout(keys.getFirst());

        cluster.runUntil(
                "the payout is rejected twice by itself",
                3 * lagBoundMs + TIMEOUT_MS,
                () -> bank.countSoleRejections(keys.getFirst()) >= 2);
        assertThat(bank.getReceipts()).hasSize(keys.size() - 1);
        assertThat(readPayout(keys.getFirst()).getState()).isEqualTo(PayoutState.PENDING);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "100, true", "148, true", "149, true", "100, false", "148, false"})
    void paysTheValidPayoutsOfARejectedRequestOnAnIdleCluster(int rejectedIndex, boolean declaresStatuses) {
        startWithDefaultLagBound(new ClusterConfig());
        if (declaresStatuses) {
            declareNotProcessedStatus();
        }
        List<String> keys = new ArrayList<>(writeWhilePaused(() -> writePayouts(150)));
        bank.rejectPayout(keys.remove(rejectedIndex));
        // The wait after the resume.
        cluster.runFor(LAG_BOUND_MS);

        cluster.runFor(LAG_BOUND_MS + TIMEOUT_MS);
        assertThat(bank.getReceipts()).hasSizeGreaterThanOrEqualTo(150 - 32);
        // The batch size must not depend on the memory of a primary.
        awaitPromotionAfter(firstPrimary::crash);
        cluster.runFor(LAG_BOUND_MS);

        awaitReceipts(keys);
    }

    /** A request of one payout is the likeliest to overtake a large one that the bank processes despite its 429. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "1, true"})
    void verifiesNoThrottledRequestByALaterPayout(int shardCount, boolean failsOver) {
        startWithDefaultLagBound(new ClusterConfig().setShardCount(shardCount));
        declareNotProcessedStatus();
        List<String> keys = writeWhilePaused(() -> IntStream.range(0, 5 * shardCount)
                .mapToObj(index -> write(createSession(), clients.createRequest(index % shardCount, 0)))
                .toList());
        // The read that follows the pause is not throttled.
        bank.addSendObserver((_, _) -> {
            if (countPath("bank.throttled") == 0) {
                bank.setFaults(BankFaults.createRefusals(1, 0, 0));
            }
        });
        // The payouts wait for the lag bound after the resume.
        cluster.runUntil("the bank throttles", LAG_BOUND_MS + TIMEOUT_MS, () -> countPath("bank.throttled") > 0);
        bank.setFaults(BankFaults.NONE);
        if (failsOver) {
            setBankConnected(false);
            cluster.runFor(1_000);
            awaitPromotionAfter(firstPrimary::crash);
            setBankConnected(true);
        }

        awaitState(writePayout(), PayoutState.PAID);
        cluster.runFor(TIMEOUT_MS);

        assertThat(keys).anyMatch(key -> bank.findReceipt(key) == null);
        cluster.runFor(Setting.RECEIPT_LAG_BOUND_MS.getDefaultValue());
        awaitReceipts(keys);
    }

    @Test
    void paysOnceIfALaterRequestOvertakesAFalselyThrottledOne() {
        overtakeFalseRefusal(429, new ClusterConfig());

        assertTwoPayoutsArriveOnce();
    }

    @Test
    void paysOnceIfALaterRequestOvertakesAFalselyRejectedOne() {
        overtakeFalseRefusal(422, new ClusterConfig());

        assertTwoPayoutsArriveOnce();
    }

    @ParameterizedTest
    @ValueSource(ints = {422, 429})
    void paysAnOvertakenFalseRefusalOnceIfTheLookupDelayIsTheLagBound(int status) {
        overtakeFalseRefusal(
                status,
                new ClusterConfig()
                        .set(Setting.REFUSAL_LOOKUP_DELAY_MS, Setting.RECEIPT_LAG_BOUND_MS.getDefaultValue()));

        assertTwoPayoutsArriveOnce();
    }

    /** The bank refuses one payout with {@code status}, pays a second at once, and logs the first just within its lag bound. */
    private void overtakeFalseRefusal(int status, ClusterConfig config) {
        startWithDefaultLagBound(config);
        declareNotProcessedStatus();
        bank.refuseAndHoldNextRequest(
                status == 429 ? new SubmitResult.Throttled(0) : new SubmitResult.Rejected("HTTP " + status, true),
                Setting.RECEIPT_LAG_BOUND_MS.getDefaultValue() - 1_000);
        writePayout();
        runUntil("the bank refuses a request", () -> countPath("bank.held-refusal") > 0);
        cluster.runFor(1_000);
        awaitState(writePayout(), PayoutState.PAID);
    }

    /** The bank itself fails the test at a key's second arrival. */
    private void assertTwoPayoutsArriveOnce() {
        cluster.runFor(Setting.RECEIPT_LAG_BOUND_MS.getDefaultValue() + OBSERVATION_MS);
        assertThat(bank.getReceipts()).hasSize(2);
    }

    private void declareNotProcessedStatus() {
        Topology topology = TopologyEdits.setProvider(
                cluster.getTopology(),
                new ProviderSpec(cluster.getTopology().getProvider().id(), List.of(), List.of(), List.of(422)));
        cluster.getMachines().forEach(machine -> machine.setTopology(topology));
        cluster.runFor(OBSERVATION_MS);
    }

    private void startWithDefaultLagBound(ClusterConfig config) {
        start(2, config.set(Setting.RECEIPT_LAG_BOUND_MS, Setting.RECEIPT_LAG_BOUND_MS.getDefaultValue()));
    }

    private String writeThrottledPayout(int shard) {
        return writeRefusedPayout(shard, BankFaults.createRefusals(1, 0, 0), "bank.throttled");
    }

    private String writeFalselyRefusedPayout(int shard) {
        return writeRefusedPayout(shard, BankFaults.createRefusals(0, 0, 1), "bank.refusal-after-acceptance");
    }

    private String writeRefusedPayout(int shard, BankFaults faults, String pathName) {
        long refusalCount = countPath(pathName);
        bank.setFaults(faults);
        String key = write(createSession(), clients.createRequest(shard, shard));
        runUntil("the bank refuses a request", () -> countPath(pathName) > refusalCount);
        bank.setFaults(BankFaults.NONE);
        return key;
    }

    private void assertNotBatchedAgain(String key, long durationMs) {
        long batchPosition = cluster.getMonitor().findPayout(key).getLastBatch().position();
        cluster.runFor(durationMs);
        bank.overrideLookups(null);
        assertThat(cluster.getMonitor().findPayout(key).getLastBatch().position())
                .isEqualTo(batchPosition);
    }
}
