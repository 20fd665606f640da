package dev.payoutdb.simulation.experiments;

import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.Site;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "shard-count",
        description = "Count each kind of process's messages: idle, loaded and while east is lost.")
public final class ShardCountExperiment implements Runnable {
    @Option(names = "--shards", description = "The number of shards. All share one witness group.")
    int shardCount = 400;

    @Option(names = "--payouts-per-second", description = "The offered payouts a second on the whole cluster.")
    int payoutsPerSecond = 12_000;

    private static final class Traffic {
        final Set<String> peers = new HashSet<>();
        long messageCount;
        long byteCount;
        int maxMessageBytes;
    }

    private final Map<String, Traffic> trafficByReceiver = new TreeMap<>();

    @Override
    public void run() {
        Trial trial = new Trial(new ClusterConfig().setShardCount(shardCount).setBankLimits(1_000, 100), 0);
        SimulatedCluster cluster = trial.cluster;
        cluster.getNetwork().addSendObserver(this::countPacket);
        measurePhase(trial, "idle", () -> cluster.runFor(3_000));
        trial.startLoad(Site.EAST, payoutsPerSecond);
        measurePhase(trial, "loaded", () -> cluster.runFor(2_000));
        trial.stopLoad();
        System.out.printf("%s send_ms=%s%n", trial.formatAcknowledgements(), trial.sendMs);
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        measurePhase(trial, "east lost, until the last sign-off", () -> trial.awaitEpoch(2));
        System.out.printf(
                "highest_epoch=%d%n",
                cluster.getShards().stream()
                        .mapToLong(shard -> cluster.getModel(shard).getEpoch())
                        .max()
                        .orElseThrow());
    }

    private void countPacket(Packet packet) {
        if (!packet.destination().startsWith("node-") || packet.destination().startsWith("node-0-")) {
            Traffic traffic = trafficByReceiver.computeIfAbsent(packet.destination(), _ -> new Traffic());
            int size = packet.envelope().getSerializedSize();
            traffic.peers.add(packet.source());
            traffic.messageCount++;
            traffic.byteCount += size;
            traffic.maxMessageBytes = Math.max(traffic.maxMessageBytes, size);
        }
    }

    private void measurePhase(Trial trial, String name, Runnable phase) {
        trafficByReceiver.clear();
        long startMs = trial.getNowMs();
        phase.run();
        long durationMs = trial.getNowMs() - startMs;
        System.out.printf("%s: duration_ms=%d%n", name, durationMs);
        trafficByReceiver.forEach((receiver, traffic) -> System.out.printf(
                "  to %s: senders=%d messages_per_s=%d bytes_per_s=%d max_message_bytes=%d%n",
                receiver,
                traffic.peers.size(),
                traffic.messageCount * 1_000 / durationMs,
                traffic.byteCount * 1_000 / durationMs,
                traffic.maxMessageBytes));
    }
}
