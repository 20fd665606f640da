package dev.payoutdb.server.node.reads;

import dev.payoutdb.core.proto.ChangePage;
import dev.payoutdb.core.proto.LogPoint;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A primary's bounded ring of the hashes that its epoch changed, in log order. See {@link ChangeFilter}. */
final class ChangeLog {
    /** 6 MiB, or about four minutes of 300 payouts/s. A follower that keeps probing needs only the last second. */
    static final int CAPACITY = 1 << 19;

    static final int PAGE_SIZE = 1 << 14;
    private static final int INITIAL_CAPACITY = 1 << 10;

    private final long epoch;
    /** Every change after this position is in the ring. */
    private long floorPosition;

    private int[] hashes = new int[INITIAL_CAPACITY];
    private long[] positions = new long[INITIAL_CAPACITY];
    private long addedCount;

    /** Starts a log that will be given every change after {@code applied}. */
    ChangeLog(LogPoint applied) {
        this.epoch = applied.getEpoch();
        this.floorPosition = applied.getPosition();
    }

    long getEpoch() {
        return epoch;
    }

    void add(int hash, long position) {
        if (addedCount == hashes.length && hashes.length < CAPACITY) {
            hashes = Arrays.copyOf(hashes, 2 * hashes.length);
            positions = Arrays.copyOf(positions, 2 * positions.length);
        }
        int slot = getSlot(addedCount);
        if (addedCount >= CAPACITY) {
            floorPosition = Math.max(floorPosition, positions[slot]);
        }
        hashes[slot] = hash;
        positions[slot] = position;
        addedCount++;
    }

    /** Returns the changes from {@code after} towards {@code applied}, or null if some of them are not in the ring. */
    @Nullable
    ChangePage readPage(LogPoint after, LogPoint applied) {
        long afterPosition = after.getPosition();
        if (after.getEpoch() != epoch || applied.getEpoch() != epoch || afterPosition < floorPosition) {
            return null;
        }
        ChangePage.Builder page = ChangePage.newBuilder().setAfterPosition(afterPosition);
        long lastPosition = afterPosition;
        for (long sequence = findFirstSequenceAfter(afterPosition); sequence < addedCount; sequence++) {
            int slot = getSlot(sequence);
            if (page.getHashesCount() >= PAGE_SIZE && positions[slot] != lastPosition) {
                return page.setEndPosition(lastPosition).build();
            }
            page.addHashes(hashes[slot]);
            lastPosition = positions[slot];
        }
        return page.setEndPosition(applied.getPosition()).build();
    }

    private long findFirstSequenceAfter(long position) {
        long low = Math.max(0, addedCount - CAPACITY);
        long high = addedCount;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (positions[getSlot(middle)] <= position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static int getSlot(long sequence) {
        return (int) (sequence & (CAPACITY - 1));
    }
}
