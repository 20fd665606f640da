package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.core.proto.StoredRunHold;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.workload.Approver;
import dev.payoutdb.simulation.workload.Approver.Review;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An amendment cancels its held original only together with its own payout. */
class AmendmentTest extends HoldScenario {
    private static final long LEAD_MS = 40_000;
    private static final String ORIGINAL_KEY = BOB.deriveKey("friday");

    private PaySchedule friday;

    private void holdWages() {
        friday = createSchedule(LEAD_MS);
        payAt("friday", friday, ANN, BOB);
    }

    private PayoutSubmission createAmendment(String key, long amountMinor) {
        return changeRequest(
                BOB.withAmount(amountMinor).createRow("friday", key),
                request -> request.setSchedule(friday).setReplaces(ORIGINAL_KEY));
    }

    private List<Result<WrittenPayout>> submitRows(List<PayoutSubmission> rows) {
        return awaitResult(onResults -> createSession().submitFileRows(rows, false, onResults));
    }

    private void assertOnlyPaidKey(String expectedKey) {
        cluster.runFor(LEAD_MS);
        assertPaymentCount(1, ANN, BOB);
        assertThat(bank.findReceipt(expectedKey))
                .as("receipt of %s", expectedKey)
                .isNotNull();
    }

    @SeededTest
    void paysTheOriginalOfAnAmendmentThatWasNotCommitted(long seed) {
        startPayroll(seed);
        holdWages();
        PacketFilter writes = network.dropPackets(packet -> packet.envelope().hasWriteRequest());
        assertRefused(submitRows(List.of(createAmendment("v2", 7))).getFirst());
        writes.remove();

        assertOnlyPaidKey(ORIGINAL_KEY);
    }

    /** A new primary accepts writes before it has fenced the gateways, but it may not cancel yet. */
    @SeededTest
    void acceptsAnAmendmentThatArrivesDuringAFailover(long seed) {
        startPayroll(seed);
        holdWages();
        List<PayoutSubmission> amendment = List.of(createAmendment("v2", 7));
        runClient(createClient(amendment).killAfterRows(0));
        List<List<Result<WrittenPayout>>> results = new ArrayList<>();
        PacketFilter fences =
                network.dropPackets(packet -> packet.getKind().name().contains("FENCE"));

        cluster.getPrimary(OTHER_SHARD).crash();
        createSession().submitFileRows(amendment, false, results::add);
        runUntil("the amendment is answered", () -> !results.isEmpty());
        fences.remove();
        cluster.healAll();
        cluster.runFor(3_000);

        assertRefused(results.getFirst().getFirst());
        assertThat(submitRows(amendment).getFirst()).isInstanceOf(Result.Success.class);
        assertOnlyPaidKey("v2");
    }

    /** The router gets no reply, so it can send no second message about the amendment. */
    @SeededTest
    void cancelsTheOriginalOnlyTogetherWithTheAmendmentsPayout(long seed) {
        startPayroll(seed);
        holdWages();
        PacketFilter replies = network.dropPackets(packet -> packet.envelope().hasWriteReply());
        PacketFilter writes =
                network.dropPackets(packet -> packet.envelope().hasWriteRequest() && replies.getMatchCount() > 0);
        submitRows(List.of(createAmendment("v2", 7)));
        replies.remove();
        writes.remove();

        cluster.runFor(LEAD_MS);
        assertPaymentCount(1, ANN, BOB);
    }

    @Test
    void reviewsAnOriginalUntilItsAmendmentHasAPayout() {
        startPayroll(1);
        holdWages();
        List<PayoutSubmission> amendment = List.of(createAmendment("v2", 7));
        runClient(createClient(amendment).killAfterRows(0));
        Review before = reviewRun("friday");
        assertThat(before.rows())
                .extracting(WageClaim::getAmountMinor)
                .containsExactlyInAnyOrder(ANN.amountMinor(), BOB.amountMinor(), 7L);

        payRows(amendment);

        assertThat(reviewRun("friday").rows())
                .extracting(WageClaim::getAmountMinor)
                .containsExactlyInAnyOrder(ANN.amountMinor(), 7L);
        StoredRunHold hold = approveRun(before, Approver.NAME).getHolds(0).getHold();
        assertThat(hold.getRowCount()).isEqualTo(2);
        assertThat(hold.getAmountsByCurrencyOrThrow("USD")).isEqualTo(ANN.amountMinor() + 7);
        assertOnlyPaidKey("v2");
    }

    @Test
    void refusesAFileWithAnAmendmentThatBreaksARuleForNewPayouts() {
        startPayroll(1);
        holdWages();

        assertThat(runClient(createClient(List.of(mistypeRoutingNumber(createAmendment("v2", 148_001)))))
                        .isAdmitted())
                .isFalse();

        payRows(List.of(createAmendment("v2", 148_001)));
        assertOnlyPaidKey("v2");
    }

    @Test
    void permitsARetryOfAnAmendmentBeforeTheBanksLogIsRead() {
        createCluster(1, new ClusterConfig().setShardCount(2).set(Setting.ASSUME_UNUSED_BANK, 0));
        bank.setStatedLagBoundMs(15_000);
        cluster.healAll();
        cluster.runFor(5_000);
        holdWages();
        List<PayoutSubmission> amendment = List.of(createAmendment("v2", 7));

        assertError(submitRows(amendment).getFirst(), ErrorCode.SHARD_UNAVAILABLE);
        cluster.runFor(20_000);
        payRows(amendment);

        awaitReceipts(List.of("v2"));
        assertThat(bank.findReceipt(ORIGINAL_KEY)).isNull();
    }

    @Test
    void refusesAFileThatAmendsOneRowTwice() {
        startPayroll(1);
        holdWages();
        List<PayoutSubmission> rows = List.of(createAmendment("checking", 48_000), createAmendment("savings", 100_000));

        assertThat(runClient(createClient(rows)).reply().getError().getMessage())
                .contains("savings", "only one replacement");
        assertThat(submitRows(rows)).noneMatch(Result.Success.class::isInstance);

        assertOnlyPaidKey(ORIGINAL_KEY);
    }

    @SeededTest
    void admitsOneOfConcurrentAmendmentsOfARow(long seed) {
        startPayroll(seed);
        holdWages();
        List<Result<WrittenPayout>> results = new ArrayList<>();

        for (int amountMinor : List.of(7, 8)) {
            createSession()
                    .submitFileRows(List.of(createAmendment("v" + amountMinor, amountMinor)), false, results::addAll);
        }
        runUntil("both requests are answered", () -> results.size() == 2);

        assertThat(results).filteredOn(Result.Success.class::isInstance).hasSize(1);
        assertThat(reviewRun("friday").rows()).hasSize(2);
    }

    @Test
    void countsARepeatedItemOfARequestOnce() {
        startPayroll(1);
        PayoutSubmission row =
                createRows("friday", createSchedule(DAY_MS), List.of(BOB)).getFirst();

        assertThat(submitRows(List.of(row, row))).allMatch(Result.Success.class::isInstance);

        Review review = reviewRun("friday");
        assertThat(review.rows()).hasSize(1);
        assertThat(approveRun(review, Approver.NAME).getHolds(0).getHold().getAmountsByCurrencyOrThrow("USD"))
                .isEqualTo(BOB.amountMinor());
    }
}
