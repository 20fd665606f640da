package dev.payoutdb.server.gateway.nacha;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteSource;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.MemoryRows;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What every archive must do. */
abstract class ArchiveContract {
    private static final int WRITER_COUNT = 8;

    abstract Map<String, String> getOptions();

    @Test
    void storesAnObjectOnce() throws IOException {
        byte[] content = new byte[3 << 20];
        new SplittableRandom(1).nextBytes(content);
        try (Archive archive = new RailOptions(getOptions()).openArchive()) {
            assertThat(archive.hasObject("a")).isFalse();
            assertThat(archive.openObject("a")).isEmpty();

            assertThat(archive.createObject("a", ByteSource.wrap(content))).isTrue();
            assertThat(archive.createObject("a", ByteSource.wrap(new byte[1]))).isFalse();

            assertThat(archive.hasObject("a")).isTrue();
            try (InputStream input = archive.openObject("a").orElseThrow()) {
                assertThat(input.readAllBytes()).isEqualTo(content);
            }
        }
    }

    @Test
    void findsALaterObjectWithAPrefix() throws IOException {
        try (Archive archive = new RailOptions(getOptions()).openArchive()) {
            for (String name : List.of("log-1", "log-5", "report-1")) {
                archive.createObject(name, ByteSource.wrap(new byte[1]));
            }

            assertThat(archive.hasObjectAfter("log-", "log-2")).isTrue();
            assertThat(archive.hasObjectAfter("log-", "log-5")).isFalse();
        }
    }

    @Test
    void queuesEachKeyOfConcurrentGatewaysOnce() throws Exception {
        try (Archive archive = new RailOptions(getOptions()).openArchive();
                ExecutorService executor = Executors.newCachedThreadPool()) {
            new SegmentStore(archive).initializeLog("sftp://bank", new SystemEnvironment());
            List<PayoutRequest> payouts = IntStream.range(0, 40)
                    .mapToObj(index ->
                            RailFixture.createPayout("acme", "k" + index, 1).build())
                    .toList();
            List<Callable<Set<String>>> writers = IntStream.range(0, WRITER_COUNT)
                    .<Callable<Set<String>>>mapToObj(
                            writer -> () -> submitPayouts(archive, writer % 2 == 0 ? payouts : payouts.reversed()))
                    .toList();

            List<Future<Set<String>>> results = executor.invokeAll(writers);

            List<String> logged =
                    openLog(archive)
                            .lookUpReceipts(payouts.stream()
                                    .map(PayoutRequest::getIdempotencyKey)
                                    .toList())
                            .stream()
                            .map(ArchiveContract::describeReceipt)
                            .toList();
            assertThat(logged)
                    .hasSameSizeAs(payouts)
                    .map(text -> text.substring(0, text.indexOf(' ')))
                    .doesNotHaveDuplicates();
            for (Future<Set<String>> result : results) {
                assertThat(result.get()).containsExactlyInAnyOrderElementsOf(logged);
            }
        }
    }

    private static Set<String> submitPayouts(Archive archive, List<PayoutRequest> payouts) throws IOException {
        RailLog log = openLog(archive);
        Set<String> references = new HashSet<>();
        for (PayoutRequest payout : payouts) {
            references.add(describeReceipt(
                    log.submitPayouts(List.of(payout), () -> true).orElseThrow().getFirst()));
        }
        return references;
    }

    private static String describeReceipt(Receipt receipt) {
        return receipt.getReceiptId() + " " + receipt.getIdempotencyKey();
    }

    private static RailLog openLog(Archive archive) throws IOException {
        SegmentStore segments = new SegmentStore(archive);
        RailLog log = new RailLog(
                segments,
                new MemoryRows(),
                new BankReferences(segments.readOpening().getArchiveId()),
                new SystemEnvironment());
        log.catchUp();
        return log;
    }
}
