package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.PaySchedules;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.EmployerSettings;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.RunHoldView;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.audit.ShardListing;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.SimulatedEventLoop;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Approver;
import dev.payoutdb.simulation.workload.Approver.Review;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.TemporalAdjusters;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs with a release time, under wrong clocks, failovers and losses of records. */
class PayDateTest extends HoldScenario {
    @SeededTest
    void holdsARunUntilItsTime(long seed) {
        startPayroll(seed);
        payAt("friday", createSchedule(8_000), ANN, BOB);
        assertPaymentCount(0, ANN, BOB);
        StoredPayout held = readPayout(BOB.deriveKey("friday"));
        assertThat(held.getIsHeld()).isTrue();
        assertThat(cluster.getPrimary(OTHER_SHARD)
                        .getNode()
                        .getStatus()
                        .getPrimaryStatus()
                        .getPendingCount())
                .isZero();

        setOutboxesPaused(true);
        StoredPayout released = awaitPayout(BOB.deriveKey("friday"), payout -> !payout.getIsHeld());
        setOutboxesPaused(false);

        assertThat(released.getVersion()).isGreaterThan(held.getVersion());
        assertThat(released)
                .isEqualTo(held.toBuilder()
                        .clearIsHeld()
                        .setVersion(released.getVersion())
                        .setUpdatedAtMs(released.getUpdatedAtMs())
                        .setChangePosition(released.getChangePosition())
                        .build());
        assertPaymentCount(1, ANN, BOB);
    }

    @SeededTest
    void releasesNothingByOneFastWitnessAndFastNodes(long seed) {
        startPayroll(seed);
        payAt("friday", createSchedule(DAY_MS), ANN, BOB);

        stepNodeClocks(2 * DAY_MS);
        getWitness(Site.EAST).getLoop().stepWallClock(2 * DAY_MS);
        assertPaymentCount(0, ANN, BOB);
        assertThat(listHomeConditions()).contains("releases_delayed");

        getWitness(Site.WEST).getLoop().stepWallClock(2 * DAY_MS);
        assertPaymentCount(1, ANN, BOB);
        assertThat(listHomeConditions()).doesNotContain("releases_delayed");
    }

    @Test
    void ignoresTheLastTimeOfAnUnreachableWitness() {
        startPayroll(1);
        payAt("friday", createSchedule(DAY_MS), ANN, BOB);
        getWitness(Site.EAST).getLoop().stepWallClock(2 * DAY_MS);
        cluster.runFor(1_000);
        getWitness(Site.EAST).crash();
        cluster.runFor(2_000);

        getWitness(Site.WEST).getLoop().stepWallClock(2 * DAY_MS);

        assertPaymentCount(0, ANN, BOB);
    }

    @SeededTest
    void finishesAReleaseThatBothPrimariesDieIn(long seed) {
        startPayroll(seed);
        List<PayoutSubmission> rows = createRows("friday", createSchedule(20_000), createWages("w", 2_400));
        payRows(rows);
        runUntil(
                "the release begins",
                () -> cluster.getPrimary(OTHER_SHARD)
                                .getNode()
                                .getState()
                                .getHeader()
                                .getPendingCount()
                        > 0);

        cluster.getShards().stream().map(cluster::getPrimary).toList().forEach(Machine::crash);

        awaitReceipts(
                rows.stream().map(row -> row.request().getIdempotencyKey()).toList());
    }

    /** A new primary offers the writes that waited for it to its first batch, before it has applied them. */
    @SeededTest
    void holdsARowThatWaitedForAFailover(long seed) {
        startPayroll(seed);
        List<PayoutSubmission> rows = createRows("friday", createSchedule(DAY_MS), createWages("w", 20));
        runClient(createClient(rows).killAfterRows(0));
        cluster.getPrimary(OTHER_SHARD).crashSilently();

        payRows(rows);

        cluster.runFor(3_000);
        assertThat(bank.getReceipts()).isEmpty();
    }

    @SeededTest
    void sendsARunThatFellDueDuringAnOutageOfItsHomeShard(long seed) {
        startPayroll(seed);
        payAt("friday", createSchedule(3_000), ANN, BOB);
        cluster.runFor(1_000);
        cluster.getNodes(HOME_SHARD).forEach(Machine::crash);
        cluster.runFor(OBSERVATION_MS);
        assertPaymentCount(0, BOB);

        cluster.healAll();

        awaitReceipts(List.of(ANN.deriveKey("friday"), BOB.deriveKey("friday")));
    }

