package dev.payoutdb.core.payout;

import java.util.regex.Pattern;

/**
 * Maps an employer's keys, account IDs and run IDs to stored IDs, which are unique in the cluster and which the bank sees. A stored ID is
 * {@code e7q2xk9-EMPLOYER.ID}, except that the IDs of {@link #DEFAULT} are stored unchanged. Keys are permanent, so this format must never change.
 */
public final class Employers {
    /** The employer of a request that names none, and of all data from before release 0.7.0. */
    public static final String DEFAULT = "default";

    public static final String MARKER = "e7q2xk9-";
    public static final String NAME_RULE = "must be 1 to 15 lower-case letters, digits or hyphens";

    private static final char SEPARATOR = '.';
    private static final Pattern NAME = Pattern.compile("[a-z0-9-]{1,15}");

    private Employers() {}

    public static boolean isValidName(String employer) {
        return NAME.matcher(employer).matches();
    }

    /** Returns the text with which every stored ID of {@code employer} begins. */
    public static String getPrefix(String employer) {
        return employer.equals(DEFAULT) ? "" : MARKER + employer + SEPARATOR;
    }

    /** Returns the stored form of the {@code id} that {@code employer} uses. The empty ID, which means none, stays empty. */
    public static String toStoredId(String employer, String id) {
        return id.isEmpty() || employer.equals(DEFAULT) ? id : getPrefix(employer) + id;
    }

    /** Returns the employer of a stored key, account ID or run ID. */
    public static String parseEmployer(String storedId) {
        int separatorIndex = findSeparator(storedId);
        return separatorIndex < 0 ? DEFAULT : storedId.substring(MARKER.length(), separatorIndex);
    }

    /** Returns whether {@code storedId} is of {@code employer}, or that is empty. */
    public static boolean matchesFilter(String storedId, String employer) {
        return employer.isEmpty() || parseEmployer(storedId).equals(employer);
    }

    /** Returns {@code storedId} as its employer writes it. */
    public static String toLocalId(String storedId) {
        return storedId.substring(findSeparator(storedId) + 1);
    }

    private static int findSeparator(String storedId) {
        if (!storedId.startsWith(MARKER)) {
            return -1;
        }
        int index = storedId.indexOf(SEPARATOR);
        String name = index < 0 ? "" : storedId.substring(MARKER.length(), index);
        return isValidName(name) && !name.equals(DEFAULT) && index + 1 < storedId.length() ? index : -1;
    }
}
