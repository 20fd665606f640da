package dev.payoutdb.storage.log;

import java.nio.ByteBuffer;

/** Consecutive entries of one segment that share one write and one fsync. {@code bytes} is never modified. */
record WriteGroup(Segment segment, long address, ByteBuffer bytes) {
    long getEndAddress() {
        return address + bytes.limit();
    }
}
