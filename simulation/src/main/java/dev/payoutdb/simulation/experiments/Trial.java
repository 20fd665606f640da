package dev.payoutdb.simulation.experiments;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.Scheduler;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.runtime.Trace;
import dev.payoutdb.simulation.runtime.World;
import dev.payoutdb.simulation.workload.Clients;
import dev.payoutdb.simulation.workload.Operator;
import dev.payoutdb.simulation.workload.Results;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A started cluster with an open-loop load of single payouts. All times are virtual, and computation takes none. */
final class Trial {
    static final long STEP_TIMEOUT_MS = 60_000;

    private static final int ACCOUNT_COUNT = 750_000;
    private static final int HOT_ACCOUNT_COUNT = 1_000;
    private static final double HOT_FRACTION = 0.05;

    final SimulatedCluster cluster;
    final Clients clients;
    final Operator operator;
    final SeededRandom random;
    /** From a client's request to the first byte of the gateway's request. */
    final Samples sendMs = new Samples();

    private final Samples acknowledgementMs = new Samples();
    private final Scheduler scheduler;
    private final Map<String, Long> requestedAtNanos = new HashMap<>();
    private Cancellable nextArrival = () -> {};

    Trial(ClusterConfig config, long seed) {
        World world = World.create(seed, Trace.Level.OFF, _ -> {});
        scheduler = world.scheduler();
        random = world.random().split();
        cluster = new SimulatedCluster(world, config);
        clients = new Clients(cluster);
        operator = new Operator(cluster);
        cluster.getBank().addSendObserver((_, payout) -> recordLatency(sendMs, payout));
        cluster.healAll();
        awaitEpoch(1);
        cluster.runFor(1_000);
    }

    /** Runs until every shard has signed off an epoch of at least {@code epoch}. */
    void awaitEpoch(long epoch) {
        cluster.runUntil(
                "every shard signs off epoch " + epoch,
                STEP_TIMEOUT_MS,
                () -> cluster.getShards().stream()
                        .map(cluster::getModel)
                        .allMatch(model -> model.getEpoch() >= epoch && model.areLedgersSignedOff()));
    }

    /** Moves every primary to its standby in west. */
    void switchToWest() {
        cluster.getShards().forEach(shard -> operator.switchOver(shard, ""));
        awaitEpoch(2);
        cluster.runFor(2_000);
    }

    /** Sends payouts through the router of {@code site} with Poisson arrivals, until {@link #stopLoad}. */
    void startLoad(Site site, double payoutsPerSecond) {
        nextArrival = scheduler.scheduleNanos((long) (random.nextExponential() * 1e9 / payoutsPerSecond), () -> {
            int accountIndex = random.drawChance(HOT_FRACTION)
                    ? (int) random.drawLogUniform(1, HOT_ACCOUNT_COUNT)
                    : random.nextInt(ACCOUNT_COUNT);
            submitPayout(site, clients.createRequest("a" + accountIndex));
            startLoad(site, payoutsPerSecond);
        });
    }

    /** Sends the payouts that are acknowledged by now again, with Poisson arrivals, until the trial ends. Their latency is not recorded. */
    void startReplays(Site site, double replaysPerSecond) {
        scheduleReplay(site, replaysPerSecond, List.copyOf(clients.getWrites().getAcknowledgedRequests()));
    }

    private void scheduleReplay(Site site, double replaysPerSecond, List<PayoutRequest> payouts) {
        scheduler.scheduleNanos((long) (random.nextExponential() * 1e9 / replaysPerSecond), () -> {
            PayoutRequest payout = random.drawElement(payouts);
            clients.createSession(site).writePayouts(List.of(payout), _ -> {});
            scheduleReplay(site, replaysPerSecond, payouts);
        });
    }

    void stopLoad() {
        nextArrival.cancel();
    }

    void submitPayout(Site site, PayoutRequest payout) {
        requestedAtNanos.put(payout.getIdempotencyKey(), scheduler.getNowNanos());
        clients.createSession(site).writePayouts(List.of(payout), results -> {
            if (Results.findValue(results.getFirst()).isPresent()) {
                recordLatency(acknowledgementMs, payout);
            }
        });
    }

    /** The latency covers only the acknowledged payouts, so their count stands beside it. */
    String formatAcknowledgements() {
        return "acknowledged=%d/%d acknowledgement_ms=%s"
                .formatted(getAcknowledgedCount(), requestedAtNanos.size(), acknowledgementMs);
    }

    int getAcknowledgedCount() {
        return clients.getWrites().getAcknowledgedRequests().size();
    }

    long getNowMs() {
        return scheduler.getNowMs();
    }

    private void recordLatency(Samples samples, PayoutRequest payout) {
        long startNanos = requireNonNull(requestedAtNanos.get(payout.getIdempotencyKey()));
        samples.add((double) (scheduler.getNowNanos() - startNanos) / Scheduler.NANOS_PER_MS);
    }
}