    @SeededTest
    void asksANewHomePrimaryAboutAHoldWhoseHintWasLost(long seed) {
        startPayroll(seed);
        payAt("friday", createSchedule(3_000), ANN, BOB);
        cluster.runFor(1_000);
        PacketFilter queries = network.dropPackets(packet -> packet.hasKind(MessageCase.WAGE_QUERY));
        cluster.runFor(4_000);
        cluster.getPrimary(HOME_SHARD).crash();
        cluster.runFor(4_000);

        queries.remove();

        assertPaymentCount(1, ANN, BOB);
    }

    @SeededTest
    void sendsARowThatIsSubmittedAfterTheRelease(long seed) {
        startPayroll(seed);
        List<PayoutSubmission> rows = createRows("friday", createSchedule(2_000), List.of(BOB, CYD));
        // Another open hold keeps the shard's cursor in the stream of hints, so that no scan finds the late row.
        payRows(createRows("later", createSchedule(DAY_MS), createWages("w", 10)));
        runClient(createClient(rows).killAfterRows(1));
        awaitReceipts(List.of(BOB.deriveKey("friday")));

        payRows(rows);

        assertPaymentCount(1, BOB, CYD);
    }

    @SeededTest
    void stopsAHeldRunOnAShardThatMissedItsCancellation(long seed) {
        startPayroll(seed);
        payAt("friday", createSchedule(5_000), ANN, BOB);
        cluster.runFor(1_000);

        cancelRun("friday", HOME_SHARD);

        awaitState(BOB.deriveKey("friday"), PayoutState.CANCELLED);
        cluster.runFor(5_000);
        assertPaymentCount(0, ANN, BOB);
    }

    @Test
    void refusesAnotherDateForAHeldRun() {
        startPayroll(1);
        PaySchedule friday = createSchedule(DAY_MS);
        runClient(createClient(createRows("friday", friday, List.of(ANN))).killAfterRows(0));

        assertError(submitRows("friday", ANN).getFirst(), ErrorCode.PRECONDITION_FAILED);
        assertError(submitRows("friday", BOB).getFirst(), ErrorCode.PRECONDITION_FAILED);
        assertThat(runClient(createClient(createRows("friday", createSchedule(1_000), List.of(BOB))))
                        .reply()
                        .getError()
                        .getField())
                .isEqualTo("release_at");
        assertPaymentCount(0, ANN, BOB);
    }

    @Test
    void refusesAFileWhoseRowsHaveDifferentDates() {
        startPayroll(1);
        List<PayoutSubmission> rows = new ArrayList<>(createRows("friday", List.of(ANN)));
        rows.addAll(createRows("friday", createSchedule(DAY_MS), List.of(BOB)));

        assertThat(runClient(createClient(rows)).reply().getError().getMessage())
                .contains("must have the same date");
    }

    @Test
    void refusesADateWithoutARunAndOneOutsideTheLimits() {
        startPayroll(1);
        assertError(
                tryWrite(
                        createSession(),
                        createRequest().toBuilder()
                                .setSchedule(createSchedule(DAY_MS))
                                .build()),
                ErrorCode.INVALID_REQUEST);
        for (long delayMs : List.of(-2 * DAY_MS, 32 * DAY_MS)) {
            assertThat(runClient(createClient(createRows("friday", createSchedule(delayMs), List.of(ANN))))
                            .reply()
                            .getError()
                            .getMessage())
                    .contains("less than 31 days ahead");
        }
    }

    @Test
    void sendsNoReplacementOfAHeldPayoutWithoutARelease() {
        startPayroll(1);
        payAt("friday", createSchedule(DAY_MS), BOB);
        StoredPayout held = readPayout(BOB.deriveKey("friday"));
        this.<AdminResult.Code>awaitResult(
                onCode -> cancellations.cancelPayout(Protos.parse(PayoutRequest.parser(), held.getBody()), onCode));

        assertThat(tryWrite(createSession(), Reissues.createRequest(held))).isInstanceOf(Result.Failure.class);

        assertPaymentCount(0, BOB);
    }

    @Test
    void measuresTheDuplicateWindowBetweenPayTimes() {
        startPayroll(1);
        payAt("week1", createSchedule(6 * DAY_MS), ANN, BOB);
        payAt("week2", createSchedule(13 * DAY_MS), ANN, BOB);
        assertFindings(
                runClient(createClient(createRows("again", createSchedule(5 * DAY_MS), List.of(ANN)))),
                Kind.REPEATED_WAGE);
        assertFindings(tryPay(declareRun("undated"), BOB), Kind.REPEATED_WAGE);
        payAt("single", createSchedule(6 * DAY_MS), CYD);

        advanceAllClocks(6 * DAY_MS + MINUTE_MS);

        assertPaymentCount(1, ANN, BOB, CYD);
        assertFindings(tryPay(declareRun("loaded-again"), CYD), Kind.REPEATED_WAGE);
    }

