package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.PayoutPage;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.workload.Results;
import java.util.List;

/** A restored shard has one of an account's two paid payouts, and has not read the receipt of the other. */
class UnfinishedRestoreTest extends ForcedScenario {
    private static final String ACCOUNT_ID = "account";

    private void restoreWithBankDisconnected(long seed) {
        start(seed);
        awaitState(write(createSession(), clients.createRequest(ACCOUNT_ID)), PayoutState.PAID);
        cluster.runFor(3_000);
        ShardBackup backup = ShardBackup.create(westReplica);
        awaitState(write(createSession(), clients.createRequest(ACCOUNT_ID)), PayoutState.PAID);
        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(() -> {
            cluster.healAll();
            setBankConnected(false);
        });
        cluster.runFor(OBSERVATION_MS);
    }

    private Result<AdminReply> listPayouts(PayoutListing.Builder listing) {
        return awaitResult(onResult -> operator.listPayouts(0, listing.setLimit(10), onResult));
    }

    @SeededTest
    void refusesListsUntilTheReceiptsAreRead(long seed) {
        restoreWithBankDisconnected(seed);

        for (PayoutListing.Builder listing : List.of(
                PayoutListing.newBuilder(),
                PayoutListing.newBuilder().setOwed(true),
                PayoutListing.newBuilder().setState(PayoutState.PAID),
                PayoutListing.newBuilder().setPayRunId("run"))) {
            assertError(listPayouts(listing), ErrorCode.SHARD_UNAVAILABLE);
        }
        for (PayoutListing.Builder listing : List.of(
                PayoutListing.newBuilder().setLedgerEpoch(getNewestLedger().getEpoch()),
                PayoutListing.newBuilder().setState(PayoutState.UNCERTAIN),
                PayoutListing.newBuilder().setConflict(true))) {
            assertThat(listPayouts(listing)).isInstanceOf(Result.Success.class);
        }

        setBankConnected(true);
        operator.confirmFence(0, getNewestLedger().getEpoch());
        runUntil("nothing blocks the sign-off", getNewestLedger()::isReadyForSignOff);

        assertThat(countListedPayouts(0)).isEqualTo(2);
    }

    private int countListedPayouts(long afterPosition) {
        AdminReply page = Results.findValue(
                        listPayouts(PayoutListing.newBuilder().setAfterPosition(afterPosition)))
                .orElseThrow();
        return page.getPayoutsCount() + (page.getNextPosition() == 0 ? 0 : countListedPayouts(page.getNextPosition()));
    }

    private Result<PayoutPage> listAccountPayouts() {
        return awaitResult(onResult -> createSession()
                .listAccountPayouts(ACCOUNT_ID, 10, ZERO_BUDGET, response -> onResult.accept(response.result())));
    }

    @SeededTest
    void answersNoPartialListOfAnAccount(long seed) {
        restoreWithBankDisconnected(seed);
        String survivingKey = getModel()
                .getAccountPayouts(ACCOUNT_ID)
                .getFirst()
                .getEvidence()
                .getIdempotencyKey();

        assertError(listAccountPayouts(), ErrorCode.SHARD_UNAVAILABLE);
        assertThat(tryRead(createSession(), survivingKey, ZERO_BUDGET).toString())
                .contains("cannot tell yet which payouts were sent");

        setBankConnected(true);
        operator.confirmFence(0, getNewestLedger().getEpoch());
        runUntil("nothing blocks the sign-off", getNewestLedger()::isReadyForSignOff);

        awaitState(survivingKey, PayoutState.PAID);
        assertThat(Results.findValue(listAccountPayouts()).orElseThrow().payouts())
                .hasSize(2);
    }
}
