package dev.payoutdb.server.process;

import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.Gateway;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Gateway} on its receipt store and its bank adapter. */
final class GatewayService implements Service {
    private final LoopRuntime runtime;
    private final OpenReceipts openReceipts;
    private final KeyValueStore receipts;
    private final ProviderAdapters providers;
    private final Gateway gateway;

    GatewayService(ProcessContext context, DataDirectory directory) {
        runtime = LoopRuntime.create(context);
        Environment environment = runtime.getEnvironment();
        providers = new ProviderAdapters(context, environment.loop(), directory.getAdapterPath());
        openReceipts = new OpenReceipts(context, directory);
        receipts = openReceipts.getStore();
        gateway = runtime.call(() -> new Gateway(environment, providers, receipts));
        runtime.start(gateway::start);
    }

    @Override
    public List<LoopRuntime> getRuntimes() {
        return List.of(runtime);
    }

    @Override
    public List<StoreCheck> getStoreChecks() {
        return List.of(openReceipts);
    }

    @Override
    public boolean isReady() {
        return gateway.isReady();
    }

    @Override
    public void reload() {
        providers.reload();
    }

    @Override
    public void stop() {
        CompletableFuture<@Nullable Void> drained = new CompletableFuture<>();
        runtime.run(() -> gateway.stop(() -> drained.complete(null)));
        drained.join();
        runtime.stop(() -> {});
        providers.getProviders().values().forEach(BankProvider::close);
        receipts.close();
    }
}
