package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.csv.InvalidRowException;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A column that {@code pay} does not use. Every row is paid as a credit, at once, so a cell that says otherwise is refused. It is
 * thread-safe.
 */
final class InstructionColumn {
    private static final String PAYMENT = "((pay|payment|payout|transaction|txn|tran|transfer|entry|row|record)_)?";

    private static final Predicate<String> DATE_NAME = compilePredicate(
            "date|payday|not_before|(hold|defer|delay)_until|(\\w+_)?(execut(e|ion)|exec|effective(_entry)?|value|pay|payment|payout|due|scheduled?"
                    + "|settlement|release|send|process(ing)?|transfer|transaction|deposit|check|credit|disbursement)_?(date|day|dt|on|at|for|after)");
    private static final Predicate<String> DIRECTION_NAME = compilePredicate(
            PAYMENT + "(direction|sign)|(debit_(or_)?credit|credit_(or_)?debit|dr_?cr|cr_?dr|d_c|c_d|cdt_dbt)(_\\w+)?");
    private static final Predicate<String> TYPE_NAME =
            compilePredicate(PAYMENT + "(type|kind|action|operation)|(transaction|txn|tran)_code");
    private static final Predicate<String> STOP_FLAG_NAME = compilePredicate(
            "(is_)?" + PAYMENT
                    + "((on_)?hold|held|do_?not_\\w+|don_?t_\\w+|no_pay|skip(ped)?|excluded?|ignored?|void(ed)?|cancel(l?ed)?|stop(ped)?"
                    + "|suspend(ed)?|block(ed)?|frozen|revers(al|ed?)|debit|(already_)?paid|deleted?|test|draft|prenote)(_pay|_payment|_flag|_row)?");
    private static final Predicate<String> RELEASE_FLAG_NAME = compilePredicate("(is_|ok_to_|ready_to_|should_|to_)?"
            + PAYMENT + "(pay|approv(ed?|al)|authori[sz]ed|included?|released?|ready|send)(_flag|_status|_y_n)?");
    private static final Predicate<String> STATUS_NAME = compilePredicate(PAYMENT + "status");
    private static final Predicate<String> DESCRIPTIVE_NAME =
            compilePredicate("\\w*(name|title|department|dept|team|division|cent(er|re)|city|method)");

    private static final Predicate<String> STOP_VALUE = compilePredicate(
            "(direct |ach )?debit|dbit|revers(al|ed?)|claw ?back|charge ?back|withdrawal|prenote|void(ed)?|cancel(l?ed)?|(on[-_ ]?)?hold|held"
                    + "|hold (pay|until|for)\\w*\\b.*|stop(ped)?( pay\\w*)?|skip(ped)?|excluded?|rejected|blocked|already paid|.*\\b(do[-_ ]not|don.t)[-_ ](pay|send|process|release)\\b.*");
    /** The numbers are ACH's transaction codes for debits and prenotifications. */
    private static final Predicate<String> DEBIT_CODE =
            compilePredicate("d|dr|db|dd|collect(ion)?|pull|.*\\bdebit\\b.*|[23][378]");

    private static final Predicate<String> CREDIT_VALUE =
            compilePredicate("|c|cr|crdt|credit|\\+|out(bound|going)?|push");
    private static final Predicate<String> FALSE_VALUE = compilePredicate("|-|n|no|f|false|0+([.,]0+)?");
    private static final Predicate<String> RELEASE_VALUE = compilePredicate(
            "y|yes|t|true|x|ok|pay|approved|authori[sz]ed|released?|ready( to pay)?|active|new|valid|confirmed|final|\\D?[1-9][\\d.,]*");

    private static final List<DateTimeFormatter> DATE_FORMATS = Stream.of(
                    "uuuu M d",
                    "uuuuMMdd",
                    "M d uuuu",
                    "d M uuuu",
                    "M d uu",
                    "d M uu",
                    "d MMM uuuu",
                    "d MMMM uuuu",
                    "d MMM uu",
                    "MMM d uuuu",
                    "MMMM d uuuu")
            .map(pattern -> new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .toFormatter(Locale.US))
            .toList();

    private final String name;
    private final Predicate<String> permitsPayment;
    private final String cause;

    /** Most files repeat one value, and a date is slow to parse. */
    private volatile @Nullable String lastAcceptedCell;

    InstructionColumn(String name, LocalDate today) {
        this.name = name;
        boolean isDate = DATE_NAME.test(name);
        permitsPayment = isDate ? cell -> cell.isEmpty() || isDue(cell, today) : selectValueRule(name);
        cause = isDate ? "may be a future date" : "may mean that the row must not be paid";
    }

    private static Predicate<String> selectValueRule(String name) {
        if (DIRECTION_NAME.test(name)) {
            return CREDIT_VALUE;
        }
        if (TYPE_NAME.test(name)) {
            return STOP_VALUE.or(DEBIT_CODE).negate();
        }
        if (STOP_FLAG_NAME.test(name)) {
            return FALSE_VALUE;
        }
        if (STATUS_NAME.test(name)) {
            return RELEASE_VALUE.or(String::isEmpty);
        }
        if (RELEASE_FLAG_NAME.test(name)) {
            return RELEASE_VALUE;
        }
        return DESCRIPTIVE_NAME.test(name) ? _ -> true : STOP_VALUE.negate();
    }

    void checkRow(CsvInput.Row row) throws InvalidRowException {
        String cell = row.getCell(name);
        if (cell.equals(lastAcceptedCell)) {
            return;
        }
        if (!permitsPayment.test(cell)) {
            throw new InvalidRowException(
                    "the column %s has \"%.40s\", which %s. Every row is paid at once, as a credit. Remove the row, or pass --ignore-column %s."
                            .formatted(name, cell, cause, name));
        }
        lastAcceptedCell = cell;
    }

    /** Returns whether {@code cell} starts with a date of which no reading is after {@code today}. */
    private static boolean isDue(String cell, LocalDate today) {
        String text = cell.replaceAll("[-/., ]+", " ") + " ";
        List<LocalDate> readings = new ArrayList<>();
        for (DateTimeFormatter format : DATE_FORMATS) {
            ParsePosition end = new ParsePosition(0);
            if (format.parseUnresolved(text, end) != null && !Character.isDigit(text.charAt(end.getIndex()))) {
                try {
                    readings.add(LocalDate.parse(text.substring(0, end.getIndex()), format));
                } catch (DateTimeException _) {
                    // The day or the month is out of range in this order.
                }
            }
        }
        return !readings.isEmpty() && readings.stream().noneMatch(today::isBefore);
    }

    private static Predicate<String> compilePredicate(String regex) {
        return Pattern.compile(regex, Pattern.CASE_INSENSITIVE | Pattern.DOTALL).asMatchPredicate();
    }
}
