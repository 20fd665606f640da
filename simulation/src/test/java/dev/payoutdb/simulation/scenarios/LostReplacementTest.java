package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.simulation.workload.Cancellations;
import java.util.List;

/** A forced failover loses payouts that were cancelled, and rebuilds only their paid replacement. */
class LostReplacementTest extends ForcedScenario {
    @SeededTest
    void linksAResubmittedPayoutToItsRebuiltReplacement(long seed) {
        startWithBankDisconnected(seed);
        stallReplication();
        PayoutRequest original = createRequest();
        PayoutRequest replacement = writeAndCancel(original);
        payAndLoseEast(replacement);
        write(createSession(), original);
        operator.resolve(awaitState(original.getIdempotencyKey(), PayoutState.UNCERTAIN), PayoutState.CANCELLED);
        cluster.runFor(2_000);
        assertThat(readPayout(original.getIdempotencyKey()).getReplacedBy()).isEqualTo(replacement.getIdempotencyKey());
        assertError(
                tryWrite(
                        createSession(),
                        replacement.toBuilder().setIdempotencyKey("second").build()),
                ErrorCode.INVALID_REQUEST);
    }

    @SeededTest
    void refusesToReplaceAPayoutThatMayBeginALostChain(long seed) {
        startWithBankDisconnected(seed);
        PayoutRequest lostLink = writeAndCancel(createRequest());
        cluster.runFor(1_000);
        stallReplication();
        payAndLoseEast(writeAndCancel(lostLink));
        assertError(
                tryWrite(
                        createSession(),
                        lostLink.toBuilder().setIdempotencyKey("second").build()),
                ErrorCode.INVALID_REQUEST);
    }

    private void startWithBankDisconnected(long seed) {
        startWithOneRegion(seed, 1);
        setBankConnected(false);
        cluster.runFor(1_000);
    }

    /** Returns the request that would replace {@code request}. */
    private PayoutRequest writeAndCancel(PayoutRequest request) {
        String key = write(createSession(), request);
        new Cancellations(cluster, operator).cancelPayout(request, _ -> {});
        return Reissues.createRequest(awaitState(key, PayoutState.CANCELLED));
    }

    private void payAndLoseEast(PayoutRequest request) {
        setBankConnected(true);
        awaitReceipts(List.of(write(createSession(), request)));
        loseEast();
        forceFailover();
        runUntil(
                "the contradiction is recorded",
                () -> !getNewestLedger().getContradictions().isEmpty());
        operator.settleContradictions(0, getNewestLedger().getEpoch(), List.of(), List.of(request.getAccountId()));
        confirmAndSignOff();
    }
}
