package dev.payoutdb.core.payout;

import com.google.common.base.Ascii;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Classifies the codes of declines and returns, for every adapter. See journal/bugs/duplicate-code-counts-as-failure.md. */
public final class FailureCodes {
    /** What a code says about the money. */
    public enum Meaning {
        /** The worker does not have the money. An empty or unknown code leaves the bank's result as it is. */
        FINAL,
        /** The entry was a duplicate, whose first copy may be paid. */
        DUPLICATE,
        /** A return was refused, so its money has gone to the worker's bank again. */
        DISHONOR,
        /** The worker's bank contests a dishonor, and the two banks have yet to agree. */
        CONTESTED_DISHONOR
    }

    private static final Pattern DUPLICATE_CODES = compileCodes("R24|AM05|DU0[1-5]|RF01", "DUPL");
    private static final Pattern DISHONOR_CODES = compileCodes("R6[0-9]|R70", "DISHONO");
    private static final Pattern CONTEST_CODES = compileCodes("R7[1-9]", "CONTEST");

    /** Nacha's return reason codes, and the external reason codes of ISO 20022. */
    private static final Map<String, String> DESTINATION_FAULTS = Map.ofEntries(
            Map.entry("R02", "the account is closed"),
            Map.entry("R03", "no such account exists"),
            Map.entry("R04", "the account number is invalid"),
            Map.entry("R12", "the account was sold to another bank"),
            Map.entry("R13", "the routing number is invalid"),
            Map.entry("R14", "the representative payee is deceased"),
            Map.entry("R15", "the account holder is deceased"),
            Map.entry("R16", "the account is frozen"),
            Map.entry("R20", "the account permits no transfers"),
            Map.entry("R28", "the routing number has a wrong check digit"),
            Map.entry("AC01", "the account number is incorrect"),
            Map.entry("AC03", "the account number is invalid"),
            Map.entry("AC04", "the account is closed"),
            Map.entry("AC06", "the account is blocked"),
            Map.entry("AC07", "the account is closed"),
            Map.entry("MD07", "the account holder is deceased"),
            Map.entry("RC01", "the bank identifier is incorrect"),
            Map.entry("RC04", "the bank identifier is invalid"));

    private FailureCodes() {}

    /** Matches a text that has one of {@code codes} as a word, or {@code wordStem} anywhere. */
    private static Pattern compileCodes(String codes, String wordStem) {
        return Pattern.compile("(?<![A-Z0-9])(%s)(?![A-Z0-9])|%s".formatted(codes, wordStem), Pattern.CASE_INSENSITIVE);
    }

    /** {@code code} is one of Nacha or ISO 20022, or a bank's own text, which may contain one. */
    public static Meaning classifyCode(String code) {
        if (code.isEmpty()) {
            return Meaning.FINAL;
        }
        if (CONTEST_CODES.matcher(code).find()) {
            return Meaning.CONTESTED_DISHONOR;
        }
        if (DISHONOR_CODES.matcher(code).find()) {
            return Meaning.DISHONOR;
        }
        return DUPLICATE_CODES.matcher(code).find() ? Meaning.DUPLICATE : Meaning.FINAL;
    }

    /** Returns what {@code code} of a decline or a return says about the destination. Sending to it again can only fail again. */
    public static Optional<String> findDestinationFault(String code) {
        return Optional.ofNullable(DESTINATION_FAULTS.get(Ascii.toUpperCase(code)));
    }
}
