package dev.payoutdb.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.AnchorReceipt;
import dev.payoutdb.core.proto.BankIdentity;
import dev.payoutdb.core.proto.ConfigurationQuery;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.KeyList;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptLogCursor;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.ReceiptScan;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.protocol.ReceiptPages;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.log.UnsupportedFormatException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiptReadTest {
    private static final int SHARD_COUNT = 8;
    private static final ReceiptRead SCAN =
            ReceiptRead.newBuilder().setScan(ReceiptScan.getDefaultInstance()).build();

    private final GatewayFixture fixture = new GatewayFixture(
            SHARD_COUNT, Map.of(Setting.PAGE_BYTES, 300L, Setting.RECEIPT_RETENTION_POSITIONS, 1_000L));
    private final FakeBank bank = fixture.bank;
    private final Map<Long, PagedRead> reads = new HashMap<>();

    /** Follows the cursors of one read. */
    private final class PagedRead {
        final List<Receipt> receipts = new ArrayList<>();
        final int shard;
        final ReceiptRead read;
        final long requestId = reads.size() + 1L;
        final List<ReceiptLogCursor> cursors = new ArrayList<>();
        int pageCount;
        long endOffset;
        boolean complete;
        boolean failed;

        PagedRead(int shard, ReceiptRead read) {
            this.shard = shard;
            this.read = read;
            reads.put(requestId, this);
            requestPage(ByteString.EMPTY);
        }

        void requestPage(ByteString cursor) {
            fixture.deliver(
                    shard,
                    1,
                    Envelope.newBuilder()
                            .setRequestId(requestId)
                            .setReceiptRead(read.toBuilder().setCursor(cursor)));
        }

        void receivePage(ReceiptPage page) {
            pageCount++;
            cursors.add(page.getLogCursor());
            endOffset = page.getLogCursor().getOffset();
            receipts.addAll(ReceiptPages.readReceipts(page));
            failed = page.getFailed();
            if (page.getNextCursor().isEmpty()) {
                complete = !failed;
            } else {
                fixture.loop.schedule(12 + 8L * shard, () -> requestPage(page.getNextCursor()));
            }
        }

        List<String> awaitKeys() {
            for (int step = 0; step < 6_000 && !complete && !failed; step++) {
                fixture.loop.advance(10);
            }
            assertThat(complete).as("the read is complete").isTrue();
            return receipts.stream().map(Receipt::getIdempotencyKey).toList();
        }
    }

    @BeforeEach
    void routePages() {
        fixture.onSend = sent -> {
            if (sent.envelope().hasReceiptPage()) {
                reads.get(sent.envelope().getRequestId())
                        .receivePage(sent.envelope().getReceiptPage());
            } else {
                fixture.sent.add(sent);
            }
        };
    }

    @Test
    void pagesTheStoredReceiptsAfterAPosition() {
        sendBatches(1, 1, 60, 1);
        PagedRead read = new PagedRead(
                0,
                ReceiptRead.newBuilder()
                        .setStoredAfterPosition(10)
                        .setIncludeBodies(true)
                        .build());
        read.awaitKeys();
        assertThat(read.receipts).isEqualTo(bank.receipts.subList(10, 60));
        assertThat(read.pageCount).isGreaterThan(5);
        assertThat(readStore(1, 0)).isEmpty();
    }

    @Test
    void servesStoredReceiptsOnlyToTheirOwnHistory() {
        fixture.setHistoryId(7);
        sendBatches(1, 5, 1, 1);
        assertThat(readStore(0, 0)).containsExactly("e1-p5");

        fixture.setHistoryId(8);
        assertThat(readStore(0, 0)).isEmpty();
    }

    @Test
    void keepsBothBatchesOfAReusedPosition() {
        sendBatches(1, 5, 1, 1);
        sendBatches(2, 5, 1, 1);
        assertThat(readStore(0, 4)).containsExactly("e1-p5", "e2-p5");
    }

    @Test
    void deletesReceiptsBeyondTheRetention() {
        sendBatches(1, 100, 50, 100);
        assertThat(readStore(0, 0)).hasSize(11).startsWith("e1-p4000").endsWith("e1-p5000");
        // Three rows for each batch, and the format version.
        assertThat(fixture.rows.getRowCount()).isEqualTo(3 * 11 + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsTheUncompressedRowsOfEarlierReleases(boolean includesBodies) {
        sendBatches(1, 5, 2, 1);
        KeyValueStore.Row row =
                fixture.rows.scan(new byte[] {'R'}, new byte[] {'S'}, 1).getFirst();
        List<Receipt> stored = ReceiptPages.readReceipts(Protos.parse(ReceiptPage.parser(), row.value()));
        fixture.rows.write(List.of(new KeyValueStore.Mutation(
                row.key(),
                ReceiptPage.newBuilder().addAllReceipts(stored).build().toByteArray())));

        PagedRead read = new PagedRead(
                0,
                ReceiptRead.newBuilder()
                        .setStoredAfterPosition(0)
                        .setIncludeBodies(includesBodies)
                        .build());

        assertThat(read.awaitKeys()).containsExactly("e1-p5", "e1-p6");
        assertThat(read.receipts).isEqualTo(includesBodies ? bank.receipts : ReceiptStore.stripBodies(bank.receipts));
    }

    @Test
    void refusesRowsOfAnotherFormatVersion() {
        fixture.rows.write(List.of(new Mutation(new byte[] {'V'}, new byte[] {2})));
        fixture.rows.flush();
        assertThatThrownBy(fixture::startIncarnation)
                .isInstanceOf(UnsupportedFormatException.class)
                .hasMessageContaining("formatVersion=2");
    }

    @Test
    void looksUpDuplicatesAndMarksFailures() {
        Stream.of("a", "b", "a").map(GatewayFixture::createBody).forEach(bank::recordArrival);
        ReceiptRead lookup = ReceiptRead.newBuilder()
                .setLookup(KeyList.newBuilder().addIdempotencyKeys("a"))
                .build();
        assertThat(new PagedRead(0, lookup).awaitKeys()).containsExactly("a", "a");

        bank.failsReads = true;
        List<PagedRead> failedReads = new ArrayList<>(List.of(new PagedRead(0, lookup), new PagedRead(0, SCAN)));
        fixture.loop.advance(100);
        bank.ready = false;
        failedReads.addAll(List.of(new PagedRead(0, lookup), new PagedRead(0, SCAN)));
        fixture.loop.advance(5_000);
        assertThat(failedReads).allMatch(read -> read.failed);
    }

    @Test
    void answersMergeableLookupsOfSeveralShardsWithOneRequest() {
        bank.recordArrival(GatewayFixture.createBody("k1"));
        List<PagedRead> lookups = IntStream.range(0, 2)
                .mapToObj(shard -> new PagedRead(
                        shard,
                        ReceiptRead.newBuilder()
                                .setLookup(KeyList.newBuilder()
                                        .addIdempotencyKeys("k" + shard)
                                        .setMergeable(true))
                                .build()))
                .toList();

        assertThat(lookups.get(0).awaitKeys()).isEmpty();
        assertThat(lookups.get(1).awaitKeys()).containsExactly("k1");
        assertThat(bank.lookupCount).isEqualTo(1);
    }

    @Test
    void scansThatStartAtDifferentTimesShareProviderPages() {
        int pageCount = 200;
        IntStream.range(0, pageCount * bank.logPageSize)
                .forEach(index -> bank.recordArrival(GatewayFixture.createBody("k" + index)));
        List<PagedRead> scans = new ArrayList<>();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            scans.add(new PagedRead(
                    shard,
                    SCAN.toBuilder()
                            .setScan(ReceiptScan.newBuilder().setIncludeClaimedKeys(shard == 0))
                            .build()));
            fixture.loop.advance(300);
        }
        ShardMap shardMap = fixture.topology.getShardMap();
        for (PagedRead scan : scans) {
            assertThat(scan.awaitKeys())
                    .isEqualTo(bank.getArrivedKeys().stream()
                            .filter(key -> shardMap.getAccountShard("account-" + key) == scan.shard
                                    || (scan.shard == 0 && shardMap.getClaimShard(key) == 0))
                            .toList());
        }
        assertThat(bank.logReadCount).isLessThan(pageCount * 3 / 2);
    }

    @Test
    void fetchesTheNextPageDuringTheProofOfTheLast() {
        int pageCount = 50;
        PagedRead scan = startProvenScan(pageCount);

        fixture.loop.advance(pageCount * (bank.latencyMs + 20) + 1_000);

        assertThat(scan.complete).isTrue();
        assertThat(scan.awaitKeys()).isEqualTo(listKeysOfFirstShard());
        assertThat(bank.logReadCount)
                .as("each page, and the last again after the last read")
                .isEqualTo(pageCount + 1);
    }

    @Test
    void readsKnownPagesAgainInParallel() {
        int pageCount = 100;
        startProvenScan(pageCount).awaitKeys();
        int firstReadCount = bank.logReadCount;
        fixture.loop.advance(10_000);

        PagedRead scan = new PagedRead(0, createProvenScan());
        fixture.loop.advance(pageCount * bank.latencyMs * 2 / 5);

        assertThat(scan.complete).isTrue();
        assertThat(scan.awaitKeys()).isEqualTo(listKeysOfFirstShard());
        assertThat(bank.logReadCount).isEqualTo(2 * firstReadCount);
    }

    /** The third page keeps its cursors and gains entries, so every predicted offset after it is false. */
    @Test
    void countsTheEntriesThatHaveAppearedInAKnownPage() {
        PagedRead firstScan = startProvenScan(30);
        advanceUntilLogRead(2);
        bank.omittedEntryCount = 10;
        advanceUntilLogRead(3);
        bank.omittedEntryCount = 0;
        firstScan.awaitKeys();
        assertThat(firstScan.endOffset).isEqualTo(bank.receipts.size() - 10);
        fixture.loop.advance(10_000);

        PagedRead scan = new PagedRead(0, createProvenScan());

        assertThat(scan.awaitKeys()).isEqualTo(listKeysOfFirstShard());
        assertThat(scan.endOffset).isEqualTo(bank.receipts.size());
    }

    /** The other server's page is shorter, so every offset after it is false. */
    @Test
    void discardsThePagesAfterOneThatFailsItsProof() {
        PagedRead scan = startProvenScan(5);
        // The next page arrives after the probe's backoff, and is needed before the cache's idle timeout.
        bank.latencyMs = 600;
        bank.probeLatencyMs = 10;
        advanceUntilLogRead(1);
        bank.omittedEntryCount = 10;
        advanceUntilLogRead(2);
        bank.omittedEntryCount = 0;
        fixture.loop.advance(bank.latencyMs / 2);
        bank.probeOverride = Optional.of(new BankProvider.ReadResult.Page(List.of(), ""));
        advanceUntilLogRead(3);
        fixture.loop.advance(bank.probeLatencyMs);
        bank.probeOverride = Optional.empty();

        assertThat(scan.awaitKeys()).isEqualTo(listKeysOfFirstShard());
        assertThat(scan.cursors)
                .allMatch(cursor -> cursor.getProviderOffset() == Long.parseLong(cursor.getProviderCursor()));
        assertThat(scan.endOffset).isEqualTo(bank.receipts.size());
    }

    private void advanceUntilLogRead(int readCount) {
        for (int elapsedMs = 0; elapsedMs < 10_000 && bank.logReadCount < readCount; elapsedMs++) {
            fixture.loop.advance(1);
        }
        assertThat(bank.logReadCount).isEqualTo(readCount);
    }

    private PagedRead startProvenScan(int pageCount) {
        IntStream.range(0, pageCount * bank.logPageSize)
                .forEach(index -> bank.recordArrival(GatewayFixture.createBody("k" + index)));
        bank.latencyMs = 200;
        bank.probeLatencyMs = 200;
        return new PagedRead(0, createProvenScan());
    }

    /** With an anchor, each page needs a probe. */
    private static ReceiptRead createProvenScan() {
        return SCAN.toBuilder()
                .setBankIdentity(BankIdentity.newBuilder()
                        .addAnchors(AnchorReceipt.newBuilder()
                                .setIdempotencyKey("k0")
                                .setReceiptId("r0")))
                .build();
    }

    private List<String> listKeysOfFirstShard() {
        return bank.getArrivedKeys().stream()
                .filter(key -> fixture.topology.getShardMap().getAccountShard("account-" + key) == 0)
                .toList();
    }

    @Test
    void endsAScanOnlyWithAPageThatWasRequestedAfterItsRead() {
        int shard = fixture.topology.getShardMap().getAccountShard("account-late");
        PagedRead earlier = new PagedRead(shard, SCAN);
        fixture.loop.advance(10);
        bank.recordArrival(GatewayFixture.createBody("late"));
        PagedRead later = new PagedRead(shard, SCAN);
        assertThat(earlier.awaitKeys()).isEmpty();
        assertThat(later.awaitKeys()).containsExactly("late");
    }

    @Test
    void scanOfUnprovenOrderEndsOnlyAtTheLastPage() {
        PagedRead scan = startScanBesideSubmissions(
                SCAN.toBuilder().setScan(ReceiptScan.newBuilder().setScanId(1)).build(), 500_000);
        fixture.loop.advance(120_000);
        assertThat(scan.complete).isFalse();
    }

    @Test
    void scanEndsAlthoughTheLogGrowsFasterThanItIsRead() {
        fixture.deliver(
                0,
                1,
                Envelope.newBuilder()
                        .setConfigurationQuery(ConfigurationQuery.newBuilder()
                                .setProvider(fixture.topology.getProvider().id())
                                .setIsLogOrderProven(true)));
        PagedRead scan = startScanBesideSubmissions(
                SCAN.toBuilder().setScan(ReceiptScan.newBuilder().setScanId(1)).build(), 500_000);
        fixture.loop.advance(120_000);
        assertThat(scan.complete).isTrue();
        assertThat(bank.logReadCount * bank.logPageSize).isBetween(10_000, bank.receipts.size() / 2);
    }

    @Test
    void failsAScanWhoseCursorIsRejectedAgainAfterItsRestart() {
        IntStream.range(0, 3 * bank.logPageSize)
                .forEach(index -> bank.recordArrival(GatewayFixture.createBody("k" + index)));
        bank.rejectsCursors = true;
        PagedRead scan = new PagedRead(0, SCAN);
        fixture.loop.advance(10_000);
        assertThat(scan.failed).isTrue();
        assertThat(bank.logReadCount).isLessThan(10);
    }

    @Test
    void scanYieldsToSubmissionsWithoutStarving() {
        PagedRead scan = startScanBesideSubmissions(SCAN, 50_000);
        fixture.loop.advance(10_000);
        assertThat(scan.failed).isFalse();
        assertThat(bank.logReadCount).isBetween(5, 20);
        assertThat(bank.requestSizes).hasSizeGreaterThan(170);
    }

    private PagedRead startScanBesideSubmissions(ReceiptRead read, int payoutCount) {
        bank.limits = new BankProvider.Limits(100, 20);
        IntStream.range(0, 100 * bank.logPageSize)
                .forEach(index -> bank.recordArrival(GatewayFixture.createBody("k" + index)));
        ModelPrimary primary = new ModelPrimary(fixture, 0, action -> fixture.loop.schedule(10, action));
        Consumer<GatewayFixture.Sent> routePage = fixture.onSend;
        fixture.onSend = sent -> {
            if (sent.envelope().hasReceiptPage()) {
                routePage.accept(sent);
            } else if (sent.envelope().getShard() == 0) {
                primary.receive(sent.envelope());
            }
        };
        primary.createPayouts(payoutCount);
        fixture.announcePrimary(0, 1);
        return new PagedRead(1, read);
    }

    private List<String> readStore(int shard, long afterPosition) {
        return new PagedRead(
                        shard,
                        ReceiptRead.newBuilder()
                                .setStoredAfterPosition(afterPosition)
                                .build())
                .awaitKeys();
    }

    private void sendBatches(long epoch, long firstPosition, int batchCount, long positionStep) {
        fixture.sent.clear();
        fixture.announcePrimary(0, epoch);
        for (int index = 0; index < batchCount; index++) {
            long position = firstPosition + index * positionStep;
            fixture.handOver(fixture.awaitPull(), position, 0, "e%d-p%d".formatted(epoch, position));
        }
        fixture.loop.advance(100);
    }
}
