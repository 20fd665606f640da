package dev.payoutdb.testbed.provider;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Reads and writes NACHA files as the simulated bank does. It shares no code with the adapter, and accepts only well-formed PPD credits. */
final class AchFiles {
    private static final int RECORD_LENGTH = 94;
    private static final int BLOCKING_FACTOR = 10;
    private static final long HASH_MODULUS = 10_000_000_000L;
    private static final String FILLER = "9".repeat(RECORD_LENGTH);
    private static final String BANK_ID = AchBank.ROUTING_NUMBER.substring(0, 8);
    private static final Pattern FILE_HEADER =
            Pattern.compile("101 " + AchBank.ROUTING_NUMBER + "[ -~]{10}[0-9]{10}[A-Z0-9]094101[ -~]{54}");
    private static final Pattern BATCH_HEADER =
            Pattern.compile("5220[!-~][ -~]{45}PPDPAYROLL   [ -~]{6}[0-9]{6}   1" + BANK_ID + "[0-9]{7}");
    private static final Pattern ENTRY =
            Pattern.compile("6[23]2[0-9]{9}[!-~][ -~]{16}[0-9]{10}[0-9A-Z]{15}[!-~][ -~]{23}0" + BANK_ID + "[0-9]{7}");
    private static final int[] ROUTING_WEIGHTS = {3, 7, 1};

    /** {@code reference} is the identification number. */
    record Entry(
            String reference,
            String routingNumber,
            String accountNumber,
            boolean isSavings,
            long amountMinor,
            String traceNumber) {}

    /** A return, or a notification of change if {@code code} begins with C. {@code sequenceNumber} gives it its own trace number. */
    record Notice(Entry entry, String code, String correctedData, int sequenceNumber) {}

    private static final class Totals {
        long recordCount;
        long bankIdSum;
        long creditMinor;

        void addEntry(String routingNumber, long amountMinor, int addedRecordCount) {
            recordCount += addedRecordCount;
            bankIdSum += Long.parseLong(routingNumber.substring(0, 8));
            creditMinor += amountMinor;
        }

        String formatSums() {
            return "%010d%012d%012d".formatted(bankIdSum % HASH_MODULUS, 0, creditMinor);
        }
    }

    private AchFiles() {}

    /** Returns the entries of {@code file}, or throws an {@link IllegalArgumentException} that names the first wrong record. */
    static List<Entry> readEntries(Path file) throws IOException {
        List<String> records = Files.readAllLines(file, StandardCharsets.ISO_8859_1);
        checkRecord(records, 0, FILE_HEADER.asMatchPredicate(), "a file header");
        List<Entry> entries = new ArrayList<>();
        Totals totals = new Totals();
        int index = 1;
        int batchCount = 0;
        while (index < records.size() && records.get(index).startsWith("5")) {
            index = readBatch(records, index, ++batchCount, entries, totals);
        }
        int blockCount = index / BLOCKING_FACTOR + 1;
        String control =
                "9%06d%06d%08d%s%39s".formatted(batchCount, blockCount, totals.recordCount, totals.formatSums(), "");
        checkRecord(records, index, control::equals, control);
        while (++index < Math.max(records.size(), blockCount * BLOCKING_FACTOR)) {
            checkRecord(records, index, FILLER::equals, "a filler record");
        }
        checkArgument(
                batchCount > 0 && index == blockCount * BLOCKING_FACTOR,
                "The file has no batch, or too many filler records");
        return entries;
    }

