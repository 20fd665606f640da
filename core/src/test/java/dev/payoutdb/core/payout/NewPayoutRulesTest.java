package dev.payoutdb.core.payout;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.topology.Setting;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NewPayoutRulesTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "USD|021000021|004401928374",
                "USD|000312345|1234567",
                "USD|BOFAUS3NXXX|12345678",
                "USD|12345-003|1234567",
                "EUR|COBADEFFXXX|de89 3704 0044 0532 0130 00",
                "EUR|''|FR1420041010050500013M02606",
                "GBP|20-11-75|12345678",
                "CAD|081512345|1234567",
                "AUD|062-000|12345678",
                "NZD|01-0102|01-0102-0123456-00",
                "INR|HDFC0001234|worker_1@bank",
                "CZK|0800|19-2000145399/0800",
                "NOK|DNBANOKK|8601.11.17947",
                "BRL|001|12345-X",
                "BRL|001|12.345-6",
                "KES|MPESA|+254700000000",
                "MXN|002|002010077777777771",
                "EUR|37040044|DE89370400440532013000",
                "EUR|021000021|4401928374",
                "CAD|12345-003|1234567",
                "INR|HDFC0001234|50100012345678",
                "CNY|102100099996|6222020200112233445",
                "JPY|0005001|1234567",
                "GBP|NWBK GB 2L|GB29 NWBK 6016 1331 9268 19",
                "EUR|COBA DE FF XXX|DE89370400440532013000",
                "INR|HDFC0001234|worker@bank",
                "USD|021000021|X12345678"
            })
    void acceptsNationalFormat(String currency, String routingNumber, String accountNumber) {
        assertThatCode(() -> validate(createRequest(currency, routingNumber, accountNumber)))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "USD|021000021|****8374|masked",
                "USD|021000021|XXXX-XXXX-8374|masked",
                "USD|021000021|...8374|masked",
                "USD|021000021|XXXX/8374|masked",
                "USD|021000021|ending-8374|masked",
                "USD|021000022|4401928374|check digit",
                "USD|0210-0002-2|4401928374|check digit",
                "USD|21000021|4401928374|9 digits",
                "USD|4401928374|021000021|swapped",
                "USD|N/A|4401928374|placeholder",
                "USD|021000021|null|placeholder",
                "USD|021000021|0000|zeros",
                "USD|021000021|4.40193E+09|scientific",
                "USD|021000021|1234.5|decimal fraction",
                "EUR|COBADEFF|1234,56|decimal fraction",
                "USD|021000021|4401\u200b928374|U+200B",
                "USD|''|4401928374|required",
                "EUR|COBADEFF|DE88370400440532013000|check digits",
                "EUR|COBADEFF|DE8937040044|length",
                "EUR|COBADEFF|DE89\u00a0370400440532013000|U+00A0",
                "EUR|COBADEFF|IBAN DE89370400440532013000|label",
                "GBP|20/11/45|12345678|date",
                "GBP|1945-11-20|12345678|date",
                "GBP|1945-11-20 00:00:00|12345678|date",
                "GBP|20-11-1945|12345678|date",
                "GBP|Nov 20, 1945|12345678|date",
                "GBP|16761|12345678|sort code",
                "USD|021000021|ending in 1234|description",
                "USD|021000021|1234 (last four)|U+0028",
                "USD|021000021|CHECKING 1234|description",
                "USD|021000021|x1234|masked",
                "USD|021000021|cash|placeholder",
                "USD|021000021|000-000|zeros",
                "USD|not provided|4401928374|placeholder",
                "GBP|3/12/2004|12345678|date",
                "USD|2100002|4401928374|9 digits",
                "USD|12345|4401928374|9 digits",
                "USD|02100002A|4401928374|9 digits",
                "USD|130000006|4401928374|9 digits",
                "USD|000000000|4401928374|zeros",
                "USD|021000021|123456789012345678|at most 17",
                "USD|021000021|021000021|equals routing_number",
                "USD|4401928|021000021|swapped",
                "USD|BOFAUS3|4401928374|neither a BIC",
                "USD|BOFAZZ3N|4401928374|neither a BIC",
                "GBP|2011751|12345678|sort code",
                "GBP|201175|1234567|8 digits",
                "GBP|12345678|201175|swapped",
                "GBP|NWBKGB2L|123456789|8 digits",
                "EUR|COBADEFF|0532013000|must be an IBAN",
                "EUR|37040044|0532013000|must be an IBAN",
                "EUR|COBADEF|DE89370400440532013000|neither a BIC",
                "EUR|DE89370400440532013000|COBADEF1|swapped",
                "CHF|CH9300762011623852957|UBSWCHZ1|is an IBAN",
                "CAD|1234567|081512345|swapped",
                "AUD|62000|12345678|BSB",
                "NZD|010102|1234567|9 or 10 digits",
                "JPY|5001|1234567|7 digits",
                "INR|HDFC001234|50100012345678|IFSC",
                "INR|50100012345678|HDFC0001234|swapped",
                "MXN|002|002010077777777772|check digit",
                "HRK|ZABAHR2X|12345678|withdrawn"
            })
    void refusesDestinationOrCurrency(
            String currency, String routingNumber, String accountNumber, String expectedCause) {
        assertThatThrownBy(() -> validate(createRequest(currency, routingNumber, accountNumber)))
                .hasMessageContaining(expectedCause)
                .hasMessageNotContaining(accountNumber);
    }

    @ParameterizedTest
    @ValueSource(strings = {"k ", " k", "Ma\u0308rz", "M\ufffd\ufffdrz", "k\u200b1", "k\u00a01", "\ufeffk", "k\ufe0f"})
    void refusesKeyThatLooksLikeAnother(String key) {
        assertThatThrownBy(() -> validate(createRequest("USD", "021000021", "1").setIdempotencyKey(key)))
                .hasMessageStartingWith("idempotency_key");
    }

    @ParameterizedTest
    @ValueSource(ints = {0xAD, 0x17B4, 0x180B, 0x180F, 0x2065, 0x2800, 0xFFF0, 0x1D173, 0xE0100, 0xE01EF, 0xE0FFF})
    void refusesAccountWithInvisibleCharacter(int codePoint) {
        assertThatThrownBy(() -> validate(
                        createRequest("USD", "021000021", "1").setAccountId("葛" + Character.toString(codePoint))))
                .hasMessageContaining("invisible character U+%04X".formatted(codePoint));
    }

    @ParameterizedTest
    @CsvSource({"USD,10000000000", "JPY,10000000000", "KWD,100000000000", "IDR,100000000000000"})
    void scalesMaximumAmountByCurrency(String currency, long maxAmountMinor) throws InvalidPayoutException {
        PayoutRequest.Builder request =
                createRequest(currency, "021000021", "1").setIdempotencyKey("給与 März");
        validate(request.setAmountMinor(maxAmountMinor));
        assertThatThrownBy(() -> validate(request.setAmountMinor(maxAmountMinor + 1)))
                .hasMessageContaining("max_amount_usd");
    }

    @ParameterizedTest
    @CsvSource({
        "EUR, COBADEFFXXX, DE89370400440532013000, currency",
        "USD, BOFAUS3NXXX, 12345678, destination.routing_number"
    })
    void appliesNachaLimitsOnlyToThatAdapter(
            String currency, String routingNumber, String accountNumber, String expectedField)
            throws InvalidPayoutException {
        PayoutRequest request =
                createRequest(currency, routingNumber, accountNumber).build();
        long maxAmountUsd = Setting.MAX_AMOUNT_USD.getDefaultValue();
        NewPayoutRules.validate(request, maxAmountUsd, "https://bank.example");
        assertThatThrownBy(() -> NewPayoutRules.validate(request, maxAmountUsd, "nacha+sftp://bank.example"))
                .hasMessageStartingWith(expectedField)
                .hasMessageContaining("NACHA");
    }

    private static void validate(PayoutRequest.Builder request) throws InvalidPayoutException {
        PayoutValidator.validate(request.build());
        NewPayoutRules.validate(request.build(), Setting.MAX_AMOUNT_USD.getDefaultValue());
    }

    private static PayoutRequest.Builder createRequest(String currency, String routingNumber, String accountNumber) {
        return PayoutRequest.newBuilder()
                .setIdempotencyKey("k")
                .setAccountId("w")
                .setAmountMinor(100)
                .setCurrency(currency)
                .setDestination(Destination.newBuilder()
                        .setRoutingNumber(routingNumber)
                        .setAccountNumber(accountNumber)
                        .setHolderName("Zoë"));
    }
}
