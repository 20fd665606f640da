package dev.payoutdb.storage.log;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import dev.payoutdb.core.runtime.CoalescingTimer;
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
import org.jspecify.annotations.Nullable;

/**
 * An append-only sequence of entries with group commit, used on the event loop. Entries collect in an open buffer,
 * which is sealed into a {@link WriteGroup} when an fsync can start. Groups stay in memory until they are durable, and
 * the newest stay longer, as the cache for tail reads.
 */
final class Journal {
    private static final int INITIAL_BUFFER_BYTES = 64 << 10;
    /** With this much not yet durable, a write starts although nobody has asked for an fsync. */
    private static final int BACKGROUND_WRITE_BYTES = 1 << 20;
    /** With this much not yet durable, an append blocks until the disk has caught up. */
    private static final int MAX_UNSYNCED_BYTES = 16 << 20;

    /** After this long without a write, an empty one follows. It exceeds the default heartbeat interval. */
    private static final long IDLE_TIMEOUT_MS = 150;

    private static final int MAX_CACHE_BYTES = 2 << 20;
    private static final int GROUP_OVERHEAD_BYTES = 160;

    private record SyncRequest(long address, Runnable onDurable) {}

    /** Bytes of the journal that start at {@code address}. */
    record Extent(Segment segment, long address, ByteBuffer bytes) {
        boolean containsRun(ChunkRun run) {
            return run.address() >= address && run.getEndAddress() <= address + bytes.limit();
        }

        /** Returns the index of {@code byteAddress} in {@link #bytes}. */
        int getIndex(long byteAddress) {
            return (int) (byteAddress - address);
        }

        /** Returns the entry at {@code entryAddress}, or null if it is not valid. */
        @Nullable
        Entry decodeEntry(long entryAddress) {
            return Entry.decode(
                    bytes,
                    getIndex(entryAddress),
                    segment.getHeader().salt(),
                    entryAddress - segment.getStartAddress());
        }
    }

    /** Takes part in the start of a segment. Both calls precede the change whose entry is the segment's first. */
    interface SegmentListener {
        List<ShardCheckpoint> createCheckpoints();

        void onSegmentStarted();
    }

    private final EventLoop loop;
    private final long segmentBytes;
    private final SegmentSet segments;
    private final SegmentWriter writer;
    private final SegmentListener segmentListener;
    private final NavigableMap<Long, WriteGroup> groupsByAddress = new TreeMap<>();
    private final Deque<SyncRequest> syncRequests = new ArrayDeque<>();
    private ByteBuffer openBuffer = ByteBuffer.allocate(INITIAL_BUFFER_BYTES);
    private long groupMemoryBytes;
    private long rolloverAddress;
    private long endAddress;
    private long durableAddress;
    /** The end of the last empty write. */
    private long emptyWriteEndAddress;

    private final CoalescingTimer idleCheckTimer;
    private final BulkBuffers bulkBuffers;
    private boolean flushing;
    private boolean closed;

    Journal(
            Disk disk,
            EventLoop loop,
            long segmentBytes,
            SegmentSet segments,
            long endAddress,
            SegmentListener segmentListener) {
        this.loop = loop;
        idleCheckTimer = new CoalescingTimer(loop::schedule);
        bulkBuffers = new BulkBuffers(loop);
        this.segmentBytes = segmentBytes;
        this.segments = segments;
        this.segmentListener = segmentListener;
        Segment newest = segments.getNewest();
        this.writer = new SegmentWriter(disk, segmentBytes, newest);
        this.rolloverAddress = newest.getHeader().isCurrentVersion() ? computeRolloverAddress(newest) : endAddress;
        this.endAddress = endAddress;
        this.durableAddress = endAddress;
    }

    long getEndAddress() {
        return endAddress;
    }

