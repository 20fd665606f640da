package dev.payoutdb.storage.log;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.MessageLite;
import dev.payoutdb.core.runtime.Disk;
import dev.payoutdb.core.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An append-only sequence of entries with group commit, used on the event loop. Entries collect in an open buffer,
 * which is sealed into a {@link WriteGroup} when an fsync can start. Groups stay in memory until they are durable, and
 * the newest stay longer, as the cache for tail reads.
 */
final class Journal {
    private static final int INITIAL_BUFFER_BYTES = 64 << 10;
    /** With this much in the open buffer, a write starts although nobody has asked for an fsync. */
    private static final int BACKGROUND_WRITE_BYTES = 1 << 20;
    /** With this much not yet durable, an append blocks until the disk has caught up. */
    private static final int MAX_UNSYNCED_BYTES = 16 << 20;

    private static final int MAX_CACHE_BYTES = 2 << 20;
    private static final int GROUP_OVERHEAD_BYTES = 160;

    private record SyncRequest(long address, Runnable onDurable) {}

    /** Bytes of the journal that start at {@code address}. */
    record Extent(Segment segment, long address, ByteBuffer bytes) {
        boolean containsEntry(long entryAddress, int size) {
            return entryAddress >= address && entryAddress + size <= address + bytes.limit();
        }

        Entry decodeEntry(long entryAddress) {
            return segment.decodeEntry(bytes, (int) (entryAddress - address), entryAddress);
        }
    }

    private final EventLoop loop;
    private final long segmentBytes;
    private final SegmentSet segments;
    private final SegmentWriter writer;
    private final Supplier<List<ShardCheckpoint>> checkpointSource;
    private final NavigableMap<Long, WriteGroup> groupsByAddress = new TreeMap<>();
    private final Deque<SyncRequest> syncRequests = new ArrayDeque<>();
    private ByteBuffer openBuffer = ByteBuffer.allocate(INITIAL_BUFFER_BYTES);
    private long groupMemoryBytes;
    private long rolloverAddress;
    private long endAddress;
    private long durableAddress;
    private boolean flushing;
    private boolean closed;

    Journal(
            Disk disk,
            EventLoop loop,
            long segmentBytes,
            SegmentSet segments,
            Supplier<List<ShardCheckpoint>> checkpointSource) {
        this.loop = loop;
        this.segmentBytes = segmentBytes;
        this.segments = segments;
        this.checkpointSource = checkpointSource;
        Segment newest = segments.getNewest();
        this.writer = new SegmentWriter(disk, segmentBytes, newest);
        this.rolloverAddress = computeRolloverAddress(newest);
        this.endAddress = newest.getStartAddress() + newest.getFile().getSize();
        this.durableAddress = endAddress;
    }

    long getEndAddress() {
        return endAddress;
    }

    long getSizeBytes() {
        return endAddress - segments.getOldest().getStartAddress();
    }

    /**
     * Appends an entry and returns its address. The caller applies the change afterwards, because a new segment's
     * checkpoint must precede it.
     */
    long appendEntry(EntryType type, int shard, MessageLite payload) {
        checkState(!closed, "The journal is closed");
        int size = Entry.computeSize(payload);
        checkArgument(size <= Entry.MAX_BYTES, "entryBytes=%s exceeds the limit of %s", size, Entry.MAX_BYTES);
        if (endAddress - durableAddress >= MAX_UNSYNCED_BYTES) {
            flushBlocking();
        }
        if (endAddress >= rolloverAddress) {
            startSegment();
        }
        reserveBuffer(Entry.HEADER_BYTES + size);
        Segment segment = segments.getNewest();
        long salt = segment.getHeader().salt();
        if (openBuffer.position() == 0) {
            Entry.encodeMarker(openBuffer, salt, endAddress - segment.getStartAddress(), EntryType.WRITE_START);
            endAddress += Entry.HEADER_BYTES;
        }
        long address = endAddress;
        Entry.encode(openBuffer, salt, address - segment.getStartAddress(), type, shard, payload);
        endAddress += size;
        if (openBuffer.position() >= BACKGROUND_WRITE_BYTES) {
            scheduleFlush();
        }
        return address;
    }

    /** Returns the bytes around the entry at {@code address} if they are in memory. They are valid until a change. */
    @Nullable
    Extent findInMemory(long address) {
        long openAddress = endAddress - openBuffer.position();
        if (address >= openAddress) {
            return new Extent(
                    segments.getNewest(), openAddress, openBuffer.duplicate().flip());
        }
        Map.Entry<Long, WriteGroup> floor = groupsByAddress.floorEntry(address);
        if (floor == null) {
            return null;
        }
        WriteGroup group = floor.getValue();
        return new Extent(group.segment(), group.address(), group.bytes());
    }

