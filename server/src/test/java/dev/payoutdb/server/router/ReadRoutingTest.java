package dev.payoutdb.server.router;

import static dev.payoutdb.server.router.ModelCluster.NO_TOKEN;
import static dev.payoutdb.server.router.ModelCluster.createId;
import static dev.payoutdb.server.router.ModelCluster.createPayout;
import static dev.payoutdb.server.router.ModelCluster.getError;
import static dev.payoutdb.server.router.ModelCluster.getValue;
import static dev.payoutdb.server.router.ModelCluster.withBudget;
import static dev.payoutdb.server.router.ModelCluster.withToken;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.core.topology.Setting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadRoutingTest {
    private static final String ACCOUNT = createId("account", 0);
    private static final String OTHER_ACCOUNT = createId("other", 0);
    private static final String KEY = createId("key", 1);
    private static final String PRIMARY = "node-0-0";
    private static final List<String> NEAR_REPLICAS = List.of("node-0-2", "node-0-3");

    private final ModelCluster cluster = new ModelCluster(1, Map.of(Setting.READ_CACHE_ENABLED, 0L));
    private final VirtualRuntime runtime = cluster.runtime;

    @Test
    void nearReplicaServesTokensAndEveryBudgetAlsoAfterTenIdleMinutes() {
        SessionToken token = cluster.pay(KEY, ACCOUNT);
        assertThat(cluster.readAccount(ACCOUNT, withToken(token)).servedBy()).isIn(NEAR_REPLICAS);
        runtime.runFor(600_000);
        for (long budgetMs : new long[] {1_000, 0, Long.MAX_VALUE}) {
            Response<StoredAccount> response = cluster.readAccount(ACCOUNT, withBudget(budgetMs));
            assertThat(response.servedBy()).isIn(NEAR_REPLICAS);
            assertThat(response.token()).isEqualTo(token);
        }
    }

    @Test
    void tokenAdvancesToTheRowsVersionAndNotToTheNodesPosition() {
        SessionToken token = cluster.pay(KEY, ACCOUNT);
        cluster.pay("later", OTHER_ACCOUNT);
        assertThat(cluster.readPayout(KEY, withBudget(0)).token()).isEqualTo(token);
    }

    @Test
    void laggingReplicaServesUnchangedRowsAndThePrimaryChangedOnes() {
        cluster.pay("old", OTHER_ACCOUNT);
        cluster.setStalled(true);
        SessionToken token = cluster.pay(KEY, ACCOUNT);
        runtime.runFor(180_000);
        for (ReadOptions options : List.of(withToken(token), withBudget(0), withBudget(1_000))) {
            assertThat(cluster.readAccount(OTHER_ACCOUNT, options).servedBy()).isIn(NEAR_REPLICAS);
            Response<StoredPayout> changed = cluster.readPayout(KEY, options);
            assertThat(changed.servedBy()).isEqualTo(PRIMARY);
            assertThat(changed.token()).isEqualTo(token);
        }
        Response<StoredAccount> stale = cluster.readAccount(ACCOUNT, withBudget(600_000));
        assertThat(stale.servedBy()).isIn(NEAR_REPLICAS);
        assertThat(getError(stale.result()).code()).isEqualTo(ErrorCode.NOT_FOUND);
    }

    @Test
    void absenceIsCurrentWithATokenAlsoIfOnlyTheClaimHasReplicated() {
        SessionToken token = cluster.pay("old", OTHER_ACCOUNT);
        runtime.runFor(50);
        cluster.shards.get(0).nodes.forEach(node -> node.stalled = true);
        cluster.pay(KEY, ACCOUNT);
        runtime.runFor(5_000);
        for (OptionalLong budget : List.of(OptionalLong.empty(), OptionalLong.of(60_000))) {
            Response<StoredPayout> response = cluster.readPayout(KEY, new ReadOptions(token, budget));
            assertThat(getValue(response.result()).getEvidence().getIdempotencyKey())
                    .isEqualTo(KEY);
        }
    }

    @Test
    void replicaWaitsForASlowProbeInsteadOfSendingAnUnchangedRowToThePrimary() {
        cluster.pay("old", OTHER_ACCOUNT);
        cluster.setStalled(true);
        cluster.pay(KEY, ACCOUNT);
        cluster.getNode(0, 0).witnessRoundTripMs = 450;
        runtime.runFor(5_000);
        assertThat(cluster.readAccount(OTHER_ACCOUNT, withBudget(0)).servedBy()).isIn(NEAR_REPLICAS);
    }

    @Test
    void readsReturnToTheReplicasWhenTheLagClears() {
        cluster.setStalled(true);
        cluster.pay(KEY, ACCOUNT);
        runtime.runFor(5_000);
        assertThat(cluster.readAccount(ACCOUNT, withBudget(1_000)).servedBy()).isEqualTo(PRIMARY);
        cluster.setStalled(false);
        runtime.runFor(100);
        assertThat(cluster.readAccount(ACCOUNT, withBudget(1_000)).servedBy()).isIn(NEAR_REPLICAS);
    }

    @Test
    void changesInLostProbeRepliesAreNotMissed() {
        cluster.pay(KEY, ACCOUNT);
        cluster.setStalled(true);
        runtime.dropFilter = message -> message.envelope().hasFreshnessReply();
        cluster.shards.get(0).markPaid(KEY);
        runtime.runFor(3_000);
        runtime.dropFilter = _ -> false;
        runtime.runFor(3_000);
        assertThat(getValue(cluster.readPayout(KEY, withBudget(0)).result()).getState())
                .isEqualTo(PayoutState.PAID);
    }

    @Test
    void changesAreNotFollowedAcrossAnEpochStartThatTheReplicaLacks() {
        cluster.pay(KEY, ACCOUNT);
        cluster.setStalled(true);
        cluster.failOver(0, 1, false);
        runtime.runFor(3_000);
        assertThat(cluster.readAccount(ACCOUNT, withBudget(1_000)).servedBy()).isEqualTo("node-0-1");
    }

    @Test
    void sessionFindsAKeyWhoseClaimALaggingReplicaLacks() {
        cluster.setStalled(true);
        runtime.dropFilter = message -> message.envelope().hasFreshnessReply();
        ReadOptions options = new ReadOptions(cluster.pay(KEY, ACCOUNT), OptionalLong.of(600_000));
        assertThat(getValue(cluster.readPayout(KEY, options).result())
                        .getEvidence()
                        .getAccountId())
                .isEqualTo(ACCOUNT);
    }

    @Test
    void notFoundIsRefusedWhenItCannotBeProven() {
        runtime.pausedProcesses.add("node-1-0");
        runtime.runFor(5_000);
        assertThat(getError(cluster.readPayout(KEY, withBudget(60_000)).result())
                        .code())
                .isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(getError(cluster.readPayout(KEY, withBudget(1_000)).result()).retryAfterMs())
                .isPositive();
        assertThat(getError(cluster.readPayout(KEY, withToken(NO_TOKEN)).result())
                        .retryAfterMs())
                .isPositive();
    }

    @Test
    void deposedPrimaryAndItsReplicasStopAnsweringOnceTheBudgetHasPassed() {
        cluster.pay(KEY, ACCOUNT);
        runtime.runFor(1_500);
        runtime.dropFilter = message -> message.source().equals("node-0-1");
        cluster.shards.get(0).promote(cluster.getNode(0, 1), false);
        cluster.shards.get(0).markPaid(KEY);
        assertThat(getError(cluster.readAccount(ACCOUNT, withBudget(0)).result())
                        .retryAfterMs())
                .isPositive();
        runtime.runFor(1_000);
        assertThat(getError(cluster.readAccount(ACCOUNT, withBudget(1_000)).result())
                        .retryAfterMs())
                .isPositive();
        assertThat(getValue(cluster.readAccount(ACCOUNT, withBudget(60_000)).result())
                        .getPayoutCount())
                .isEqualTo(1);
    }

    @Test
    void replicaAheadOfAForcedFailoverProvesNothingByPositionAlone() {
        cluster.setStalled(true);
        cluster.getNode(0, 2).stalled = false;
        for (int index = 0; index < 5; index++) {
            cluster.pay("discarded-" + index, ACCOUNT);
        }
        cluster.setStalled(true);
        cluster.failOver(0, 1, true);
        runtime.runFor(5_000);
        assertThat(cluster.getNode(0, 2).reads.getStalenessMs().orElseThrow()).isGreaterThanOrEqualTo(5_000);
        assertThat(getError(cluster.readAccount(ACCOUNT, withBudget(1_000)).result())
                        .code())
                .isEqualTo(ErrorCode.NOT_FOUND);
    }

    @Test
    void proofsResumeAfterThePrimaryHasDroppedManyConfirmations() {
        cluster.pay(KEY, ACCOUNT);
        cluster.getNode(0, 0).dropsConfirmations = true;
        runtime.runFor(600_000);
        assertThat(getError(cluster.readAccount(ACCOUNT, withBudget(0)).result())
                        .retryAfterMs())
                .isPositive();
        cluster.getNode(0, 0).dropsConfirmations = false;
        runtime.runFor(3_000);
        assertThat(cluster.readAccount(ACCOUNT, withBudget(0)).servedBy()).isIn(NEAR_REPLICAS);
    }

    @Test
    void rowThatChangedTwiceStaysChangedWhenOnlyTheFirstChangeIsApplied() {
        cluster.setStalled(true);
        cluster.pay(KEY, ACCOUNT);
        runtime.runFor(2_000);
        cluster.shards.get(0).markPaid(KEY);
        runtime.runFor(2_000);
        cluster.shards.get(0).nodes.forEach(node -> node.applyLogThrough(2));
        assertThat(getValue(cluster.readPayout(KEY, withBudget(0)).result()).getState())
                .isEqualTo(PayoutState.PAID);
    }

    @Test
    void pageThatDoesNotContinueAReloadedStateIsIgnored() {
        cluster.pay(KEY, ACCOUNT);
        cluster.setStalled(true);
        ModelNode replica = cluster.getNode(0, 2);
        runtime.pausedProcesses.addAll(List.of("node-0-1", "node-0-3", "node-0-4"));
        runtime.runFor(3_000);
        runtime.dropFilter = message -> {
            if (message.envelope().hasFreshnessReply()
                    && message.target().equals(replica.name)
                    && replica.getApplied().getPosition() > 1) {
                replica.reload();
                replica.applyLogThrough(1);
            }
            return false;
        };
        assertThat(cluster.readAccount(ACCOUNT, withBudget(0)).servedBy()).isEqualTo(PRIMARY);
    }

    @Test
    void reloadedReplicaHasUnknownFreshness() {
        cluster.setStalled(true);
        cluster.getNode(0, 2).reload();
        runtime.runFor(3_000);
        assertThat(cluster.getNode(0, 2).reads.getStalenessMs()).isEmpty();
    }

    @Test
    void unreadableStateAndIncompleteClaimsAreRefused() {
        cluster.pay(KEY, ACCOUNT);
        runtime.runFor(100);
        cluster.shards.get(0).nodes.forEach(node -> node.readable = false);
        assertThat(getError(cluster.readPayout(KEY, withBudget(60_000)).result())
                        .code())
                .isEqualTo(ErrorCode.SHARD_UNAVAILABLE);
        cluster.shards.get(1).nodes.forEach(node -> node.claimsComplete = false);
        assertThat(getError(cluster.readPayout(createId("absent", 1), withBudget(60_000))
                                .result())
                        .code())
                .isEqualTo(ErrorCode.SHARD_UNAVAILABLE);
    }

    @Test
    void lostInvalidAndFutureTokensFailWithTheirOwnCodes() {
        cluster.setStalled(true);
        SessionToken lost = cluster.pay(KEY, ACCOUNT);
        cluster.failOver(0, 2, true);
        cluster.failOver(0, 3, false);
        cluster.setStalled(false);
        runtime.runFor(1_000);
        assertThat(getError(cluster.readAccount(ACCOUNT, withToken(lost)).result())
                        .ledgerId())
                .isEqualTo("s0-e2");
        assertThat(getError(cluster.readAccount(ACCOUNT, withToken(NO_TOKEN.advance(0, 2, 999)))
                                .result())
                        .code())
                .isEqualTo(ErrorCode.INVALID_TOKEN);
        assertThat(getError(cluster.readAccount(ACCOUNT, withToken(NO_TOKEN.advance(0, 3, 999)))
                                .result())
                        .code())
                .isEqualTo(ErrorCode.TOKEN_NOT_REACHED);
    }

    /** The read arrives before or after the router suspects the primary, and the failover ends before or after its timeout. */
    @ParameterizedTest
    @CsvSource({"0, 600", "0, 3000", "2200, 500"})
    void readThatNeedsThePrimaryWaitsForTheNextOne(long arrivalDelayMs, long failoverDelayMs) {
        cluster.setStalled(true);
        SessionToken token = cluster.pay(KEY, ACCOUNT);
        runtime.runFor(5_000);
        runtime.pausedProcesses.add(PRIMARY);
        runtime.runFor(arrivalDelayMs);
        List<Response<StoredAccount>> responses = new ArrayList<>();
        cluster.router.readAccount(ACCOUNT, withToken(token), responses::add);
        runtime.runFor(failoverDelayMs);
        assertThat(responses).isEmpty();

        cluster.failOver(0, 1, false);
        runtime.runFor(700);

        assertThat(responses).hasSize(1);
        assertThat(getValue(responses.getFirst().result()).getPayoutCount()).isOne();
        assertThat(cluster.router.getPendingQueryCount()).isZero();
    }

    @Test
    void readThatWaitsForAFollowersProofIsAlsoSentToTheNextPrimary() {
        cluster.pay(KEY, ACCOUNT);
        cluster.setStalled(true);
        runtime.runFor(1_000);
        runtime.pausedProcesses.add(PRIMARY);
        runtime.dropFilter = message -> message.envelope().hasFreshnessProbe();
        List<Response<StoredAccount>> responses = new ArrayList<>();
        cluster.router.readAccount(ACCOUNT, withBudget(0), responses::add);
        runtime.runFor(100);

        cluster.failOver(0, 1, false);
        runtime.runFor(700);

        assertThat(responses).singleElement().extracting(Response::servedBy).isEqualTo("node-0-1");
    }

    @Test
    void readsOfAShardWithoutAPrimaryAreHeldOnlyAsLongAsWrites() {
        runtime.pausedProcesses.add(PRIMARY);
        long deathMs = runtime.getNowMs();
        getError(cluster.readAccount(ACCOUNT, withBudget(0)).result());
        assertThat(runtime.getNowMs() - deathMs).isBetween(4_000L, 5_100L);

        runtime.runFor(2_000);
        long arrivalMs = runtime.getNowMs();
        getError(cluster.readAccount(ACCOUNT, withBudget(0)).result());
        assertThat(runtime.getNowMs() - arrivalMs).isLessThan(300);
        assertThat(cluster.router.getPendingQueryCount()).isZero();
    }

    @Test
    void pausedReplicaDelaysFewReadsBriefly() {
        cluster.pay(KEY, ACCOUNT);
        runtime.runFor(1_500);
        runtime.pausedProcesses.add("node-0-2");
        List<Long> latenciesMs = new ArrayList<>();
        for (int count = 0; count < 1_000; count++) {
            long startMs = runtime.getNowMs();
            assertThat(cluster.readAccount(ACCOUNT, withBudget(5_000)).servedBy())
                    .isEqualTo("node-0-3");
            latenciesMs.add(runtime.getNowMs() - startMs);
        }
        assertThat(latenciesMs).allMatch(latencyMs -> latencyMs < 40);
        assertThat(latenciesMs).filteredOn(latencyMs -> latencyMs > 1).hasSize(1);
    }

    @Test
    void probesDoNotGrowWithTheReadRate() {
        runtime.sentMessages.clear();
        List<Response<StoredAccount>> responses = new ArrayList<>();
        for (int count = 0; count < 50_000; count++) {
            cluster.router.readAccount(ACCOUNT, withBudget(0), responses::add);
            runtime.runFor(count % 50 == 0 ? 1 : 0);
        }
        runtime.runFor(200);
        assertThat(responses)
                .hasSize(50_000)
                .allMatch(response -> !response.servedBy().isEmpty());
        assertThat(runtime.countMessages(message -> message.envelope().hasFreshnessProbe()
                        && message.source().equals("node-0-2")))
                .isLessThan(120);
    }

    @Test
    void listsLongPagesNewestFirstAndResumesAtTheCursor() {
        PayoutRequest[] payouts = IntStream.range(0, 350)
                .mapToObj(index -> createPayout("key-" + index, ACCOUNT, 1))
                .toArray(PayoutRequest[]::new);
        ReadOptions options = withToken(cluster.write(NO_TOKEN, payouts).token());
        PayoutPage first = getValue(listPayouts(ACCOUNT, null, options));
        PayoutPage second = getValue(listPayouts(ACCOUNT, first.nextCursor(), options));
        assertThat(first.payouts()).hasSize(250);
        assertThat(second.nextCursor()).isNull();
        assertThat(Stream.concat(first.payouts().stream(), second.payouts().stream())
                        .map(payout -> payout.getEvidence().getIdempotencyKey()))
                .isEqualTo(Stream.of(payouts)
                        .map(PayoutRequest::getIdempotencyKey)
                        .toList()
                        .reversed());
        assertThat(getError(listPayouts(OTHER_ACCOUNT, "key-1", options)).field())
                .isEqualTo("cursor");
        assertThat(getError(listPayouts(OTHER_ACCOUNT, null, options)).code()).isEqualTo(ErrorCode.NOT_FOUND);
    }

    private Result<PayoutPage> listPayouts(String accountId, String cursor, ReadOptions options) {
        return cluster.<Response<PayoutPage>>await(
                        callback -> cluster.router.listAccountPayouts(accountId, cursor, 250, options, callback))
                .result();
    }

    @Test
    void looksUpTenThousandKeysInOrder() {
        PayoutRequest[] payouts = IntStream.range(0, 5_000)
                .mapToObj(index -> createPayout("key-" + 2 * index, "account-" + index, 1))
                .toArray(PayoutRequest[]::new);
        SessionToken token = cluster.write(NO_TOKEN, payouts).token();
        List<String> keys =
                IntStream.range(0, 10_000).mapToObj(index -> "key-" + index).toList();
        BatchResponse<StoredPayout> response =
                cluster.await(callback -> cluster.router.readPayouts(keys, withBudget(0), callback));
        assertThat(response.token()).isEqualTo(token);
        for (int index = 0; index < keys.size(); index += 2) {
            assertThat(getValue(response.results().get(index)).getEvidence().getIdempotencyKey())
                    .isEqualTo(keys.get(index));
            assertThat(getError(response.results().get(index + 1)).code()).isEqualTo(ErrorCode.NOT_FOUND);
        }
    }
}
