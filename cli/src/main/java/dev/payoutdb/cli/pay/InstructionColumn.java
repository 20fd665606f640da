package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.csv.InvalidRowException;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * A column that {@code pay} does not use. Every row is paid as a credit, at once, so a cell that says otherwise is refused. The words
 * of the header select the rule, in any order and beside any others. It is thread-safe.
 */
final class InstructionColumn {
    /** Words that name the payment itself or a format, and so do not change what a header asks. */
    private static final Pattern NEUTRAL_WORD = Pattern.compile(
            "(?<![a-z])(payment|payout|payroll|payrun|wages?|salary|transaction|txn|tran|transfer|entry|row|record|line|item|batch|run|ach|bank|current|final"
                    + "|is|to|of|for|the|this|be|ok|should|flag|ind|indicator|y|n|yn|yes|(?<=yes_)no|true|false|[dmy]{1,8}|iso|utc|local|time|[^a-z_]+)(?![a-z])");

    /** A format hint at the end of a header, such as "(Y/N)", and the words that only call a column a flag. */
    private static final Pattern FLAG_HINT =
            Pattern.compile("^(\\P{ASCII}+ )*(is )?|( (y n|yn|yes no|true false|1 0|0 1|flag|ind|indicator))+$");

    private static final String PAYMENT = "(pay|payment|payout|payroll|transaction|txn|tran|transfer|entry|row|record)";
    private static final String EXECUTION =
            "(execut(e|ion)|exec|effective( entry)?|value|pay|payable|payment|payout|payroll|due|scheduled?|settle(ment)?|release|send|process(ing)?"
                    + "|transfer|transaction|deposit|check|cheque|credit|disburse(ment)?|post(ing)?)";

    private static final Predicate<String> EXECUTION_DATE_PHRASE = compileWords(EXECUTION + " ?(date|day|dt)|"
            + EXECUTION + " (on|at|for|after)$|(date|day|when) (of|for|to|to be) (the )?(" + EXECUTION
            + "|paid|sent)|date (paid|payable|due)|not before|no earlier than|(hold|held|defer(red)?|delay(ed)?|postponed?|paused?|suspend(ed)?) (until|through|till)"
            + "|to be (paid|sent|released|processed) (on|at|after|from)");
    private static final Predicate<String> OTHER_DATE_WORD = compileWords(
            "period|week|start(ing)?|begin|end(s|ing)?|through|thru|next|last|prior|previous|expir\\w*|valid|contract|review|renewal|anniversary"
                    + "|retire\\w*|term(ination)?|leav(e|ing)|hire|birth\\w*|dob|probation|rate|increase|frequency|to|until|from|permit|visa|licen[cs]e|id|number|no");
    private static final Predicate<String> DIRECTION_WORD =
            compileWords("direction|debit (or )?credit|credit (or )?debit|dr ?cr|cr ?dr|cdt dbt|d c|c d");
    private static final Predicate<String> TYPE_WORD = compileWords("type|kind|action|operation|instruction|status");
    private static final Predicate<String> STOP_WORD = compileWords(
            "(on|with)?hold|held|(do ?not|don ?t|no) ?(pay|send|process|release)|dnp|skip(ped)?|excluded?|void(ed)?|cancel(l?ed)?|stop(ped)?|suspend(ed)?"
                    + "|blocked|frozen|freeze|paused?|omit(ted)?|revers(al|ed?)|already paid|paid already|deleted|prenote|rejected|(un|not )(approved|authori[sz]ed)|pending approval");
    private static final Predicate<String> HOLD_WORD =
            compileWords("(on)?hold|(do ?not|don ?t) ?(pay|send|process|release)");
    private static final Predicate<String> RELEASE_WORD = compileWords(
            "approv(e[dr]?|al)|authori[sz](e[dr]?|ation)|released|ready|sign(ed)? ?off|(ok|cleared) (to|for) pay\\w*");
    private static final Predicate<String> LEADING_RELEASE_WORD =
            compilePredicate("(approved|authori[sz]ed|released) (?!(status|pay)$).+");
    private static final Predicate<String> ATTRIBUTE_WORD =
            compileWords("by|on|at|date|time|id|number|code|ref(erence)?|level|name|approver|authori[sz]er");
    private static final Predicate<String> DESCRIPTIVE_WORD = compileWords("notes?|comments?|required|needed");
    private static final Predicate<String> LABEL_NAME =
            compilePredicate(".*(name|title|department|dept|team|division|cent(er|re)|city|method)");

    /** These are flags only by themselves: "Paid" is one, and "Paid leave" is not. */
    private static final Predicate<String> STOP_FLAG_NAME = compilePredicate("(" + PAYMENT
            + " )?(held|do ?not \\w+|don ?t \\w+|no pay|skip(ped)?|excluded?|ignored?|void(ed)?|cancel(l?ed)?|stop(ped)?|suspend(ed)?|block(ed)?"
            + "|frozen|withhold|revers(al|ed?)|debit|(already )?paid|deleted?|test|draft|prenote)( " + PAYMENT
            + "| status| reason)?");

