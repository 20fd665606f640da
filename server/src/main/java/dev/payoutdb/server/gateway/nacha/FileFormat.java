package dev.payoutdb.server.gateway.nacha;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.payoutdb.server.gateway.nacha.NachaFields.formatName;
import static dev.payoutdb.server.gateway.nacha.NachaFields.formatNumber;
import static dev.payoutdb.server.gateway.nacha.NachaFields.formatText;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.NachaLimits;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.RailFile;
import dev.payoutdb.server.gateway.nacha.RailOptions.Name;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Formats the records of an unbalanced file of PPD credits, with the values that the bank has assigned. */
final class FileFormat {
    static final int BLOCKING_FACTOR = 10;

    private static final String CREDITS_ONLY = "220";
    private static final String FILE_ID_MODIFIERS = "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
    private static final long HASH_MODULUS = 10_000_000_000L;
    private static final int BANK_ID_LENGTH = 8;
    private static final int ID_LENGTH = 10;
    private static final DateTimeFormatter DATE = DateTimeFormatter.ofPattern("yyMMdd", Locale.ROOT);
    private static final DateTimeFormatter DATE_AND_TIME = DateTimeFormatter.ofPattern("yyMMddHHmm", Locale.ROOT);

    private record Originator(String name, String companyId) {}

    /** The sums of a batch or a file. */
    static final class Totals {
        int entryCount;
        long creditMinor;
        private long bankIdSum;

        void addPayout(PayoutRequest payout) {
            entryCount++;
            creditMinor += payout.getAmountMinor();
            bankIdSum = (bankIdSum + Long.parseLong(payout.getDestination().getRoutingNumber(), 0, BANK_ID_LENGTH, 10))
                    % HASH_MODULUS;
        }

        private String formatSums() {
            return formatNumber(bankIdSum, 10) + formatNumber(0, 12) + formatNumber(creditMinor, 12);
        }
    }

    private final String destination;
    private final String destinationName;
    private final String origin;
    private final String originName;
    private final String companyId;
    private final String lineEnding;
    private final Map<String, Originator> originatorsByEmployer = new HashMap<>();

    FileFormat(RailOptions options) {
        destination =
                options.getMatchingText(Name.DESTINATION, "the bank's routing number", NachaLimits::isRoutingNumber);
        destinationName = options.getText(Name.DESTINATION_NAME);
        origin = options.getMatchingText(
                Name.ORIGIN,
                "9 or 10 ASCII characters",
                text -> text.length() >= ID_LENGTH - 1 && NachaFields.isText(text, ID_LENGTH));
        originName = options.getText(Name.ORIGIN_NAME);
        companyId = options.getMatchingText(Name.COMPANY_ID, "1 to 10 ASCII characters", FileFormat::isCompanyId);
        lineEnding = options.getMatchingText(Name.LINE_ENDING, "lf or crlf", Set.of("lf", "crlf")::contains)
                        .equals("lf")
                ? "\n"
                : "\r\n";
        try (CsvReader<CsvRecord> rows = CsvReader.builder().ofCsvRecord(options.getText(Name.ORIGINATORS))) {
            rows.stream().forEach(this::addOriginator);
        } catch (IOException | CsvParseException e) {
            throw new IllegalArgumentException(
                    "options.originators is no CSV: "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }

    private static boolean isCompanyId(String text) {
        return !text.isBlank() && NachaFields.isText(text, ID_LENGTH);
    }

    private void addOriginator(CsvRecord row) {
        checkArgument(
                row.getFieldCount() == 3
                        && Employers.isValidName(row.getField(0))
                        && !row.getField(1).isBlank()
                        && isCompanyId(row.getField(2)),
                "Line %s of options.originators must be EMPLOYER,COMPANY_NAME,COMPANY_ID, with an ID of 1 to 10 ASCII characters",
                row.getStartingLineNumber());
        checkArgument(
                originatorsByEmployer.put(row.getField(0), new Originator(row.getField(1), row.getField(2))) == null,
                "Line %s of options.originators repeats an employer",
                row.getStartingLineNumber());
    }

    private Originator getOriginator(String employer) {
        return originatorsByEmployer.getOrDefault(
                employer, new Originator(employer.equals(Employers.DEFAULT) ? originName : employer, companyId));
    }

    String getLineEnding() {
        return lineEnding;
    }

    private String getBankId() {
        return destination.substring(0, BANK_ID_LENGTH);
    }

    String formatFileHeader(RailFile file, ZonedDateTime createdAt) {
        return "101 " + destination + Strings.padStart(origin, ID_LENGTH, ' ') + DATE_AND_TIME.format(createdAt)
                + FILE_ID_MODIFIERS.charAt(file.getIndexInDate() % FILE_ID_MODIFIERS.length()) + "094101"
                + formatName(destinationName, 23) + formatName(originName, 23) + formatNumber(file.getNumber(), 8);
    }

    String formatBatchHeader(int batchNumber, String employer, LocalDate effectiveDate) {
        Originator originator = getOriginator(employer);
        return "5" + CREDITS_ONLY + formatName(originator.name(), employer, 16) + formatText("", 20)
                + formatText(originator.companyId(), ID_LENGTH) + "PPD" + formatText("PAYROLL", 10) + formatText("", 6)
                + DATE.format(effectiveDate) + "   1" + getBankId() + formatNumber(batchNumber, 7);
    }

    /** {@code sequenceNumber} counts the entries of the file from 1. */
    String formatEntry(PayoutRequest payout, String reference, int sequenceNumber) {
        Destination account = payout.getDestination();
        return "6" + (account.getAccountType().equals("savings") ? "32" : "22") + account.getRoutingNumber()
                + formatText(account.getAccountNumber(), 17) + formatNumber(payout.getAmountMinor(), 10)
                + formatText(reference, 15)
                + formatName(account.getHolderName(), Employers.toLocalId(payout.getAccountId()), 22)
                + "  0" + getBankId() + formatNumber(sequenceNumber, 7);
    }

    String formatBatchControl(int batchNumber, String employer, Totals totals) {
        return "8" + CREDITS_ONLY + formatNumber(totals.entryCount, 6) + totals.formatSums()
                + formatText(getOriginator(employer).companyId(), ID_LENGTH) + formatText("", 25) + getBankId()
                + formatNumber(batchNumber, 7);
    }

    String formatFileControl(int batchCount, int blockCount, Totals totals) {
        return "9" + formatNumber(batchCount, 6) + formatNumber(blockCount, 6) + formatNumber(totals.entryCount, 8)
                + totals.formatSums() + formatText("", 39);
    }
}
