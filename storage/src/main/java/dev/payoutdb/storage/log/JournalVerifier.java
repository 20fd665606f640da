package dev.payoutdb.storage.log;

import com.google.common.collect.Range;
import dev.payoutdb.core.runtime.Disk;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.storage.log.LogStore.VerificationStep;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** Verifies the durable bytes of the journal's files in steps. Each step reads on another thread. */
final class JournalVerifier {
    private final EventLoop loop;
    private final Disk disk;
    private final Journal journal;
    private final SegmentSet segments;
    private final JournalDamage damage;
    private final Collection<JournalShardLog> logs;

    /** The address of the next entry or segment to verify. */
    private long nextAddress;

    private boolean passStarted;

    /** Creates a verifier for {@code logs}, which is a live view of the store's logs. */
    JournalVerifier(EventLoop loop, JournalShardLog.Context context, Collection<JournalShardLog> logs) {
        this.loop = loop;
        this.logs = logs;
        disk = context.disk();
        journal = context.journal();
        segments = context.segments();
        damage = context.damage();
    }

    void verifyNext(int maxBytes, Consumer<VerificationStep> onDone) {
        if (!passStarted) {
            // The writer may have written more than is known to be durable, and the pass must cover that too.
            passStarted = true;
            journal.sync(() -> verifyNext(maxBytes, onDone));
            return;
        }
        nextAddress = Math.max(nextAddress, segments.getOldest().getStartAddress());
        if (nextAddress >= journal.getDurableAddress()) {
            finishPass(0, onDone);
            return;
        }
        SegmentStep step = new SegmentStep(segments.getSegmentAt(nextAddress), maxBytes);
        loop.executeBlocking(() -> segments.runIfOpen(step.segment, step::readFile), () -> {
            if (journal.isClosed()) {
                return;
            }
            step.recordDamage();
            nextAddress = step.segment.getStartAddress() + step.endOffset;
            long byteCount = step.endOffset - step.startOffset;
            if (step.endOffset == step.limit && !step.hasSuccessor) {
                finishPass(byteCount, onDone);
            } else {
                onDone.accept(new VerificationStep(byteCount, false));
            }
        });
    }

    /** Verifies the derived files, which need no peer for their repair. */
    private void finishPass(long byteCount, Consumer<VerificationStep> onDone) {
        nextAddress = 0;
        passStarted = false;
        long baseSalt = segments.getNewest().getHeader().getBaseSalt();
        List<String> damagedNames = new ArrayList<>();
        Runnable verifyFiles = () -> {
            if (new SaltFile(disk).writeIfDifferent(baseSalt)) {
                damagedNames.add(SaltFile.NAME);
            }
            if (new IndexFile(disk).deleteIfDamaged()) {
                damagedNames.add(IndexFile.NAME);
            }
        };
        loop.executeBlocking(() -> segments.runIfOpen(verifyFiles), () -> {
            if (!journal.isClosed()) {
                damagedNames.forEach(name -> damage.reportDamage(name, "it is recomputed from the segments"));
                onDone.accept(new VerificationStep(byteCount, true));
            }
        });
    }

    private final class SegmentStep {
        private final Segment segment;
        private final int maxBytes;
        private final long startOffset;
        private final long limit;
        /** Whether the next segment has durable entries, and so this one has its end marker. */
        private final boolean hasSuccessor;

        private final List<Range<Long>> invalidRanges = new ArrayList<>();
        private boolean framingInvalid;
        private long endOffset;

        SegmentStep(Segment segment, int maxBytes) {
            this.segment = segment;
            this.maxBytes = maxBytes;
            startOffset = nextAddress - segment.getStartAddress();
            limit = journal.getReadLimit(nextAddress) - segment.getStartAddress();
            hasSuccessor = segments.getAddressLimit(segment) < journal.getDurableAddress();
            endOffset = limit;
        }

        void readFile() {
            long firstOffset = Math.max(startOffset, segment.getHeader().getSize());
            endOffset = new SegmentScanner(segment, limit)
                    .scanRange(
                            firstOffset,
                            firstOffset + maxBytes,
                            (start, end) -> invalidRanges.add(Range.closedOpen(start, end)));
            framingInvalid =
                    (startOffset == 0 && !hasBytes(0, segment.getHeader().encode()))
                            || (endOffset == limit
                                    && hasSuccessor
                                    && !hasBytes(limit, segment.encodeMarker(limit, EntryType.SEGMENT_END)));
        }

        private boolean hasBytes(long offset, ByteBuffer expected) {
            ByteBuffer actual = ByteBuffer.allocate(expected.remaining());
            segment.readBytes(offset, actual);
            return actual.flip().equals(expected);
        }

        void recordDamage() {
            if (framingInvalid) {
                damage.recordFraming(segment);
            }
            for (Range<Long> range : invalidRanges) {
                damage.recordEntries(segment, range.lowerEndpoint(), range.upperEndpoint());
            }
            if (!invalidRanges.isEmpty()) {
                long startAddress =
                        segment.getStartAddress() + invalidRanges.getFirst().lowerEndpoint();
                long endAddress =
                        segment.getStartAddress() + invalidRanges.getLast().upperEndpoint();
                logs.forEach(log -> log.isolateDamage(startAddress, endAddress));
            }
        }
    }
}
