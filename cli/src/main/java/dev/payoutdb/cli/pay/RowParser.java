package dev.payoutdb.cli.pay;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.csv.InvalidRowException;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.PayoutValidator;
import java.util.Currency;
import java.util.List;
import java.util.Locale;

/** Turns a row into a request, and applies the server's own validation to it. */
final class RowParser {
    static final List<String> REQUIRED_COLUMNS =
            List.of("account_id", "amount", "currency", "routing_number", "account_number", "holder_name");

    private static final String KEY_COLUMN = "idempotency_key";
    private static final List<String> OPTIONAL_COLUMNS = List.of(KEY_COLUMN, "reference", "replaces");

    private final PayrollOptions options;
    private final AmountParser amountParser;
    private final String splitColumn;
    private final List<String> ignoredColumns;

    RowParser(CsvInput input, PayrollOptions options) {
        this.options = options;
        amountParser = new AmountParser(options.decimalSeparator, input.getSeparator() == ',');
        splitColumn = CsvInput.normalizeColumn(requireNonNullElse(options.splitColumn, "split"));
        List<String> columns = input.getColumns();
        if (columns.contains(KEY_COLUMN) == (options.payRun != null)) {
            throw input.createError(
                    options.payRun == null
                            ? "the header lacks the column idempotency_key. Add it, or derive the keys with --pay-run ID."
                            : "the file has the column idempotency_key, so --pay-run would pay its rows under other keys. Omit --pay-run.");
        }
        if (options.splitColumn != null && (splitColumn.isEmpty() || !columns.contains(splitColumn))) {
            throw input.createError("the header lacks the column of --split-column=" + options.splitColumn);
        }
        if (splitColumn.equals("amount")) {
            throw input.createError(
                    "--split-column must not be amount, or a corrected amount would be paid in addition");
        }
        ignoredColumns = columns.stream()
                .filter(column -> !column.isEmpty()
                        && !REQUIRED_COLUMNS.contains(column)
                        && !OPTIONAL_COLUMNS.contains(column)
                        && !(options.payRun != null && column.equals(splitColumn)))
                .toList();
    }

    List<String> getIgnoredColumns() {
        return ignoredColumns;
    }

    PayoutRequest parseRow(CsvInput.Row row) throws InvalidRowException {
        row.checkCellCount();
        String accountId = IdentifierCells.parseIdentifier("account_id", row.getCell("account_id"));
        if (accountId.isEmpty()) {
            throw new InvalidRowException("account_id is empty. Delete the row if it is a total or a note.");
        }
        Currency currency = parseCurrency(row.getCell("currency"));
        long amountMinor = amountParser.parseMinorUnits(row.getCell("amount"), currency);
        Destination destination = new Destination(
                IdentifierCells.parseBankNumber(
                        "routing_number", row.getCell("routing_number"), options.trustsLongNumbers),
                IdentifierCells.parseBankNumber(
                        "account_number", row.getCell("account_number"), options.trustsLongNumbers),
                row.getCell("holder_name"));
        if (currency.getCurrencyCode().equals("USD")) {
            IdentifierCells.checkLeadingZeros(destination.routingNumber());
        }
        String key = options.payRun == null
                ? IdentifierCells.parseIdentifier(KEY_COLUMN, row.getCell(KEY_COLUMN))
                : deriveKey(options.payRun, accountId, row.getCell(splitColumn));
        // Line breaks within a cell change with the system that saves the file, and must not make a second run
        // conflict.
        String reference = row.getCell("reference").replace("\r\n", "\n").replace('\r', '\n');
        PayoutRequest request = new PayoutRequest(
                key,
                accountId,
                amountMinor,
                currency.getCurrencyCode(),
                destination,
                Strings.emptyToNull(reference),
                null,
                Strings.emptyToNull(IdentifierCells.parseIdentifier("replaces", row.getCell("replaces"))));
        validateRequest(request);
        return request;
    }

    /** Returns {@code RUN:ACCOUNT} or {@code RUN:ACCOUNT:SPLIT}. Keys are permanent, so this format must never change. */
    static String deriveKey(String payRun, String accountId, String split) {
        return escapeKeyPart(payRun)
                + ':'
                + escapeKeyPart(accountId)
                + (split.isEmpty() ? "" : ':' + escapeKeyPart(split));
    }

    private static String escapeKeyPart(String part) {
        return part.replace("%", "%25").replace(":", "%3A");
    }

    private static Currency parseCurrency(String cell) throws InvalidRowException {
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

    private static void validateRequest(PayoutRequest request) throws InvalidRowException {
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
                .setHolderName(request.destination().holderName());
        try {
            PayoutValidator.validate(message.build());
        } catch (InvalidPayoutException error) {
            throw new InvalidRowException(requireNonNull(error.getMessage()).replace("destination.", ""));
        }
    }
}
