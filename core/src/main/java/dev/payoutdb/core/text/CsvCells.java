package dev.payoutdb.core.text;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes CSV cells so that a spreadsheet keeps users' text as text, and reads such cells back. */
public final class CsvCells {
    /** Makes spreadsheets read the file as UTF-8. */
    public static final String BYTE_ORDER_MARK = "\uFEFF";

    /** Starts the first cell of an export's rows after the payouts. A key that starts so gets an apostrophe. */
    public static final String TRAILER_PREFIX = "#";

    private static final String MONTH =
            "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?";

    /** Text that starts with a letter is no formula or number, but these forms are read as a date or a boolean. */
    private static final Pattern DATE_OR_BOOLEAN = Pattern.compile(
            "(?i)(true|false)\\s*|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-/ .]*\\d[-/ .,\\d]*");

    /** An integer of up to 15 digits without a leading zero is the only number that is saved as it was read. */
    private static final Pattern REWRITTEN_NUMBER_OR_DATE = Pattern.compile(
            "(?![1-9]\\d{0,14}$|0$)([-+$(]?[\\d.,]*\\d\\.?([eE][-+]?\\d+)?[%)]?|\\d{1,4}([-/: ]\\d{1,4}){1,2}([ T]\\d+:[\\d:.]+)?|\\d{1,4}[-/ ]?(?i:"
                    + MONTH + ")([-/ ]\\d{1,4})?|(?i:" + MONTH + ")[-/ ]?\\d{1,4}([-/ ,]+\\d{2,4})?)");

    private CsvCells() {}

    /** Quotes {@code text}, escapes its control characters, and adds an apostrophe if a spreadsheet might interpret it. */
    public static String quoteText(@Nullable String text) {
        if (text == null || text.isEmpty()) {
            return "";
        }
        boolean isPlain = Character.isLetter(text.codePointAt(0))
                && !DATE_OR_BOOLEAN.matcher(text).matches();
        return (isPlain ? "\"" : "\"'") + ControlCharacters.escape(text).replace("\"", "\"\"") + '"';
    }

    /** Returns whether a spreadsheet may read {@code text} as a number or a date, and save it in another form. */
    public static boolean mayBeRewritten(String text) {
        return REWRITTEN_NUMBER_OR_DATE.matcher(text).matches();
    }

    /** Removes the apostrophe that {@link #quoteText} adds. */
    public static String removeTextMarker(String cell) {
        return cell.startsWith("'") ? cell.substring(1) : cell;
    }

    /** Joins cells that are quoted already or need no quotes. */
    public static String formatRow(String... cells) {
        return String.join(",", cells) + "\r\n";
    }
}
