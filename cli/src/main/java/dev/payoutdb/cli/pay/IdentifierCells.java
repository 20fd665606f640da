package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.csv.InvalidRowException;
import dev.payoutdb.core.payout.BankScheme;
import dev.payoutdb.core.text.CsvCells;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses identifiers that a spreadsheet has treated as numbers. A message never quotes a bank number. */
final class IdentifierCells {
    private static final String REMEDY = " Import the column as text from its original source.";
    private static final Pattern SCIENTIFIC = Pattern.compile("\\d+([.,]\\d+[eE][+-]?|[eE][+-])\\d+");
    private static final Pattern FORMATTED_NUMBER =
            Pattern.compile("-\\d+|\\d+[.,]0+|[1-9]\\d{0,2}(,\\d{3})+(\\.\\d+)?|[1-9]\\d{0,2}(\\.\\d{3})+(,\\d+)?");
    private static final Pattern ERROR_VALUE = Pattern.compile("#[^\\d]*|.*#(N/A|DIV/0!|\\p{Lu}+[!?]).*|Err:\\d+|=.*");
    /** What programs and people write for a missing value. */
    private static final Pattern PLACEHOLDER = Pattern.compile(
            "(?i)n/a|<na>|\\(?(null|nil|none|blank|undefined)\\)?|(?-i:nan|NaN)|\\\\N|tb[acd]|unknown|[^\\p{L}\\p{N}]+");
    /** Spreadsheets keep 15 significant digits, and replace the rest by zeros. */
    private static final Pattern TRUNCATED_NUMBER = Pattern.compile("0*[1-9]\\d{14}0+");

    /** National formats whose last group is often zero, such as New Zealand's, have groups of unequal lengths. */
    private static final Pattern GROUPED_NUMBER = Pattern.compile("\\d{1,4}([- ]\\d{3,4}){3,}([- ]\\d\\d?)?");

    private static final Pattern SHORT_ROUTING_NUMBER = Pattern.compile("[1-9]\\d{4,7}");
    private static final int ABA_LENGTH = 9;

    private IdentifierCells() {}

    /** Returns a key or an account ID. */
    static String parseIdentifier(String column, String cell) throws InvalidRowException {
        String text = removeTextFormula(cell);
        if (SCIENTIFIC.matcher(text).matches()) {
            throw new InvalidRowException(
                    column + " is in scientific notation, so a spreadsheet has dropped its digits." + REMEDY);
        }
        return text;
    }

    /** Returns why {@code text} does not identify a wage or a worker, or null. Its corrected form would be paid in addition. */
    static @Nullable String findDamage(String column, String text, boolean isRequired) {
        if (ERROR_VALUE.matcher(text).matches()) {
            return column + " is a spreadsheet's formula or error value." + REMEDY;
        }
        if (text.indexOf('?') >= 0) {
            return column
                    + " has a question mark, as when the file was saved in an encoding that lacks a character. Save the original as \"CSV UTF-8\".";
        }
        return isRequired && PLACEHOLDER.matcher(text).matches()
                ? column + " is a placeholder for a missing value"
                : null;
    }

    /** Returns a routing or account number. */
    static String parseBankNumber(String column, String cell) throws InvalidRowException {
        String text = parseIdentifier(column, CsvCells.removeTextMarker(cell));
        if (FORMATTED_NUMBER.matcher(text).matches()) {
            throw new InvalidRowException(column
                    + " has a sign, decimals or thousands separators, so a spreadsheet has formatted it as a number."
                    + REMEDY);
        }
        if (ERROR_VALUE.matcher(text).matches()) {
            throw new InvalidRowException(column + " is a spreadsheet's formula or error value." + REMEDY);
        }
        return text;
    }

    /** Returns whether {@code cell} may be a rounded number, also if a number format has padded or grouped it. A CLABE that has kept both its
     * leading zero and a correct check digit is not. */
    static boolean mayBeRounded(String cell) {
        String digits = GROUPED_NUMBER.matcher(cell).matches() ? cell.replaceAll("\\D", "") : cell;
        return TRUNCATED_NUMBER.matcher(digits).matches()
                && !(digits.startsWith("0") && BankScheme.MX.isAccountNumber(digits));
    }

    /** Refuses a US routing number that becomes valid when leading zeros are added. */
    static void checkLeadingZeros(String routingNumber) throws InvalidRowException {
        if (!SHORT_ROUTING_NUMBER.matcher(routingNumber).matches()) {
            return;
        }
        String padded = "0".repeat(ABA_LENGTH - routingNumber.length()) + routingNumber;
        if (BankScheme.US.isRoutingNumber(padded)) {
            throw new InvalidRowException(
                    "routing_number has %d digits instead of 9, so a spreadsheet has dropped its leading zeros, and perhaps those of account_number."
                                    .formatted(routingNumber.length())
                            + REMEDY);
        }
    }

    /** Returns the text of a cell such as {@code ="00417"}, and any other cell as it is. */
    static String removeTextFormula(String cell) {
        return cell.length() >= 3 && cell.startsWith("=\"") && cell.endsWith("\"")
                ? cell.substring(2, cell.length() - 1)
                : cell;
    }
}
