package dev.payoutdb.server.node.state;

import static dev.payoutdb.server.node.state.TestRecords.applyBatch;
import static dev.payoutdb.server.node.state.TestRecords.applyOutcome;
import static dev.payoutdb.server.node.state.TestRecords.applyPayout;
import static dev.payoutdb.server.node.state.TestRecords.applyReceipt;
import static dev.payoutdb.server.node.state.TestRecords.applyRecord;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.ListingPlan;
import dev.payoutdb.core.proto.ActionListing;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.ChangeListing;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.RecoveredBody;
import dev.payoutdb.core.proto.StoredOperatorAction;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.node.admin.AdminListings;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminListingsTest {
    private final List<String> keys = new ArrayList<>();
    private KeyValueStore store;
    private ShardState state;

    @BeforeEach
    void openState(@TempDir Path directory) {
        store = RocksKeyValueStore.open(directory);
        state = new ShardState(store, "cluster", 0);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    /** The second gap has recovered bodies of the first, whose entries are not at their commit positions. */
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2})
    void everyFilterListsExactlyItsLedgerEntries(long seed) {
        Random random = new Random(seed);
        addPayouts(50, random);
        long firstEpoch = loseRecords(() -> addPayouts(6_000, random));
        long secondEpoch = loseRecords(() -> {
            recoverBodies(random);
            addPayouts(500, random);
        });
        recoverBodies(random);
        keys.stream()
                .filter(key -> state.getPayout(key).getGapStatus() == GapStatus.RECOVERED && random.nextBoolean())
                .forEach(key -> applyReceipt(state, key, false));
        addPayouts(50, random);

        for (long epoch : List.of(firstEpoch, secondEpoch)) {
            for (PayoutState payoutState : List.of(
                    PayoutState.PAYOUT_STATE_UNSPECIFIED,
                    PayoutState.PENDING,
                    PayoutState.UNCERTAIN,
                    PayoutState.PAID,
                    PayoutState.CANCELLED)) {
                for (GapStatus status :
                        List.of(GapStatus.GAP_STATUS_UNSPECIFIED, GapStatus.UNRESOLVED, GapStatus.RECOVERED)) {
                    PayoutListing filter = PayoutListing.newBuilder()
                            .setLedgerEpoch(epoch)
                            .setState(payoutState)
                            .setGapStatus(status)
                            .setLimit(random.nextInt(100, 3_000))
                            .build();
                    assertThat(listAllPages(filter)).as("%s", filter).isEqualTo(selectEntries(filter));
                }
            }
        }
    }

    @Test
    void listsARecoveredBodyAsAChange() {
        loseRecords(() -> addPayout("key"));
        ChangeListing.Builder cursor = ChangeListing.newBuilder()
                .setLimit(10)
                .setEpoch(state.getApplied().getEpoch());
        assertThat(readChanges(cursor)).containsExactly(GapStatus.UNRESOLVED);

        recoverBody("key");

        assertThat(readChanges(cursor)).containsExactly(GapStatus.RECOVERED);
    }

    /** Advances {@code cursor} to the feed's end, and returns the gap status of each change. */
    private List<GapStatus> readChanges(ChangeListing.Builder cursor) {
        List<GapStatus> statuses = new ArrayList<>();
        AdminReply.Builder page;
        do {
            page = new AdminListings(state)
                    .list(AdminRequest.newBuilder().setListChanges(cursor).build());
            page.getPayoutsList().forEach(payout -> statuses.add(payout.getGapStatus()));
            cursor.setAfterIndex(page.getNextPosition());
        } while (page.getMoreChanges());
        return statuses;
    }

    @Test
    void listsTheFewUnpaidEntriesOfALargeLedgerInOnePage() {
        addPayout("before");
        long epoch = loseRecords(() -> {
            for (int index = 0; index < 5_000; index++) {
                addPayout("paid-" + index);
            }
            addPayout("unsent");
        });
        keys.stream().filter(key -> key.startsWith("paid-")).forEach(key -> {
            recoverBody(key);
            applyReceipt(state, key, false);
        });

        AdminReply reply = listPage(PayoutListing.newBuilder()
                .setLedgerEpoch(epoch)
                .setGapStatus(GapStatus.UNRESOLVED)
                .setLimit(100));

        assertThat(reply.getPayoutsList()).containsExactly(state.getPayout("unsent"));
        assertThat(reply.hasNextPosition()).isFalse();
    }

    /** One scan of an index covers fewer positions than the uncertain payouts span. */
    @Test
    void skipsNoEntryOfASparseIndexWhenItMergesTwo() {
        addPayout("before");
        long epoch = loseRecords(() -> {
            for (int position = 0; position < 100_000; position++) {
                applyRecord(
                        state,
                        LogRecord.newBuilder().setClaim(KeyClaim.newBuilder().setIdempotencyKey("claim-" + position)));
                if (position % 5_000 == 0) {
                    addPayout("uncertain-" + position);
                    loseRequest("uncertain-" + position);
                }
            }
            addPayout("unsent");
        });

        assertThat(listAllPages(PayoutListing.newBuilder()
                        .setLedgerEpoch(epoch)
                        .setLimit(100)
                        .build()))
                .isEqualTo(keys.subList(1, keys.size()));
    }

    @Test
    void listsOnlyTheNewestActionsWhetherOrNotTheyAreWritten() {
        List<Long> positions = new ArrayList<>();
        for (int index = 0; index < 30; index++) {
            addPayout("key-" + index);
            applyRecord(
                    state,
                    LogRecord.newBuilder()
                            .setOperatorAction(OperatorAction.newBuilder().setSetOutboxPaused(index % 2 == 0)));
            positions.add(state.getApplied().getPosition());
            if (index % 12 == 11) {
                store.write(state.freezeGeneration());
            }
        }

        for (int count : List.of(1, 6, 7, 20, 30, 31)) {
            AdminRequest request = AdminRequest.newBuilder()
                    .setListActions(
                            ActionListing.newBuilder().setNewestCount(count).setLimit(100))
                    .build();
            assertThat(new AdminListings(state).list(request).getActionsList())
                    .extracting(StoredOperatorAction::getPosition)
                    .isEqualTo(positions.subList(Math.max(0, 30 - count), 30));
        }
    }

    private List<String> selectEntries(PayoutListing filter) {
        return keys.stream()
                .map(state::getPayout)
                .filter(payout -> PayoutRules.getEntryPosition(payout, filter.getLedgerEpoch()) != 0
                        && ListingPlan.matches(filter, payout.getState(), payout.getGapStatus()))
                .sorted(Comparator.comparingLong(
                        payout -> PayoutRules.getEntryPosition(payout, filter.getLedgerEpoch())))
                .map(AdminListingsTest::getKey)
                .toList();
    }

    private List<String> listAllPages(PayoutListing filter) {
        AdminReply reply = listPage(filter.toBuilder());
        List<StoredPayout> payouts = new ArrayList<>(reply.getPayoutsList());
        while (reply.hasNextPosition()) {
            reply = listPage(filter.toBuilder().setAfterPosition(reply.getNextPosition()));
            payouts.addAll(reply.getPayoutsList());
        }
        return payouts.stream().map(AdminListingsTest::getKey).toList();
    }

    private static String getKey(StoredPayout payout) {
        return payout.getEvidence().getIdempotencyKey();
    }

    private AdminReply listPage(PayoutListing.Builder listing) {
        return new AdminListings(state)
                .list(AdminRequest.newBuilder().setListPayouts(listing).build())
                .build();
    }

    /** Puts the records that {@code writer} applies into the gap of a new epoch, and returns that epoch. */
    private long loseRecords(Runnable writer) {
        long replayPosition = state.getApplied().getPosition();
        writer.run();
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setEpochStart(EpochStart.newBuilder()
                                .setCause(PromotionCause.AUTOMATIC_FAILOVER)
                                .setReplayPosition(replayPosition)));
        long epoch = state.getApplied().getEpoch();
        for (LedgerUpdate.Step step : List.of(LedgerUpdate.Step.PROMOTED, LedgerUpdate.Step.RECONCILED)) {
            applyRecord(
                    state,
                    LogRecord.newBuilder()
                            .setLedgerUpdate(LedgerUpdate.newBuilder()
                                    .setLedgerEpoch(epoch)
                                    .setStep(step)));
        }
        assertThat(requireNonNull(state.getLedgers().find(epoch)).countUnresolved())
                .isPositive();
        return epoch;
    }

    /** Leaves about two thirds of the payouts pending, and the others uncertain. */
    private void addPayouts(int count, Random random) {
        for (int index = 0; index < count; index++) {
            String key = "key-" + keys.size();
            addPayout(key);
            if (random.nextInt(3) == 0) {
                loseRequest(key);
            }
        }
    }

    private void loseRequest(String key) {
        applyOutcome(state, applyBatch(state, key), BatchOutcome.Disposition.CLOSED);
    }

    private void recoverBodies(Random random) {
        for (String key : keys) {
            if (random.nextInt(5) == 0 && state.getPayout(key).getGapStatus() == GapStatus.UNRESOLVED) {
                recoverBody(key);
            }
        }
    }

    private void addPayout(String key) {
        keys.add(key);
        applyPayout(state, key, "");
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
