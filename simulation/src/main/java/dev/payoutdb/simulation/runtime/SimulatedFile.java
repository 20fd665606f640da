package dev.payoutdb.simulation.runtime;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The contents of one file: what reads see, what is durable, and the changes between the two. */
final class SimulatedFile {
    private static final int SECTOR_BYTES = 512;

    private final List<Change> unsyncedChanges = new ArrayList<>();
    private Content visible = new Content();
    private Content durable = new Content();

    /** Writes {@code bytes} at {@code offset}, or truncates the file to {@code offset} if they are null. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Change(int offset, byte @Nullable [] bytes) {}

    int getSize() {
        return visible.size;
    }

    void write(int offset, byte[] bytes) {
        applyUnsynced(new Change(offset, bytes));
    }

    void truncate(int size) {
        applyUnsynced(new Change(size, null));
    }

    void read(int offset, ByteBuffer target) {
        target.put(visible.bytes, offset, target.remaining());
    }

    void sync() {
        unsyncedChanges.forEach(durable::apply);
        unsyncedChanges.clear();
    }

    void cutPower(SeededRandom random) {
        failSync(random);
        visible = durable.copy();
    }

    /**
     * Stores none, a torn prefix, or an arbitrary subset of the sectors of the unsynced changes. As in Linux, reads still
     * see the others, and no later fsync stores them.
     */
    void failSync(SeededRandom random) {
        if (unsyncedChanges.isEmpty()) {
            return;
        }
        switch (random.nextInt(4)) {
            case 0 -> keepTornPrefix(random);
            case 1 -> unsyncedChanges.forEach(change -> keepRandomSectors(change, random));
            default -> {}
        }
        unsyncedChanges.clear();
    }

    /** Returns the size without the zeros at the end. */
    int getUsedSize() {
        int size = visible.size;
        while (size > 0 && visible.bytes[size - 1] == 0) {
            size--;
        }
        return size;
    }

    /** Returns the offset of {@code bytes}, or -1. */
    int findBytes(byte[] bytes) {
        return Bytes.indexOf(visible.bytes, bytes);
    }

    void flipBit(int offset, int bitIndex) {
        damageContent(new Change(offset, new byte[] {(byte) (visible.bytes[offset] ^ (1 << bitIndex))}));
    }

    void zeroSector(int offset) {
        int start = offset - offset % SECTOR_BYTES;
        damageContent(new Change(start, new byte[Math.min(SECTOR_BYTES, visible.size - start)]));
    }

    void loseTail(int size) {
        damageContent(new Change(size, null));
    }

    private void damageContent(Change change) {
        visible.apply(change);
        if (change.offset() < durable.size) {
            durable.apply(change);
        }
    }

    SimulatedFile copyDurable() {
        SimulatedFile copy = new SimulatedFile();
        copy.durable = durable.copy();
        copy.visible = durable.copy();
        return copy;
    }

    private void applyUnsynced(Change change) {
        visible.apply(change);
        unsyncedChanges.add(change);
    }

    private void keepTornPrefix(SeededRandom random) {
        int tornIndex = random.nextInt(unsyncedChanges.size());
        unsyncedChanges.subList(0, tornIndex).forEach(durable::apply);
        Change torn = unsyncedChanges.get(tornIndex);
        if (torn.bytes() != null) {
            int length = random.nextInt(torn.bytes().length + 1);
            durable.apply(new Change(torn.offset(), Arrays.copyOf(torn.bytes(), length)));
        }
    }

    private void keepRandomSectors(Change change, SeededRandom random) {
        byte[] bytes = change.bytes();
        if (bytes == null) {
            if (random.nextBoolean()) {
                durable.apply(change);
            }
            return;
        }
        int start = 0;
        while (start < bytes.length) {
            int end = Math.min(bytes.length, start + SECTOR_BYTES - (change.offset() + start) % SECTOR_BYTES);
            if (random.nextBoolean()) {
                durable.apply(new Change(change.offset() + start, Arrays.copyOfRange(bytes, start, end)));
            }
            start = end;
        }
    }

    /** Invariant: every byte from {@code size} on is 0. */
    private static final class Content {
        private byte[] bytes = new byte[0];
        private int size;

        void apply(Change change) {
            byte[] written = change.bytes();
            if (written == null) {
                Arrays.fill(bytes, Math.min(change.offset(), size), size, (byte) 0);
                size = Math.min(change.offset(), size);
                return;
            }
            size = Math.max(size, change.offset() + written.length);
            if (size > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(size, 2 * bytes.length));
            }
            System.arraycopy(written, 0, bytes, change.offset(), written.length);
        }

        Content copy() {
            Content copy = new Content();
            copy.bytes = Arrays.copyOf(bytes, size);
            copy.size = size;
            return copy;
        }
    }
}