    private static final Predicate<String> RELEASE_FLAG_NAME = compilePredicate("(ok to |ready to |should |to )?("
            + PAYMENT + " )?(pay|included?|release|ready|send)( now| status)?|included? in " + PAYMENT + "( run)?");

    /** Such a header may also have an amount or a name, so only a no counts. */
    private static final Predicate<String> RELEASE_QUESTION = compilePredicate(
            "((ok to |ready to |should |to )?(pay|payable|process|included?|send|release)|to be (paid|processed|sent|released|included))"
                    + "( (in|this|the|for|current|pay|payroll|payment|run|batch|file|month|week|period|cycle|employee|worker|row|now|today))*");

    private static final Predicate<String> COUNT_WORD =
            compileWords("(?!this\\b|status\\b|yes\\b|is\\b)\\w+s|count|number");
    private static final Predicate<String> REVIEW_WORD = compileWords("review|verification|validation|audit");

    private static final Predicate<String> STOP_PHRASE_VALUE = compilePredicate(
            ".*\\b((do[-_ ]not|don.?t|not to be)[-_ ](pay|paid|send|sent|process|release)|on[-_ ]?hold|(hold|stop(ped)?) (the |this )?pay\\w*|please hold"
                    + "|(pay|payment|payroll) (hold|held|stopped|cancel(l?ed))|already paid|(pending|awaiting|needs) approval|not (yet )?approved)\\b.*");
    private static final Predicate<String> STOP_VALUE = compilePredicate(
                    "\\W*((direct |ach )?(debit|revers(al|ed?))|dbit|claw ?back|charge ?back|withdrawal|prenote|void(ed)?|cancel(l?ed)?|(on[-_ ]?)?hold|held"
                            + "|stop(ped)?|skip(ped)?|excluded?|rejected|blocked|suspended|frozen|unapproved)(\\W*|\\s*[-:;,(].*)"
                            + "|(hold|skip)\\b.*")
            .or(STOP_PHRASE_VALUE);
    private static final Predicate<String> STOP_TYPE_VALUE = STOP_VALUE.or(
            compileWords(
                    "debit(?! card)|dbit|revers(al|ed?)|claw ?back|charge ?back|withdrawal|pre ?note|void(ed)?|cancel(l?ed)?|hold|held|stop(ped)?|skip(ped)?|rejected|blocked|suspended|frozen"));
    /** The numbers are ACH's transaction codes for debits and prenotifications. */
    private static final Predicate<String> DEBIT_CODE =
            compilePredicate("d|dr|db|dd|collect(ion)?|pull|.*\\bdebit\\b.*|[23][378]");

    private static final Predicate<String> CREDIT_VALUE =
            compilePredicate("|c|cr|crdt|credit|\\+|out(bound|going)?|push");
    private static final Predicate<String> FALSE_VALUE =
            compilePredicate("|-|n|no|f|false|none|n/a|no hold|not on hold|released|0+([.,]0+)?");
    private static final Predicate<String> TRUE_VALUE =
            STOP_VALUE.or(compilePredicate("y|yes|t|true|x|on|[✓✔☑✅]\\uFE0F?"));
    private static final Predicate<String> NEGATIVE_VALUE =
            STOP_VALUE.or(compilePredicate("n|no|false|denied|declined|tb[acd]|pending.*|awaiting.*"));
    private static final Predicate<String> MISSING_APPROVAL_VALUE =
            NEGATIVE_VALUE.or(compilePredicate("|-|0|none|n/a"));
    private static final Predicate<String> RELEASE_VALUE = compilePredicate(
            "y|yes|t|true|x|ok|pay|approved|authori[sz]ed|released?|ready( to pay)?|active|new|valid|confirmed|final|\\D?[1-9][\\d.,]*");

    private static final Predicate<String> FOUR_DIGIT_YEAR_DATE =
            compilePredicate("20\\d\\d[-/.]\\w+[-/.]\\d.*|.{3,24}[-/., ]20\\d\\d(\\D.*)?");

    private static final int MAX_CACHED_CELL_COUNT = 10_000;

    private final String name;
    private final LocalDate today;
    private final Predicate<String> permitsPayment;
    private final boolean isExecutionDate;
    private final boolean mayBeExecutionDate;
    private final boolean isDayFirstExecutionDate;

    /** Most columns repeat a few values, and a date is slow to parse. */
    private final Set<String> acceptedCells = ConcurrentHashMap.newKeySet();

