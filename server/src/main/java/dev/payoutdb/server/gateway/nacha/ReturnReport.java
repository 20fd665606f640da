package dev.payoutdb.server.gateway.nacha;

import com.google.common.base.Ascii;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.RailReport;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.nacha.NachaReader.Entry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** A NACHA file with returns and notifications of change. An entry is found by its bank reference, because trace numbers recur. */
final class ReturnReport implements ParsedReport {
    private static final Set<String> RETURNED_CREDIT_CODES = Set.of("21", "31");
    private static final Pattern TYPE_AND_CODE = Pattern.compile("(99R|98C)[0-9]{2}");
    private static final String CHANGE_TYPE = "98";
    private static final String DUPLICATE_CODE = "R24";
    private static final Pattern DISHONOR_CODES = Pattern.compile("R6[0-9]|R70");
    private static final Pattern CONTEST_CODES = Pattern.compile("R7[1-7]");
    private static final int MAX_NAMED_LINES = 10;

    private final RailLog log;
    private final NavigableMap<Long, List<Entry>> entriesByOrdinal = new TreeMap<>();
    private final List<Integer> unmatchedLines = new ArrayList<>();

    ReturnReport(byte[] content, RailLog log) throws IOException, ReportException {
        this.log = log;
        long endOrdinal = log.getIndex().getState().getQueuedOrdinal();
        NachaReader.readEntries(new ByteArrayInputStream(content), entry -> {
            long ordinal =
                    log.getReferences().parseOrdinal(entry.getReference()).orElse(endOrdinal);
            // A reversal has its payment's reference, and the return of a reversal leaves the money with the worker.
            if (ordinal < endOrdinal
                    && RETURNED_CREDIT_CODES.contains(entry.getTransactionCode())
                    && TYPE_AND_CODE.matcher(entry.getAddendaField(2, 6)).matches()) {
                entriesByOrdinal
                        .computeIfAbsent(ordinal, _ -> new ArrayList<>(1))
                        .add(entry);
            } else {
                unmatchedLines.add(entry.lineNumber());
            }
        });
    }

    @Override
    public RailReport.Builder createReceipts(ReceiptSink sink) throws IOException {
        for (Map.Entry<Long, List<Entry>> group : entriesByOrdinal.entrySet()) {
            log.visitEntries(group.getKey(), group.getKey() + 1, (_, acceptance) -> {
                for (Entry entry : group.getValue()) {
                    sink.addReceipt(createReceipt(entry, RailLog.parsePayout(acceptance)));
                }
                return true;
            });
        }
        return RailReport.newBuilder()
                .setWarning(
                        unmatchedLines.isEmpty()
                                ? ""
                                : "%d entries are no return or notification of change of a payment that was sent. The first are on the lines %s"
                                        .formatted(
                                                unmatchedLines.size(),
                                                unmatchedLines.stream()
                                                        .limit(MAX_NAMED_LINES)
                                                        .toList()));
    }

    private static Receipt createReceipt(Entry entry, PayoutRequest payout) {
        String key = payout.getIdempotencyKey();
        String code = entry.getAddendaField(4, 6);
        // A bank that delivers the entry again gives it the same ID.
        String receiptId = String.join("-", entry.getReference(), code, entry.getTraceNumber());
        if (entry.getAddendaField(2, 3).equals(CHANGE_TYPE)) {
            return BankProvider.createChangeNotice(key, receiptId, code, entry.getAddendaField(36, 64));
        }
        if (DISHONOR_CODES.matcher(code).matches()) {
            return BankProvider.createDishonor(key, receiptId, code);
        }
        // The worker may have the money in these cases, so an operator decides.
        if (code.equals(DUPLICATE_CODE)
                || CONTEST_CODES.matcher(code).matches()
                || !Ascii.equalsIgnoreCase(
                        entry.getAccountNumber(), payout.getDestination().getAccountNumber())) {
            return BankProvider.createReturnWithoutEcho(key, receiptId, entry.getReference(), code, false);
        }
        return BankProvider.createReturn(
                payout.toBuilder().setAmountMinor(entry.getAmountMinor()).build(),
                receiptId,
                entry.getReference(),
                code);
    }
}
