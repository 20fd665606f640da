package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.ReceiptConflict;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.external.BankFaults;
import java.util.ArrayList;
import java.util.List;

/** The bank's own result decides a payout's state, and whether it may be replaced. */
class BankResultTest extends Scenario {
    @SeededTest
    void refusesToReplaceAPayoutThatOnlyAnOperatorRecordedAsDeclined(long seed) {
        start(seed);
        bank.setFaults(BankFaults.createHeldRequests(20_000));
        String key = writePayout();
        operator.resolve(awaitState(key, PayoutState.UNCERTAIN), PayoutState.DECLINED);
        bank.clearFaults();
        PayoutRequest replacement = Reissues.createRequest(awaitState(key, PayoutState.DECLINED));
        assertError(tryWrite(createSession(), replacement), ErrorCode.INVALID_REQUEST);

        StoredPayout paid = awaitState(key, PayoutState.PAID);
        assertThat(paid.getResolvedState()).isEqualTo(PayoutState.DECLINED);
        assertThat(paid.getConflictOpen()).isTrue();
        assertError(tryWrite(createSession(), replacement), ErrorCode.INVALID_REQUEST);
    }

    @SeededTest
    void namesBothPayoutsWhenAHeldRequestLandsAfterItsReplacement(long seed) {
        start(seed);
        bank.setFaults(BankFaults.createHeldRequests(20_000));
        String key = writePayout();
        operator.resolve(awaitState(key, PayoutState.UNCERTAIN), PayoutState.CANCELLED);
        bank.clearFaults();
        String replacementKey = write(createSession(), Reissues.createRequest(awaitState(key, PayoutState.CANCELLED)));
        awaitState(key, PayoutState.PAID);
        assertThat(firstPrimary.getNode().getStatus().getPrimaryStatus().getConflictsList())
                .containsExactly(ReceiptConflict.newBuilder()
                        .setIdempotencyKey(key)
                        .setReplacedBy(replacementKey)
                        .build());
    }

    @SeededTest
    void acceptsOneOfTwoConcurrentReplacementsOfADeclinedPayout(long seed) {
        start(seed, new ClusterConfig().setDeclineProbability(1));
        PayoutRequest reissue = Reissues.createRequest(awaitState(writePayout(), PayoutState.DECLINED));
        List<PayoutRequest> replacements = List.of(
                reissue, reissue.toBuilder().setIdempotencyKey("corrected").build());
        List<Result<WrittenPayout>> results = new ArrayList<>();
        replacements.forEach(request -> createSession().writePayouts(List.of(request), results::addAll));
        runUntil("both writes are answered", () -> results.size() == 2);
        assertThat(results).filteredOn(Result.Success.class::isInstance).hasSize(1);
    }

    @SeededTest
    void permitsAReplacementAfterAWholeReturnOnly(long seed) {
        start(seed);
        List<String> keys = writePayouts(2);
        keys.forEach(key -> awaitState(key, PayoutState.PAID));
        bank.returnPayout(keys.getFirst(), "R06");
        bank.returnPayout(
                keys.getLast(),
                "R06",
                request -> request.toBuilder()
                        .setAmountMinor(request.getAmountMinor() / 2)
                        .build());
        write(createSession(), Reissues.createRequest(awaitPayout(keys.getFirst(), StoredPayout::hasBankReturn)));
        StoredPayout partlyReturned = awaitPayout(keys.getLast(), StoredPayout::getConflictOpen);
        assertThat(partlyReturned.getState()).isEqualTo(PayoutState.PAID);
        assertError(tryWrite(createSession(), Reissues.createRequest(partlyReturned)), ErrorCode.INVALID_REQUEST);
    }
}
