package dev.payoutdb.server.node.shard;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.ProgressListing;
import dev.payoutdb.core.proto.ProgressReply;
import dev.payoutdb.core.proto.StateHeaderOrBuilder;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** How many payouts were finished and due, over the last 25 hours. Every node keeps its own in memory, so a failover loses none. */
public final class ProgressSamples {
    private static final long INTERVAL_MS = 5_000;
    private static final long RETENTION_MS = 25 * 3_600_000L;

    /** A finished payout is at the bank or cancelled. A due one is neither finished nor held. */
    private record Sample(long finishedCount, long dueCount) {
        static Sample create(StateHeaderOrBuilder header) {
            long dueCount = header.getPendingCount() + header.getUncertainCount();
            return new Sample(header.getPayoutCount() - header.getHeldCount() - dueCount, dueCount);
        }
    }

    /** Each sample differs from its predecessor. */
    private final NavigableMap<Long, Sample> samplesByTime = new TreeMap<>();

    public void addSample(long nowMs, StateHeaderOrBuilder header) {
        // The clock may have been set back.
        samplesByTime.tailMap(nowMs, false).clear();
        Map.Entry<Long, Sample> last = samplesByTime.lastEntry();
        Sample sample = Sample.create(header);
        if (last == null
                || (nowMs - last.getKey() >= INTERVAL_MS && !last.getValue().equals(sample))) {
            samplesByTime.put(nowMs, sample);
            Long oldestKeptMs = samplesByTime.floorKey(nowMs - RETENTION_MS);
            if (oldestKeptMs != null) {
                samplesByTime.headMap(oldestKeptMs, false).clear();
            }
        }
    }

    /** The last time of {@code listing} stands for the present. */
    public ProgressReply.Builder listCounts(ProgressListing listing, long nowMs, StateHeaderOrBuilder header) {
        addSample(nowMs, header);
        ProgressReply.Builder reply = ProgressReply.newBuilder()
                .setFirstSampleAtMs(samplesByTime.firstKey())
                .setHeldCount(header.getHeldCount());
        for (int index = 0; index < listing.getTimesMsCount(); index++) {
            Sample sample = index == listing.getTimesMsCount() - 1
                    ? Sample.create(header)
                    : requireNonNull(samplesByTime.floorEntry(
                                    Math.max(listing.getTimesMs(index), samplesByTime.firstKey())))
                            .getValue();
            reply.addFinishedCounts(sample.finishedCount()).addDueCounts(sample.dueCount());
        }
        return reply;
    }
}
