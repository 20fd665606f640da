package dev.payoutdb.client;

import dev.payoutdb.client.model.ExportSummary;
import dev.payoutdb.client.model.GapStatus;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.Problem;
import dev.payoutdb.client.model.Total;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the totals of an export as its bytes pass, and checks that it ends with its digest. */
final class ExportVerifier {
    private static final byte[] CSV_TOTAL_PREFIX = "#total,".getBytes(StandardCharsets.UTF_8);
    private static final byte[] JSON_SUMMARY_PREFIX = "{\"summary\":".getBytes(StandardCharsets.UTF_8);
    private static final Pattern CSV_TOTAL =
            Pattern.compile("status=(\\w+) state=(\\w+) count=(\\d+) amount=([\\d.]+) currency=(\\w+)");

    record JsonSummary(List<Total> totals) {}

    record JsonSummaryLine(JsonSummary summary) {}

    private final Export.Format format;
    private final MessageDigest digest;
    private final List<Total> totals = new ArrayList<>();
    private final ByteArrayOutputStream partialLine = new ByteArrayOutputStream();
    /** It is not in {@code digest} yet. */
    private byte[] lastLine = new byte[0];

    ExportVerifier(Export.Format format) {
        this.format = format;
        digest = Digests.createSha256();
    }

    /** Returns the count of lines that the first {@code length} bytes complete. */
    int addBytes(byte[] bytes, int length) {
        int lineCount = 0;
        int startIndex = 0;
        for (int index = 0; index < length; index++) {
            if (bytes[index] == '\n') {
                partialLine.write(bytes, startIndex, index + 1 - startIndex);
                digest.update(lastLine);
                lastLine = partialLine.toByteArray();
                partialLine.reset();
                parseTotals();
                startIndex = index + 1;
                lineCount++;
            }
        }
        partialLine.write(bytes, startIndex, length - startIndex);
        return lineCount;
    }

    private void parseTotals() {
        byte[] prefix = format == Export.Format.CSV ? CSV_TOTAL_PREFIX : JSON_SUMMARY_PREFIX;
        if (Arrays.mismatch(prefix, lastLine) != prefix.length) {
            return;
        }
        try {
            if (format == Export.Format.CSV) {
                totals.add(parseCsvTotal(new String(lastLine, StandardCharsets.UTF_8)));
            } else {
                JsonSummaryLine line = ApiJson.decode(lastLine, ApiJson.createType(JsonSummaryLine.class));
                totals.addAll(line.summary().totals());
            }
        } catch (IOException | IllegalArgumentException error) {
            throw createError("The totals of the export are malformed: " + error);
        }
    }

    private static Total parseCsvTotal(String line) {
        Matcher matcher = CSV_TOTAL.matcher(line);
        if (!matcher.find()) {
            throw new IllegalArgumentException("A #total row does not match " + CSV_TOTAL);
        }
        return new Total(
                matcher.group(1).equals("none")
                        ? null
                        : GapStatus.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)),
                PayoutState.valueOf(matcher.group(2).toUpperCase(Locale.ROOT)),
                matcher.group(5),
                Long.parseLong(matcher.group(3)),
                new BigDecimal(matcher.group(4)).unscaledValue(),
                matcher.group(4));
    }

    ExportSummary verifyEnd() {
        String sha256 = HexFormat.of().formatHex(digest.digest());
        if (partialLine.size() > 0 || !new String(lastLine, StandardCharsets.UTF_8).contains(sha256)) {
            throw createError("The export does not end with its SHA-256 digest, so it is incomplete or damaged");
        }
        return new ExportSummary(totals.stream().mapToLong(Total::count).sum(), List.copyOf(totals), sha256);
    }

    private static PayoutdbException createError(String detail) {
        return PayoutdbException.create(new Problem(0, "invalid_reply", detail, null, null, null));
    }
}
