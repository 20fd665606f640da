package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.PayRunKeys;
import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.workload.Cancellations;
import dev.payoutdb.simulation.workload.ChangeFeedReader;
import dev.payoutdb.simulation.workload.Results;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cancellations of payouts and pay runs, racing with batches and failovers. */
class CancellationTest extends ForcedScenario {
    private static final String RUN = "run";

    private Cancellations cancellations;
    private long submittedPayoutCount;

    @Override
    void start(long seed, ClusterConfig config) {
        super.start(seed, config);
        cancellations = new Cancellations(cluster, operator);
    }

    @SeededTest
    void keepsCancellationsThatTheStandbyNeverReceived(long seed) {
        start(seed);
        disconnectBank();
        PayoutRequest single = submitPayout("");
        PayoutRequest line = submitPayout(RUN);
        cluster.runFor(1_000);
        stallReplication();
        assertThat(cancelPayout(single)).isEqualTo(Code.OK);
        assertThat(cancelPayRun()).containsExactly(PayoutState.CANCELLED);
        awaitPromotionAfter(this::loseEast);
        setBankConnected(true);
        awaitReceipts(List.of(writePayout()));
        assertCancelled(single, line, submitPayout(RUN));
    }

    @SeededTest
    void letsEitherTheCancellationOrTheBatchWin(long seed) {
        start(seed);
        // The batch then follows the resume without a wait.
        bank.setStatedLagBoundMs(0);
        cluster.runFor(2_000);
        Map<PayoutRequest, Code> codes = new LinkedHashMap<>();
        for (int resumeDelayMs = 0; resumeDelayMs < 300; resumeDelayMs += 5) {
            operator.setOutboxPaused(0, true);
            cluster.runFor(500);
            PayoutRequest request = submitPayout("");
            cluster.getWorld().scheduler().schedule(resumeDelayMs, () -> operator.setOutboxPaused(0, false));
            cluster.runFor(150);
            codes.put(request, cancelPayout(request));
            cluster.runFor(1_000);
        }
        assertThat(codes.values()).containsOnly(Code.OK, Code.PRECONDITION_FAILED);
        codes.forEach((request, code) -> assertThat(
                        readPayout(request.getIdempotencyKey()).getState())
                .isEqualTo(code == Code.OK ? PayoutState.CANCELLED : PayoutState.PAID));
    }

    @SeededTest
    void refusesToCancelAPayoutWhoseBatchIsOnItsWay(long seed) {
        start(seed);
        PacketFilter handovers = network.holdPackets(Scenario::isBatchHandover);
        PayoutRequest request = submitPayout("");
        awaitMatch(handovers);
        assertThat(cancelPayout(request)).isEqualTo(Code.PRECONDITION_FAILED);
        handovers.remove();
        awaitState(request.getIdempotencyKey(), PayoutState.PAID);
    }

    @SeededTest
    void cancelsAPayoutWhoseBatchIsAbandonedAfterItsRunsCancellation(long seed) {
        start(seed);
        PacketFilter handovers = network.dropPackets(Scenario::isBatchHandover);
        PayoutRequest line = submitPayout(RUN);
        awaitMatch(handovers);
        operator.setOutboxPaused(0, true);
        assertThat(cancelPayRun()).containsExactly(PayoutState.PENDING);
        handovers.remove();
        assertCancelled(line);
        operator.setOutboxPaused(0, false);
    }

    @SeededTest
    void sendsNothingOfARunWhoseSweepAFailoverInterrupted(long seed) {
        start(seed);
        disconnectBank();
        PayoutRequest line = submitPayout(RUN);
        PacketFilter sweeps = network.dropPackets(matchNewAppends(LogRecord.KindCase.PAY_RUN_SWEEP));
        cancellations.cancelPayRun(0, RUN, _ -> {});
        awaitMatch(sweeps);
        network.dropPackets(packet -> packet.envelope().getAdminRequest().hasPayRun());
        awaitPromotionAfter(firstPrimary::destroy);
        setBankConnected(true);
        assertCancelled(line);
    }

