package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Rejection;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.workload.Results;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Payouts that the bank keeps rejecting. The final audit accepts none of them as uncertain. */
class RejectionTest extends Scenario {
    private String writeRejectedPayout() {
        PayoutRequest request = createRequest();
        bank.rejectPayout(request.getIdempotencyKey());
        return write(createSession(), request);
    }

    private List<String> listRejectedKeys() {
        Result<AdminReply> result = awaitResult(onResult -> operator.listPayouts(
                0, PayoutListing.newBuilder().setRejected(true).setLimit(1_000), onResult));
        return Results.findValue(result).orElseThrow().getPayoutsList().stream()
                .map(payout -> payout.getEvidence().getIdempotencyKey())
                .toList();
    }

    /** Returns the rejection once it is verified with a backoff of at least {@code minBackoffMs}, just after that. */
    private Rejection awaitBackoff(String key, long minBackoffMs) {
        cluster.runUntil(
                "the payout has a long backoff",
                10 * minBackoffMs,
                () -> getRejection(key).getBackoffMs() >= minBackoffMs);
        return getRejection(key);
    }

    private Rejection getRejection(String key) {
        return cluster.getPrimary(0).getNode().getState().getPayout(key).getRejection();
    }

    @SeededTest
    void showsARejectionWithItsErrorUntilThePayoutIsCancelled(long seed) {
        start(seed);
        String key = writeRejectedPayout();
        Rejection rejection = awaitBackoff(key, 10_000);
        awaitState(writePayout(), PayoutState.PAID);

        assertThat(rejection.getError()).isEqualTo("HTTP 422");
        assertThat(rejection.getCount()).isEqualTo(bank.countSoleRejections(key));
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.PENDING);
        assertThat(listRejectedKeys()).containsExactly(key);
        assertThat(firstPrimary.listConditionCodes()).contains("rejected_payouts");

        operator.cancelPayout(0, key);

        awaitState(key, PayoutState.CANCELLED);
        cluster.runFor(TIMEOUT_MS);
        assertThat(bank.countSoleRejections(key)).isEqualTo(rejection.getCount());
        assertThat(listRejectedKeys()).isEmpty();
        assertThat(firstPrimary.listConditionCodes()).doesNotContain("rejected_payouts");
    }

    @SeededTest
    void keepsTheBackoffAndTheAlarmAcrossAFailover(long seed) {
        start(seed);
        String key = writeRejectedPayout();
        Rejection rejection = awaitBackoff(key, 20_000);
        bank.acceptAllPayouts();

        awaitPromotionAfter(firstPrimary::crash);

        cluster.runFor(10_000);
        assertThat(getRejection(key)).isEqualTo(rejection);
        assertThat(bank.findReceipt(key)).isNull();
        assertThat(cluster.getPrimary(0).listConditionCodes()).contains("rejected_payouts");
        awaitState(key, PayoutState.PAID);
        assertThat(cluster.getPrimary(0).listConditionCodes()).doesNotContain("rejected_payouts");
    }

    @SeededTest
    void sendsRejectedPayoutsOneLagBoundAfterAResume(long seed) {
        start(seed);
        String key = writeRejectedPayout();
        awaitBackoff(key, 20_000);
        bank.acceptAllPayouts();

        operator.setOutboxPaused(0, true);
        cluster.runFor(500);
        operator.setOutboxPaused(0, false);

        cluster.runFor(cluster.getTopology().getSetting(Setting.RECEIPT_LAG_BOUND_MS));
        assertThat(bank.findReceipt(key)).isNull();
        cluster.runUntil("the payout is sent", 2_000, () -> bank.findReceipt(key) != null);
    }

    @Test
    void listsManyRejectedPayoutsOfAnIdleClusterAndPaysTheOthers() {
        start(2);
        setBankConnected(false);
        cluster.runFor(1_000);
        List<String> keys = writePayouts(200);
        List<String> rejectedKeys = keys.subList(50, 150);
        rejectedKeys.forEach(bank::rejectPayout);
        setBankConnected(true);

        cluster.runFor(120_000);

        assertThat(listRejectedKeys()).containsExactlyElementsOf(rejectedKeys);
        assertThat(rejectedKeys).allMatch(key -> getRejection(key).getAlone());
        assertThat(bank.getReceipts()).hasSize(100);
    }

    @Test
    void raisesTheAlarmBeforeTheRejectionIsVerified() {
        start(2, new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, 20_000));
        String key = writeRejectedPayout();

        cluster.runFor(2_000);

        assertThat(listRejectedKeys()).containsExactly(key);
        assertThat(getRejection(key).getVerifiedAtMs()).isZero();
        assertThat(firstPrimary.listConditionCodes()).contains("rejected_payouts");
    }
}
