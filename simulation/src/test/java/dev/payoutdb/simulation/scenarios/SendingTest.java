package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.BatchQuery;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.workload.RandomWorkload;
import dev.payoutdb.simulation.workload.Results;
import java.util.List;

/** At most one arrival for each key, and nothing left uncertain that evidence could settle. */
class SendingTest extends Scenario {
    @SeededTest
    void neverSendsAHandoverThatArrivesAfterItsBatchWasAttestedUnsent(long seed) {
        start(seed, new ClusterConfig().set(Setting.SEND_DEADLINE_MS, 5_000));
        dropRecorderQueries();
        PacketFilter handovers = network.holdPackets(
                matchFrom(firstPrimary, MessageCase.HANDOVER).and(Scenario::isBatchHandover));
        String key = writePayout();
        awaitMatch(handovers);
        // A handover of the new epoch would raise the floor, which also stops the old one.
        PacketFilter newHandovers = network.holdPackets(matchFrom(standby, MessageCase.HANDOVER));
        awaitPromotionAfter(() -> operator.failOver(standby));
        runUntil("the attestation is committed", () -> countPath("outcome.abandoned") > 0);
        handovers.remove();
        cluster.runFor(500);
        assertThat(bank.findReceipt(key)).isNull();
        newHandovers.remove();
        awaitReceipts(List.of(key));
    }

    @SeededTest
    void doesNotAttestASentBatchThatItHasForgotten(long seed) {
        start(seed);
        String key = writePayout();
        awaitState(key, PayoutState.PAID);
        cluster.runFor(2_000);
        OutboxBatch batch = getModel().findPayout(key).getLastBatch().content().getBatch();
        List<Packet> reports = recordPackets(packet -> packet.hasKind(MessageCase.BATCH_REPORT));
        BatchQuery query =
                BatchQuery.newBuilder().setEpoch(1).addPulls(batch.getPull()).build();
        network.route(new Packet(
                firstPrimary.getName(),
                batch.getGateway(),
                Envelope.newBuilder().setBatchQuery(query).build()));
        runUntil("the gateway answers", () -> !reports.isEmpty());
        assertThat(reports.getFirst().envelope().getBatchReport().getStatuses(0).getState())
                .isEqualTo(PullStatus.State.NOT_ATTESTED);
    }

