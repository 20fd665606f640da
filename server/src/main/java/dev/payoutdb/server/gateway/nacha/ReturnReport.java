package dev.payoutdb.server.gateway.nacha;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.payoutdb.core.payout.FailureCodes;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.RailReport;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.nacha.NachaReader.Entry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** A NACHA file with returns and notifications of change. An entry is found by its bank reference, because trace numbers recur. */
final class ReturnReport implements ParsedReport {
    private static final Set<String> RETURNED_CREDIT_CODES = Set.of("21", "31");
    private static final Pattern TYPE_AND_CODE = Pattern.compile("(99R|98C)[0-9]{2}");
    private static final Pattern REFUSED_CHANGE_CODES = Pattern.compile("C6[1-9]");
    private static final String REMITTANCE_TYPE = "05";
    private static final int MAX_NAMED_LINES = 10;
    private static final int MAX_EXPLAINED_LINES = 3;

    /** A return or a notification of change. It keeps only the fields that its receipt needs. */
    private record Notice(
            String code, String traceNumber, String accountNumber, long amountMinor, String correctedData) {}

    private final RailLog log;
    private final long endOrdinal;
    private final NavigableMap<Long, List<Notice>> noticesByOrdinal = new TreeMap<>();
    private final List<Integer> unmatchedLines = new ArrayList<>();
    private final List<String> explanations = new ArrayList<>();
    private final Optional<String> controlMismatch;

    ReturnReport(ReportContent content, RailLog log) throws IOException, ReportException {
        this.log = log;
        endOrdinal = log.getIndex().getState().getQueuedOrdinal();
        controlMismatch = NachaReader.readEntries(
                new ByteArrayInputStream(content.removeByteOrderMark()),
                entry -> addNotices(entry).ifPresent(cause -> {
                    unmatchedLines.add(entry.lineNumber());
                    if (explanations.size() < MAX_EXPLAINED_LINES) {
                        explanations.add("Line %d, with reference='%s' and amount_minor=%d, %s"
                                .formatted(entry.lineNumber(), entry.getReference(), entry.getAmountMinor(), cause));
                    }
                }));
    }

    /** Adds each addenda of {@code entry} that it can use, and returns why it cannot use the entry or another of them. */
    private Optional<String> addNotices(Entry entry) {
        if (entry.getTraceNumber().startsWith("REJ")) {
            return Optional.of(
                    "has the bank's reject code %s. If that is final, reject the entry with an acknowledgement"
                            .formatted(NachaReader.getField(entry.detail(), 80, 87)));
        }
        List<String> addendaRecords = entry.addendaRecords().stream()
                .filter(addenda -> !NachaReader.getField(addenda, 2, 3).equals(REMITTANCE_TYPE))
                .toList();
        long ordinal = log.getReferences().parseOrdinal(entry.getReference()).orElse(endOrdinal);
        if (addendaRecords.isEmpty()) {
            return Optional.of("has no addenda of type 98 or 99");
        }
        if (ordinal >= endOrdinal) {
            return Optional.of(
                    "has no bank reference of a sent payment as its identification number. It may still concern one, with trace_number=%s and code=%s"
                            .formatted(
                                    NachaReader.getField(addendaRecords.getFirst(), 7, 21),
                                    NachaReader.getField(addendaRecords.getFirst(), 4, 6)));
        }
        // A reversal has its payment's reference, and the return of a reversal leaves the money with the worker.
        if (!RETURNED_CREDIT_CODES.contains(entry.getTransactionCode())) {
            return Optional.of("has the transaction code %s, which is no return of a credit"
                    .formatted(entry.getTransactionCode()));
        }
        Optional<String> cause = Optional.empty();
        for (String addenda : addendaRecords) {
            String typeAndCode = NachaReader.getField(addenda, 2, 6);
            if (TYPE_AND_CODE.matcher(typeAndCode).matches()) {
                String code = typeAndCode.substring(2);
                noticesByOrdinal
                        .computeIfAbsent(ordinal, _ -> new ArrayList<>(1))
                        .add(new Notice(
                                code,
                                entry.getTraceNumber(),
                                entry.getAccountNumber(),
                                entry.getAmountMinor(),
                                code.startsWith("C") ? NachaReader.getField(addenda, 36, 64) : ""));
            } else {
                cause = Optional.of("has an addenda with the unknown type and code '%s'".formatted(typeAndCode));
            }
        }
        return cause;
    }

    @Override
    public RailReport.Builder createReceipts(ReceiptSink sink) throws IOException {
        log.visitEntries(noticesByOrdinal.keySet().stream().mapToLong(Long::longValue), (ordinal, acceptance) -> {
            PayoutRequest payout = RailLog.parsePayout(acceptance);
            sink.addReceipts(requireNonNull(noticesByOrdinal.get(ordinal)).stream()
                    .map(notice -> createReceipt(notice, acceptance.getReceiptId(), payout))
                    .toList());
            return true;
        });
        List<String> warnings = new ArrayList<>();
        controlMismatch.ifPresent(warnings::add);
        if (!unmatchedLines.isEmpty()) {
            warnings.add("%d entries are not imported whole. The first are on the lines %s"
                    .formatted(
                            unmatchedLines.size(),
                            unmatchedLines.stream().limit(MAX_NAMED_LINES).toList()));
            warnings.addAll(explanations);
        }
        return RailReport.newBuilder().setWarning(String.join(". ", warnings));
    }

    private static Receipt createReceipt(Notice notice, String reference, PayoutRequest payout) {
        String key = payout.getIdempotencyKey();
        String code = notice.code();
        // A bank that delivers the entry again gives it the same ID.
        String receiptId = String.join("-", reference, code, notice.traceNumber());
        if (code.startsWith("C")) {
            // A refusal repeats the data that it refuses.
            return BankProvider.createChangeNotice(
                    key, receiptId, code, REFUSED_CHANGE_CODES.matcher(code).matches() ? "" : notice.correctedData());
        }
        FailureCodes.Meaning meaning = FailureCodes.classifyCode(code);
        if (meaning == FailureCodes.Meaning.DISHONOR) {
            return BankProvider.createDishonor(key, receiptId, code);
        }
        // The worker may have the money in these cases, so an operator decides.
        if (meaning != FailureCodes.Meaning.FINAL
                || !Ascii.equalsIgnoreCase(
                        notice.accountNumber(), payout.getDestination().getAccountNumber())) {
            return BankProvider.createReturnWithoutEcho(key, receiptId, reference, code, false);
        }
        return BankProvider.createReturn(
                payout.toBuilder().setAmountMinor(notice.amountMinor()).build(), receiptId, reference, code);
    }
}
