package dev.payoutdb.testbed.cluster;

import static dev.payoutdb.testbed.cluster.LocalCluster.CENTRAL;
import static dev.payoutdb.testbed.cluster.LocalCluster.EAST;
import static dev.payoutdb.testbed.cluster.LocalCluster.WEST;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.server.config.Address;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.ZooKeeperConfig;
import dev.payoutdb.testbed.proxy.ProxyConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Assigns each process of a {@link ClusterSpec} its name, site and ports. */
final class ClusterLayout {
    private static final List<String> SITES = List.of(EAST, WEST, CENTRAL);
    private static final List<String> NODE_SITES = List.of(EAST, WEST, EAST, EAST, WEST);
    private static final List<ProxyConfig.SiteLink> SITE_LINKS = List.of(
            new ProxyConfig.SiteLink(EAST, WEST, 70),
            new ProxyConfig.SiteLink(CENTRAL, EAST, 12),
            new ProxyConfig.SiteLink(CENTRAL, WEST, 60));
    private static final int WITNESS_GROUP_SIZE = 3;
    private static final int PROCESSES_PER_PROXY_THREAD = 20;

    /** What a coordinator's own topology file says about the other ZooKeeper members. */
    private record MemberView(String viewer, String member) {}

    private final ClusterSpec spec;
    private final List<ProcessConfig> processes = new ArrayList<>();
    private final List<ProxyConfig.Forwarding> forwardings = new ArrayList<>();
    private final Map<MemberView, ZooKeeperConfig> proxiedMembers = new HashMap<>();
    private final Address providerAddress;
    private final Address proxyAddress;
    private final Address proxyControlAddress;
    private final @Nullable Address sftpAddress;
    private int portCount;

    ClusterLayout(ClusterSpec spec) {
        this.spec = spec;
        Address eastApiAddress = allocateAddress();
        Address westApiAddress = allocateAddress();
        providerAddress = allocateAddress();
        proxyAddress = allocateAddress();
        proxyControlAddress = allocateAddress();
        addRouter(EAST, eastApiAddress);
        addRouter(WEST, westApiAddress);
        addCoordinators();
        for (String site : SITES) {
            processes.add(ProcessConfig.createGateway(
                    "gateway-" + site, site, allocateAddress(), proxyAddress, allocateAddress()));
        }
        getShardWitnessGroups().stream().distinct().forEach(this::addWitnesses);
        for (int shard = 0; shard < spec.shardCount(); shard++) {
            for (int index = 0; index < NODE_SITES.size(); index++) {
                processes.add(ProcessConfig.createNode(
                        LocalCluster.getNodeName(shard, index),
                        NODE_SITES.get(index),
                        shard,
                        allocateAddress(),
                        proxyAddress,
                        allocateAddress()));
            }
        }
        sftpAddress = spec.rail() == Rail.NACHA ? allocateAddress() : null;
    }

    static int countPorts(ClusterSpec spec) {
        return new ClusterLayout(spec.withBasePort(1)).portCount;
    }

    List<ProcessConfig> getProcesses() {
        return processes;
    }

    /** Returns the processes as the coordinator {@code viewer} sees them: other ZooKeeper members behind the proxy. */
    List<ProcessConfig> getProcessesSeenBy(String viewer) {
        return processes.stream()
                .map(process -> {
                    ZooKeeperConfig member = proxiedMembers.get(new MemberView(viewer, process.name()));
                    return member == null ? process : process.withZooKeeper(member.markTranslated());
                })
                .toList();
    }

    List<String> getShardWitnessGroups() {
        return IntStream.range(0, spec.shardCount())
                .mapToObj(shard -> Integer.toString(shard / spec.shardsPerWitnessGroup()))
                .toList();
    }

    Address getProviderAddress() {
        return providerAddress;
    }

    Address getSftpAddress() {
        return requireNonNull(sftpAddress, "Only the rail nacha has an SFTP server");
    }

    Address getProxyControlAddress() {
        return proxyControlAddress;
    }

    ProxyConfig createProxyConfig(String controlToken) {
        Map<String, ProxyConfig.Endpoint> endpoints = new LinkedHashMap<>();
        for (ProcessConfig process : processes) {
            Address listenAddress = process.listenAddress();
            endpoints.put(
                    process.name(),
                    new ProxyConfig.Endpoint(process.site(), listenAddress == null ? 0 : listenAddress.port()));
        }
        int maxThreadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
        return new ProxyConfig(
                proxyAddress.port(),
                proxyControlAddress.port(),
                controlToken,
                Math.clamp(1 + processes.size() / PROCESSES_PER_PROXY_THREAD, 1, maxThreadCount),
                endpoints,
                forwardings,
                spec.latencyEnabled() ? SITE_LINKS : List.of());
    }

    private void addRouter(String site, Address apiAddress) {
        processes.add(ProcessConfig.createRouter(
                "router-" + site, site, apiAddress, spec.routerLoopCount(), allocateAddress()));
    }

    private void addCoordinators() {
        for (String site : SITES) {
            String name = "coordinator-" + site;
            ZooKeeperConfig member = new ZooKeeperConfig(
                    SITES.indexOf(site) + 1, allocateAddress(), allocateAddress(), allocateAddress());
            processes.add(ProcessConfig.createCoordinator(
                    name, site, allocateAddress(), proxyAddress, allocateAddress(), member));
            for (String viewerSite : SITES) {
                String viewer = "coordinator-" + viewerSite;
                if (!viewer.equals(name)) {
                    proxiedMembers.put(
                            new MemberView(viewer, name),
                            new ZooKeeperConfig(
                                    member.id(),
                                    addForwarding(viewer, name, member.quorumAddress()),
                                    addForwarding(viewer, name, member.electionAddress()),
                                    member.clientAddress()));
                }
            }
        }
    }

    private Address addForwarding(String source, String destination, Address destinationAddress) {
        Address address = allocateAddress();
        forwardings.add(new ProxyConfig.Forwarding(address.port(), source, destination, destinationAddress.port()));
        return address;
    }

    private void addWitnesses(String group) {
        switch (spec.witnessLayout()) {
            case THREE_SITES -> SITES.forEach(site -> addWitness(group, site, ""));
            case ONE_REGION -> {
                for (int index = 0; index < WITNESS_GROUP_SIZE; index++) {
                    addWitness(group, EAST, "-" + index);
                    addWitness(group + "-spare", WEST, "-" + index);
                }
            }
        }
    }

    private void addWitness(String group, String site, String suffix) {
        processes.add(ProcessConfig.createWitness(
                "witness-" + group + "-" + site + suffix,
                site,
                group,
                allocateAddress(),
                proxyAddress,
                allocateAddress()));
    }

    private Address allocateAddress() {
        return Address.createLoopback(spec.basePort() + portCount++);
    }
}
