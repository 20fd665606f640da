package dev.payoutdb.server.gateway;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.regex.Pattern;

/** A bank's or an adapter's error may quote an account number, which must reach neither a log nor a condition. */
public final class ErrorTexts {
    private static final int MAX_LENGTH = 300;

    /** The characters of an error that {@link #maskError} reads. */
    public static final int MAX_READ_LENGTH = 2 * MAX_LENGTH;

    /** Digits in any groups, or an address with an at sign. */
    private static final Pattern LONG_NUMBER = Pattern.compile(
            "[-\\w./,+\\\\]+(?:@|\\\\u0040)[-\\w.]+|[0-9](?:(?:[-./,_\\\\ ]{1,3}|[A-Z]{1,4})?[0-9]){4,}");

    private ErrorTexts() {}

    /** Returns the start of {@code error}, as one line without long numbers. */
    public static String maskError(String error) {
        // The text is cut after the masking, because a cut number may no longer match.
        String text = CharMatcher.javaIsoControl()
                .or(CharMatcher.whitespace())
                .trimAndCollapseFrom(Ascii.truncate(error, MAX_READ_LENGTH, ""), ' ');
        return Ascii.truncate(LONG_NUMBER.matcher(text).replaceAll("****"), MAX_LENGTH, "");
    }
}
