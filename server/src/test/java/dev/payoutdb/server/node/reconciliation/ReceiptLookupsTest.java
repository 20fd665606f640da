package dev.payoutdb.server.node.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.ReceiptConflicts;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiptLookupsTest {
    @ParameterizedTest
    @CsvSource({"true, body, true", "true, '', false", "false, body, false"})
    void looksUpAnUndecidableReceiptOnceTheBodyIsKnown(
            boolean isUndecidable, String body, boolean expected, @TempDir Path directory) {
        Receipt receipt = Receipt.newBuilder().setReceiptId("receipt").build();
        StoredPayout payout = StoredPayout.newBuilder()
                .setState(PayoutState.UNCERTAIN)
                .setBody(ByteString.copyFromUtf8(body))
                .addConflictingReceipts(
                        isUndecidable
                                ? ReceiptConflicts.createUndecidable(receipt)
                                : ReceiptConflicts.createMismatch(receipt))
                .build();

        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            assertThat(ReceiptLookups.needsReceipt(new ShardState(store, "cluster", 0), payout))
                    .isEqualTo(expected);
        }
    }
}
