package dev.payoutdb.core.payout;

import com.google.common.base.Ascii;
import java.util.Map;
import java.util.Optional;

/** The codes with which banks say that a destination cannot receive money. Sending to it again can only fail again. */
public final class FailureCodes {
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

    /** Returns what {@code code} of a decline or a return says about the destination. */
    public static Optional<String> findDestinationFault(String code) {
        return Optional.ofNullable(DESTINATION_FAULTS.get(Ascii.toUpperCase(code)));
    }
}
