package dev.payoutdb.server.router;

import static dev.payoutdb.server.router.ModelCluster.createId;
import static dev.payoutdb.server.router.ModelCluster.getValue;
import static dev.payoutdb.server.router.ModelCluster.withBudget;
import static dev.payoutdb.server.router.ModelCluster.withToken;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.ReadResult;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.core.topology.Setting;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every follower of shard 0 lags, and the hot account has changed, so that only the primary can answer. */
class ReadOverloadTest {
    private static final String ACCOUNT = createId("account", 0);

    private static ModelCluster createLaggingCluster(boolean cacheEnabled) {
        ModelCluster cluster = new ModelCluster(
                1, Map.of(Setting.READ_CACHE_ENABLED, cacheEnabled ? 1L : 0L, Setting.PRIMARY_READ_SHARE_PERCENT, 30L));
        cluster.setStalled(true);
        cluster.pay("key", ACCOUNT);
        cluster.runtime.runFor(5_000);
        return cluster;
    }

    /** Sends reads for {@code durationMs} whatever the replies, and returns the responses. */
    private static List<Response<StoredAccount>> sendReads(ModelCluster cluster, int readsPerMs, int durationMs) {
        List<Response<StoredAccount>> responses = new ArrayList<>();
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            for (int count = 0; count < readsPerMs; count++) {
                cluster.router.readAccount(ACCOUNT, withBudget(1_000), responses::add);
            }
            cluster.runtime.runFor(1);
        }
        return responses;
    }

    @Test
    void primaryKeepsToItsShareAndTheRouterShedsTheExcessUntilTheLoadFalls() {
        ModelCluster cluster = createLaggingCluster(false);
        ModelNode primary = cluster.getNode(0, 0);
        primary.lookupCostNanos = 100_000;
        sendReads(cluster, 20, 2_000);
        cluster.runtime.sentMessages.clear();
        primary.lookupCount = 0;

        List<Response<StoredAccount>> responses = sendReads(cluster, 20, 2_000);

        // The primary's clock runs for 2 s plus the time of its lookups, of which 30% is 857 ms.
        assertThat(primary.lookupCount).isBetween(7_700, 8_700);
        int forwardedCount = cluster.runtime.sentMessages.stream()
                .filter(message -> message.target().equals(primary.name))
                .mapToInt(message -> message.envelope().getReadRequest().getQueriesCount())
                .sum();
        assertThat(forwardedCount).isLessThan(12_000);
        cluster.runtime.runFor(600);
        List<RouterError> errors = responses.stream()
                .filter(response -> response.result() instanceof Result.Failure)
                .map(response -> ModelCluster.getError(response.result()))
                .toList();
        assertThat(errors).hasSizeGreaterThan(30_000).allMatch(error -> error.code() == ErrorCode.OVERLOADED);
        assertThat(errors.stream().map(RouterError::retryAfterMs).distinct()).hasSizeGreaterThan(1_000);

        sendReads(cluster, 2, 3_000);
        assertThat(sendReads(cluster, 2, 500)).allMatch(response -> response.result() instanceof Result.Success);
    }

    @Test
    void readsThatOverloadANewPrimaryAreRetriedInsteadOfRefused() {
        ModelCluster cluster = createLaggingCluster(false);
        cluster.getNode(0, 1).lookupCostNanos = 100_000;
        cluster.failOver(0, 1, false);
        cluster.runtime.runFor(600);

        List<Response<StoredAccount>> responses = sendReads(cluster, 20, 300);
        cluster.runtime.runFor(4_000);

        assertThat(cluster.runtime.countMessages(message -> message.envelope().getReadReply().getResultsList().stream()
                        .anyMatch(result -> result.getStatus() == ReadResult.Status.OVERLOADED)))
                .isPositive();
        assertThat(responses).hasSize(6_000).allMatch(response -> response.result() instanceof Result.Success);
    }

    @Test
    void clientsThatRetryAtOnceAreSlowedDown() {
        ModelCluster cluster = createLaggingCluster(false);
        cluster.getNode(0, 0).lookupCostNanos = 100_000;
        sendReads(cluster, 20, 2_000);
        List<Long> refusalDelaysMs = new ArrayList<>();
        long startMs = cluster.runtime.getNowMs();
        for (int count = 0; count < 100; count++) {
            cluster.router.readAccount(ACCOUNT, withBudget(1_000), response -> {
                if (response.result() instanceof Result.Failure) {
                    refusalDelaysMs.add(cluster.runtime.getNowMs() - startMs);
                }
            });
        }
        cluster.runtime.runFor(1_000);
        assertThat(refusalDelaysMs).isNotEmpty().allMatch(delayMs -> delayMs >= 200);
    }

    @Test
    void throttleRefusesAllKeysOfALookupOrNone() {
        ModelCluster cluster = createLaggingCluster(false);
        cluster.getNode(0, 0).lookupCostNanos = 100_000;
        List<String> keys = Collections.nCopies(20, "key");
        List<Long> answeredKeyCounts = new ArrayList<>();
        for (int elapsedMs = 0; elapsedMs < 4_000; elapsedMs++) {
            cluster.router.readPayouts(
                    keys,
                    withBudget(1_000),
                    response -> answeredKeyCounts.add(response.results().stream()
                            .filter(result -> result instanceof Result.Success)
                            .count()));
            cluster.runtime.runFor(1);
        }
        List<Long> overloadedCounts = answeredKeyCounts.subList(2_000, answeredKeyCounts.size());
        int completeCount = Collections.frequency(overloadedCounts, 20L);
        int refusedCount = Collections.frequency(overloadedCounts, 0L);
        assertThat(completeCount).isGreaterThan(100);
        assertThat(refusedCount).isGreaterThan(100);
        assertThat(completeCount + refusedCount).isGreaterThan(overloadedCounts.size() * 9 / 10);
    }

    @Test
    void cacheTakesAHotAccountOffThePrimary() {
        ModelCluster cluster = createLaggingCluster(true);
        List<Response<StoredAccount>> responses = sendReads(cluster, 20, 2_000);
        assertThat(responses).allMatch(response -> response.result() instanceof Result.Success);
        assertThat(cluster.getNode(0, 0).lookupCount).isLessThan(responses.size() / 20);
    }

    @Test
    void cacheNeverAnswersBelowATokenOrBeyondABudget() {
        ModelCluster cluster = createLaggingCluster(true);
        cluster.readAccount(ACCOUNT, withBudget(0));
        SessionToken token = cluster.pay("second", ACCOUNT);
        assertThat(getValue(cluster.readAccount(ACCOUNT, withBudget(1_000)).result())
                        .getPayoutCount())
                .isEqualTo(1);
        assertThat(getValue(cluster.readAccount(ACCOUNT, withToken(token)).result())
                        .getPayoutCount())
                .isEqualTo(2);
        cluster.pay("third", ACCOUNT);
        cluster.runtime.runFor(100);
        assertThat(getValue(cluster.readAccount(ACCOUNT, withBudget(100)).result())
                        .getPayoutCount())
                .isEqualTo(3);
    }
}