    @SeededTest
    void refusesCancellationsWhileABatchMayLieInAnUnknownRange(long seed) {
        startWithOneRegion(seed, 1);
        disconnectBank();
        PayoutRequest line = submitPayout(RUN);
        cluster.runFor(1_000);
        stallReplication();
        setBankConnected(true);
        awaitReceipts(List.of(line.getIdempotencyKey()));
        disconnectBank();
        cluster.getMachines(ProcessKind.GATEWAY).forEach(gateway -> {
            gateway.destroy();
            gateway.start();
        });
        loseEast();
        forceFailover();
        assertThat(awaitUnreadablePayout(line.getIdempotencyKey()).getState()).isEqualTo(PayoutState.PENDING);
        assertThat(cancelPayout(line)).isEqualTo(Code.NOT_PRIMARY);
        assertThat(cancelPayRun()).isEmpty();
        setBankConnected(true);
        confirmAndSignOff();
        assertThat(cancelPayout(line)).isEqualTo(Code.PRECONDITION_FAILED);
    }

    @SeededTest
    void recordsTheCancellationOfASecondActorButNoRepetition(long seed) {
        start(seed);
        disconnectBank();
        PayoutRequest request = submitPayout("");
        assertThat(cancelPayout(request)).isEqualTo(Code.OK);
        assertThat(cancelPayout(request)).isEqualTo(Code.OK);
        operator.cancelPayout(0, request.getIdempotencyKey());
        cluster.runFor(1_000);
        Result<AdminReply> listing = awaitResult(onResult -> operator.listActions(0, onResult));
        assertThat(Results.findValue(listing).orElseThrow().getActionsList())
                .extracting(action -> action.getAction().getAttribution())
                .hasSize(2)
                .doesNotHaveDuplicates();
        setBankConnected(true);
    }

    @SeededTest
    void reissuesNothingOfACancelledRun(long seed) {
        start(seed);
        cluster.getBank().setFaults(BankFaults.createLostRequests());
        String key = submitPayout(RUN).getIdempotencyKey();
        StoredPayout uncertain = awaitState(key, PayoutState.UNCERTAIN);
        cluster.getBank().clearFaults();
        assertThat(cancelPayRun()).containsExactly(PayoutState.UNCERTAIN);
        operator.resolve(uncertain, PayoutState.CANCELLED);
        StoredPayout resolved = awaitState(key, PayoutState.CANCELLED);
        assertThat(resolved).matches(PayoutOutcomes::isOwed);
        assertThat(tryWrite(createSession(), Reissues.createRequest(resolved))).isInstanceOf(Result.Failure.class);

        assertThat(cancelPayRun()).containsExactly(PayoutState.CANCELLED);
        assertThat(readPayout(key))
                .matches(payout -> PayoutOutcomes.getWageStatus(payout).isWithdrawn());
    }

    @SeededTest
    void stopsOnlyAReplacementThatTheCancellationCounts(long seed) {
        start(seed);
        for (long delayMs : List.of(0L, 1L, 2L, 4L, 8L, 1_000L)) {
            String payRunId = RUN + delayMs;
            PayoutRequest original = submitPayout(payRunId);
            String key = original.getIdempotencyKey();
            awaitState(key, PayoutState.PAID);
            cluster.getBank().returnPayout(key, "R06");
            awaitState(key, PayoutState.DECLINED);
            PayoutRequest replacement = original.toBuilder()
                    .setIdempotencyKey(key + "-corrected")
                    .setReplaces(key)
                    .build();
            List<Optional<StoredPayRun>> replies = new ArrayList<>();

            cancellations.cancelPayRun(0, payRunId, replies::add);
            cluster.runFor(delayMs);
            List<Result<WrittenPayout>> results =
                    awaitResult(onResults -> createSession().writePayouts(List.of(replacement), payRunId, onResults));
            runUntil("the cancellation is answered", () -> !replies.isEmpty());

            boolean isStopped = results.getFirst() instanceof Result.Success
                    && PayoutOutcomes.getWageStatus(readPayout(replacement.getIdempotencyKey()))
                            .isWithdrawn();
            assertThat(replies.getFirst().orElseThrow().getStoppedCount())
                    .as("delay_ms=%d", delayMs)
                    .isEqualTo(isStopped ? 1 : 0);
        }
    }

