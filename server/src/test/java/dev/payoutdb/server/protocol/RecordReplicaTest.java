package dev.payoutdb.server.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.ClusterRecords;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.gateway.ManualLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecordReplicaTest {
    private static final List<String> SITES = List.of("east", "west", "central");
    private static final Topology TOPOLOGY = new Topology(
            "test",
            List.of("group"),
            SITES.stream()
                    .map(site -> new ProcessSpec(site, ProcessKind.COORDINATOR, site, ProcessSpec.NO_SHARD, ""))
                    .toList(),
            false,
            Map.of());

    private final ManualLoop loop = new ManualLoop();
    private final Map<String, RecordReplica> replicas = new HashMap<>();
    private Predicate<Set<String>> isConnected = _ -> true;

    @BeforeEach
    void startCoordinators() {
        SITES.forEach(this::startReplica);
        loop.advance(2_000);
    }

    @Test
    void keepsARouterWaitingThatReachesOnlyAnIsolatedCoordinator() {
        isConnected = link -> link.contains("west") == link.contains("router");
        replicas.get("east")
                .mergeRecords(ClusterRecords.newBuilder()
                        .addRevokedTokenHashes("hash")
                        .build());
        loop.advance(100);

        RecordReplica router = startReplica("router");
        loop.advance(5_000);
        assertThat(router.isCurrent()).isFalse();

        isConnected = link -> !link.contains("router") || link.contains("west");
        loop.advance(2_000);
        assertThat(router.isCurrent()).isTrue();
        assertThat(router.getRecords().getRevokedTokenHashesList()).containsExactly("hash");
    }

    @Test
    void startsARouterAfterTheLossOfTwoSitesOnceAnEmptyCoordinatorRuns() {
        isConnected = link -> !link.contains("east") && !link.contains("central");
        loop.advance(100);
        RecordReplica router = startReplica("router");
        loop.advance(2_000);
        assertThat(router.isCurrent()).isFalse();

        startReplica("central");
        isConnected = link -> !link.contains("east");
        loop.advance(2_000);

        assertThat(router.isCurrent()).isTrue();
    }

    private RecordReplica startReplica(String name) {
        RecordReplica[] replica = new RecordReplica[1];
        Network network = new Network() {
            @Override
            public void send(String peer, Envelope envelope) {
                if (replicas.get(name) == replica[0] && isConnected.test(Set.of(name, peer))) {
                    loop.schedule(1, () -> replicas.get(peer).receive(name, envelope));
                }
            }

            @Override
            public void keepConnected(String peer) {}

            @Override
            public void setReceiver(Receiver receiver) {}
        };
        replica[0] = new RecordReplica(
                new Environment(name, loop, network, new Random(1), () -> TOPOLOGY, new SimpleMeterRegistry()),
                SITES.contains(name),
                ClusterRecords.getDefaultInstance(),
                _ -> {});
        replicas.put(name, replica[0]);
        replica[0].start();
        return replica[0];
    }
}
