package dev.payoutdb.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.Charset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdentifierSpellingTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "2027-01-15-w0|'2027-01-15-w0",
                "00417|417",
                "1001|$1,001.00",
                "1001|1 001",
                "1000|1.000",
                "123456|1,23,456",
                "jan-1001|JAN_01001.0",
                "2027.10|2027.1",
                "1234567890123456789|1234567890123450000",
                "2027-01-15|1/15/27",
                "2027-01-15|46402",
                "3-12|12-Mar",
                "2027-01-15-w1|20270115-w1",
                "2027-01-15-w2|15/01/2027-w2",
                "2027-01-15-w3|46402-w3",
                "acme-jan-w4|acmejanw4",
                "inv-4711-02|inv471102",
                "Straße-w1|STRASSE-W1",
                "März-w1|Maerz-w1",
                "March-w1|March–w1",
                "März-w1|Marz-w1",
                "зарплата-w1|????????-w1"
            })
    void recognizesRewrittenIdentifier(String original, String rewritten) {
        assertConfusable(original, rewritten, true);
    }

    @ParameterizedTest
    @CsvSource({
        "Großmann-w1,UTF-8,windows-1252",
        "MÄRZ-w1,UTF-8,x-MacRoman",
        "январь-w1,UTF-8,windows-1251",
        "январь-w1,windows-1251,windows-1252",
        "März-w1,UTF-8,US-ASCII",
        "一月-w1,GBK,ISO-8859-1"
    })
    void recognizesOtherDecoding(String original, Charset encoding, Charset decoding) {
        assertConfusable(original, new String(original.getBytes(encoding), decoding), true);
    }

    @ParameterizedTest
    @CsvSource({
        "2027-01-15-w1,2027-02-15-w1",
        "1001,2001",
        "01/02/2027-w1,02/01/2027-w1",
        "2027-01-15-w1,15/02/2027-w1",
        "2027-01-15-w1,15/01/2027-w1-bonus",
        "1-11-w1,11-1-w1",
        "2027.01,2027.10",
        "2027-01-02,2027-02-01",
        "2027-01-15,2/15/2027",
        "Jan-27,Feb-27",
        "1234567890123456781,1234567890123456782",
        "январь-w1,февраль-w1",
        "июнь-w1,июль-w1",
        "一月-w1,二月-w1",
        "2027-01:1001,2027:1001",
        "27-01:12,27:12",
        "4711-12,4711-12-2",
        "2027-12,2027-12-2",
        "3001-2027,3001-2027-01",
        "1000000001202709,1000000001202710",
        "jan:w1,jan:w1:bonus"
    })
    void distinguishesNextWage(String first, String second) {
        assertConfusable(first, second, false);
    }

    @Test
    void takesOnlyTheNewerOfTwoShortNumbersForTruncated() {
        IdentifierSpelling october = new IdentifierSpelling("1000000001202710");
        IdentifierSpelling november = new IdentifierSpelling("1000000001202711");
        assertThat(november.isConfusableWith(october)).isFalse();
        assertThat(october.isConfusableWith(november)).isTrue();
    }

    private static void assertConfusable(String first, String second, boolean expected) {
        assertThat(new IdentifierSpelling(first).isConfusableWith(new IdentifierSpelling(second)))
                .isEqualTo(expected);
        assertThat(new IdentifierSpelling(second).isConfusableWith(new IdentifierSpelling(first)))
                .isEqualTo(expected);
    }
}
