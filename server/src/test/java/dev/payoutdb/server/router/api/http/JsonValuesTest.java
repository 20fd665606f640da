package dev.payoutdb.server.router.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonValuesTest {
    /** Release 0.4.0 stored the currency of a rebuilt payout as the bank echoed it. */
    @ParameterizedTest
    @CsvSource({"USD, 12.34", "usd, 12.34", "JPY, 1234", "840, 1234", "XXX, 1234", "'', 1234"})
    void formatsAnAmountOfAnyStoredCurrency(String currency, String expected) {
        assertThat(JsonValues.formatAmount(BigInteger.valueOf(1234), currency)).isEqualTo(expected);
    }
}
