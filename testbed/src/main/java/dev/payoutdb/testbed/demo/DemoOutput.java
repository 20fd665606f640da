package dev.payoutdb.testbed.demo;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.FormatMethod;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Prints the demo's progress, with the seconds since its start. */
final class DemoOutput {
    private static final String INDENT = " ".repeat(10);

    private final PrintWriter writer;
    private final long startNanos = System.nanoTime();

    DemoOutput(PrintWriter writer) {
        this.writer = writer;
    }

    void printHeading(String heading) {
        writer.println();
        writer.println(heading);
        writer.flush();
    }

    @FormatMethod
    void printStep(String format, Object... arguments) {
        writer.printf(
                Locale.ROOT,
                "%6.1f s  %s%n",
                (System.nanoTime() - startNanos) / 1e9,
                String.format(Locale.ROOT, format, arguments));
        writer.flush();
    }

    void printIndented(String text) {
        text.lines().forEach(line -> writer.println(INDENT + line));
        writer.flush();
    }

    void printLedger(Ledger ledger) {
        printStep(
                "Gap ledger %s lists %,d payouts from log positions %,d to %,d:",
                ledger.id(), ledger.getEntryCount(), ledger.replayPosition() + 1, ledger.endPosition());
        Map<String, List<JsonNode>> totalsByLabel = ledger.totals()
                .valueStream()
                .collect(Collectors.groupingBy(
                        total -> total.path("status").asText() + ", "
                                + total.path("state").asText(),
                        TreeMap::new,
                        Collectors.toList()));
        totalsByLabel.forEach((label, totals) -> printIndented(String.format(
                Locale.ROOT,
                "  %-22s %,6d   %s",
                label,
                totals.stream().mapToLong(total -> total.path("count").asLong()).sum(),
                totals.stream().map(DemoOutput::formatAmount).sorted().collect(Collectors.joining(" + ")))));
    }

    private static String formatAmount(JsonNode total) {
        BigDecimal amount = new BigDecimal(total.path("amount").asText());
        return String.format(
                Locale.ROOT,
                "%s %,." + amount.scale() + "f",
                total.path("currency").asText(),
                amount);
    }
}
