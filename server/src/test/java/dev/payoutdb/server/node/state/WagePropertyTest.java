package dev.payoutdb.server.node.state;

import static dev.payoutdb.server.node.state.TestRecords.applyBatch;
import static dev.payoutdb.server.node.state.TestRecords.applyOutcome;
import static dev.payoutdb.server.node.state.TestRecords.applyRecord;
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
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.ManifestUpdate;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.PayRunSweep;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutReturn;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.Resolution;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.core.proto.UnexplainedReceipt;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.node.outbox.BatchMonitor;
import dev.payoutdb.server.node.state.payout.PayoutReturns;
import dev.payoutdb.server.node.state.payout.ReceiptConflicts;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Applies random orders of receipts, returns, resolutions, cancellations, write-offs and reissues to one wage for each seed, and
 * counts what the worker nets. The bank and the operator make only true statements, and each of their records may be delayed.
 */
class WagePropertyTest {
    private static final int SEED_COUNT = 4_000;
    private static final int STEP_COUNT = 60;
    private static final int SEEDS_PER_CONVERSION = 500;
    private static final Attribution OPERATOR =
            Attribution.newBuilder().setActor("operator").setReason("test").build();

    private static final List<BankResult> ARRIVAL_RESULTS = List.of(
            BankResult.LOST,
            BankResult.DECLINED,
            BankResult.PAID,
            BankResult.PAID_TO_OTHER_ACCOUNT,
            BankResult.PAID_AFTER_DECLINE);

    private enum BankResult {
        LOST,
        DECLINED,
        PAID,
        PAID_TO_OTHER_ACCOUNT,
        PAID_AFTER_DECLINE,
        RETURNED,
        DISHONORED
    }

