package dev.payoutdb.cli.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.SpillPartitions;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.core.payout.EmployerReceipts;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Joins all payouts with all receipts by key, through hash partitions on disk.
 *
 * <p>Neither scan is a snapshot, so while payouts flow one side of a key can be older than the other. The older side of such a
 * key is read again until they agree, or until {@code settleTimeout} after the scans. States only move forward and receipts are
 * never removed, so a repeated read cannot hide a real difference.
 */
final class Auditor {
    private static final int JOIN_THREAD_COUNT = 4;
    private static final int LOOKUP_SIZE = 1_000;
    private static final Duration RECHECK_INTERVAL = Duration.ofMillis(250);

    private final AuditSources sources;
    private final Duration settleTimeout;
    private final SpillPartitions<AuditRecord> partitions;

    /** The invalid receipts without a usable key that some partition has. A lookup of any partition can return them again. */
    private final Set<AuditRecord> unattributedReceipts = ConcurrentHashMap.newKeySet();

    Auditor(AuditSources sources, Duration settleTimeout, SpillPartitions<AuditRecord> partitions) {
        this.sources = sources;
        this.settleTimeout = settleTimeout;
        this.partitions = partitions;
    }

    /** Copies both sides into the partitions. */
    void scanSources(Progress progress) throws IOException, InterruptedException {
        Consumer<List<AuditRecord>> pageConsumer = page -> {
            page.forEach(record -> partitions.append(record.key(), record));
            progress.advance(page.size());
        };
        Tasks.runAll(List.of(true, false), 2, isReceiptScan -> {
            if (isReceiptScan) {
                scanFurtherReceipts(pageConsumer);
            } else {
                sources.scanPayouts(pageConsumer);
            }
            return isReceiptScan;
        });
        // The payouts that were paid during the shards' scans have their receipts at the end of the log.
        scanFurtherReceipts(pageConsumer);
    }

    private void scanFurtherReceipts(Consumer<List<AuditRecord>> pageConsumer) {
        for (int providerIndex = 0; providerIndex < sources.getProviderCount(); providerIndex++) {
            sources.scanReceipts(providerIndex, page -> {
                pageConsumer.accept(page);
                page.stream().filter(receipt -> receipt.key().isEmpty()).forEach(unattributedReceipts::add);
            });
        }
    }

    AuditReport compareRecords(Consumer<Finding> findingListener, Progress progress)
            throws IOException, InterruptedException {
        AuditReport.Builder report = new AuditReport.Builder(findingListener);
        long deadlineNanos = System.nanoTime() + settleTimeout.toNanos();
        Tasks.runAll(partitions.getPartitions(), JOIN_THREAD_COUNT, partition -> {
            List<AuditRecord> records = partition.readNext(Integer.MAX_VALUE);
            partition.close();
            report.addKeys(joinRecords(records, deadlineNanos));
            progress.advance(records.size());
            return partition;
        });
        report.addKeys(joinRecords(sources.listUnjoinedRecords(), deadlineNanos));
        return report.build(sources.listForeignTotals());
    }

    private Collection<KeyRecords> joinRecords(List<AuditRecord> records, long deadlineNanos)
            throws InterruptedException {
        Map<String, KeyRecords> keys = HashMap.newHashMap(records.size());
        records.forEach(
                record -> keys.computeIfAbsent(record.key(), KeyRecords::new).add(record));
        if (!sources.scansWholeLog()) {
            // A second arrival or a return may be in another part of the log.
            lookUpReceipts(keys, splitKeys(keys.values(), key -> key.hasValidRecord() && !key.key.isEmpty()));
        }
        keys.values().forEach(key -> addKeylessReturn(key, false));
        settleKeys(keys, deadlineNanos);
        // A lookup may have added the returned receipt.
        keys.values().forEach(key -> addKeylessReturn(key, key.isReturnMissing()));
        followReplacements(keys.values());
        return keys.values();
    }

    private void addKeylessReturn(KeyRecords key, boolean isExpected) {
        for (AuditRecord receipt : key.receipts) {
            sources.findKeylessReturns(receipt, isExpected).forEach(key::add);
        }
    }

    private void lookUpReceipts(Map<String, KeyRecords> keys, List<List<String>> batches) {
        for (List<String> batch : batches) {
            for (AuditRecord receipt : sources.lookUpReceipts(batch)) {
                if (receipt.isValid() || batch.contains(receipt.key())) {
                    requireNonNull(keys.get(receipt.key())).addIfAbsent(receipt);
                } else if (unattributedReceipts.add(receipt)) {
                    keys.computeIfAbsent(receipt.key(), KeyRecords::new).addIfAbsent(receipt);
                }
            }
        }
    }

