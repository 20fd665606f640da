package dev.payoutdb.cli.pay;

import java.util.Collection;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Formats the options that a message suggests, so that a shell takes a user's text in them as text. */
final class ShellWords {
    private static final Pattern PLAIN_WORD = Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}_.:/=-]*");

    private ShellWords() {}

    /** Returns {@code option} with each of {@code values}. */
    static String formatOptions(String option, Collection<String> values) {
        return values.stream().map(value -> formatOption(option, value)).collect(Collectors.joining(" "));
    }

    static String formatOption(String option, String value) {
        return PLAIN_WORD.matcher(value).matches()
                ? option + " " + value
                : option + "='" + value.replace("'", "'\\''") + "'";
    }
}
