package dev.payoutdb.cli.audit;

import dev.payoutdb.client.Listing;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.ProviderClient;
import dev.payoutdb.client.ProviderClient.Receipt;
import dev.payoutdb.client.model.Page;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.TimeRange;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
    public void scanReceipts(
            int providerIndex, @Nullable String afterReceiptId, Consumer<List<AuditRecord>> pageConsumer) {
        ProviderClient provider = all.providers().get(providerIndex);
        Listing<Receipt> log = provider.listReceipts(
                afterReceiptId == null && isLogOrdered ? findEarlierReceiptId(provider) : afterReceiptId);
        String cursor = null;
        do {
            Page<Receipt> page = log.getPage(cursor, Listing.MAX_PAGE_SIZE);
            pageConsumer.accept(all.convertReceipts(
                    providerIndex,
                    page.data().stream()
                            .filter(receipt -> receipt.findReceivedAt()
                                    .map(range::contains)
                                    .orElse(true))
                            .toList()));
            cursor = isLogOrdered
                            && !page.data().isEmpty()
                            && page.data().stream().allMatch(this::isAfterRange)
                    ? null
                    : page.nextCursor();
        } while (cursor != null);
    }

    private boolean isAfterRange(Receipt receipt) {
        Instant end = range.before();
        return end != null
                && receipt.findReceivedAt()
                        .filter(end.plus(LOG_ORDER_TOLERANCE)::isBefore)
                        .isPresent();
    }

    /**
     * Returns the ID of a receipt from shortly before the range, or null to read the log from its start. The provider's API
     * cannot seek by time, so this takes the receipt of an earlier payout, and checks its time by the provider's own clock.
     */
    private @Nullable String findEarlierReceiptId(ProviderClient provider) {
        Instant start = range.since();
        if (start == null) {
            return null;
        }
        OperatorClient operator = all.client().createOperatorClient();
        Instant limit = start.minus(LOG_ORDER_TOLERANCE);
        String receiptId = null;
        Instant low = Instant.EPOCH;
        Instant high = limit;
        for (Instant middle = low;
                Duration.between(low, high).compareTo(LOG_ORDER_TOLERANCE) > 0;
                middle = low.plus(Duration.between(low, high).dividedBy(2))) {
            Optional<Payout> payout = operator.listPayouts(0, null, new TimeRange(middle, high))
                    .findFirst()
                    .filter(found -> found.receiptId() != null && wasReceivedBefore(provider, found, limit));
            if (payout.isPresent()) {
                receiptId = payout.get().receiptId();
                low = payout.get().createdAt();
            } else {
                high = middle;
            }
        }
        return receiptId;
    }

    private boolean wasReceivedBefore(ProviderClient provider, Payout payout, Instant limit) {
        return provider.lookUpReceipts(List.of(payout.idempotencyKey())).stream()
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
}
