package dev.payoutdb.storage.log;

import dev.payoutdb.core.runtime.CoalescingTimer;
import dev.payoutdb.core.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** The journal's large write buffers. They are reused during a bulk transfer, so that the collector does not copy each one. */
final class BulkBuffers {
    static final int BUFFER_BYTES = 4 << 20;

    private static final int MAX_SPARE_COUNT = 3;
    private static final long SPARE_LIFETIME_MS = 1_000;

    private final Deque<ByteBuffer> spares = new ArrayDeque<>();
    private final CoalescingTimer expiryTimer;

    BulkBuffers(EventLoop loop) {
        expiryTimer = new CoalescingTimer(loop::schedule);
    }

    /** Returns an empty buffer for at least {@code minBytes}. */
    ByteBuffer takeBuffer(int minBytes) {
        return spares.isEmpty() || minBytes > BUFFER_BYTES
                ? ByteBuffer.allocate(Math.max(BUFFER_BYTES, minBytes))
                : spares.removeLast().clear();
    }

    /** Takes back any {@code buffer} that nothing reads any longer. */
    void releaseBuffer(ByteBuffer buffer) {
        if (buffer.capacity() == BUFFER_BYTES && spares.size() < MAX_SPARE_COUNT) {
            spares.addLast(buffer);
            if (!expiryTimer.isScheduled()) {
                expiryTimer.schedule(SPARE_LIFETIME_MS, spares::clear);
            }
        }
    }
}
