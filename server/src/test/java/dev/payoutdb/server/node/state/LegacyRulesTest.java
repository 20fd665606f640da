package dev.payoutdb.server.node.state;

import static dev.payoutdb.server.node.state.TestRecords.applyRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.payoutdb.core.payout.CancellationGroup;
import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.ConflictSettlement;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.PayRunSweep;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutReturn;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.Resolution;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Applies random records, valid or not, under the rules of each release. */
class LegacyRulesTest {
    private static final int WAGE_COUNT = 1_500;
    private static final int STEP_COUNT = 25;
    private static final List<String> RECEIPT_IDS = List.of("a", "b", "c");

    private KeyValueStore store;
    private ShardState state;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        store = RocksKeyValueStore.open(directory);
        state = new ShardState(store, "cluster", 0);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    /** The digests are those of this test on the code of release 0.6.1. A difference makes nodes diverge, so never change them. */
    @ParameterizedTest
    @CsvSource({"3, f1031b83df14e2b6", "4, dfbe34a58a1c3a3a", "5, e95c26162b77d58a"})
    void givesTheRowsAndStatusesOfRelease061(int rulesVersion, String expectedDigest) {
        TestRecords.setRulesVersion(state, rulesVersion);
        Hasher hasher = Hashing.sha256().newHasher();
        for (int seed = 0; seed < WAGE_COUNT; seed++) {
            Random random = new Random(seed);
            List<String> keys = new ArrayList<>();
            for (int step = 0; step < STEP_COUNT; step++) {
                applyRecord(state, drawRecord(random, "wage" + seed, keys));
                for (String key : keys) {
                    StoredPayoutOrBuilder row = state.getPayoutView(key);
                    StoredPayout payout = ((PayoutRow) row).toMessage();
                    hasher.putBytes(payout.toByteArray())
                            .putBoolean(PayoutOutcomes.isOwed(payout))
                            .putString(CancellationGroup.classify(payout).name(), StandardCharsets.UTF_8);
                }
            }
        }
        state.getOwedTotals().forEach(total -> hasher.putBytes(total.toByteArray()));

        assertThat(hasher.hash().toString()).startsWith(expectedDigest);
    }

    @Test
    void refusesALaterRulesVersion() {
        LogRecord.Builder start = LogRecord.newBuilder()
                .setEpochStart(EpochStart.newBuilder().setRulesVersion(ShardState.RULES_VERSION + 1));

        assertThatThrownBy(() -> applyRecord(state, start))
                .hasMessageContaining("rules_version=" + (ShardState.RULES_VERSION + 1));
        assertThat(state.getApplied().getPosition()).isZero();

        TestRecords.setRulesVersion(state, ShardState.RULES_VERSION + 1);
        store.write(state.freezeGeneration());
        assertThatThrownBy(() -> new ShardState(store, "cluster", 0)).hasMessageContaining("Upgrade this node");
    }

    private LogRecord.Builder drawRecord(Random random, String wage, List<String> keys) {
        LogRecord.Builder record = LogRecord.newBuilder();
        int choice = random.nextInt(14);
        if (keys.isEmpty() || choice == 0) {
            String replaced = keys.isEmpty() ? "" : keys.getLast();
            keys.add(keys.isEmpty() ? wage : Reissues.deriveKey(replaced));
            return record.setPayout(PayoutEvidence.newBuilder()
                    .setIdempotencyKey(keys.getLast())
                    .setAccountId(wage)
                    .setAmountMinor(100)
                    .setCurrency("USD")
                    .setReplaces(replaced)
                    .setPayRunId(random.nextInt(4) == 0 ? "" : wage));
        }
        String key = keys.get(random.nextInt(keys.size()));
        StoredPayout payout = state.getPayout(key);
        String receiptId = RECEIPT_IDS.get(random.nextInt(RECEIPT_IDS.size()));
        BatchOutcome.Builder outcome = BatchOutcome.newBuilder().setBatchPosition(payout.getBatchPosition());
        OperatorAction.Builder action = OperatorAction.newBuilder()
                .setAttribution(Attribution.newBuilder().setActor("operator" + choice));
        return switch (choice) {
            case 1, 2 -> record.setBatch(OutboxBatch.newBuilder().addIdempotencyKeys(key));
            case 3, 4 -> record.setOutcome(outcome.setDispositionValue(random.nextInt(1, 4)));
            case 5 ->
                record.setOutcome(outcome.addReceipts(Receipt.newBuilder()
                        .setIdempotencyKey(key)
                        .setReceiptId(receiptId)
                        .setDeclined(random.nextBoolean())));
            case 6 ->
                record.setOutcome(outcome.addConflicts(ConflictingReceipt.newBuilder()
                        .setIdempotencyKey(key)
                        .setReceiptId(receiptId)
                        .setDeclined(random.nextBoolean())));
            case 7 ->
                record.setPayoutReturn(PayoutReturn.newBuilder()
                        .setIdempotencyKey(key)
                        .setReceiptId(random.nextBoolean() ? "return" : "a")
                        .setReturnedReceiptId(receiptId));
            case 8 ->
                record.setOperatorAction(action.setResolve(Resolution.newBuilder()
                        .setIdempotencyKey(key)
                        .setExpectedVersion(payout.getVersion())
                        .setStateValue(random.nextInt(3, 6))));
            case 9 ->
                record.setOperatorAction(action.setSettleConflict(ConflictSettlement.newBuilder()
                        .setIdempotencyKey(key)
                        .setExpectedVersion(payout.getVersion())
                        .setReceiptsReversed(random.nextBoolean())));
            case 10 -> record.setOperatorAction(action.setCancelIdempotencyKey(key));
            case 11 -> record.setOperatorAction(action.setWriteOffIdempotencyKey(key));
            case 12 -> record.setOperatorAction(action.setCancelPayRunId(wage));
            default -> record.setPayRunSweep(PayRunSweep.newBuilder().addAllIdempotencyKeys(keys));
        };
    }
}
