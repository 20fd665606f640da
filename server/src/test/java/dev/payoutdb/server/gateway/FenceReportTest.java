package dev.payoutdb.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.BatchQuery;
import dev.payoutdb.core.proto.BatchReport;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Pull;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.core.proto.Receipt;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The answer to a query about all pulls, in which a pull without a status is attested as abandoned. */
class FenceReportTest {
    private final GatewayFixture fixture = new GatewayFixture(1, Map.of());

    @Test
    void listsAWrittenPullAndCoversAnAbandonedOne() {
        fixture.announcePrimary(0, 1);
        Pull written = writeBatch(1);
        Pull unanswered = fixture.awaitPull();

        BatchReport report = queryAllPulls();

        assertThat(report.getStatusesList()).singleElement().satisfies(status -> {
            assertThat(status.getPull()).isEqualTo(written.getPull());
            assertThat(status.getReceiptsList())
                    .extracting(Receipt::getIdempotencyKey)
                    .containsExactly("key-1");
        });
        assertThat(report.getAttestedRange().getEndSequence())
                .isEqualTo(unanswered.getPull().getSequence() + 1);
        fixture.handOver(unanswered, 2, 1, "key-2");
        assertThat(fixture.query(2, unanswered.getPull()).getState()).isEqualTo(PullStatus.State.ABANDONED);
    }

    @Test
    void excludesAnOpenPullOfTheNewEpochFromTheAnswerToADuplicate() {
        queryAllPulls();
        Pull open = fixture.awaitPull();

        assertThat(queryAllPulls().getAttestedRange().getEndSequence())
                .isLessThanOrEqualTo(open.getPull().getSequence());
    }

    @Test
    void coversOnlyTheListedPullsWhenTooManyAreWritten() {
        fixture.announcePrimary(0, 1);
        List<Long> writtenSequences = LongStream.rangeClosed(1, 100)
                .mapToObj(position -> writeBatch(position).getPull().getSequence())
                .toList();

        BatchReport report = queryAllPulls();

        assertThat(report.getStatusesList())
                .hasSizeBetween(1, 99)
                .extracting(status -> status.getPull().getSequence())
                .isEqualTo(writtenSequences.stream()
                        .filter(sequence ->
                                sequence >= report.getAttestedRange().getFloorSequence())
                        .toList());
    }

    private Pull writeBatch(long position) {
        Pull pull = fixture.awaitPull();
        fixture.handOver(pull, position, 1, "key-" + position);
        fixture.loop.advance(200);
        return pull;
    }

    private BatchReport queryAllPulls() {
        fixture.deliver(
                0,
                2,
                Envelope.newBuilder()
                        .setBatchQuery(BatchQuery.newBuilder().setEpoch(2).setAllPulls(true)));
        return fixture.takeSent(Envelope.MessageCase.BATCH_REPORT)
                .getLast()
                .envelope()
                .getBatchReport();
    }
}
