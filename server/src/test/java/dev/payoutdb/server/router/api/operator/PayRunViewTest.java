package dev.payoutdb.server.router.api.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.proto.PayRunReply;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.Total;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PayRunViewTest {
    /** Every payout of the run follows the loss, as in a new run and in one that was lost whole. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void flagsALaterRunWhileAnyShardHasAnUnclaimedPayout(boolean hasUnclaimedPayouts) throws IOException {
        Map<Integer, PayRunReply> replies = Map.of(
                0,
                PayRunReply.newBuilder()
                        .setMayLackManifest(true)
                        .setPayRun(StoredPayRun.newBuilder()
                                .setPayoutCount(1)
                                .addTotals(Total.newBuilder()
                                        .setState(PayoutState.PAID)
                                        .setCurrency("USD")
                                        .setCount(1)))
                        .build(),
                1,
                PayRunReply.newBuilder()
                        .setHasUnclaimedPayouts(hasUnclaimedPayouts)
                        .build());
        StringWriter output = new StringWriter();

        try (JsonGenerator json = new JsonFactory().createGenerator(output)) {
            json.writeStartObject();
            new PayRunView("run", new ShardReplies<>(new TreeMap<>(replies), new TreeMap<>())).writeFields(json);
        }

        assertThat(output.toString())
                .contains("\"may_omit_payouts\":" + hasUnclaimedPayouts, "\"fully_paid\":" + !hasUnclaimedPayouts);
    }
}
