package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.csv.InvalidRowException;
import dev.payoutdb.core.payout.DestinationRules;
import dev.payoutdb.core.text.CsvCells;
import java.util.regex.Pattern;

/** Refuses identifiers that a spreadsheet has treated as numbers. A message never quotes a bank number. */
final class IdentifierCells {
    private static final String REMEDY = " Import the column as text from its original source.";
    private static final Pattern SCIENTIFIC = Pattern.compile("\\d+([.,]\\d+[eE][+-]?|[eE][+-])\\d+");
    private static final Pattern FORMATTED_NUMBER =
            Pattern.compile("-\\d+|\\d+[.,]0+|[1-9]\\d{0,2}(,\\d{3})+(\\.\\d+)?|[1-9]\\d{0,2}(\\.\\d{3})+(,\\d+)?");
    private static final Pattern ERROR_VALUE = Pattern.compile("#+|#[A-Z/0]+[!?]?|=.*");
    /** Spreadsheets keep 15 significant digits, and replace the rest by zeros. */
    private static final Pattern TRUNCATED_NUMBER = Pattern.compile("[1-9]\\d{14}0+");

    private static final Pattern SHORT_ROUTING_NUMBER = Pattern.compile("[1-9]\\d{4,7}");
    private static final int ABA_LENGTH = 9;

    private IdentifierCells() {}

    /** Returns a key or an account ID. */
    static String parseIdentifier(String column, String cell) throws InvalidRowException {
        String text = isTextFormula(cell) ? cell.substring(2, cell.length() - 1) : cell;
        if (SCIENTIFIC.matcher(text).matches()) {
            throw new InvalidRowException(
                    column + " is in scientific notation, so a spreadsheet has dropped its digits." + REMEDY);
        }
        return text;
    }

    /** Returns a routing or account number. {@code isTrusted} accepts long numbers that end in zeros. */
    static String parseBankNumber(String column, String cell, boolean isTrusted) throws InvalidRowException {
        String text = parseIdentifier(column, CsvCells.removeTextMarker(cell));
        if (FORMATTED_NUMBER.matcher(text).matches()) {
            throw new InvalidRowException(column
                    + " has a sign, decimals or thousands separators, so a spreadsheet has formatted it as a number."
                    + REMEDY);
        }
        if (ERROR_VALUE.matcher(text).matches()) {
            throw new InvalidRowException(column + " is a spreadsheet's formula or error value." + REMEDY);
        }
        boolean isMarkedAsText = text.length() < cell.length();
        if (!isTrusted && !isMarkedAsText && TRUNCATED_NUMBER.matcher(text).matches()) {
            throw new InvalidRowException(
                    column
                            + " has only zeros after its 15th digit, as when a spreadsheet has rounded it. If it is right, pass --trust-long-numbers.");
        }
        return text;
    }

    /** Refuses a US routing number that becomes valid when leading zeros are added. */
    static void checkLeadingZeros(String routingNumber) throws InvalidRowException {
        if (!SHORT_ROUTING_NUMBER.matcher(routingNumber).matches()) {
            return;
        }
        String padded = "0".repeat(ABA_LENGTH - routingNumber.length()) + routingNumber;
        if (DestinationRules.isAbaNumber(padded)) {
            throw new InvalidRowException(
                    "routing_number has %d digits instead of 9, so a spreadsheet has dropped its leading zeros, and perhaps those of account_number."
                                    .formatted(routingNumber.length())
                            + REMEDY);
        }
    }

    private static boolean isTextFormula(String cell) {
        return cell.length() >= 3 && cell.startsWith("=\"") && cell.endsWith("\"");
    }
}
