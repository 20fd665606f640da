package dev.payoutdb.server.node.state;

import static dev.payoutdb.server.node.state.TestRecords.applyBatch;
import static dev.payoutdb.server.node.state.TestRecords.applyReceipt;
import static dev.payoutdb.server.node.state.TestRecords.applyRecord;
import static dev.payoutdb.server.node.state.TestRecords.loseAndResolve;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.node.admin.AdminListings;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryIndexesTest {
    private static final int PAYOUT_COUNT = 30_000;
    private static final int CLOCK_STEP_INDEX = 25_000;

    private ShardState state;

    @ParameterizedTest(name = "isMigrated={0}")
    @ValueSource(booleans = {false, true})
    void listsExactlyTheMatchesWithoutReadingTheWholeHistory(boolean isMigrated, @TempDir Path directory) {
        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            state = new ShardState(store, "cluster", 0);
            addPayouts(store);
            if (isMigrated) {
                downgradeToVersion2(store);
                state = new ShardState(store, "cluster", 0);
            }

            for (PayoutState result : List.of(PayoutState.CANCELLED, PayoutState.DECLINED)) {
                assertThat(countPages(
                                PayoutListing.newBuilder().setState(result), payout -> payout.getState() == result))
                        .isEqualTo(1);
            }
            assertThat(countPages(9_000, 9_010)).isLessThanOrEqualTo(3);
            // The clock passes these times twice.
            assertThat(countPages(16_000, 16_010)).isBetween(4, 8);
            assertThat(countPages(1, PAYOUT_COUNT)).isGreaterThanOrEqualTo(PAYOUT_COUNT / 2_000);
        }
    }

    private void addPayouts(KeyValueStore store) {
        Random random = new Random(1);
        for (int index = 0; index < PAYOUT_COUNT; index++) {
            String key = "key-" + index;
            applyRecord(
                    state,
                    LogRecord.newBuilder()
                            .setPayout(PayoutEvidence.newBuilder()
                                    .setIdempotencyKey(key)
                                    .setAccountId("account")
                                    .setAmountMinor(1)
                                    .setCurrency("USD")),
                    1 + index - (index < CLOCK_STEP_INDEX ? 0 : 10_000));
            switch (random.nextInt(500)) {
                case 0 -> loseAndResolve(state, key, PayoutState.CANCELLED);
                case 1 -> {
                    applyBatch(state, key);
                    applyReceipt(state, key, true);
                }
                case 2 -> {
                    loseAndResolve(state, key, PayoutState.CANCELLED);
                    store.write(state.freezeGeneration());
                    applyReceipt(state, key, false);
                }
                default -> {}
            }
        }
    }

    private void downgradeToVersion2(KeyValueStore store) {
        store.write(state.freezeGeneration());
        for (char prefix :
                List.of(StateLayout.CANCELLED_PREFIX, StateLayout.DECLINED_PREFIX, StateLayout.CREATION_TIME_PREFIX)) {
            StateLayout.convertRows(store, prefix, row -> List.of(new Mutation(row.key(), null)));
        }
        store.write(List.of(new Mutation(
                StateLayout.HEADER_KEY,
                state.tables.header.setFormatVersion(2).build().toByteArray())));
    }

    private int countPages(long sinceMs, long beforeMs) {
        return countPages(
                PayoutListing.newBuilder().setCreatedSinceMs(sinceMs).setCreatedBeforeMs(beforeMs),
                payout -> payout.getCreatedAtMs() >= sinceMs && payout.getCreatedAtMs() < beforeMs);
    }

    /** Checks that the listing has exactly the payouts that satisfy {@code isExpected}. */
    private int countPages(PayoutListing.Builder listing, Predicate<StoredPayout> isExpected) {
        List<StoredPayout> listed = new ArrayList<>();
        int pageCount = 0;
        AdminReply.Builder reply;
        do {
            reply = new AdminListings(state)
                    .list(AdminRequest.newBuilder()
                            .setListPayouts(listing.setLimit(2_000))
                            .build());
            listed.addAll(reply.getPayoutsList());
            listing.setAfterPosition(reply.getNextPosition());
            pageCount++;
        } while (reply.hasNextPosition());
        assertThat(listed)
                .isNotEmpty()
                .isEqualTo(IntStream.range(0, PAYOUT_COUNT)
                        .mapToObj(index -> state.getPayout("key-" + index))
                        .filter(isExpected)
                        .toList());
        return pageCount;
    }
}
