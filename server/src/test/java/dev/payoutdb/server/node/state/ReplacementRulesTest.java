package dev.payoutdb.server.node.state;

import static dev.payoutdb.server.node.state.TestRecords.applyBatch;
import static dev.payoutdb.server.node.state.TestRecords.applyOutcome;
import static dev.payoutdb.server.node.state.TestRecords.applyPayout;
import static dev.payoutdb.server.node.state.TestRecords.applyReceipt;
import static dev.payoutdb.server.node.state.TestRecords.applyRecord;
import static dev.payoutdb.server.node.state.TestRecords.loseAndResolve;
import static dev.payoutdb.server.node.state.TestRecords.setRulesVersion;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.lifecycle.WageStatus;
import dev.payoutdb.core.payout.CancellationGroup;
import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.BatchOutcome.Disposition;
import dev.payoutdb.core.proto.ConflictSettlement;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.History;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayRunAdoption;
import dev.payoutdb.core.proto.PayRunSweep;
import dev.payoutdb.core.proto.PayoutAction;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutReturn;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.Resolution;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.migration.PayoutResultMigration;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** "original" is in the pay run "run", and an operator has resolved it as cancelled. */
class ReplacementRulesTest {
    private static final String REISSUE_KEY = Reissues.deriveKey("original");

    private KeyValueStore store;
    private ShardState state;

    @BeforeEach
    void failOriginal(@TempDir Path directory) {
        store = RocksKeyValueStore.open(directory);
        state = new ShardState(store, "cluster", 0);
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setPayout(PayoutEvidence.newBuilder()
                                .setIdempotencyKey("original")
                                .setAccountId("account")
                                .setAmountMinor(100)
                                .setCurrency("USD")
                                .setPayRunId("run")));
        loseAndResolve(state, "original", PayoutState.CANCELLED);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void refusesAReissueOfACancelledRunButNotACorrectedPayout() {
        applyAction(OperatorAction.newBuilder().setCancelPayRunId("run"));
        assertThat(findRefusal("original", REISSUE_KEY).orElseThrow()).contains("The pay run run is cancelled");
        assertThat(findRefusal("original", "corrected")).isEmpty();
        applyPayout(state, "corrected", "original");
        loseAndResolve(state, "corrected", PayoutState.CANCELLED);
        assertThat(findRefusal("corrected", Reissues.deriveKey("corrected"))).isEmpty();
    }

