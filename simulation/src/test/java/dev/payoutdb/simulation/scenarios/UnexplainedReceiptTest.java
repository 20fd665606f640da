package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.util.List;

/** Receipts at the bank for payments that the cluster did not send. The bank itself fails a test at a key's second arrival. */
class UnexplainedReceiptTest extends Scenario {
    private static final long INTERVAL_MS = Setting.RECEIPT_LOG_INTERVAL_MS.getDefaultValue();

    private long countAlarms() {
        return cluster.getShards().stream()
                .mapToLong(shard -> cluster.getPrimary(shard)
                        .getNode()
                        .getState()
                        .getUnexplainedReceipts()
                        .countUnaccepted())
                .sum();
    }

    private PayoutRequest addForeignReceipt(PayoutRequest request) {
        bank.addForeignReceipt(request);
        return request;
    }

    private PayoutRequest moveToShard(PayoutRequest request, int accountShard) {
        return request.toBuilder()
                .setAccountId(clients.createRequest(accountShard, 0).getAccountId())
                .build();
    }

    private void assertShowsConflict(String key) {
        assertThat(awaitState(key, PayoutState.UNCERTAIN).getConflictingReceiptsList())
                .hasSize(1);
    }

    @SeededTest
    void readsTheReceiptLogBeforeTheFirstSendOfANewCluster(long seed) {
        createCluster(seed, new ClusterConfig().setShardCount(2));
        PayoutRequest early = addForeignReceipt(clients.createRequest(0, 1));
        PayoutRequest late = addForeignReceipt(clients.createRequest(1, 0));
        cluster.healAll();
        PacketFilter reads = network.dropPackets(packet -> packet.hasKind(MessageCase.RECEIPT_READ));
        write(createSession(), early);
        String newKey = writePayout();
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.findReceipt(newKey)).isNull();

        reads.remove();

