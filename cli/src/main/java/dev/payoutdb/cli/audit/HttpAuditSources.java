package dev.payoutdb.cli.audit;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.payoutdb.cli.bank.BankReader;
import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.client.Listing;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutScan;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.TimeRange;
import dev.payoutdb.core.payout.Employers;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the routers and the {@code providers}, of which each has the element of {@code keylessReturns} with its index. */
record HttpAuditSources(
        PayoutdbClient client,
        List<BankLog> providers,
        ForeignReceipts foreignReceipts,
        List<KeylessReturns> keylessReturns)
        implements AuditSources {
    HttpAuditSources(PayoutdbClient client, List<BankLog> providers, ForeignReceipts foreignReceipts) {
        this(
                client,
                providers,
                foreignReceipts,
                IntStream.range(0, providers.size())
                        .mapToObj(index -> new KeylessReturns(providers.get(index), index))
                        .toList());
    }

    @Override
    public int getProviderCount() {
        return providers.size();
    }

    @Override
    public void scanPayouts(Consumer<List<AuditRecord>> pageConsumer) throws IOException, InterruptedException {
        scanPayouts(TimeRange.ALL, pageConsumer);
    }

    void scanPayouts(TimeRange times, Consumer<List<AuditRecord>> pageConsumer)
            throws IOException, InterruptedException {
        OperatorClient operator = client.createOperatorClient();
        PayoutScan scan = operator.openPayoutScan();
        RangeScan.scanShards(operator.listShards(), new RangeScan.Source() {
            @Override
            public Optional<Long> findNextPosition(int shard, long afterPosition) {
                return findPosition(scan, shard, afterPosition, times);
            }

            @Override
            public void readRange(RangeScan.Range range) {
                scan.listRange(range.shard(), range.afterPosition(), range.throughPosition(), times)
                        .forEachPage(
                                Listing.PAYOUT_PAGE_SIZE,
                                page -> pageConsumer.accept(page.stream()
                                        .map(AuditRecord::fromPayout)
                                        .toList()));
            }
        });
        scan.verifyPositions();
    }

    /** Returns about how many payouts were created in {@code times}. */
    long estimatePayoutCount(TimeRange times) throws IOException, InterruptedException {
        OperatorClient operator = client.createOperatorClient();
        PayoutScan scan = operator.openPayoutScan();
        return Tasks.runAll(
                        operator.listShards(),
                        RangeScan.MAX_READER_COUNT,
                        shard -> RangeScan.estimatePayoutCount(
                                shard,
                                new RangeScan.Range(
                                        shard.shard(),
                                        times.since() == null ? 0 : locateTime(scan, shard.shard(), times.since()),
                                        times.before() == null
                                                ? Long.MAX_VALUE
                                                : locateTime(scan, shard.shard(), times.before()))))
                .stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private static long locateTime(PayoutScan scan, int shard, Instant time) {
        return findPosition(scan, shard, 0, new TimeRange(time, null)).orElse(Long.MAX_VALUE);
    }

    private static Optional<Long> findPosition(PayoutScan scan, int shard, long afterPosition, TimeRange times) {
        return scan.listRange(shard, afterPosition, Long.MAX_VALUE, times)
                .findFirst()
                .map(payout -> payout.commit().position());
    }

    @Override
    public void scanReceipts(int providerIndex, Consumer<List<AuditRecord>> pageConsumer) {
        providers.get(providerIndex).scanFurtherEntries(BankReader.Position.START, page -> {
            pageConsumer.accept(convertReceipts(providerIndex, page));
            return true;
        });
    }

    List<AuditRecord> convertReceipts(int providerIndex, List<BankEntry> receipts) {
        return receipts.stream()
                .filter(receipt -> !keylessReturns.get(providerIndex).coverIfKeyless(receipt)
                        && !foreignReceipts.excludeIfForeign(receipt))
                .map(receipt -> AuditRecord.fromReceipt(receipt, providerIndex))
                .toList();
    }

    @Override
    public List<AuditRecord> findKeylessReturns(AuditRecord receipt, boolean isExpected) {
        KeylessReturns returns = keylessReturns.get(receipt.providerIndex());
        if (isExpected) {
            returns.scanLog();
        }
        return returns.findReturns(receipt.receiptId());
    }

    @Override
    public List<AuditRecord> listUnjoinedRecords() {
        return keylessReturns.stream()
                .flatMap(returns -> returns.listUnjoinedRecords(foreignReceipts::contains).stream())
                .toList();
    }

    @Override
    public List<AuditRecord> lookUpPayouts(List<String> keys) {
        return PayoutLookup.findPayouts(client, keys).values().stream()
                .map(AuditRecord::fromPayout)
                .toList();
    }

    @Override
    public List<AuditRecord> lookUpReceipts(List<String> keys) {
        return lookUpEntries(keys, entry -> {
            foreignReceipts.includeEntry(entry);
            return Stream.of(entry);
        });
    }

    @Override
    public List<AuditRecord> lookUpUnprefixedReceipts(List<AuditRecord> payouts) {
        ListMultimap<String, AuditRecord> payoutsByLocalKey =
                Multimaps.index(payouts, payout -> Employers.toLocalId(payout.key()));
        return lookUpEntries(
                List.copyOf(payoutsByLocalKey.keySet()),
                entry -> payoutsByLocalKey.get(entry.idempotencyKey()).stream()
                        .filter(payout -> payout.receiptId().equals(entry.receiptId())
                                || payout.receiptId().equals(entry.returnedReceiptId()))
                        .map(payout -> {
                            foreignReceipts.includeEntry(entry);
                            return entry.addPrefix(Employers.parseEmployer(payout.key()));
                        }));
    }

    private List<AuditRecord> lookUpEntries(List<String> keys, Function<BankEntry, Stream<BankEntry>> convert) {
        return IntStream.range(0, providers.size())
                .boxed()
                .flatMap(index -> providers.get(index).lookUpEntries(keys).stream()
                        .filter(receipt -> !keylessReturns.get(index).addIfKeyless(receipt))
                        .flatMap(convert)
                        .map(receipt -> AuditRecord.fromReceipt(receipt, index)))
                .toList();
    }

    @Override
    public List<AuditReport.ForeignTotal> listForeignTotals() {
        return foreignReceipts.listExcludedTotals();
    }
}
