package dev.payoutdb.server.node;

import dev.payoutdb.core.payout.EpochStarts;
import dev.payoutdb.core.proto.FetchReply;
import dev.payoutdb.core.proto.FollowerReport;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.server.node.commit.Leadership;
import dev.payoutdb.server.node.commit.WitnessLink;
import dev.payoutdb.server.node.commit.WitnessQuorum;
import dev.payoutdb.server.node.replication.FollowerTracker;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.log.ShardLog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Trims for a primary that is not active yet, and whose commits need a witness without disk space. That witness must store all
 * records that it lacks before the epoch start, so it discards older ones meanwhile. In any other recovery, nothing is trimmed.
 */
final class RecoveryTrimmer {
    private static final long RESEND_INTERVAL_MS = 2_000;

    private record SentPage(LogPoint previous, long sentAtMs) {}

    private final ShardContext context;
    private final Leadership leadership;
    private final WitnessQuorum quorum;

    /** Not the active primary's tracker, whose position also lets witnesses skip records and nodes trim them. */
    private final FollowerTracker followers;

    private final Map<String, SentPage> sentPages = new HashMap<>();

    /** They trim until the recovery ends, so that they then have space for its result and for batches. */
    private final Set<String> filledWitnesses = new HashSet<>();

    RecoveryTrimmer(ShardContext context, Scope scope, Leadership leadership, WitnessQuorum quorum) {
        this.context = context;
        this.leadership = leadership;
        this.quorum = quorum;
        followers = new FollowerTracker(context, scope, leadership, quorum::getCompletedHeartbeat, quorum::isDiskSlow);
    }

    /** Until a forced epoch start is committed, a later candidate may still select another history. */
    private boolean isEnabled() {
        return !filledWitnesses.isEmpty()
                && quorum.isEpochStartDurable()
                && !EpochStarts.skipsSealQuorum(leadership.epochStart())
                && !context.getLog().hasDamage();
    }

    void pollLostSites() {
        if (isEnabled()) {
            followers.pollLostSites();
        }
    }

    void receiveReport(String follower, FollowerReport report) {
        if (!isEnabled()) {
            return;
        }
        LogPoint applied = context.getState().getApplied();
        boolean isPrefix = !report.getLacksState()
                && LogSummaries.contains(context.getLog().getSummary(), report.getDurable());
        if (isPrefix && report.getDurable().getPosition() >= applied.getPosition()) {
            // A follower may know of commits that no witness knew of, and the tracker counts only applied positions.
            followers.recordReport(
                    follower, report.toBuilder().setDurable(applied).build());
            return;
        }
        followers.recordReport(follower, report);
        if (isPrefix) {
            sendCommittedPage(follower, report.getDurable());
        }
    }

    /** Followers fetch only from an active primary. They store this page like a peer's, so their replay point stays. */
    private void sendCommittedPage(String follower, LogPoint previous) {
        SentPage last = sentPages.get(follower);
        long nowMs = context.getMonotonicMs();
        if (last != null && last.previous().equals(previous) && nowMs - last.sentAtMs() < RESEND_INTERVAL_MS) {
            return;
        }
        sentPages.put(follower, new SentPage(previous, nowMs));
        ShardLog log = context.getLog();
        FetchReply.Builder reply = FetchReply.newBuilder()
                .setResult(FetchReply.Result.CHUNKS)
                .setPrevious(previous)
                .setCommittedPosition(log.getCommittedPosition())
                .addAllChunks(log.read(previous.getPosition(), log.getCommittedPosition(), context.getPageBytes()));
        context.send(follower, context.createMessage().setFetchReply(reply));
    }

    /** Returns the end of the committed records that each region has fsynced, and that have a copy besides this node and {@code witness}. */
    long computeTrimPosition(WitnessLink witness) {
        if (quorum.awaitsDiskSpace(witness)) {
            filledWitnesses.add(witness.getName());
        }
        if (!filledWitnesses.contains(witness.getName()) || !isEnabled()) {
            return 0;
        }
        long position = Math.max(
                followers.getReplicatedPosition(),
                Math.min(followers.computeRegionPosition(), findRetainedPosition(witness)));
        return limitToStoredBodies(
                Math.min(position, context.getState().getApplied().getPosition()));
    }

    /**
     * Returns the position up to which another witness keeps the records that {@code witness} has or will receive, and that are
     * not replicated. Only a longer sealed log counts, so that no two witnesses rely on each other.
     */
    private long findRetainedPosition(WitnessLink witness) {
        WitnessStatus own = leadership.sealedStatuses().get(witness.getName());
        // In evidence-only mode, the other witness may lack bodies that this one has.
        if (own == null || !context.areRemoteBodiesEnabled()) {
            return 0;
        }
        long afterPosition = Math.max(own.getLog().getBase().getPosition(), followers.getReplicatedPosition());
        long position = 0;
        for (WitnessLink link : quorum.getLinks()) {
            WitnessStatus other = leadership.sealedStatuses().get(link.getName());
            if (other != null
                    && link.isReachable()
                    && other.getIncarnation() == link.getIncarnation()
                    && other.getLog().getBase().getPosition() <= afterPosition
                    && other.getLog().getEndPosition() > own.getLog().getEndPosition()) {
                position = Math.max(position, link.getMatchedPosition());
            }
        }
        return position;
    }

    /** No witness has been searched yet, so each keeps the range of any body that the log lacks up to {@code position}. */
    private long limitToStoredBodies(long position) {
        long firstBodilessPosition = context.getState().getHeader().getFirstBodilessPosition();
        long limit = firstBodilessPosition == 0 ? position : Math.min(position, firstBodilessPosition - 1);
        for (Ledger ledger : context.getState().getLedgers().getAll()) {
            if (!ledger.isEmpty() && (ledger.countUnresolved() > 0 || position < ledger.getLastBodyPosition())) {
                limit = Math.min(limit, ledger.getBodySearchPosition());
            }
        }
        return limit;
    }
}
