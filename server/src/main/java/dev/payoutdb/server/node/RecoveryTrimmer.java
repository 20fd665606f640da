package dev.payoutdb.server.node;

import dev.payoutdb.core.payout.EpochStarts;
import dev.payoutdb.core.proto.FetchReply;
import dev.payoutdb.core.proto.FollowerReport;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.runtime.Conditions;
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
import java.util.List;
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
        followers = new FollowerTracker(
                context, scope, leadership, quorum::getCompletedHeartbeat, quorum::isDiskSlow, _ -> {});
    }

    /** Names the way out of the waits that no trimming can end. See journal/witness-stalls.md. */
    void reportConditions(Conditions.Sink sink) {
        List<String> fullWitnesses = quorum.getLinks().stream()
                .filter(quorum::awaitsDiskSpace)
                .map(WitnessLink::getName)
                .toList();
        ShardLog log = context.getLog();
        long endPosition = log.getEnd().getPosition();
        boolean isForced = EpochStarts.skipsSealQuorum(leadership.epochStart());
        boolean lacksBodies = limitToStoredBodies(endPosition) < endPosition
                || log.findEndOfWholeChunks(context.getState().getApplied().getPosition(), endPosition) < endPosition;
        boolean lacksCommits = quorum.getLinks().stream()
                .filter(quorum::awaitsDiskSpace)
                .anyMatch(link ->
                        Math.min(link.getMatchedPosition(), computeTrimPosition(link)) >= log.getCommittedPosition());
        if (!fullWitnesses.isEmpty() && (lacksCommits || lacksBodies)) {
            String names = String.join(" and ", fullWitnesses);
            sink.add(
                    "failover_awaits_witness_space",
                    Severity.CRITICAL,
                    "shard " + context.shard(),
                    "Its failover needs %s, whose disk is full. No record there may be discarded, because %s."
                            .formatted(
                                    names,
                                    lacksBodies
                                            ? "it may have the last copy of a destination"
                                            : "none of them is known to be committed"),
                    "Enlarge the disk of %s, or start the group's stopped witness%s. Declaring a site lost does not help."
                            .formatted(names, isForced ? ", or force the failover to a group with free space" : ""));
        }
    }

    private boolean isEnabled() {
        return !filledWitnesses.isEmpty()
                && quorum.isEpochStartDurable()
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
                    && link.getRetainedAfterPosition() <= afterPosition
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
