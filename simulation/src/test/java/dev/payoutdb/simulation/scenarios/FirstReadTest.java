package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.CancellationGroup;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.workload.Cancellations;
import dev.payoutdb.simulation.workload.Results;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first read of a bank's log includes all that another system paid before. The bank fails a test at a second arrival. */
class FirstReadTest extends ForcedScenario {
    private static final long SEED = 2;
    private static final long LAG_MS = 60_000;

    private static ClusterConfig createConfig() {
        return new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, LAG_MS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void paysOnceIfAnEarlierSystemPaidJustBeforeTheFirstStart(boolean failsOver) {
        createCluster(SEED, createConfig());
        PayoutRequest request = addHiddenReceipt();
        awaitPromotionAfter(cluster::healAll);
        String key = write(createSession(), request);
        cluster.runFor(OBSERVATION_MS);
        if (failsOver) {
            awaitPromotionAfter(cluster.getPrimary(0)::crash);
        }

        assertPaidOnceAfterTheLag(key);
    }

    @Test
    void paysOnceIfAnEarlierSystemPaidJustBeforeAChangeToItsBank() {
        start(SEED, createConfig());
        setProvider(TopologyEdits.setProvider(cluster.getTopology(), new ProviderSpec("second")));
        cluster.runFor(2 * LAG_MS);
        PayoutRequest request = addHiddenReceipt();

        setProvider(cluster.getTopology());
        cluster.runFor(OBSERVATION_MS);

        assertPaidOnceAfterTheLag(write(createSession(), request));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void paysOnceByDefaultIfAllPaymentsOfAnEarlierSystemAreHidden(boolean changesBank) {
        createCluster(
                SEED, createConfig().set(Setting.ASSUME_UNUSED_BANK, Setting.ASSUME_UNUSED_BANK.getDefaultValue()));
        if (changesBank) {
            awaitPromotionAfter(cluster::healAll);
            setProvider(TopologyEdits.setProvider(cluster.getTopology(), new ProviderSpec("second")));
            cluster.runFor(2 * LAG_MS);
        }
        PayoutRequest request = createRequest();
        bank.setFaults(new BankFaults(0, 0, 0, 0, 0, 1, LAG_MS));
        bank.addForeignReceipt(createRequest());
        bank.addForeignReceipt(request);
        bank.setFaults(BankFaults.NONE);
        if (changesBank) {
            setProvider(cluster.getTopology());
            cluster.runFor(OBSERVATION_MS);
        } else {
            awaitPromotionAfter(cluster::healAll);
        }

        assertPaidOnceAfterTheLag(write(createSession(), request));
    }

    @Test
    void cancelsAPayoutDuringTheFirstLagBound() {
        createCluster(SEED, createConfig().set(Setting.ASSUME_UNUSED_BANK, 0));
        awaitPromotionAfter(cluster::healAll);
        String key = writePayout();

        operator.cancelPayout(0, key);
        cluster.runFor(2 * LAG_MS);

        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.CANCELLED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelsAPayRunDuringTheFirstLagBound(boolean failsOver) {
        startFirstRead();
        String key = writeInPayRun("run");
        if (failsOver) {
            cluster.runFor(OBSERVATION_MS);
            awaitPromotionAfter(cluster.getPrimary(0)::crash);
            cluster.runFor(OBSERVATION_MS);
        }

        assertThat(cancelPayRun("run")).isPresent();

        List<String> keys = List.of(key, writeInPayRun("run"));
        assertThat(keys).allMatch(cancelled -> readPayout(cancelled).getState() == PayoutState.PENDING);
        assertThat(getModel().areLedgersSignedOff()).isFalse();
        assertOnlyANewPayoutIsSent();
        assertThat(keys).allMatch(cancelled -> readGroup(cancelled) == CancellationGroup.STOPPED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsNoRowAsStoppedBeforeTheFirstReadEnds(boolean changesBank) {
        startFirstRead(changesBank);
        List<PayoutRequest> paidRequests = List.of(addDelayedReceipt(), addDelayedReceipt());
        String paidKey = writeInPayRun(paidRequests.getFirst(), "run");
        String unpaidKey = writeInPayRun("run");

        assertThat(cancelPayRun("run").orElseThrow().getStoppedCount()).isZero();

        String laterKey = writeInPayRun(paidRequests.getLast(), "run");
        List<String> keys = List.of(paidKey, unpaidKey, laterKey);
        assertThat(keys).map(this::readGroup).containsOnly(CancellationGroup.UNDECIDED);
        cluster.runFor(2 * LAG_MS);
        assertThat(keys)
                .map(this::readGroup)
                .containsExactly(CancellationGroup.TOO_LATE, CancellationGroup.STOPPED, CancellationGroup.TOO_LATE);
        assertThat(bank.getReceipts()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void completesAnUnconfirmedCancellationAfterAFailover(boolean changesBank, boolean cancelsPayRun) {
        startFirstRead(changesBank);
        PayoutRequest request = createRequest();
        String key = writeInPayRun(request, "run");

        assertThat(cancelPayout(request)).isEqualTo(Code.OUTCOME_UNKNOWN);
        if (cancelsPayRun) {
            assertThat(cancelPayRun("run")).isPresent();
        }

        assertThat(readGroup(key)).isEqualTo(CancellationGroup.UNDECIDED);
        cluster.runFor(OBSERVATION_MS);
        awaitPromotionAfter(cluster.getPrimary(0)::crash);
        assertOnlyANewPayoutIsSent();
        assertThat(readGroup(key)).isEqualTo(CancellationGroup.CANCELLED_EARLIER);
        assertThat(cancelPayout(request)).isEqualTo(Code.OK);
    }

    @Test
    void commitsAWriteOffButConfirmsItOnlyAfterTheFirstRead() {
        startAtSecondBank();
        operator.setOutboxPaused(0, true);
        cluster.runFor(OBSERVATION_MS);
        PayoutRequest request = createRequest();
        String key = write(createSession(), request);
        assertThat(cancelPayout(request)).isEqualTo(Code.OK);
        PayoutRequest replacement = Reissues.createRequest(readPayout(key));
        write(createSession(), replacement);
        changeToFirstBank();
        operator.setOutboxPaused(0, false);

        assertThat(writeOffPayout(key)).isEqualTo(Code.OUTCOME_UNKNOWN);

        assertOnlyANewPayoutIsSent();
        assertThat(writeOffPayout(key)).isEqualTo(Code.OK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsTheReplacementOfACancelledPayoutThatAnEarlierSystemPaid(boolean changesBank) {
        startFirstRead(changesBank);
        PayoutRequest request = addDelayedReceipt();
        String key = write(createSession(), request);
        assertThat(cancelPayout(request)).isEqualTo(Code.OUTCOME_UNKNOWN);
        PayoutRequest replacement = Reissues.createRequest(readPayout(key));
        List<Result<WrittenPayout>> results =
                awaitResult(onResults -> createSession().writePayouts(List.of(replacement), onResults));

        cluster.runFor(2 * LAG_MS);

        assertThat(Results.findErrorCode(results.getFirst())).contains(ErrorCode.INVALID_REQUEST);
        awaitState(key, PayoutState.PAID);
        assertThat(cancelPayout(request)).isEqualTo(Code.PRECONDITION_FAILED);
        awaitReceipts(List.of(writePayout()));
        assertThat(bank.findReceipt(replacement.getIdempotencyKey())).isNull();
    }

    @Test
    void stopsAnAcceptedReplacementAndOpensAConflictIfTheNewBankPaidItsCancelledOriginal() {
        PayoutRequest request = cancelBeforeChangeOfBank();
        String key = request.getIdempotencyKey();
        String replacementKey = write(createSession(), Reissues.createRequest(readPayout(key)));

        cluster.runFor(2 * LAG_MS);

        assertThat(awaitState(key, PayoutState.PAID).getConflictOpen()).isTrue();
        assertThat(readPayout(replacementKey).getState()).isEqualTo(PayoutState.CANCELLED);
        awaitReceipts(List.of(writePayout()));
        assertThat(bank.findReceipt(replacementKey)).isNull();
    }

    @Test
    void sendsNoCorrectionOfACancelledPayoutThatTheNewBankPaid() {
        PayoutRequest request = cancelBeforeChangeOfBank();
        write(
                createSession(),
                request.toBuilder().setIdempotencyKey("correction").build());

        cluster.runFor(2 * LAG_MS);

        awaitReceipts(List.of(writePayout()));
        assertThat(bank.findReceipt("correction")).isNull();
        assertThat(awaitState("correction", PayoutState.UNCERTAIN)
                        .getConflictingReceipts(0)
                        .getExplanation())
                .contains(request.getIdempotencyKey());
    }

    /** Returns a payout that is confirmed as cancelled, and whose receipt the running first read is about to find. */
    private PayoutRequest cancelBeforeChangeOfBank() {
        startAtSecondBank();
        operator.setOutboxPaused(0, true);
        cluster.runFor(OBSERVATION_MS);
        PayoutRequest request = createRequest();
        String key = write(createSession(), request);
        assertThat(cancelAsActor(key, "first")).isEqualTo(Code.OK);
        bank.hideReceipts(key, LAG_MS / 2);
        bank.addForeignReceipt(request);
        changeToFirstBank();
        operator.setOutboxPaused(0, false);
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.CANCELLED);
        return request;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reissuesNoCancelledPayoutWhosePaymentByAnEarlierSystemWasReturned(boolean changesBank) {
        startFirstRead(changesBank);
        PayoutRequest request = addDelayedReceipt();
        String key = write(createSession(), request);
        assertThat(cancelAsActor(key, "first")).isEqualTo(Code.OUTCOME_UNKNOWN);
        cluster.runFor(2 * LAG_MS);
        bank.returnPayout(key, "R06");
        PayoutRequest reissue = Reissues.createRequest(awaitState(key, PayoutState.DECLINED));

        assertError(tryWriteOnce(createSession(), reissue), ErrorCode.INVALID_REQUEST);

        PayoutRequest replacement =
                reissue.toBuilder().setIdempotencyKey("replacement").build();
        awaitState(write(createSession(), replacement), PayoutState.PAID);
    }

    @Test
    void reissuesNoCancelledPayoutWhosePaymentByAnEarlierSystemWasDeclined() {
        createCluster(SEED, createConfig().set(Setting.ASSUME_UNUSED_BANK, 0).setDeclineProbability(1));
        awaitPromotionAfter(cluster::healAll);
        String key = write(createSession(), addDelayedReceipt());
        assertThat(cancelAsActor(key, "first")).isEqualTo(Code.OUTCOME_UNKNOWN);
        cluster.runFor(2 * LAG_MS);
        PayoutRequest reissue = Reissues.createRequest(awaitState(key, PayoutState.DECLINED));

        assertError(tryWriteOnce(createSession(), reissue), ErrorCode.INVALID_REQUEST);

        assertThat(writeOffPayout(key)).isEqualTo(Code.OK);
    }

    @Test
    void keepsTheAttributionOfTheFirstDeferredCancellation() {
        startFirstRead();
        String key = writePayout();
        assertThat(cancelAsActor(key, "first")).isEqualTo(Code.OUTCOME_UNKNOWN);

        assertThat(cancelAsActor(key, "second")).isEqualTo(Code.OUTCOME_UNKNOWN);

        assertOnlyANewPayoutIsSent();
        assertThat(cancelAsActor(key, "second")).isEqualTo(Code.OK);
        assertThat(readPayout(key).getCancelledBy().getActor()).isEqualTo("first");
    }

    @Test
    void cancelsDuringTheLagBoundAfterAChangeOfBank() {
        startFirstRead(true);
        PayoutRequest request = createRequest();
        write(createSession(), request);
        writeInPayRun("run");
        operator.setOutboxPaused(0, true);

        assertThat(cancelPayout(request)).isEqualTo(Code.OUTCOME_UNKNOWN);
        assertThat(cancelPayRun("run")).isPresent();

        cluster.runFor(2 * LAG_MS);
        assertThat(cancelPayout(request)).isEqualTo(Code.OK);
        assertThat(cancelPayRun("run").orElseThrow().getStoppedCount()).isOne();
        operator.setOutboxPaused(0, false);
        assertOnlyANewPayoutIsSent();
    }

    /** The disks may be old copies that lack the batch of the payout. */
    @Test
    void acceptsAPauseButNoCancellationDuringTheLagBoundAfterAPowerCut() {
        startFirstRead();
        PayoutRequest request = createRequest();
        write(createSession(), request);
        cluster.runFor(OBSERVATION_MS);
        cluster.getMachines().forEach(Machine::cutPower);
        awaitPromotionAfter(cluster::healAll);
        cluster.runFor(OBSERVATION_MS);

        assertThat(cancelPayout(request)).isEqualTo(Code.NOT_PRIMARY);
        operator.setOutboxPaused(0, true);
        cluster.runFor(2 * LAG_MS);
        assertThat(cancelPayout(request)).isEqualTo(Code.OK);
        operator.setOutboxPaused(0, false);

        assertOnlyANewPayoutIsSent();
    }

    /** Without a declaration, disks from before the change of bank give the same evidence. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void startsARestoreAfterAFullStopOnlyIfTheTopologyDoesNotDeclareTheOtherSystem(
            boolean isDeclared, boolean interruptsFirstRead) {
        startAtSecondBank();
        PayoutRequest request = createRequest();
        bank.hideReceipts(request.getIdempotencyKey(), interruptsFirstRead ? LAG_MS : 0);
        bank.addForeignReceipt(request);
        operator.setOutboxPaused(0, true);
        cluster.runFor(OBSERVATION_MS);
        String key = write(createSession(), request);
        if (interruptsFirstRead) {
            changeToFirstBank();
        }
        cluster.getMachines().forEach(Machine::cutPower);
        Topology changed = TopologyEdits.setProvider(
                cluster.getTopology(), new ProviderSpec("bank", List.of(), List.of("second")));
        setProvider(isDeclared ? TopologyEdits.declareOtherSystem(changed, key) : changed);
        cluster.healAll();
        cluster.runFor(3 * LAG_MS);

        assertThat(getNewestLedger().getStart().getCause() == PromotionCause.RESTORE)
                .isEqualTo(!isDeclared);
        if (!isDeclared) {
            assertThat(cluster.getPrimary(0).getNode().getState().getLedgers().getAll())
                    .anyMatch(ledger -> ledger.toStored().getRestoreReason().contains("cannot tell whether"));
            operator.confirmFence(0, getNewestLedger().getEpoch());
            cluster.runFor(2 * LAG_MS);
            signOffWithoutResume(0);
        }
        resumeOutbox(0);
        // The audit's payout would wait for the lag bound if it preceded the resume.
        runUntil(
                "the resume is applied",
                () -> !cluster.getPrimary(0).getNode().getState().getHeader().getOutboxPaused());
        awaitState(key, PayoutState.PAID);
        assertThat(bank.getReceipts()).hasSize(1);
    }

    private void startFirstRead() {
        createCluster(SEED, createConfig().set(Setting.ASSUME_UNUSED_BANK, 0));
        awaitPromotionAfter(cluster::healAll);
    }

    private void startFirstRead(boolean changesBank) {
        if (changesBank) {
            startAtSecondBank();
            changeToFirstBank();
        } else {
            startFirstRead();
        }
    }

    private void startAtSecondBank() {
        startFirstRead();
        setProvider(TopologyEdits.setProvider(cluster.getTopology(), new ProviderSpec("second")));
        cluster.runFor(2 * LAG_MS);
    }

    private void changeToFirstBank() {
        setProvider(cluster.getTopology());
        cluster.runFor(OBSERVATION_MS);
    }

    private PayoutRequest addDelayedReceipt() {
        PayoutRequest request = createRequest();
        bank.hideReceipts(request.getIdempotencyKey(), LAG_MS / 2);
        bank.addForeignReceipt(request);
        return request;
    }

    private CancellationGroup readGroup(String key) {
        return CancellationGroup.classify(readPayout(key));
    }

    private Code writeOffPayout(String key) {
        return requestAction(OperatorAction.newBuilder()
                .setAttribution(Attribution.newBuilder().setActor("operator").setReason("Paid by cheque"))
                .setWriteOffIdempotencyKey(key));
    }

    private Code cancelAsActor(String key, String actor) {
        return requestAction(OperatorAction.newBuilder()
                .setAttribution(Attribution.newBuilder().setActor(actor).setReason("Wrong amount"))
                .setCancelIdempotencyKey(key));
    }

    private Code requestAction(OperatorAction.Builder action) {
        Result<AdminReply> result = awaitResult(onResult -> operator.requestAction(0, action, onResult));
        return Results.findValue(result).orElseThrow().getActionResults(0).getCode();
    }

    private String writeInPayRun(String payRunId) {
        return writeInPayRun(createRequest(), payRunId);
    }

    private String writeInPayRun(PayoutRequest request, String payRunId) {
        this.<List<Result<WrittenPayout>>>awaitResult(
                onResults -> createSession().writePayouts(List.of(request), payRunId, onResults));
        return readPayout(request.getIdempotencyKey()).getEvidence().getIdempotencyKey();
    }

    private Code cancelPayout(PayoutRequest request) {
        return awaitResult(onResult -> new Cancellations(cluster, operator).cancelPayout(request, onResult));
    }

    private Optional<StoredPayRun> cancelPayRun(String payRunId) {
        return awaitResult(onResult -> new Cancellations(cluster, operator).cancelPayRun(0, payRunId, onResult));
    }

    private void assertOnlyANewPayoutIsSent() {
        cluster.runFor(2 * LAG_MS);
        awaitReceipts(List.of(writePayout()));
        assertThat(bank.getReceipts()).hasSize(1);
    }

    @Test
    void endsAlthoughAnotherShardLengthensTheLogThroughAnyGateway() {
        createCluster(SEED, new ClusterConfig().setShardCount(2).setBankPageSize(1));
        PacketFilter reads = network.holdPackets(packet ->
                packet.envelope().hasReceiptRead() && packet.envelope().getShard() == 1);
        cluster.getMachines().forEach(Machine::start);
        awaitSignOff();
        writePayouts(20);
        // The first shard proves the log's order by a receipt that follows its cursor.
        cluster.runFor(LAG_MS / 2);
        writePayout();
        cluster.runFor(LAG_MS / 2);

        reads.remove();

        for (int index = 0; index < 400 && !cluster.getModel(1).areLedgersSignedOff(); index++) {
            sendWrite(createSession(), createRequest());
            cluster.runFor(25);
        }
        assertThat(cluster.getModel(1).areLedgersSignedOff()).isTrue();
    }

    private void setProvider(Topology topology) {
        cluster.getMachines().forEach(machine -> machine.setTopology(topology));
    }

    private PayoutRequest addHiddenReceipt() {
        // This visible receipt shows that another system uses the bank.
        bank.addForeignReceipt(createRequest());
        PayoutRequest request = createRequest();
        bank.setFaults(new BankFaults(0, 0, 0, 0, 0, 1, LAG_MS));
        bank.addForeignReceipt(request);
        bank.setFaults(BankFaults.NONE);
        return request;
    }

    private void assertPaidOnceAfterTheLag(String key) {
        String otherKey = writePayout();
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.getReceipts()).hasSize(2);
        assertThat(cluster.getPrimary(0).listConditionCodes()).contains("receipt_log_unread");

        cluster.runFor(LAG_MS);

        awaitState(key, PayoutState.PAID);
        awaitReceipts(List.of(otherKey));
        assertThat(bank.getReceipts()).hasSize(3);
        assertThat(cluster.getPrimary(0).listConditionCodes()).doesNotContain("receipt_log_unread");
    }
}
