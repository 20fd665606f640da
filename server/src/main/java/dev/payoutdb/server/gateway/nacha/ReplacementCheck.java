package dev.payoutdb.server.gateway.nacha;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReportDelivery;
import dev.payoutdb.server.gateway.nacha.RailLog.LoggedReceipt;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Finds the replacements of one file whose wage the bank may have paid after all. The shard has judged what the bank had reported
 * when each was queued, with the operators' reviews. So only later reports count here.
 */
final class ReplacementCheck {
    static final String WITHDRAWAL_CODE = "original_disputed";

    private final Rail rail;
    private final Map<Long, String> replacedKeysByOrdinal = new LinkedHashMap<>();

    /** These have the earlier payouts of all chains, as far as the archive knows them. */
    private final ListMultimap<String, LoggedReceipt> receiptsByKey = ArrayListMultimap.create();

    private final Map<String, String> replacedKeysByKey = new HashMap<>();

    /** The entries that an open report names, by their reference or their file. */
    private final RangeSet<Long> reportedOrdinals = TreeRangeSet.create();

    ReplacementCheck(Rail rail) {
        this.rail = rail;
    }

    /** Takes the file's entries in ascending order. */
    void addEntry(long ordinal, PayoutRequest payout) {
        if (!payout.getReplaces().isEmpty()) {
            replacedKeysByOrdinal.put(ordinal, payout.getReplaces());
        }
    }

    boolean hasEntries() {
        return !replacedKeysByOrdinal.isEmpty();
    }

    /** Returns a decline for each entry that must stay out of the file, by its ordinal. */
    Map<Long, Receipt> createWithdrawals() throws IOException {
        Map<Long, Receipt> withdrawals = new LinkedHashMap<>();
        if (!hasEntries()) {
            return withdrawals;
        }
        readChains();
        readOpenReports();
        LongStream ordinals = replacedKeysByOrdinal.entrySet().stream()
                .filter(entry -> isChainDisputed(
                        entry.getValue(),
                        rail.log().getIndex().getSubmission(entry.getKey()).segmentNumber()))
                .mapToLong(Map.Entry::getKey);
        rail.log().visitEntries(ordinals, (ordinal, acceptance) -> {
            withdrawals.put(
                    ordinal,
                    acceptance.toBuilder()
                            .clearSubmitted()
                            .setDeclined(true)
                            .setCode(WITHDRAWAL_CODE)
                            .build());
            return true;
        });
        return withdrawals;
    }

    private void readChains() throws IOException {
        Set<String> keys = new HashSet<>(replacedKeysByOrdinal.values());
        while (!keys.isEmpty()) {
            List<LoggedReceipt> receipts = rail.log().readLoggedReceipts(keys);
            rail.lease().renewIfDue();
            keys.clear();
            for (LoggedReceipt logged : receipts) {
                String key = logged.receipt().getIdempotencyKey();
                if (!receiptsByKey.containsKey(key)) {
                    String replacedKey = RailLog.parsePayout(logged.receipt()).getReplaces();
                    replacedKeysByKey.put(key, replacedKey);
                    keys.add(replacedKey);
                }
                receiptsByKey.put(key, logged);
            }
            keys.removeIf(key -> key.isEmpty() || receiptsByKey.containsKey(key));
        }
    }

    private void readOpenReports() throws IOException {
        ReportStore store = new ReportStore(rail);
        BankReferences references = rail.log().getReferences();
        for (ReportDelivery delivery : store.getRegistry().listOpenDeliveries()) {
            String hash = delivery.getContentHash();
            ReportContent content = hash.isEmpty() || store.getRegistry().isImportedWhole(hash)
                    ? null
                    : store.findContent(hash).orElse(null);
            if (content != null) {
                content.findOrdinals(references)
                        .forEach(ordinal -> reportedOrdinals.add(Range.closedOpen(ordinal, ordinal + 1)));
                for (long number : content.listFileNumbers(references)) {
                    rail.log()
                            .getIndex()
                            .findStagedFile(number)
                            .ifPresent(file -> reportedOrdinals.add(
                                    Range.closedOpen(file.getFirstOrdinal(), file.getEndOrdinal())));
                }
            }
        }
    }

    private boolean isChainDisputed(String replacedKey, long queuedSegmentNumber) {
        Set<String> visitedKeys = new HashSet<>();
        for (String key = replacedKey;
                !key.isEmpty() && visitedKeys.add(key);
                key = replacedKeysByKey.getOrDefault(key, "")) {
            Set<String> receiptIds = new HashSet<>();
            for (LoggedReceipt logged : receiptsByKey.get(key)) {
                String receiptId = logged.receipt().getReceiptId();
                // A payout that has failed can get a further receipt ID only from a conflict.
                boolean isConflict = receiptIds.add(receiptId)
                        && logged.segmentNumber() > queuedSegmentNumber
                        && !logged.receipt().hasChangeNotice();
                if (isConflict
                        || rail.log().getReferences().parseOrdinal(receiptId).stream()
                                .anyMatch(reportedOrdinals::contains)) {
                    return true;
                }
            }
        }
        return false;
    }
}
