package dev.payoutdb.testbed.chaos;

import com.google.common.base.Splitter;
import dev.payoutdb.testbed.cluster.ClusterFile;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.proxy.NetworkFaults.Partition;
import dev.payoutdb.testbed.proxy.NetworkFaults.SlowLink;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A fault that leaves its processes alive, in a notation such as {@code slow-disk:primary} or {@code cut:primary:routers}.
 *
 * @param target a process, a site, shard 0's {@code primary} or {@code followers}, or a kind of process in the plural
 * @param peer as {@code target} for a cut, and otherwise empty
 */
public record PartialFault(Kind kind, String target, String peer) {
    /** A disk of 40 operations a second, where a write with its fsync takes 8. */
    private static final long FSYNC_DELAY_MS = 200;

    private static final long NETWORK_DELAY_MS = 300;
    private static final int LOSS_PERCENT = 20;
    private static final int CPU_PERCENT = 10;

    public enum Kind {
        SLOW_DISK,
        SLOW_PROCESS,
        SLOW_NETWORK,
        LOSSY_NETWORK,
        CUT,
        CUT_ONE_WAY;

        String getLabel() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    public static PartialFault parse(String text) {
        List<String> parts = Splitter.on(':').splitToList(text);
        for (Kind kind : Kind.values()) {
            boolean hasPeer = kind == Kind.CUT || kind == Kind.CUT_ONE_WAY;
            if (kind.getLabel().equals(parts.getFirst()) && parts.size() == (hasPeer ? 3 : 2)) {
                return new PartialFault(kind, parts.get(1), hasPeer ? parts.get(2) : "");
            }
        }
        throw new IllegalArgumentException(
                "fault=%s is not slow-disk:A, slow-process:A, slow-network:A, lossy-network:A, cut:A:B or cut-one-way:A:B"
                        .formatted(text));
    }

    /** Injects the fault while {@code primary} has that role, and returns the action that ends it. */
    public Runnable inject(LocalCluster cluster, String primary) {
        String[] targets = resolveNames(cluster, target, primary).toArray(String[]::new);
        return switch (kind) {
            case SLOW_DISK -> {
                cluster.setFsyncDelay(FSYNC_DELAY_MS, targets);
                yield () -> cluster.setFsyncDelay(0, targets);
            }
            case SLOW_PROCESS -> {
                cluster.limitCpu(CPU_PERCENT, targets);
                yield () -> cluster.limitCpu(100, targets);
            }
            case SLOW_NETWORK, LOSSY_NETWORK -> {
                for (String name : targets) {
                    cluster.slowLink(
                            kind == Kind.SLOW_NETWORK
                                    ? new SlowLink(name, null, NETWORK_DELAY_MS, 0)
                                    : new SlowLink(name, null, 0, LOSS_PERCENT));
                }
                yield cluster::heal;
            }
            case CUT, CUT_ONE_WAY -> {
                cluster.addPartitions(listPartitions(targets, resolveNames(cluster, peer, primary)));
                yield cluster::heal;
            }
        };
    }

    /** Returns the processes that the fault names, and throws for an unknown name. */
    public List<String> listProcesses(LocalCluster cluster, String primary) {
        return Stream.of(target, peer)
                .filter(name -> !name.isEmpty())
                .flatMap(name -> resolveNames(cluster, name, primary).stream())
                .toList();
    }

    private List<Partition> listPartitions(String[] sources, List<String> destinations) {
        List<Partition> partitions = new ArrayList<>();
        for (String source : sources) {
            for (String destination : destinations) {
                partitions.add(new Partition(source, destination));
                if (kind == Kind.CUT) {
                    partitions.add(new Partition(destination, source));
                }
            }
        }
        partitions.removeIf(partition -> partition.source().equals(partition.destination()));
        return partitions;
    }

    private static List<String> resolveNames(LocalCluster cluster, String name, String primary) {
        ClusterFile file = cluster.getClusterFile();
        return switch (name) {
            case "primary" -> List.of(primary);
            case "followers" ->
                file.getProcessNames(process ->
                        Objects.equals(process.shard(), file.getProcess(primary).shard())
                                && !process.name().equals(primary));
            case "witnesses", "gateways", "routers", "coordinators" ->
                file.getProcessNames(process -> name.startsWith(process.kind()));
            default -> cluster.resolveTargets(name);
        };
    }

    @Override
    public String toString() {
        return kind.getLabel() + ":" + target + (peer.isEmpty() ? "" : ":" + peer);
    }
}
