package dev.payoutdb.server.node.state;

import com.google.common.collect.Iterators;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encoded rows in one array, with an open-addressing index. They cost the garbage collector nothing, where a parsed row
 * is about 20 objects. An entry is the lengths of its key and its value, a removal flag, the key and the value.
 */
final class PackedRows {
    private static final int VALUE_LENGTH_OFFSET = Integer.BYTES;
    private static final int REMOVED_OFFSET = 2 * Integer.BYTES;
    private static final int HEADER_BYTES = REMOVED_OFFSET + 1;
    private static final int INITIAL_BYTES = 1 << 10;
    private static final int INITIAL_SLOT_COUNT = 16;

    /** Clients choose the keys, so the seed differs between processes. No result or order depends on it. */
    private static final HashFunction HASH_FUNCTION = Hashing.goodFastHash(Integer.SIZE);

    private ByteBuffer entries = ByteBuffer.allocate(INITIAL_BYTES);
    /** A key's hash in the high half, and its entry's offset plus 1 in the low half, or 0. At most half are used. */
    private long[] slots = new long[INITIAL_SLOT_COUNT];

    private int usedSlotCount;

    boolean isEmpty() {
        return usedSlotCount == 0;
    }

    byte @Nullable [] get(byte[] key) {
        int offset = findEntry(key);
        return offset < 0 ? null : copyValue(offset);
    }

    boolean contains(byte[] key) {
        return findEntry(key) >= 0;
    }

    /** Adds or replaces a row. The space of a replaced or removed one is not used again before {@link #clear}. */
    void put(byte[] key, byte[] value) {
        int hash = computeHash(key);
        int index = findSlot(key, hash);
        if (slots[index] == 0) {
            usedSlotCount++;
        } else {
            markRemoved(getOffset(slots[index]));
        }
        slots[index] = (long) hash << Integer.SIZE | (entries.position() + 1);
        int entryBytes = HEADER_BYTES + key.length + value.length;
        if (entries.remaining() < entryBytes) {
            int requiredBytes = Math.addExact(entries.position(), entryBytes);
            entries = ByteBuffer.allocate(Math.addExact(requiredBytes, requiredBytes / 2))
                    .put(entries.flip());
        }
        entries.putInt(key.length).putInt(value.length).put((byte) 0).put(key).put(value);
        if (usedSlotCount > slots.length / 2) {
            growIndex();
        }
    }

    void remove(byte[] key) {
        int offset = findEntry(key);
        if (offset >= 0) {
            markRemoved(offset);
        }
    }

    /** Returns copies of the rows, one at a time. Another thread may read rows meanwhile. */
    Iterator<Mutation> iterateInKeyOrder() {
        IntArrayList offsets = listOffsets();
        offsets.sort(this::compareKeys);
        return Iterators.transform(offsets.iterator(), entry -> new Mutation(copyKey(entry), copyValue(entry)));
    }

    void forEachKey(Consumer<byte[]> consumer) {
        listOffsets().intStream().mapToObj(this::copyKey).forEach(consumer);
    }

    private IntArrayList listOffsets() {
        IntArrayList offsets = new IntArrayList(usedSlotCount);
        int offset = 0;
        while (offset < entries.position()) {
            if (!isRemoved(offset)) {
                offsets.add(offset);
            }
            offset = getKeyEnd(offset) + entries.getInt(offset + VALUE_LENGTH_OFFSET);
        }
        return offsets;
    }

    /** Removes all rows. It keeps the arrays if they were well used, so that a steady load allocates none. */
    void clear() {
        if (entries.position() < entries.capacity() / 4) {
            entries = ByteBuffer.allocate(INITIAL_BYTES);
            slots = new long[INITIAL_SLOT_COUNT];
        } else {
            entries.clear();
            Arrays.fill(slots, 0);
        }
        usedSlotCount = 0;
    }

    /** Returns the offset of the row of {@code key}, or -1. */
    private int findEntry(byte[] key) {
        int offset = isEmpty() ? -1 : getOffset(slots[findSlot(key, computeHash(key))]);
        return offset < 0 || isRemoved(offset) ? -1 : offset;
    }

    /** Returns the index of the slot that has {@code key}, or of the empty slot where it belongs. */
    private int findSlot(byte[] key, int hash) {
        int index = hash & (slots.length - 1);
        while (slots[index] != 0 && !(getHash(slots[index]) == hash && hasKey(getOffset(slots[index]), key))) {
            index = (index + 1) & (slots.length - 1);
        }
        return index;
    }

    private void growIndex() {
        long[] oldSlots = slots;
        slots = new long[2 * oldSlots.length];
        for (long slot : oldSlots) {
            if (slot != 0) {
                int index = getHash(slot) & (slots.length - 1);
                while (slots[index] != 0) {
                    index = (index + 1) & (slots.length - 1);
                }
                slots[index] = slot;
            }
        }
    }

    private boolean hasKey(int offset, byte[] key) {
        return Arrays.equals(entries.array(), offset + HEADER_BYTES, getKeyEnd(offset), key, 0, key.length);
    }

    private int compareKeys(int left, int right) {
        byte[] bytes = entries.array();
        return Arrays.compareUnsigned(
                bytes, left + HEADER_BYTES, getKeyEnd(left), bytes, right + HEADER_BYTES, getKeyEnd(right));
    }

    private byte[] copyKey(int offset) {
        return Arrays.copyOfRange(entries.array(), offset + HEADER_BYTES, getKeyEnd(offset));
    }

    private byte[] copyValue(int offset) {
        int keyEnd = getKeyEnd(offset);
        return Arrays.copyOfRange(entries.array(), keyEnd, keyEnd + entries.getInt(offset + VALUE_LENGTH_OFFSET));
    }

    private int getKeyEnd(int offset) {
        return offset + HEADER_BYTES + entries.getInt(offset);
    }

    private boolean isRemoved(int offset) {
        return entries.get(offset + REMOVED_OFFSET) != 0;
    }

    private void markRemoved(int offset) {
        entries.put(offset + REMOVED_OFFSET, (byte) 1);
    }

    private static int computeHash(byte[] key) {
        return HASH_FUNCTION.hashBytes(key).asInt();
    }

    private static int getHash(long slot) {
        return (int) (slot >> Integer.SIZE);
    }

    private static int getOffset(long slot) {
        return (int) slot - 1;
    }
}
