package dev.payoutdb.server.process;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.config.ZooKeeperConfig;
import dev.payoutdb.server.coordinator.Coordinator;
import dev.payoutdb.server.coordinator.zookeeper.EnsembleConfig;
import dev.payoutdb.server.coordinator.zookeeper.ZooKeeperStore;
import dev.payoutdb.server.health.ConditionCodes;
import java.util.Comparator;
import java.util.List;

/** Runs a {@link Coordinator} and its embedded ZooKeeper member. */
final class CoordinatorService implements Service {
    private final LoopRuntime runtime;
    private final ZooKeeperStore store;

    CoordinatorService(ProcessContext context, DataDirectory directory) {
        runtime = LoopRuntime.create(context);
        store = ZooKeeperStore.start(createEnsembleConfig(context, directory));
        context.conditions().addSource(sink -> {
            if (!store.isConnected()) {
                sink.add(
                        ConditionCodes.COORDINATOR_WITHOUT_QUORUM,
                        Severity.WARNING,
                        context.config().name(),
                        "The coordinator is in no quorum.",
                        "Check its log, and its links to the other coordinators.");
            }
        });
        runtime.start(() -> new Coordinator(runtime.getEnvironment(), store).start());
    }

    private static EnsembleConfig createEnsembleConfig(ProcessContext context, DataDirectory directory) {
        ZooKeeperConfig self = requireNonNull(context.config().zookeeper());
        List<ZooKeeperConfig> members =
                context.topologySource().getFile().getProcesses(ProcessKind.COORDINATOR).stream()
                        .map(coordinator -> requireNonNull(coordinator.zookeeper()))
                        .sorted(Comparator.comparingInt(ZooKeeperConfig::id))
                        .toList();
        return new EnsembleConfig(
                members.indexOf(self),
                directory.getZooKeeperPath(),
                members.stream()
                        .map(member -> new EnsembleConfig.Member(
                                member.quorumAddress().host(),
                                member.quorumAddress().port(),
                                member.electionAddress().port()))
                        .toList(),
                self.clientAddress().port(),
                context.secrets().getZooKeeperKeyStore(),
                context.secrets().getZooKeeperTrustStore());
    }

    @Override
    public List<LoopRuntime> getRuntimes() {
        return List.of(runtime);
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
