package dev.payoutdb.server.router;

import static dev.payoutdb.server.router.ModelCluster.NO_TOKEN;
import static dev.payoutdb.server.router.ModelCluster.createId;
import static dev.payoutdb.server.router.ModelCluster.createPayout;
import static dev.payoutdb.server.router.ModelCluster.getError;
import static dev.payoutdb.server.router.ModelCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.OperatorActionList;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.session.SessionToken;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteRoutingTest {
    private static final String ACCOUNT = createId("account", 0);
    private static final String KEY = createId("key", 1);
    private static final PayoutRequest PAYOUT = createPayout(KEY, ACCOUNT, 100);

    private final ModelCluster cluster = new ModelCluster();
    private final VirtualRuntime runtime = cluster.runtime;

    @Test
    void tokenCoversThePayoutAndNotTheClaim() {
        SessionToken token = cluster.pay(KEY, ACCOUNT);
        assertThat(token.getPoints(0)).containsExactly(Protos.createPoint(1, 2));
        assertThat(token.getPoints(1)).isEmpty();
    }

    @Test
    void sendsTheClaimsOfAnIntervalInOneMessageWhileBatching() {
        ModelCluster busy = new ModelCluster(1, Map.of(), true);
        List<BatchResponse<WrittenPayout>> responses = new ArrayList<>();
        for (int index = 0; index <= WriteChannel.FLUSH_INTERVAL_FACTOR; index++) {
            busy.runtime.runFor(index > 1 ? 1 : 0);
            busy.router.writePayouts(
                    List.of(createPayout(createId("key" + index, 1), ACCOUNT, 100)), NO_TOKEN, responses::add);
        }
        busy.runtime.runFor(1_000);

        assertThat(responses)
                .hasSize(WriteChannel.FLUSH_INTERVAL_FACTOR + 1)
                .allSatisfy(response -> getValue(response.results().getFirst()));
        assertThat(busy.runtime.countMessages(message -> message.envelope().hasClaimRequest()))
                .isEqualTo(2);
    }

    @Test
    void replayCarriesATokenThatCoversTheOriginalWrite() {
        SessionToken token = cluster.pay(KEY, ACCOUNT);
        BatchResponse<WrittenPayout> replay = cluster.write(NO_TOKEN, PAYOUT);
        assertThat(getValue(replay.results().getFirst()).replayed()).isTrue();
        assertThat(replay.token()).isEqualTo(token);
    }

    @Test
    void repeatedKeysInABatchActAsIfSentOneByOne() {
        List<Result<WrittenPayout>> results = cluster.write(
                        NO_TOKEN,
                        PAYOUT,
                        createPayout(KEY, createId("other", 1), 100),
                        createPayout(KEY, ACCOUNT, 101),
                        PAYOUT)
                .results();
        assertThat(getValue(results.get(0)).replayed()).isFalse();
        assertThat(getError(results.get(1)).field()).isEqualTo("account_id");
        assertThat(getError(results.get(2)).field()).isEqualTo("amount_minor");
        assertThat(getValue(results.get(3)).replayed()).isTrue();
    }

    @Test
    void payoutsOfOneAccountCommitInBatchOrderDespiteLossAndReordering() {
        runtime.jitterMs = 5;
        runtime.dropFilter = _ -> runtime.random.nextInt(25) == 0;
        PayoutRequest[] payouts = IntStream.range(0, 10_000)
                .mapToObj(index -> createPayout("key-" + index, "account-" + index % 20, 1))
                .toArray(PayoutRequest[]::new);
        List<Result<WrittenPayout>> results = cluster.write(NO_TOKEN, payouts).results();
        for (int index = 20; index < payouts.length; index++) {
            assertThat(getValue(results.get(index)).payout().getPreviousKey()).isEqualTo("key-" + (index - 20));
        }
    }

    @Test
    void concurrentRequestsShareMessages() {
        for (int index = 0; index < 500; index++) {
            cluster.router.writePayouts(
                    List.of(createPayout("key-" + index, "account-" + index, 1)), NO_TOKEN, _ -> {});
        }
        runtime.runFor(100);
        assertThat(runtime.countMessages(message -> message.envelope().hasWriteRequest()))
                .isBetween(2L, 4L);
    }

    @Test
    void smallRequestOvertakesLargeOnesThatFillTheWindow() {
        runtime.pausedProcesses.add("node-1-0");
        for (int request = 0; request < 10; request++) {
            String prefix = "large-" + request + "-";
            cluster.router.writePayouts(
                    IntStream.range(0, 1_000)
                            .mapToObj(index -> createPayout(createId(prefix + index, 1), ACCOUNT, 1))
                            .toList(),
                    NO_TOKEN,
                    _ -> {});
        }
        cluster.router.writePayouts(List.of(PAYOUT), NO_TOKEN, _ -> {});
        runtime.runFor(10);

        assertThat(runtime.countMessages(
                        message -> message.envelope().getClaimRequest().getClaimsCount() == 1))
                .isEqualTo(1);
        assertThat(runtime.countMessages(
                        message -> message.envelope().getClaimRequest().getClaimsCount() > 1))
                .isBetween(1L, 9L);
    }

    @Test
    void heldWriteMovesToTheNewPrimaryAtOnce() {
        runtime.pausedProcesses.add("node-0-0");
        List<BatchResponse<WrittenPayout>> responses = new ArrayList<>();
        cluster.router.writePayouts(List.of(PAYOUT), NO_TOKEN, responses::add);
        runtime.runFor(3_000);
        assertThat(responses).isEmpty();
        cluster.failOver(0, 2, false);
        runtime.runFor(2);
        assertThat(responses)
                .singleElement()
                .extracting(BatchResponse::servedBy)
                .isEqualTo("node-0-2");
    }

    @Test
    void writeWhoseClaimNeverCommitsIsNotCommittedAndIsNeverSentLater() {
        runtime.pausedProcesses.add("node-1-0");
        RouterError error = getError(cluster.write(NO_TOKEN, PAYOUT).results().getFirst());
        assertThat(error.code()).isEqualTo(ErrorCode.SHARD_UNAVAILABLE);
        assertThat(error.outcomeUnknown()).isFalse();
        runtime.pausedProcesses.clear();
        runtime.runFor(5_000);
        assertThat(runtime.countMessages(message -> message.envelope().hasWriteRequest()))
                .isZero();
    }

    @Test
    void writeHeldForASilentPrimaryIsNotCommittedAndIsNeverSentLater() {
        runtime.pausedProcesses.add("node-0-0");
        runtime.runFor(3_000);
        assertThat(getError(cluster.write(NO_TOKEN, PAYOUT).results().getFirst())
                        .outcomeUnknown())
                .isFalse();
        runtime.pausedProcesses.clear();
        runtime.runFor(5_000);
        assertThat(cluster.getNode(0, 0).findPayout(KEY)).isNull();
    }

    @Test
    void writeWhoseRepliesAreLostIsUnknown() {
        runtime.dropFilter = message -> message.envelope().hasWriteReply();
        assertThat(getError(cluster.write(NO_TOKEN, PAYOUT).results().getFirst())
                        .outcomeUnknown())
                .isTrue();
        assertThat(cluster.getNode(0, 0).findPayout(KEY)).isNotNull();
    }

    @Test
    void staleClaimIsClaimedAgain() {
        cluster.getNode(0, 0).minimumClaimEpoch = 2;
        List<BatchResponse<WrittenPayout>> responses = new ArrayList<>();
        cluster.router.writePayouts(List.of(PAYOUT), NO_TOKEN, responses::add);
        runtime.runFor(20);
        cluster.failOver(1, 2, false);
        runtime.runFor(300);
        assertThat(getValue(responses.getFirst().results().getFirst()).replayed())
                .isFalse();
    }

    @Test
    void lostTokenFailsAWriteAlsoWhenMergedWithANewerToken() {
        cluster.setStalled(true);
        SessionToken lost = cluster.pay(createId("lost", 1), ACCOUNT);
        cluster.failOver(0, 2, true);
        cluster.setStalled(false);
        SessionToken newer = cluster.pay(createId("newer", 1), ACCOUNT);
        for (SessionToken token : List.of(lost, lost.merge(newer))) {
            BatchResponse<WrittenPayout> response = cluster.write(token, PAYOUT);
            assertThat(getError(response.results().getFirst()).ledgerId()).isEqualTo("s0-e2");
            assertThat(response.token()).isEqualTo(token);
        }
        assertThat(cluster.getNode(0, 2).findPayout(KEY)).isNull();
    }

    @Test
    void unavailableShardOverloadsOnlyItsOwnWrites() {
        runtime.pausedProcesses.add("node-0-0");
        for (int count = 0; count < 3; count++) {
            cluster.router.writePayouts(
                    Collections.nCopies(10_000, createPayout(createId("key", 0), ACCOUNT, 1)), NO_TOKEN, _ -> {});
        }
        long startMs = runtime.getNowMs();
        RouterError error = getError(cluster.write(NO_TOKEN, PAYOUT).results().getFirst());
        assertThat(runtime.getNowMs()).isEqualTo(startMs);
        assertThat(error.code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(error.outcomeUnknown()).isFalse();
        cluster.pay(KEY, createId("account", 1));
    }

    @Test
    void adminRequestFollowsTheNewPrimary() {
        runtime.dropFilter = message ->
                message.envelope().hasNodeStatus() && message.envelope().getRequestId() == 0;
        cluster.failOver(0, 1, false);
        assertThat(getValue(sendAction(2_000)).getResult().getMessage()).isEqualTo("node-0-1");
    }

    @Test
    void unansweredOperatorActionIsUnknownAndIsNotResent() {
        runtime.dropFilter = message -> message.envelope().hasAdminReply() && countActions() > 0;
        assertThat(getError(sendAction(9_000)).outcomeUnknown()).isTrue();
        assertThat(countActions()).isEqualTo(1);
    }

    @Test
    void operatorActionIsNotSentToAPrimaryThatHasJustDied() {
        runtime.dropFilter = message -> message.target().equals("node-0-0")
                || message.source().equals("node-0-0")
                || (message.envelope().hasNodeStatus() && message.envelope().getRequestId() == 0);
        cluster.failOver(0, 1, false);
        assertThat(getValue(sendAction(5_000)).getResult().getMessage()).isEqualTo("node-0-1");
        assertThat(countActions()).isEqualTo(1);
    }

    private Result<AdminReply> sendAction(long timeoutMs) {
        AdminRequest request = AdminRequest.newBuilder()
                .setAct(OperatorActionList.getDefaultInstance())
                .build();
        return cluster.await(callback -> cluster.router.sendToPrimary(0, request, timeoutMs, callback));
    }

    private long countActions() {
        return runtime.countMessages(
                message -> message.envelope().getAdminRequest().hasAct());
    }
}
