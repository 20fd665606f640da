package dev.payoutdb.cli.pay;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.csv.InvalidRowException;
import dev.payoutdb.cli.csv.OptionalColumns;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.payout.AccountTypes;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.NewPayoutRules;
import dev.payoutdb.core.payout.PayRunKeys;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.text.CsvCells;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns a row into a request, and applies the server's own validation to it. */
final class RowParser {
    static final List<String> REQUIRED_COLUMNS =
            List.of("account_id", "amount", "currency", "account_number", "holder_name");

    private static final String KEY_COLUMN = "idempotency_key";
    private static final String TYPE_COLUMN = "account_type";
    private static final CharMatcher ASCII_LETTERS = CharMatcher.inRange('a', 'z');
    private static final List<String> OPTIONAL_COLUMNS = List.of(KEY_COLUMN, "routing_number", "reference", "replaces");

    record ParsedRow(PayoutRequest request, @Nullable String creationRefusal, AmountNotation.Evidence evidence) {}

    private final PayrollOptions options;
    private final AmountParser amountParser;
    private final String splitColumn;
    private final List<String> ignoredColumns;
    private final OtherColumns otherColumns;
    private final boolean derivesKeys;
    private final boolean readsSplit;
    private final boolean readsAccountType;
    private final @Nullable String payRunRefusal;

    RowParser(CsvInput input, PayrollOptions options) {
        this.options = options;
        amountParser = new AmountParser(options.decimalSeparator, input.getSeparator() == ',');
        splitColumn = CsvInput.normalizeColumn(requireNonNullElse(options.splitColumn, "split"));
        List<String> columns = input.getColumns();
        derivesKeys = !columns.contains(KEY_COLUMN);
        if (derivesKeys && options.payRun == null) {
            throw input.createError(
                    "the header lacks the column idempotency_key. Add it, or derive the keys with --pay-run ID.");
        }
        payRunRefusal = options.payRun == null ? null : PayRunId.findCreationRefusal(options.payRun);
        if (options.splitColumn != null && (splitColumn.isEmpty() || !columns.contains(splitColumn))) {
            throw input.createError("the header lacks the column of --split-column=" + options.splitColumn);
        }
        if (splitColumn.equals("amount")) {
            throw input.createError(
                    "--split-column must not be amount, or a corrected amount would be paid in addition");
        }
        // A derived key must not depend on --ignore-column.
        readsSplit = derivesKeys
                || !OptionalColumns.removeIgnored(List.of(splitColumn), options.csv)
                        .isEmpty();
        List<String> typeColumns = OptionalColumns.removeIgnored(List.of(TYPE_COLUMN), options.csv);
        readsAccountType = !typeColumns.isEmpty();
        List<String> usedColumns = Stream.of(
                        REQUIRED_COLUMNS,
                        OPTIONAL_COLUMNS,
                        typeColumns,
                        readsSplit ? List.of(splitColumn) : List.<String>of())
                .flatMap(List::stream)
                .toList();
        otherColumns = new OtherColumns(input, options, usedColumns);
        ignoredColumns = otherColumns.listUnnamedColumns();
        for (String column : usedColumns) {
            if (!columns.contains(column)) {
                checkDamagedHeader(input, column);
            }
        }
    }

    /** Ignoring a column that the file is meant to have would change the keys, or drop a part of the request. */
    private void checkDamagedHeader(CsvInput input, String missingColumn) {
        for (String column : ignoredColumns) {
            if (ASCII_LETTERS.retainFrom(column).equals(ASCII_LETTERS.retainFrom(missingColumn))
                    || (missingColumn.equals(KEY_COLUMN) && column.contains("dempoten"))) {
                throw input.createError(
                        "the header has the column %s, which resembles %s. If --encoding is not the file's, a byte-order mark becomes part of the first header. Correct the option or the header, or pass --ignore-column %s."
                                .formatted(column, missingColumn, column));
            }
        }
    }

    /** Returns the columns that identify a row's wage. */
    List<String> getKeyColumns() {
        return derivesKeys ? List.of("account_id", splitColumn) : List.of(KEY_COLUMN, splitColumn);
    }

    OtherColumns getOtherColumns() {
        return otherColumns;
    }

    List<String> getIgnoredColumns() {
        return ignoredColumns;
    }

