package dev.payoutdb.server.coordinator.zookeeper;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the leadership to the last member, which is in the third site, so that the loss of a region needs no ZooKeeper
 * election before its shards can fail over. Another leader steps down when all three members are synced and idle; the
 * last member then wins the tie.
 */
final class LeaderPreference {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderPreference.class);
    private static final long REQUIRED_IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** Each election stops writes for most of a second, so an unstable third site must not cause many. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);
    /** The other members can elect each other before the last member's vote arrives, so a few attempts come sooner. */
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(6);

    private static final int ATTEMPTS_PER_INTERVAL = 3;

    private final EnsemblePeer peer;
    private long lastZxid;
    private long idleSinceNanos;
    private long notBeforeNanos;
    private long attemptCount;

    LeaderPreference(EnsemblePeer peer, long nowNanos) {
        this.peer = peer;
        this.idleSinceNanos = nowNanos;
        this.notBeforeNanos = nowNanos;
    }

    /** {@code writeBarrier} starts a write that changes no data, and must not block. */
    void stepDownIfDue(long nowNanos, Runnable writeBarrier) {
        Leader leader = peer.leader;
        if (leader == null || !peer.isServing() || peer.getMyId() == EnsembleConfig.MEMBER_COUNT) {
            idleSinceNanos = nowNanos;
            return;
        }
        List<LearnerHandler> followers = leader.getForwardingFollowers();
        long syncedCount = followers.stream().filter(LearnerHandler::synced).count();
        if (syncedCount < EnsembleConfig.MEMBER_COUNT - 1 || leader.getLastProposed() != lastZxid) {
            lastZxid = leader.getLastProposed();
            idleSinceNanos = nowNanos;
        } else if (ZxidUtils.getCounterFromZxid(lastZxid) == 0) {
            // Until the epoch has a transaction, only the leader has a zxid of it, and would win again.
            writeBarrier.run();
        } else if (nowNanos - idleSinceNanos >= REQUIRED_IDLE_NANOS && nowNanos - notBeforeNanos >= 0) {
            LOG.info("ZooKeeper serverId={} steps down in favor of the last member", peer.getMyId());
            attemptCount++;
            notBeforeNanos =
                    nowNanos + (attemptCount % ATTEMPTS_PER_INTERVAL == 0 ? MIN_INTERVAL_NANOS : RETRY_INTERVAL_NANOS);
            // Otherwise it would answer the first votes as the leader, until its next tick, and be followed again.
            peer.setPeerState(ServerState.LOOKING);
            followers.forEach(LearnerHandler::shutdown);
        }
    }
}
