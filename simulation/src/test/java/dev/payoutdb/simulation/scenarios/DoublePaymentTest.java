package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.external.BankFaults;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bank pays both a payout that it had denied receiving and the replacement of that payout. */
class DoublePaymentTest extends ForcedScenario {
    private StoredPayout loseAndCancel(PayoutRequest request) {
        bank.setFaults(BankFaults.createLostRequests());
        String key = write(createSession(), request);
        operator.resolve(awaitState(key, PayoutState.UNCERTAIN), PayoutState.CANCELLED);
        return awaitState(key, PayoutState.CANCELLED);
    }

    private StoredPayout addLatePayment(PayoutRequest request) {
        bank.addForeignReceipt(request);
        return awaitState(request.getIdempotencyKey(), PayoutState.PAID);
    }

    @Test
    void opensAConflictForThePaymentOfAnAutomaticallyCancelledReplacement() {
        start(1);
        PayoutRequest original = createRequest();
        PayoutRequest reissue = Reissues.createRequest(loseAndCancel(original));
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        write(createSession(), reissue);
        addLatePayment(original);
        awaitState(reissue.getIdempotencyKey(), PayoutState.CANCELLED);
        resumeOutbox(0);

        assertThat(addLatePayment(reissue).getConflictOpen()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void leavesNoConflictWhenARestoreRebuildsReturnsAndTheirReissues(int returnCount) {
        start(1);
        String key = writePayout();
        awaitReceipts(List.of(key));
        cluster.runFor(3_000);
        ShardBackup backup = ShardBackup.create(westReplica);
        for (int index = 0; index < returnCount; index++) {
            bank.returnPayout(key, "R06");
            key = write(createSession(), Reissues.createRequest(awaitState(key, PayoutState.DECLINED)));
            awaitState(key, PayoutState.PAID);
        }

        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        confirmAndSignOff();

        awaitState(key, PayoutState.PAID);
        assertThat(cluster.getPrimary(0).getNode().getState().getHeader().getConflictCount())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void closesTheConflictOfARebuiltChainOnlyWhenReturnsLeaveOnePayment(boolean isOldestReturnedFirst) {
        start(1);
        awaitReceipts(List.of(writePayout()));
        cluster.runFor(3_000);
        ShardBackup backup = ShardBackup.create(westReplica);
        PayoutRequest first = createRequest();
        PayoutRequest second = Reissues.createRequest(loseAndCancel(first));
        PayoutRequest third = Reissues.createRequest(loseAndCancel(second));
        loseAndCancel(third);
        List.of(first, second, third).forEach(this::addLatePayment);
        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        confirmAndSignOff();

        assertThat(returnAndCountConflicts(isOldestReturnedFirst ? first : third))
                .isOne();
        assertThat(returnAndCountConflicts(second)).isZero();
    }

    private long returnAndCountConflicts(PayoutRequest request) {
        bank.returnPayout(request.getIdempotencyKey(), "R06");
        awaitState(request.getIdempotencyKey(), PayoutState.DECLINED);
        return cluster.getPrimary(0).getNode().getState().getHeader().getConflictCount();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void opensAConflictWhenARestoreRebuildsBothPayments(boolean isOriginalPaidFirst) {
        start(1);
        awaitReceipts(List.of(writePayout()));
        cluster.runFor(3_000);
        ShardBackup backup = ShardBackup.create(westReplica);
        PayoutRequest original = createRequest();
        PayoutRequest reissue = Reissues.createRequest(loseAndCancel(original));
        loseAndCancel(reissue);
        (isOriginalPaidFirst ? List.of(original, reissue) : List.of(reissue, original)).forEach(this::addLatePayment);

        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        if (!isOriginalPaidFirst) {
            operator.confirmFence(0, getNewestLedger().getEpoch());
            runUntil(
                    "the missing original is reported",
                    () -> !getNewestLedger().getContradictions().isEmpty());
            operator.settleContradictions(0, getNewestLedger().getEpoch(), List.of(), List.of(original.getAccountId()));
        }
        confirmAndSignOff();

        assertThat(Stream.of(original, reissue)
                        .map(request -> awaitState(request.getIdempotencyKey(), PayoutState.PAID)))
                .anyMatch(StoredPayout::getConflictOpen);
    }
}
