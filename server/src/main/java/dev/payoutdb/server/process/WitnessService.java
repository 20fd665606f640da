package dev.payoutdb.server.process;

import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.server.witness.Witness;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Witness} on its journal. */
final class WitnessService implements Service {
    private final LoopRuntime runtime;
    private final OpenLog log;
    private final Witness witness;

    WitnessService(ProcessContext context, DataDirectory directory) {
        runtime = LoopRuntime.create(context);
        Environment environment = runtime.getEnvironment();
        log = directory.openStore(() -> runtime.call(() -> OpenLog.open(directory, environment)));
        String location = "%s %s %s"
                .formatted(
                        LoopRuntime.readHostName(),
                        context.config().listenAddress(),
                        context.config().advertisedAddress());
        witness = runtime.call(() -> new Witness(environment, log.store(), location));
        runtime.start(witness::start);
    }

    @Override
    public List<LoopRuntime> getRuntimes() {
        return List.of(runtime);
    }

    @Override
    public List<StoreCheck> getStoreChecks() {
        return List.of(new JournalCheck(runtime.getEnvironment(), log.store()));
    }

    @Override
    public boolean isReady() {
        return witness.isServing();
    }

    @Override
    public void stop() {
        CompletableFuture<@Nullable Void> prepared = new CompletableFuture<>();
        runtime.run(() -> witness.prepareStop(() -> prepared.complete(null)));
        prepared.join();
        runtime.stop(() -> {});
        runtime.run(log::close);
    }
}
