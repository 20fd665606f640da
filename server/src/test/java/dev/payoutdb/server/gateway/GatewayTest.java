package dev.payoutdb.server.gateway;

import static dev.payoutdb.core.proto.PullStatus.State.ABANDONED;
import static dev.payoutdb.core.proto.PullStatus.State.NOT_ATTESTED;
import static dev.payoutdb.core.proto.PullStatus.State.WRITING;
import static dev.payoutdb.core.proto.PullStatus.State.WRITTEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Pull;
import dev.payoutdb.core.proto.PullId;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.server.gateway.FakeBank.Behavior;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayTest {
    private final GatewayFixture fixture = new GatewayFixture(1, Map.of());
    private final ManualLoop loop = fixture.loop;
    private final FakeBank bank = fixture.bank;
    private Pull pull;

    @BeforeEach
    void awaitFirstPull() {
        fixture.announcePrimary(0, 1);
        pull = fixture.awaitPull();
    }

    @Test
    void sendsADuplicatedHandoverOnceAndReportsItsReceipts() {
        for (int delayMs : new int[] {0, 10, 100, 100}) {
            fixture.handOver(pull, 7, 0, "a", "b");
            loop.advance(delayMs);
        }
        assertThat(bank.getArrivedKeys()).containsExactly("a", "b");
        List<PullStatus> reports = fixture.takeReports();
        assertThat(reports).containsExactly(fixture.query(1, pull.getPull()));
        assertThat(reports.getFirst().getState()).isEqualTo(WRITTEN);
        assertThat(reports.getFirst().getReceipts(0).getRequestHash())
                .isEqualTo(RequestHash.compute(GatewayFixture.createBody("a")));
        assertThat(reports.getFirst().getReceipts(0).getBody()).isEmpty();
    }

    @Test
    void neverSendsAHandoverThatArrivesAfterItsPullWasAttested() {
        assertThat(getState(1, pull)).isEqualTo(ABANDONED);
        fixture.handOver(pull, 7, 0, "a");
        assertNothingArrives();
    }

    @Test
    void pullsAQuietShardAgainOnlyAfterItsLastBatchIsWritten() {
        loop.advance(100);
        fixture.handOver(pull, 7, 0, "a");
        loop.advance(5);
        assertThat(fixture.takeSent(Envelope.MessageCase.PULL)).isEmpty();
        assertThat(getState(1, pull)).isEqualTo(WRITING);
        loop.advance(5);
        assertThat(fixture.takeSent(Envelope.MessageCase.PULL)).hasSize(1);
    }

    @Test
    void neverSendsAQueuedBatchAfterAttestingIt() {
        fixture.handOver(pull, 7, 0, "a");
        assertThat(getState(1, pull)).isEqualTo(ABANDONED);
        assertNothingArrives();
    }

    @Test
    void neverIssuesASequenceThatItHasAttested() {
        assertThat(fixture.query(1, pull.getPull().toBuilder().setSequence(2).build())
                        .getState())
                .isEqualTo(ABANDONED);
        fixture.handOver(pull, 0, 0);
        assertThat(fixture.awaitPull().getPull().getSequence()).isGreaterThan(2);
    }

    @Test
    void doesNotAttestOrSendAForgottenBatch() {
        fixture.handOver(pull, 7, 0, "a");
        Pull next = fixture.awaitPull();
        loop.advance(100);
        fixture.handOver(next, 0, next.getPull().getSequence());
        assertThat(getState(1, pull)).isEqualTo(NOT_ATTESTED);
        fixture.handOver(pull, 7, 0, "a");
        loop.advance(100);
        assertThat(bank.getArrivedKeys()).containsExactly("a");
        assertThat(getState(1, pull)).isEqualTo(NOT_ATTESTED);
    }

    @Test
    void raisesTheFloorItselfInsteadOfGrowingWithoutBound() {
        PullTable table = new PullTable();
        for (int count = 0; count <= PullTable.MAX_WRITTEN_PULLS; count++) {
            long sequence = table.issueSequence();
            assertThat(table.acceptHandover(sequence) && table.beginWrite(sequence))
                    .isTrue();
        }
        assertThat(table.getWrittenCount()).isEqualTo(PullTable.MAX_WRITTEN_PULLS);
        assertThat(table.attest(1)).isEqualTo(NOT_ATTESTED);
        assertThat(table.attest(2)).isEqualTo(WRITING);
    }

    @Test
    void countsTheSendDeadlineFromThePullAndChecksItAfterAPause() {
        loop.advance(900);
        fixture.handOver(pull, 7, 0, "a");
        loop.pause(100);
        assertNothingArrives();
        assertThat(takeReportedStates(pull)).containsExactly(ABANDONED);
    }

    @Test
    void writesNothingAfterASuspensionBeyondTheSendDeadline() {
        fixture.handOver(pull, 7, 0, "a");
        loop.suspend(5_000);
        assertNothingArrives();
        assertThat(takeReportedStates(pull)).containsExactly(ABANDONED);
    }

    @Test
    void answersWritingWhileTheRequestIsInFlight() {
        fixture.handOver(pull, 7, 0, "a");
        loop.advance(10);
        assertThat(getState(2, pull)).isEqualTo(WRITING);
        loop.advance(100);
        assertThat(fixture.takeSent(Envelope.MessageCase.BATCH_REPORT))
                .extracting(GatewayFixture.Sent::peer)
                .containsExactly("node-0-1");
    }

    @ParameterizedTest
    @CsvSource({"THROTTLE, REFUSED", "NOT_WRITTEN, ABANDONED", "LOSE_REPLY, WRITTEN"})
    void abandonsAWrittenBatchOnlyWithProofAndNeverRetries(Behavior behavior, PullStatus.State expectedState) {
        bank.nextBehavior = () -> behavior;
        fixture.handOver(pull, 7, 0, "a");
        loop.advance(100);
        fixture.handOver(pull, 7, 0, "a");
        loop.advance(5_000);
        assertThat(bank.requestSizes).hasSize(1);
        assertThat(takeReportedStates(pull)).containsOnly(expectedState);
        assertThat(getState(1, pull)).isEqualTo(expectedState);
    }

    @Test
    void fencesTheOldEpochAndPullsFromTheNewPrimaryAtOnce() {
        fixture.handOver(pull, 7, 0, "a");
        fixture.query(2, PullId.getDefaultInstance());
        fixture.announcePrimary(0, 1);
        loop.advance(5);
        assertThat(fixture.takeSent(Envelope.MessageCase.PULL)).singleElement().satisfies(message -> {
            assertThat(message.peer()).isEqualTo("node-0-1");
            assertThat(message.envelope().getPull().getEpoch()).isEqualTo(2);
        });
        assertNothingArrives();
    }

    @Test
    void asksAllNodesForThePrimaryWhenAPullIsUnanswered() {
        fixture.sent.clear();
        loop.advance(500);
        assertThat(fixture.takeSent(Envelope.MessageCase.STATUS_QUERY))
                .as("the periodic poll")
                .hasSize(2)
                .allMatch(sent -> sent.envelope().getStatusQuery().hasReachability());
        assertThat(fixture.sent).isEmpty();
        loop.advance(300);
        assertThat(fixture.takeSent(Envelope.MessageCase.STATUS_QUERY))
                .extracting(GatewayFixture.Sent::peer)
                .containsExactly("node-0-0", "node-0-1");
    }

    @Test
    void stopsPullingAndReturnsItsBatchesWhileTheProviderIsUnreachable() {
        bank.ready = false;
        fixture.handOver(pull, 7, 0, "a");
        assertNothingArrives();
        assertThat(fixture.takeSent(Envelope.MessageCase.PULL)).isEmpty();
        assertThat(fixture.takeReports()).extracting(PullStatus::getState).containsExactly(ABANDONED);
        bank.ready = true;
        fixture.awaitPull();
    }

    @Test
    void returnsABatchThatExceedsALoweredLimit() {
        bank.limits = new BankProvider.Limits(2, 0);
        fixture.handOver(pull, 7, 0, "a", "b", "c");
        assertThat(fixture.awaitPull().getMaxPayouts()).isEqualTo(2);
        assertThat(fixture.takeReports()).extracting(PullStatus::getState).containsExactly(ABANDONED);
    }

    @Test
    void successorAttestsFromTheFinalListAlsoForAPullWithoutHandover() {
        fixture.handOver(pull, 7, 0, "a");
        Pull unanswered = fixture.awaitPull();
        AtomicBoolean stopped = new AtomicBoolean();
        fixture.gateway.stop(() -> stopped.set(true));
        loop.advance(10);
        assertThat(stopped).isFalse();
        loop.advance(100);
        assertThat(stopped)
                .as("stopped while the primary may still answer the pull")
                .isFalse();
        loop.advance(unanswered.getSendDeadlineMs());
        assertThat(stopped).isTrue();
        assertThat(fixture.takeSent(Envelope.MessageCase.PULL)).isEmpty();

        fixture.startIncarnation();
        assertThat(getState(2, unanswered)).isEqualTo(ABANDONED);
        assertThat(getState(2, pull)).isEqualTo(WRITTEN);
        assertThat(fixture.query(2, pull.getPull()).getReceiptsCount()).isEqualTo(1);
        fixture.handOver(unanswered, 9, 0, "b");
        loop.advance(100);
        assertThat(bank.getArrivedKeys()).containsExactly("a");
    }

    @Test
    void stopsInBoundedTimeAndListsAHeldRequestAsWritten() {
        bank.latencyMs = 60_000;
        fixture.handOver(pull, 7, 0, "a");
        loop.advance(10);
        AtomicBoolean stopped = new AtomicBoolean();
        fixture.gateway.stop(() -> stopped.set(true));
        loop.advance(6_000);
        assertThat(stopped).isTrue();
        fixture.startIncarnation();
        assertThat(getState(1, pull)).isEqualTo(WRITTEN);
    }

    @Test
    void successorOfACrashedGatewayAttestsOnlyStoredReceipts() {
        fixture.handOver(pull, 7, 0, "a");
        Pull next = fixture.awaitPull();
        loop.advance(100);
        fixture.rows.flush();
        fixture.handOver(next, 9, 0, "b");
        loop.advance(100);
        fixture.startIncarnation();
        assertThat(fixture.query(1, pull.getPull()).getReceiptsCount()).isEqualTo(1);
        assertThat(getState(1, next)).isEqualTo(NOT_ATTESTED);
    }

    private List<PullStatus.State> takeReportedStates(Pull reportedPull) {
        return fixture.takeReports().stream()
                .filter(status -> status.getPull().equals(reportedPull.getPull()))
                .map(PullStatus::getState)
                .toList();
    }

    private PullStatus.State getState(long epoch, Pull queriedPull) {
        return fixture.query(epoch, queriedPull.getPull()).getState();
    }

    private void assertNothingArrives() {
        loop.advance(3_000);
        assertThat(bank.requestSizes).isEmpty();
    }
}
