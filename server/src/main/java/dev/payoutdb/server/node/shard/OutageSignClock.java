package dev.payoutdb.server.node.shard;

import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.OutageSigns;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import java.util.function.LongSupplier;

/**
 * Follows the wall clock of the primary that has committed the state's {@link OutageSigns}, so that a successor whose own clock is
 * behind still knows their age. A chunk is applied after its timestamp, so each gives a lower bound. See journal/bank-outages.md.
 */
public final class OutageSignClock implements StateListener {
    /** An old sample loses 1 ms in this time, which exceeds the drift between two clocks. */
    private static final long DRIFT_INTERVAL_MS = 1_000;

    /** A node that has applied chunks for this long has caught up. */
    private static final long MIN_FOLLOWING_MS = 1_000;

    /** The clock of the primary of {@code epoch} had reached {@code timestampMs} at the monotonic {@code appliedAtMs}. */
    private record Sample(long epoch, long timestampMs, long appliedAtMs) {
        long estimateWallClockMs(long nowMs) {
            long elapsedMs = nowMs - appliedAtMs;
            return timestampMs + elapsedMs - elapsedMs / DRIFT_INTERVAL_MS;
        }
    }

    private final ShardState state;
    private final LongSupplier monotonicClock;
    private Sample bestSample = new Sample(0, ShardContext.NEVER_MS, 0);
    private Sample signsSample = bestSample;
    private OutageSigns signs = OutageSigns.getDefaultInstance();
    private long lastTimestampMs;
    private long signsAppliedAtMs = ShardContext.NEVER_MS;
    private long firstSampleAtMs = Long.MAX_VALUE;

    private OutageSignClock(ShardState state, LongSupplier monotonicClock) {
        this.state = state;
        this.monotonicClock = monotonicClock;
    }

    public static OutageSignClock observeState(ShardState state, LongSupplier monotonicClock) {
        OutageSignClock clock = new OutageSignClock(state, monotonicClock);
        state.addListener(clock);
        return clock;
    }

    /** Returns a time that the clock of the signs has reached by now. It is far in the past if this node has applied no chunk. */
    public long estimateWallClockMs() {
        return signsSample.estimateWallClockMs(monotonicClock.getAsLong());
    }

    /**
     * Returns whether {@link #estimateWallClockMs} shows whether the signs are older than {@code ageMs}. It may not if this node applied them
     * with its first chunks, which were old by then.
     */
    public boolean canMeasureAge(long ageMs) {
        return firstSampleAtMs <= Math.max(monotonicClock.getAsLong() - ageMs, signsAppliedAtMs - MIN_FOLLOWING_MS);
    }

    @Override
    public void onChunkApplied(LogChunk chunk) {
        long nowMs = monotonicClock.getAsLong();
        firstSampleAtMs = Math.min(firstSampleAtMs, nowMs);
        boolean isOtherClock = chunk.getEpoch() != bestSample.epoch() || chunk.getTimestampMs() < lastTimestampMs;
        if (isOtherClock || chunk.getTimestampMs() > bestSample.estimateWallClockMs(nowMs)) {
            bestSample = new Sample(chunk.getEpoch(), chunk.getTimestampMs(), nowMs);
        }
        lastTimestampMs = chunk.getTimestampMs();
        OutageSigns stored = state.getHeader().getBank().getOutageSigns();
        signsAppliedAtMs = stored.equals(signs) ? signsAppliedAtMs : nowMs;
        if (signsSample.epoch() == chunk.getEpoch() || !stored.equals(signs)) {
            signs = stored;
            signsSample = bestSample;
        }
    }
}
