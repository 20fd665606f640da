package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Relays;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OperatorActionList;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.server.router.BatchResponse;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.ReadOptions;
import dev.payoutdb.server.router.Response;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Results;
import dev.payoutdb.simulation.workload.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What a request gets when its router resends it, relays it, or meets a switchover. */
class RouterRequestTest extends Scenario {
    @SeededTest
    void reportsAPayoutAsNewAlthoughTheRouterResentIt(long seed) {
        start(seed);
        PayoutRequest request = createRequest();
        PacketFilter replies = network.dropPackets(packet -> packet.hasKind(MessageCase.WRITE_REPLY));
        List<Result<WrittenPayout>> results = new ArrayList<>();
        createSession().writePayouts(List.of(request, request), results::addAll);
        awaitMatch(replies);
        replies.remove();
        runUntil("the write is answered", () -> !results.isEmpty());
        results.add(tryWriteOnce(createSession(), request));

        assertThat(results).map(RouterRequestTest::isReplayed).containsExactly(false, true, true);
    }

    @SeededTest
    void reportsAPayoutAsNewAlthoughTheNextPrimaryAnswers(long seed) {
        start(seed);
        PacketFilter replies = network.dropPackets(matchFrom(firstPrimary, MessageCase.WRITE_REPLY));
        List<Result<WrittenPayout>> results = sendWrite(createSession(), createRequest());
        awaitMatch(replies);
        firstPrimary.crash();
        runUntil("the write is answered", () -> !results.isEmpty());

        assertThat(results).map(RouterRequestTest::isReplayed).containsExactly(false);
    }

    @SeededTest
    void resendsNoBatchEachTimeTheRouterChangesItsPath(long seed) {
        start(seed);
        Machine router = getMachine("router-east");
        network.dropPackets(packet -> getContent(packet).hasWriteReply());
        List<Packet> copies = recordPackets(packet ->
                packet.source().equals(router.getName()) && getContent(packet).hasWriteRequest());
        sendWrite(clients.createSession(Site.EAST), createRequest());

        // A starved primary's direct answers come in bursts.
        for (int burst = 0; burst < 9; burst++) {
            PacketFilter silence =
                    network.holdPackets(SimulatedCluster.matchDirection(List.of(firstPrimary), List.of(router)));
            cluster.runFor(950);
            silence.remove();
            cluster.runFor(100);
        }

        assertThat(copies).map(Packet::destination).contains(firstPrimary.getName(), "gateway-east");
        // One copy on each path, and one for each resend interval of the write's 10 s.
        assertThat(copies).hasSizeLessThanOrEqualTo(8);
    }

    private static Envelope getContent(Packet packet) {
        return packet.envelope().hasRelay()
                ? Relays.parseContent(packet.envelope().getRelay())
                : packet.envelope();
    }

    private static boolean isReplayed(Result<WrittenPayout> result) {
        return Results.findValue(result).orElseThrow().replayed();
    }

    @SeededTest
    void writesThroughARelayWithATokenOfTwoEpochs(long seed) {
        start(seed);
        Session session = createSession();
        write(session, createRequest());
        awaitPromotionAfter(() -> operator.switchOver(0, eastReplica.getName()));
        Session laterSession = createSession();
        write(laterSession, createRequest());
        cutRegionsApart();
        write(laterSession, createRequest());
        session.setToken(session.getToken().merge(laterSession.getToken()));
        assertThat(session.getToken().getPoints(0)).hasSize(2);

        assertThat(tryWriteOnce(session, createRequest())).isInstanceOf(Result.Success.class);

        assertThat(session.getToken().getPoints(0)).hasSize(1);
    }

    @SeededTest
    void findsThePayoutOfAnActionThroughARelay(long seed) {
        start(seed);
        cutRegionsApart();
        Session session = createSession();
        String key = write(session, createRequest());
        Machine router = getMachine("router-west");
        restart(router);
        cluster.runFor(2_000);
        SessionToken token = session.getToken();

        BatchResponse<StoredPayout> response = awaitResult(onResponse -> router.getLoop()
                .runTask(() ->
                        router.getRouter().readPayouts(List.of(key), ReadOptions.createForAction(token), onResponse)));

        assertThat(Results.findValue(response.results().getFirst())).isPresent();
        assertRefused(tryRead(session, key, ZERO_BUDGET));
    }