    ParsedRow parseRow(CsvInput.Row row) throws InvalidRowException {
        row.checkCellCount();
        row.checkUnnamedColumns();
        otherColumns.checkRow(row);
        String accountId = IdentifierCells.parseIdentifier("account_id", row.getCell("account_id"));
        if (accountId.isEmpty()) {
            throw new InvalidRowException("account_id is empty. Delete the row if it is a subtotal or a note.");
        }
        Currency currency = parseCurrency(row.getCell("currency"));
        AmountParser.Amount amount = amountParser.parseAmount(row.getCell("amount"), currency);
        Destination destination = new Destination(
                IdentifierCells.parseBankNumber("routing_number", row.getCell("routing_number")),
                IdentifierCells.parseBankNumber("account_number", row.getCell("account_number")),
                row.getCell("holder_name"),
                readsAccountType ? parseAccountType(row.getCell(TYPE_COLUMN)) : null);
        if (currency.getCurrencyCode().equals("USD")) {
            IdentifierCells.checkLeadingZeros(destination.routingNumber());
        }
        String split = readsSplit ? row.getCell(splitColumn) : "";
        String key = !derivesKeys
                ? IdentifierCells.parseIdentifier(KEY_COLUMN, row.getCell(KEY_COLUMN))
                : PayRunKeys.deriveKey(requireNonNull(options.payRun), accountId, split);
        // Line breaks within a cell change with the system that saves the file, and must not make a second run
        // conflict.
        String reference = row.getCell("reference").replace("\r\n", "\n").replace('\r', '\n');
        PayoutRequest request = new PayoutRequest(
                key,
                accountId,
                amount.minorUnits(),
                currency.getCurrencyCode(),
                destination,
                Strings.emptyToNull(reference),
                null,
                Strings.emptyToNull(IdentifierCells.parseIdentifier("replaces", row.getCell("replaces"))),
                null,
                Strings.emptyToNull(split));
        return new ParsedRow(request, findCreationRefusal(row, validateRequest(request)), amount.evidence());
    }

    private static @Nullable String parseAccountType(String cell) throws InvalidRowException {
        try {
            return cell.isEmpty() ? null : Strings.emptyToNull(AccountTypes.parseType(cell.toLowerCase(Locale.ROOT)));
        } catch (InvalidPayoutException error) {
            throw new InvalidRowException(describeError(error));
        }
    }

    static Currency parseCurrency(String cell) throws InvalidRowException {
        Currency currency;
        try {
            currency = Currency.getInstance(cell.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException _) {
            currency = null;
        }
        if (currency == null || currency.getDefaultFractionDigits() < 0) {
            throw new InvalidRowException("currency must be an ISO 4217 code that has a minor unit, such as USD");
        }
        return currency;
    }

    private static dev.payoutdb.core.proto.PayoutRequest validateRequest(PayoutRequest request)
            throws InvalidRowException {
        dev.payoutdb.core.proto.PayoutRequest.Builder message = dev.payoutdb.core.proto.PayoutRequest.newBuilder()
                .setIdempotencyKey(request.idempotencyKey())
                .setAccountId(request.accountId())
                .setAmountMinor(request.amountMinor())
                .setCurrency(request.currency())
                .setReference(Strings.nullToEmpty(request.reference()))
                .setReplaces(Strings.nullToEmpty(request.replaces()));
        message.getDestinationBuilder()
                .setRoutingNumber(request.destination().routingNumber())
                .setAccountNumber(request.destination().accountNumber())
                .setHolderName(request.destination().holderName())
                .setAccountType(Strings.nullToEmpty(request.destination().accountType()));
        try {
            dev.payoutdb.core.proto.PayoutRequest built = message.build();
            PayoutValidator.validate(built);
            PayoutValidator.validateSplit(Strings.nullToEmpty(request.split()));
            return built;
        } catch (InvalidPayoutException error) {
            throw new InvalidRowException(describeError(error));
        }
    }

    private @Nullable String findCreationRefusal(CsvInput.Row row, dev.payoutdb.core.proto.PayoutRequest request) {
        if (payRunRefusal != null) {
            return payRunRefusal;
        }
        try {
            // Only the cluster knows its max_amount_usd.
            NewPayoutRules.validate(request, Long.MAX_VALUE);
        } catch (InvalidPayoutException error) {
            return describeError(error);
        }
        for (String column : List.of("account_id", derivesKeys ? splitColumn : KEY_COLUMN, "holder_name")) {
            String damage = IdentifierCells.findDamage(
                    column, IdentifierCells.removeTextFormula(row.getCell(column)), !column.equals(splitColumn));
            if (damage != null) {
                return damage;
            }
        }
        for (String column : List.of("routing_number", "account_number")) {
            if (!options.trustsLongNumbers && IdentifierCells.mayBeRounded(row.getCell(column))) {
                return column
                        + " has only zeros after its 15th digit, as when a spreadsheet has rounded it. If it is right, pass --trust-long-numbers.";
            }
        }
        if (ControlTotals.hasTotalLabel(row)) {
            return "is labelled as a total, but has an account_number. Clear that cell to have the total checked, or delete the row.";
        }
        return options.payRun == null && CsvCells.mayBeRewritten(request.getIdempotencyKey())
                ? "idempotency_key looks like a number or a date, which a spreadsheet would rewrite into a key that pays again. Pass --pay-run ID, which records the file's keys."
                : null;
    }

    private static String describeError(InvalidPayoutException error) {
        return requireNonNull(error.getMessage()).replace("destination.", "");
    }
}
