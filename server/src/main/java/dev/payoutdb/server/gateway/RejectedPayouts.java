package dev.payoutdb.server.gateway;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Isolates the payout for which the provider rejects a whole request. The request's payouts return to the head of their
 * outboxes. They are then pulled in smaller batches, and each of those gets a request of its own.
 */
final class RejectedPayouts {
    static final int NO_LIMIT = Integer.MAX_VALUE;

    private static final int SPLIT_FACTOR = 10;
    private static final int MAX_ENTRIES = 100_000;
    /** A payout that is not pulled again for this long no longer limits its shard's pulls. */
    private static final long RETENTION_MS = 10_000;

    /** Until then it may still await the bank's receipt lag. Later it was sent by another gateway, or is cancelled. */
    private static final long INACTIVE_RETENTION_MS = 86_400_000;

    /**
     * What a payout's earlier rejections showed.
     *
     * @param soleRejectionCount the rejected requests that held only this payout
     * @param wereOthersAnswered whether the provider answered other requests while it rejected the last one
     */
    record History(int soleRejectionCount, boolean wereOthersAnswered) {
        static final History NONE = new History(0, false);
    }

    private record Entry(int shard, int maxBatchSize, History history, long addedAtMs) {}

    /** By the hash of the body, oldest first. */
    private final SequencedMap<HashCode, Entry> entries = new LinkedHashMap<>();
    /** The entries after {@link #RETENTION_MS}, oldest first. Without them a late payout's request would never be split. */
    private final SequencedMap<HashCode, Entry> inactiveEntries = new LinkedHashMap<>();
    /** For each shard, the number of entries with each {@code maxBatchSize}. */
    private final Map<Integer, NavigableMap<Integer, Integer>> sizeCountsByShard = new HashMap<>();

    /** Records that the rejected request of {@code members} returns to the outboxes. */
    void addRequest(List<Batch> members, History history, long nowMs) {
        for (Batch batch : members) {
            int maxBatchSize =
                    members.size() > 1 ? batch.getPayoutCount() : Math.ceilDiv(batch.getPayoutCount(), SPLIT_FACTOR);
            Entry entry = new Entry(batch.pull().shard(), maxBatchSize, history, nowMs);
            for (ByteString body : batch.bodies()) {
                addEntry(hashBody(body), entry);
            }
        }
    }

    void removeExpiredEntries(long nowMs) {
        while (!entries.isEmpty()
                && (entries.size() > MAX_ENTRIES
                        || nowMs - entries.firstEntry().getValue().addedAtMs() > RETENTION_MS)) {
            Map.Entry<HashCode, Entry> expired = entries.pollFirstEntry();
            countEntry(expired.getValue(), -1);
            inactiveEntries.putLast(expired.getKey(), expired.getValue());
        }
        while (!inactiveEntries.isEmpty()
                && (inactiveEntries.size() > MAX_ENTRIES
                        || nowMs - inactiveEntries.firstEntry().getValue().addedAtMs() > INACTIVE_RETENTION_MS)) {
            inactiveEntries.pollFirstEntry();
        }
    }

    /** Isolates the payouts of {@code batch} that have returned after {@link #RETENTION_MS}. */
    void reactivateEntries(Batch batch, long nowMs) {
        for (int index = 0; index < batch.getPayoutCount() && !inactiveEntries.isEmpty(); index++) {
            HashCode hash = hashBody(batch.bodies().get(index));
            Entry inactive = inactiveEntries.remove(hash);
            if (inactive != null) {
                addEntry(hash, new Entry(inactive.shard(), inactive.maxBatchSize(), inactive.history(), nowMs));
            }
        }
    }

    private void addEntry(HashCode hash, Entry entry) {
        countEntry(entry, 1);
        countEntry(entries.putLast(hash, entry), -1);
    }

    /** Removes the payouts of a request that is being sent, and returns the history of a rejected one, if any. */
    History removePayouts(List<ByteString> bodies) {
        History history = History.NONE;
        for (int index = 0; index < bodies.size() && !entries.isEmpty(); index++) {
            Entry entry = entries.remove(hashBody(bodies.get(index)));
            countEntry(entry, -1);
            history = entry == null ? history : entry.history();
        }
        return history;
    }

    int getMaxPullSize(int shard) {
        NavigableMap<Integer, Integer> sizeCounts = sizeCountsByShard.get(shard);
        return sizeCounts == null || sizeCounts.isEmpty() ? NO_LIMIT : sizeCounts.firstKey();
    }

    /** Returns {@link #NO_LIMIT} unless {@code batch} has a payout of a rejected request. */
    int getMaxBatchSize(Batch batch) {
        int maxBatchSize = NO_LIMIT;
        if (getMaxPullSize(batch.pull().shard()) != NO_LIMIT) {
            for (ByteString body : batch.bodies()) {
                Entry entry = entries.get(hashBody(body));
                maxBatchSize = entry == null ? maxBatchSize : Math.min(maxBatchSize, entry.maxBatchSize());
            }
        }
        return maxBatchSize;
    }

    private void countEntry(@Nullable Entry entry, int change) {
        if (entry != null) {
            Map<Integer, Integer> sizeCounts = sizeCountsByShard.computeIfAbsent(entry.shard(), _ -> new TreeMap<>());
            sizeCounts.merge(entry.maxBatchSize(), change, Integer::sum);
            sizeCounts.remove(entry.maxBatchSize(), 0);
        }
    }

    private static HashCode hashBody(ByteString body) {
        return Hashing.murmur3_128().hashBytes(body.asReadOnlyByteBuffer());
    }
}