    @Test
    void refusesEveryReplacementOfAWrittenOffPayout() {
        applyAction(OperatorAction.newBuilder().setWriteOffIdempotencyKey("original"));
        assertThat(findRefusal("original", "corrected").orElseThrow()).contains("written off by operator: cheque");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void writesOffAReplacedPayoutOnlyTogetherWithItsUnsentReplacement(boolean isSent) {
        applyPayout(state, "corrected", "original");
        if (isSent) {
            applyBatch(state, "corrected");
        }

        applyAction(OperatorAction.newBuilder().setWriteOffIdempotencyKey("original"));

        assertThat(state.getPayout("original").hasWrittenOffBy()).isEqualTo(!isSent);
        assertThat(state.getPayout("corrected").getState())
                .isEqualTo(isSent ? PayoutState.PENDING : PayoutState.CANCELLED);
        assertThat(PayoutOutcomes.isOwed(state.getPayout("corrected"))).isEqualTo(isSent);
    }

    @Test
    void writesOffAReplacementThatHasAlreadyFailed() {
        applyPayout(state, "corrected", "original");
        loseAndResolve(state, "corrected", PayoutState.CANCELLED);

        applyAction(OperatorAction.newBuilder().setWriteOffIdempotencyKey("original"));

        assertThat(state.getPayout("corrected").hasWrittenOffBy()).isTrue();
        assertThat(state.getOwedTotals()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sendsNoReissueThatTheEarlierReleaseAcceptedAgainstAnOrder(boolean isWrittenOff) {
        setRulesVersion(state, 3);
        applyAction(
                isWrittenOff
                        ? OperatorAction.newBuilder().setWriteOffIdempotencyKey("original")
                        : OperatorAction.newBuilder().setCancelPayRunId("run"));
        applyPayout(state, REISSUE_KEY, "original");
        long batchPosition = applyBatch(state, REISSUE_KEY);
        assertThat(state.getPayout(REISSUE_KEY).getBatchPosition()).isEqualTo(batchPosition);
        TestRecords.applyOutcome(state, batchPosition, BatchOutcome.Disposition.ABANDONED);

        setRulesVersion(state, 4);
        applyBatch(state, REISSUE_KEY);
        assertThat(state.getPayout(REISSUE_KEY))
                .matches(payout -> payout.getState() == PayoutState.CANCELLED && PayoutOutcomes.isOwed(payout));
        assertThat(findRefusal(REISSUE_KEY, Reissues.deriveKey(REISSUE_KEY))).isPresent();
    }

    @Test
    void owesAStoppedReplacementWhileOnlyAConflictSaysThatItsOriginalIsPaid() {
        setRulesVersion(state, 3);
        applyPayout(state, REISSUE_KEY, "original");
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setOutcome(BatchOutcome.newBuilder()
                                .addConflicts(ConflictingReceipt.newBuilder()
                                        .setIdempotencyKey("original")
                                        .setReceiptId("other"))));
        StoredPayout replayed = state.getPayout(REISSUE_KEY);
        convertFromVersion3();
        assertThat(state.getPayout(REISSUE_KEY)).isEqualTo(replayed).matches(PayoutOutcomes::isOwed);
        assertThat(state.scanFailed(0, 10))
                .extracting(IndexEntry::idempotencyKey)
                .containsExactly(REISSUE_KEY);
        assertThat(findRefusal(REISSUE_KEY, "corrected")).isPresent();

        applyReceipt(state, "original", false);
        assertThat(state.getOwedTotals()).isEmpty();
        assertThat(state.getPayout(REISSUE_KEY).getVersion()).isEqualTo(replayed.getVersion());
    }

    @Test
    void keepsTheCancellationOfAReplacementThatWasAlreadyStopped() {
        applyPayout(state, REISSUE_KEY, "original");
        applyReceipt(state, "original", false);
        applyAction(OperatorAction.newBuilder().setCancelIdempotencyKey(REISSUE_KEY));
        assertThat(state.getPayout(REISSUE_KEY).hasCancelledBy()).isTrue();
    }

    @Test
    void closesAStoppedReplacementByItsKeyAfterTheUpgradeHasMarkedIt() {
        setRulesVersion(state, 3);
        applyReissueInRun();
        applyAction(OperatorAction.newBuilder().setCancelPayRunId("run"));
        applyReceipt(state, "original", false);
        upgradeRules();

        applyAction(OperatorAction.newBuilder().setCancelIdempotencyKey(REISSUE_KEY));
        applyReturn("original");

        assertThat(state.getOwedTotals()).isEmpty();
    }

    @Test
    void refusesAReissueThatRelease030MayHaveRepaid() {
        applyRecord(state, LogRecord.newBuilder().setEpochStart(EpochStart.getDefaultInstance()));
        List.of("repaid", "last").forEach(key -> {
            applyPayout(state, key, "");
            applyReceipt(state, key, true);
        });
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setEpochStart(EpochStart.newBuilder()
                                .setReplayPosition(state.getApplied().getPosition())
                                .setHistory(History.newBuilder().setId(7))));
        applyPayout(state, "next-month", "");

        assertThat(findRefusal("repaid", Reissues.deriveKey("repaid")).orElseThrow())
                .contains("0.3.0");
        assertThat(findRefusal("repaid", "corrected")).isEmpty();
        assertThat(findRefusal("last", Reissues.deriveKey("last"))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesAReissueAfterAReturnThatRelease040MayHaveDropped(boolean isRecordedAfterUpgrade) {
        startEpoch(3);
        List.of("returned", "repayment").forEach(key -> {
            applyPayout(state, key, "");
            applyReceipt(state, key, false);
        });
        if (!isRecordedAfterUpgrade) {
            applyReturn("returned");
        }
        startEpoch(ShardState.RULES_VERSION);
        List.of("returned", "repayment").forEach(this::applyReturn);

        assertThat(findRefusal("returned", Reissues.deriveKey("returned")).isPresent())
                .isEqualTo(isRecordedAfterUpgrade);
        assertThat(findRefusal("repayment", Reissues.deriveKey("repayment"))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recognizesACancellationByKeyOfRelease040(boolean isCancelledByKey) {
        setRulesVersion(state, 3);
        applyReissueInRun();
        if (isCancelledByKey) {
            applyRecord(
                    state,
                    LogRecord.newBuilder()
                            .setOperatorAction(OperatorAction.newBuilder()
                                    .setAttribution(Attribution.newBuilder().setReason("fraud"))
                                    .setCancelIdempotencyKey(REISSUE_KEY)));
        }
        cancelRun(REISSUE_KEY);

        upgradeRules();

        assertThat(CancellationGroup.classify(state.getPayout(REISSUE_KEY)))
                .isEqualTo(isCancelledByKey ? CancellationGroup.CANCELLED_EARLIER : CancellationGroup.STOPPED);
        assertThat(state.getPayRuns().findPayRun("run").getCancelledEarlierCount())
                .isEqualTo(isCancelledByKey ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void owesAStoppedWageThatWasPaidLateAndThenReturned(boolean isReissued) {
        String lastKey = isReissued ? REISSUE_KEY : "original";
        if (isReissued) {
            applyReissueInRun();
        }
        cancelRun(lastKey);
        assertThat(CancellationGroup.classify(state.getPayout(lastKey))).isEqualTo(CancellationGroup.STOPPED);

        applyReceipt(state, "original", false);
        assertThat(state.getOwedTotals()).isEmpty();
        applyReturn("original");
        cancelRun(lastKey);

        assertThat(state.getPayout(lastKey)).matches(PayoutOutcomes::isOwed);
        assertThat(findRefusal(lastKey, Reissues.deriveKey(lastKey))).isPresent();
        assertThat(findRefusal(lastKey, "corrected")).isEmpty();
        applyAction(OperatorAction.newBuilder().setWriteOffIdempotencyKey(lastKey));
        assertThat(CancellationGroup.classify(state.getPayout(lastKey))).isEqualTo(CancellationGroup.TOO_LATE);
        assertThat(state.getOwedTotals()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void owesAReturnedWageThatWasTooLateAtTheFirstCancellation(boolean isCancellationLost) {
        applyReissueInRun();
        loseAndResolve(state, REISSUE_KEY, PayoutState.CANCELLED);
        applyReceipt(state, "original", false);
        if (!isCancellationLost) {
            cancelRun(REISSUE_KEY);
        }

        applyReturn("original");
        cancelRun(REISSUE_KEY);

        assertThat(state.getPayout(REISSUE_KEY)).matches(PayoutOutcomes::isOwed);
    }

    @Test
    void owesAReturnedWageThatWasPaidLateUnderRelease040() {
        setRulesVersion(state, 3);
        applyReissueInRun();
        cancelRun(REISSUE_KEY);
        applyReceipt(state, "original", false);

        setRulesVersion(state, 4);
        applyReturn("original");

        assertThat(state.getPayout(REISSUE_KEY)).matches(PayoutOutcomes::isOwed);
    }

    @Test
    void owesAResolvedWageThatRelease040CalledTooLate() {
        setRulesVersion(state, 3);
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setPayout(state.getPayout("original").getEvidence().toBuilder()
                                .setIdempotencyKey("late")));
        applyOutcome(state, applyBatch(state, "late"), Disposition.CLOSED);
        cancelRun("original");
        applyAction(OperatorAction.newBuilder()
                .setResolve(Resolution.newBuilder()
                        .setIdempotencyKey("late")
                        .setExpectedVersion(state.getPayout("late").getVersion())
                        .setState(PayoutState.CANCELLED)));
        upgradeRules();

        cancelRun("original");
        cancelRun("late");

        assertThat(state.getPayout("late").getState()).isEqualTo(PayoutState.CANCELLED);
        assertThat(CancellationGroup.classify(state.getPayout("late"))).isEqualTo(CancellationGroup.UNDECIDED);
        assertThat(CancellationGroup.classify(state.getPayout("original"))).isEqualTo(CancellationGroup.STOPPED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void owesAWageThatRelease040CalledTooLateInAnOpenBatch(boolean isAbandoned) {
        long batchPosition = cancelBatchedReissueInRelease040();

        startEpoch(ShardState.RULES_VERSION);
        applyOutcome(state, batchPosition, isAbandoned ? Disposition.ABANDONED : Disposition.CLOSED);
        applyAction(OperatorAction.newBuilder()
                .setResolve(Resolution.newBuilder()
                        .setIdempotencyKey(REISSUE_KEY)
                        .setExpectedVersion(state.getPayout(REISSUE_KEY).getVersion())
                        .setState(PayoutState.CANCELLED)));
        cancelRun(REISSUE_KEY);

        assertThat(state.getPayout(REISSUE_KEY).getState()).isEqualTo(PayoutState.CANCELLED);
        assertThat(state.getPayout(REISSUE_KEY)).matches(PayoutOutcomes::isOwed);
    }

    /** Its fields equal those of a row that the sweep has stopped, and that the corrected file has paid. */
    @Test
    void opensAConflictForARowThatRelease040CalledTooLateAndThenCancelled() {
        startSignedOffEpoch(3);
        long batchPosition = cancelBatchedReissueInRelease040();
        applyOutcome(state, batchPosition, Disposition.ABANDONED);
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setPayout(state.getPayout("original").getEvidence().toBuilder()
                                .setIdempotencyKey("later")));

        upgradeRules();

        assertThat(state.getPayout(REISSUE_KEY).getConflictOpen()).isTrue();
        assertThat(state.getPayRuns().findPayRun("run").getConflictCount()).isOne();
        assertThat(state.getPayout("later").getState()).isEqualTo(PayoutState.CANCELLED);
        assertThat(state.getPayout(REISSUE_KEY)).matches(payout -> !PayoutOutcomes.isOwed(payout));
        assertThat(ReplacementRules.findRefusal(state, state.getPayout(REISSUE_KEY), "replacement"))
                .isEmpty();

        applyAction(OperatorAction.newBuilder()
                .setSettleConflict(ConflictSettlement.newBuilder()
                        .setIdempotencyKey(REISSUE_KEY)
                        .setExpectedVersion(state.getPayout(REISSUE_KEY).getVersion())));
        upgradeRules();

        assertThat(state.getPayout(REISSUE_KEY).getConflictOpen()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void opensAConflictForASweptRowOnlyAfterRelease040(int rulesVersion) {
        startSignedOffEpoch(rulesVersion);
        applyReissueInRun();
        cancelRun(REISSUE_KEY);

        upgradeRules();

        assertThat(state.getPayout(REISSUE_KEY).getState()).isEqualTo(PayoutState.CANCELLED);
        assertThat(state.getPayout(REISSUE_KEY).getConflictOpen()).isEqualTo(rulesVersion == 3);
    }

    /** Returns the position of the batch, which stays open. */
    private long cancelBatchedReissueInRelease040() {
        setRulesVersion(state, 3);
        applyReissueInRun();
        long batchPosition = applyBatch(state, REISSUE_KEY);
        cancelRun(REISSUE_KEY);
        return batchPosition;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void owesAReturnedWageThatRelease040ReplacedInItsCancelledRun(boolean followsCancellation) {
        setRulesVersion(state, 3);
        applyReceipt(state, "original", false);
        if (followsCancellation) {
            cancelRun("original");
        }
        applyReturn("original");
        applyReissueInRun();
        cancelRun(REISSUE_KEY);

        upgradeRules();

        assertThat(PayoutOutcomes.isOwed(state.getPayout(REISSUE_KEY))).isEqualTo(followsCancellation);
    }

    @Test
    void countsADuplicatePaymentThatJoinsThePayRunLater() {
        startForcedEpoch();
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setPayout(state.getPayout("original").getEvidence().toBuilder()
                                .setIdempotencyKey("rebuilt")
                                .setReplaces("original")
                                .clearPayRunId()
                                .setForcedLedgerEpoch(state.getApplied().getEpoch())));
        List.of("original", "rebuilt").forEach(key -> applyReceipt(state, key, false));

        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setPayRunAdoption(
                                PayRunAdoption.newBuilder().setPayRunId("run").addIdempotencyKeys("rebuilt")));

        assertThat(state.getPayRuns().findPayRun("run").getDuplicatePaymentCount())
                .isEqualTo(1);
        applyReturn("original");
        assertThat(state.getPayRuns().findPayRun("run")).matches(PayoutOutcomes::areAllRowsPaid);
    }

    @Test
    void removesTheConflictThatRelease040StoredForAReturn() {
        setRulesVersion(state, 3);
        applyPayout(state, "returned", "");
        applyReceipt(state, "returned", false);
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setOutcome(BatchOutcome.newBuilder()
                                .addConflicts(ConflictingReceipt.newBuilder()
                                        .setIdempotencyKey("returned")
                                        .setReceiptId("return"))));

        setRulesVersion(state, 4);
        applyReturn("returned");

        assertThat(state.getPayout("returned").getConflictOpen()).isFalse();
        assertThat(findRefusal("returned", "corrected")).isEmpty();
    }

    @Test
    void refusesAReissueThatARebuiltPayoutMayHaveRepaid() {
        startEpoch(3);
        applyPayout(state, "returned", "");
        applyReceipt(state, "returned", false);
        startEpoch(ShardState.RULES_VERSION);
        applyReturn("returned");
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setPayout(state.getPayout("returned").getEvidence().toBuilder()
                                .setIdempotencyKey("repayment")
                                .setForcedLedgerEpoch(state.getApplied().getEpoch())));

        assertThat(findRefusal("returned", Reissues.deriveKey("returned"))).isPresent();
    }

    @Test
    void refusesToReplaceARebuiltPayoutWhoseChainHasAMissingLink() {
        startForcedEpoch();
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setPayout(state.getPayout("original").getEvidence().toBuilder()
                                .setIdempotencyKey("rebuilt")
                                .setReplaces(REISSUE_KEY)
                                .setForcedLedgerEpoch(state.getApplied().getEpoch())));
        applyReceipt(state, "rebuilt", true);
        applyReceipt(state, "original", false);

        assertThat(findRefusal("rebuilt", "corrected").orElse("")).contains("what it replaces were lost");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void owesAReturnedWageWhoseReissueARestoreLostUnlessCancelledByKey(boolean isCancelledByKey) {
        applyReceipt(state, "original", false);
        applyReturn("original");
        startEpoch(ShardState.RULES_VERSION);
        state.ledgers
                .find(state.getApplied().getEpoch())
                .row
                .setPromotedAtMs(1)
                .setReconciledAtMs(1)
                .setAwaitsResume(true);
        applyReissueInRun();
        if (isCancelledByKey) {
            applyAction(OperatorAction.newBuilder().setCancelIdempotencyKey(REISSUE_KEY));
        }

        cancelRun(REISSUE_KEY);

        assertThat(state.getPayout(REISSUE_KEY).getState()).isEqualTo(PayoutState.CANCELLED);
        assertThat(PayoutOutcomes.isOwed(state.getPayout(REISSUE_KEY))).isEqualTo(!isCancelledByKey);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesAReissueOfARebuiltPayoutThatRelease040MayHaveRepaid(boolean hasUnfinishedEpoch) {
        startEpoch(3);
        if (hasUnfinishedEpoch) {
            startEpoch(ShardState.RULES_VERSION);
        }
        startEpoch(ShardState.RULES_VERSION);
        for (String key : List.of("returned", "repayment")) {
            applyRecord(
                    state,
                    LogRecord.newBuilder()
                            .setPayout(state.getPayout("original").getEvidence().toBuilder()
                                    .setIdempotencyKey(key)
                                    .setForcedLedgerEpoch(state.getApplied().getEpoch())));
            applyReceipt(state, key, false);
        }
        applyReturn("returned");

        assertThat(findRefusal("returned", Reissues.deriveKey("returned")).orElse(""))
                .contains("0.4.0");
    }

    @Test
    void opensAConflictForAChainThatIsPaidTwiceAfterTheUpgradeFromRelease050() {
        assertThat(payChainTwiceAroundUpgrade(false)).isOne();
    }

    @Test
    void opensAConflictForAChainThatRelease050PaidTwice() {
        assertThat(payChainTwiceAroundUpgrade(true)).isOne();
    }

    @Test
    void reopensNoChainWhoseSecondPaymentWasReviewed() {
        setRulesVersion(state, 5);
        applyPayout(state, REISSUE_KEY, "original");
        applyReceipt(state, REISSUE_KEY, false);
        applyReceipt(state, "original", false);
        applyAction(OperatorAction.newBuilder()
                .setSettleConflict(ConflictSettlement.newBuilder()
                        .setIdempotencyKey("original")
                        .setExpectedVersion(state.getPayout("original").getVersion())));

        upgradeRules();

        assertThat(state.getHeader().getConflictCount()).isZero();
    }

    /** The bank pays a replacement that was stopped automatically. Returns the count of open conflicts afterwards. */
    private long payChainTwiceAroundUpgrade(boolean isPaidBeforeUpgrade) {
        setRulesVersion(state, 4);
        applyPayout(state, REISSUE_KEY, "original");
        applyReceipt(state, "original", false);
        applyAction(OperatorAction.newBuilder()
                .setSettleConflict(ConflictSettlement.newBuilder()
                        .setIdempotencyKey("original")
                        .setExpectedVersion(state.getPayout("original").getVersion())));
        if (isPaidBeforeUpgrade) {
            applyReceipt(state, REISSUE_KEY, false);
        }
        upgradeRules(ShardState.RULES_VERSION);
        if (!isPaidBeforeUpgrade) {
            applyReceipt(state, REISSUE_KEY, false);
        }
        return state.getHeader().getConflictCount();
    }

    @Test
    void permitsOneReplacementOfAPayoutThatItsPayRunWroteOff() {
        cancelRun("original");
        assertThat(state.getPayout("original").getShardActionsList())
                .containsExactly(PayoutAction.REPLACE, PayoutAction.WRITE_OFF);
        assertThat(state.getPayout("original").getReissueRefusal()).contains("The pay run run is cancelled");
        assertThat(findRefusal("original", "correction")).isEmpty();

        applyPayout(state, "correction", "original");

        long batchPosition = applyBatch(state, "correction");
        assertThat(state.getPayout("correction").getBatchPosition()).isEqualTo(batchPosition);
        assertThat(state.getPayout("correction").hasWrittenOffBy()).isFalse();
        assertThat(findRefusal("original", "second")).get().asString().contains("replaced_by=correction");
    }

    @ParameterizedTest
    @CsvSource({"R02, true, false", "r04, false, false", "AC04, true, false", "R06, true, true", "'', false, true"})
    void reissuesOnlyToADestinationThatTheBankHasNotRefused(String code, boolean isReturn, boolean isReissuable) {
        applyPayout(state, "key", "");
        applyRecord(
                state,
                isReturn
                        ? LogRecord.newBuilder()
                                .setPayoutReturn(PayoutReturn.newBuilder()
                                        .setIdempotencyKey("key")
                                        .setReceiptId("return")
                                        .setReturnedReceiptId("receipt")
                                        .setCode(code))
                        : LogRecord.newBuilder()
                                .setOutcome(BatchOutcome.newBuilder()
                                        .addReceipts(Receipt.newBuilder()
                                                .setIdempotencyKey("key")
                                                .setReceiptId("receipt")
                                                .setDeclined(true)
                                                .setCode(code))));

        Optional<String> refusal = findRefusal("key", Reissues.deriveKey("key"));

        assertThat(refusal.isEmpty()).isEqualTo(isReissuable);
        assertThat(refusal.orElse(code)).contains(code);
        assertThat(state.getPayout("key").getShardActionsList().contains(PayoutAction.REISSUE))
                .isEqualTo(isReissuable);
        assertThat(findRefusal("key", "new-destination")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stopsTheReissueOfADishonoredReturn(boolean precedesUpgrade) {
        upgradeRules(precedesUpgrade ? 5 : ShardState.RULES_VERSION);
        applyPayout(state, "key", "");
        applyReceipt(state, "key", false);
        applyReturn("key");
        String reissueKey = Reissues.deriveKey("key");
        applyPayout(state, reissueKey, "key");
        LogRecord.Builder dishonor = LogRecord.newBuilder()
                .setPayoutReturn(PayoutReturn.newBuilder()
                        .setIdempotencyKey("key")
                        .setReceiptId("dishonor")
                        .setReturnedReceiptId("return"));

        applyRecord(state, dishonor);
        upgradeRules();

        assertThat(state.getPayout(reissueKey).getState()).isEqualTo(PayoutState.CANCELLED);
        applyRecord(state, dishonor);
        assertThat(PayoutOutcomes.getWageStatus(state.getPayout(reissueKey))).isEqualTo(WageStatus.DISPUTED);
    }

    @Test
    void allowsOnlyTheResolutionOfARecordedDeclineAsCancelled() {
        applyPayout(state, "recorded", "");
        loseAndResolve(state, "recorded", PayoutState.DECLINED);
        applyPayout(state, "proven", "");
        applyReceipt(state, "proven", true);

        assertThat(state.getPayout("recorded").getShardActionsList())
                .containsExactly(PayoutAction.RESOLVE_AS_CANCELLED, PayoutAction.WRITE_OFF);
        assertThat(state.getPayout("proven").getShardActionsList())
                .containsExactly(PayoutAction.REPLACE, PayoutAction.REISSUE, PayoutAction.WRITE_OFF);
    }

    private void upgradeRules() {
        upgradeRules(ShardState.RULES_VERSION);
    }

    private void upgradeRules(int rulesVersion) {
        startEpoch(rulesVersion);
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setLedgerUpdate(LedgerUpdate.newBuilder()
                                .setStep(LedgerUpdate.Step.PROMOTED)
                                .setLedgerEpoch(state.getApplied().getEpoch())));
    }

    private void startSignedOffEpoch(int rulesVersion) {
        setRulesVersion(state, rulesVersion);
        startEpoch(rulesVersion);
        for (LedgerUpdate.Step step :
                List.of(LedgerUpdate.Step.PROMOTED, LedgerUpdate.Step.RECONCILED, LedgerUpdate.Step.SIGNED_OFF)) {
            applyRecord(
                    state,
                    LogRecord.newBuilder()
                            .setLedgerUpdate(LedgerUpdate.newBuilder()
                                    .setStep(step)
                                    .setLedgerEpoch(state.getApplied().getEpoch())));
        }
        assertThat(state.ledgers.find(state.getApplied().getEpoch()).getSignOffBlockers())
                .isEmpty();
    }

    private void startForcedEpoch() {
        startEpoch(ShardState.RULES_VERSION);
        Ledger ledger = state.ledgers.find(state.getApplied().getEpoch());
        ledger.row.getStartBuilder().setCause(PromotionCause.RESTORE);
    }

    private void startEpoch(int rulesVersion) {
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setEpochStart(EpochStart.newBuilder()
                                .setReplayPosition(state.getApplied().getPosition())
                                .setRulesVersion(rulesVersion)
                                .setHistory(History.newBuilder().setId(7))));
        setRulesVersion(state, rulesVersion);
    }

    private void applyReturn(String key) {
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setPayoutReturn(PayoutReturn.newBuilder()
                                .setIdempotencyKey(key)
                                .setReceiptId("return")
                                .setReturnedReceiptId("receipt")));
    }

    private void applyReissueInRun() {
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setPayout(state.getPayout("original").getEvidence().toBuilder()
                                .setIdempotencyKey(REISSUE_KEY)
                                .setReplaces("original")));
    }

    private void cancelRun(String sweptKey) {
        applyAction(OperatorAction.newBuilder().setCancelPayRunId("run"));
        applyRecord(
                state,
                LogRecord.newBuilder().setPayRunSweep(PayRunSweep.newBuilder().addIdempotencyKeys(sweptKey)));
    }

    private void convertFromVersion3() {
        store.write(state.freezeGeneration());
        StateLayout.convertRows(store, StateLayout.FAILED_PREFIX, row -> List.of(new Mutation(row.key(), null)));
        StateLayout.convertRows(
                store,
                StateLayout.PAYOUT_PREFIX,
                row -> List.of(PayoutResultMigration.createMutation(
                        Protos.parse(StoredPayout.parser(), row.value()).toBuilder()
                                .clearReplacesDisputedPayout()
                                .build())));
        byte[] header = state.tables.header.clone().setFormatVersion(3).build().toByteArray();
        store.write(List.of(new Mutation(StateLayout.HEADER_KEY, header)));
        state = new ShardState(store, "cluster", 0);
    }

    private Optional<String> findRefusal(String originalKey, String replacementKey) {
        return ReplacementRules.findRefusal(state, state.getPayout(originalKey), replacementKey);
    }

    private void applyAction(OperatorAction.Builder action) {
        action.setAttribution(Attribution.newBuilder().setActor("operator").setReason("cheque"));
        applyRecord(state, LogRecord.newBuilder().setOperatorAction(action));
    }
}
