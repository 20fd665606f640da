package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.Pull;
import java.util.List;
import java.util.function.Supplier;

/**
 * Shares the provider's capacity between the shards. It pulls no faster than the gateway can send, because a payout
 * that waits in the gateway becomes uncertain if the gateway crashes, and because a gateway that stops pulling lets the
 * primary turn to another. See journal/gateway-sending.md.
 */
final class PullScheduler {
    /** No pull is sent while the queued payouts need longer than this to send. */
    private static final double MAX_QUEUE_SECONDS = 0.1;

    private static final int MIN_QUEUED_REQUESTS = 2;
    private static final int MAX_QUEUED_REQUESTS = 16;
    private static final double BURST_SECONDS = 0.05;
    /** If the pulls of all quiet shards are filled at once, sending them takes this long. */
    private static final double QUIET_PULL_SECONDS = 0.2;

    private static final long MAX_PERMIT_WAIT_MS = 250;
    /** The pull rate may be this multiple of the rate at which payouts were recently sent. */
    private static final double GROWTH_FACTOR = 2;
    /** The pull rate that needs no such evidence, in full requests a second. */
    private static final double INITIAL_REQUEST_RATE = 40;

    private final List<ShardPuller> pullers;
    private final String providerId;
    private final BankProvider provider;
    private final RequestLimiter limiter;
    /** In payouts. A busy shard's pull is charged in advance, and every pull is settled at its handover. */
    private final TokenBucket credit;

    private int nextShard;

    PullScheduler(
            List<ShardPuller> pullers, String providerId, BankProvider provider, RequestLimiter limiter, long nowMs) {
        this.providerId = providerId;
        this.pullers = pullers;
        this.provider = provider;
        this.limiter = limiter;
        this.credit = new TokenBucket(nowMs);
    }

    /**
     * Sends the pulls that are due and affordable, in round-robin order. The provider's limit is only an upper bound on
     * the capacity: a gateway that is short of CPU would otherwise pull batches that all expire in its queue.
     */
    void sendPulls(long nowMs, BatchSender sender, Supplier<Pull> createTemplate) {
        int requestSize = provider.getLimits().maxPayoutsPerRequest();
        double requestRate = Math.min(
                limiter.getRequestsPerSecond(),
                Math.max(INITIAL_REQUEST_RATE, GROWTH_FACTOR * sender.getSentPayoutsPerSecond(nowMs) / requestSize));
        double payoutRate = requestRate * requestSize;
        // Pulls beyond the burst of permits would only wait in the queue. The last pull of a burst overdraws the
        // credit.
        double burstSize = Math.min(requestRate * BURST_SECONDS, limiter.getBurstSize() - 1);
        credit.refill(nowMs, payoutRate, Math.max(1, burstSize) * requestSize);
        double queueLimit =
                requestSize * Math.clamp(requestRate * MAX_QUEUE_SECONDS, MIN_QUEUED_REQUESTS, MAX_QUEUED_REQUESTS);
        if (!provider.isReady()
                || limiter.getWaitMs() > MAX_PERMIT_WAIT_MS
                || sender.getQueuedPayoutCount() >= queueLimit) {
            return;
        }
        int quietPullSize = Math.clamp((long) (payoutRate * QUIET_PULL_SECONDS / pullers.size()), 1, requestSize);
        for (int visited = 0; visited < pullers.size() && credit.getWaitMs() == 0; visited++) {
            ShardPuller puller = pullers.get(nextShard);
            int maxPullSize = sender.getMaxPullSize();
            nextShard = (nextShard + 1) % pullers.size();
            if (maxPullSize > 0 && puller.getProviderId().equals(providerId) && puller.isPullDue(nowMs)) {
                int prepaidCount = puller.isBusy() ? maxPullSize : 0;
                credit.take(prepaidCount);
                int pullSize = puller.isProbing() ? 0 : Math.clamp(quietPullSize, prepaidCount, maxPullSize);
                puller.sendPull(createTemplate.get(), pullSize, prepaidCount, nowMs);
            }
        }
    }

    void settlePull(IssuedPull pull, int payoutCount, long nowMs) {
        credit.refill(nowMs);
        credit.take(payoutCount - pull.prepaidCount());
    }

    /** Reserves the capacity of {@code requestCount} requests without payouts. */
    void chargeRequests(long requestCount) {
        if (requestCount > 0 && provider.getLimits().maxRequestsPerSecond() > 0) {
            credit.take((double) requestCount * provider.getLimits().maxPayoutsPerRequest());
        }
    }
}
