package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.CancellationGroup;
import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.ConflictSettlement;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.SealAssumption;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Cancellations;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore or a forced failover loses an acknowledged cancellation. */
class LostActionsTest extends ForcedScenario {
    private Cancellations cancellations;

    private PayoutRequest writeUnsentPayout() {
        cancellations = new Cancellations(cluster, operator);
        setBankConnected(false);
        cluster.runFor(1_000);
        PayoutRequest request = createRequest();
        write(createSession(), request);
        cluster.runFor(3_000);
        return request;
    }

    private void cancelPayout(PayoutRequest request) {
        assertThat(this.<Code>awaitResult(onResult -> cancellations.cancelPayout(request, onResult)))
                .isEqualTo(Code.OK);
    }

    private void assertHeldUntilTheResume(PayoutRequest cancelled) {
        setBankConnected(true);
        // This resume precedes the sign-off, so it says nothing about the lost operator actions.
        operator.setOutboxPaused(0, false);
        signOffWithoutResume(0);
        String otherKey = writePayout();
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.getReceipts()).isEmpty();
        assertThat(cluster.getPrimary(0).getNode().getState().getLedgers().awaitsLostActions())
                .isTrue();

        cancelPayout(cancelled);
        resumeOutbox(0);

        awaitReceipts(List.of(otherKey));
        cancellations.verifyFinalRow(awaitState(cancelled.getIdempotencyKey(), PayoutState.CANCELLED));
        assertThat(cluster.getPrimary(0).getNode().getState().getLedgers().awaitsLostActions())
                .isFalse();
    }

    @SeededTest
    void answersNoActionFromAnIncompleteHistory(long seed) {
        start(seed);
        PayoutRequest original = writeUnsentPayout();
        cancelPayout(original);
        cluster.runFor(1_000);
        ShardBackup backup = ShardBackup.create(westReplica);
        setBankConnected(true);
        String replacementKey = write(
                createSession(),
                clients.createRequest(original.getAccountId()).toBuilder()
                        .setReplaces(original.getIdempotencyKey())
                        .build());
        awaitReceipts(List.of(replacementKey));
        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        cluster.runFor(3_000);

        for (OperatorAction.Builder action : List.of(
                OperatorAction.newBuilder().setWriteOffIdempotencyKey(original.getIdempotencyKey()),
                OperatorAction.newBuilder()
                        .setSettleConflict(ConflictSettlement.newBuilder().setIdempotencyKey("not-rebuilt-yet")))) {
            action.setAttribution(Attribution.newBuilder().setActor("operator").setReason("cheque"));
            Result<AdminReply> result = awaitResult(onResult -> operator.requestAction(0, action, onResult));

            assertThat(result.toString()).contains("cannot tell yet which payouts were sent");
        }

        confirmAndSignOff();
        assertThat(awaitState(replacementKey, PayoutState.PAID).hasWrittenOffBy())
                .isFalse();
    }

    private void resolveAsPaid(StoredPayout reviewed) {
        operator.resolve(reviewed, PayoutState.PAID);
        cluster.runFor(3_000);
    }

    @SeededTest
    void acceptsALostResolutionOnlyUntilTheResume(long seed) {
        start(seed);
        PayoutRequest request = writeUnsentPayout();
        String key = request.getIdempotencyKey();
        StoredPayout backedUp = readPayout(key);
        ShardBackup backup = ShardBackup.create(westReplica);
        bank.setFaults(BankFaults.createLostRequests());
        setBankConnected(true);
        StoredPayout uncertain = awaitState(key, PayoutState.UNCERTAIN);
        resolveAsPaid(uncertain);
        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        signOffWithoutResume(0);

        resolveAsPaid(backedUp.toBuilder().setVersion(backedUp.getVersion() - 1).build());
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.PENDING);
        resolveAsPaid(uncertain);
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.PAID);

        resumeOutbox(0);
        awaitReceipts(List.of(writePayout()));
        assertThat(bank.findReceipt(key)).isNull();
        bank.addForeignReceipt(request);
        assertThat(awaitPayout(key, payout -> !payout.getReceiptId().isEmpty()).getConflictOpen())
                .isFalse();
        String laterKey = writeUnsentPayout().getIdempotencyKey();
        resolveAsPaid(readPayout(laterKey));
        assertThat(readPayout(laterKey).getState()).isEqualTo(PayoutState.PENDING);
    }

    private void cancelPayRun() {
        cancellations.cancelPayRun(0, "run", _ -> {});
        cluster.runFor(1_000);
    }

    @ParameterizedTest
    @CsvSource({"false, PAID, PAID", "false, DECLINED, DECLINED", "true, PAID, CANCELLED"})
    void resolvesAStoppedPayoutOnlyIfItWasStoppedAfterTheLoss(
            boolean isCancelledInBackup, PayoutState answer, PayoutState expectedState) {
        start(1);
        writeUnsentPayout();
        PayoutRequest request = createRequest();
        String key = request.getIdempotencyKey();
        writeInPayRun(request, "run");
        if (isCancelledInBackup) {
            cancelPayRun();
        }
        cluster.runFor(3_000);
        ShardBackup.restoreCluster(cluster, List.of(ShardBackup.create(westReplica)));
        awaitPromotionAfter(cluster::healAll);
        setBankConnected(true);
        signOffWithoutResume(0);
        cancelPayRun();

        operator.resolve(awaitState(key, PayoutState.CANCELLED), answer);
        cluster.runFor(3_000);
        cancelPayRun();

        assertThat(readPayout(key).getState()).isEqualTo(expectedState);
        assertThat(PayoutOutcomes.isOwed(readPayout(key))).isEqualTo(expectedState == PayoutState.DECLINED);
        // The final audit requires a receipt for every paid or declined payout.
        if (expectedState == PayoutState.PAID) {
            bank.addForeignReceipt(request);
            awaitPayout(key, payout -> !payout.getReceiptId().isEmpty());
        } else if (expectedState == PayoutState.DECLINED) {
            operator.resolve(readPayout(key), PayoutState.CANCELLED);
            awaitState(key, PayoutState.CANCELLED);
        }
    }

    private Result<WrittenPayout> writeInPayRun(PayoutRequest request, String payRunId) {
        return this.<List<Result<WrittenPayout>>>awaitResult(
                        onResults -> createSession().writePayouts(List.of(request), payRunId, onResults))
                .getFirst();
    }

    @SeededTest
    void requiresThePayRunOfAReplacementThatMayHavePrecededALostCancellation(long seed) {
        start(seed);
        writeUnsentPayout();
        PayoutRequest original = createRequest();
        writeInPayRun(original, "run");
        cancelPayout(original);
        cluster.runFor(1_000);
        ShardBackup.restoreCluster(cluster, List.of(ShardBackup.create(westReplica)));
        awaitPromotionAfter(cluster::healAll);
        setBankConnected(true);
        operator.confirmFence(0, getNewestLedger().getEpoch());
        runUntil("nothing blocks the sign-off", getNewestLedger()::isReadyForSignOff);
        cancellations.cancelPayRun(0, "run", _ -> {});
        cluster.runFor(1_000);
        PayoutRequest replacement = original.toBuilder()
                .setIdempotencyKey("replacement")
                .setReplaces(original.getIdempotencyKey())
                .build();

        assertError(writeInPayRun(replacement, ""), ErrorCode.INVALID_REQUEST);
        signOffWithoutResume(0);
        assertError(writeInPayRun(replacement, ""), ErrorCode.INVALID_REQUEST);

        writeInPayRun(replacement, "run");
        awaitState("replacement", PayoutState.CANCELLED);
    }

    /** Restores a backup that lacks a returned replacement, and replays its original in the pay run "run". */
    private PayoutRequest rebuildReplacement(boolean isReissue, String payRunId) {
        return rebuildReplacement(isReissue, payRunId, () -> {});
    }

    private PayoutRequest rebuildReplacement(boolean isReissue, String payRunId, Runnable beforeBackup) {
        start(1);
        writeUnsentPayout();
        PayoutRequest original = createRequest();
        writeInPayRun(original, "run");
        cancelPayout(original);
        beforeBackup.run();
        // A backup has only the rows that its node has written.
        cluster.runFor(1_000 + cluster.getTopology().getSetting(Setting.STATE_WRITE_INTERVAL_MS));
        ShardBackup backup = ShardBackup.create(westReplica);
        String key = isReissue ? Reissues.deriveKey(original.getIdempotencyKey()) : "replacement";
        PayoutRequest replacement = original.toBuilder()
                .setIdempotencyKey(key)
                .setReplaces(original.getIdempotencyKey())
                .build();
        writeInPayRun(replacement, payRunId);
        setBankConnected(true);
        awaitReceipts(List.of(key));
        bank.returnPayout(key, "R06");
        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        signOffWithoutResume(0);
        cluster.runFor(3_000);

        assertThat(writeInPayRun(original, "run")).isInstanceOf(Result.Success.class);
        return replacement;
    }

    @ParameterizedTest
    @CsvSource({"false, other, other", "false, '', run", "true, '', run"})
    void returnsARebuiltReplacementToItsOwnPayRun(boolean isReissue, String payRunId, String expectedPayRunId) {
        PayoutRequest replacement = rebuildReplacement(isReissue, payRunId);

        if (!isReissue) {
            writeInPayRun(replacement, payRunId);
        }

        assertThat(readPayout(replacement.getIdempotencyKey()).getEvidence().getPayRunId())
                .isEqualTo(expectedPayRunId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stopsTheReissueOfARebuiltReplacementWithItsOriginalsPayRun(boolean isCancelledFirst) {
        PayoutRequest replacement = rebuildReplacement(false, "");
        PayoutRequest reissue = Reissues.createRequest(readPayout(replacement.getIdempotencyKey()));
        if (!isCancelledFirst) {
            assertError(writeInPayRun(reissue, ""), ErrorCode.INVALID_REQUEST);
            writeInPayRun(replacement, "");
            write(createSession(), reissue);
        }

        cancellations.cancelPayRun(0, "run", _ -> {});
        cluster.runFor(1_000);

        if (isCancelledFirst) {
            assertError(writeInPayRun(reissue, ""), ErrorCode.INVALID_REQUEST);
        } else {
            awaitState(reissue.getIdempotencyKey(), PayoutState.CANCELLED);
        }
    }

    @Test
    void reissuesARebuiltReplacementOnlyInItsOwnPayRun() {
        PayoutRequest replacement = rebuildReplacement(false, "other");
        PayoutRequest reissue = Reissues.createRequest(readPayout(replacement.getIdempotencyKey()));

        assertError(writeInPayRun(reissue, ""), ErrorCode.INVALID_REQUEST);
        writeInPayRun(replacement, "other");
        cancelPayRun();
        String key = write(createSession(), reissue);
        resumeOutbox(0);

        assertThat(awaitState(key, PayoutState.PAID).getEvidence().getPayRunId())
                .isEqualTo("other");
    }

    @Test
    void reissuesARebuiltReplacementThatFollowedThePayRunsCancellation() {
        PayoutRequest replacement = rebuildReplacement(false, "", () -> {
            writeInPayRun(createRequest(), "run");
            cancelPayRun();
            cluster.runFor(3_000);
        });
        writeInPayRun(replacement, "");
        resumeOutbox(0);

        assertThat(writeInPayRun(Reissues.createRequest(readPayout(replacement.getIdempotencyKey())), ""))
                .isInstanceOf(Result.Success.class);
    }

    @Test
    void requiresTheReplayOfARebuiltReplacementThatFollowedThePayRunsCancellation() {
        PayoutRequest replacement = rebuildReplacement(false, "other", () -> {
            writeInPayRun(createRequest(), "run");
            cancelPayRun();
            cluster.runFor(3_000);
        });
        PayoutRequest reissue = Reissues.createRequest(readPayout(replacement.getIdempotencyKey()));

        assertError(writeInPayRun(reissue, ""), ErrorCode.INVALID_REQUEST);

        writeInPayRun(replacement, "other");
        String key = write(createSession(), reissue);
        resumeOutbox(0);
        assertThat(awaitState(key, PayoutState.PAID).getEvidence().getPayRunId())
                .isEqualTo("other");
    }

    /** The lost cancellation of the run "other" had stopped a reissue. */
    private PayoutRequest repeatCancellationOfReissue(boolean isReissueRepeatedFirst) {
        PayoutRequest replacement = rebuildReplacement(false, "other");
        PayoutRequest reissue = Reissues.createRequest(readPayout(replacement.getIdempotencyKey()));
        writeInPayRun(replacement, "other");
        if (isReissueRepeatedFirst) {
            write(createSession(), reissue);
        }
        cancellations.cancelPayRun(0, "other", _ -> {});
        cluster.runFor(1_000);
        if (!isReissueRepeatedFirst) {
            assertError(writeInPayRun(reissue, ""), ErrorCode.INVALID_REQUEST);
        }
        resumeOutbox(0);
        return reissue;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sendsNoLostReissueOfARebuiltReplacementInACancelledPayRun(boolean isReissueRepeatedFirst) {
        PayoutRequest reissue = repeatCancellationOfReissue(isReissueRepeatedFirst);

        writeInPayRun(reissue, "");

        awaitReceipts(List.of(writePayout()));
        assertThat(bank.findReceipt(reissue.getIdempotencyKey())).isNull();
    }

    @Test
    void owesNoWageWhoseReissueIsRepeatedBeforeItsPayRunsCancellation() {
        PayoutRequest reissue = repeatCancellationOfReissue(true);

        assertThat(List.of(reissue.getReplaces(), reissue.getIdempotencyKey()))
                .map(this::readPayout)
                .noneMatch(PayoutOutcomes::isOwed);
    }

    /**
     * Either the lost reissue was stopped and a correction without {@code replaces} has paid the wage, or this is its first reissue
     * and nothing has. The evidence is equal, so the wage stays owed until an operator decides.
     */
    @Test
    void owesAWageWhoseReissueFollowsTheRepeatedCancellationUntilItIsWrittenOff() {
        PayoutRequest reissue = repeatCancellationOfReissue(false);

        assertThat(readPayout("replacement")).matches(PayoutOutcomes::isOwed);
        assertThat(writeInPayRun(reissue, "").toString())
                .contains("If another run has paid this wage, write the payout off");

        cancellations.writeOffPayout(readPayout("replacement").getEvidence());
        cluster.runFor(1_000);

        assertThat(PayoutOutcomes.isOwed(readPayout("replacement"))).isFalse();
        assertThat(bank.findReceipt(reissue.getIdempotencyKey())).isNull();
    }

    /** The corrected file's row names the stopped reissue in {@code replaces}, and the bank's echo of that survives the restore. */
    @SeededTest
    void owesNoWageWhoseReissueIsRepeatedAfterItsPayRunsCancellation(long seed) {
        start(seed);
        cancellations = new Cancellations(cluster, operator);
        PayoutRequest original = createRequest();
        String key = original.getIdempotencyKey();
        writeInPayRun(original, "run");
        awaitState(key, PayoutState.PAID);
        bank.returnPayout(key, "R06");
        PayoutRequest reissue = Reissues.createRequest(awaitState(key, PayoutState.DECLINED));
        setBankConnected(false);
        cluster.runFor(3_000);
        ShardBackup backup = ShardBackup.create(westReplica);
        String reissueKey = write(createSession(), reissue);
        cancelPayRun();
        setBankConnected(true);
        writeInPayRun(
                reissue.toBuilder()
                        .setIdempotencyKey("correction")
                        .setReplaces(reissueKey)
                        .build(),
                "other");
        awaitReceipts(List.of("correction"));
        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        operator.confirmFence(0, getNewestLedger().getEpoch());
        runUntil(
                "the contradiction is recorded",
                () -> !getNewestLedger().getContradictions().isEmpty());
        operator.settleContradictions(0, getNewestLedger().getEpoch(), List.of(), List.of(original.getAccountId()));
        signOffWithoutResume(0);

        cancelPayRun();
        write(createSession(), reissue);
        operator.resolve(awaitState(reissueKey, PayoutState.UNCERTAIN), PayoutState.CANCELLED);
        awaitState(reissueKey, PayoutState.CANCELLED);
        resumeOutbox(0);

        assertThat(List.of(key, reissueKey, "correction")).map(this::readPayout).noneMatch(PayoutOutcomes::isOwed);
        assertThat(bank.findReceipt(reissueKey)).isNull();
    }

    @SeededTest
    void recordsALostCancellationOfAnUncertainPayout(long seed) {
        start(seed);
        PayoutRequest request = writeUnsentPayout();
        String key = request.getIdempotencyKey();
        bank.setFaults(BankFaults.createLostRequests());
        setBankConnected(true);
        awaitState(key, PayoutState.UNCERTAIN);
        assertThat(this.<Code>awaitResult(onResult -> cancellations.cancelPayout(request, onResult)))
                .isEqualTo(Code.PRECONDITION_FAILED);
        cluster.runFor(3_000);
        ShardBackup.restoreCluster(cluster, List.of(ShardBackup.create(westReplica)));
        awaitPromotionAfter(cluster::healAll);
        signOffWithoutResume(0);

        assertThat(this.<Code>awaitResult(onResult -> cancellations.cancelPayout(request, onResult)))
                .isEqualTo(Code.OUTCOME_UNKNOWN);
        resumeOutbox(0);
        operator.resolve(readPayout(key), PayoutState.CANCELLED);

        assertThat(CancellationGroup.classify(awaitState(key, PayoutState.CANCELLED)))
                .isEqualTo(CancellationGroup.CANCELLED_EARLIER);
    }

    @Test
    void returnsARebuiltReissueToAPayRunThatWasCancelledAfterTheLoss() {
        start(1);
        cancellations = new Cancellations(cluster, operator);
        PayoutRequest original = createRequest();
        writeInPayRun(createRequest(), "run");
        cluster.runFor(3_000);
        ShardBackup backup = ShardBackup.create(westReplica);
        writeInPayRun(original, "run");
        String reissueKey = returnAndReissue(original.getIdempotencyKey());
        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        signOffWithoutResume(0);
        cancelPayRun();

        writeInPayRun(original, "run");

        assertThat(readPayout(reissueKey).getEvidence().getPayRunId()).isEqualTo("run");
    }

    @Test
    void reissuesARebuiltReissueOfAPayoutWithoutAPayRun() {
        start(1);
        String originalKey = writePayout();
        cluster.runFor(3_000);
        ShardBackup backup = ShardBackup.create(westReplica);
        String reissueKey = returnAndReissue(originalKey);
        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        confirmAndSignOff();

        assertThat(readPayout(returnAndReissue(reissueKey)).getEvidence().getPayRunId())
                .isEmpty();
    }

    @Test
    void acceptsAReplacementThatItsBatchFirstSubmitsInACancelledPayRun() {
        start(1);
        PayoutRequest original = writeUnsentPayout();
        cancelPayout(original);
        writeInPayRun(createRequest(), "run");
        cancelPayRun();
        setBankConnected(true);
        PayoutRequest replacement = original.toBuilder()
                .setIdempotencyKey("replacement")
                .setReplaces(original.getIdempotencyKey())
                .build();
        List<PayoutSubmission> batch =
                List.of(new PayoutSubmission(replacement, "run", ""), new PayoutSubmission(replacement, "other", ""));

        List<Result<WrittenPayout>> results =
                awaitResult(onResults -> createSession().submitPayouts(batch, onResults));

        assertError(results.getFirst(), ErrorCode.INVALID_REQUEST);
        assertThat(results.getLast()).isInstanceOf(Result.Success.class);
        assertThat(awaitState("replacement", PayoutState.PAID).getEvidence().getPayRunId())
                .isEqualTo("other");
    }

    private String returnAndReissue(String key) {
        awaitState(key, PayoutState.PAID);
        bank.returnPayout(key, "R06");
        String reissueKey = write(createSession(), Reissues.createRequest(awaitState(key, PayoutState.DECLINED)));
        awaitState(reissueKey, PayoutState.PAID);
        return reissueKey;
    }

    @Test
    void guessesNoPayRunForAReissueAfterTheResume() {
        PayoutRequest replacement = rebuildReplacement(false, "other");
        PayoutRequest reissue = Reissues.createRequest(readPayout(replacement.getIdempotencyKey()));
        resumeOutbox(0);

        assertError(writeInPayRun(reissue, ""), ErrorCode.INVALID_REQUEST);

        writeInPayRun(replacement, "other");
        assertThat(awaitState(write(createSession(), reissue), PayoutState.PAID)
                        .getEvidence()
                        .getPayRunId())
                .isEqualTo("other");
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void countsARebuiltReplacementAsUnclaimedUnlessItIsAReissue(boolean isReissue, long expectedCount) {
        start(1);
        PayoutRequest original = writeUnsentPayout();
        cancelPayout(original);
        cluster.runFor(1_000);
        ShardBackup backup = ShardBackup.create(westReplica);
        setBankConnected(true);
        String originalKey = original.getIdempotencyKey();
        PayoutRequest replacement = original.toBuilder()
                .setIdempotencyKey(isReissue ? Reissues.deriveKey(originalKey) : "replacement")
                .setReplaces(originalKey)
                .build();
        awaitReceipts(List.of(write(createSession(), replacement)));
        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        confirmAndSignOff();

        assertThat(getUnclaimedRebuiltCount()).isEqualTo(expectedCount);
        writeInPayRun(replacement, "");
        assertThat(getUnclaimedRebuiltCount()).isZero();
    }

    private long getUnclaimedRebuiltCount() {
        return cluster.getPrimary(0).getNode().getState().getHeader().getUnclaimedRebuiltCount();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void keepsACancellationByKeyInEitherOrderWithThatOfItsPayRun(boolean isRestored, boolean isPayRunFirst) {
        start(1);
        writeUnsentPayout();
        PayoutRequest request = createRequest();
        writeInPayRun(request, "run");
        cluster.runFor(3_000);
        if (isRestored) {
            ShardBackup.restoreCluster(cluster, List.of(ShardBackup.create(westReplica)));
            awaitPromotionAfter(cluster::healAll);
            setBankConnected(true);
            signOffWithoutResume(0);
        }

        List<Runnable> orders = List.of(this::cancelPayRun, () -> cancelPayout(request));
        (isPayRunFirst ? orders : orders.reversed()).forEach(Runnable::run);

        assertThat(CancellationGroup.classify(readPayout(request.getIdempotencyKey())))
                .isEqualTo(CancellationGroup.CANCELLED_EARLIER);
        setBankConnected(true);
    }

    /** The final audit must expect the same result. */
    @ParameterizedTest
    @CsvSource({"false, false, true", "true, false, false", "false, true, false"})
    void owesTheRepeatedReissueOfAWageThatWasPaidLateAndReturned(
            boolean isResumed, boolean isCancelledByKey, boolean expectedOwed) {
        start(1);
        bank.setFaults(BankFaults.createLostRequests());
        PayoutRequest original = createRequest();
        String key = original.getIdempotencyKey();
        writeInPayRun(original, "run");
        operator.resolve(awaitState(key, PayoutState.UNCERTAIN), PayoutState.CANCELLED);
        awaitState(key, PayoutState.CANCELLED);
        bank.addForeignReceipt(original);
        awaitState(key, PayoutState.PAID);
        bank.returnPayout(key, "R06");
        PayoutRequest reissue = Reissues.createRequest(awaitState(key, PayoutState.DECLINED));
        cluster.runFor(3_000);
        ShardBackup.restoreCluster(cluster, List.of(ShardBackup.create(westReplica)));
        awaitPromotionAfter(cluster::healAll);
        signOffWithoutResume(0);
        writeUnsentPayout();
        if (isResumed) {
            resumeOutbox(0);
        }

        write(createSession(), reissue);
        if (isCancelledByKey) {
            cancelPayout(reissue);
        }
        cancellations.cancelPayRun(0, "run", _ -> {});

        assertThat(PayoutOutcomes.isOwed(awaitState(reissue.getIdempotencyKey(), PayoutState.CANCELLED)))
                .isEqualTo(expectedOwed);
    }

    @SeededTest
    void holdsPayoutsAfterTheSignOffOfARestore(long seed) {
        start(seed);
        PayoutRequest request = writeUnsentPayout();
        ShardBackup backup = ShardBackup.create(westReplica);
        cancelPayout(request);
        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        cluster.runFor(3_000);

        assertHeldUntilTheResume(request);
    }

    @SeededTest
    void holdsPayoutsAfterTheSignOffOfASealThatNeededAnEmptyWitness(long seed) {
        start(seed);
        PayoutRequest request = writeUnsentPayout();
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        setBankConnected(true);
        ClusterImage image = new ClusterImage(cluster, cluster.getMachines());
        awaitPromotionAfter(cluster::healAll);
        awaitSignOff();
        cluster.runFor(1_000);
        cancelPayout(request);

        image.restoreDisks();
        getWitness(Site.EAST).destroy();
        cluster.healAll();
        cluster.runFor(OBSERVATION_MS);

        assertThat(getNewestLedger().getStart().getAssumption()).isEqualTo(SealAssumption.EMPTY_WITNESS);
        assertHeldUntilTheResume(request);
    }

    @SeededTest
    void holdsPayoutsAfterTheSignOffOfAForcedFailover(long seed) {
        startWithOneRegion(seed, 1);
        PayoutRequest request = writeUnsentPayout();
        stallReplication();
        cancelPayout(request);
        loseEast();
        forceFailover();

        assertHeldUntilTheResume(request);
    }
}