    @Test
    void refusesTheTokenOfAnEarlierClusterWithTheSameId() {
        start(2);
        Session rehearsal = createSession();
        String key = write(rehearsal, createRequest());
        start(3);
        writePayouts(10);
        Machine router = getMachine("router-west");
        ReadOptions options = new ReadOptions(rehearsal.getToken(), NO_BUDGET);

        for (String readKey : List.of(key, writePayout())) {
            Response<StoredPayout> response = awaitResult(onResponse ->
                    router.getLoop().runTask(() -> router.getRouter().readPayout(readKey, null, options, onResponse)));

            assertError(response.result(), ErrorCode.INVALID_TOKEN);
        }
    }

    private void cutRegionsApart() {
        network.dropPackets(
                SimulatedCluster.matchPartition(cluster.getMachines(Site.EAST), cluster.getMachines(Site.WEST)));
        cluster.runFor(2_000);
    }

    @SeededTest
    void commitsEveryActionThatMeetsASwitchover(long seed) {
        start(seed);
        List<String> keys = writeUnsentPayouts(100);
        List<Result<AdminReply>> results = new ArrayList<>();
        long epoch = getModel().getEpoch();

        operator.switchOver(0, "");
        for (String key : keys) {
            sendCancellation(key, "", results::add);
            cluster.runFor(5);
        }
        runUntil("every action is answered", () -> results.size() == keys.size());

        assertThat(getModel().getEpoch()).isGreaterThan(epoch);
        assertThat(results)
                .map(result -> Results.findValue(result)
                        .filter(reply -> reply.getActionResultsCount() == 1)
                        .<Object>map(
                                reply -> reply.getActionResults(0).getPayout().getState())
                        .orElse(result))
                .containsOnly(PayoutState.CANCELLED);
    }

