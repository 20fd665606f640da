package dev.payoutdb.server.node.state.store;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Keys by position. Neighboring positions share a block, so the members of a batch need few cache lines. */
final class PositionMap {
    private static final int BLOCK_BITS = 6;
    private static final int BLOCK_MASK = (1 << BLOCK_BITS) - 1;
    private static final int BLOCK_BYTES = 300;
    private static final int KEY_BYTES = 80;

    private static final class Block {
        final long number;
        final @Nullable String[] keys = new String[1 << BLOCK_BITS];
        int keyCount;

        Block(long number) {
            this.number = number;
        }
    }

    private final Long2ObjectMap<Block> blocks = new Long2ObjectOpenHashMap<>();
    private @Nullable Block lastBlock;
    private int keyCount;

    private @Nullable Block findBlock(long position) {
        if (lastBlock == null || lastBlock.number != position >> BLOCK_BITS) {
            lastBlock = blocks.get(position >> BLOCK_BITS);
        }
        return lastBlock;
    }

    @Nullable
    String findKey(long position) {
        Block block = findBlock(position);
        return block == null ? null : block.keys[(int) position & BLOCK_MASK];
    }

    void putKey(long position, String key) {
        Block block = findBlock(position);
        if (block == null) {
            block = new Block(position >> BLOCK_BITS);
            blocks.put(block.number, block);
        }
        if (block.keys[(int) position & BLOCK_MASK] == null) {
            block.keyCount++;
            keyCount++;
        }
        block.keys[(int) position & BLOCK_MASK] = key;
    }

    /** Returns whether {@code position} had a key. */
    boolean removeKey(long position) {
        Block block = findBlock(position);
        if (block == null || block.keys[(int) position & BLOCK_MASK] == null) {
            return false;
        }
        block.keys[(int) position & BLOCK_MASK] = null;
        keyCount--;
        if (--block.keyCount == 0) {
            blocks.remove(block.number);
            lastBlock = null;
        }
        return true;
    }

    /** Removes all keys, and passes them to {@code consumer} in the order of their positions. */
    void drainKeys(ObjLongConsumer<String> consumer) {
        if (keyCount == 0) {
            return;
        }
        for (long number : blocks.keySet().longStream().sorted().toArray()) {
            Block block = blocks.remove(number);
            for (int index = 0; index < block.keys.length; index++) {
                String key = block.keys[index];
                if (key != null) {
                    consumer.accept(key, number << BLOCK_BITS | index);
                }
            }
        }
        lastBlock = null;
        keyCount = 0;
    }

    long estimateBytes() {
        return (long) blocks.size() * BLOCK_BYTES + (long) keyCount * KEY_BYTES;
    }
}
