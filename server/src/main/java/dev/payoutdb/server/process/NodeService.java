package dev.payoutdb.server.process;

import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.server.node.Node;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.util.List;

/** Runs a {@link Node} on its journal and its RocksDB state. */
final class NodeService implements Service {
    private final LoopRuntime runtime;
    private final Stores stores;
    private final Node node;

    private record Stores(OpenLog log, KeyValueStore state) {}

    NodeService(ProcessContext context, DataDirectory directory) {
        runtime = LoopRuntime.create(context);
        Environment environment = runtime.getEnvironment();
        stores = directory.openStore(() -> runtime.call(() -> openStores(directory, environment)));
        node = runtime.call(() -> new Node(environment, stores.log().store(), stores.state()));
        runtime.start(node::start);
    }

    private static Stores openStores(DataDirectory directory, Environment environment) {
        OpenLog log = OpenLog.open(directory, environment);
        try {
            return new Stores(log, RocksKeyValueStore.open(directory.getStatePath()));
        } catch (RuntimeException e) {
            log.close();
            throw e;
        }
    }

    @Override
    public List<LoopRuntime> getRuntimes() {
        return List.of(runtime);
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public void stop() {
        runtime.stop(node::stop);
        // The log first: the state must never be durable beyond it.
        runtime.run(stores.log()::close);
        stores.state().close();
    }
}