    /** The backup is from before the cancellation, and nobody repeats that. */
    @SeededTest
    void releasesNoRestoredRunWithoutANewApproval(long seed) {
        startPayroll(seed);
        payAt("cancelled", createSchedule(DAY_MS), ANN, BOB);
        payAt("kept", createSchedule(DAY_MS), CYD);
        assertThat(listUnapprovedRuns()).isEmpty();
        List<ShardBackup> backups = createBackups();
        Review staleReview = reviewRun("cancelled");
        approveRun("cancelled");
        cancelRun("cancelled");

        restoreCluster(backups);
        advanceAllClocks(DAY_MS);

        assertPaymentCount(0, ANN, BOB, CYD);
        assertThat(listHomeConditions()).contains("pay_runs_overdue");
        assertThat(listUnapprovedRuns()).containsExactly("cancelled", "kept");
        assertThat(approveRun(staleReview, Approver.NAME).getError().getMessage())
                .contains("digest");
        cancelRun("cancelled");
        approveRun("kept");
        assertPaymentCount(1, CYD);
        assertPaymentCount(0, ANN, BOB);
        assertThat(listHomeConditions()).doesNotContain("pay_runs_overdue");
        assertThat(listUnapprovedRuns()).isEmpty();
    }

    @SeededTest
    void rebuildsALostHoldFromItsPayouts(long seed) {
        startLosingHomeRecords(seed);
        List<PayoutSubmission> rows = createRows("friday", createSchedule(DAY_MS), List.of(BOB, CYD, ANN));
        runClient(createClient(rows).killAfterRows(2));

        recoverHomeShard();

        assertThat(reviewRun("friday").rows()).hasSize(2);
        payRows(rows);
        approveRun("friday");
        assertPaymentCount(0, ANN, BOB, CYD);
        advanceAllClocks(DAY_MS);
        assertPaymentCount(1, ANN, BOB, CYD);
    }

    @Test
    void rebuildsALostHoldThatIsOlderThanTheRebuiltClaims() {
        startLosingHomeRecords(1);
        payAt("friday", createSchedule(DAY_MS), BOB);
        // The first witnesses keep their time, so that the lost primary releases nothing.
        stepNodeClocks(40 * DAY_MS);
        cluster.findMachines(machine -> machine.getSpec().kind() == ProcessKind.WITNESS
                        && machine.getSpec().witnessGroup().equals(ClusterConfig.SPARE_WITNESS_GROUP))
                .forEach(witness -> witness.getLoop().stepWallClock(40 * DAY_MS));

        recoverHomeShard();
        cluster.runFor(3_000);
        advanceAllClocks(DAY_MS);

        assertPaymentCount(0, BOB);
        approveRun("friday");
        assertPaymentCount(1, BOB);
    }

    @SeededTest
    void needsAnApprovalForADatedRunThatIsRepeatedBeforeTheResume(long seed) {
        startPayroll(seed);
        ShardBackup.restoreCluster(cluster, createBackups());
        cluster.healAll();
        for (int shard : cluster.getShards()) {
            runUntil(
                    "the shard is restored",
                    () -> cluster.getModel(shard)
                            .getLedgers()
                            .lastEntry()
                            .getValue()
                            .isForced());
        }
        cluster.getShards().forEach(this::signOffWithoutResume);

        payAt("friday", createSchedule(-MINUTE_MS), ANN, BOB);
        cluster.getShards().forEach(this::resumeOutbox);

        assertPaymentCount(0, ANN, BOB);
        approveRun("friday");
        assertPaymentCount(1, ANN, BOB);
    }

    @Test
    void reportsAReleasedRunWithUnsubmittedRowsUntilItIsComplete() {
        startPayroll(1);
        List<PayoutSubmission> rows = createRows("friday", createSchedule(2_000), List.of(ANN, BOB));
        payAt("complete", createSchedule(2_000), CYD);
        runClient(createClient(rows).killAfterRows(1));
        cluster.runFor(15_000);
        assertThat(listHomeConditions()).doesNotContain("pay_runs_incomplete");

        advanceAllClocks(MINUTE_MS);
        cluster.getPrimary(HOME_SHARD).crash();
        cluster.runFor(20_000);
        assertThat(listHomeConditions()).contains("pay_runs_incomplete");

        payRows(rows);
        cluster.runFor(15_000);
        assertThat(listHomeConditions()).doesNotContain("pay_runs_incomplete");
    }

