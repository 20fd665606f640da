package dev.payoutdb.server.router.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.server.router.api.payouts.PayoutSerializer;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonValuesTest {
    @Test
    void writesTimesThatTheJdkParsesBack() throws IOException {
        for (long epochMillis :
                new Random(1).longs(10_000, 1, 253_402_300_800_000L).toArray()) {
            JsonNode object = serializeContent(json -> {
                json.writeStartObject();
                JsonValues.writeTime(json, "time", epochMillis);
                json.writeEndObject();
            });
            assertThat(Instant.parse(object.get("time").asText()).toEpochMilli())
                    .isEqualTo(epochMillis);
        }
    }

    @ParameterizedTest
    @CsvSource({"USD, 184467440737095516.21", "JPY, 18446744073709551621", "IQD, 18446744073709551.621"})
    void writesSumsAbove64BitsExactly(String currency, String expectedAmount) throws IOException {
        Total total = Total.newBuilder()
                .setCurrency(currency)
                .setState(PayoutState.PAID)
                .setAmountHigh(1)
                .setAmountLow(5)
                .build();

        JsonNode object = serializeContent(json -> JsonValues.writeTotal(json, total));

        assertThat(object.get("amount_minor").bigIntegerValue()).isEqualTo("18446744073709551621");
        assertThat(object.get("amount").asText()).isEqualTo(expectedAmount);
    }

    @ParameterizedTest
    @CsvSource({"000123456789, ****6789", "12345, ****2345", "1234, ****", "1𝟚𝟛𝟜𝟝, ****𝟚𝟛𝟜𝟝"})
    void neverShowsAWholeAccountNumber(String accountNumber, String expected) {
        assertThat(PayoutSerializer.maskAccountNumber(accountNumber)).isEqualTo(expected);
    }

    /** Release 0.4.0 stored the currency of a rebuilt payout as the bank echoed it. */
    @ParameterizedTest
    @CsvSource({"USD, 12.34", "usd, 12.34", "JPY, 1234", "840, 1234", "XXX, 1234", "'', 1234"})
    void formatsAnAmountOfAnyStoredCurrency(String currency, String expected) {
        assertThat(JsonValues.formatAmount(BigInteger.valueOf(1234), currency)).isEqualTo(expected);
    }

    private static JsonNode serializeContent(JsonValues.Content content) throws IOException {
        StringWriter text = new StringWriter();
        try (JsonGenerator json = PayoutJson.FACTORY.createGenerator(text)) {
            content.write(json);
        }
        return new ObjectMapper().readTree(text.toString());
    }
}
