package dev.payoutdb.server.config;

import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One process of the topology file. {@link TopologyValidator} decides which fields each kind requires.
 *
 * @param listenAddress where the process accepts connections from other processes; routers have none
 * @param advertisedAddress what other processes dial, if it is not {@code listenAddress}
 * @param apiAddress where a router serves the HTTP API
 * @param apiLoopCount a router's event loops; the default is one for each processor
 * @param certificateHosts further DNS names and IP addresses for the API's and the monitoring endpoint's certificate
 */
public record ProcessConfig(
        String name,
        ProcessKind kind,
        String site,
        @Nullable Integer shard,
        @Nullable String witnessGroup,
        @Nullable Address listenAddress,
        @Nullable Address advertisedAddress,
        @Nullable Address apiAddress,
        @Nullable Integer apiLoopCount,
        @Nullable Address monitoringAddress,
        @Nullable ZooKeeperConfig zookeeper,
        @Nullable List<String> certificateHosts) {

    public static ProcessConfig createNode(
            String name, String site, int shard, Address listen, Address advertised, Address monitoring) {
        return new ProcessConfig(
                name, ProcessKind.NODE, site, shard, null, listen, advertised, null, null, monitoring, null, null);
    }

    public static ProcessConfig createWitness(
            String name, String site, String group, Address listen, Address advertised, Address monitoring) {
        return new ProcessConfig(
                name, ProcessKind.WITNESS, site, null, group, listen, advertised, null, null, monitoring, null, null);
    }

    public static ProcessConfig createGateway(
            String name, String site, Address listen, Address advertised, Address monitoring) {
        return new ProcessConfig(
                name, ProcessKind.GATEWAY, site, null, null, listen, advertised, null, null, monitoring, null, null);
    }

    public static ProcessConfig createRouter(String name, String site, Address api, int loopCount, Address monitoring) {
        return new ProcessConfig(
                name, ProcessKind.ROUTER, site, null, null, null, null, api, loopCount, monitoring, null, null);
    }

    public static ProcessConfig createCoordinator(
            String name,
            String site,
            Address listen,
            Address advertised,
            Address monitoring,
            ZooKeeperConfig zookeeper) {
        return new ProcessConfig(
                name,
                ProcessKind.COORDINATOR,
                site,
                null,
                null,
                listen,
                advertised,
                null,
                null,
                monitoring,
                zookeeper,
                null);
    }

    public ProcessConfig withZooKeeper(ZooKeeperConfig member) {
        return new ProcessConfig(
                name,
                kind,
                site,
                shard,
                witnessGroup,
                listenAddress,
                advertisedAddress,
                apiAddress,
                apiLoopCount,
                monitoringAddress,
                member,
                certificateHosts);
    }

    /** Returns the address that other processes dial, which is empty for a router. */
    public Optional<Address> findDialAddress() {
        return Optional.ofNullable(advertisedAddress == null ? listenAddress : advertisedAddress);
    }

    ProcessSpec toSpec() {
        return new ProcessSpec(
                name,
                kind,
                site,
                shard == null ? ProcessSpec.NO_SHARD : shard,
                witnessGroup == null ? "" : witnessGroup);
    }
}
