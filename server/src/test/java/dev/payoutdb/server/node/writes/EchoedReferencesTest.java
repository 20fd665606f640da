package dev.payoutdb.server.node.writes;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EchoedReferencesTest {
    @ParameterizedTest
    @CsvSource({
        "Wages for, true",
        "'', true",
        "WAGES FOR MARZ 2027, true",
        "Wages for M?rz 2027, true",
        "WAGES FOR MAERZ 2027, true",
        "PPD/Wages for März 2027/0042, true",
        "Wages for April 2027, false",
        "Wages for März 2026, false",
        "Bonus, false"
    })
    void acceptsOnlyWhatABankCanMakeOfTheReference(String echo, boolean expected) {
        assertThat(EchoedReferences.matchesReference(echo, "Wages for März 2027"))
                .isEqualTo(expected);
    }
}
