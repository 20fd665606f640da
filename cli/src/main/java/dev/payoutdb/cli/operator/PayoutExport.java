package dev.payoutdb.cli.operator;

import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.payoutdb.cli.csv.CsvCells;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.cli.support.TotalsBuilder;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.Total;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** Writes payouts, then their totals, and then a last line with the SHA-256 digest of all bytes before that line. */
final class PayoutExport {
    /** Starts the first cell of the CSV rows after the payouts. A key that starts so gets an apostrophe. */
    static final String TRAILER_PREFIX = "#";

    /** The last two columns are empty. An operator fills them in for {@code uncertain resolve}. */
    private static final String[] COLUMNS = {
        "idempotency_key",
        "account_id",
        "amount",
        "currency",
        "status",
        "state",
        "receipt_id",
        "holder_name",
        "account_number",
        "reference",
        "ledger_ids",
        "sources",
        "shard",
        "version",
        "created_at",
        "resolve_as",
        "bank_confirmation"
    };

    enum Format {
        CSV,
        JSONL
    }

    record Summary(long count, List<Total> totals, String sha256) {}

    private record JsonTrailer(long count, List<Total> totals, List<String> notes) {}

    private final OutputStream output;
    private final Format format;
    private final Hasher hasher = Hashing.sha256().newHasher();
    private final TotalsBuilder totals = new TotalsBuilder();
    private long count;

    PayoutExport(OutputStream output, Format format) {
        this.output = output;
        this.format = format;
        if (format == Format.CSV) {
            writeHashed(CsvCells.BYTE_ORDER_MARK + CsvCells.formatRow(COLUMNS));
        }
    }

    /** Returns the lines of {@code payouts}, and adds them to the totals. It is thread-safe. */
    List<String> formatPayouts(List<Payout> payouts) {
        synchronized (totals) {
            payouts.forEach(totals::add);
        }
        return payouts.stream()
                .map(payout -> format == Format.CSV ? formatCsvRow(payout) : Text.formatJson(payout) + "\n")
                .toList();
    }

    void writeLines(List<String> lines) {
        count += lines.size();
        writeHashed(String.join("", lines));
    }

    /** Writes the trailer. {@code notes} say what was exported. */
    Summary finish(List<String> notes) throws IOException {
        List<Total> finalTotals = totals.build();
        if (format == Format.CSV) {
            notes.forEach(note -> writeHashed(formatTrailerRow("note", note)));
            for (Total total : finalTotals) {
                writeHashed(formatTrailerRow(
                        "total",
                        "status=%s state=%s count=%d amount=%s currency=%s"
                                .formatted(
                                        requireNonNullElse(total.status(), "none"),
                                        total.state(),
                                        total.count(),
                                        total.amount(),
                                        total.currency())));
            }
            writeHashed(formatTrailerRow("count", Long.toString(count)));
        } else {
            writeHashed(Text.formatJson(Map.of("summary", new JsonTrailer(count, finalTotals, notes))) + "\n");
        }
        String digest = hasher.hash().toString();
        output.write((format == Format.CSV
                        ? formatTrailerRow("sha256", digest)
                        : Text.formatJson(Map.of("sha256", digest)) + "\n")
                .getBytes(StandardCharsets.UTF_8));
        output.flush();
        return new Summary(count, finalTotals, digest);
    }

    /** Leaves the amount column empty, so that its sum in a spreadsheet is right. */
    private static String formatTrailerRow(String label, String text) {
        return TRAILER_PREFIX + label + ",\"" + text + '"' + ",".repeat(COLUMNS.length - 2) + "\r\n";
    }

    private static String formatCsvRow(Payout payout) {
        Payout.Gap gap = payout.gap();
        Destination destination = payout.destination();
        return CsvCells.formatRow(
                CsvCells.quoteText(payout.idempotencyKey()),
                CsvCells.quoteText(payout.accountId()),
                Text.toMajorUnits(BigInteger.valueOf(payout.amountMinor()), payout.currency())
                        .toPlainString(),
                payout.currency(),
                gap == null ? "" : gap.status().toString(),
                payout.state().toString(),
                CsvCells.quoteText(payout.receiptId()),
                destination == null ? "" : CsvCells.quoteText(destination.holderName()),
                destination == null ? "" : CsvCells.quoteText(destination.accountNumber()),
                CsvCells.quoteText(payout.reference()),
                gap == null ? "" : String.join(" ", gap.ledgerIds()),
                gap == null ? "" : CsvCells.quoteText(String.join(" ", gap.sources())),
                Integer.toString(payout.commit().shard()),
                Long.toString(payout.version()),
                payout.createdAt().toString(),
                "",
                "");
    }

    private void writeHashed(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        hasher.putBytes(bytes);
        try {
            output.write(bytes);
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot write the export", error);
        }
    }
}
