package dev.payoutdb.server.process;

import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.Node;
import dev.payoutdb.server.node.state.StateStores;
import dev.payoutdb.server.node.state.apply.ApplyWarmUp;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Node} on its journal and its state. */
final class NodeService implements Service {
    private static final Logger LOG = LoggerFactory.getLogger(NodeService.class);

    /** Leaves the CPU to a starting node's own work, and to that of other processes on its machine. */
    private static final long WARM_UP_DELAY_MS = 8_000;

    /** The witness may have restarted since its last warm-up. See journal/failover-timeline.md. */
    private static final long WITNESS_WARM_UP_INTERVAL_MS = 60_000;

    private final LoopRuntime runtime;
    private final OpenNode opened;

    private record OpenNode(OpenLog log, KeyValueStore state, StoreCheck stateCheck, Node node) {}

    NodeService(ProcessContext context, DataDirectory directory) {
        runtime = LoopRuntime.create(context);
        opened = directory.openStore(() -> runtime.call(() -> openNode(directory, runtime.getEnvironment())));
        runtime.start(opened.node()::start);
        runtime.run(() -> {
            ClassPreloader.scheduleLoading(runtime.getEnvironment().loop(), opened.node());
            scheduleWarmUp(runtime.getEnvironment(), opened.node());
        });
    }

    private static void scheduleWarmUp(Environment environment, Node node) {
        if (RouterWarmUp.hasOptimizingCompiler()) {
            ApplyWarmUp warmUp = new ApplyWarmUp(
                    environment,
                    environment.getSetting(Setting.STANDBY_WARM_UP_PAYOUTS),
                    node::isIdleStandby,
                    count -> LOG.info("Warmed up with payout_count={} in memory", count));
            environment.loop().schedule(WARM_UP_DELAY_MS, warmUp::startRound);
            environment.loop().schedule(WARM_UP_DELAY_MS, () -> warmUpWitness(environment, node));
        }
    }

    private static void warmUpWitness(Environment environment, Node node) {
        if (node.isIdleStandby()) {
            node.warmUpWitness();
        }
        environment.loop().schedule(WITNESS_WARM_UP_INTERVAL_MS, () -> warmUpWitness(environment, node));
    }

    private static OpenNode openNode(DataDirectory directory, Environment environment) {
        OpenLog log = OpenLog.open(directory, environment);
        KeyValueStore state = null;
        try {
            RocksKeyValueStore files = StateStores.openStore(directory.getStatePath(), environment.getTopology());
            state = StateStores.addCaches(files, directory.getStatePath(), environment.getTopology());
            return new OpenNode(log, state, files::verifyFiles, new Node(environment, log.store(), state));
        } catch (RuntimeException e) {
            // A failure to close is suppressed, so that the caller sees the original cause.
            try (KeyValueStore _ = state;
                    log) {
                throw e;
            }
        }
    }

    @Override
    public List<LoopRuntime> getRuntimes() {
        return List.of(runtime);
    }

    @Override
    public List<StoreCheck> getStoreChecks() {
        return List.of(new JournalCheck(runtime.getEnvironment(), opened.log().store()), opened.stateCheck());
    }

    @Override
    public boolean isReady() {
        return opened.node().findPrimary().isPresent();
    }

    @Override
    public void stop() {
        CompletableFuture<@Nullable Void> handedOver = new CompletableFuture<>();
        runtime.run(() -> opened.node().prepareStop(() -> handedOver.complete(null)));
        handedOver.join();
        runtime.stop(opened.node()::stop);
        // The log first: the state must never be durable beyond it.
        runtime.run(opened.log()::close);
        opened.state().close();
    }
}
