package dev.payoutdb.server.gateway;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import dev.payoutdb.core.proto.FinalPullList;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.core.proto.Refusal;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The send state of one shard's pulls in one gateway incarnation. It alone decides whether a batch may be written.
 *
 * <pre>
 * OPEN -> QUEUED -> SELECTED -> WRITING -> WRITTEN
 *   |       |          |           | (provably unwritten)
 *   +-------+----------+-----------+-> abandoned
 * </pre>
 *
 * <p>An abandoned pull has no entry. That is final, because only {@link #issueSequence} creates entries and it never
 * repeats a sequence. Below the floor, entries are deleted in every state, so absence proves nothing there.
 */
final class PullTable {
    /** Bounds memory if the primary's floor stops rising. Raising the floor only gives up attestations. */
    static final int MAX_WRITTEN_PULLS = 1 << 16;

    /** Leaves room for the sequences that follow a queried one. */
    private static final long MAX_SEQUENCE = 1L << 62;

    private enum State {
        OPEN,
        QUEUED,
        /** In a request that awaits its write grants. */
        SELECTED,
        WRITING,
        WRITTEN
    }

    /** OPEN, QUEUED and SELECTED. */
    private final NavigableMap<Long, State> unwritten = new TreeMap<>();
    /** WRITING and WRITTEN. */
    private final NavigableMap<Long, State> written = new TreeMap<>();

    /** The WRITTEN pulls whose request the provider refused. */
    private final NavigableMap<Long, Refusal> refusals = new TreeMap<>();

    private long nextSequence = 1;
    private long floorSequence = 1;

    long issueSequence() {
        unwritten.put(nextSequence, State.OPEN);
        return nextSequence++;
    }

    /** Returns true for the first handover of an open pull only. */
    boolean acceptHandover(long sequence) {
        return unwritten.replace(sequence, State.OPEN, State.QUEUED);
    }

    /** Returns whether the pull has a batch that is neither abandoned nor being written. */
    boolean isQueued(long sequence) {
        State state = unwritten.get(sequence);
        return state == State.QUEUED || state == State.SELECTED;
    }

    /** Puts the batch into a request. It succeeds at most once for a sequence. */
    boolean selectBatch(long sequence) {
        return unwritten.replace(sequence, State.QUEUED, State.SELECTED);
    }

    /** Takes the permission to write. It succeeds at most once for a sequence. */
    boolean beginWrite(long sequence) {
        if (!isQueued(sequence)) {
            return false;
        }
        unwritten.remove(sequence);
        written.put(sequence, State.WRITING);
        if (written.size() > MAX_WRITTEN_PULLS) {
            raiseFloor(written.firstKey() + 1);
        }
        return true;
    }

    /** Records that the request ended, and may have reached the provider. */
    void completeWrite(long sequence) {
        written.replace(sequence, State.WRITING, State.WRITTEN);
    }

    /** Records that the request ended with a refusal, which the primary verifies. */
    void refuseWrite(long sequence, Refusal refusal) {
        if (written.replace(sequence, State.WRITING, State.WRITTEN)) {
            refusals.put(sequence, refusal);
        }
    }

    Optional<Refusal> findRefusal(long sequence) {
        return Optional.ofNullable(refusals.get(sequence));
    }

    /** Abandons a pull in WRITING. The caller has proof that the provider read none of the request. */
    void revokeWrite(long sequence) {
        written.remove(sequence, State.WRITING);
    }

    /** Abandons the pull unless its write has begun. */
    void abandon(long sequence) {
        unwritten.remove(sequence);
    }

    void abandonAllUnwritten() {
        unwritten.clear();
    }

    /** Abandons the pull unless its write has begun, also if it is not issued yet, and returns what is then certain. */
    PullStatus.State attest(long sequence) {
        if (sequence < floorSequence || sequence > MAX_SEQUENCE) {
            return PullStatus.State.NOT_ATTESTED;
        }
        abandon(sequence);
        nextSequence = Math.max(nextSequence, sequence + 1);
        State state = written.get(sequence);
        if (state == null) {
            return PullStatus.State.ABANDONED;
        }
        if (refusals.containsKey(sequence)) {
            return PullStatus.State.REFUSED;
        }
        return state == State.WRITING ? PullStatus.State.WRITING : PullStatus.State.WRITTEN;
    }

    /** Returns the newest sequences whose pulls can no longer begin a write, with at most {@code maxWrittenCount} written ones. */
    Range<Long> getAttestedRange(int maxWrittenCount) {
        long endSequence = unwritten.isEmpty() ? nextSequence : unwritten.firstKey();
        long startSequence = written.headMap(endSequence, false).descendingKeySet().stream()
                .skip(maxWrittenCount)
                .findFirst()
                .map(sequence -> sequence + 1)
                .orElse(floorSequence);
        return Range.closedOpen(startSequence, endSequence);
    }

    /** Returns the sequences in {@code range} that are not abandoned. */
    List<Long> listWritten(Range<Long> range) {
        return List.copyOf(Maps.subMap(written, range).keySet());
    }

    void raiseFloor(long sequence) {
        floorSequence = Math.max(floorSequence, Math.min(sequence, nextSequence));
        unwritten.headMap(floorSequence).clear();
        written.headMap(floorSequence).clear();
        refusals.headMap(floorSequence).clear();
    }

    /** Counts the pulls that are in no request yet. */
    int getUnselectedCount() {
        return unwritten.size() - Collections.frequency(unwritten.values(), State.SELECTED);
    }

    int getWrittenCount() {
        return written.size();
    }

    /** Lists the written pulls. It is final only if no pull is issued afterwards. */
    FinalPullList.Shard createFinalList() {
        checkState(unwritten.isEmpty(), "%s pulls can still be written", unwritten.size());
        return FinalPullList.Shard.newBuilder()
                .setFloorSequence(floorSequence)
                .addAllWrittenSequences(written.keySet())
                .putAllRefusals(refusals)
                .build();
    }

    /** Attests a pull of a stopped incarnation, whether or not that incarnation ever issued it. */
    static PullStatus.State attestFromFinalList(FinalPullList.Shard list, long sequence) {
        if (sequence < list.getFloorSequence()) {
            return PullStatus.State.NOT_ATTESTED;
        }
        if (list.containsRefusals(sequence)) {
            return PullStatus.State.REFUSED;
        }
        return Collections.binarySearch(list.getWrittenSequencesList(), sequence) >= 0
                ? PullStatus.State.WRITTEN
                : PullStatus.State.ABANDONED;
    }
}
