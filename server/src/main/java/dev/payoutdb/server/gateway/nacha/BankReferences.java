package dev.payoutdb.server.gateway.nacha;

import com.google.common.base.CharMatcher;
import java.util.OptionalLong;

/** Converts between an entry's ordinal and its bank reference, which is its receipt ID and its identification number in a file. */
record BankReferences(String archiveId) {
    private static final int PREFIX_LENGTH = 3;
    private static final int ORDINAL_DIGITS = 12;
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

    String getPrefix() {
        return archiveId.substring(0, PREFIX_LENGTH);
    }

    String formatReference(long ordinal) {
        return getPrefix() + NachaFields.formatNumber(ordinal, ORDINAL_DIGITS);
    }

    String formatFileName(long fileNumber) {
        return "%s-%s.ach".formatted(getPrefix(), NachaFields.formatNumber(fileNumber, 8));
    }

    /** Returns nothing for a text that is no reference of this archive. */
    OptionalLong parseOrdinal(String reference) {
        return reference.length() == PREFIX_LENGTH + ORDINAL_DIGITS
                        && reference.startsWith(getPrefix())
                        && DIGITS.matchesAllOf(reference.substring(PREFIX_LENGTH))
                ? OptionalLong.of(Long.parseLong(reference.substring(PREFIX_LENGTH)))
                : OptionalLong.empty();
    }
}
