package dev.payoutdb.core.payout;

/** The keys of a pay run's file that has none. Keys are permanent, so this format must never change. */
public final class PayRunKeys {
    private PayRunKeys() {}

    /** Returns {@code RUN:ACCOUNT} or {@code RUN:ACCOUNT:SPLIT}. */
    public static String deriveKey(String payRunId, String accountId, String split) {
        return derivePrefix(payRunId)
                + escapePart(Employers.toLocalId(accountId))
                + (split.isEmpty() ? "" : ':' + escapePart(split));
    }

    /** Returns the prefix of the run's derived keys, which no other run's derived key has. */
    public static String derivePrefix(String payRunId) {
        return escapePart(payRunId) + ':';
    }

    /** Returns the split from which {@code key} was derived, which is empty for any other key. */
    public static String parseSplit(String key, String payRunId, String accountId) {
        String prefix = deriveKey(payRunId, accountId, "") + ':';
        return key.startsWith(prefix)
                ? key.substring(prefix.length()).replace("%3A", ":").replace("%25", "%")
                : "";
    }

    private static String escapePart(String part) {
        return part.replace("%", "%25").replace(":", "%3A");
    }
}
