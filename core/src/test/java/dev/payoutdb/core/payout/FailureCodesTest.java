package dev.payoutdb.core.payout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.FailureCodes.Meaning;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureCodesTest {
    @ParameterizedTest
    @CsvSource({
        "FINAL, '|R01|R23|R25|R53|R80|AC04|AM04|ERR24|R240|insufficient_funds'",
        "DUPLICATE, 'R24|r24| R24 |R24 - entry|AM05|DUPL|DU03|RF01|duplicate_payment'",
        "DISHONOR, 'R61|R68|R69|R70|ACH:R67|Dishonoured'",
        "CONTESTED_DISHONOR, 'R71|R77|contested dishonor'"
    })
    void classifiesCodesInAnySpelling(Meaning expected, String codes) {
        assertThat(codes.split("\\|"))
                .allSatisfy(code -> assertThat(FailureCodes.classifyCode(code)).isEqualTo(expected));
    }
}
