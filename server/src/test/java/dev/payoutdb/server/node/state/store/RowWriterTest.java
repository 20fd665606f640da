package dev.payoutdb.server.node.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.Total;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowWriterTest {
    @Test
    void writesAndReadsAnyCurrencyAsProtobufDoes() {
        for (String currency : List.of("", "USD", "usd", "US@", "US[", "U€D", "Zoë", "AAAA", "X".repeat(20_000))) {
            byte[] expected = StoredAccount.newBuilder()
                    .addTotals(
                            Total.newBuilder().setCurrency(currency).setCount(1).setAmountLow(-1))
                    .setVersion(7)
                    .build()
                    .toByteArray();

            assertThat(Account.decodeRow(expected).encodeRow())
                    .as("currency=%s", currency)
                    .isEqualTo(expected);
        }
    }
}