    /** An empty {@code name} stands for a first column without a header. */
    InstructionColumn(String name, LocalDate today) {
        this.name = name;
        this.today = today;
        String words = name.replace('_', ' ');
        String subject =
                NEUTRAL_WORD.matcher(name).replaceAll("").replaceAll("_+", " ").strip();
        mayBeExecutionDate = !OTHER_DATE_WORD.test(words) || words.matches("(pay|payable) from( date)?");
        isExecutionDate = words.matches("date( [dmy]+)*") || EXECUTION_DATE_PHRASE.test(words);
        isDayFirstExecutionDate = NonEnglishInstructions.isExecutionDate(words);
        Predicate<String> nonEnglishRule =
                LABEL_NAME.test(words) ? _ -> true : NonEnglishInstructions.selectValueRule(words);
        permitsPayment =
                isExecutionDate ? _ -> true : selectValueRule(words, subject).and(nonEnglishRule);
    }

    /** {@code subject} has those {@code words} of the header that are not neutral. */
    private static Predicate<String> selectValueRule(String words, String subject) {
        String flagName = FLAG_HINT.matcher(words).replaceAll("");
        if (DIRECTION_WORD.test(words) || subject.matches("(pay )?sign")) {
            return CREDIT_VALUE;
        }
        if (subject.matches("(pay )?(type|kind|action|operation)") || words.matches("(transaction|txn|tran) code")) {
            return STOP_TYPE_VALUE.or(DEBIT_CODE).negate();
        }
        if (STOP_FLAG_NAME.test(flagName) || HOLD_WORD.test(words)) {
            return FALSE_VALUE;
        }
        if (STOP_WORD.test(words)) {
            // Beside other words, as in "Cancelled shifts", the column may as well have a count or a text.
            return (COUNT_WORD.test(words) ? TRUE_VALUE : TRUE_VALUE.or("1"::equals)).negate();
        }
        if (subject.matches("(pay |processing )?status( code)?")
                || (subject.equals("state") && !words.matches("(bank )?state"))) {
            return RELEASE_VALUE.or(String::isEmpty);
        }
        if (RELEASE_FLAG_NAME.test(flagName)) {
            return RELEASE_VALUE;
        }
        if (RELEASE_QUESTION.test(flagName)) {
            return NEGATIVE_VALUE.or("0"::equals).negate();
        }
        if (RELEASE_WORD.test(words) && !DESCRIPTIVE_WORD.test(words)) {
            if (ATTRIBUTE_WORD.test(words)) {
                return MISSING_APPROVAL_VALUE.negate();
            }
            // In "Approved expenses", the approval describes another value.
            return LEADING_RELEASE_WORD.test(subject) ? NEGATIVE_VALUE.negate() : RELEASE_VALUE;
        }
        if (TYPE_WORD.test(words)) {
            return (REVIEW_WORD.test(words) ? STOP_TYPE_VALUE.or(NEGATIVE_VALUE) : STOP_TYPE_VALUE).negate();
        }
        return (LABEL_NAME.test(words) ? STOP_PHRASE_VALUE : STOP_VALUE).negate();
    }

    void checkRow(CsvInput.Row row) throws InvalidRowException {
        String cell = row.getCell(name);
        if (acceptedCells.contains(cell)) {
            return;
        }
        if (mayBeFutureDate(cell)) {
            throw createError(cell, "may be a future date");
        }
        if (!permitsPayment.test(cell)) {
            throw createError(cell, "may mean that the row must not be paid");
        }
        if (acceptedCells.size() < MAX_CACHED_CELL_COUNT) {
            acceptedCells.add(cell);
        }
    }

    /** An execution date must certainly be due. Under an unknown header, only a date that certainly is not counts. */
    private boolean mayBeFutureDate(String cell) {
        if (isDayFirstExecutionDate) {
            return DateCells.parseDayFirst(cell, today).filter(today::isBefore).isPresent();
        }
        if (cell.isEmpty() || !(isExecutionDate || (mayBeExecutionDate && FOUR_DIGIT_YEAR_DATE.test(cell)))) {
            return false;
        }
        List<LocalDate> readings = DateCells.listReadings(cell, today);
        return isExecutionDate
                ? readings.isEmpty() || readings.stream().anyMatch(today::isBefore)
                : !readings.isEmpty() && readings.stream().allMatch(today::isBefore);
    }

    private InvalidRowException createError(String cell, String cause) {
        return new InvalidRowException(
                "the column %s has \"%.40s\", which %s. Every row is paid at once, as a credit. Remove the row%s."
                        .formatted(
                                name.isEmpty() ? "without a header" : name,
                                cell,
                                cause,
                                name.isEmpty() ? "" : ", or pass --ignore-column " + name));
    }

    private static Predicate<String> compileWords(String regex) {
        return Pattern.compile("\\b(" + regex + ")\\b", Pattern.CASE_INSENSITIVE)
                .asPredicate();
    }

    private static Predicate<String> compilePredicate(String regex) {
        return Pattern.compile(regex, Pattern.CASE_INSENSITIVE | Pattern.DOTALL).asMatchPredicate();
    }
}
