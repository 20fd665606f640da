package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.simulation.workload.Cancellations;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({"true, 2", "false, 2", "true, 3", "false, 3"})
    void linksAChainWhoseKeysAnOperatorHasWithheld(boolean isFirstReplicated, int cancelledCount) {
        startWithBankDisconnected(1);
        if (!isFirstReplicated) {
            stallReplication();
        }
        List<PayoutRequest> cancelled = new ArrayList<>();
        PayoutRequest request = createRequest();
        while (cancelled.size() < cancelledCount) {
            cancelled.add(request);
            request = writeAndCancel(request);
            cluster.runFor(1_000);
            stallReplication();
        }
        List<String> keys =
                cancelled.stream().map(PayoutRequest::getIdempotencyKey).toList();
        payAndLoseEast(request, keys);

        for (PayoutRequest lost : cancelled.subList(isFirstReplicated ? 1 : 0, cancelledCount)) {
            if (!lost.getReplaces().isEmpty()) {
                assertThat(Reissues.findRefusal(readPayout(lost.getReplaces()))).isEmpty();
            }
            String key = write(createSession(), lost);
            operator.resolve(awaitState(key, PayoutState.UNCERTAIN), PayoutState.CANCELLED);
            awaitState(key, PayoutState.CANCELLED);
            cluster.runFor(1_000);
        }

        assertThat(keys.stream().map(this::readPayout))
                .noneMatch(PayoutOutcomes::isOwed)
                .noneMatch(PayoutOutcomes::isDisputed)
                .noneMatch(StoredPayout::getConflictOpen);
        assertThat(bank.getReceipts()).hasSize(1);
    }

    @SeededTest
    void refusesToReplaceAWithheldKeyByOneThatWouldBeSent(long seed) {
        startWithBankDisconnected(seed);
        PayoutRequest replacement = writeAndCancel(createRequest());
        cluster.runFor(1_000);
        stallReplication();
        payAndLoseEast(writeAndCancel(clients.createRequest("other-account")), List.of(replacement.getReplaces()));
        assertError(tryWrite(createSession(), replacement), ErrorCode.INVALID_REQUEST);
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
        payAndLoseEast(request, List.of());
    }

    private void payAndLoseEast(PayoutRequest request, List<String> withheldKeys) {
        setBankConnected(true);
        awaitReceipts(List.of(write(createSession(), request)));
        loseEast();
        forceFailover();
        runUntil(
                "the contradiction is recorded",
                () -> !getNewestLedger().getContradictions().isEmpty());
        operator.settleContradictions(0, getNewestLedger().getEpoch(), withheldKeys, List.of(request.getAccountId()));
        confirmAndSignOff();
    }
}