    /** Returns the index of the record after the batch that begins at {@code headerIndex}. */
    private static int readBatch(
            List<String> records, int headerIndex, int batchNumber, List<Entry> entries, Totals fileTotals) {
        String numberText = "%07d".formatted(batchNumber);
        checkRecord(
                records,
                headerIndex,
                BATCH_HEADER.asMatchPredicate().and(text -> text.endsWith(numberText)),
                "the header of batch " + batchNumber);
        Totals totals = new Totals();
        int index = headerIndex + 1;
        do {
            checkRecord(records, index, ENTRY.asMatchPredicate(), "an entry");
            String text = records.get(index++);
            Entry entry = new Entry(
                    text.substring(39, 54),
                    text.substring(3, 12),
                    text.substring(12, 29).strip(),
                    text.charAt(1) == '3',
                    Long.parseLong(text.substring(29, 39)),
                    text.substring(79));
            checkArgument(
                    hasCheckDigit(entry.routingNumber())
                            && entry.amountMinor() > 0
                            && (totals.recordCount == 0
                                    || entries.getLast().traceNumber().compareTo(entry.traceNumber()) < 0),
                    "line %s has a wrong check digit, no amount, or a trace number that does not ascend",
                    index);
            entries.add(entry);
            totals.addEntry(entry.routingNumber(), entry.amountMinor(), 1);
            fileTotals.addEntry(entry.routingNumber(), entry.amountMinor(), 1);
        } while (index < records.size() && records.get(index).startsWith("6"));
        String control = "8220%06d%s%s%25s%s%s"
                .formatted(
                        totals.recordCount,
                        totals.formatSums(),
                        records.get(headerIndex).substring(40, 50),
                        "",
                        BANK_ID,
                        numberText);
        checkRecord(records, index, control::equals, control);
        return index + 1;
    }

    private static void checkRecord(List<String> records, int index, Predicate<String> isValid, String expectation) {
        checkArgument(
                index < records.size() && isValid.test(records.get(index)),
                "line %s must be %s",
                index + 1,
                expectation);
    }

    private static boolean hasCheckDigit(String routingNumber) {
        int sum = 0;
        for (int index = 0; index < routingNumber.length(); index++) {
            sum += (routingNumber.charAt(index) - '0') * ROUTING_WEIGHTS[index % ROUTING_WEIGHTS.length];
        }
        return sum % 10 == 0;
    }

    /** Returns a file with one batch for each of {@code notices}, because each comes from its own bank. */
    static String formatNotices(List<Notice> notices, LocalDate date) {
        String dateText = date.format(DateTimeFormatter.ofPattern("yyMMdd", Locale.ROOT));
        List<String> records = Lists.newArrayList("101%10s %s%s0000A094101%-23s%-23s%8s"
                .formatted(AchBank.COMPANY_ID, AchBank.ROUTING_NUMBER, dateText, "PAYROLL", "SIMULATED BANK", ""));
        Totals fileTotals = new Totals();
        int batchNumber = 0;
        for (Notice notice : notices) {
            Entry entry = notice.entry();
            boolean isChange = notice.code().startsWith("C");
            long amountMinor = isChange ? 0 : entry.amountMinor();
            String senderId = entry.routingNumber().substring(0, 8);
            String traceNumber = "%s%07d".formatted(senderId, notice.sequenceNumber() % 10_000_000);
            Totals totals = new Totals();
            totals.addEntry(AchBank.ROUTING_NUMBER, amountMinor, 2);
            fileTotals.addEntry(AchBank.ROUTING_NUMBER, amountMinor, 2);
            records.add("5220%-36s%-10s%s%-16s%s   1%s%07d"
                    .formatted(
                            "PAYROLL",
                            AchBank.COMPANY_ID,
                            isChange ? "COR" : "PPD",
                            "PAYROLL",
                            dateText,
                            senderId,
                            ++batchNumber));
            records.add("6%s%s%-17s%010d%s%-24s1%s"
                    .formatted(
                            entry.isSavings() ? "31" : "21",
                            AchBank.ROUTING_NUMBER,
                            entry.accountNumber(),
                            amountMinor,
                            entry.reference(),
                            "WORKER",
                            traceNumber));
            records.add("7%s%s%s%6s%s%-44s%s"
                    .formatted(
                            isChange ? "98" : "99",
                            notice.code(),
                            entry.traceNumber(),
                            "",
                            senderId,
                            notice.correctedData(),
                            traceNumber));
            records.add("8220%06d%s%-35s%s%07d"
                    .formatted(totals.recordCount, totals.formatSums(), AchBank.COMPANY_ID, senderId, batchNumber));
        }
        int blockCount = records.size() / BLOCKING_FACTOR + 1;
        records.add("9%06d%06d%08d%s%39s"
                .formatted(batchNumber, blockCount, fileTotals.recordCount, fileTotals.formatSums(), ""));
        records.addAll(Collections.nCopies(blockCount * BLOCKING_FACTOR - records.size(), FILLER));
        return String.join("\n", records) + "\n";
    }
}