    @SeededTest
    void handsOverNoBatchBeforeItsCommit(long seed) {
        start(seed);
        PacketFilter batchAppends = network.dropPackets(matchNewAppends(LogRecord.KindCase.BATCH));
        String key = writePayout();
        awaitMatch(batchAppends);
        cluster.runFor(500);
        assertThat(bank.findReceipt(key)).isNull();
        firstPrimary.destroy();
        batchAppends.remove();
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void doesNotResendAPayoutWhoseSendTheStandbyMissed(long seed) {
        start(seed);
        setBankConnected(false);
        cluster.runFor(1_000);
        String key = writePayout();
        cluster.runFor(1_000);
        stallReplication();
        setBankConnected(true);
        awaitReceipts(List.of(key));
        awaitPromotionAfter(firstPrimary::destroy);
        assertThat(awaitState(key, PayoutState.PAID).getLedgersList()).isEmpty();
    }

    @SeededTest
    void paysAPullThatAStoppedGatewayLeftWithADeadPrimary(long seed) {
        start(seed);
        PacketFilter handovers = network.dropPackets(Scenario::isBatchHandover);
        String key = writePayout();
        awaitMatch(handovers);
        firstPrimary.destroy();
        handovers.remove();
        Machine gateway = getMachine(
                getModel().findPayout(key).getLastBatch().content().getBatch().getGateway());
        gateway.stopInOrder(() -> {
            gateway.cutPower();
            gateway.start();
        });
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void startsNoSendOfTheOldEpochAfterThePromotion(long seed) {
        start(seed);
        dropRecorderQueries();
        PacketFilter handovers = network.holdPackets(
                matchFrom(firstPrimary, MessageCase.HANDOVER).and(Scenario::isBatchHandover));
        String key = writePayout();
        awaitMatch(handovers);
        String gateway =
                getModel().findPayout(key).getLastBatch().content().getBatch().getGateway();
        network.dropPackets(packet -> packet.destination().equals(gateway) && !isBatchHandover(packet));
        operator.failOver(eastReplica);
        runUntil("the promotion is reported", () -> getModel().getPromotedEpoch() > 1);
        handovers.remove();
        cluster.runFor(2_000);
    }

    @SeededTest
    void waitsOutTheDeadlineOfABatchAfterTheSettingWasLowered(long seed) {
        start(seed, new ClusterConfig().set(Setting.SEND_DEADLINE_MS, 8_000));
        dropRecorderQueries();
        PacketFilter handovers = network.holdPackets(
                matchFrom(firstPrimary, MessageCase.HANDOVER).and(Scenario::isBatchHandover));
        String key = writePayout();
        awaitMatch(handovers);
        String gateway =
                getModel().findPayout(key).getLastBatch().content().getBatch().getGateway();
        network.dropPackets(packet -> packet.destination().equals(gateway)
                && !isBatchHandover(packet)
                && !packet.source().startsWith("witness"));
        cluster.reloadTopology(new ClusterConfig());
        operator.failOver(eastReplica);
        runUntil("the promotion is reported", () -> getModel().getPromotedEpoch() > 1);
        handovers.remove();
        cluster.runFor(2_000);
        assertThat(bank.findReceipt(key)).isNull();
    }

    @SeededTest
    void keepsTheOutboxPausedWhileAnEarlierLedgerIsUnsigned(long seed) {
        start(seed, new ClusterConfig().setManualSignOff(true));
        awaitPromotionAfter(firstPrimary::crash);
        LedgerModel failoverLedger = getNewestLedger();
        String key = writePayout();
        awaitPromotionAfter(() -> restart(standby));
        runUntil("the restart's empty ledger is signed off", getNewestLedger()::isSignedOff);
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.findReceipt(key)).isNull();
        operator.signOff(0, failoverLedger.getEpoch());
        awaitReceipts(List.of(key));
    }

    @SeededTest
    void doesNotResendWhenAClientRepeatsAnUncertainPayout(long seed) {
        start(seed);
        bank.setFaults(BankFaults.createLostRequests());
        PayoutRequest request = createRequest();
        String key = write(createSession(), request);
        awaitState(key, PayoutState.UNCERTAIN);
        bank.clearFaults();
        write(createSession(), request);
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.findReceipt(key)).isNull();
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.UNCERTAIN);
    }

    @SeededTest
    void settlesFromALookupWhenTheBankDropsItsReply(long seed) {
        start(seed);
        bank.setFaults(BankFaults.createLostReplies());
        String key = writePayout();
        awaitState(key, PayoutState.UNCERTAIN);
        bank.clearFaults();
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void waitsForAHeldRequestAlthoughLookupsAreEmpty(long seed) {
        start(seed);
        bank.setFaults(BankFaults.createHeldRequests(20_000));
        String key = writePayout();
        awaitState(key, PayoutState.UNCERTAIN);
        bank.clearFaults();
        awaitPromotionAfter(firstPrimary::crash);
        awaitState(key, PayoutState.PAID);
        assertThat(countPath("receipt-read.lookup")).isGreaterThan(1);
    }

    @SeededTest
    void resendsALostRequestAfterTheProvidersBound(long seed) {
        start(seed, new ClusterConfig().set(Setting.PROVIDER_REQUEST_BOUND_MS, 5_000));
        bank.setFaults(BankFaults.createLostRequests());
        String lostKey = writePayout();
        awaitState(lostKey, PayoutState.UNCERTAIN);
        bank.setFaults(BankFaults.createHeldRequests(4_900));
        String heldKey = writePayout();
        runUntil("the bank holds a request", () -> countPath("bank.held-request") > 0);
        bank.clearFaults();
        awaitState(lostKey, PayoutState.PAID);
        awaitState(heldKey, PayoutState.PAID);
    }

    @SeededTest
    void doesNotResendADeclinedPayoutWhenItsKeyIsRetried(long seed) {
        start(seed, new ClusterConfig().setDeclineProbability(1));
        PayoutRequest request = createRequest();
        awaitState(write(createSession(), request), PayoutState.DECLINED);
        WrittenPayout replay =
                Results.findValue(tryWrite(createSession(), request)).orElseThrow();
        assertThat(replay.replayed()).isTrue();
        assertThat(replay.payout().getState()).isEqualTo(PayoutState.DECLINED);
    }

    @SeededTest
    void doesNotResendWhenLocalWritesFailAfterTheBankAccepted(long seed) {
        start(seed);
        PayoutRequest request = createRequest();
        PacketFilter reports = network.holdPackets(packet -> packet.hasKind(MessageCase.BATCH_REPORT));
        String key = write(createSession(), request);
        awaitMatch(reports);
        firstPrimary.getStorageFaults().armSyncFailure();
        runUntil("the primary stops", () -> !firstPrimary.isRunning());
        cluster.getMachines(ProcessKind.GATEWAY).forEach(Machine::destroy);
        reports.removeAndTakePackets();
        cluster.healAll();
        write(createSession(), request);
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void stopsAnUnsentReplacementWhenTheOriginalsReceiptArrives(long seed) {
        start(seed);
        bank.setFaults(BankFaults.createHeldRequests(20_000));
        PayoutRequest original = createRequest();
        String key = write(createSession(), original);
        operator.resolve(awaitState(key, PayoutState.UNCERTAIN), PayoutState.CANCELLED);
        bank.clearFaults();
        operator.setOutboxPaused(0, true);
        awaitState(key, PayoutState.CANCELLED);
        String replacementKey = write(createSession(), createReplacement(original));
        assertThat(awaitState(key, PayoutState.PAID).getLateReceipt()).isTrue();
        operator.setOutboxPaused(0, false);
        cluster.runFor(2_000);
        assertThat(readPayout(replacementKey).getState()).isEqualTo(PayoutState.CANCELLED);
        assertThat(bank.findReceipt(replacementKey)).isNull();
    }

    @SeededTest
    void keepsTheOutboxPausedWhenAnEarlierResumeArrivesLate(long seed) {
        start(seed);
        List<Packet> resume = captureOutboxAction(false);
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        String key = writePayout();
        resume.forEach(network::route);
        cluster.runFor(2_000);
        awaitPromotionAfter(() -> restart(firstPrimary));
        cluster.runFor(2_000);
        resume.forEach(network::route);
        cluster.runFor(2_000);
        assertThat(bank.findReceipt(key)).isNull();
        operator.setOutboxPaused(0, false);
        awaitReceipts(List.of(key));
    }

    @SeededTest
    void keepsTheOutboxOpenWhenAnEarlierPauseArrivesLate(long seed) {
        start(seed);
        List<Packet> pause = captureOutboxAction(true);
        operator.setOutboxPaused(0, false);
        cluster.runFor(1_000);
        pause.forEach(network::route);
        cluster.runFor(1_000);
        awaitReceipts(List.of(writePayout()));
    }

    @SeededTest
    void refusesALateResumeBehindAPauseThatIsNotCommittedYet(long seed) {
        start(seed);
        List<Packet> resume = captureOutboxAction(false);
        captureOutboxAction(true).forEach(network::route);
        PacketFilter appends = network.holdPackets(matchNewAppends(LogRecord.KindCase.OPERATOR_ACTION));
        awaitMatch(appends);
        resume.forEach(network::route);
        cluster.runFor(200);
        appends.remove();
        String key = writePayout();
        cluster.runFor(2_000);
        assertThat(bank.findReceipt(key)).isNull();
        operator.setOutboxPaused(0, false);
    }

    @SeededTest
    void neverCommitsADuplicateOfARejectedReplacement(long seed) {
        start(seed);
        bank.setFaults(BankFaults.createLostRequests());
        PayoutRequest original = createRequest();
        StoredPayout uncertain = awaitState(write(createSession(), original), PayoutState.UNCERTAIN);
        bank.clearFaults();
        List<Packet> requests = recordPackets(packet -> packet.hasKind(MessageCase.WRITE_REQUEST));
        PayoutRequest replacement = createReplacement(original);
        assertError(tryWrite(createSession(), replacement), ErrorCode.INVALID_REQUEST);
        operator.resolve(uncertain, PayoutState.CANCELLED);
        awaitState(original.getIdempotencyKey(), PayoutState.CANCELLED);
        network.route(requests.getFirst());
        cluster.runFor(500);
        awaitPromotionAfter(() -> restart(firstPrimary));
        cluster.runFor(500);
        network.route(requests.getFirst());
        cluster.runFor(500);
        assertThat(getModel().findPayout(replacement.getIdempotencyKey())).isNull();
    }

    @SeededTest
    void leavesNothingUncertainAfterARollingRestartUnderLoad(long seed) {
        start(seed, new ClusterConfig().setShardCount(2));
        RandomWorkload workload = new RandomWorkload(clients);
        workload.start();
        for (Machine machine : cluster.getMachines()) {
            machine.stopInOrder(machine::start);
            cluster.runFor(1_500);
        }
        workload.stop();
        auditFinalState();
        assertThat(countPath("final.uncertain")).isZero();
    }

    /** Requests a pause or a resume, and returns the router's packets instead of delivering them. */
    private List<Packet> captureOutboxAction(boolean paused) {
        PacketFilter actions = network.holdPackets(
                packet -> packet.envelope().getAdminRequest().hasAct());
        operator.setOutboxPaused(0, paused);
        awaitMatch(actions);
        return actions.removeAndTakePackets();
    }

    /** Leaves the fence to the gateway and its deadline. A recorder would refuse the old batch's grant as well. */
    private void dropRecorderQueries() {
        network.dropPackets(packet -> packet.hasKind(MessageCase.GRANT_QUERY));
    }

    private PayoutRequest createReplacement(PayoutRequest original) {
        return clients.createRequest(original.getAccountId()).toBuilder()
                .setReplaces(original.getIdempotencyKey())
                .build();
    }
}
