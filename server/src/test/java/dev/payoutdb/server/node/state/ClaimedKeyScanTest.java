package dev.payoutdb.server.node.state;

import static dev.payoutdb.server.node.state.TestRecords.applyRecord;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClaimedKeyScanTest {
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

    @Test
    void pagesThroughStoredAndUnwrittenKeysOnce() {
        List<String> expected = new ArrayList<>();
        for (int index = 0; index < 90; index++) {
            String key = "run:" + (index * 37 % 90) + (index % 2 == 0 ? "é" : "");
            expected.add(key);
            for (String claimed : List.of(key, "run" + index, "run;" + index)) {
                applyRecord(
                        state,
                        LogRecord.newBuilder()
                                .setClaim(KeyClaim.newBuilder()
                                        .setIdempotencyKey(claimed)
                                        .setAccountId("account")));
            }
            if (index == 30 || index == 60) {
                store.write(state.freezeGeneration());
            }
        }
        List<String> scanned = new ArrayList<>();
        List<String> page;
        do {
            page = state.scanClaimedKeys("run:", scanned.isEmpty() ? "" : scanned.getLast(), 7);
            scanned.addAll(page);
        } while (page.size() == 7);
        assertThat(scanned).containsExactlyInAnyOrderElementsOf(expected);
    }
}