    /** A payout may have the receipt of a payment that was made without its employer's prefix. */
    private void lookUpUnprefixedReceipts(Map<String, KeyRecords> keys, List<KeyRecords> unsettledKeys) {
        List<AuditRecord> payouts = unsettledKeys.stream()
                .filter(records -> records.isReceiptMissing() || records.isResultMissing() || records.isReturnMissing())
                .map(records -> requireNonNull(records.payout))
                .filter(payout -> !payout.receiptId().isEmpty() && !EmployerReceipts.lacksPrefix(payout.key()))
                .toList();
        for (List<AuditRecord> batch : Lists.partition(payouts, LOOKUP_SIZE)) {
            sources.lookUpUnprefixedReceipts(batch)
                    .forEach(receipt -> requireNonNull(keys.get(receipt.key())).addIfAbsent(receipt));
        }
    }

    /** Reads the older side of each unsettled key again, at least once. After the deadline, only keys whose payout has just changed go on. */
    private void settleKeys(Map<String, KeyRecords> keys, long deadlineNanos) throws InterruptedException {
        List<KeyRecords> unsettledKeys = selectUnsettled(keys.values());
        while (!unsettledKeys.isEmpty()) {
            boolean isPastDeadline = System.nanoTime() - deadlineNanos >= 0;
            Set<String> changedKeys = new HashSet<>();
            lookUpReceipts(
                    keys,
                    splitKeys(
                            unsettledKeys,
                            records -> records.isReceiptMissing()
                                    || records.isResultMissing()
                                    || records.isReturnMissing()
                                    || records.mayBeInFlight()));
            lookUpUnprefixedReceipts(keys, unsettledKeys);
            for (List<String> batch :
                    splitKeys(unsettledKeys, records -> records.isPayoutBehind() || records.mayBeInFlight())) {
                for (AuditRecord payout : sources.lookUpPayouts(batch)) {
                    KeyRecords records = requireNonNull(keys.get(payout.key()));
                    if (!payout.equals(records.payout)) {
                        changedKeys.add(payout.key());
                    }
                    records.payout = payout;
                }
            }
            // A payout is committed before it is sent, so a current read that lacks it is final.
            unsettledKeys = selectUnsettled(unsettledKeys).stream()
                    .filter(records -> records.payout != null && (!isPastDeadline || changedKeys.contains(records.key)))
                    .toList();
            if (!isPastDeadline && !unsettledKeys.isEmpty()) {
                Thread.sleep(RECHECK_INTERVAL);
            }
        }
    }

    /** Follows each paid payout's chain of replacements, to the first one that is or may be paid, or else to the last. */
    private void followReplacements(Collection<KeyRecords> keys) {
        Map<String, KeyRecords> originalsByNextKey = new HashMap<>();
        keys.stream()
                .filter(KeyRecords::isPaidAndReplaced)
                .forEach(records ->
                        originalsByNextKey.put(requireNonNull(records.payout).replacedBy(), records));
        while (!originalsByNextKey.isEmpty()) {
            List<String> batch =
                    originalsByNextKey.keySet().stream().limit(LOOKUP_SIZE).toList();
            Map<String, KeyRecords> originals =
                    Maps.toMap(batch, key -> requireNonNull(originalsByNextKey.remove(key)));
            for (AuditRecord replacement : sources.lookUpPayouts(batch)) {
                KeyRecords original = requireNonNull(originals.get(replacement.key()));
                original.replacement = replacement;
                if (replacement.isClosedUnpaid() && !replacement.replacedBy().isEmpty()) {
                    originalsByNextKey.put(replacement.replacedBy(), original);
                }
            }
        }
    }

    private static List<KeyRecords> selectUnsettled(Collection<KeyRecords> keys) {
        return keys.stream()
                .filter(records -> records.isPayoutBehind()
                        || records.isReceiptMissing()
                        || records.isResultMissing()
                        || records.isReturnMissing()
                        || records.mayBeInFlight())
                .toList();
    }

    private static List<List<String>> splitKeys(Collection<KeyRecords> keys, Predicate<KeyRecords> filter) {
        return Lists.partition(
                keys.stream().filter(filter).map(records -> records.key).toList(), LOOKUP_SIZE);
    }
}
