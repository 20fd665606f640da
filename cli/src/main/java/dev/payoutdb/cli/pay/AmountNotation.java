package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.csv.CsvInput;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks that a file's amounts, which {@link AmountParser} reads one by one, have one notation. */
final class AmountNotation {
    /** What an amount's text proves about its file. */
    enum Evidence {
        /** It has no separator that the notations read differently. */
        NONE,
        DECIMAL_POINT,
        DECIMAL_COMMA,
        /** It has two readings, and the one with a decimal point is usual for its currency. */
        ASSUMED_POINT,
        /** As {@link #ASSUMED_POINT}, and its fraction ends in a zero, which a format that writes whole numbers would omit. */
        ASSUMED_POINT_WITH_PADDING
    }

    private record Example(long rowNumber, String cell) {}

    private final Map<String, Map<Evidence, Example>> examplesByCurrency = new TreeMap<>();

    void addAmount(CsvInput.Row row, String currency, Evidence evidence) {
        examplesByCurrency
                .computeIfAbsent(currency, _ -> new EnumMap<>(Evidence.class))
                .computeIfAbsent(evidence, _ -> new Example(row.number(), row.getCell("amount")));
    }

    /** Throws if two amounts contradict each other. Currencies may differ in notation, as long as no reading is assumed. */
    void verifyFile(CsvInput input) {
        for (Map<Evidence, Example> examples : examplesByCurrency.values()) {
            Example padded = examples.get(Evidence.ASSUMED_POINT_WITH_PADDING);
            rejectPair(input, examples.get(Evidence.DECIMAL_POINT), examples.get(Evidence.DECIMAL_COMMA));
            for (Map<Evidence, Example> otherExamples : examplesByCurrency.values()) {
                rejectPair(
                        input,
                        examples.getOrDefault(Evidence.ASSUMED_POINT, padded),
                        otherExamples.get(Evidence.DECIMAL_COMMA));
            }
            if (!examples.containsKey(Evidence.DECIMAL_POINT)) {
                rejectPair(input, padded, examples.get(Evidence.NONE));
            }
        }
    }

    private static void rejectPair(CsvInput input, @Nullable Example first, @Nullable Example second) {
        if (first != null && second != null) {
            throw input.createError(
                    "the amounts \"%s\" in row %d and \"%s\" in row %d leave it ambiguous whether the decimal separator is a point or a comma. Write all amounts in one notation, and name it with --decimal-separator. Nothing was sent."
                            .formatted(first.cell(), first.rowNumber(), second.cell(), second.rowNumber()));
        }
    }
}
