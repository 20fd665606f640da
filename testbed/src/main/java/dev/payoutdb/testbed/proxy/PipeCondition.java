package dev.payoutdb.testbed.proxy;

import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.NetworkFaults.ReplicationLimit;
import dev.payoutdb.testbed.proxy.NetworkFaults.SlowLink;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * What the network does to one direction of one connection.
 *
 * @param bytesPerSecond 0 for no limit
 */
record PipeCondition(boolean blocked, long delayNanos, long bytesPerSecond, int lossPercent) {
    static final PipeCondition BLOCKED = new PipeCondition(true, 0, 0, 0);

    private static final long MIN_RETRANSMISSION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int MAX_RETRANSMISSIONS = 8;

    static PipeCondition compute(
            ProxyConfig config, NetworkFaults faults, String sender, String receiver, boolean replication) {
        String senderSite = config.getSite(sender);
        String receiverSite = config.getSite(receiver);
        ReplicationLimit limit = replication
                ? faults.replicationLimits().getOrDefault(receiver, ReplicationLimit.NONE)
                : ReplicationLimit.NONE;
        boolean partitioned = faults.partitions().stream()
                .anyMatch(partition -> List.of(sender, senderSite).contains(partition.source())
                        && List.of(receiver, receiverSite).contains(partition.destination()));
        List<SlowLink> slowLinks = faults.slowLinks().stream()
                .filter(link -> List.of(sender, senderSite).contains(link.source())
                        && (link.destination() == null
                                || List.of(receiver, receiverSite).contains(link.destination())))
                .toList();
        return new PipeCondition(
                partitioned || limit.stalled() || faults.deadProcesses().get(sender) == Death.SILENT,
                TimeUnit.MILLISECONDS.toNanos(config.getRoundTripMs(senderSite, receiverSite)) / 2
                        + TimeUnit.MILLISECONDS.toNanos(limit.delayMs()
                                + slowLinks.stream()
                                        .mapToLong(SlowLink::delayMs)
                                        .sum()),
                limit.bytesPerSecond(),
                slowLinks.stream().mapToInt(SlowLink::lossPercent).max().orElse(0));
    }

    /** Draws the time that losses add to one segment. Each costs a retransmission timeout, which doubles, as in Linux. */
    long drawLossDelayNanos(RandomGenerator random) {
        long totalNanos = 0;
        for (int attempt = 0; attempt < MAX_RETRANSMISSIONS && random.nextInt(100) < lossPercent; attempt++) {
            totalNanos += (MIN_RETRANSMISSION_TIMEOUT_NANOS + 2 * delayNanos) << attempt;
        }
        return totalNanos;
    }
}
