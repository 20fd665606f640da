package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every kind of payout is delivered by other means during every kind of outage, on a shard that has had no batch in it. The bank lists
 * each delivery one lag bound later, and fails a test at a key's second arrival.
 */
class ManualDeliveryTest extends HoldScenario {
    private static final long SEED = 2;
    private static final long LAG_BOUND_MS = 12_000;
    private static final long OUTAGE_MS = 12_000;
    private static final String FIRST_BANK = "bank";
    private static final ProviderSpec SECOND_BANK = new ProviderSpec("second", List.of(), List.of(FIRST_BANK));

    enum Outage {
        PAUSE,
        DISCONNECTION,
        LOST_REQUESTS,
        REFUSALS,
        UNWRITTEN_REQUESTS,
        HANGING_REQUESTS
    }

    enum Payout {
        PENDING,
        HELD,
        CANCELLED_DURING_OUTAGE,
        CANCELLED_DURING_WAIT,
        DELIVERED_WITH_OTHER_ACCOUNT
    }

    enum Ending {
        RECOVERY,
        FAILOVER,
        CHANGE_OF_BANK
    }

    static Stream<Arguments> listCases() {
        return Lists.<Object>cartesianProduct(
                        List.of(Outage.values()), List.of(Payout.values()), List.of(Ending.values()))
                .stream()
                .map(values -> Arguments.of(values.toArray()));
    }

    /** No periodic read finds a delivery in time, and one unanswered payout fills a gateway's window. */
    private void startWithRareReads() {
        startPayroll(
                SEED,
                new ClusterConfig()
                        .set(Setting.RECEIPT_LAG_BOUND_MS, LAG_BOUND_MS)
                        .set(Setting.RECEIPT_LOG_INTERVAL_MS, 100_000)
                        .set(Setting.MAX_IN_FLIGHT_PAYOUTS, 1));
        awaitState(writeToShard(HOME_SHARD), PayoutState.PAID);
        awaitState(writeToShard(OTHER_SHARD), PayoutState.PAID);
    }

    private String writeToShard(int shard) {
        return write(createSession(), clients.createRequest(shard, shard));
    }

    /** Only the home shard has batches. */
    private void runOutage(Outage outage) {
        switch (outage) {
            case PAUSE -> cluster.getShards().forEach(shard -> operator.setOutboxPaused(shard, true));
            case DISCONNECTION -> setBankConnected(false);
            case LOST_REQUESTS -> bank.setFaults(BankFaults.createLostRequests());
            case REFUSALS -> bank.throttleSubmissions();
            case UNWRITTEN_REQUESTS -> bank.cutSubmissions();
            case HANGING_REQUESTS -> bank.holdAnswers();
        }
        for (long elapsedMs = 0; elapsedMs < OUTAGE_MS; elapsedMs += 500) {
            cluster.runFor(500);
            writeToShard(HOME_SHARD);
        }
    }

    private void endOutage(Outage outage) {
        bank.clearFaults();
        if (outage == Outage.PAUSE) {
            cluster.getShards().forEach(shard -> operator.setOutboxPaused(shard, false));
        }
        cluster.runFor(200);
    }

    /** Returns the key of a pending payout of the other shard. An earlier one may have become its trial payout. */
    private String writePendingPayout(int claimShard) {
        writeToShard(OTHER_SHARD);
        cluster.runFor(500);
        String key = write(createSession(), clients.createRequest(OTHER_SHARD, claimShard));
        cluster.runFor(500);
        return key;
    }

    private PayoutRequest readRequest(String key) {
        return Protos.parse(PayoutRequest.parser(), readPayout(key).getBody());
    }

    private void deliverManually(PayoutRequest request) {
        assertThat(readPayout(request.getIdempotencyKey()).getState()).isEqualTo(PayoutState.PENDING);
        cluster.getProviderByKey().put(request.getIdempotencyKey(), FIRST_BANK);
        bank.addForeignReceipt(request);
        bank.hideReceipts(request.getIdempotencyKey(), LAG_BOUND_MS);
    }

    private PayoutRequest changeAccount(PayoutRequest request) {
        return request.toBuilder().setAccountId(ANN.accountId()).build();
    }

    private void cancelPayout(String key) {
        operator.cancelPayout(OTHER_SHARD, key);
        awaitState(key, PayoutState.CANCELLED);
    }

