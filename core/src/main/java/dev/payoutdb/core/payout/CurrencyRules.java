package dev.payoutdb.core.payout;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.math.LongMath;
import java.util.Currency;
import java.util.Optional;

/** The currencies and amounts of new payouts. */
public final class CurrencyRules {
    private static final Splitter CODE_SPLITTER = Splitter.onPattern("\\s").omitEmptyStrings();

    /** The JDK knows these codes, and does not say that ISO 4217 has withdrawn them. */
    private static final ImmutableSet<String> WITHDRAWN_CODES = ImmutableSet.copyOf(CODE_SPLITTER.split("""
            ADP AFA ANG ATS AYM AZM BEF BGL BGN BYB BYR CSD CUC CYP DEM EEK ESP FIM FRF GHC GRD GWP HRK IEP ITL LTL LUF
            LVL MGF MRO MTL MZM NLG PTE ROL RUR SDD SIT SKK SLL SRG STD TMM TPE TRL USS VEB VEF YUM ZMK ZWD ZWL ZWN ZWR
            """));

    /** At index n, the currencies of which roughly 10^n units are worth one US dollar. Any other counts as the dollar. */
    private static final ImmutableMap<String, Integer> RATE_EXPONENTS = indexCodes(
            "",
            """
            AED BOB BRL BWP CNY CUP CZK DKK ERN GHS GTQ HKD HNL ILS LSL LYD MAD MDL MOP MVR MXN MYR NAD NOK PEN PGK PLN
            QAR RON SAR SBD SCR SEK SLE STN SVC SZL TJS TMT TTD ZAR ZMW ZWG
            """,
            """
            AFN ALL BDT BTN CVE DJF DOP DZD EGP ETB GMD GYD HTG INR ISK JMD JPY KES KGS LKR LRD MKD MRU MUR MZN NIO NPR
            PHP PKR RSD RUB SRD THB TRY TWD UAH UYU VUV XPF YER
            """,
            "AMD AOA ARS BIF CDF CLP CRC HUF IQD KMF KPW KRW KZT MMK MWK NGN RWF SDG SOS TZS VED VES XAF XOF",
            "COP GNF IDR KHR LAK MGA MNT PYG SSP SYP UGX UZS VND",
            "LBP",
            "IRR");

    private CurrencyRules() {}

    public static boolean isWithdrawn(String currency) {
        return WITHDRAWN_CODES.contains(currency);
    }

    static void validate(String currency, long amountMinor, long maxAmountUsd) throws InvalidPayoutException {
        if (isWithdrawn(currency)) {
            throw new InvalidPayoutException(
                    "currency", "has been withdrawn from ISO 4217. Use the currency that replaced it.");
        }
        Optional<String> excess = findExcess(currency, amountMinor, maxAmountUsd);
        if (excess.isPresent()) {
            throw new InvalidPayoutException("amount_minor", excess.get());
        }
    }

    /** Returns the rule that {@code amountMinor} breaks, if it exceeds the limit for {@code currency}. */
    public static Optional<String> findExcess(String currency, long amountMinor, long maxAmountUsd) {
        if (amountMinor <= maxAmountUsd) {
            return Optional.empty();
        }
        int exponent = RATE_EXPONENTS.getOrDefault(currency, 0)
                + Currency.getInstance(currency).getDefaultFractionDigits();
        long maxAmountMinor = LongMath.saturatedMultiply(maxAmountUsd, LongMath.pow(10, exponent));
        return amountMinor <= maxAmountMinor
                ? Optional.empty()
                : Optional.of("exceeds %d, the limit for %s with max_amount_usd=%d"
                        .formatted(maxAmountMinor, currency, maxAmountUsd));
    }

    private static ImmutableMap<String, Integer> indexCodes(String... codeLists) {
        ImmutableMap.Builder<String, Integer> indexes = ImmutableMap.builder();
        for (int index = 0; index < codeLists.length; index++) {
            for (String code : CODE_SPLITTER.split(codeLists[index])) {
                indexes.put(code, index);
            }
        }
        return indexes.buildOrThrow();
    }
}
