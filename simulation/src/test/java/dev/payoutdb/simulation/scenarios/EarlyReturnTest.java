package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.Contradiction;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.workload.Cancellations;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bank's log shows the return of a lost payment before its receipt, which appears within the lag bound. */
class EarlyReturnTest extends ForcedScenario {
    private static final long SEED = 1;
    private static final long LAG_MS = 25_000;

    enum Recovery {
        RESTORE,
        FORCED_FAILOVER,
        OLD_DISKS
    }

    @ParameterizedTest
    @CsvSource({
        "RESTORE, true",
        "RESTORE, false",
        "FORCED_FAILOVER, true",
        "FORCED_FAILOVER, false",
        "OLD_DISKS, true",
        "OLD_DISKS, false"
    })
    void rebuildsThePayoutAndAppliesItsReturn(Recovery recovery, boolean isWholeReturn) {
        startCluster(recovery);
        Runnable recover = beginLostHistory(recovery);
        PayoutRequest lost = createRequest();
        payAndReturn(lost, isWholeReturn);

        recover.run();
        confirmAndSignOff(0);

        StoredPayout rebuilt = readPayout(lost.getIdempotencyKey());
        assertThat(rebuilt.getState()).isEqualTo(isWholeReturn ? PayoutState.DECLINED : PayoutState.PAID);
        assertThat(rebuilt.hasBankReturn()).isEqualTo(isWholeReturn);
        assertThat(rebuilt.getConflictOpen()).isEqualTo(!isWholeReturn);
        assertThat(rebuilt.getConflictingReceiptsList()).hasSize(isWholeReturn ? 0 : 1);
        assertThat(cluster.getPrimary(0).listConditionCodes()).doesNotContain("unexplained_receipts");
    }

    @ParameterizedTest
    @EnumSource(Recovery.class)
    void withholdsTheAccountOfALostChain(Recovery recovery) {
        startCluster(recovery);
        setBankConnected(false);
        cluster.runFor(1_000);
        PayoutRequest lostLink = writeAndCancel(createRequest());
        Runnable recover = beginLostHistory(recovery);
        setBankConnected(false);
        cluster.runFor(1_000);
        PayoutRequest paid = writeAndCancel(lostLink);
        payAndReturn(paid, false);

        recover.run();
        operator.confirmFence(0, getNewestLedger().getEpoch());
        cluster.runFor(2 * LAG_MS);

        assertThat(getNewestLedger().getContradictions())
                .extracting(Contradiction::getWithheldAccountId)
                .containsExactly(paid.getAccountId());
        operator.settleContradictions(0, getNewestLedger().getEpoch(), List.of(), List.of(paid.getAccountId()));
        cluster.runFor(1_000);
        confirmAndSignOff(0);
        assertError(
                tryWrite(
                        createSession(),
                        lostLink.toBuilder().setIdempotencyKey("second").build()),
                ErrorCode.INVALID_REQUEST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void detectsRolledBackDisksByTheReturnOfAPayoutThatLooksUnsent(boolean isWholeReturn) {
        startCluster(Recovery.OLD_DISKS);
        setBankConnected(false);
        cluster.runFor(1_000);
        PayoutRequest request = createRequest();
        write(createSession(), request);
        Runnable recover = beginLostHistory(Recovery.OLD_DISKS);
        payAndReturn(request, isWholeReturn);

        recover.run();
        confirmAndSignOff(0);

        assertThat(readPayout(request.getIdempotencyKey()).hasBankReturn()).isEqualTo(isWholeReturn);
    }

    @Test
    void rebuildsNoPayoutOfAnotherSystemWhoseReturnPrecededItsReceipt() {
        startCluster(Recovery.FORCED_FAILOVER);
        awaitState(writePayout(), PayoutState.PAID);
        PayoutRequest foreign = createRequest();
        bank.addForeignReceipt(foreign);
        bank.hideReceiptsExceptReturns(foreign.getIdempotencyKey(), LAG_MS);
        bank.returnPayout(foreign.getIdempotencyKey(), "R06");
        cluster.runFor(4 * LAG_MS);

        beginLostHistory(Recovery.FORCED_FAILOVER).run();
        confirmAndSignOff(0);

        assertThat(getModel().getPayouts()).hasSize(1);
        assertThat(cluster.getPrimary(0).listConditionCodes()).contains("unexplained_receipts");
    }

    private void startCluster(Recovery recovery) {
        ClusterConfig config = new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, LAG_MS);
        start(SEED, recovery == Recovery.FORCED_FAILOVER ? config.setOneRegionWitnesses() : config);
    }

    /** Returns the action that loses everything after this call, and starts the forced epoch of {@code recovery}. */
    private Runnable beginLostHistory(Recovery recovery) {
        cluster.runFor(3_000);
        return switch (recovery) {
            case RESTORE -> {
                ShardBackup backup = ShardBackup.create(westReplica);
                yield () -> {
                    ShardBackup.restoreCluster(cluster, List.of(backup));
                    awaitPromotionAfter(cluster::healAll);
                };
            }
            case FORCED_FAILOVER -> {
                stallReplication();
                yield () -> {
                    loseEast();
                    forceFailover();
                };
            }
            case OLD_DISKS -> {
                ClusterImage image = new ClusterImage(cluster, cluster.getMachines());
                awaitPromotionAfter(cluster::healAll);
                setBankConnected(true);
                // The shard takes no write until it has read the bank's log after the lag bound.
                cluster.runFor(LAG_MS + OBSERVATION_MS);
                yield () -> {
                    image.restoreDisks();
                    cluster.healAll();
                    cluster.runUntil(
                            "a restore epoch starts",
                            2 * TIMEOUT_MS,
                            () -> getNewestLedger().getStart().getCause() == PromotionCause.RESTORE);
                };
            }
        };
    }

    private void payAndReturn(PayoutRequest request, boolean isWholeReturn) {
        String key = write(createSession(), request);
        setBankConnected(true);
        cluster.runUntil("the bank receives the payout", 2 * TIMEOUT_MS, () -> bank.findReceipt(key) != null);
        bank.hideReceiptsExceptReturns(key, LAG_MS);
        bank.returnPayout(
                key,
                "R06",
                echo -> isWholeReturn
                        ? echo
                        : echo.toBuilder().setAmountMinor(1).build());
    }

    /** Returns the request that would replace {@code request}. */
    private PayoutRequest writeAndCancel(PayoutRequest request) {
        String key = write(createSession(), request);
        new Cancellations(cluster, operator).cancelPayout(request, _ -> {});
        return Reissues.createRequest(awaitState(key, PayoutState.CANCELLED));
    }
}
