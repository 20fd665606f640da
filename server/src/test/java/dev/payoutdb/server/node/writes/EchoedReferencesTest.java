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

    @ParameterizedTest
    @CsvSource({
        "week 1, week 12, false",
        "week 12, week 1, false",
        "Wages week 1, Wages week 12, false",
        "Wages week 1 2027, Wages week 12 2027, false",
        "Wages week 2, Wages week 12, false",
        "2027-1, 2027-10, false",
        "Wages A, Wages March, false",
        "Lohn März 1, Lohn März 12, false",
        "WEEK12, week 12, true",
        "Payroll 20, Payroll 2027-01-15, true",
        "Payroll 2027, Payroll 2027-01-15, true",
        "PAYROLL 20270115, Payroll 2027-01-15, true",
        "0042/week 1/7, week 1, true"
    })
    void comparesWholeNumbers(String echo, String reference, boolean expected) {
        assertThat(EchoedReferences.matchesReference(echo, reference)).isEqualTo(expected);
    }
}