    private final Set<String> coveredCases = new TreeSet<>();
    private KeyValueStore store;
    private ShardState state;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        store = RocksKeyValueStore.open(directory);
        state = new ShardState(store, "cluster", 0);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void paysEachWageOnceOrReportsItAsOwed(boolean omitsPayRun) {
        long owedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Wage wage = new Wage(seed, false, omitsPayRun);
            for (int step = 0; step < STEP_COUNT; step++) {
                wage.runStep();
                wage.readExport();
                assertThat(wage.countPayments()).as("seed=%d", seed).isLessThanOrEqualTo(1);
            }
            wage.verifyFinalState();
            assertThat(wage.countPayments()).as("seed=%d", seed).isLessThanOrEqualTo(1);
            owedCount += wage.countOwed();
            if (seed % SEEDS_PER_CONVERSION == 0) {
                List<Object> expected = describePayRuns(seed);
                restoreFromVersion3();
                assertThat(describePayRuns(seed)).isEqualTo(expected);
            }
            assertThat(sumCounts(state.getOwedTotals())).as("seed=%d", seed).isEqualTo(owedCount);
        }
        assertThat(coveredCases)
                .containsExactly(
                        "corrected run",
                        "dishonor",
                        "linked correction",
                        "owed",
                        "owed with conflict",
                        "paid",
                        "paid by reissue",
                        "write-off");
    }

    /** A resolution that the bank later contradicts leaves unneeded replacements, and rows that are paid twice. */
    @Test
    void countsPaidRowsAfterFalseResolutions() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Wage wage = new Wage(seed, true, false);
            for (int step = 0; step < 2 * STEP_COUNT; step++) {
                if (step == STEP_COUNT) {
                    wage.delayedSteps.addAll(wage.lateReceiptSteps);
                }
                wage.runStep();
                wage.verifyPaidRows();
            }
        }
        List<Object> expected = describePayRuns(SEED_COUNT - 1);
        restoreFromVersion3();
        assertThat(describePayRuns(SEED_COUNT - 1)).isEqualTo(expected);
        assertThat(coveredCases).contains("duplicate payment", "paid and replaced elsewhere", "paid only elsewhere");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAConflictOpenUntilEachDoublePaymentIsSettled(boolean omitsPayRun) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Wage wage = new Wage(seed, true, omitsPayRun);
            for (int step = 0; step < 2 * STEP_COUNT; step++) {
                if (step == STEP_COUNT) {
                    wage.delayedSteps.addAll(wage.lateReceiptSteps);
                }
                wage.runStepAndVerifyConflict();
            }
        }
        assertThat(coveredCases).contains("unsettled double payment");
    }

    private List<Object> describePayRuns(int lastSeed) {
        return IntStream.rangeClosed(0, lastSeed)
                .mapToObj(seed -> "run" + seed)
                .<Object>map(payRunId -> List.of(
                        Objects.requireNonNull(state.getPayRuns().findPayRun(payRunId)),
                        state.getManifests().getManifest(payRunId)))
                .toList();
    }

    /** Reopens the state as that of an earlier release's backup, which lacks the derived values. */
    private void restoreFromVersion3() {
        store.write(state.freezeGeneration());
        StateLayout.convertRows(
                store,
                StateLayout.PAY_RUN_PREFIX,
                row -> List.of(new Mutation(
                        row.key(),
                        Protos.parse(StoredPayRun.parser(), row.value()).toBuilder()
                                .clearStoppedCount()
                                .clearDuplicatePaymentCount()
                                .clearOriginalKeyHashSum()
                                .clearReplacementKeyHashSum()
                                .build()
                                .toByteArray())));
        StateLayout.convertRows(store, StateLayout.MANIFEST_PREFIX, row -> List.of(new Mutation(row.key(), null)));
        StateLayout.convertRows(store, StateLayout.FAILED_PREFIX, row -> List.of(new Mutation(row.key(), null)));
        byte[] header = state.tables.header.clone().setFormatVersion(3).build().toByteArray();
        store.write(List.of(new Mutation(StateLayout.HEADER_KEY, header)));
        state = new ShardState(store, "cluster", 0);
    }

    private static long sumCounts(List<Total> totals) {
        return totals.stream().mapToLong(Total::getCount).sum();
    }

    private final class Wage {
        private final int seed;
        private final boolean hasFalseResolutions;
        private final boolean omitsPayRun;
        private final Random random;
        private final String payRunId;
        private final List<String> keys = new ArrayList<>();
        private final Map<String, BankResult> bankResults = new HashMap<>();
        private final List<Runnable> delayedSteps = new ArrayList<>();
        private final List<Runnable> lateReceiptSteps = new ArrayList<>();
        private boolean isReissueInFlight;
        private boolean hasUnsettledPayment;
        private boolean wasTooLate;
        private boolean wasExportedAsTooLate;
        private boolean isPaidByCheque;
        private boolean isPaidByCorrectedRun;
        private boolean isCancelledOnRequest;

        Wage(int seed, boolean hasFalseResolutions, boolean omitsPayRun) {
            this.omitsPayRun = omitsPayRun;
            this.hasFalseResolutions = hasFalseResolutions;
            this.seed = seed;
            random = new Random(seed);
            payRunId = "run" + seed;
            applyRecord(
                    state,
                    LogRecord.newBuilder()
                            .setManifestUpdate(ManifestUpdate.newBuilder()
                                    .setPayRunId(payRunId)
                                    .addAllIdempotencyKeys(List.of("wage" + seed, "wage" + seed))));
            if (random.nextInt(10) == 0) {
                logEarlierPayment("wage" + seed);
            }
            submitPayout("wage" + seed, "", payRunId);
        }

        /** The receipt of an earlier system, and perhaps its return, are read in any order before the payout exists. */
        private void logEarlierPayment(String key) {
            List<Receipt> receipts = new ArrayList<>(List.of(createReceipt(key, "receipt", false)));
            boolean isReturned = random.nextBoolean();
            bankResults.put(key, isReturned ? BankResult.RETURNED : BankResult.PAID);
            if (isReturned) {
                receipts.add(random.nextInt(2), createReturn(key));
            }
            for (Receipt receipt : receipts) {
                applyRecord(
                        state,
                        LogRecord.newBuilder()
                                .setUnexplainedReceipt(UnexplainedReceipt.newBuilder()
                                        .setIdempotencyKey(key)
                                        .setAccountId(receipt.getLacksAmount() ? "" : "worker" + seed)
                                        .setKind(
                                                receipt.getLacksAmount()
                                                        ? UnexplainedReceipt.Kind.INVALID
                                                        : UnexplainedReceipt.Kind.UNKNOWN_KEY)
                                        .setReceipt(receipt)));
            }
        }

        private static Receipt createReceipt(String key, String receiptId, boolean isDeclined) {
            return Receipt.newBuilder()
                    .setIdempotencyKey(key)
                    .setReceiptId(receiptId)
                    .setDeclined(isDeclined)
                    .build();
        }

        private Receipt createReturn(String key) {
            return random.nextBoolean()
                    ? BankProvider.createReturnWithoutEcho(key, "return", "receipt", "R06", true)
                    : createReceipt(key, "return", true).toBuilder()
                            .setReturnedReceiptId("receipt")
                            .build();
        }

        void runStep() {
            String key = random.nextInt(4) == 0 ? keys.get(random.nextInt(keys.size())) : keys.getLast();
            int choice = random.nextInt(100);
            if (choice < 30) {
                runDelayedStep();
            } else if (choice < 50) {
                sendPayout(key);
            } else if (choice < 62) {
                replacePayout(key, Reissues.deriveKey(key), "");
            } else if (choice < 68) {
                // Outside its run, the operator replaces no wage that a corrected file pays.
                boolean staysInRun =
                        random.nextBoolean() || isPaidByCorrectedRun || classifyWage() == CancellationGroup.STOPPED;
                String otherPayRunId = omitsPayRun ? "" : "correction" + seed;
                replacePayout(key, key + "-corrected", staysInRun ? payRunId : otherPayRunId);
            } else if (choice < 80) {
                resolvePayout(key);
            } else if (choice < 86) {
                returnPayout(key);
            } else if (choice < 87) {
                dishonorReturn(key);
            } else if (choice < 92) {
                writeOffPayout(key);
            } else if (choice < 96) {
                settleConflict(key);
            } else if (choice < 99) {
                cancelPayRun();
            } else {
                applyAction(OperatorAction.newBuilder().setCancelIdempotencyKey(key));
                isCancelledOnRequest |= state.getPayout(key).hasCancelledBy();
            }
        }

        void runStepAndVerifyConflict() {
            long earlierPaidCount = countPaidPayouts();
            runStep();
            long paidCount = countPaidPayouts();
            hasUnsettledPayment |= paidCount > earlierPaidCount;
            if (paidCount > 1 && hasUnsettledPayment) {
                coveredCases.add("unsettled double payment");
                assertThat(keys)
                        .as("seed=%d", seed)
                        .anyMatch(key -> state.getPayout(key).getConflictOpen());
            }
        }

        private long countPaidPayouts() {
            return keys.stream()
                    .filter(key -> state.getPayout(key).getState() == PayoutState.PAID)
                    .count();
        }

        private void runDelayedStep() {
            if (!delayedSteps.isEmpty()) {
                delayedSteps.remove(random.nextInt(delayedSteps.size())).run();
            }
        }

        private void submitPayout(String key, String replaces, String joinedPayRunId) {
            applyRecord(
                    state,
                    LogRecord.newBuilder()
                            .setPayout(PayoutEvidence.newBuilder()
                                    .setIdempotencyKey(key)
                                    .setAccountId("worker" + seed)
                                    .setAmountMinor(100)
                                    .setCurrency("USD")
                                    .setReplaces(replaces)
                                    .setPayRunId(joinedPayRunId)));
            keys.add(key);
        }

        private void sendPayout(String key) {
            long batchPosition = applyBatch(state, key);
            if (state.getPayout(key).getBatchPosition() != batchPosition) {
                return;
            }
            if (random.nextInt(5) == 0) {
                delayedSteps.add(() -> applyOutcome(state, batchPosition, Disposition.ABANDONED));
                return;
            }
            BankResult result = ARRIVAL_RESULTS.get(random.nextInt(ARRIVAL_RESULTS.size()));
            assertThat(bankResults.put(key, result)).as("seed=%d", seed).isNull();
            delayedSteps.add(() -> applyOutcome(state, batchPosition, Disposition.CLOSED));
            BatchOutcome.Builder outcome = BatchOutcome.newBuilder();
            if (result == BankResult.PAID_TO_OTHER_ACCOUNT) {
                outcome.addConflicts(
                        ConflictingReceipt.newBuilder().setIdempotencyKey(key).setReceiptId("receipt"));
            } else if (result != BankResult.LOST) {
                PullStatus.Builder reply = PullStatus.newBuilder();
                if (result == BankResult.PAID_AFTER_DECLINE) {
                    reply.addReceipts(createReceipt(key, "decline", true));
                }
                reply.addReceipts(createReceipt(key, "receipt", result == BankResult.DECLINED));
                BatchMonitor.addReceipts(
                        state, OutboxBatch.newBuilder().addIdempotencyKeys(key).build(), reply.build(), outcome);
            }
            (hasFalseResolutions && random.nextBoolean() ? lateReceiptSteps : delayedSteps)
                    .add(() -> applyRecord(state, LogRecord.newBuilder().setOutcome(outcome)));
        }

        /** The primary appends a return without an echo as a conflict if it has not seen the returned receipt. */
        private void returnPayout(String key) {
            if (isReturnable(key)) {
                bankResults.put(key, BankResult.RETURNED);
                Receipt returned = createReturn(key);
                LogRecord.Builder record =
                        returned.getLacksAmount() && !PayoutReturns.hasReceipt(state.getPayout(key), "receipt")
                                ? LogRecord.newBuilder()
                                        .setOutcome(BatchOutcome.newBuilder()
                                                .addConflicts(ReceiptConflicts.createInvalid(returned)))
                                : LogRecord.newBuilder().setPayoutReturn(PayoutReturns.create(returned));
                delayedSteps.add(() -> applyRecord(state, record));
            }
        }

        /** The worker has the money again. The entry is read at once, because no rule can undo a replacement that was sent before. */
        private void dishonorReturn(String key) {
            boolean isRepaid =
                    isPaidByCheque || isPaidByCorrectedRun || !key.equals(keys.getLast()) || isReissueInFlight;
            if (bankResults.get(key) == BankResult.RETURNED
                    && state.getPayout(key).hasBankReturn()
                    && !isRepaid) {
                bankResults.put(key, BankResult.DISHONORED);
                applyRecord(
                        state,
                        LogRecord.newBuilder()
                                .setPayoutReturn(PayoutReturn.newBuilder()
                                        .setIdempotencyKey(key)
                                        .setReceiptId("dishonor")
                                        .setReturnedReceiptId("return")));
                coveredCases.add("dishonor");
            }
        }

        /** Returns whether only a conflicting receipt shows a payment, which is no proof. */
        private boolean hasDisputedPayment() {
            return bankResults.containsValue(BankResult.PAID_AFTER_DECLINE)
                    || bankResults.containsValue(BankResult.DISHONORED);
        }

        private boolean isPaidByBank(String key) {
            return isReturnable(key) || bankResults.get(key) == BankResult.DISHONORED;
        }

        private boolean isReturnable(String key) {
            return bankResults.get(key) == BankResult.PAID || bankResults.get(key) == BankResult.PAID_AFTER_DECLINE;
        }

        /** As on a primary, other records may be applied between the check and the new payout. */
        private void replacePayout(String key, String replacementKey, String requestedPayRunId) {
            if (isReissueInFlight
                    || ReplacementRules.findRefusal(state, state.getPayout(key), replacementKey)
                            .or(() -> ReplacementRules.findPayRunRefusal(state, replacementKey, requestedPayRunId))
                            .isPresent()) {
                return;
            }
            String originalPayRunId = state.getPayout(key).getEvidence().getPayRunId();
            boolean inheritsPayRun = requestedPayRunId.isEmpty()
                    && !originalPayRunId.isEmpty()
                    && !Objects.requireNonNull(state.getPayRuns().findPayRun(originalPayRunId))
                            .hasCancelledBy();
            String joinedPayRunId = inheritsPayRun ? originalPayRunId : requestedPayRunId;
            isReissueInFlight = true;
            delayedSteps.add(() -> {
                submitPayout(replacementKey, key, joinedPayRunId);
                isReissueInFlight = false;
            });
        }

        private void resolvePayout(String key) {
            PayoutState answer = switch (bankResults.getOrDefault(key, BankResult.LOST)) {
                case PAID, PAID_AFTER_DECLINE, RETURNED, DISHONORED -> PayoutState.PAID;
                case DECLINED -> random.nextBoolean() ? PayoutState.DECLINED : PayoutState.CANCELLED;
                case LOST, PAID_TO_OTHER_ACCOUNT -> PayoutState.CANCELLED;
            };
            applyAction(OperatorAction.newBuilder()
                    .setResolve(Resolution.newBuilder()
                            .setIdempotencyKey(key)
                            .setExpectedVersion(state.getPayout(key).getVersion())
                            .setState(hasFalseResolutions ? PayoutState.CANCELLED : answer)));
        }

        private void settleConflict(String key) {
            hasUnsettledPayment &= !state.getPayout(key).getConflictOpen();
            applyAction(OperatorAction.newBuilder()
                    .setSettleConflict(ConflictSettlement.newBuilder()
                            .setIdempotencyKey(key)
                            .setExpectedVersion(state.getPayout(key).getVersion())
                            .setReceiptsReversed(random.nextBoolean() && !isPaidByBank(key))));
        }

        /** The worker gets a cheque if the write-off succeeds. */
        private void writeOffPayout(String key) {
            boolean isPermitted = ReplacementRules.permitsWriteOff(state, state.getPayout(key));
            assertThat(isPermitted || classifyWage() != CancellationGroup.STOPPED)
                    .as("seed=%d", seed)
                    .isTrue();
            if (isPermitted && !isPaidByCorrectedRun && !hasDisputedPayment()) {
                applyAction(OperatorAction.newBuilder().setWriteOffIdempotencyKey(key));
                assertThat(state.getPayout(key).hasWrittenOffBy()).isTrue();
                assertThat(classifyWage()).as("seed=%d", seed).isEqualTo(CancellationGroup.TOO_LATE);
                isPaidByCheque = true;
                coveredCases.add("write-off");
            }
        }

        private CancellationGroup classifyWage() {
            return CancellationGroup.classify(state.getPayout(keys.getLast()));
        }

        /** A cheque or a corrected run pays the worker if the reply counts the wage as stopped. */
        private void cancelPayRun() {
            // The primary accepts no replacement behind an unapplied cancellation.
            if (isReissueInFlight) {
                return;
            }
            applyAction(OperatorAction.newBuilder().setCancelPayRunId(payRunId));
            applyRecord(
                    state,
                    LogRecord.newBuilder()
                            .setPayRunSweep(PayRunSweep.newBuilder().addAllIdempotencyKeys(keys)));
            StoredPayout last = state.getPayout(keys.getLast());
            CancellationGroup group = CancellationGroup.classify(last);
            // A corrected file leaves out a wage that was once too late, so that must never count as stopped later.
            assertThat(wasTooLate && group == CancellationGroup.STOPPED)
                    .as("seed=%d", seed)
                    .isFalse();
            wasTooLate |= !isReissueInFlight && group == CancellationGroup.TOO_LATE;
            if (group == CancellationGroup.STOPPED && random.nextInt(4) == 0) {
                writeOffPayout(keys.get(random.nextInt(keys.size())));
            }
            if (getPayRun().getStoppedCount() > 0 && !isPaidByCorrectedRun && random.nextBoolean()) {
                replacePayout(keys.getLast(), keys.getLast() + "-linked", "correction" + seed);
                assertThat(isReissueInFlight).as("seed=%d", seed).isTrue();
                coveredCases.add("linked correction");
            } else if (getPayRun().getStoppedCount() > 0 && !isPaidByCorrectedRun) {
                assertThat(PayoutOutcomes.isOwed(last)).as("seed=%d", seed).isFalse();
                isPaidByCorrectedRun = true;
                coveredCases.add("corrected run");
            }
        }

        /** An export shows a cancelled run's groups at any time, and a corrected file may follow it. */
        void readExport() {
            if (getPayRun().hasCancelledBy() && !isReissueInFlight) {
                CancellationGroup group = CancellationGroup.classify(state.getPayout(keys.getLast()));
                assertThat(wasExportedAsTooLate && group == CancellationGroup.STOPPED)
                        .as("seed=%d", seed)
                        .isFalse();
                wasExportedAsTooLate |= keys.stream()
                        .anyMatch(
                                key -> CancellationGroup.classify(state.getPayout(key)) == CancellationGroup.TOO_LATE);
            }
        }

        /** The shard cannot know whether the corrected file preceded a late conflict, so an operator has to say. */
        private void reviewConflictAfterCorrectedRun() {
            if (isPaidByCorrectedRun
                    && keys.stream().anyMatch(key -> state.getPayout(key).getConflictingReceiptsCount() > 0)
                    && keys.stream().anyMatch(key -> state.getPayout(key).getCancellationSuperseded())) {
                applyAction(OperatorAction.newBuilder().setWriteOffIdempotencyKey(keys.getLast()));
            }
        }

        private void applyAction(OperatorAction.Builder action) {
            applyRecord(state, LogRecord.newBuilder().setOperatorAction(action.setAttribution(OPERATOR)));
        }

        private StoredPayRun getPayRun() {
            return Objects.requireNonNull(state.getPayRuns().findPayRun(payRunId));
        }

        long countPayments() {
            return keys.stream().filter(this::isPaidByBank).count()
                    + (isPaidByCheque ? 1 : 0)
                    + (isPaidByCorrectedRun ? 1 : 0);
        }

        long countOwed() {
            return keys.stream()
                    .map(state::getPayout)
                    .filter(PayoutOutcomes::isOwed)
                    .count();
        }

        private Map<String, StoredPayRun> listPayRuns() {
            return keys.stream()
                    .map(key -> state.getPayout(key).getEvidence().getPayRunId())
                    .filter(runId -> !runId.isEmpty())
                    .distinct()
                    .collect(Collectors.toMap(
                            runId -> runId,
                            runId -> Objects.requireNonNull(state.getPayRuns().findPayRun(runId))));
        }

        /** The consecutive payouts of the chain that have the same pay run are one row of it. */
        void verifyPaidRows() {
            List<StoredPayout> chain = keys.stream().map(state::getPayout).toList();
            Set<String> unpaidRunIds = new TreeSet<>();
            int paidCount = 0;
            for (int index = 0; index < chain.size(); index++) {
                StoredPayout payout = chain.get(index);
                String runId = payout.getEvidence().getPayRunId();
                paidCount += payout.getState() == PayoutState.PAID ? 1 : 0;
                boolean isReplaced = index + 1 < chain.size();
                if (isReplaced
                        && chain.get(index + 1).getEvidence().getPayRunId().equals(runId)) {
                    continue;
                }
                if (paidCount == 0) {
                    unpaidRunIds.add(runId);
                }
                if (paidCount > 1) {
                    coveredCases.add("duplicate payment");
                } else if (paidCount == 1 && isReplaced) {
                    coveredCases.add("paid and replaced elsewhere");
                } else if (paidCount == 0 && payout.getReplacesPaidPayout() && !payout.getReplacesDisputedPayout()) {
                    coveredCases.add("paid only elsewhere");
                }
                paidCount = 0;
            }
            listPayRuns()
                    .forEach((runId, run) -> assertThat(PayoutOutcomes.areAllRowsPaid(run))
                            .as("seed=%d pay_run_id=%s", seed, runId)
                            .isEqualTo(!unpaidRunIds.contains(runId)));
        }

        void verifyFinalState() {
            while (!delayedSteps.isEmpty()) {
                runDelayedStep();
            }
            reviewConflictAfterCorrectedRun();
            StoredPayout last = state.getPayout(keys.getLast());
            boolean isStoppedWithPayRun = last.hasCancelledBy() && getPayRun().hasCancelledBy();
            // A conflicting receipt is no proof of payment, so its payout stays owed.
            boolean isProvenPaid = countPayments() == 1 && !hasDisputedPayment();
            long expectedOwedCount = isProvenPaid || isCancelledOnRequest || isStoppedWithPayRun ? 0 : 1;
            if (!isCancelledOnRequest || keys.size() == 1) {
                assertThat(countOwed()).as("seed=%d %s", seed, last).isEqualTo(expectedOwedCount);
            }
            assertThat(listPayRuns().values().stream()
                            .mapToLong(run -> sumCounts(run.getOwedTotalsList()))
                            .sum())
                    .as("seed=%d", seed)
                    .isEqualTo(keys.stream()
                            .map(state::getPayout)
                            .filter(payout -> !omitsPayRun
                                    || !payout.getEvidence().getPayRunId().isEmpty())
                            .filter(PayoutOutcomes::isOwed)
                            .count());
            if (countOwed() > 0) {
                coveredCases.add(
                        PayoutOutcomes.getWageStatus(last) == WageStatus.DISPUTED ? "owed with conflict" : "owed");
            } else if (last.getState() == PayoutState.PAID) {
                coveredCases.add(keys.size() > 1 ? "paid by reissue" : "paid");
            }
        }
    }
}
