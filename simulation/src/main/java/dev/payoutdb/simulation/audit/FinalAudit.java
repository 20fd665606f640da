package dev.payoutdb.simulation.audit;

import static dev.payoutdb.simulation.runtime.Violation.verify;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.history.PayoutModel;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.runtime.Trace;
import dev.payoutdb.simulation.runtime.Violation;
import dev.payoutdb.simulation.workload.Clients;
import dev.payoutdb.simulation.workload.Operator;
import dev.payoutdb.simulation.workload.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Checks what must hold once faults and traffic have stopped. */
public final class FinalAudit {
    private static final long RECOVERY_TIMEOUT_MS = 60_000;
    private static final long CONVERGENCE_TIMEOUT_MS = 120_000;
    private static final long WRITE_TIMEOUT_MS = 30_000;
    private static final long RETRY_INTERVAL_MS = 1_000;

    private final SimulatedCluster cluster;
    private final Clients clients;
    private final Operator operator;

    public FinalAudit(SimulatedCluster cluster, Clients clients, Operator operator) {
        this.cluster = cluster;
        this.clients = clients;
        this.operator = operator;
    }

    /** Verifies that every shard accepts a new payout, and that the bank receives it. */
    public void verifyShardsPay() {
        long deadlineMs = getNowMs() + RECOVERY_TIMEOUT_MS;
        cluster.getShards().forEach(shard -> payProbe(shard, deadlineMs));
    }

    /** Returns the key of a new payout of {@code shard}, at the moment when the bank receives it. */
    String payProbe(int shard, long deadlineMs) {
        String key;
        do {
            key = writeProbe(shard, deadlineMs);
        } while (!awaitReceipt(key, deadlineMs));
        return key;
    }

    private String writeProbe(int shard, long deadlineMs) {
        PayoutRequest request;
        do {
            request = clients.createRequest(shard, shard);
        } while (WithheldAccountAudit.hasLostChain(cluster, request.getAccountId()));
        List<PayoutRequest> requests = List.of(request);
        Session session =
                clients.createSession(cluster.getMachine("router-west").isRunning() ? Site.WEST : Site.EAST);
        while (true) {
            cluster.<List<Result<WrittenPayout>>>awaitResult(
                    WRITE_TIMEOUT_MS, onResults -> session.writePayouts(requests, onResults));
            if (clients.getWrites().isAcknowledged(request.getIdempotencyKey())) {
                return request.getIdempotencyKey();
            }
            verify(getNowMs() < deadlineMs, "shard-refuses-writes", "shard=%s, for %s ms", shard, RECOVERY_TIMEOUT_MS);
            cluster.runFor(RETRY_INTERVAL_MS / 10);
        }
    }

    /** Returns false if the payout went to a pull that a crashed gateway had left behind, which proves nothing. */
    private boolean awaitReceipt(String key, long deadlineMs) {
        PayoutModel payout = requireNonNull(cluster.getMonitor().findPayout(key));
        BooleanSupplier isReceived = () -> cluster.getBank().findReceipt(key) != null;
        verify(
                cluster.tryRunUntil(
                                () -> isReceived.getAsBoolean() || cluster.hasGatewayCrashed(payout.getLastBatch()),
                                deadlineMs - getNowMs())
                        && getNowMs() < deadlineMs,
                "shard-does-not-pay",
                "The bank lacks key=%s after %s ms",
                key,
                RECOVERY_TIMEOUT_MS);
        return isReceived.getAsBoolean();
    }

    /** Waits until all shards pass the audits of payouts, ledgers and replicas, and returns their listings. */
    public List<ShardListing> verifyConvergence() {
        long deadlineMs = getNowMs() + CONVERGENCE_TIMEOUT_MS;
        cluster.runUntil(
                "the bank has logged every held request and every result",
                CONVERGENCE_TIMEOUT_MS,
                () -> cluster.getBank().isSettled() && !cluster.getBank().hasScheduledEvents());
        List<ShardListing> listings = new ArrayList<>();
        for (int shard : cluster.getShards()) {
            listings.add(awaitShard(shard, deadlineMs));
        }
        return listings;
    }

    private ShardListing awaitShard(int shard, long deadlineMs) {
        for (long delayMs = RETRY_INTERVAL_MS; ; delayMs += delayMs / 2) {
            Optional<ShardListing> listing = ShardListing.read(cluster, operator, shard);
            // No simulated time passes in this block, so it catches no violation of a rule that holds at every step.
            try {
                verify(listing.isPresent(), "listing-refused", "shard=%s does not list its payouts", shard);
                new PayoutAudit(
                                cluster,
                                clients.getWrites(),
                                shard,
                                listing.orElseThrow().payouts())
                        .verifyPayouts();
                LedgerAudit.verifyLedgers(
                        cluster.getModel(shard),
                        listing.orElseThrow(),
                        cluster.getBank().getForeignKeys());
                ReplicaAudit.verifyReplicas(cluster, shard, listing.orElseThrow());
                SalvageAudit.verifySalvage(cluster, shard, listing.orElseThrow());
                verifyWitnessesReadmitted(shard);
                return listing.orElseThrow();
            } catch (Violation violation) {
                if (getNowMs() >= deadlineMs) {
                    throw violation;
                }
                cluster.getWorld().trace().write(Trace.Level.EVENTS, "not converged yet:", violation.getMessage());
            }
            cluster.runFor(delayMs);
        }
    }

    private void verifyWitnessesReadmitted(int shard) {
        NodeStatus status = cluster.getPrimary(shard).getNode().getStatus();
        verify(
                status.hasPrimaryStatus()
                        && status.getPrimaryStatus().getWitnessesList().stream()
                                .allMatch(witness -> (witness.getReadmitted()
                                                && witness.getReachable()
                                                && resolveWitness(shard, witness.getName())
                                                        .isServingWitness())
                                        || resolveWitness(shard, witness.getName())
                                                .isShutDown()),
                "witness-not-readmitted",
                "%s",
                status);
    }

    private Machine resolveWitness(int shard, String name) {
        return cluster.getMachine(
                cluster.getNetwork().resolveHost(cluster.getPrimary(shard).getName(), name));
    }

    private long getNowMs() {
        return cluster.getWorld().scheduler().getNowMs();
    }
}