    private String replacePayout(PayoutRequest original) {
        return write(
                createSession(),
                original.toBuilder()
                        .setIdempotencyKey(
                                clients.createRequest(OTHER_SHARD, OTHER_SHARD).getIdempotencyKey())
                        .setReplaces(original.getIdempotencyKey())
                        .build());
    }

    /** Returns the filter that keeps the first bank's log unread. */
    private PacketFilter changeBank() {
        PacketFilter reads = network.dropPackets(
                packet -> packet.envelope().getReceiptRead().getProvidersList().contains(FIRST_BANK));
        cluster.getMachines()
                .forEach(machine -> machine.setTopology(TopologyEdits.setProvider(cluster.getTopology(), SECOND_BANK)));
        return reads;
    }

    private void awaitSend(String key) {
        cluster.runUntil("the payout is sent", 6 * LAG_BOUND_MS, () -> bank.findReceipt(key) != null);
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void paysNoDeliveredWageAgain(Outage outage, Payout payout, Ending ending) {
        startWithRareReads();
        if (payout == Payout.HELD) {
            payAt("january", createSchedule(OUTAGE_MS + 8_000), BOB);
        }
        runOutage(outage);
        String key = switch (payout) {
            case HELD -> BOB.deriveKey("january");
            case DELIVERED_WITH_OTHER_ACCOUNT -> writePendingPayout(HOME_SHARD);
            default -> outage == Outage.PAUSE ? writeToShard(OTHER_SHARD) : writePendingPayout(OTHER_SHARD);
        };
        PayoutRequest request = readRequest(key);
        deliverManually(payout == Payout.DELIVERED_WITH_OTHER_ACCOUNT ? changeAccount(request) : request);
        if (payout == Payout.CANCELLED_DURING_OUTAGE) {
            cancelPayout(key);
        }

        List<PacketFilter> filters = ending == Ending.CHANGE_OF_BANK ? List.of(changeBank()) : List.of();
        endOutage(outage);
        if (ending == Ending.FAILOVER) {
            Machine primary = cluster.getPrimary(OTHER_SHARD);
            primary.crash();
            runUntil(
                    "another node is the primary",
                    () -> !cluster.getPrimary(OTHER_SHARD).equals(primary));
        }
        // Until the first read of a new bank, a cancellation is only deferred.
        cluster.runFor(ending == Ending.RECOVERY ? 0 : 3_000);
        if (payout == Payout.CANCELLED_DURING_WAIT) {
            cancelPayout(key);
        }
        List<String> replacementKeys = new ArrayList<>();
        if (payout == Payout.CANCELLED_DURING_OUTAGE || payout == Payout.CANCELLED_DURING_WAIT) {
            replacementKeys.add(replacePayout(request));
        }
        cluster.runFor(LAG_BOUND_MS);
        awaitSend(writeToShard(OTHER_SHARD));
        cluster.runFor(filters.isEmpty() ? 0 : LAG_BOUND_MS);
        filters.forEach(PacketFilter::remove);
        // The last dropped read must expire, and its adaptive timeout has grown.
        cluster.runFor(filters.isEmpty() ? 0 : TIMEOUT_MS);

        awaitPayout(key, stored -> stored.getState() == PayoutState.PAID || stored.getConflictOpen());
        cluster.runFor(2_000);
        assertThat(replacementKeys).allMatch(replacementKey -> bank.findReceipt(replacementKey) == null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsOnlyThePayoutsWhoseKeysAShardThatIsDownHasClaimed(boolean failsOver) {
        startWithRareReads();
        operator.setOutboxPaused(OTHER_SHARD, true);
        cluster.runFor(1_000);
        String independentKey = writeToShard(OTHER_SHARD);
        String undeliveredKey = write(createSession(), clients.createRequest(OTHER_SHARD, HOME_SHARD));
        String deliveredKey = write(createSession(), clients.createRequest(OTHER_SHARD, HOME_SHARD));
        deliverManually(changeAccount(readRequest(deliveredKey)));
        PacketFilter partition = isolate(cluster.getNodes(HOME_SHARD));

        operator.setOutboxPaused(OTHER_SHARD, false);
        awaitSend(independentKey);
        if (failsOver) {
            cluster.getPrimary(OTHER_SHARD).crash();
        }
        // The return to the preferred site starts the wait once more.
        cluster.runFor(7 * LAG_BOUND_MS);

        assertThat(bank.findReceipt(undeliveredKey)).isNull();
        assertThat(findWait().getMessage()).contains("by the shards [%d]".formatted(HOME_SHARD));
        partition.remove();
        awaitSend(undeliveredKey);
        awaitPayout(deliveredKey, StoredPayout::getConflictOpen);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsALaterPayoutOfAnAccountWhoseCancelledOneMayBeDelivered(boolean isDelivered) {
        startWithRareReads();
        PayoutRequest original = clients.createRequest(OTHER_SHARD, OTHER_SHARD);
        writeWhilePaused(() -> write(createSession(), original));
        if (isDelivered) {
            deliverManually(original);
        }
        cluster.runFor(1_000);
        cancelPayout(original.getIdempotencyKey());

        String key = write(createSession(), clients.createRequest(original.getAccountId()));

        cluster.runFor(2 * LAG_BOUND_MS);
        assertThat(bank.findReceipt(key) == null).isEqualTo(isDelivered);
    }

    @Test
    void keepsTheStatedLagBoundOfAReplacedBankAcrossAFailover() {
        startWithRareReads();
        bank.setStatedLagBoundMs(4 * LAG_BOUND_MS);
        cluster.runFor(3_000);
        runOutage(Outage.DISCONNECTION);
        String key = writeToShard(OTHER_SHARD);
        bank.setStatedLagBoundMs(LAG_BOUND_MS);
        cluster.getPrimary(OTHER_SHARD).crash();
        cluster.runFor(OUTAGE_MS);
        deliverManually(readRequest(key));
        bank.hideReceipts(key, 4 * LAG_BOUND_MS);

        changeBank().remove();
        endOutage(Outage.DISCONNECTION);

        cluster.runFor(4 * LAG_BOUND_MS);
        awaitState(key, PayoutState.PAID);
    }

    private Condition findWait() {
        return cluster.getPrimary(OTHER_SHARD).listConditions().stream()
                .filter(condition -> condition.getRemedy().contains("no_manual_deliveries"))
                .findFirst()
                .orElseThrow(() -> new AssertionError("No condition names the wait"));
    }

    @Test
    void sendsThePayoutsThatWaitForAClosedBankOnceAnOperatorConfirmsThatWait() {
        startWithRareReads();
        runOutage(Outage.DISCONNECTION);
        String key = writeToShard(OTHER_SHARD);
        PacketFilter reads = changeBank();
        endOutage(Outage.DISCONNECTION);
        cluster.runFor(3 * LAG_BOUND_MS);
        Matcher command = Pattern.compile("no_manual_deliveries=(\\d+)")
                .matcher(findWait().getRemedy());
        assertThat(command.find()).isTrue();

        operator.confirmConfiguration(OTHER_SHARD, "no_manual_deliveries", "1" + command.group(1));
        cluster.runFor(LAG_BOUND_MS);
        assertThat(bank.findReceipt(key)).isNull();
        operator.confirmConfiguration(OTHER_SHARD, "no_manual_deliveries", command.group(1));

        awaitReceipts(List.of(key));
        reads.remove();
    }

    @Test
    void sendsNewPayoutsAtOnceAfterAPauseWithoutPayoutsAndAFailover() {
        startWithRareReads();
        writeWhilePaused(() -> "");
        cluster.runFor(1_000);
        awaitPromotionAfter(firstPrimary::crash);

        String key = writeToShard(0);

        cluster.runUntil("the payout is sent", 8_000, () -> bank.findReceipt(key) != null);
    }

    @Test
    void keepsSendingToABankThatAlwaysAnswersSlowly() {
        startWithRareReads();
        bank.setAnswerDelayMs(7_000);
        List<String> keys =
                Stream.generate(() -> writeToShard(OTHER_SHARD)).limit(30).toList();

        // Each of ten rounds takes 7 s. Only the first two count as outages.
        cluster.runUntil(
                "every payout is sent",
                10 * 7_000 + 3 * LAG_BOUND_MS,
                () -> keys.stream().allMatch(key -> bank.findReceipt(key) != null));
    }
}