    long getDurableAddress() {
        return durableAddress;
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
        boolean startsSegment = endAddress >= rolloverAddress;
        if (startsSegment) {
            startSegment();
        }
        reserveBuffer(Entry.HEADER_BYTES + size);
        if (openBuffer.position() == 0) {
            startWrite();
        }
        Segment segment = segments.getNewest();
        long address = endAddress;
        Entry.encode(openBuffer, segment.getHeader().salt(), address - segment.getStartAddress(), type, shard, payload);
        endAddress += size;
        if (endAddress - durableAddress >= BACKGROUND_WRITE_BYTES) {
            scheduleFlush();
        }
        if (startsSegment) {
            segmentListener.onSegmentStarted();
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

    /** Copies a range of one segment: the durable part from its file, and the rest from memory. */
    Extent readExtent(long address, int size) {
        Segment segment = segments.getSegmentAt(address);
        ByteBuffer bytes = ByteBuffer.allocate(size).limit(Math.clamp(durableAddress - address, 0, size));
        if (bytes.hasRemaining()) {
            segment.readBytes(address - segment.getStartAddress(), bytes);
        }
        for (bytes.limit(size); bytes.hasRemaining(); ) {
            Extent source = requireNonNull(findInMemory(address + bytes.position()));
            int start = source.getIndex(address + bytes.position());
            bytes.put(source.bytes()
                    .slice(start, Math.min(bytes.remaining(), source.bytes().limit() - start)));
        }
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
            // An empty write proves that the previous one is complete, so that damage in it is not taken for a torn
            // write.
            startWrite();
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
                    || endAddress - durableAddress >= BACKGROUND_WRITE_BYTES) {
                scheduleFlush();
            }
            scheduleIdleCheck();
            completeSyncRequests();
        });
    }

    /** Only a later write proves that a write is complete. Without one, damage in it would be taken for a torn write. */
    private void scheduleIdleCheck() {
        if (idleCheckTimer.isScheduled() || endAddress == emptyWriteEndAddress) {
            return;
        }
        long observedAddress = durableAddress;
        idleCheckTimer.schedule(IDLE_TIMEOUT_MS, () -> {
            if (closed || flushing) {
                return;
            }
            if (durableAddress > observedAddress) {
                scheduleIdleCheck();
                return;
            }
            if (openBuffer.position() == 0) {
                startWrite();
                emptyWriteEndAddress = endAddress;
            }
            scheduleFlush();
        });
    }

    void flushBlocking() {
        sealOpenBuffer();
        writer.writeQueuedGroups();
        advanceDurableAddress(endAddress);
    }

    private void advanceDurableAddress(long address) {
        durableAddress = Math.max(durableAddress, address);
        while (groupMemoryBytes > Math.min(MAX_CACHE_BYTES, segmentBytes)
                && groupsByAddress.firstEntry().getValue().getEndAddress() <= durableAddress) {
            ByteBuffer bytes = groupsByAddress.pollFirstEntry().getValue().bytes();
            groupMemoryBytes -= bytes.limit() + GROUP_OVERHEAD_BYTES;
            bulkBuffers.releaseBuffer(bytes);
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

    private void startWrite() {
        Segment segment = segments.getNewest();
        Entry.encodeMarker(
                openBuffer, segment.getHeader().salt(), endAddress - segment.getStartAddress(), EntryType.WRITE_START);
        endAddress += Entry.HEADER_BYTES;
    }

    private void sealOpenBuffer() {
        int size = openBuffer.position();
        if (size == 0) {
            return;
        }
        boolean keepsBuffer = size >= BACKGROUND_WRITE_BYTES;
        ByteBuffer bytes = keepsBuffer ? openBuffer.flip() : ByteBuffer.wrap(Arrays.copyOf(openBuffer.array(), size));
        WriteGroup group = new WriteGroup(segments.getNewest(), endAddress - size, bytes);
        groupsByAddress.put(group.address(), group);
        groupMemoryBytes += size + GROUP_OVERHEAD_BYTES;
        writer.enqueue(group);
        if (!keepsBuffer) {
            bulkBuffers.releaseBuffer(openBuffer);
        }
        openBuffer = openBuffer.capacity() >= BACKGROUND_WRITE_BYTES
                ? ByteBuffer.allocate(INITIAL_BUFFER_BYTES)
                : openBuffer.clear();
    }

    private void reserveBuffer(int size) {
        if (openBuffer.remaining() < size && openBuffer.capacity() >= BulkBuffers.BUFFER_BYTES) {
            sealOpenBuffer();
        }
        if (openBuffer.remaining() < size) {
            int requiredBytes = openBuffer.position() + size;
            int capacity = Math.max(2 * openBuffer.capacity(), requiredBytes);
            // A commit of a few full chunks needs no bulk buffer, but an append behind a large write begins a long
            // series.
            boolean isBulk =
                    capacity >= BACKGROUND_WRITE_BYTES || endAddress - durableAddress >= BACKGROUND_WRITE_BYTES;
            ByteBuffer larger = isBulk ? bulkBuffers.takeBuffer(requiredBytes) : ByteBuffer.allocate(capacity);
            openBuffer = larger.put(openBuffer.flip());
        }
    }

    private void startSegment() {
        sealOpenBuffer();
        Segment previous = segments.getNewest();
        SegmentHeader header = SegmentHeader.create(
                previous.getHeader().sequence() + 1,
                previous.getHeader().getBaseSalt(),
                endAddress - previous.getStartAddress(),
                segmentListener.createCheckpoints());
        Segment segment = new Segment(header, endAddress);
        segments.addSegment(segment);
        endAddress += header.getSize();
        rolloverAddress = computeRolloverAddress(segment);
    }

    private long computeRolloverAddress(Segment segment) {
        return segment.getStartAddress() + segment.getHeader().getSize() + segmentBytes;
    }
}
