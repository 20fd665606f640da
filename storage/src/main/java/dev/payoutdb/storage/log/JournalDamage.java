package dev.payoutdb.storage.log;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The invalid bytes of the segments. They stay on disk until {@link #overwriteAll}. It is used on the event loop. */
final class JournalDamage {
    private static final Logger LOG = LoggerFactory.getLogger(JournalDamage.class);

    private final SegmentSet segments;
    /** File offsets, by the start address of their segment. The set is empty if only a header or an end marker is damaged. */
    private final NavigableMap<Long, RangeSet<Long>> rangesBySegment = new TreeMap<>();

    private long count;

    JournalDamage(SegmentSet segments) {
        this.segments = segments;
    }

    /** Records that the entries in {@code [startOffset, endOffset)} are unreadable. */
    void recordEntries(Segment segment, long startOffset, long endOffset) {
        Range<Long> range = Range.closedOpen(startOffset, endOffset);
        RangeSet<Long> ranges = rangesBySegment.computeIfAbsent(segment.getStartAddress(), _ -> TreeRangeSet.create());
        if (!ranges.encloses(range)) {
            ranges.add(range);
            reportDamage(
                    segment.getFileName(),
                    "the entries at offsets [%d, %d) are unreadable".formatted(startOffset, endOffset));
        }
    }

    /** Records that the header or the end marker of {@code segment} is invalid. */
    void recordFraming(Segment segment) {
        if (rangesBySegment.putIfAbsent(segment.getStartAddress(), TreeRangeSet.create()) == null) {
            reportDamage(segment.getFileName(), "its header or its end marker is unreadable");
        }
    }

    /** Counts and logs one finding. */
    void reportDamage(String fileName, String description) {
        count++;
        LOG.error("The journal file={} is damaged: {}", fileName, description);
    }

    long getCount() {
        return count;
    }

    boolean containsOffset(Segment segment, long offset) {
        RangeSet<Long> ranges = rangesBySegment.get(segment.getStartAddress());
        return ranges != null && ranges.contains(offset);
    }

    List<Range<Long>> getAddressRanges() {
        return rangesBySegment.entrySet().stream()
                .flatMap(entry -> entry.getValue().asRanges().stream()
                        .map(range -> Range.closedOpen(
                                entry.getKey() + range.lowerEndpoint(), entry.getKey() + range.upperEndpoint())))
                .toList();
    }

    List<String> getFileNames() {
        forgetDeletedSegments();
        return rangesBySegment.keySet().stream()
                .map(address -> segments.getSegmentAt(address).getFileName())
                .toList();
    }

    /** Makes the damaged segments valid again, blocking. No index may still point into their invalid bytes. */
    void overwriteAll(long durableAddress) {
        forgetDeletedSegments();
        rangesBySegment.forEach((address, ranges) -> {
            Segment segment = segments.getSegmentAt(address);
            long addressLimit = segments.getAddressLimit(segment);
            segments.runIfOpen(segment, () -> {
                ranges.asRanges().forEach(range -> segment.writeFillers(range.lowerEndpoint(), range.upperEndpoint()));
                segment.getFile().write(0, segment.getHeader().encode());
                if (addressLimit < durableAddress) {
                    segment.writeMarker(addressLimit - address, EntryType.SEGMENT_END);
                }
                segment.getFile().sync();
                LOG.info("Repaired the journal file={}", segment.getFileName());
            });
        });
        rangesBySegment.clear();
    }

    private void forgetDeletedSegments() {
        rangesBySegment.headMap(segments.getOldest().getStartAddress()).clear();
    }
}
