package dev.payoutdb.core.payout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MaskedNumbersTest {
    private static final PayoutRequest REQUEST = MaskedNumbers.replaceNumbers(
            PayoutRequest.newBuilder()
                    .setIdempotencyKey("k")
                    .setAccountId("w")
                    .setAmountMinor(5)
                    .setCurrency("USD")
                    .build(),
            "011000015",
            "0001-2345-6789");

    @ParameterizedTest
    @CsvSource({
        "011000015, ****6789, true",
        "011000015, 00** **** *789, true",
        "****, ****, true",
        "011000015, ****6780, false",
        "011000015, 1***6789, false",
        "011000015, 00012345*456789, false",
        "021000021, ****6789, false",
        "'', ****6789, false",
        "011000015, 6789, false"
    })
    void comparesTheVisibleCharacters(String routingNumber, String accountNumber, boolean expected) {
        assertThat(MaskedNumbers.matchesEcho(
                        REQUEST, MaskedNumbers.replaceNumbers(REQUEST, routingNumber, accountNumber)))
                .isEqualTo(expected);
    }

    @Test
    void comparesTheOtherFieldsOfAMaskedEcho() {
        PayoutRequest echo = MaskedNumbers.replaceNumbers(REQUEST, "011000015", "****6789");

        assertThat(MaskedNumbers.matchesEcho(
                        REQUEST, echo.toBuilder().setAmountMinor(6).build()))
                .isFalse();
    }
}
