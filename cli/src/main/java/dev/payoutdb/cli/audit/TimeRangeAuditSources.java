package dev.payoutdb.cli.audit;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.cli.bank.BankReader;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.TimeRange;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Scans only the payouts that were created in {@code range}, and the receipts that the provider logged in it. Unless
 * {@code isLogOrdered}, such a receipt may be anywhere in the log.
 */
record TimeRangeAuditSources(HttpAuditSources all, TimeRange range, boolean isLogOrdered) implements AuditSources {
    /** How far the times of an ordered log may be out of order. */
    private static final Duration LOG_ORDER_TOLERANCE = Duration.ofSeconds(1);

    @Override
    public boolean scansWholeLog() {
        return false;
    }

    @Override
    public void scanPayouts(Consumer<List<AuditRecord>> pageConsumer) throws IOException, InterruptedException {
        all.scanPayouts(range, pageConsumer);
    }

    @Override
    public int getProviderCount() {
        return all.getProviderCount();
    }

    @Override
    public void scanReceipts(int providerIndex, Consumer<List<AuditRecord>> pageConsumer) {
        BankLog provider = all.providers().get(providerIndex);
        String earlierReceiptId = isLogOrdered && !provider.hasBeenScanned() ? findEarlierReceiptId(provider) : "";
        provider.scanFurtherEntries(new BankReader.Position("", earlierReceiptId), page -> {
            pageConsumer.accept(all.convertReceipts(
                    providerIndex,
                    page.stream()
                            .filter(receipt -> receipt.findReceivedAt()
                                    .map(range::contains)
                                    .orElse(true))
                            .toList()));
            return !isLogOrdered || page.isEmpty() || !page.stream().allMatch(this::isAfterRange);
        });
    }

    private boolean isAfterRange(BankEntry receipt) {
        Instant end = range.before();
        return end != null
                && receipt.findReceivedAt()
                        .filter(end.plus(LOG_ORDER_TOLERANCE)::isBefore)
                        .isPresent();
    }

    /**
     * Returns the ID of a receipt from shortly before the range, or an empty string to read the log from its start. The provider's API
     * cannot seek by time, so this takes the receipt of an earlier payout, and checks its time by the provider's own clock.
     */
    private String findEarlierReceiptId(BankLog provider) {
        Instant start = range.since();
        if (start == null) {
            return "";
        }
        OperatorClient operator = all.client().createOperatorClient();
        Instant limit = start.minus(LOG_ORDER_TOLERANCE);
        String receiptId = "";
        Instant low = Instant.EPOCH;
        Instant high = limit;
        for (Instant middle = low;
                Duration.between(low, high).compareTo(LOG_ORDER_TOLERANCE) > 0;
                middle = low.plus(Duration.between(low, high).dividedBy(2))) {
            Optional<Payout> payout = operator.listPayouts(0, null, new TimeRange(middle, high))
                    .findFirst()
                    .filter(found -> found.receiptId() != null && wasReceivedBefore(provider, found, limit));
            if (payout.isPresent()) {
                receiptId = requireNonNull(payout.get().receiptId());
                low = payout.get().createdAt();
            } else {
                high = middle;
            }
        }
        return receiptId;
    }

    private boolean wasReceivedBefore(BankLog provider, Payout payout, Instant limit) {
        return provider.lookUpEntries(List.of(payout.idempotencyKey())).stream()
                .anyMatch(receipt -> receipt.receiptId().equals(payout.receiptId())
                        && receipt.findReceivedAt().filter(limit::isAfter).isPresent());
    }

    @Override
    public List<AuditRecord> findKeylessReturns(AuditRecord receipt, boolean isExpected) {
        return all.findKeylessReturns(receipt, isExpected);
    }

    @Override
    public List<AuditRecord> listUnjoinedRecords() {
        return all.listUnjoinedRecords();
    }

    @Override
    public List<AuditRecord> lookUpPayouts(List<String> keys) {
        return all.lookUpPayouts(keys);
    }

    @Override
    public List<AuditRecord> lookUpReceipts(List<String> keys) {
        return all.lookUpReceipts(keys);
    }

    @Override
    public List<AuditRecord> lookUpUnprefixedReceipts(List<AuditRecord> payouts) {
        return all.lookUpUnprefixedReceipts(payouts);
    }

    @Override
    public List<AuditReport.ForeignTotal> listForeignTotals() {
        return all.listForeignTotals();
    }
}