    @Test
    void reportsAnUnsubmittedRowAlthoughAnotherRowIsReissued() {
        startPayroll(1);
        runClient(createClient(createRows("friday", createSchedule(2_000), List.of(ANN, BOB)))
                .killAfterRows(1));
        String key = ANN.deriveKey("friday");
        awaitState(key, PayoutState.PAID);
        bank.returnPayout(key, "R01");
        write(createSession(), Reissues.createRequest(awaitState(key, PayoutState.DECLINED)));

        cluster.runFor(MINUTE_MS + 20_000);

        assertThat(listHomeConditions()).contains("pay_runs_incomplete");
    }

    @Test
    void refusesAnOldDateOfASalvagedFileIfNoFileWasLost() {
        startPayroll(1);

        Outcome outcome = runClient(createClient(
                declareRun("friday").setSalvaged(true),
                createRows("friday", createSchedule(-365 * DAY_MS), List.of(ANN))));

        assertThat(outcome.reply().getError().getMessage()).contains("less than 24 hours ago");
    }

    @Test
    void releasesAMovedPayDateByTheLeadTimeAndTellsTheAdapter() {
        startPayroll(1, new ClusterConfig().set(Setting.BANK_LEAD_DAYS, 2));
        EmployerSettings settings = EmployerSettings.newBuilder()
                .setBankingCalendar("Sat/Sun")
                .setClosedDayPolicy(EmployerSettings.ClosedDayPolicy.PRECEDING)
                .build();
        this.<PayFileReply>awaitResult(onReply -> approver.addEmployer(Employers.DEFAULT, settings, onReply));
        long nowMs = SimulatedEventLoop.getTrueTimeMs(cluster.getWorld());
        LocalDate sunday = LocalDate.ofEpochDay(nowMs / DAY_MS + 7).with(TemporalAdjusters.next(DayOfWeek.SUNDAY));
        List<LocalDate> sentDates = new ArrayList<>();
        bank.addSendObserver(
                (_, request) -> PaySchedules.findEffectiveDate(request).ifPresent(sentDates::add));

        payAt("sunday", PaySchedule.newBuilder().setPayDate(sunday.toString()).build(), ANN);

        advanceAllClocks(sunday.minusDays(4).toEpochDay() * DAY_MS - nowMs - 10 * MINUTE_MS);
        assertPaymentCount(0, ANN);
        advanceAllClocks(20 * MINUTE_MS);
        assertPaymentCount(1, ANN);
        assertThat(sentDates).containsExactly(sunday.minusDays(2));
    }

    /** A payout of the export has its run and its date, and passes the home shard like any other. */
    @SeededTest
    void holdsASalvagedPayoutUntilItsReleaseTime(long seed) {
        startLosingRecords(seed, OTHER_SHARD);
        payAt("friday", createSchedule(DAY_MS), ANN, BOB);
        recoverShard(OTHER_SHARD);
        cluster.healAll();
        cluster.runFor(TIMEOUT_MS / 2);
        StoredPayout salvaged = Iterables.getOnlyElement(
                ShardListing.read(cluster, operator, OTHER_SHARD).orElseThrow().salvage().values().stream()
                        .flatMap(List::stream)
                        .toList());
        PayoutRequest request = Protos.parse(PayoutRequest.parser(), salvaged.getBody());

        assertError(tryWrite(createSession(), request), ErrorCode.INVALID_REQUEST);
        assertError(
                tryWrite(createSession(), request.toBuilder().clearSchedule().build()), ErrorCode.IDEMPOTENCY_CONFLICT);
        String payRunId = salvaged.getEvidence().getPayRunId();
        assertThat(runClient(createClient(
                                declareRun(payRunId).setSalvaged(true),
                                List.of(new PayoutSubmission(request, payRunId, ""))))
                        .countCommittedRows())
                .isEqualTo(1);
        assertPaymentCount(0, ANN, BOB);

        advanceAllClocks(DAY_MS);
        assertPaymentCount(1, ANN, BOB);
    }

    private List<String> listUnapprovedRuns() {
        return this.<PayFileReply>awaitResult(onReply -> approver.listUnapprovedRuns(Employers.DEFAULT, onReply))
                .getHoldsList()
                .stream()
                .map(RunHoldView::getPayRunId)
                .toList();
    }
}
