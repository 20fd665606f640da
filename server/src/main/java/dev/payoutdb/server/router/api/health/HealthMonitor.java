package dev.payoutdb.server.router.api.health;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.api.operator.ShardView;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Assesses the cluster on one event loop of a router: on request, and periodically for the metrics. An assessment begins
 * after the request for it. Concurrent requests share one, so the cost does not grow with the number of consoles.
 */
public final class HealthMonitor implements Network.Receiver {
    private static final long PERIOD_MS = 2_000;
    private static final long SAMPLING_PERIOD_MS = 500;
    private static final long MIN_INTERVAL_MS = 200;
    private static final long PROMOTION_WAIT_MS = 300;

    private final Environment environment;
    private final Router router;
    private final ProcessPoller poller;
    private final HealthMetrics metrics;
    private final PaymentProgress progress = new PaymentProgress();
    private final List<Consumer<Assessment>> waiters = new ArrayList<>();
    private boolean busy;

    /** {@code apiUrl} is where operators reach this router, or empty if that is unknown. */
    public HealthMonitor(Environment environment, Router router, String apiUrl) {
        this.environment = environment;
        this.router = router;
        this.poller = new ProcessPoller(environment, apiUrl);
        this.metrics = new HealthMetrics(environment.metrics());
    }

    @Override
    public void receive(String peer, Envelope envelope) {
        poller.receiveReport(peer, envelope);
    }

    /** Assesses the cluster now, and from then on. */
    public void assessPeriodically() {
        requestAssessment(_ -> environment
                .loop()
                .schedule(poller.needsSamples() ? SAMPLING_PERIOD_MS : PERIOD_MS, this::assessPeriodically));
    }

    /** Any thread may call it. {@code callback} runs on the monitor's event loop. */
    void requestAssessment(Consumer<Assessment> callback) {
        environment.loop().execute(() -> {
            waiters.add(callback);
            beginAssessment();
        });
    }

    private void beginAssessment() {
        if (busy || waiters.isEmpty()) {
            return;
        }
        busy = true;
        List<Consumer<Assessment>> callbacks = List.copyOf(waiters);
        waiters.clear();
        Future<List<ShardView>> shards = ShardView.readCurrent(
                        router, 0, environment.getTopology().getShardCount())
                .compose(views ->
                        Future.all(views.stream().map(this::awaitPromotion).toList()))
                .map(all -> all.<ShardView>list());
        Future<List<ProcessView>> processes = poller.pollProcesses();
        // Vert.x would swallow an exception of its handler, and the assessments would end unnoticed.
        Future.all(shards, processes)
                .onSuccess(_ -> environment
                        .loop()
                        .execute(() -> finishAssessment(shards.result(), processes.result(), callbacks)));
    }

    /** Reads a shard with a candidate again, so that an ordinary switchover is not reported as a missing primary. */
    private Future<ShardView> awaitPromotion(ShardView view) {
        if (view.confirmedStatus().isPresent() || !view.hasCandidate()) {
            return Future.succeededFuture(view);
        }
        return Future.<List<ShardView>>future(promise -> environment
                        .loop()
                        .schedule(
                                PROMOTION_WAIT_MS,
                                () -> ShardView.readCurrent(router, view.shard(), view.shard() + 1)
                                        .onComplete(promise)))
                .map(List::getFirst);
    }

    private void finishAssessment(
            List<ShardView> shards, List<ProcessView> processes, List<Consumer<Assessment>> callbacks) {
        Assessment assessment = Assessment.create(
                environment.getTopology().getProcess(environment.processName()),
                shards,
                processes,
                progress.observeShards(shards, environment.loop().monotonicMillis()));
        metrics.publish(assessment);
        callbacks.forEach(callback -> callback.accept(assessment));
        environment.loop().schedule(MIN_INTERVAL_MS, () -> {
            busy = false;
            beginAssessment();
        });
    }
}
