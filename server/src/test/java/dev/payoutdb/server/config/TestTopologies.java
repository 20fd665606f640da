package dev.payoutdb.server.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Builds valid topologies on free loopback ports. */
public final class TestTopologies {
    private static final List<String> SITES = List.of("east", "west", "central");
    private static final Set<Integer> ALLOCATED_PORTS = new HashSet<>();

    private TestTopologies() {}

    /** Each shard has {@code node-<shard>-0} in east and {@code node-<shard>-1} in west. */
    public static TopologyFile createTopology(int shardCount) {
        List<ProcessConfig> processes = new ArrayList<>();
        for (int shard = 0; shard < shardCount; shard++) {
            for (int index = 0; index < 2; index++) {
                Address address = allocateAddress();
                processes.add(ProcessConfig.createNode(
                        "node-" + shard + "-" + index, SITES.get(index), shard, address, address, allocateAddress()));
            }
        }
        for (String site : SITES) {
            Address witness = allocateAddress();
            processes.add(
                    ProcessConfig.createWitness("witness-" + site, site, "a", witness, witness, allocateAddress()));
            Address coordinator = allocateAddress();
            ZooKeeperConfig member = new ZooKeeperConfig(
                    SITES.indexOf(site) + 1, allocateAddress(), allocateAddress(), allocateAddress());
            processes.add(ProcessConfig.createCoordinator(
                    "coordinator-" + site, site, coordinator, coordinator, allocateAddress(), member));
        }
        Address gateway = allocateAddress();
        processes.add(ProcessConfig.createGateway("gateway", "central", gateway, gateway, allocateAddress()));
        processes.add(ProcessConfig.createRouter("router", "east", allocateAddress(), 2, allocateAddress()));
        return new TopologyFile(
                "test",
                SignOffPolicy.AUTO,
                Collections.nCopies(shardCount, "a"),
                Map.of(),
                new ProviderConfig("http://" + allocateAddress(), 1_000, 0),
                "secrets",
                List.of(),
                Map.of(),
                processes);
    }

    /** Returns {@code file} with the process of the same name replaced by {@code replacement}. */
    public static TopologyFile replaceProcess(TopologyFile file, ProcessConfig replacement) {
        return file.withProcesses(file.processes().stream()
                .map(process -> process.name().equals(replacement.name()) ? replacement : process)
                .toList());
    }

    public static synchronized Address allocateAddress() {
        while (true) {
            try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                if (ALLOCATED_PORTS.add(socket.getLocalPort())) {
                    return Address.createLoopback(socket.getLocalPort());
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
