package dev.payoutdb.cli.audit;

import dev.payoutdb.client.Listing;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.ProviderClient;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the routers and the provider. */
record HttpAuditSources(PayoutdbClient client, ProviderClient provider, int shardCount) implements AuditSources {
    @Override
    public int getShardCount() {
        return shardCount;
    }

    @Override
    public void scanPayouts(int shard, Consumer<List<AuditRecord>> pageConsumer) {
        client.createOperatorClient()
                .listPayouts(shard, null)
                .forEachPage(
                        Listing.PAYOUT_PAGE_SIZE,
                        page -> pageConsumer.accept(
                                page.stream().map(AuditRecord::fromPayout).toList()));
    }

    @Override
    public void scanReceipts(@Nullable String afterReceiptId, Consumer<List<AuditRecord>> pageConsumer) {
        provider.listReceipts(afterReceiptId)
                .forEachPage(
                        Listing.MAX_PAGE_SIZE,
                        page -> pageConsumer.accept(
                                page.stream().map(AuditRecord::fromReceipt).toList()));
    }

    @Override
    public List<AuditRecord> lookUpPayouts(List<String> keys) {
        return client.openSession().withMaxStaleness(Duration.ZERO).lookUpPayouts(keys).stream()
                .filter(result ->
                        result.error() == null || !result.error().code().equals("not_found"))
                .map(result -> AuditRecord.fromPayout(result.getOrThrow()))
                .toList();
    }

    @Override
    public List<AuditRecord> lookUpReceipts(List<String> keys) {
        return provider.lookUpReceipts(keys).stream()
                .map(AuditRecord::fromReceipt)
                .toList();
    }
}
