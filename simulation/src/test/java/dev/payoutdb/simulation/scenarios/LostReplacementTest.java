package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.workload.Cancellations;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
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
                .noneMatch(payout -> payout.getState() != PayoutState.PAID
                        && (payout.getReplacesPaidPayout() || PayoutOutcomes.mayBePaid(payout)))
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

    @Test
    void linksAChainWhoseFirstPayoutIsWrittenOff() {
        PayoutRequest lostLink = loseMiddleOfChain(() -> {});
        settleChain(lostLink, List.of());
        String firstKey = lostLink.getReplaces();
        OperatorAction.Builder writeOff = OperatorAction.newBuilder()
                .setWriteOffIdempotencyKey(firstKey)
                .setAttribution(Attribution.newBuilder().setActor("operator").setReason("paid"));
        operator.requestAction(0, writeOff, _ -> {});

        assertThat(Reissues.findRefusal(awaitPayout(firstKey, StoredPayout::hasWrittenOffBy)))
                .isEmpty();
        assertError(
                tryWrite(
                        createSession(),
                        lostLink.toBuilder().setIdempotencyKey("second").build()),
                ErrorCode.INVALID_REQUEST);
        assertThat(tryWrite(createSession(), lostLink)).isInstanceOf(Result.Success.class);

        cluster.runFor(OBSERVATION_MS);
        assertThat(readPayout(lostLink.getIdempotencyKey()).getReplacedBy()).isNotEmpty();
        assertThat(bank.getReceipts()).hasSize(1);
    }

    @Test
    void removesTheConflictOfALinkedChainBesideAnInvalidReceipt() {
        PayoutRequest lostLink = loseMiddleOfChain(this::writePayoutWithInvalidReceipt);
        operator.settleContradictions(
                0, getNewestLedger().getEpoch(), List.copyOf(bank.getKeysMissingFromInvalidReceipts()), List.of());
        cluster.runFor(1_000);
        settleChain(lostLink, List.of());

        assertThat(linkChain(lostLink).getConflictingReceiptsList()).isEmpty();
    }

    @Test
    void keepsTheConflictOfAKeyThatWasNamedForAnInvalidReceipt() {
        PayoutRequest lostLink = loseMiddleOfChain(this::writePayoutWithInvalidReceipt);
        settleChain(lostLink, List.copyOf(bank.getKeysMissingFromInvalidReceipts()));

        assertThat(linkChain(lostLink)).matches(PayoutOutcomes::mayBePaid);
    }

    @Test
    void removesTheConflictOfALinkedChainBeside100OtherContradictions() {
        PayoutRequest lostLink = loseMiddleOfChain(() -> {
            for (int index = 0; index < 100; index++) {
                write(createSession(), writeAndCancel(clients.createRequest("other-account-" + index)));
            }
        });
        settleChain(lostLink, List.of());

        assertThat(linkChain(lostLink).getConflictingReceiptsList()).isEmpty();
    }

    private void writePayoutWithInvalidReceipt() {
        bank.invalidateReceiptAndKey(write(createSession(), clients.createRequest("other-account")));
    }

    /** Returns the chain's first payout. */
    private StoredPayout linkChain(PayoutRequest lostLink) {
        assertThat(readPayout(lostLink.getReplaces())).matches(PayoutOutcomes::mayBePaid);
        write(createSession(), lostLink);
        return readPayout(lostLink.getReplaces());
    }

    /** Loses the second of a chain's three payouts and those of {@code writeOtherPayouts}. Returns the request of the second. */
    private PayoutRequest loseMiddleOfChain(Runnable writeOtherPayouts) {
        startWithBankDisconnected(1);
        PayoutRequest lostLink = writeAndCancel(createRequest());
        cluster.runFor(1_000);
        stallReplication();
        writeOtherPayouts.run();
        payAndForceFailover(writeAndCancel(lostLink));
        return lostLink;
    }

    private void settleChain(PayoutRequest lostLink, List<String> otherKeys) {
        List<String> withheldKeys = new ArrayList<>(otherKeys);
        withheldKeys.addAll(List.of(lostLink.getReplaces(), lostLink.getIdempotencyKey()));
        settleAndSignOff(lostLink.getAccountId(), withheldKeys);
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
        payAndForceFailover(request);
        settleAndSignOff(request.getAccountId(), withheldKeys);
    }

    private void payAndForceFailover(PayoutRequest request) {
        setBankConnected(true);
        awaitReceipts(List.of(write(createSession(), request)));
        loseEast();
        forceFailover();
        runUntil(
                "the contradiction is recorded",
                () -> !getNewestLedger().getContradictions().isEmpty());
    }

    private void settleAndSignOff(String accountId, List<String> withheldKeys) {
        operator.settleContradictions(0, getNewestLedger().getEpoch(), withheldKeys, List.of(accountId));
        confirmAndSignOff();
    }
}
