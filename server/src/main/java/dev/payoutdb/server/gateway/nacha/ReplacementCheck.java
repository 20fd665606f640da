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

    private record Replacement(String replacedKey, String accountId, long segmentNumber) {}

    private final Rail rail;
    private final Map<Long, Replacement> replacementsByOrdinal = new LinkedHashMap<>();

    /** These have the earlier payouts of all chains, as far as the archive knows them. */
    private final ListMultimap<String, LoggedReceipt> receiptsByKey = ArrayListMultimap.create();

    private final Map<String, String> replacedKeysByKey = new HashMap<>();

    /** The payouts of {@link #receiptsByKey}, which include those with a conflict since the first replacement was queued. */
    private final ListMultimap<String, String> keysByAccount = ArrayListMultimap.create();

    /** The entries that an open report names, by their reference or their file. */
    private final RangeSet<Long> reportedOrdinals = TreeRangeSet.create();

    ReplacementCheck(Rail rail) {
        this.rail = rail;
    }

    /** Takes the file's entries in ascending order. */
    void addEntry(long ordinal, PayoutRequest payout) {
        if (!payout.getReplaces().isEmpty()) {
            replacementsByOrdinal.put(
                    ordinal,
                    new Replacement(
                            payout.getReplaces(),
                            payout.getAccountId(),
                            rail.log().getIndex().getSubmission(ordinal).segmentNumber()));
        }
    }

    boolean hasEntries() {
        return !replacementsByOrdinal.isEmpty();
    }

    /** Returns a decline for each entry that must stay out of the file, by its ordinal. An unusable report may concern any. */
    Map<Long, Receipt> createWithdrawals(boolean hasUnusableReport) throws IOException {
        Map<Long, Receipt> withdrawals = new LinkedHashMap<>();
        if (!hasEntries()) {
            return withdrawals;
        }
        readChains();
        readOpenReports();
        LongStream ordinals = replacementsByOrdinal.entrySet().stream()
                .filter(entry -> hasUnusableReport || isChainDisputed(entry.getValue()))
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
        Set<String> keys = new HashSet<>(rail.log()
                .getIndex()
                .listConflictingKeysAfter(
                        replacementsByOrdinal.values().iterator().next().segmentNumber()));
        replacementsByOrdinal.values().forEach(replacement -> keys.add(replacement.replacedKey()));
        while (!keys.isEmpty()) {
            List<LoggedReceipt> receipts = rail.log().readLoggedReceipts(keys);
            rail.lease().renewIfDue();
            keys.clear();
            for (LoggedReceipt logged : receipts) {
                String key = logged.receipt().getIdempotencyKey();
                if (!receiptsByKey.containsKey(key)) {
                    PayoutRequest payout = RailLog.parsePayout(logged.receipt());
                    replacedKeysByKey.put(key, payout.getReplaces());
                    keysByAccount.put(payout.getAccountId(), key);
                    keys.add(payout.getReplaces());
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

    private boolean isChainDisputed(Replacement replacement) {
        Set<String> keys = new HashSet<>();
        String key = replacement.replacedKey();
        while (replacedKeysByKey.containsKey(key) && keys.add(key)) {
            key = replacedKeysByKey.getOrDefault(key, "");
        }
        // The archive lacks a payout that was cancelled unsent, so any payout of the account may precede it.
        if (!key.isEmpty()) {
            keys.addAll(keysByAccount.get(replacement.accountId()));
        }
        return keys.stream().anyMatch(earlierKey -> isDisputedAfter(earlierKey, replacement.segmentNumber()));
    }

    private boolean isDisputedAfter(String key, long segmentNumber) {
        Set<String> receiptIds = new HashSet<>();
        boolean isReturned = receiptsByKey.get(key).stream()
                .map(LoggedReceipt::receipt)
                .anyMatch(receipt ->
                        receipt.getDeclined() && !receipt.getReturnedReceiptId().isEmpty());
        for (LoggedReceipt logged : receiptsByKey.get(key)) {
            String receiptId = logged.receipt().getReceiptId();
            // A payout that has failed can get a further receipt ID only from a conflict. A settlement may follow its
            // return.
            boolean isConflict = (receiptIds.add(receiptId) || (logged.receipt().hasTrace() && !isReturned))
                    && logged.segmentNumber() > segmentNumber
                    && !logged.receipt().hasChangeNotice();
            if (isConflict
                    || rail.log().getReferences().parseOrdinal(receiptId).stream()
                            .anyMatch(reportedOrdinals::contains)) {
                return true;
            }
        }
        return false;
    }
}
