package dev.payoutdb.cli.audit;

import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.client.Listing;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutScan;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.ProviderClient;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the routers and the provider. */
record HttpAuditSources(PayoutdbClient client, ProviderClient provider, ForeignReceipts foreignReceipts)
        implements AuditSources {
    @Override
    public void scanPayouts(Consumer<List<AuditRecord>> pageConsumer) throws IOException, InterruptedException {
        OperatorClient operator = client.createOperatorClient();
        PayoutScan scan = operator.openPayoutScan();
        RangeScan.scanShards(
                operator::listShards,
                range -> scan.listRange(range.shard(), range.afterPosition(), range.throughPosition())
                        .forEachPage(
                                Listing.PAYOUT_PAGE_SIZE,
                                page -> pageConsumer.accept(page.stream()
                                        .map(AuditRecord::fromPayout)
                                        .toList())));
        scan.verifyPositions();
    }

    @Override
    public void scanReceipts(@Nullable String afterReceiptId, Consumer<List<AuditRecord>> pageConsumer) {
        provider.listReceipts(afterReceiptId)
                .forEachPage(
                        Listing.MAX_PAGE_SIZE,
                        page -> pageConsumer.accept(page.stream()
                                .filter(receipt -> !foreignReceipts.contains(receipt))
                                .map(AuditRecord::fromReceipt)
                                .toList()));
    }

    @Override
    public List<AuditRecord> lookUpPayouts(List<String> keys) {
        return PayoutLookup.findPayouts(client, keys).values().stream()
                .map(AuditRecord::fromPayout)
                .toList();
    }

    @Override
    public List<AuditRecord> lookUpReceipts(List<String> keys) {
        return provider.lookUpReceipts(keys).stream()
                .map(AuditRecord::fromReceipt)
                // The scan of the log reports the invalid ones.
                .filter(AuditRecord::isValid)
                .toList();
    }
}