        awaitReceipts(List.of(newKey));
        awaitState(early.getIdempotencyKey(), PayoutState.PAID);
        awaitState(write(createSession(), late), PayoutState.PAID);
        assertThat(countAlarms()).isEqualTo(2);
    }

    @SeededTest
    void waitsInANewClusterForTheShardThatMayGiveAnOldKeyToAnotherAccount(long seed) {
        createCluster(seed, new ClusterConfig().setShardCount(3));
        PayoutRequest old = addForeignReceipt(clients.createRequest(1, 0));
        cluster.healAll();
        PacketFilter reads = network.dropPackets(packet ->
                packet.hasKind(MessageCase.RECEIPT_READ) && packet.envelope().getShard() == 0);
        String key = write(createSession(), moveToShard(old, 2));
        cluster.runFor(OBSERVATION_MS);

        reads.remove();

        assertShowsConflict(key);
    }

    @SeededTest
    void stopsTheKeysOfReceiptsThatAppearWhileTheClusterRuns(long seed) {
        start(seed, new ClusterConfig().setShardCount(3));
        PayoutRequest otherAmount = addForeignReceipt(clients.createRequest(0, 1));
        PayoutRequest otherAccount = addForeignReceipt(clients.createRequest(1, 0));
        PayoutRequest replaced = clients.createRequest(0, 2);
        addForeignReceipt(clients.createRequest(replaced.getAccountId()).toBuilder()
                .setReplaces(replaced.getIdempotencyKey())
                .build());
        PayoutRequest invalid = addForeignReceipt(clients.createRequest(2, 1));
        bank.invalidateReceipt(invalid.getIdempotencyKey());
        cluster.runFor(INTERVAL_MS + 1_000);
        awaitPromotionAfter(firstPrimary::destroy);
        awaitSignOff();
        assertThat(countAlarms()).isEqualTo(4);

        cluster.getShards().forEach(shard -> operator.acceptReceipts(shard, Long.MAX_VALUE));
        runUntil("the alarms end", () -> countAlarms() == 0);

        assertShowsConflict(write(
                createSession(),
                otherAmount.toBuilder()
                        .setAmountMinor(otherAmount.getAmountMinor() + 1)
                        .build()));
        assertError(tryWrite(createSession(), moveToShard(otherAccount, 2)), ErrorCode.IDEMPOTENCY_CONFLICT);
        assertError(tryWrite(createSession(), invalid), ErrorCode.IDEMPOTENCY_CONFLICT);
        assertThat(cluster.getPrimary(0)
                        .getNode()
                        .getState()
                        .getUnexplainedReceipts()
                        .findByKey(replaced.getIdempotencyKey()))
                .hasSize(1);
    }

    @SeededTest
    void settlesAPausedPayoutThatSomeoneElsePaid(long seed) {
        start(seed);
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        PayoutRequest request = createRequest();
        write(createSession(), request);

        addForeignReceipt(request);

        awaitState(request.getIdempotencyKey(), PayoutState.PAID);
        assertThat(countAlarms()).isEqualTo(1);
        operator.setOutboxPaused(0, false);
    }

    @SeededTest
    void startsNoRestoreForTheReceiptsOfADeclaredSystem(long seed) {
        start(seed);
        operator.declareOtherSystems(0, List.of("other-"));
        cluster.runFor(1_000);
        cluster.getMachines().forEach(Machine::cutPower);
        PayoutRequest other = addForeignReceipt(
                createRequest().toBuilder().setIdempotencyKey("other-1").build());

        awaitPromotionAfter(cluster::healAll);

        awaitSignOff();
        assertThat(countAlarms()).isZero();
        awaitState(write(createSession(), other), PayoutState.PAID);
    }

    @SeededTest
    void sharesOneReadBetweenAllShardsAlsoAfterAFailoverUnderTraffic(long seed) {
        start(seed, new ClusterConfig().setShardCount(6));
        awaitPromotionAfter(firstPrimary::crash);
        writeFor(3 * INTERVAL_MS);
        long pageCountBefore = countPath("bank.log-page");

        writeFor(5 * INTERVAL_MS);

        assertThat(countPath("bank.log-page") - pageCountBefore).isBetween(4L, 6L);
    }

    @SeededTest
    void readsOnlyNewPagesUntilTheBankRejectsTheCursor(long seed) {
        assertReadsOnlyNewPages(
                seed,
                new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, 0).set(Setting.REFUSAL_LOOKUP_DELAY_MS, 0),
                1);
    }

    @SeededTest
    void readsOnlyNewPagesAgainAfterTheLagBound(long seed) {
        assertReadsOnlyNewPages(seed, new ClusterConfig(), 2);
    }

    private void assertReadsOnlyNewPages(long seed, ClusterConfig config, long scansPerShard) {
        start(seed, config.setShardCount(3).setBankPageSize(2));
        awaitReceipts(writePayouts(20));
        cluster.runFor(3 * INTERVAL_MS);
        // Each shard proves the log's order by a receipt that follows its cursor.
        cluster.getShards().forEach(shard -> write(createSession(), clients.createRequest(shard, shard)));
        cluster.runFor(4 * INTERVAL_MS);
        long pageCountBefore = countPath("bank.log-page");
        cluster.getMachines().forEach(Machine::cutPower);
        awaitPromotionAfter(cluster::healAll);
        awaitSignOff();
        assertThat(countPath("bank.log-page") - pageCountBefore).isBetween(scansPerShard, 3 * scansPerShard);

        bank.expireCursors();
        addForeignReceipt(createRequest());

        runUntil("the receipt is found", () -> countAlarms() == 1);
        assertThat(countPath("bank.cursor-rejected")).isPositive();
    }

    @SeededTest
    void readsTheLogOfANewProviderBeforeItsFirstSend(long seed) {
        createCluster(seed, new ClusterConfig());
        cluster.getMachines()
                .forEach(machine -> machine.setTopology(
                        TopologyEdits.setProvider(cluster.getTopology(), new ProviderSpec("trial"))));
        cluster.healAll();
        awaitSignOff();
        PayoutRequest old = addForeignReceipt(createRequest());
        PacketFilter reads = network.holdPackets(packet -> packet.hasKind(MessageCase.RECEIPT_READ));
        cluster.getMachines().forEach(machine -> machine.setTopology(null));
        cluster.runFor(OBSERVATION_MS);

        String key = write(createSession(), old);
        cluster.runFor(OBSERVATION_MS);
        reads.remove();

        awaitState(key, PayoutState.PAID);
    }

    private void writeFor(long durationMs) {
        long endMs = cluster.getWorld().scheduler().getNowMs() + durationMs;
        while (cluster.getWorld().scheduler().getNowMs() < endMs) {
            writePayout();
        }
    }
}
