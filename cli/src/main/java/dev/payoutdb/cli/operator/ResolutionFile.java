package dev.payoutdb.cli.operator;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.csv.CsvOptions;
import dev.payoutdb.cli.csv.InvalidRowException;
import dev.payoutdb.cli.csv.OptionalColumns;
import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.cli.support.SpillPartitions;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.Resolution;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.PayoutValidator;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reads the bank's answers from an edited export, or from the bank's own file. */
final class ResolutionFile {
    /** The {@code expectedVersion} of a row from a file without versions. */
    static final long CURRENT_VERSION = -1;

    static final SpillFile.Codec<Resolution> CODEC = new SpillFile.Codec<>() {
        @Override
        public void write(DataOutput output, Resolution resolution) throws IOException {
            output.writeUTF(resolution.idempotencyKey());
            output.writeUTF(resolution.state().name());
            output.writeLong(resolution.expectedVersion());
            output.writeUTF(resolution.bankConfirmation());
        }

        @Override
        public Resolution read(DataInput input) throws IOException {
            return new Resolution(
                    input.readUTF(), PayoutState.valueOf(input.readUTF()), input.readLong(), input.readUTF());
        }
    };

    private static final int MAX_CONFIRMATION_LENGTH = 1_000;
    private static final int MIN_ROW_BYTES = 20;
    private static final List<String> USED_COLUMNS =
            List.of("idempotency_key", "version", "resolve_as", "bank_confirmation");

    /** The columns of any file that describe the payout. */
    private static final Set<String> DESCRIPTIVE_COLUMNS =
            Set.of("account_id", "holder_name", "reference", "created_at", "pay_run_id");

    /** The further columns of an export that describe the payout. */
    private static final Set<String> EXPORT_COLUMNS = Set.of(
            "ledger_ids",
            "sources",
            "shard",
            "replaces",
            "replaced_by",
            "conflict",
            "owed",
            "write_off",
            "cancellation",
            "cancellation_group",
            "hold_reason",
            "stored_idempotency_key",
            "stored_account_id",
            "stored_replaces");

    /** The values that an export of open payouts has in these columns. From a bank, {@code pending} is an answer. */
    private static final Map<String, Set<String>> EXPORTED_VALUES_BY_COLUMN = Map.of(
            "state",
            Set.of("pending", "uncertain", "submitted", "declined"),
            "status",
            Set.of("recovered", "reconstructed", "unresolved"));

    private static final Map<String, PayoutState> STATES_BY_ANSWER = Map.of(
            "paid",
            PayoutState.PAID,
            "declined",
            PayoutState.DECLINED,
            "cancelled",
            PayoutState.CANCELLED,
            "canceled",
            PayoutState.CANCELLED);

    /** An integer, also with a spreadsheet's thousands separators or zero decimals. */
    private static final Pattern VERSION =
            Pattern.compile("(\\d{1,18}|\\d{1,3}([,. \u00a0\u202f]\\d{3}){1,5})([.,]00?)?");

    @Parameters(paramLabel = "FILE")
    Path path;

    @Option(
            names = "--as",
            paramLabel = "paid|declined|cancelled",
            description = "The state for rows whose resolve_as is empty.")
    String defaultAnswer = "";

    @Option(
            names = "--answer",
            paramLabel = "TEXT=STATE",
            description = "Read this text in resolve_as as that state, as in 'NOT FOUND=cancelled'. Repeatable.")
    Map<String, String> statesByBankText = new LinkedHashMap<>();

    @Option(
            names = "--bank-confirmation",
            paramLabel = "TEXT",
            description = "The bank's statement for rows whose bank_confirmation is empty.")
    String defaultConfirmation = "";

    @Option(
            names = "--allow-partial-export",
            description = "Accept an export that lacks its closing rows, as after copying some of its rows.")
    boolean allowsPartialExport;

    @Mixin
    CsvOptions csv;

    /** Passes on one answer for each key that has one, and returns the number of rows without one. */
    long readResolutions(Consumer<BankAnswer> consumer) throws IOException {
        long skippedCount = 0;
        try (CsvInput input = new CsvInput(path, csv, List.of("idempotency_key"));
                SpillPartitions<BankAnswer> partitions =
                        new SpillPartitions<>(Files.size(path) / MIN_ROW_BYTES, BankAnswer.CODEC)) {
            List<String> comparedColumns = OptionalColumns.removeIgnored(PayoutCells.COLUMNS, csv);
            List<String> unusedColumns =
                    input.listUnusedColumns(Stream.concat(USED_COLUMNS.stream(), comparedColumns.stream())
                            .toList());
            List<String> unknownColumns = unusedColumns.stream()
                    .filter(column -> !DESCRIPTIVE_COLUMNS.contains(column))
                    .toList();
            if (defaultAnswer.isEmpty() && !input.getColumns().contains("resolve_as")) {
                throw input.createError(
                        "the header lacks the column resolve_as, and has %s. Name the column with --column resolve_as=HEADER, or give every row's answer with --as."
                                .formatted(String.join(", ", input.getColumns())));
            }
            boolean hasTrailer = false;
            for (CsvInput.Row row = input.readRow(); row != null; row = input.readRow()) {
                if (KeyColumn.isExportTrailer(row)) {
                    hasTrailer = true;
                    continue;
                }
                try {
                    BankAnswer answer = parseRow(row, unknownColumns, comparedColumns);
                    if (answer == null) {
                        skippedCount++;
                    } else {
                        partitions.append(answer.resolution().idempotencyKey(), answer);
                    }
                } catch (InvalidRowException error) {
                    throw input.createError(
                            "row %d: %s. Nothing was changed.".formatted(row.number(), error.getMessage()));
                }
            }
            if (KeyColumn.hasExportColumns(input.getColumns()) && !hasTrailer && !allowsPartialExport) {
                throw KeyFile.createPartialExportError(input);
            }
            for (SpillFile<BankAnswer> partition : partitions.getPartitions()) {
                mergeRepeatedKeys(partition, input).forEach(consumer);
            }
        }
        return skippedCount;
    }