    @SeededTest
    void cancelsNoPayoutOfAnotherAccount(long seed) {
        start(seed);
        String key = writeUnsentPayouts(1).getFirst();

        Result<AdminReply> result = awaitResult(onResult -> sendCancellation(key, "another-account", onResult));

        assertThat(Results.findValue(result).orElseThrow().getActionResults(0).getCode())
                .isEqualTo(AdminResult.Code.NOT_FOUND);
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.PENDING);
    }

    private List<String> writeUnsentPayouts(int count) {
        setBankConnected(false);
        cluster.runFor(1_000);
        return writePayouts(count);
    }

    private void sendCancellation(String key, String accountId, Consumer<Result<AdminReply>> onResult) {
        OperatorAction.Builder action = OperatorAction.newBuilder().setCancelIdempotencyKey(key);
        action.getAttributionBuilder().setActor("operator").setReason("test");
        OperatorActionList.Builder actions = OperatorActionList.newBuilder().addActions(action);
        if (!accountId.isEmpty()) {
            actions.addAccountIds(accountId);
        }
        Machine router = getMachine("router-east");
        AdminRequest request = AdminRequest.newBuilder().setAct(actions).build();
        router.getLoop().runTask(() -> router.getRouter().sendToPrimary(0, request, 5_000, onResult));
    }

    @SeededTest
    void leavesTheKeyOfARejectedReplacementUnclaimed(long seed) {
        start(seed);
        PayoutRequest corrected = createRequest();
        assertError(
                tryWrite(createSession(), createInvalidReplacement(corrected, "other-account")),
                ErrorCode.INVALID_REQUEST);

        assertThat(tryWrite(createSession(), corrected)).isInstanceOf(Result.Success.class);
    }

    @SeededTest
    void leavesTheKeyUnclaimedAndKeepsTheOrderBehindAValidReplacement(long seed) {
        start(seed);
        setBankConnected(false);
        cluster.runFor(5_000);
        PayoutRequest original = createRequest();
        String accountId = original.getAccountId();
        operator.cancelPayout(0, write(createSession(), original));
        awaitState(original.getIdempotencyKey(), PayoutState.CANCELLED);
        setBankConnected(true);
        PayoutRequest corrected = createRequest();
        List<PayoutRequest> batch = List.of(
                createRequest().toBuilder()
                        .setAccountId(accountId)
                        .setReplaces(original.getIdempotencyKey())
                        .build(),
                createInvalidReplacement(corrected, accountId),
                createRequest().toBuilder().setAccountId(accountId).build());

        List<Result<WrittenPayout>> results =
                awaitResult(onResults -> createSession().writePayouts(batch, onResults));

        assertError(results.get(1), ErrorCode.INVALID_REQUEST);
        assertThat(Results.findValue(results.get(2)).orElseThrow().payout().getPreviousKey())
                .isEqualTo(batch.getFirst().getIdempotencyKey());
        assertThat(tryWrite(
                        createSession(),
                        corrected.toBuilder().setAccountId("other-account").build()))
                .isInstanceOf(Result.Success.class);
    }

    @SeededTest
    void leavesTheKeyUnclaimedIfTheBatchRepeatsARejectedReplacement(long seed) {
        start(seed);
        PayoutRequest corrected = createRequest();
        PayoutRequest invalid = createInvalidReplacement(corrected, "other-account");

        List<Result<WrittenPayout>> results =
                awaitResult(onResults -> createSession().writePayouts(List.of(invalid, invalid), onResults));

        results.forEach(result -> assertError(result, ErrorCode.INVALID_REQUEST));
        assertThat(tryWrite(createSession(), corrected)).isInstanceOf(Result.Success.class);
    }

    @SeededTest
    void leavesTheKeyUnclaimedForASecondReplacementOfOneOriginal(long seed) {
        start(seed);
        setBankConnected(false);
        cluster.runFor(5_000);
        PayoutRequest original = createRequest();
        operator.cancelPayout(0, write(createSession(), original));
        awaitState(original.getIdempotencyKey(), PayoutState.CANCELLED);
        setBankConnected(true);
        PayoutRequest.Builder replacement = original.toBuilder().setReplaces(original.getIdempotencyKey());
        List<PayoutRequest> batch = List.of(
                replacement.setIdempotencyKey("first").build(),
                replacement.setIdempotencyKey("second").build(),
                replacement.setIdempotencyKey("third").setReplaces("first").build(),
                original.toBuilder().setIdempotencyKey("fourth").build());

        List<Result<WrittenPayout>> results =
                awaitResult(onResults -> createSession().writePayouts(batch, onResults));

        assertThat(Results.findValue(results.getLast()).orElseThrow().payout().getPreviousKey())
                .isEqualTo("first");
        for (int index : List.of(1, 2)) {
            assertError(results.get(index), ErrorCode.INVALID_REQUEST);
            PayoutRequest corrected = batch.get(index).toBuilder()
                    .clearReplaces()
                    .setAccountId("other-account")
                    .build();
            assertThat(tryWrite(createSession(), corrected)).isInstanceOf(Result.Success.class);
        }
    }

    @SeededTest
    void leavesTheKeyUnclaimedForAPaidOriginalBehindAValidReplacement(long seed) {
        start(seed);
        PayoutRequest paid = createRequest();
        String accountId = paid.getAccountId();
        write(createSession(), paid);
        awaitState(paid.getIdempotencyKey(), PayoutState.PAID);
        setBankConnected(false);
        cluster.runFor(60_000);
        PayoutRequest original =
                createRequest().toBuilder().setAccountId(accountId).build();
        operator.cancelPayout(0, write(createSession(), original));
        awaitState(original.getIdempotencyKey(), PayoutState.CANCELLED);
        setBankConnected(true);
        PayoutRequest corrected = createRequest();
        List<PayoutRequest> batch = List.of(
                createRequest().toBuilder()
                        .setAccountId(accountId)
                        .setReplaces(original.getIdempotencyKey())
                        .build(),
                corrected.toBuilder()
                        .setAccountId(accountId)
                        .setReplaces(paid.getIdempotencyKey())
                        .build());

        List<Result<WrittenPayout>> results =
                awaitResult(onResults -> createSession().writePayouts(batch, onResults));

        assertThat(results.getFirst()).isInstanceOf(Result.Success.class);
        assertError(results.get(1), ErrorCode.INVALID_REQUEST);
        assertThat(tryWrite(
                        createSession(),
                        corrected.toBuilder().setAccountId("other-account").build()))
                .isInstanceOf(Result.Success.class);
    }

    @SeededTest
    void reportsAConflictForAnInvalidReplacementUnderAUsedKey(long seed) {
        start(seed, new ClusterConfig().setShardCount(2));
        PayoutRequest stored = createRequest();
        write(createSession(), stored);

        for (int index = 0; index < 8; index++) {
            assertError(
                    tryWrite(createSession(), createInvalidReplacement(stored, "other-account-" + index)),
                    ErrorCode.IDEMPOTENCY_CONFLICT);
        }
    }

    private static PayoutRequest createInvalidReplacement(PayoutRequest request, String accountId) {
        return request.toBuilder()
                .setAccountId(accountId)
                .setReplaces("unknown")
                .build();
    }
}
