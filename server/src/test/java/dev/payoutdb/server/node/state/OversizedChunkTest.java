package dev.payoutdb.server.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.BodyList;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayRunSweep;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.RecordList;
import dev.payoutdb.server.node.state.transitions.ParsedChunk;
import dev.payoutdb.server.node.state.transitions.RecordApplier;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.7.0 could commit one chunk whose sweeps change more rows than a heap holds. */
class OversizedChunkTest {
    private static final List<String> KEYS =
            IntStream.range(0, 12_000).mapToObj(index -> "k" + index).toList();
    private static final ByteString BODY = ByteString.copyFrom(new byte[8_000]);

    @Test
    void appliesTheChunkInPartsThatSurviveARestart(@TempDir Path directory) {
        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            ShardState state = createCancelledRun(store);
            List<LogRecord> records = new ArrayList<>(List.of(createPayout("other", "")));
            Lists.partition(KEYS, 1_000)
                    .forEach(keys -> records.add(LogRecord.newBuilder()
                            .setPayRunSweep(PayRunSweep.newBuilder().addAllIdempotencyKeys(keys))
                            .build()));
            ParsedChunk chunk = createChunk(state, records);

            while (!new RecordApplier(state).applyChunk(chunk)) {
                assertThat(state.tables.getDirtyBytes()).isLessThan(48 << 20);
                assertThat(state.findBlocker(ShardOperation.READ_ROWS)).contains(Blocker.STATE_UNAVAILABLE);
                store.write(state.freezeGeneration());
                state = new ShardState(store, "cluster", 0);
            }

            assertThat(state.tables.getDirtyBytes()).isLessThan(64 << 20);
            assertThat(state.findBlocker(ShardOperation.READ_ROWS))
                    .isNotEqualTo(Optional.of(Blocker.STATE_UNAVAILABLE));
            assertThat(state.getHeader().getPendingCount()).isEqualTo(1);
            assertThat(KEYS.stream().map(state::getPayoutView).map(payout -> payout.getState()))
                    .containsOnly(PayoutState.CANCELLED);
        }
    }

    private static ShardState createCancelledRun(KeyValueStore store) {
        ShardState state = new ShardState(store, "cluster", 0);
        TestRecords.setRulesVersion(state, ShardState.RULES_VERSION);
        for (List<String> keys : Lists.partition(KEYS, 1_000)) {
            new RecordApplier(state)
                    .applyChunk(createChunk(
                            state,
                            keys.stream().map(key -> createPayout(key, "run")).toList()));
            store.write(state.freezeGeneration());
        }
        TestRecords.applyRecord(
                state,
                LogRecord.newBuilder()
                        .setOperatorAction(OperatorAction.newBuilder().setCancelPayRunId("run")));
        return state;
    }

    private static LogRecord createPayout(String key, String payRunId) {
        return LogRecord.newBuilder()
                .setPayout(PayoutEvidence.newBuilder()
                        .setIdempotencyKey(key)
                        .setAccountId(key)
                        .setAmountMinor(100)
                        .setCurrency("USD")
                        .setPayRunId(payRunId))
                .build();
    }

    private static ParsedChunk createChunk(ShardState state, List<LogRecord> records) {
        BodyList.Builder bodies = BodyList.newBuilder();
        records.stream().filter(LogRecord::hasPayout).forEach(_ -> bodies.addBodies(BODY));
        return new ParsedChunk.Reader()
                .readChunk(LogChunk.newBuilder()
                        .setEpoch(1)
                        .setFirstPosition(state.getApplied().getPosition() + 1)
                        .setRecordCount(records.size())
                        .setTimestampMs(1)
                        .setEvidence(RecordList.newBuilder()
                                .addAllRecords(records)
                                .build()
                                .toByteString())
                        .setBodies(bodies.build().toByteString())
                        .build());
    }
}
