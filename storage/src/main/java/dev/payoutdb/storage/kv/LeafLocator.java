package dev.payoutdb.storage.kv;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * A hash table in native memory from the keys of a new {@link RowRun} to their leaves, in about 7 bytes a key. It spares a lookup the
 * root and a directory page, which are half of its cache misses. It is not stored, and only a found row is taken from it. See
 * journal/batched-lookups.md.
 */
final class LeafLocator {
    // A slot is 0, or the lowest bits of the key's hash followed by the leaf's index plus 1. Probing is linear.
    private static final int LEAF_BITS = 21;
    private static final int LEAF_MASK = (1 << LEAF_BITS) - 1;

    /** Collects the keys and leaves of a run as it is written. */
    static final class Builder {
        private final LongArrayList hashes = new LongArrayList();
        private final IntArrayList leafIndexes = new IntArrayList();
        /** Each has the leaf's offset, and its length in the lower half. */
        private final LongArrayList pointers = new LongArrayList();

        /** Adds a key of the unfinished leaf. */
        void addKey(long hash) {
            hashes.add(hash);
            leafIndexes.add(pointers.size());
        }

        void finishLeaf(long offset, int byteCount) {
            pointers.add(offset << Integer.SIZE | byteCount);
        }

        /** Returns null for a run that is too large. */
        @Nullable
        LeafLocator build(Arena arena, long fileBytes) {
            if (pointers.size() >= LEAF_MASK || fileBytes > Integer.MAX_VALUE) {
                return null;
            }
            int[] slots = new int[hashes.size() * 4 / 3 + 1];
            for (int keyIndex = 0; keyIndex < hashes.size(); keyIndex++) {
                long hash = hashes.getLong(keyIndex);
                int index = getFirstIndex(hash, slots.length);
                while (slots[index] != 0) {
                    index = index + 1 == slots.length ? 0 : index + 1;
                }
                slots[index] = getTag(hash) | (leafIndexes.getInt(keyIndex) + 1);
            }
            return new LeafLocator(
                    arena.allocateFrom(ValueLayout.JAVA_INT, slots),
                    arena.allocateFrom(ValueLayout.JAVA_LONG, pointers.toLongArray()));
        }
    }

    private final MemorySegment slots;
    private final MemorySegment pointers;

    private LeafLocator(MemorySegment slots, MemorySegment pointers) {
        this.slots = slots;
        this.pointers = pointers;
    }

    /** Loads the first slot of {@code hash} into the processor's cache. The result has no meaning. */
    long touchSlot(long hash) {
        return slots.getAtIndex(ValueLayout.JAVA_INT, getFirstIndex(hash, getSlotCount()));
    }

    /** Returns the index of the leaf that probably has the key with {@code hash}, or -1. */
    int findLeaf(long hash) {
        int slotCount = getSlotCount();
        for (int index = getFirstIndex(hash, slotCount); ; index = index + 1 == slotCount ? 0 : index + 1) {
            int slot = slots.getAtIndex(ValueLayout.JAVA_INT, index);
            if (slot == 0 || (slot & ~LEAF_MASK) == getTag(hash)) {
                return (slot & LEAF_MASK) - 1;
            }
        }
    }

    long getOffset(int leafIndex) {
        return pointers.getAtIndex(ValueLayout.JAVA_LONG, leafIndex) >>> Integer.SIZE;
    }

    int getByteCount(int leafIndex) {
        return (int) pointers.getAtIndex(ValueLayout.JAVA_LONG, leafIndex);
    }

    private int getSlotCount() {
        return (int) (slots.byteSize() / Integer.BYTES);
    }

    private static int getTag(long hash) {
        return (int) hash << LEAF_BITS;
    }

    private static int getFirstIndex(long hash, int slotCount) {
        return (int) Math.unsignedMultiplyHigh(hash, slotCount);
    }
}