    /** Returns the address up to which one file read that starts at {@code address} may extend. */
    long getReadLimit(long address) {
        return Math.min(durableAddress, segments.getAddressLimit(segments.getSegmentAt(address)));
    }

    Extent readFromFile(long address, int size) {
        Segment segment = segments.getSegmentAt(address);
        ByteBuffer bytes = ByteBuffer.allocate(size);
        segment.getFile().read(address - segment.getStartAddress(), bytes);
        return new Extent(segment, address, bytes.flip());
    }

    void sync(Runnable onDurable) {
        checkState(!closed, "The journal is closed");
        syncRequests.add(new SyncRequest(endAddress, onDurable));
        if (endAddress == durableAddress) {
            loop.execute(this::completeSyncRequests);
        } else {
            scheduleFlush();
        }
    }

    void deleteObsoleteSegments() {
        segments.deleteObsoleteSegments(durableAddress);
    }

    boolean isClosed() {
        return closed;
    }

    /** Makes all entries durable and closes the files. Callbacks that have not run yet never run. */
    void close() {
        if (closed) {
            return;
        }
        closed = true;
        try {
            sealOpenBuffer();
            writer.writeQueuedGroups();
        } finally {
            segments.close();
        }
    }

    /** Defers the write by one task, so that the changes of the tasks that are already queued join the group. */
    private void scheduleFlush() {
        if (!flushing) {
            flushing = true;
            loop.execute(this::startFlush);
        }
    }

    private void startFlush() {
        if (closed) {
            return;
        }
        sealOpenBuffer();
        long flushedAddress = endAddress;
        loop.executeBlocking(writer::writeQueuedGroups, () -> {
            flushing = false;
            advanceDurableAddress(flushedAddress);
            SyncRequest lastRequest = syncRequests.peekLast();
            if ((lastRequest != null && lastRequest.address() > durableAddress)
                    || openBuffer.position() >= BACKGROUND_WRITE_BYTES) {
                scheduleFlush();
            }
            completeSyncRequests();
        });
    }

    private void flushBlocking() {
        sealOpenBuffer();
        writer.writeQueuedGroups();
        advanceDurableAddress(endAddress);
    }

    private void advanceDurableAddress(long address) {
        durableAddress = Math.max(durableAddress, address);
        while (groupMemoryBytes > Math.min(MAX_CACHE_BYTES, segmentBytes)
                && groupsByAddress.firstEntry().getValue().getEndAddress() <= durableAddress) {
            groupMemoryBytes -=
                    groupsByAddress.pollFirstEntry().getValue().bytes().limit() + GROUP_OVERHEAD_BYTES;
        }
        deleteObsoleteSegments();
    }

    private void completeSyncRequests() {
        // A request that a callback makes waits for a later task, so that a chain of them cannot starve the loop.
        for (int remainingCount = syncRequests.size(); remainingCount > 0 && !closed; remainingCount--) {
            if (syncRequests.getFirst().address() > durableAddress) {
                return;
            }
            syncRequests.removeFirst().onDurable().run();
        }
    }

    private void sealOpenBuffer() {
        int size = openBuffer.position();
        if (size == 0) {
            return;
        }
        ByteBuffer bytes = ByteBuffer.wrap(Arrays.copyOf(openBuffer.array(), size));
        WriteGroup group = new WriteGroup(segments.getNewest(), endAddress - size, bytes);
        groupsByAddress.put(group.address(), group);
        groupMemoryBytes += size + GROUP_OVERHEAD_BYTES;
        writer.enqueue(group);
        openBuffer = openBuffer.capacity() > BACKGROUND_WRITE_BYTES
                ? ByteBuffer.allocate(INITIAL_BUFFER_BYTES)
                : openBuffer.clear();
    }

    private void reserveBuffer(int size) {
        if (openBuffer.remaining() < size) {
            int capacity = Math.max(2 * openBuffer.capacity(), openBuffer.position() + size);
            openBuffer = ByteBuffer.allocate(capacity).put(openBuffer.flip());
        }
    }

    private void startSegment() {
        sealOpenBuffer();
        Segment previous = segments.getNewest();
        SegmentHeader header = new SegmentHeader(
                previous.getHeader().sequence() + 1,
                loop.nanoTime(),
                endAddress - previous.getStartAddress(),
                checkpointSource.get());
        Segment segment = new Segment(header, endAddress);
        segments.addSegment(segment);
        endAddress += header.getSize();
        rolloverAddress = computeRolloverAddress(segment);
    }

    private long computeRolloverAddress(Segment segment) {
        return segment.getStartAddress() + segment.getHeader().getSize() + segmentBytes;
    }
}
