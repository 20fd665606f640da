package dev.payoutdb.server.node.state;

import static dev.payoutdb.server.node.state.TestRecords.applyPayout;
import static dev.payoutdb.server.node.state.TestRecords.applyReceipt;
import static dev.payoutdb.server.node.state.TestRecords.applyRecord;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LedgerMembership;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.RecoveredBody;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.node.state.ledger.LedgerRanges;
import dev.payoutdb.server.node.state.ledger.RecentTotals;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.store.TotalSet;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerRangeTest {
    private KeyValueStore store;
    private ShardState state;

    @BeforeEach
    void openState(@TempDir Path directory) {
        store = RocksKeyValueStore.open(directory);
        state = new ShardState(store, "cluster", 0);
        startEpoch(0, 0);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void changesNoRowForTheEntriesOfAWholeGap() {
        for (int index = 0; index < 1_000; index++) {
            applyPayout(state, "key-" + index, "");
        }
        store.write(state.freezeGeneration());

        startEpoch(301, getPosition());

        assertThat(state.tables.getDirtyBytes()).isZero();
        assertThat(state.getPayout("key-299").getLedgersList()).isEmpty();
        StoredPayout entry = state.getPayout("key-300");
        assertThat(entry.getLedgersList()).containsExactly(LedgerRanges.createMembership(2, 302));
        assertThat(entry.getGapStatus()).isEqualTo(GapStatus.RECOVERED);
        assertThat(entry.getVersion()).isEqualTo(getPosition());
        // An operator's action names the version that was shown.
        assertThat(state.getVersion(state.getPayoutView("key-300"))).isEqualTo(getPosition());
    }

    @Test
    void reopensAnEntryOfTheWholeRangeWhoseRecoveredBodyLiesAfterIt() {
        applyPayout(state, "key", "");
        startEpoch(1, 1);
        recoverBody("key");

        startEpoch(1, 3);

        StoredPayout entry = state.getPayout("key");
        assertThat(entry.getGapStatus()).isEqualTo(GapStatus.UNRESOLVED);
        assertThat(entry.getBody()).isEmpty();
        assertThat(entry.getLedgersList())
                .extracting(LedgerMembership::getLedgerEpoch)
                .containsExactly(2L, 3L);
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3})
    void keepsTheTotalsOfOverlappingLedgersEqualToTheirEntriesAcrossRestarts(long seed) {
        Random random = new Random(seed);
        List<String> keys = new ArrayList<>();
        for (int index = 0; index < 4_000; index++) {
            keys.add("key-" + index);
            applyRecord(
                    state,
                    LogRecord.newBuilder()
                            .setPayout(PayoutEvidence.newBuilder()
                                    .setIdempotencyKey(keys.getLast())
                                    .setAccountId("account-" + random.nextInt(50))
                                    .setAmountMinor(random.nextLong(Long.MAX_VALUE))
                                    .setCurrency(random.nextBoolean() ? "USD" : "EUR")));
            applyReceipt(state, keys.get(random.nextInt(keys.size())), random.nextBoolean());
            recoverBody(keys.get(random.nextInt(keys.size())));
            if (random.nextInt(300) == 0) {
                long replayPosition = random.nextLong(getPosition());
                startEpoch(
                        replayPosition,
                        random.nextBoolean() ? getPosition() : random.nextLong(replayPosition, getPosition()));
            } else if (random.nextInt(1_500) == 0) {
                store.write(state.freezeGeneration());
                state = new ShardState(store, "cluster", 0);
            }
        }

        List<StoredPayout> payouts = keys.stream().map(state::getPayout).toList();
        assertThat(state.getLedgers().getAll()).hasSizeGreaterThan(5).allSatisfy(ledger -> {
            TotalSet expected = new TotalSet(List.of());
            for (StoredPayout payout : payouts) {
                boolean isListed = PayoutRules.getEntryPosition(payout, ledger.getEpoch()) != 0;
                if (payout.getCommitPosition() > ledger.getStart().getReplayPosition()) {
                    assertThat(isListed).isEqualTo(payout.getCommitPosition() <= ledger.getEndPosition());
                }
                if (isListed) {
                    expected.add(payout.getEvidence(), payout.getState(), payout.getGapStatus(), 1);
                }
            }
            assertThat(ledger.toStored().getTotalsList()).isEqualTo(expected.toTotals());
        });
    }

    @Test
    void forgetsABucketWhoseSlotIsReused() {
        RecentTotals totals = new RecentTotals(0);
        totals.findTotals(1).add(PayoutEvidence.getDefaultInstance(), PayoutState.PENDING, GapStatus.RECOVERED, 1);

        TotalSet reused = totals.findTotals((long) RecentTotals.BUCKET_COUNT * RecentTotals.BUCKET_POSITIONS + 1);

        assertThat(reused.toTotals()).isEmpty();
        assertThat(totals.findTotals(RecentTotals.BUCKET_POSITIONS)).isNull();
        assertThat(totals.findTotals(RecentTotals.BUCKET_POSITIONS + 1)).isNotNull();
    }

    private long getPosition() {
        return state.getApplied().getPosition();
    }

    private void startEpoch(long replayPosition, long wholeThroughPosition) {
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setEpochStart(EpochStart.newBuilder()
                                .setReplayPosition(replayPosition)
                                .setWholeThroughPosition(wholeThroughPosition)));
    }

    private void recoverBody(String key) {
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setRecoveredBody(RecoveredBody.newBuilder()
                                .setIdempotencyKey(key)
                                .setStatus(GapStatus.RECOVERED)));
    }
}
