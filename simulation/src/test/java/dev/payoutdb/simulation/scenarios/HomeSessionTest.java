package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.ChangeListing;
import dev.payoutdb.core.proto.EmployerSettings;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.PayoutAction;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredOperatorAction;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.workload.Results;
import dev.payoutdb.simulation.workload.Session;
import java.util.OptionalLong;

/** Employers, holds and allowed actions obey the read protocol. */
class HomeSessionTest extends HoldScenario {
    private static final String RUN_ID = "january";
    private static final String KEY = ANN.deriveKey(RUN_ID);
    private static final int READ_COUNT = 10;

    @SeededTest
    void refusesTheTokenOfALostEmployerUpdate(long seed) {
        startLosingHomeRecords(seed);
        LogPoint token = putEmployer(EmployerSettings.newBuilder().setDisplayName("Acme"), 0)
                .getApplied();
        AdminRequest.Builder read = AdminRequest.newBuilder()
                .addToken(token)
                .setPayFile(PayFileRequest.newBuilder()
                        .setEmployer(Employers.DEFAULT)
                        .setGetEmployer(true));
        assertThat(requireReply(read).getPayFile().getEmployers(0).getVersion()).isEqualTo(1);

        recoverHomeShard();

        assertError(sendRequest(read), ErrorCode.TOKEN_LOST);
    }

    @SeededTest
    void recordsEachChangeOfAnEmployerOnce(long seed) {
        startPayroll(seed);
        EmployerSettings.Builder limited = EmployerSettings.newBuilder();
        limited.getApprovalThresholdsBuilder().putAmountsByCurrency("USD", 100_000);

        putEmployer(limited, 0);
        putEmployer(limited, 0);
        putEmployer(EmployerSettings.newBuilder(), 1);

        Result<AdminReply> listing = awaitResult(onResult -> operator.listActions(HOME_SHARD, onResult));
        assertThat(Results.findValue(listing).orElseThrow().getActionsList())
                .map(StoredOperatorAction::getAction)
                .allMatch(action -> action.getUpdateEmployer().equals(Employers.DEFAULT)
                        && action.getAttribution().getActor().equals("alice"))
                .map(action -> action.getAttribution().getReason())
                .containsExactly(
                        "Version 1 of the employer default has the approval thresholds {USD=100000} in minor units. Before: none.",
                        "Version 2 of the employer default has the approval thresholds none. Before: {USD=100000} in minor units.");
    }

    @SeededTest
    void showsAReleaseOnLaggingFollowersAndInTheFeed(long seed) {
        startPayroll(seed);
        setOutboxesPaused(true);
        payAt(RUN_ID, createSchedule(5_000), ANN);
        cluster.runFor(1_000);
        AdminReply heldPage = listChanges(ChangeListing.newBuilder());
        assertThat(heldPage.getPayoutsList()).singleElement().matches(StoredPayout::getIsHeld);
        PacketFilter stall = stallReplication();

        cluster.runFor(8_000);

        for (int index = 0; index < READ_COUNT; index++) {
            assertThat(readInSession(createSession(), ZERO_BUDGET).getIsHeld()).isFalse();
        }
        assertThat(listChanges(ChangeListing.newBuilder()
                                .setEpoch(heldPage.getApplied().getEpoch())
                                .setEpochId(heldPage.getApplied().getEpochId())
                                .setAfterIndex(heldPage.getNextPosition()))
                        .getPayoutsList())
                .singleElement()
                .matches(payout -> !payout.getIsHeld());
        stall.remove();
        setOutboxesPaused(false);
    }

    @SeededTest
    void offersNoReissueOnLaggingFollowersAfterTheRunsCancellation(long seed) {
        startPayroll(seed, new ClusterConfig().setDeclineProbability(1));
        pay(declareRun(RUN_ID), ANN);
        assertThat(awaitState(KEY, PayoutState.DECLINED).getShardActionsList()).contains(PayoutAction.REISSUE);
        cluster.runFor(3_000);
        PacketFilter stall = stallReplication();

        cancelRun(RUN_ID);
        cluster.runFor(2_000);

        Session session = createSession();
        for (int index = 0; index < 2 * READ_COUNT; index++) {
            assertThat(readInSession(session, index < READ_COUNT ? ZERO_BUDGET : OptionalLong.empty())
                            .getShardActionsList())
                    .doesNotContain(PayoutAction.REISSUE);
            cluster.runFor(300);
        }
        stall.remove();
    }

    private StoredPayout readInSession(Session session, OptionalLong budgetMs) {
        return Results.findValue(tryRead(session, KEY, budgetMs)).orElseThrow();
    }

    private AdminReply listChanges(ChangeListing.Builder listing) {
        return requireReply(AdminRequest.newBuilder().setListChanges(listing.setLimit(100)));
    }

    private AdminReply putEmployer(EmployerSettings.Builder settings, long expectedVersion) {
        return requireReply(AdminRequest.newBuilder()
                .setPayFile(PayFileRequest.newBuilder()
                        .setEmployer(Employers.DEFAULT)
                        .setPutEmployer(PayFileRequest.EmployerUpdate.newBuilder()
                                .setSettings(settings)
                                .setUpdatedBy("alice")
                                .setExpectedVersion(expectedVersion))));
    }

    private AdminReply requireReply(AdminRequest.Builder request) {
        return Results.findValue(sendRequest(request)).orElseThrow();
    }

    private Result<AdminReply> sendRequest(AdminRequest.Builder request) {
        return awaitResult(onResult -> operator.sendToPrimary(HOME_SHARD, request, onResult));
    }
}
