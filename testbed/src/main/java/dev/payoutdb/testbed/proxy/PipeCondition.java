package dev.payoutdb.testbed.proxy;

import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.NetworkFaults.ReplicationLimit;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What the network does to one direction of one connection.
 *
 * @param bytesPerSecond 0 for no limit
 */
record PipeCondition(boolean blocked, long delayNanos, long bytesPerSecond) {
    static final PipeCondition BLOCKED = new PipeCondition(true, 0, 0);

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
        return new PipeCondition(
                partitioned || limit.stalled() || faults.deadProcesses().get(sender) == Death.SILENT,
                TimeUnit.MILLISECONDS.toNanos(config.getRoundTripMs(senderSite, receiverSite)) / 2
                        + TimeUnit.MILLISECONDS.toNanos(limit.delayMs()),
                limit.bytesPerSecond());
    }
}
