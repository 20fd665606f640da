package dev.payoutdb.server.router;

import static dev.payoutdb.server.router.ModelCluster.NO_TOKEN;
import static dev.payoutdb.server.router.ModelCluster.createId;
import static dev.payoutdb.server.router.ModelCluster.createPayout;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A primary that takes 500 small payouts a second, half of whose time is for their claims, in virtual time. */
class WriteCongestionTest {
    private static final int PRIMARY_RATE = 500;
    private static final int REQUEST_SIZE = 100;

    private final ModelCluster cluster = new ModelCluster();
    private int payoutCount;
    private int acknowledgedCount;
    private int immediateRefusalCount;
    private int timeoutCount;

    @BeforeEach
    void overloadPrimary() {
        cluster.getNode(0, 0).msPerWrite = 1;
        offerTenfoldLoad(40);
    }

    @Test
    void acknowledgesAtThePrimarysRateAndRefusesTheRestAtOnce() {
        acknowledgedCount = 0;
        immediateRefusalCount = 0;
        timeoutCount = 0;

        offerTenfoldLoad(20);

        assertThat(acknowledgedCount).isGreaterThan(20 * PRIMARY_RATE * 8 / 10);
        assertThat(timeoutCount).isLessThan(immediateRefusalCount / 100);
    }

    @Test
    void acceptsABurstAfterTheOverloadHasEnded() {
        cluster.getNode(0, 0).msPerWrite = 0;
        cluster.runtime.runFor(11_000);
        acknowledgedCount = 0;

        for (int count = 0; count < 200; count++) {
            submitRequest();
        }
        cluster.runtime.runFor(1_000);

        assertThat(acknowledgedCount).isEqualTo(200 * REQUEST_SIZE);
    }

    private void offerTenfoldLoad(int durationSeconds) {
        int intervalMs = 1_000 * REQUEST_SIZE / (10 * PRIMARY_RATE);
        for (int elapsedMs = 0; elapsedMs < 1_000 * durationSeconds; elapsedMs += intervalMs) {
            submitRequest();
            cluster.runtime.runFor(intervalMs);
        }
    }

    private void submitRequest() {
        List<PayoutRequest> payouts = IntStream.range(payoutCount, payoutCount + REQUEST_SIZE)
                .mapToObj(index -> createId("id" + index, 0))
                .map(id -> createPayout(id, id, 100))
                .toList();
        payoutCount += REQUEST_SIZE;
        cluster.router.writePayouts(
                payouts, NO_TOKEN, response -> response.results().forEach(this::countResult));
    }

    private void countResult(Result<WrittenPayout> result) {
        if (!(result instanceof Result.Failure<WrittenPayout>(RouterError error))) {
            acknowledgedCount++;
        } else if (error.code() == ErrorCode.OVERLOADED) {
            immediateRefusalCount++;
        } else {
            timeoutCount++;
        }
    }
}
