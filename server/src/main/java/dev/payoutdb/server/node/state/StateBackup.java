package dev.payoutdb.server.node.state;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Histories;
import dev.payoutdb.core.proto.BackupId;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads the backup of one shard's state: length-delimited {@link SnapshotPage}s, whose last row is the header. */
public final class StateBackup {
    private StateBackup() {}

    /** Reads all of {@code input}, and returns the header. It throws unless the rows are one complete state. */
    public static StateHeader verifyRows(InputStream input) throws IOException {
        return readPages(input, _ -> {});
    }

    /** Replaces the rows of {@code store} atomically, and marks them so that their first epoch is a restore. */
    public static void restoreRows(InputStream input, BackupId backup, KeyValueStore store) throws IOException {
        StateHeader header = readPages(
                input,
                page -> store.writeStaged(IntStream.range(0, page.getKeysCount())
                        .mapToObj(index -> new Mutation(
                                page.getKeys(index).toByteArray(),
                                page.getValues(index).toByteArray()))
                        .toList()));
        StateHeader restored = header.toBuilder()
                .setRestoredFrom(backup)
                .setHistory(Histories.createChild(header.getHistory()))
                .build();
        store.writeStaged(List.of(new Mutation(StateLayout.HEADER_KEY, restored.toByteArray())));
        store.installStaged(false);
    }

    private static StateHeader readPages(InputStream input, Consumer<SnapshotPage> onPage) throws IOException {
        ByteString lastKey = ByteString.EMPTY;
        ByteString lastValue = ByteString.EMPTY;
        long payoutCount = 0;
        for (SnapshotPage page = SnapshotPage.parseDelimitedFrom(input);
                page != null;
                page = SnapshotPage.parseDelimitedFrom(input)) {
            if (page.getKeysCount() != page.getValuesCount()) {
                throw new IOException(
                        "A page has %d keys and %d values".formatted(page.getKeysCount(), page.getValuesCount()));
            }
            for (int index = 0; index < page.getKeysCount(); index++) {
                if (ByteString.unsignedLexicographicalComparator().compare(lastKey, page.getKeys(index)) >= 0) {
                    throw new IOException("The rows are not in the order of their keys");
                }
                lastKey = page.getKeys(index);
                lastValue = page.getValues(index);
                payoutCount += lastKey.byteAt(0) == StateLayout.PAYOUT_PREFIX ? 1 : 0;
            }
            onPage.accept(page);
        }
        if (!ShardState.isHeaderKey(lastKey.toByteArray())) {
            throw new IOException("The rows end before the state's header");
        }
        StateHeader header = StateHeader.parseFrom(lastValue);
        if (header.getPayoutCount() != payoutCount) {
            throw new IOException("The header has payout_count=%d, but there are %d payouts"
                    .formatted(header.getPayoutCount(), payoutCount));
        }
        if (header.hasLedgerOpeningPosition() || header.getFirstBodilessPosition() != 0) {
            throw new IOException("The state was copied in the middle of a failover");
        }
        return header;
    }
}
