package dev.payoutdb.testbed.chaos;

import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.ApiModel.Node;
import dev.payoutdb.testbed.history.ApiModel.Shard;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Watches the shards through every router, and signs off each ledger that has waited for an operator for a while. */
final class ChaosOperator {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(45);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

    /** Three times the checker's allowance for requests in flight, so that a send before the sign-off is visible. */
    private static final long SIGN_OFF_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private final List<ApiClient> routers;
    private final Map<String, Long> awaitingSinceNanos = new HashMap<>();
    private List<Shard> lastShards = List.of();

    ChaosOperator(ClusterEndpoints endpoints) {
        this.routers = endpoints.apiUrls().stream()
                .map(url -> new ApiClient(endpoints.withApiUrls(List.of(url)), Duration.ofMillis(700)))
                .toList();
    }

    /** Waits until each of {@code shards} serves in a later epoch, as one router sees it. */
    void waitForFailover(List<Shard> shards) {
        Set<Shard> remaining = new HashSet<>(shards);
        Polling.waitUntil(
                "a failover of shards " + shards.stream().map(Shard::shard).toList(),
                FAILOVER_TIMEOUT,
                POLL_INTERVAL,
                () -> {
                    for (ApiClient router : routers) {
                        pollShards(router).stream()
                                .filter(shard -> shard.state().equals("serving"))
                                .forEach(shard -> remaining.removeIf(
                                        old -> old.shard() == shard.shard() && old.epoch() < shard.epoch()));
                        if (remaining.isEmpty()) {
                            return true;
                        }
                    }
                    return false;
                });
    }

    /** Waits until every router sees full redundancy, and returns the shards. */
    List<Shard> waitForRedundancy() {
        Map<String, Long> targetPositions = new HashMap<>();
        Polling.waitUntil(
                "every shard to serve with all its nodes current and its witnesses readmitted",
                RECOVERY_TIMEOUT,
                POLL_INTERVAL,
                () -> routers.stream().map(this::pollShards).toList().stream()
                        .allMatch(shards -> !shards.isEmpty()
                                && shards.stream().allMatch(shard -> isRedundant(shard, targetPositions))));
        return lastShards;
    }

    /** Returns the last answer of a router, as evidence of a stall. */
    List<Shard> getLastShards() {
        return lastShards;
    }

    /** A follower is current once it has applied what its primary had applied at the first poll of the epoch. */
    private static boolean isRedundant(Shard shard, Map<String, Long> targetPositions) {
        if (!shard.state().equals("serving")
                || shard.standby() == null
                || shard.witnesses().isEmpty()) {
            return false;
        }
        long targetPosition = targetPositions.computeIfAbsent(
                formatEpoch(shard),
                _ -> shard.nodes().stream()
                        .mapToLong(Node::getAppliedPosition)
                        .max()
                        .orElseThrow());
        return shard.witnesses().stream().allMatch(witness -> witness.reachable() && witness.readmitted())
                && shard.nodes().stream()
                        .allMatch(node -> !node.role().equals("unreachable")
                                && !node.role().equals("fenced")
                                && node.getAppliedPosition() >= targetPosition);
    }

    /** Returns an empty list if {@code router} does not answer. */
    private List<Shard> pollShards(ApiClient router) {
        try {
            lastShards = router.listShards();
            lastShards.stream()
                    .filter(shard -> shard.state().equals("awaiting_sign_off"))
                    .forEach(shard -> signOffIfDue(router, shard));
            return lastShards;
        } catch (UncheckedIOException e) {
            return List.of();
        }
    }

    private void signOffIfDue(ApiClient router, Shard shard) {
        if (System.nanoTime() - awaitingSinceNanos.computeIfAbsent(formatEpoch(shard), _ -> System.nanoTime())
                >= SIGN_OFF_DELAY_NANOS) {
            router.listLedgers(shard.shard()).stream()
                    .filter(ledger -> !ledger.signedOff())
                    .forEach(ledger -> router.postAction(
                            "/v1/gap-ledgers/" + ledger.id() + "/sign-off", Map.of("reason", "fault test")));
        }
    }

    private static String formatEpoch(Shard shard) {
        return shard.shard() + "/" + shard.epoch();
    }
}
