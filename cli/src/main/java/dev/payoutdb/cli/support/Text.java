package dev.payoutdb.cli.support;

import dev.payoutdb.client.ApiJson;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.text.ControlCharacters;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Formats values for a terminal. */
public final class Text {
    private Text() {}

    /** Returns one line of JSON without control characters. Their escapes are valid in JSON, so the value is exact. */
    public static String formatJson(Object value) {
        return ControlCharacters.escape(new String(ApiJson.encode(value), StandardCharsets.UTF_8));
    }

    public static String formatCount(@Nullable Long count) {
        return count == null ? "unknown" : String.format(Locale.ROOT, "%,d", count);
    }

    public static BigDecimal toMajorUnits(BigInteger amountMinor, String currency) {
        return new BigDecimal(amountMinor, PayoutValidator.getFractionDigits(currency));
    }

    /** Returns the exact amount in major units, with thousands separators. */
    public static String formatAmount(BigInteger amountMinor, String currency) {
        BigDecimal amount = toMajorUnits(amountMinor, currency);
        String format = "%,." + amount.scale() + "f";
        return String.format(Locale.ROOT, format, amount);
    }

    public static String formatAmount(long amountMinor, String currency) {
        return formatAmount(BigInteger.valueOf(amountMinor), currency);
    }

    public static String formatTime(@Nullable Instant time) {
        return time == null ? "-" : time.truncatedTo(ChronoUnit.SECONDS).toString();
    }
}
