package dev.payoutdb.server.node.reads;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.ChangePage;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.ReadQuery;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.gateway.ManualLoop;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.StateView;
import dev.payoutdb.server.node.state.ledger.TokenCheck;
import dev.payoutdb.server.protocol.HiddenPauseClock;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeFilterTest {
    private static final long EPOCH = 1;
    private static final ReadQuery QUERY = ReadQuery.newBuilder()
            .setKind(ReadQuery.Kind.ACCOUNT)
            .setAccountId("account")
            .build();

    private final ChangeFilter filter =
            new ChangeFilter(new AppliedPositionState(), new HiddenPauseClock(new ManualLoop()));
    private long appliedPosition = 1;

    @Test
    void overlappingPagesDoNotFillTheFilter() {
        List<Integer> hashes = createHashes(ChangeFilter.MAX_HASH_COUNT / 10);
        for (int endPosition = 2; endPosition < 20; endPosition++) {
            addPage(endPosition, hashes);
        }
        assertThat(filter.findResumePoint()).isEqualTo(Protos.createPoint(EPOCH, 19));
    }

    @Test
    void fullFilterResumesOnlyWhenTheLastChangeOfItsRowsIsApplied() {
        List<Integer> hashes = createHashes(ChangeFilter.MAX_HASH_COUNT);
        addPage(2, hashes);
        addPage(3, hashes);
        appliedPosition = 2;
        assertThat(filter.findResumePoint()).isNull();
        appliedPosition = 3;
        assertThat(filter.findResumePoint()).isNotNull();
    }

    @Test
    void rowIsUnchangedExactlyFromItsLastChange() {
        List<Integer> hashes = List.of(ChangeHashes.hashAccount(QUERY.getAccountId()));
        addPage(2, hashes);
        addPage(4, hashes);
        addPage(6, List.of());
        for (appliedPosition = 1; appliedPosition <= 6; appliedPosition++) {
            filter.synchronize();
            assertThat(filter.isUnchanged(QUERY))
                    .as("appliedPosition=%d", appliedPosition)
                    .isEqualTo(appliedPosition >= 4);
        }
    }

    private static List<Integer> createHashes(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    private void addPage(long endPosition, List<Integer> hashes) {
        ChangePage page = ChangePage.newBuilder()
                .setAfterPosition(appliedPosition)
                .setEndPosition(endPosition)
                .addAllHashes(hashes)
                .build();
        assertThat(filter.addPage(page, Protos.createPoint(EPOCH, endPosition), 0))
                .isFalse();
    }

    private final class AppliedPositionState implements StateView {
        @Override
        public LogPoint getApplied() {
            return Protos.createPoint(EPOCH, appliedPosition);
        }

        @Override
        public Optional<Blocker> findBlocker(ShardOperation operation) {
            return Optional.empty();
        }

        @Override
        public TokenCheck checkToken(LogPoint token) {
            throw new UnsupportedOperationException();
        }

        @Override
        public StoredPayout findPayout(String idempotencyKey) {
            throw new UnsupportedOperationException();
        }

        @Override
        public StoredAccount findAccount(String accountId) {
            throw new UnsupportedOperationException();
        }

        @Override
        public String findClaim(String idempotencyKey) {
            throw new UnsupportedOperationException();
        }
    }
}
