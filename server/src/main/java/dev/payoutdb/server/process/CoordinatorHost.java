package dev.payoutdb.server.process;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.coordinator.EnsembleAdmission;
import dev.payoutdb.server.coordinator.zookeeper.EnsembleFiles;
import dev.payoutdb.server.coordinator.zookeeper.ZooKeeperStore;
import dev.payoutdb.server.health.ConditionCodes;
import dev.payoutdb.server.protocol.DamageConditions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongConsumer;

/** Starts a {@link CoordinatorService} once its data is known to belong to the running ensemble, and verifies that data. */
final class CoordinatorHost implements Service {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    /** An admission within this time lets an error of the member fail the start of the process. */
    private static final Duration START_TIMEOUT = Duration.ofSeconds(5);

    private final ProcessContext context;
    private final DataDirectory directory;
    private final LoopRuntime runtime;
    private final EnsembleFiles files;
    private final EnsembleAdmission admission;
    private final ZooKeeperSecrets secrets;
    private volatile Optional<CoordinatorService> service = Optional.empty();

    CoordinatorHost(ProcessContext context, DataDirectory directory) {
        this.context = context;
        this.directory = directory;
        CoordinatorService.checkAddresses(context);
        secrets = new ZooKeeperSecrets(context, directory);
        runtime = LoopRuntime.create(context);
        files = new EnsembleFiles(directory.getZooKeeperPath());
        CountDownLatch admitted = new CountDownLatch(1);
        admission = new EnsembleAdmission(runtime.getEnvironment(), files.readIdentity(), admitted::countDown);
        context.conditions().addSource(this::reportQuorum);
        runtime.start(admission::start);
        if (Uninterruptibles.awaitUninterruptibly(admitted, START_TIMEOUT)) {
            startService();
        } else {
            Thread.startVirtualThread(() -> {
                Uninterruptibles.awaitUninterruptibly(admitted);
                startService();
            });
        }
    }

    /** Routers count a coordinator as voting unless it reports this, so it must hold from the first report on. */
    private void reportQuorum(Conditions.Sink sink) {
        if (service.filter(started -> started.getStore().isConnectedOrElecting())
                .isEmpty()) {
            sink.add(
                    ConditionCodes.COORDINATOR_WITHOUT_QUORUM,
                    Severity.WARNING,
                    context.config().name(),
                    service.isPresent()
                            ? "The coordinator is in no quorum."
                            : "The coordinator is in no quorum. It is starting, or waits for a peer of its ensemble.",
                    "Check its log, and its links to the other coordinators. If two have lost their disks, start one formatted and one empty.");
        }
    }

    private synchronized void startService() {
        CoordinatorService started = new CoordinatorService(context, directory, runtime, admission);
        service = Optional.of(started);
        Thread.startVirtualThread(() -> adoptEnsembleId(started.getStore()));
    }

    private void adoptEnsembleId(ZooKeeperStore store) {
        try {
            Optional<Long> id = store.readOrCreateEnsembleId();
            while (id.isEmpty()) {
                Thread.sleep(RETRY_INTERVAL);
                id = store.readOrCreateEnsembleId();
            }
            long ensembleId = id.get();
            files.storeId(ensembleId);
            runtime.getEnvironment().loop().execute(() -> admission.adoptId(ensembleId));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public List<StoreCheck> getStoreChecks() {
        return List.of(this::verifyFiles);
    }

    private void verifyFiles(LongConsumer onVerified) {
        String name = context.config().name();
        service.flatMap(started ->
                        files.findDamage(started.getStore(), onVerified).or(started.getRecordFile()::findDamage))
                .ifPresentOrElse(
                        damage -> DamageConditions.reportIrreparable(context.conditions()::raise, name, damage),
                        () -> context.conditions().clear(DamageConditions.STORE_DAMAGED, name));
    }

    @Override
    public List<LoopRuntime> getRuntimes() {
        return List.of(runtime);
    }

    @Override
    public boolean isReady() {
        return service.filter(CoordinatorService::isReady).isPresent();
    }

    @Override
    public synchronized void reload() {
        secrets.reloadIfChanged(() -> service.ifPresent(started -> started.restartMember(directory)));
        service.ifPresent(CoordinatorService::reload);
    }

    @Override
    public void stop() {
        service.ifPresent(CoordinatorService::stop);
    }
}
