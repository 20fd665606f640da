package dev.payoutdb.server.node.outbox;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.BankState;
import dev.payoutdb.server.node.state.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The reads of the banks' logs that only some wages wait for after an outage or a pause: the read of a bank that is no longer in effect,
 * and that of a shard that is late. No timeout ends such a wait. All times are monotonic. See journal/send-gate.md.
 */
final class OutageReads {
    /** After this time, the payouts that a late shard cannot concern are sent. Until then one scan of the backlog serves all. */
    private static final long PEER_DELAY_MS = 15_000;

    private static final long REPORT_DELAY_MS = 5_000;

    /** The wages with a payout up to {@link #heldPosition} wait until every shard has read what one bank showed at {@link #untilMs}. */
    private static final class Read {
        final String provider;
        final long startPosition;
        long heldPosition;

        /** The end of the outage, if {@link #untilMs} follows from the lag bound. */
        OptionalLong endMs = OptionalLong.empty();

        long untilMs;
        long ownReadAtMs = Long.MAX_VALUE;

        /** Empty while the read holds all its wages. */
        Set<Integer> lateShards = Set.of();

        boolean hasHeldPayout;

        Read(String provider, long startPosition, long heldPosition, long untilMs) {
            this.provider = provider;
            this.startPosition = startPosition;
            this.heldPosition = heldPosition;
            this.untilMs = untilMs;
        }
    }

    private final ShardContext context;
    private final List<Read> reads = new ArrayList<>();
    private OutageGuard.@Nullable LogReader reader;
    private long peersLateSinceMs = Long.MAX_VALUE;
    private long releaseCount;

    OutageReads(ShardContext context) {
        this.context = context;
    }

    void setReader(OutageGuard.LogReader reader) {
        this.reader = reader;
    }

    private Configuration getConfiguration() {
        return context.getState().getConfiguration();
    }

    /** Returns whether this shard has what the bank in effect showed at {@code untilMs}. Otherwise it starts a read. */
    boolean requestOwnRead(long untilMs) {
        return requireNonNull(reader).requestOwnCoverage(getConfiguration().getProvider(), untilMs);
    }

    /** As {@link #requestOwnRead}, for all shards. It also returns true once the payouts that depend on a late shard are held here. */
    boolean requestClusterRead(long untilMs, long startPosition) {
        String provider = getConfiguration().getProvider();
        Set<Integer> lateShards = requireNonNull(reader).requestPeerCoverage(provider, untilMs);
        if (!requestOwnRead(untilMs)) {
            return false;
        }
        long nowMs = context.getMonotonicMs();
        peersLateSinceMs = lateShards.isEmpty() ? Long.MAX_VALUE : Math.min(peersLateSinceMs, nowMs);
        if (peersLateSinceMs > nowMs - PEER_DELAY_MS) {
            return lateShards.isEmpty();
        }
        peersLateSinceMs = Long.MAX_VALUE;
        Read read = new Read(
                provider, startPosition, context.getState().getApplied().getPosition(), untilMs);
        read.ownReadAtMs = nowMs - PEER_DELAY_MS;
        read.lateShards = lateShards;
        reads.add(read);
        return true;
    }

    /** Holds the wages up to {@code heldPosition} for the banks that have been replaced since {@code startPosition}. */
    void requireEarlierBanks(long startPosition, long heldPosition, long untilMs) {
        listEarlierBanks(startPosition)
                .forEach(provider -> reads.add(new Read(provider, startPosition, heldPosition, untilMs)));
    }

    /** Returns whether a bank whose log has been read was replaced since {@code startPosition}. */
    boolean followsUsedBank(long startPosition) {
        return listEarlierBanks(startPosition).stream()
                .flatMap(provider -> getConfiguration().listSameBank(provider).stream())
                .anyMatch(provider -> context.getState()
                        .getUnexplainedReceipts()
                        .getProgress(provider)
                        .getHasReachedEnd());
    }

    private List<String> listEarlierBanks(long startPosition) {
        List<String> bankInEffect =
                getConfiguration().listSameBank(getConfiguration().getProvider());
        return listBanksSince(startPosition).stream()
                .filter(provider -> !bankInEffect.contains(provider))
                .toList();
    }

    /** Holds the wages up to {@code heldPosition} for a lag bound, and until every bank since {@code startPosition} has been read then. */
    void requireAllBanks(long startPosition, long heldPosition) {
        for (String provider : listBanksSince(startPosition)) {
            Read read = new Read(provider, startPosition, heldPosition, Long.MAX_VALUE);
            read.endMs = OptionalLong.of(context.getMonotonicMs());
            reads.add(read);
        }
    }

    private List<String> listBanksSince(long position) {
        return getConfiguration().listBanksSince(position).stream()
                .filter(provider -> getConfiguration().wasInEffectSince(provider, position))
                .toList();
    }

    /** Starts the due reads, and releases the wages of those that are complete. */
    void pollReads(long lagBoundMs) {
        if (reads.removeIf(read -> pollRead(read, lagBoundMs))) {
            releaseCount++;
        }
    }

