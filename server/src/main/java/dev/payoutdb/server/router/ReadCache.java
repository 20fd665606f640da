package dev.payoutdb.server.router;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.ReadQuery;
import dev.payoutdb.core.proto.ReadResult;
import dev.payoutdb.server.protocol.HiddenPauseClock;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Recent answers for payouts and accounts, each with the proof under which it was given. An entry answers a later read
 * only if that proof satisfies the read's token and staleness limit, so the cache needs no invalidation. It takes the
 * reads of hot rows off the primaries, which a lagging follower cannot do because those rows have always changed.
 */
final class ReadCache {
    /** Two slots for each hash: one for followers' answers, and one for primaries', which cost more to repeat. */
    private static final int SLOT_COUNT = 1 << 15;

    /** Larger results are not cached, which bounds the serialized size of a full cache at 64 MiB. */
    private static final int MAX_ENTRY_BYTES = 1 << 10;
    /** Keeps a read with only a token, or a very large budget, from seeing one answer for long. */
    private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** {@code result} reflects every commit before {@code provenNanos}, on the router's clock. */
    record Entry(
            String identifier,
            int shard,
            ReadResult result,
            String nodeName,
            long sentAtNanos,
            long hiddenNanos,
            long provenNanos) {}

    private final NodeDirectory directory;
    private final HiddenPauseClock clock;
    private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];
    /** The hash of each entry's identifier. It spares a miss the processor's cache misses on the entry itself. */
    private final int[] entryHashes = new int[SLOT_COUNT];

    /** The hash of the last row that a follower answered for, by slot. */
    private final int[] lastHashes = new int[SLOT_COUNT];

    ReadCache(NodeDirectory directory, HiddenPauseClock clock) {
        this.clock = clock;
        this.directory = directory;
    }

    static boolean isCacheable(ShardRead read) {
        return read.kind == ReadQuery.Kind.PAYOUT || read.kind == ReadQuery.Kind.ACCOUNT;
    }

    /** Stores the FOUND {@code result} of a cacheable read that was sent at {@code sentAtNanos}, after {@code hiddenNanos} of hidden pauses. */
    void put(
            ShardRead read,
            ReadResult result,
            String nodeName,
            boolean fromPrimary,
            long sentAtNanos,
            long hiddenNanos) {
        String identifier = getIdentifier(read);
        int slot = getSlot(identifier);
        if (!fromPrimary && lastHashes[slot] != identifier.hashCode()) {
            // Most rows are read once. Storing them would only lengthen the garbage collector's pauses.
            lastHashes[slot] = identifier.hashCode();
            return;
        }
        if (!result.hasStalenessUs() || result.getSerializedSize() > MAX_ENTRY_BYTES) {
            return;
        }
        // The node measured the staleness after sentAtNanos, so this time is no later than the proven one.
        long stalenessNanos = TimeUnit.MICROSECONDS.toNanos(result.getStalenessUs());
        long provenNanos = sentAtNanos - stalenessNanos - stalenessNanos / ShardRead.CLOCK_DRIFT_DIVISOR;
        int entrySlot = slot + (fromPrimary ? 1 : 0);
        entryHashes[entrySlot] = identifier.hashCode();
        entries[entrySlot] = new Entry(identifier, read.shard, result, nodeName, sentAtNanos, hiddenNanos, provenNanos);
    }

    /** Returns the newest entry that satisfies the cacheable {@code read}, or null. */
    @Nullable
    Entry find(ShardRead read, long nowNanos) {
        int slot = getSlot(getIdentifier(read));
        Entry first = findSatisfying(slot, read, nowNanos);
        Entry second = findSatisfying(slot + 1, read, nowNanos);
        return first == null || (second != null && second.provenNanos - first.provenNanos > 0) ? second : first;
    }

    private @Nullable Entry findSatisfying(int slot, ShardRead read, long nowNanos) {
        Entry entry = findEntry(slot, getIdentifier(read));
        return entry != null && satisfiesRead(entry, read, nowNanos) ? entry : null;
    }

    private @Nullable Entry findEntry(int slot, String identifier) {
        Entry entry = entryHashes[slot] == identifier.hashCode() ? entries[slot] : null;
        return entry != null && entry.identifier.equals(identifier) ? entry : null;
    }

    private boolean satisfiesRead(Entry entry, ShardRead read, long nowNanos) {
        if (nowNanos - entry.sentAtNanos > MAX_AGE_NANOS || entry.hiddenNanos != clock.pollHiddenNanos(nowNanos)) {
            return false;
        }
        ReadResult result = entry.result;
        boolean sameRow = read.kind == ReadQuery.Kind.ACCOUNT
                ? result.hasAccount()
                : !result.hasAccount()
                        && entry.shard == read.shard
                        && (read.accountId.isEmpty()
                                || getPayoutAccountId(result).equals(read.accountId));
        if (!sameRow || result.getCurrentEpoch() < directory.getEpoch(entry.shard)) {
            return false;
        }
        // Only a node knows whether a record of an earlier epoch survived.
        for (LogPoint point : read.tokenPoints) {
            if (!new Epoch(result.getCurrentEpoch(), result.getCurrentEpochId()).matchesToken(point)
                    || point.getPosition() > result.getCurrentPosition()
                    || !ShardRead.matchesOrigin(point, result.getOriginFingerprint())) {
                return false;
            }
        }
        return read.maxStalenessMs == ShardRead.UNLIMITED
                || nowNanos - entry.provenNanos <= 1_000 * read.convertLimitToUs(read.maxStalenessMs, nowNanos);
    }

    private static String getPayoutAccountId(ReadResult result) {
        return EncodedPayout.decode(result.getPayouts(0)).getAccountId();
    }

    private static String getIdentifier(ShardRead read) {
        return read.kind == ReadQuery.Kind.ACCOUNT ? read.accountId : read.idempotencyKey;
    }

    private static int getSlot(String identifier) {
        return HashCommon.mix(identifier.hashCode()) & (SLOT_COUNT - 2);
    }
}
