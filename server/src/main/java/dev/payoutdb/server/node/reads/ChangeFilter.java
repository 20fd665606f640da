package dev.payoutdb.server.node.reads;

import com.google.common.primitives.ImmutableIntArray;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.ChangePage;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.ReadQuery;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.StateView;
import dev.payoutdb.server.protocol.HiddenPauseClock;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells a follower which of its rows are current although its log is behind.
 *
 * <p>Invariant: the filter holds the hash of every row that changed between the applied position and {@code
 * coveredPosition}, both in {@code epoch}. Any other row has the value and the version that it has at {@code
 * coveredPosition}, so it satisfies every token up to there, and every proof for a commit position up to there. A page
 * is accepted only if it begins inside what is known, so a lost or reordered page leaves no gap. Nothing is carried
 * across an epoch start, which changes rows that the old primary never reported.
 */
final class ChangeFilter {
    /** About 30 MiB. A full filter stops advancing until the log catches up. */
    static final int MAX_HASH_COUNT = 1_000_000;

    private static final long LIVE_WITHIN_MS = 2_500;
    private static final Epoch NO_EPOCH = new Epoch(0, Epoch.NO_ID);

    /** Hashes to examine once {@code endPosition} is applied. Each hash of the filter is in exactly one page. */
    private record Page(long endPosition, ImmutableIntArray hashes) {}

    private final StateView state;
    private final ProvenTime coveredTime;
    /** For each hash, a position at or after its last change. An absent hash has 0. */
    private Int2LongOpenHashMap positionsByHash = new Int2LongOpenHashMap();

    private final ArrayDeque<Page> pages = new ArrayDeque<>();
    private Epoch epoch = NO_EPOCH;
    private long coveredPosition;

    ChangeFilter(StateView state, HiddenPauseClock clock) {
        coveredTime = new ProvenTime(clock);
        this.state = state;
    }

    /** Returns the record after which the filter needs the changes, or null if it can use none. */
    @Nullable
    LogPoint findResumePoint() {
        discardApplied(MAX_HASH_COUNT);
        return state.permits(ShardOperation.READ_ROWS) && positionsByHash.size() < MAX_HASH_COUNT
                ? epoch.createPoint(getKnownPosition())
                : null;
    }

    private long getKnownPosition() {
        return Math.max(coveredPosition, state.getApplied().getPosition());
    }

    /** Adds the page of a reply to the probe of {@code probeTimestamp}. Returns whether a further page is needed. */
    boolean addPage(ChangePage page, LogPoint committed, long probeTimestamp) {
        discardApplied(0);
        if (!Epoch.of(committed).equals(epoch) || page.getAfterPosition() > getKnownPosition()) {
            return false;
        }
        long endPosition = page.getEndPosition();
        boolean isNew = endPosition > getKnownPosition();
        if (isNew) {
            // The replies to pipelined probes overlap, so most hashes are already present.
            ImmutableIntArray.Builder addedHashes = ImmutableIntArray.builder();
            for (int index = 0; index < page.getHashesCount(); index++) {
                if (positionsByHash.put(page.getHashes(index), endPosition) == 0) {
                    addedHashes.add(page.getHashes(index));
                }
            }
            appendPage(endPosition, addedHashes.build());
        }
        coveredPosition = Math.max(coveredPosition, endPosition);
        if (coveredPosition < committed.getPosition()) {
            return isNew;
        }
        coveredTime.advance(probeTimestamp);
        return false;
    }

    private void appendPage(long endPosition, ImmutableIntArray hashes) {
        if (!hashes.isEmpty()) {
            pages.addLast(new Page(endPosition, hashes.trimmed()));
        }
    }

    /**
     * Follows the applied state in constant time. An applied change is harmless, so single ones are forgotten only when a page
     * arrives or the filter is full, and not while the gap of a dead primary is applied.
     */
    void synchronize() {
        LogPoint applied = state.getApplied();
        if (!Epoch.of(applied).equals(epoch)) {
            clear();
            epoch = Epoch.of(applied);
        }
        if (!pages.isEmpty() && coveredPosition <= applied.getPosition()) {
            clearHashes();
        }
    }

    /** Forgets the changes that the state has applied, while the filter has at least {@code minHashCount} hashes. */
    private void discardApplied(int minHashCount) {
        synchronize();
        long appliedPosition = state.getApplied().getPosition();
        while (!pages.isEmpty()
                && pages.getFirst().endPosition() <= appliedPosition
                && positionsByHash.size() >= minHashCount) {
            ImmutableIntArray.Builder changedAgain = ImmutableIntArray.builder();
            pages.removeFirst().hashes().forEach(hash -> {
                if (isApplied(hash)) {
                    positionsByHash.remove(hash);
                } else {
                    changedAgain.add(hash);
                }
            });
            appendPage(coveredPosition, changedAgain.build());
        }
    }

    private boolean isApplied(int hash) {
        return positionsByHash.get(hash) <= state.getApplied().getPosition();
    }

    void clear() {
        coveredTime.clear();
        clearHashes();
        epoch = NO_EPOCH;
        coveredPosition = 0;
    }

    private void clearHashes() {
        positionsByHash = new Int2LongOpenHashMap();
        pages.clear();
    }

    /** Returns whether the rows that {@code query} reads are the same at the covered position as in the state. */
    boolean isUnchanged(ReadQuery query) {
        if (!coveredTime.isKnown() || !Epoch.of(state.getApplied()).equals(epoch)) {
            return false;
        }
        return switch (query.getKind()) {
            case CLAIM, PAYOUT -> isApplied(ChangeHashes.hashKey(query.getIdempotencyKey()));
            case ACCOUNT, ACCOUNT_PAYOUTS -> isApplied(ChangeHashes.hashAccount(query.getAccountId()));
            case TOKEN_ONLY, UNRECOGNIZED -> false;
        };
    }

    boolean covers(LogPoint point) {
        return epoch.matchesToken(point) && point.getPosition() <= coveredPosition;
    }

    long getCoveredPosition() {
        return coveredPosition;
    }

    /** Returns the time before which every commit is at or below the covered position. */
    ProvenTime getCoveredTime() {
        return coveredTime;
    }

    /** Returns whether the filter has lately kept up with the primary, so that a probe is likely to advance it. */
    boolean isLive(long nowNanos) {
        return coveredTime.covers(nowNanos - TimeUnit.MILLISECONDS.toNanos(LIVE_WITHIN_MS));
    }
}
