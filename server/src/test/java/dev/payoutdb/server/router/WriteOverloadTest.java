package dev.payoutdb.server.router;

import static dev.payoutdb.server.router.ModelCluster.NO_TOKEN;
import static dev.payoutdb.server.router.ModelCluster.createId;
import static dev.payoutdb.server.router.ModelCluster.createPayout;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.MetadataEntry;
import dev.payoutdb.core.proto.PayoutRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A primary that takes about 250 large payouts a second, in virtual time. */
class WriteOverloadTest {
    private static final List<MetadataEntry> METADATA = IntStream.range(10, 26)
            .mapToObj(index -> MetadataEntry.newBuilder()
                    .setKey("key" + index)
                    .setValue("x".repeat(490))
                    .build())
            .toList();

    private final ModelCluster cluster = new ModelCluster();
    private final List<Result<WrittenPayout>> results = new ArrayList<>();
    private int payoutCount;

    @BeforeEach
    void limitPrimaryRate() {
        cluster.getNode(0, 0).writeBytesPerMs = 2_048;
    }

    @Test
    void acknowledgesABurstThatThePrimaryCanCommitWithinTheTimeout() {
        submitPayouts(2_000);
        cluster.runtime.runFor(9_000);
        submitPayouts(2_000);
        cluster.runtime.runFor(10_000);

        assertThat(countAcknowledgements()).isEqualTo(4_000);
    }

    @Test
    void acknowledgesAtThePrimarysRateUnderLastingOverload() {
        for (int count = 0; count < 80; count++) {
            submitPayouts(200);
            cluster.runtime.runFor(500);
        }

        assertThat(countAcknowledgements()).isGreaterThan(8_500);
    }

    @Test
    void smallRequestOvertakesABacklogOfLargePayouts() {
        submitPayouts(4_000);
        cluster.runtime.runFor(100);
        long startMs = cluster.runtime.getNowMs();

        cluster.pay(createId("small", 0), createId("small", 0));

        assertThat(cluster.runtime.getNowMs() - startMs).isLessThan(2_000);
    }

    private void submitPayouts(int count) {
        List<PayoutRequest> payouts = IntStream.range(payoutCount, payoutCount + count)
                .mapToObj(index -> createId("id" + index, 0))
                .map(id -> createPayout(id, id, 100).toBuilder()
                        .addAllMetadata(METADATA)
                        .build())
                .toList();
        payoutCount += count;
        cluster.router.writePayouts(payouts, NO_TOKEN, response -> results.addAll(response.results()));
    }

    private long countAcknowledgements() {
        return results.stream().filter(Result.Success.class::isInstance).count();
    }
}
