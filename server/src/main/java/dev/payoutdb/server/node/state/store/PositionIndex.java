package dev.payoutdb.server.node.state.store;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PositionIndexPage;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/**
 * The keys of all payout and recovered-body records, in log order. A gap ledger is a range of this index. Entries are
 * stored in pages, under the page's last position, so that one costs a small fraction of a write.
 */
public final class PositionIndex implements WriteBackTable {
    private static final int PAGE_ENTRY_COUNT = 128;

    /** Encoded at once, so that the keys do not outlive their records. */
    private final PositionTable<byte[]> pages;

    private final RowWriter writer = new RowWriter();

    // The two fields of the open page. A key is copied while it is in the processor's cache.
    private final RowWriter openPositions = new RowWriter();
    private final RowWriter openKeys = new RowWriter();
    private int openEntryCount;
    private long lastPosition;

    public PositionIndex(KeyValueStore store, char prefix) {
        pages = new PositionTable<>(store, prefix, Function.identity(), Function.identity());
    }

    /** Adds the next entry. {@code idempotencyKey} is in UTF-8. */
    public void append(long position, byte[] idempotencyKey) {
        openPositions.writeRawVarint(position);
        openKeys.beginNestedField(PositionIndexPage.IDEMPOTENCY_KEYS_FIELD_NUMBER, idempotencyKey.length);
        openKeys.writeRawBytes(idempotencyKey);
        lastPosition = position;
        if (++openEntryCount == PAGE_ENTRY_COUNT) {
            closePage();
        }
    }

    /** Returns the next entries of {@code (afterPosition, endPosition]}: at most {@code limit}, and none only at the end. */
    public List<IndexEntry> scan(long afterPosition, long endPosition, int limit) {
        Collection<PositionIndexPage> closedPages =
                pages.scan(afterPosition, limit / PAGE_ENTRY_COUNT + 1).values().stream()
                        .map(page -> Protos.parse(PositionIndexPage.parser(), page))
                        .toList();
        List<IndexEntry> entries = new ArrayList<>();
        for (PositionIndexPage page : closedPages.isEmpty()
                ? List.of(Protos.parse(PositionIndexPage.parser(), encodeOpenPage()))
                : closedPages) {
            for (int index = 0; index < page.getPositionsCount() && entries.size() < limit; index++) {
                long position = page.getPositions(index);
                if (position > afterPosition && position <= endPosition) {
                    entries.add(new IndexEntry(position, page.getIdempotencyKeys(index)));
                }
            }
        }
        return entries;
    }

    private void closePage() {
        if (openEntryCount > 0) {
            pages.put(lastPosition, encodeOpenPage());
            openPositions.clear();
            openKeys.clear();
            openEntryCount = 0;
        }
    }

    private byte[] encodeOpenPage() {
        writer.clear();
        writer.beginNestedField(PositionIndexPage.POSITIONS_FIELD_NUMBER, openPositions.getLength());
        writer.writeRawBytes(openPositions);
        writer.writeRawBytes(openKeys);
        return writer.toByteArray();
    }

    @Override
    public long getDirtyBytes() {
        return pages.getDirtyBytes();
    }

    @Override
    public void dropFrozenGeneration() {
        pages.dropFrozenGeneration();
    }

    @Override
    public Iterable<Mutation> freezeGeneration() {
        closePage();
        return pages.freezeGeneration();
    }
}
