package dev.payoutdb.server.process;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.config.Address;
import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.server.config.ZooKeeperConfig;
import dev.payoutdb.server.coordinator.Coordinator;
import dev.payoutdb.server.coordinator.zookeeper.DamagedDatabaseException;
import dev.payoutdb.server.coordinator.zookeeper.EnsembleConfig;
import dev.payoutdb.server.coordinator.zookeeper.ZooKeeperStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Comparator;
import java.util.List;
import org.apache.zookeeper.util.ServiceUtils;
import org.slf4j.LoggerFactory;

/** Runs a {@link Coordinator} and its embedded ZooKeeper member. */
final class CoordinatorService implements Service {
    private final ProcessContext context;
    private final LoopRuntime runtime;
    private final ZooKeeperStore store;
    private final RecordFile records;

    CoordinatorService(ProcessContext context, DataDirectory directory, LoopRuntime runtime, Network network) {
        this.runtime = runtime;
        this.context = context;
        // ZooKeeper would call System.exit, whose shutdown hook then waits for the calling thread.
        ServiceUtils.setSystemExitProcedure(exitCode -> context.fatalErrorHandler()
                .accept(new IllegalStateException("ZooKeeper has failed with exitCode=" + exitCode
                        + ". The preceding log lines have the cause.")));
        store = startStore(context, directory);
        records = new RecordFile(directory);
        runtime.run(() -> new Coordinator(
                        runtime.getEnvironment().withNetwork(network),
                        store,
                        records.readRecords(),
                        records::writeRecords)
                .start());
    }

    private static ZooKeeperStore startStore(ProcessContext context, DataDirectory directory) {
        checkAddresses(context);
        try {
            return ZooKeeperStore.start(createEnsembleConfig(context, directory));
        } catch (DamagedDatabaseException e) {
            LoggerFactory.getLogger(CoordinatorService.class)
                    .error("The data in {} is damaged", directory.getZooKeeperPath(), e);
            directory.moveAside(directory.getZooKeeperPath());
            return ZooKeeperStore.start(createEnsembleConfig(context, directory));
        }
    }

    /** ZooKeeper binds in the background, and its quorum port only once it leads. */
    static void checkAddresses(ProcessContext context) {
        ZooKeeperConfig self = requireNonNull(context.config().zookeeper());
        checkBindable("quorum_address", self.quorumAddress());
        checkBindable("election_address", self.electionAddress());
        checkBindable("client_address", self.clientAddress());
    }

    private static void checkBindable(String field, Address address) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(address.host(), address.port()));
        } catch (IOException e) {
            throw new ConfigurationException(
                    "Cannot listen on zookeeper.%s=%s: %s".formatted(field, address, e.getMessage()), e);
        }
    }

    /** The own entry is that of the start, because a change of it applies only at a restart of the process. */
    private static List<ZooKeeperConfig> listMembers(ProcessContext context) {
        return context.topologySource().getFile().getProcesses(ProcessKind.COORDINATOR).stream()
                .sorted(Comparator.comparingInt(
                        coordinator -> requireNonNull(coordinator.zookeeper()).id()))
                .map(coordinator -> coordinator.name().equals(context.config().name()) ? context.config() : coordinator)
                .map(coordinator -> requireNonNull(coordinator.zookeeper()))
                .toList();
    }

    private static List<EnsembleConfig.Member> listAddresses(List<ZooKeeperConfig> members) {
        return members.stream()
                .map(member -> new EnsembleConfig.Member(
                        member.quorumAddress().host(),
                        member.quorumAddress().port(),
                        member.electionAddress().port()))
                .toList();
    }

    void restartMember(DataDirectory directory) {
        store.restartMember(createEnsembleConfig(context, directory));
    }

    @Override
    public void reload() {
        store.updateAddresses(listAddresses(listMembers(context)));
    }

    private static EnsembleConfig createEnsembleConfig(ProcessContext context, DataDirectory directory) {
        ZooKeeperConfig self = requireNonNull(context.config().zookeeper());
        List<ZooKeeperConfig> members = listMembers(context);
        return new EnsembleConfig(
                members.indexOf(self),
                directory.getZooKeeperPath(),
                listAddresses(members),
                self.clientAddress().port(),
                directory.getZooKeeperKeyStorePath(),
                directory.getZooKeeperTrustStorePath());
    }

    @Override
    public List<LoopRuntime> getRuntimes() {
        return List.of(runtime);
    }

    RecordFile getRecordFile() {
        return records;
    }

    ZooKeeperStore getStore() {
        return store;
    }

    @Override
    public boolean isReady() {
        return store.isConnected();
    }

    @Override
    public void stop() {
        runtime.stop(() -> {});
        store.close();
    }
}
