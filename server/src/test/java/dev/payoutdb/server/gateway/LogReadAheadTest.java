package dev.payoutdb.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.AnchorReceipt;
import dev.payoutdb.core.proto.BankIdentity;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.RateUsage;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptMark;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.ReceiptScan;
import dev.payoutdb.core.proto.RecorderProbe;
import dev.payoutdb.core.proto.RecorderProbeReply;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.protocol.ReceiptPages;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans a bank with pages of 10,000 receipts and 200 ms a request, in virtual time. */
class LogReadAheadTest {
    private static final int PAGE_SIZE = 10_000;
    private static final int PEAK_RATE = 120_000;

    private final GatewayFixture fixture = new GatewayFixture(1, Map.of());
    private final FakeBank bank = fixture.bank;
    private final List<String> scannedIds = new ArrayList<>();
    private Consumer<Envelope> primaryReceiver = _ -> {};
    private ByteString cursor = ByteString.EMPTY;
    private boolean isComplete;
    private int failureCount;

    @BeforeEach
    void setUpBank() {
        bank.limits = new BankProvider.Limits(5_000, 60);
        bank.latencyMs = 200;
        bank.probeLatencyMs = 200;
        bank.logPageSize = PAGE_SIZE;
        bank.recordArrival(GatewayFixture.createBody("anchor"));
        fixture.onSend = sent -> {
            if (sent.envelope().hasReceiptPage()) {
                receivePage(sent.envelope().getReceiptPage());
            } else {
                primaryReceiver.accept(sent.envelope());
            }
        };
    }

    @Test
    void keepsUpWithThePeakOfItsOwnSubmissions() {
        ModelPrimary primary = new ModelPrimary(fixture, 0, action -> fixture.loop.schedule(12, action));
        primaryReceiver = primary::receive;
        for (int step = 0; step < 500; step++) {
            primary.createPayouts(PEAK_RATE / 100);
            fixture.loop.advance(10);
            if (step == 100) {
                requestPage();
            }
        }

        assertThat(bank.receipts).hasSizeGreaterThan(4 * PEAK_RATE);
        assertThat(bank.receipts.size() - scannedIds.size()).isLessThan(3 * PEAK_RATE / 2);
        finishScan();
    }

    @Test
    void usesTheMarksOfAnotherGateway() {
        fillLog(30, PEAK_RATE, index -> index);

        assertThat(runScan()).as("elapsed ms").isLessThan(30 * bank.latencyMs / 2);
    }

    @Test
    void readsNoPageTwiceWhileTheLogGrowsSlowly() {
        fillLog(8, 12_000, index -> index);

        runScan();

        assertThat(bank.readAfterCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void readsEachEntryOnceWithMarksOutOfOrder(int seed) {
        Random random = new Random(seed);
        fillLog(12, PEAK_RATE, index -> index + random.nextInt(seed * PAGE_SIZE));

        runScan();

        assertThat(bank.readAfterCount).isPositive();
    }

    @Test
    void skipsNoEntryWhenALaterPageRepeatsTheLastId() {
        fillLog(8, PEAK_RATE, index -> index);
        bank.receipts.set(5 * PAGE_SIZE, bank.receipts.get(2 * PAGE_SIZE - 1));
        bank.readAfter = (_, onResult) -> bank.readReceiptLog("" + (5 * PAGE_SIZE - 100), onResult);

        runScan();

        assertThat(bank.readAfterCount).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsForAnAdapterThatCannotBeginAtAReceipt(boolean failsRead) {
        fillLog(30, PEAK_RATE, index -> index);
        bank.readAfter = (_, onResult) -> {
            if (failsRead) {
                fixture.loop.schedule(200, () -> onResult.accept(new ReadResult.Failed("HTTP status 400")));
            } else {
                bank.readReceiptLog("", onResult);
            }
        };

        runScan();

        assertThat(bank.readAfterCount).isBetween(1, 24);
        assertThat(failureCount).isZero();
    }

    @Test
    void discardsAPageThatFailsItsProof() {
        fillLog(8, PEAK_RATE, index -> index);
        BiConsumer<String, Consumer<ReadResult>> readBank = bank.readAfter;
        // Another server has a copy of the overlap, and then omits an entry. It answers after the earlier pages'
        // proofs.
        bank.readAfter = (receiptId, onResult) -> readBank.accept(
                receiptId,
                result -> fixture.loop.schedule(1_000, () -> {
                    ReadResult.Page page = (ReadResult.Page) result;
                    bank.probeOverride = Optional.of(new ReadResult.Page(List.of(), ""));
                    fixture.loop.schedule(500, () -> bank.probeOverride = Optional.empty());
                    onResult.accept(new ReadResult.Page(
                            page.receipts().subList(0, page.receipts().size() - 1), page.nextCursor()));
                }));

        runScan();

        assertThat(bank.readAfterCount).isPositive();
    }

    /** Logs {@code pageCount} pages that another gateway has sent at {@code rate}. It states the {@code statedIndex} of each mark. */
    private void fillLog(int pageCount, int rate, IntUnaryOperator statedIndex) {
        RateUsage.Builder usage = RateUsage.newBuilder().setProvider(fixture.providerId);
        for (int index = 1; index < pageCount * PAGE_SIZE; index++) {
            Receipt receipt = bank.recordArrival(GatewayFixture.createBody("k" + index));
            if (index % ReceiptMarks.RECEIPTS_PER_MARK == 0) {
                usage.addMarks(ReceiptMark.newBuilder()
                        .setReceiptId(receipt.getReceiptId())
                        .setSentAtMs(statedIndex.applyAsInt(index) * 1_000L / rate));
            }
        }
        fixture.deliver(
                0,
                1,
                Envelope.newBuilder()
                        .setRecorderProbeReply(RecorderProbeReply.newBuilder()
                                .addPeerProbes(RecorderProbe.newBuilder().addRateUsages(usage))));
    }

    /** Returns the milliseconds that a scan of the whole log takes. */
    private long runScan() {
        long startMs = fixture.loop.monotonicMillis();
        requestPage();
        finishScan();
        return fixture.loop.monotonicMillis() - startMs;
    }

    private void finishScan() {
        for (int step = 0; step < 6_000 && !(isComplete && scannedIds.size() >= bank.receipts.size()); step++) {
            fixture.loop.advance(10);
        }
        assertThat(isComplete).as("the scan is complete").isTrue();
        assertThat(scannedIds.size()).isEqualTo(bank.receipts.size());
        assertThat(scannedIds.equals(
                        bank.receipts.stream().map(Receipt::getReceiptId).toList()))
                .as("the scan has every entry once, in order")
                .isTrue();
    }

    private void requestPage() {
        fixture.deliver(
                0,
                1,
                Envelope.newBuilder()
                        .setReceiptRead(ReceiptRead.newBuilder()
                                .setScan(ReceiptScan.getDefaultInstance())
                                .setBankIdentity(BankIdentity.newBuilder()
                                        .addAnchors(AnchorReceipt.newBuilder()
                                                .setIdempotencyKey("anchor")
                                                .setReceiptId("r0")))
                                .setCursor(cursor)));
    }

    private void receivePage(ReceiptPage page) {
        if (page.getFailed()) {
            failureCount++;
        } else {
            ReceiptPages.readReceipts(page).forEach(receipt -> scannedIds.add(receipt.getReceiptId()));
            cursor = page.getLogCursor().toByteString();
            isComplete = page.getNextCursor().isEmpty();
        }
        fixture.loop.schedule(isComplete ? 1_000 : 24, this::requestPage);
    }
}
