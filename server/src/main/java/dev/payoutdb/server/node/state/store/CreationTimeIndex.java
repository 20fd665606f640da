package dev.payoutdb.server.node.state.store;

import com.google.common.collect.Lists;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * The earliest and the latest creation time of the payouts in each block of log positions. A binary search of the log would
 * need no index, but would miss payouts after a clock was set back, or after a failover to a node with a slower clock.
 * 100 million payouts have about 60,000 blocks, all of which are in memory.
 */
public final class CreationTimeIndex {
    public static final long BLOCK_POSITION_COUNT = 1 << 12;

    private static final long BLOCK_MASK = BLOCK_POSITION_COUNT - 1;

    private final PositionTable<Block> table;
    /** In the order of their positions. */
    private final List<Block> blocks;

    /** The positions {@code (afterPosition, throughPosition]}. */
    public record PositionRange(long afterPosition, long throughPosition) {}

    private record Block(long lastPosition, long earliestMs, long latestMs) {
        static Block decode(byte[] bytes) {
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            return new Block(buffer.getLong(), buffer.getLong(), buffer.getLong());
        }

        byte[] encode() {
            return ByteBuffer.allocate(3 * Long.BYTES)
                    .putLong(lastPosition)
                    .putLong(earliestMs)
                    .putLong(latestMs)
                    .array();
        }
    }

    CreationTimeIndex(KeyValueStore store, char prefix) {
        table = new PositionTable<>(store, prefix, Block::encode, Block::decode);
        blocks = new ArrayList<>(table.scanAll().values());
    }

    WriteBackTable getTable() {
        return table;
    }

    void addPayout(long position, long createdAtMs) {
        long lastPosition = position | BLOCK_MASK;
        int index = findBlockIndex(position);
        if (index == blocks.size() || blocks.get(index).lastPosition != lastPosition) {
            blocks.add(index, new Block(lastPosition, Long.MAX_VALUE, Long.MIN_VALUE));
        }
        Block block = blocks.get(index);
        if (createdAtMs < block.earliestMs || createdAtMs > block.latestMs) {
            Block extended = new Block(
                    lastPosition, Math.min(block.earliestMs, createdAtMs), Math.max(block.latestMs, createdAtMs));
            blocks.set(index, extended);
            table.put(lastPosition, extended);
        }
    }

    /** Returns the part of {@code range} that can have payouts created in {@code [sinceMs, beforeMs)}. */
    public Optional<PositionRange> narrowRange(PositionRange range, long sinceMs, long beforeMs) {
        long afterPosition = Long.MAX_VALUE;
        long throughPosition = 0;
        for (Block block : blocks.subList(findBlockIndex(range.afterPosition), blocks.size())) {
            if (block.lastPosition > range.afterPosition && block.latestMs >= sinceMs && block.earliestMs < beforeMs) {
                afterPosition = Math.min(afterPosition, block.lastPosition - BLOCK_MASK - 1);
                throughPosition = block.lastPosition;
            }
        }
        return Optional.of(new PositionRange(
                        Math.max(afterPosition, range.afterPosition), Math.min(throughPosition, range.throughPosition)))
                .filter(narrowed -> narrowed.afterPosition < narrowed.throughPosition);
    }

    /** Returns the index of the first block that ends at or after {@code position}. */
    private int findBlockIndex(long position) {
        if (!blocks.isEmpty() && blocks.getLast().lastPosition == (position | BLOCK_MASK)) {
            return blocks.size() - 1;
        }
        int index = Collections.binarySearch(Lists.transform(blocks, Block::lastPosition), position);
        return index < 0 ? -index - 1 : index;
    }
}
