package dev.payoutdb.server.node.state;

import static dev.payoutdb.core.Protos.createPoint;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.SealAssumption;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.server.node.state.ledger.LedgerTable;
import dev.payoutdb.server.node.state.ledger.TokenCheck;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Epoch 1 has positions 1 to 100, epoch 3 has 101 to 150, and the forced epoch 4 has applied 151 to 200. */
class EpochHistoryTest {
    private static final LogPoint APPLIED = createPoint(4, 200);

    private KeyValueStore store;
    private LedgerTable history;

    @BeforeEach
    void createHistory(@TempDir Path directory) {
        store = RocksKeyValueStore.open(directory);
        history = new ShardState(store, "cluster", 0).getLedgers();
        addEpoch(1, 0, PromotionCause.NEW_CLUSTER);
        addEpoch(3, 100, PromotionCause.AUTOMATIC_FAILOVER);
        addEpoch(4, 150, PromotionCause.FORCED_FAILOVER);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    private void addEpoch(long epoch, long previousEndPosition, PromotionCause cause) {
        history.add(StoredLedger.newBuilder()
                .setNewEpoch(epoch)
                .setEndPosition(previousEndPosition)
                .setStart(EpochStart.newBuilder().setCause(cause))
                .build());
    }

    @Test
    void servesTokensUpToTheEndOfTheirEpoch() {
        assertThat(history.checkToken(createPoint(1, 100), APPLIED)).isEqualTo(new TokenCheck.Reached());
        assertThat(history.checkToken(createPoint(3, 150), APPLIED)).isEqualTo(new TokenCheck.Reached());
        assertThat(history.checkToken(createPoint(4, 200), APPLIED)).isEqualTo(new TokenCheck.Reached());
    }

    @Test
    void reportsATokenBeyondAForcedForkAsLostAlthoughItsPositionIsApplied() {
        assertThat(history.checkToken(createPoint(3, 151), APPLIED)).isEqualTo(new TokenCheck.Lost(4));
    }

    @Test
    void waitsForANewerEpochAlthoughItsPositionIsApplied() {
        assertThat(history.checkToken(createPoint(5, 160), APPLIED)).isEqualTo(new TokenCheck.NotReached());
        assertThat(history.checkToken(createPoint(4, 201), APPLIED)).isEqualTo(new TokenCheck.NotReached());
    }

    /** Epoch 5 started on disks that were copied at position 200, while epoch 4 went on. */
    @Test
    void reportsTokensBeyondRolledBackDisksAsLost() {
        LogPoint applied = new Epoch(6, 66).createPoint(300);
        history.add(StoredLedger.newBuilder()
                .setNewEpoch(5)
                .setEpochId(55)
                .setEndPosition(200)
                .setReceiptsRead(true)
                .setStart(EpochStart.newBuilder().setAssumption(SealAssumption.RESTARTED_WITNESSES))
                .build());
        history.add(StoredLedger.newBuilder()
                .setNewEpoch(6)
                .setEpochId(66)
                .setEndPosition(250)
                .build());

        assertThat(history.checkToken(createPoint(4, 201), applied)).isEqualTo(new TokenCheck.Lost(5));
        assertThat(history.checkToken(new Epoch(6, 1).createPoint(260), applied))
                .isEqualTo(new TokenCheck.Lost(5));
        assertThat(history.checkToken(new Epoch(6, 1).createPoint(900), applied))
                .isEqualTo(new TokenCheck.Lost(5));
        assertThat(history.checkToken(new Epoch(6, 66).createPoint(260), applied))
                .isEqualTo(new TokenCheck.Reached());
        assertThat(history.checkToken(createPoint(6, 260), applied))
                .as("without an ID")
                .isEqualTo(new TokenCheck.Reached());
        assertThat(history.checkToken(new Epoch(5, 55).createPoint(251), applied))
                .isEqualTo(new TokenCheck.Invalid());
    }

    @Test
    void refusesAPositionBeforeTheStartOfItsEpoch() {
        assertThat(history.checkToken(createPoint(3, 100), APPLIED)).isEqualTo(new TokenCheck.Invalid());
    }
}
