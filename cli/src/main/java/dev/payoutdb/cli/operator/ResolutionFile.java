package dev.payoutdb.cli.operator;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.csv.CsvOptions;
import dev.payoutdb.cli.csv.InvalidRowException;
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

    /** The export's columns that describe the payout. */
    private static final Set<String> DESCRIPTIVE_COLUMNS = Set.of(
            "account_id",
            "amount",
            "currency",
            "receipt_id",
            "holder_name",
            "account_number",
            "reference",
            "ledger_ids",
            "sources",
            "shard",
            "created_at");

    /** The values that an export of open payouts has in its columns {@code state} and {@code status}. */
    private static final Set<String> OPEN_STATES =
            Set.of("pending", "uncertain", "recovered", "reconstructed", "unresolved");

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

    @Mixin
    CsvOptions csv;

    /** Passes on one resolution for each key that has an answer, and returns the number of rows without one. */
    long readResolutions(Consumer<Resolution> consumer) throws IOException {
        long skippedCount = 0;
        try (CsvInput input = new CsvInput(path, csv, List.of("idempotency_key"));
                SpillPartitions<Resolution> partitions =
                        new SpillPartitions<>(Files.size(path) / MIN_ROW_BYTES, CODEC)) {
            List<String> unusedColumns = input.listUnusedColumns(USED_COLUMNS);
            List<String> unknownColumns = unusedColumns.stream()
                    .filter(column -> !DESCRIPTIVE_COLUMNS.contains(column))
                    .toList();
            if (defaultAnswer.isEmpty() && !input.getColumns().contains("resolve_as")) {
                throw input.createError(
                        "the header lacks the column resolve_as, and has %s. Name the column with --column resolve_as=HEADER, or give every row's answer with --as."
                                .formatted(String.join(", ", input.getColumns())));
            }
            for (CsvInput.Row row = input.readRow(); row != null; row = input.readRow()) {
                if (KeyColumn.isExportTrailer(row)) {
                    continue;
                }
                try {
                    Resolution resolution = parseRow(row, unknownColumns);
                    if (resolution == null) {
                        skippedCount++;
                    } else {
                        partitions.append(resolution.idempotencyKey(), resolution);
                    }
                } catch (InvalidRowException error) {
                    throw input.createError(
                            "row %d: %s. Nothing was changed.".formatted(row.number(), error.getMessage()));
                }
            }
            for (SpillFile<Resolution> partition : partitions.getPartitions()) {
                mergeRepeatedKeys(partition, input).forEach(consumer);
            }
        }
        return skippedCount;
    }

    private static Iterable<Resolution> mergeRepeatedKeys(SpillFile<Resolution> partition, CsvInput input)
            throws IOException {
        Map<String, Resolution> resolutionsByKey = new LinkedHashMap<>();
        for (Resolution resolution : partition.readNext(Integer.MAX_VALUE)) {
            Resolution earlier = resolutionsByKey.putIfAbsent(resolution.idempotencyKey(), resolution);
            if (earlier != null && earlier.state() != resolution.state()) {
                throw input.createError("the key %s has two answers, %s and %s. Nothing was changed."
                        .formatted(resolution.idempotencyKey(), earlier.state(), resolution.state()));
            }
        }
        return resolutionsByKey.values();
    }

    private @Nullable Resolution parseRow(CsvInput.Row row, List<String> unknownColumns) throws InvalidRowException {
        row.checkCellCount();
        String answer = row.getCell("resolve_as");
        if (answer.isEmpty()) {
            if (defaultAnswer.isEmpty()) {
                return null;
            }
            checkForMisplacedAnswer(row, unknownColumns);
            answer = defaultAnswer;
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
        return new Resolution(key, state, parseVersion(row), confirmation);
    }

    /** {@code --as} must not override an answer that is in a column which this command does not read. */
    private static void checkForMisplacedAnswer(CsvInput.Row row, List<String> unknownColumns)
            throws InvalidRowException {
        for (int index = 0; index < row.cells().size(); index++) {
            String column = row.columns().get(index);
            String cell = row.cells().get(index).strip();
            if ((column.isEmpty() || unknownColumns.contains(column))
                    && !cell.isEmpty()
                    && !OPEN_STATES.contains(cell)) {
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

    private static long parseVersion(CsvInput.Row row) throws InvalidRowException {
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
