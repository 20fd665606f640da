package dev.payoutdb.server.gateway.nacha;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteSource;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.MemoryRows;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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
    void ordersTheSubmissionsOfConcurrentGateways() throws Exception {
        try (Archive archive = new RailOptions(getOptions()).openArchive();
                ExecutorService executor = Executors.newCachedThreadPool()) {
            new SegmentStore(archive).initializeLog("sftp://bank", new SystemEnvironment());
            List<Callable<List<String>>> writers = Collections.nCopies(WRITER_COUNT, () -> {
                RailLog log = openLog(archive);
                List<String> references = new ArrayList<>();
                for (int count = 0; count < 5; count++) {
                    references.add(log.submitPayouts(
                                    List.of(RailFixture.createPayout("acme", "k", 1)
                                            .build()),
                                    () -> true)
                            .orElseThrow()
                            .getFirst()
                            .getReceiptId());
                }
                return references;
            });

            List<String> references = new ArrayList<>();
            for (Future<List<String>> result : executor.invokeAll(writers)) {
                references.addAll(result.get());
            }

            assertThat(references).hasSize(5 * WRITER_COUNT).doesNotHaveDuplicates();
            assertThat(openLog(archive).lookUpReceipts(List.of(Employers.toStoredId("acme", "k"))))
                    .extracting(Receipt::getReceiptId)
                    .containsExactlyInAnyOrderElementsOf(references);
        }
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
