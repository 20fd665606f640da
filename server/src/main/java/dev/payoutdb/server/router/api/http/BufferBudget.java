package dev.payoutdb.server.router.api.http;

import dev.payoutdb.core.proto.StoredPayout;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the estimated heap that large requests and replies hold, over all event loops. Thread-safe. */
public final class BufferBudget {
    /** A body is held as bytes, as parsed requests, and as the messages to the nodes. */
    public static final int BYTES_PER_BODY_BYTE = 3;
    /** A typical payout in a reply, with the router's bookkeeping for it. */
    public static final int BYTES_PER_ITEM = 1 << 10;
    /** Smaller reservations are always granted, so that large batches cannot lock out single and operator requests. */
    static final int UNBUDGETED_BYTES = 16 << 10;

    private final long capacityBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public BufferBudget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Returns how much more than {@link #BYTES_PER_ITEM} a payout needs, as a message and as JSON. */
    public static long estimateExcessBytes(StoredPayout payout) {
        return estimateExcessBytes(payout.getBody().size());
    }

    static long estimateExcessBytes(int bodySize) {
        return Math.max(0, 2L * bodySize - BYTES_PER_ITEM);
    }

    boolean tryReserve(long bytes) {
        return usedBytes.getAndUpdate(used -> used + bytes <= capacityBytes ? used + bytes : used) + bytes
                <= capacityBytes;
    }

    void release(long bytes) {
        usedBytes.addAndGet(-bytes);
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }
}