    /** The monitor fails if a reissue is committed behind either order. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesAReissueThatFollowsAnUnappliedOrder(boolean isWriteOff) {
        start(1);
        Set<Boolean> outcomes = new HashSet<>();
        for (long delayMs = 0; delayMs <= 200; delayMs += 4) {
            String payRunId = RUN + delayMs;
            String key = submitPayout(payRunId).getIdempotencyKey();
            awaitState(key, PayoutState.PAID);
            cluster.getBank().returnPayout(key, "R06");
            StoredPayout returned = awaitState(key, PayoutState.DECLINED);
            List<Result<WrittenPayout>> results = new ArrayList<>();

            cluster.getWorld().scheduler().schedule(delayMs, () -> {
                if (isWriteOff) {
                    cancellations.writeOffPayout(returned.getEvidence());
                } else {
                    cancellations.cancelPayRun(0, payRunId, _ -> {});
                }
            });

            createSession().writePayouts(List.of(Reissues.createRequest(returned)), results::addAll);
            runUntil("the reissue is answered", () -> !results.isEmpty());

            boolean isAccepted = results.getFirst() instanceof Result.Success;
            if (!isAccepted) {
                assertError(results.getFirst(), ErrorCode.INVALID_REQUEST);
            }
            outcomes.add(isAccepted);
        }
        assertThat(outcomes).containsExactlyInAnyOrder(true, false);
    }

    @SeededTest
    void countsTheRebuiltPayoutsOfACancelledRun(long seed) {
        startWithOneRegion(seed, 1);
        stallReplication();
        PayoutRequest replayed = submitPayout(RUN);
        PayoutRequest created = createRequest();
        PayoutRequest derived = created.toBuilder()
                .setIdempotencyKey(PayRunKeys.deriveKey(RUN, created.getAccountId(), ""))
                .build();
        writeInRun(derived);
        awaitReceipts(List.of(replayed.getIdempotencyKey(), derived.getIdempotencyKey()));
        loseEast();
        forceFailover();
        signOffWithoutResume(0);
        submitPayout(RUN);
        writeInRun(replayed);

        Optional<StoredPayRun> run = awaitResult(onResult -> cancellations.cancelPayRun(0, RUN, onResult));
        assertThat(run.orElseThrow().getTotalsList())
                .filteredOn(total -> total.getState() == PayoutState.PAID)
                .extracting(Total::getCount)
                .satisfies(counts -> assertThat(
                                counts.stream().mapToLong(Long::longValue).sum())
                        .isEqualTo(2));
        Result<AdminReply> listing = awaitResult(onResult -> operator.listPayouts(
                0, PayoutListing.newBuilder().setPayRunId(RUN).setLimit(10), onResult));
        assertThat(Results.findValue(listing).orElseThrow().getPayoutsList())
                .extracting(StoredPayout::getState)
                .containsExactly(PayoutState.PAID, PayoutState.PAID, PayoutState.CANCELLED);
        operator.setOutboxPaused(0, false);
    }

    @SeededTest
    void returnsARebuiltReissueToTheRunOfItsOriginal(long seed) {
        startWithOneRegion(seed, 1);
        stallReplication();
        PayoutRequest original = submitPayout(RUN);
        awaitState(original.getIdempotencyKey(), PayoutState.PAID);
        cluster.getBank().returnPayout(original.getIdempotencyKey(), "R06");
        StoredPayout returned = awaitState(original.getIdempotencyKey(), PayoutState.DECLINED);
        String reissueKey = write(createSession(), Reissues.createRequest(returned));
        awaitReceipts(List.of(reissueKey));
        loseEast();
        forceFailover();
        confirmAndSignOff();
        assertThat(readPayout(reissueKey).getEvidence().getPayRunId()).isEmpty();

        writeInRun(original);
        assertThat(readPayout(reissueKey).getEvidence().getPayRunId()).isEqualTo(RUN);
    }

    private void writeInRun(PayoutRequest request) {
        List<Result<WrittenPayout>> results =
                awaitResult(onResults -> createSession().writePayouts(List.of(request), RUN, onResults));
        assertThat(results.getFirst()).isInstanceOf(Result.Success.class);
    }

    @SeededTest
    void replaysAPayoutUnderAnotherPayRun(long seed) {
        start(seed);
        PayoutRequest request = submitPayout("");
        List<Result<WrittenPayout>> results =
                awaitResult(onResults -> createSession().writePayouts(List.of(request), RUN, onResults));
        WrittenPayout replay = Results.findValue(results.getFirst()).orElseThrow();
        assertThat(replay.replayed()).isTrue();
        assertThat(replay.payout().getEvidence().getPayRunId()).isEmpty();
    }

    @SeededTest
    void rewindsAChangeCursorThatAForcedFailoverDiscarded(long seed) {
        startWithOneRegion(seed, 1);
        ChangeFeedReader feed = new ChangeFeedReader(cluster, operator, 0);
        disconnectBank();
        PayoutRequest request = submitPayout("");
        cluster.runFor(1_000);
        stallReplication();
        writePayouts(20);
        assertThat(cancelPayout(request)).isEqualTo(Code.OK);
        feed.verifyComplete(List.of(readPayout(request.getIdempotencyKey())));
        loseEast();
        setBankConnected(true);
        forceFailover();
        confirmAndSignOff();
        feed.verifyComplete(List.of(awaitState(request.getIdempotencyKey(), PayoutState.PAID)));
    }

    @SeededTest
    void showsACancelledPayoutWhoseReplacementIsLost(long seed) {
        startWithOneRegion(seed, 1);
        ChangeFeedReader feed = new ChangeFeedReader(cluster, operator, 0);
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        PayoutRequest original = submitPayout("");
        assertThat(cancelPayout(original)).isEqualTo(Code.OK);
        cluster.runFor(1_000);
        stallReplication();
        write(
                createSession(),
                original.toBuilder()
                        .setIdempotencyKey("replacement")
                        .setReplaces(original.getIdempotencyKey())
                        .build());
        feed.verifyComplete(List.of(readPayout(original.getIdempotencyKey())));
        loseEast();
        forceFailover();
        signOffWithoutResume(0);
        feed.verifyComplete(List.of(awaitPayout(
                original.getIdempotencyKey(), payout -> payout.getReplacedBy().isEmpty())));
        operator.setOutboxPaused(0, false);
    }

    @SeededTest
    void showsAPayoutWhoseEntryWasSkippedForALostChange(long seed) {
        startWithOneRegion(seed, 1);
        ChangeFeedReader feed = new ChangeFeedReader(cluster, operator, 0);
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        PayoutRequest skipped = submitPayout("");
        writePayouts(2);
        cluster.runFor(1_000);
        stallReplication();
        assertThat(cancelPayout(skipped)).isEqualTo(Code.OK);
        assertThat(this.<Optional<AdminReply>>awaitResult(onPage -> feed.readPage(1, onPage)))
                .isPresent();
        loseEast();
        forceFailover();
        signOffWithoutResume(0);
        feed.verifyComplete(List.of(awaitState(skipped.getIdempotencyKey(), PayoutState.PENDING)));
        operator.setOutboxPaused(0, false);
    }

    private void disconnectBank() {
        setBankConnected(false);
        cluster.runFor(1_000);
    }

    private PayoutRequest submitPayout(String payRunId) {
        // A random account could repeat a wage of a cancelled run, which is a finding.
        PayoutRequest request = clients.createRequest("worker" + ++submittedPayoutCount);
        List<Result<WrittenPayout>> results =
                awaitResult(onResults -> createSession().writePayouts(List.of(request), payRunId, onResults));
        assertThat(results.getFirst()).isInstanceOf(Result.Success.class);
        return request;
    }

    private Code cancelPayout(PayoutRequest request) {
        return awaitResult(onResult -> cancellations.cancelPayout(request, onResult));
    }

    /** Returns the states of the run's payouts in the acknowledgement, or none without one. */
    private List<PayoutState> cancelPayRun() {
        Optional<StoredPayRun> run = awaitResult(onResult -> cancellations.cancelPayRun(0, RUN, onResult));
        return run.orElseGet(StoredPayRun::getDefaultInstance).getTotalsList().stream()
                .map(Total::getState)
                .toList();
    }

    private void assertCancelled(PayoutRequest... requests) {
        for (PayoutRequest request : requests) {
            cancellations.verifyFinalRow(awaitState(request.getIdempotencyKey(), PayoutState.CANCELLED));
        }
    }
}