    private static Iterable<BankAnswer> mergeRepeatedKeys(SpillFile<BankAnswer> partition, CsvInput input)
            throws IOException {
        Map<String, BankAnswer> answersByKey = new LinkedHashMap<>();
        for (BankAnswer answer : partition.readNext(Integer.MAX_VALUE)) {
            Resolution resolution = answer.resolution();
            BankAnswer earlier = answersByKey.putIfAbsent(resolution.idempotencyKey(), answer);
            if (earlier == null) {
                continue;
            }
            if (earlier.resolution().state() != resolution.state()) {
                throw input.createError("the key %s has two answers, %s and %s. Nothing was changed."
                        .formatted(
                                resolution.idempotencyKey(),
                                earlier.resolution().state(),
                                resolution.state()));
            }
            if (resolution.state() == PayoutState.PAID && earlier.rowHash() != answer.rowHash()) {
                throw input.createError(
                        "the key %s is paid in two different rows, so the bank may have paid it twice. Ask the bank, and keep one row. Nothing was changed."
                                .formatted(resolution.idempotencyKey()));
            }
        }
        return answersByKey.values();
    }

    private @Nullable BankAnswer parseRow(CsvInput.Row row, List<String> unknownColumns, List<String> comparedColumns)
            throws InvalidRowException {
        row.checkCellCount();
        String answer = row.getCell("resolve_as");
        String exportedState = "";
        if (answer.isEmpty()) {
            if (defaultAnswer.isEmpty()) {
                return null;
            }
            answer = defaultAnswer;
            checkForMisplacedAnswer(row, unknownColumns, parseAnswer(answer));
            exportedState = unknownColumns.contains("state") ? row.getCell("state") : "";
        }
        PayoutState state = parseAnswer(answer);
        String confirmation =
                row.getCell("bank_confirmation").isEmpty() ? defaultConfirmation : row.getCell("bank_confirmation");
        if (confirmation.isBlank() || confirmation.length() > MAX_CONFIRMATION_LENGTH) {
            throw new InvalidRowException("bank_confirmation or --bank-confirmation must have 1 to %d characters"
                    .formatted(MAX_CONFIRMATION_LENGTH));
        }
        String key = KeyColumn.readKey(row);
        try {
            PayoutValidator.validateKey("idempotency_key", key);
        } catch (InvalidPayoutException error) {
            throw new InvalidRowException(requireNonNull(error.getMessage()));
        }
        return new BankAnswer(
                new Resolution(key, state, parseVersion(row), confirmation),
                PayoutCells.readCells(row, comparedColumns),
                exportedState,
                row.cells().hashCode());
    }

    /** {@code --as} must not override an answer that is in a column which this command does not read. */
    private static void checkForMisplacedAnswer(CsvInput.Row row, List<String> unknownColumns, PayoutState state)
            throws InvalidRowException {
        for (int index = 0; index < row.cells().size(); index++) {
            String column = row.columns().get(index);
            String cell = row.cells().get(index).strip();
            boolean isExported = KeyColumn.isOfExport(row)
                    && (EXPORT_COLUMNS.contains(column)
                            || EXPORTED_VALUES_BY_COLUMN
                                    .getOrDefault(column, Set.of())
                                    .contains(cell));
            boolean isReceiptOfAnswer = column.equals("receipt_id") && state != PayoutState.CANCELLED;
            if ((column.isEmpty() || unknownColumns.contains(column))
                    && !cell.isEmpty()
                    && !isExported
                    && !isReceiptOfAnswer) {
                throw new InvalidRowException(
                        column.isEmpty()
                                ? "column %d has no header, and may hold an answer that --as would override"
                                        .formatted(index + 1)
                                : "the column %1$s has \"%2$.40s\", which may be an answer that --as would override. Pass --column resolve_as=%1$s, or --ignore-column %1$s"
                                        .formatted(column, cell));
            }
        }
    }

    private PayoutState parseAnswer(String answer) throws InvalidRowException {
        String stateName = statesByBankText.entrySet().stream()
                .filter(entry -> entry.getKey().equalsIgnoreCase(answer))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(answer);
        PayoutState state = STATES_BY_ANSWER.get(stateName.toLowerCase(Locale.ROOT));
        if (state == null) {
            throw new InvalidRowException(
                    "resolve_as or --as must be paid, declined or cancelled, and is \"%.40s\". --answer TEXT=STATE translates a bank's wording"
                            .formatted(stateName));
        }
        return state;
    }

    static long parseVersion(CsvInput.Row row) throws InvalidRowException {
        if (!row.columns().contains("version")) {
            return CURRENT_VERSION;
        }
        Matcher version = VERSION.matcher(row.getCell("version"));
        if (!version.matches()) {
            throw new InvalidRowException("version must be the integer that the export gave");
        }
        return Long.parseLong(version.group(1).replaceAll("\\D", ""));
    }
}
