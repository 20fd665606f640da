package dev.payoutdb.testbed.proxy;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Every active network fault. The proxy receives the whole value at each change.
 *
 * @param replicationLimits the limit of each affected follower, by its name
 * @param deadProcesses how each killed process appears to its peers, by its name
 */
public record NetworkFaults(
        List<Partition> partitions,
        Map<String, ReplicationLimit> replicationLimits,
        Map<String, Death> deadProcesses,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<SlowLink> slowLinks) {
    public static final NetworkFaults NONE = new NetworkFaults(List.of(), Map.of(), Map.of(), List.of());

    /** Blocks all that {@code source} sends to {@code destination}. Each is a site or a process name. */
    public record Partition(String source, String destination) {}

    /**
     * A fault of the replication lane.
     *
     * @param delayMs added to the latency between the sites
     * @param bytesPerSecond the bandwidth of each connection, or 0 for no limit
     */
    public record ReplicationLimit(boolean stalled, long delayMs, long bytesPerSecond) {
        public static final ReplicationLimit NONE = new ReplicationLimit(false, 0, 0);
        public static final ReplicationLimit STALLED = new ReplicationLimit(true, 0, 0);

        public ReplicationLimit {
            checkArgument(delayMs >= 0, "delayMs must be >= 0, was %s", delayMs);
            checkArgument(bytesPerSecond >= 0, "bytesPerSecond must be >= 0, was %s", bytesPerSecond);
        }
    }

    /**
     * Delays what {@code source} sends to {@code destination}. Each is a site or a process name.
     *
     * @param destination null for every destination
     * @param lossPercent the share of transmissions that TCP must repeat
     */
    public record SlowLink(String source, @Nullable String destination, long delayMs, int lossPercent) {
        public SlowLink {
            checkArgument(delayMs >= 0, "delayMs must be >= 0, was %s", delayMs);
            checkArgument(
                    lossPercent >= 0 && lossPercent <= 50, "lossPercent must be from 0 to 50, was %s", lossPercent);
        }
    }

    public enum Death {
        /** As after a process crash: connections are closed, and new ones are refused. */
        RESET,
        /** As after a power loss: connections stay open without traffic, and new ones hang. */
        SILENT
    }

    public NetworkFaults {
        partitions = ImmutableList.copyOf(new LinkedHashSet<>(partitions));
        replicationLimits = ImmutableMap.copyOf(replicationLimits);
        deadProcesses = ImmutableMap.copyOf(deadProcesses);
        slowLinks = ImmutableList.copyOf(slowLinks);
    }

    public NetworkFaults addPartitions(List<Partition> added) {
        List<Partition> all = new ArrayList<>(partitions);
        all.addAll(added);
        return new NetworkFaults(all, replicationLimits, deadProcesses, slowLinks);
    }

    /** Replaces an earlier fault with the same source and destination. */
    public NetworkFaults withSlowLink(SlowLink link) {
        List<SlowLink> links = new ArrayList<>(slowLinks);
        links.removeIf(
                old -> old.source().equals(link.source()) && Objects.equals(old.destination(), link.destination()));
        links.add(link);
        return new NetworkFaults(partitions, replicationLimits, deadProcesses, links);
    }

    public NetworkFaults removeSlowLinks() {
        return new NetworkFaults(partitions, replicationLimits, deadProcesses, List.of());
    }

    public NetworkFaults removePartitions() {
        return new NetworkFaults(List.of(), replicationLimits, deadProcesses, slowLinks);
    }

    /** Replaces the limit of each of {@code followers}. {@link ReplicationLimit#NONE} removes it. */
    public NetworkFaults withReplicationLimit(Collection<String> followers, ReplicationLimit limit) {
        Map<String, ReplicationLimit> limits = new TreeMap<>(replicationLimits);
        followers.forEach(follower -> limits.put(follower, limit));
        limits.values().removeIf(ReplicationLimit.NONE::equals);
        return new NetworkFaults(partitions, limits, deadProcesses, slowLinks);
    }

    public NetworkFaults markDead(Collection<String> names, Death death) {
        Map<String, Death> deaths = new TreeMap<>(deadProcesses);
        names.forEach(name -> deaths.put(name, death));
        return new NetworkFaults(partitions, replicationLimits, deaths, slowLinks);
    }

    public NetworkFaults markAlive(Collection<String> names) {
        Map<String, Death> deaths = new TreeMap<>(deadProcesses);
        names.forEach(deaths::remove);
        return new NetworkFaults(partitions, replicationLimits, deaths, slowLinks);
    }
}