    private boolean pollRead(Read read, long lagBoundMs) {
        long nowMs = context.getMonotonicMs();
        if (!listBanksSince(read.startPosition).stream()
                .anyMatch(getConfiguration().listSameBank(read.provider)::contains)) {
            // A ledger's waiver has withheld what this bank may have paid.
            return true;
        }
        if (read.endMs.isPresent()) {
            read.untilMs = read.endMs.getAsLong() + lagBoundMs;
            read.endMs = nowMs >= read.untilMs ? OptionalLong.empty() : read.endMs;
        }
        if (read.ownReadAtMs == Long.MAX_VALUE
                && (nowMs < read.untilMs || !requireNonNull(reader).requestOwnCoverage(read.provider, read.untilMs))) {
            return false;
        }
        read.ownReadAtMs = Math.min(read.ownReadAtMs, nowMs);
        Set<Integer> lateShards = requireNonNull(reader).requestPeerCoverage(read.provider, read.untilMs);
        if (nowMs - read.ownReadAtMs >= PEER_DELAY_MS && !lateShards.equals(read.lateShards)) {
            read.lateShards = lateShards;
            releaseCount++;
        }
        return lateShards.isEmpty();
    }

    void clearReads() {
        reads.clear();
        releaseCount++;
    }

    /** Grows whenever {@link #holdsPayout} may have become false for a payout. */
    long getReleaseCount() {
        return releaseCount;
    }

    boolean awaitsLagBound() {
        return reads.stream().anyMatch(read -> read.endMs.isPresent());
    }

    OptionalLong findStartPosition() {
        return reads.stream().mapToLong(read -> read.startPosition).min();
    }

    /** Returns the highest position that a read holds. With {@code isTotal}, it counts only the reads that hold all their wages. */
    long getHeldPosition(boolean isTotal) {
        long position = 0;
        for (Read read : reads) {
            position = !isTotal || read.lateShards.isEmpty() ? Math.max(position, read.heldPosition) : position;
        }
        return position;
    }

    /** Returns whether a missing read may show a delivery of {@code payout}. */
    boolean holdsPayout(StoredPayoutOrBuilder payout) {
        for (Read read : reads) {
            if (payout.getCommitPosition() <= read.heldPosition
                    && (read.lateShards.isEmpty() || dependsOnShards(payout, read.lateShards))) {
                read.hasHeldPayout = true;
                return true;
            }
        }
        return false;
    }

    /** The shard of a key attributes a receipt with another account. One without an employer's prefix can be on any shard. */
    private boolean dependsOnShards(StoredPayoutOrBuilder payout, Set<Integer> shards) {
        String key = payout.getEvidence().getIdempotencyKey();
        return key.startsWith(Employers.MARKER)
                || shards.contains(context.getTopology().getShardMap().getClaimShard(key));
    }

    void reportConditions(Conditions.Sink sink, long waitId) {
        long nowMs = context.getMonotonicMs();
        List<Read> holdingReads =
                reads.stream().filter(this::holdsPendingPayout).toList();
        (holdingReads.isEmpty() ? reads : holdingReads)
                .stream()
                        .filter(read -> read.untilMs != Long.MAX_VALUE
                                && (nowMs - read.untilMs > REPORT_DELAY_MS
                                        || (!holdingReads.isEmpty() && read.untilMs - nowMs > REPORT_DELAY_MS)))
                        .findFirst()
                        .ifPresent(read -> sink.add(
                                "receipt_log_unread",
                                holdingReads.isEmpty() ? Severity.WARNING : Severity.CRITICAL,
                                "shard " + context.shard(),
                                describeRead(read, read.untilMs - nowMs),
                                read.untilMs > nowMs
                                        ? "Wait. They are sent by themselves once the log is read."
                                        : "Start the shards that are down, and keep a replaced bank in provider.retired until it has served its log. "
                                                + describeConfirmation(context.shard(), waitId)));
    }

    private boolean holdsPendingPayout(Read read) {
        return read.hasHeldPayout
                || (read.lateShards.isEmpty()
                        && context.getState().scanPending(0, 1).stream()
                                .anyMatch(entry -> entry.position() <= read.heldPosition));
    }

    private static String describeRead(Read read, long remainingMs) {
        String subject = "Earlier payouts and their replacements are not sent";
        if (remainingMs > 0) {
            return "%s for another %d s, because the receipt log of %s may not show the manual payments of an outage or a pause yet."
                    .formatted(subject, Math.ceilDiv(remainingMs, 1_000), read.provider);
        }
        return "%s, because the receipt log of %s has not been read%s since an outage or a pause."
                .formatted(
                        subject, read.provider, read.lateShards.isEmpty() ? "" : " by the shards " + read.lateShards);
    }

    static String describeConfirmation(int shard, long waitId) {
        return "Only if no pending or cancelled payout of this shard was paid by other means, run: payoutdb configuration confirm %s=%d --shard %d"
                .formatted(BankState.NO_DELIVERIES_FIELD, waitId, shard);
    }
}
