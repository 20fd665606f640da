package dev.payoutdb.storage.log;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.runtime.Disk;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The journal's segments in address order: which of their bytes are live, and the deletion of obsolete ones. */
final class SegmentSet {
    private final Disk disk;
    private final EventLoop loop;
    private final NavigableMap<Long, Segment> segmentsByAddress = new TreeMap<>();
    private long liveBytes;
    private long liveRunCount;
    private long durableAddress;
    private boolean deleting;
    /** Written under this object's monitor, which keeps a background deletion from outliving {@link #close}. */
    private boolean closed;

    SegmentSet(Disk disk, EventLoop loop) {
        this.disk = disk;
        this.loop = loop;
    }

    void addSegment(Segment segment) {
        segmentsByAddress.put(segment.getStartAddress(), segment);
    }

    Collection<Segment> getAll() {
        return segmentsByAddress.values();
    }

    Segment getOldest() {
        return segmentsByAddress.firstEntry().getValue();
    }

    /** Returns the oldest segment that has live bytes, or the newest if none has. */
    Segment getOldestLive() {
        for (Segment segment : segmentsByAddress.values()) {
            if (segment.getLiveBytes() > 0) {
                return segment;
            }
        }
        return getNewest();
    }

    Segment getNewest() {
        return segmentsByAddress.lastEntry().getValue();
    }

    Segment getSegmentAt(long address) {
        return requireNonNull(segmentsByAddress.floorEntry(address)).getValue();
    }

    /** Returns the address at which the next segment starts, or the greatest address for the newest segment. */
    long getAddressLimit(Segment segment) {
        Long nextAddress = segmentsByAddress.higherKey(segment.getStartAddress());
        return nextAddress == null ? Long.MAX_VALUE : nextAddress;
    }

    long getLiveBytes() {
        return liveBytes;
    }

    long getLiveRunCount() {
        return liveRunCount;
    }

    void retainRun(ChunkRun run) {
        getSegmentAt(run.address()).retainBytes(run.size());
        liveBytes += run.size();
        liveRunCount++;
    }

    void releaseRun(ChunkRun run, long changeEndAddress) {
        getSegmentAt(run.address()).releaseBytes(run.size(), changeEndAddress);
        liveBytes -= run.size();
        liveRunCount--;
    }

    /** Runs {@code fileOperation} on the calling thread unless the set is closed, and delays a close until it ends. */
    synchronized void runIfOpen(Runnable fileOperation) {
        if (!closed) {
            fileOperation.run();
        }
    }

    /** Like {@link #runIfOpen(Runnable)}, but also does nothing if {@code segment} has been deleted. */
    synchronized void runIfOpen(Segment segment, Runnable fileOperation) {
        if (segment.isOpen()) {
            fileOperation.run();
        }
    }

    /** Deletes obsolete segments in the background, oldest first and one at a time, so that no crash leaves a hole. */
    void deleteObsoleteSegments(long durableAddress) {
        this.durableAddress = durableAddress;
        Segment oldest = getOldest();
        if (deleting || closed || !oldest.isObsolete(durableAddress) || getAddressLimit(oldest) >= durableAddress) {
            return;
        }
        deleting = true;
        loop.executeBlocking(() -> deleteFile(oldest), () -> {
            deleting = false;
            segmentsByAddress.remove(oldest.getStartAddress());
            deleteObsoleteSegments(this.durableAddress);
        });
    }

    private synchronized void deleteFile(Segment segment) {
        if (!closed) {
            segment.closeFile();
            disk.deleteFile(segment.getFileName());
            disk.syncDirectory();
        }
    }

    synchronized void close() {
        closed = true;
        segmentsByAddress.values().forEach(Segment::closeFile);
    }
}
