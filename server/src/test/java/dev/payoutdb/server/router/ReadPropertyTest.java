package dev.payoutdb.server.router;

import static dev.payoutdb.server.router.ModelCluster.NO_TOKEN;
import static dev.payoutdb.server.router.ModelCluster.SHARD_MAP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.session.SessionToken;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks every answer against the committed log while followers stall and pause, messages fail and primaries change. */
class ReadPropertyTest {
    private static final int ACCOUNT_COUNT = 60;
    private static final long[] BUDGETS_MS = {0, 0, 30, 200, 1_000, 5_000};

    private static final class Session {
        SessionToken token = NO_TOKEN;
        final Map<String, Long> seenVersions = new HashMap<>();
        boolean busy;
    }

    private ModelCluster cluster;
    private RandomGenerator random;
    private int payoutCount;
    private int answerCount;
    private int refusalCount;
    private int laggingAnswerCount;

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void everyAnswerSatisfiesItsTokenAndItsBudget(long seed) {
        checkAnswers(new ModelCluster(seed, Map.of()));
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void everyBatchedAnswerSatisfiesItsTokenAndItsBudget(long seed) {
        checkAnswers(new ModelCluster(seed, Map.of(), true));
    }

    private void checkAnswers(ModelCluster newCluster) {
        cluster = newCluster;
        random = cluster.runtime.random;
        cluster.runtime.jitterMs = 8;
        cluster.runtime.dropFilter = _ -> random.nextInt(50) == 0;
        List<Session> sessions = Stream.generate(Session::new).limit(30).toList();
        for (int step = 0; step < 12_000; step++) {
            Session session = sessions.get(random.nextInt(sessions.size()));
            if (step % 300 == 0) {
                injectFault(cluster.shards.get(random.nextInt(2)));
                cluster.runtime.sentMessages.clear();
            }
            if (!session.busy) {
                session.busy = true;
                sendRequest(session);
            }
            cluster.runtime.runFor(3);
        }
        cluster.runtime.runFor(11_000);
        assertThat(sessions).noneMatch(session -> session.busy);
        assertThat(answerCount).isGreaterThan(10 * refusalCount);
        assertThat(laggingAnswerCount).isGreaterThan(50);
    }

    private void injectFault(ModelShard shard) {
        ModelNode node = shard.nodes.get(random.nextInt(5));
        cluster.runtime.pausedProcesses.clear();
        shard.nodes.forEach(ModelNode::learnEpoch);
        switch (random.nextInt(10)) {
            case 0 -> shard.promote(node, false);
            case 1, 2 -> cluster.runtime.pausedProcesses.add(node.name);
            case 3, 4 -> shard.nodes.forEach(follower -> follower.stalled = false);
            case 5, 6 -> node.stalled = true;
            default -> shard.nodes.forEach(follower -> follower.stalled = true);
        }
    }

    private static String getAccountId(int payoutIndex) {
        return "account-" + payoutIndex % ACCOUNT_COUNT;
    }

    private void sendRequest(Session session) {
        if (random.nextInt(25) == 0) {
            writePayout(session);
            return;
        }
        int index = Math.max(0, payoutCount - random.nextInt(random.nextBoolean() ? 4 : ACCOUNT_COUNT));
        String key = "key-" + index;
        String accountId = getAccountId(index);
        ModelShard shard = cluster.shards.get(SHARD_MAP.getAccountShard(accountId));
        StoredPayout current = shard.primary.findPayout(key);
        if (current != null && current.getState() == PayoutState.PENDING && random.nextInt(10) == 0) {
            shard.markPaid(key);
        }
        boolean usesToken = random.nextBoolean();
        SessionToken token = usesToken ? session.token : NO_TOKEN;
        OptionalLong budgetMs = random.nextBoolean()
                ? OptionalLong.of(BUDGETS_MS[random.nextInt(BUDGETS_MS.length)])
                : OptionalLong.empty();
        boolean covered = !token.getPoints(SHARD_MAP.getAccountShard(accountId)).isEmpty();
        long freshNanos = cluster.runtime.getNowNanos() - 1_000_000 * budgetMs.orElse(covered ? 1_000_000 : 0);
        String row = random.nextBoolean() ? key : accountId;
        long minimumVersion = Math.max(
                findVersion(shard, row, freshNanos), usesToken ? session.seenVersions.getOrDefault(row, 0L) : 0);
        ReadOptions options = new ReadOptions(token, budgetMs);
        if (row.equals(key)) {
            cluster.router.readPayout(
                    key,
                    null,
                    options,
                    response -> checkAnswer(session, shard, row, minimumVersion, response, StoredPayout::getVersion));
        } else {
            cluster.router.readAccount(
                    accountId,
                    options,
                    response -> checkAnswer(session, shard, row, minimumVersion, response, StoredAccount::getVersion));
        }
    }

    private void writePayout(Session session) {
        int index = payoutCount++;
        PayoutRequest payout = ModelCluster.createPayout("key-" + index, getAccountId(index), 1);
        cluster.router.writePayouts(List.of(payout), session.token, response -> {
            session.busy = false;
            session.token = response.token();
            if (response.results().getFirst() instanceof Result.Success<WrittenPayout> success) {
                session.seenVersions.merge(
                        payout.getIdempotencyKey(), success.value().payout().getVersion(), Math::max);
                session.seenVersions.merge(
                        payout.getAccountId(), success.value().payout().getVersion(), Math::max);
            }
        });
    }

    /** Returns the version that the payout or account {@code row} had just before {@code nanos}, or 0. */
    private static long findVersion(ModelShard shard, String row, long nanos) {
        return shard.log.stream()
                .filter(entry -> entry.payout() != null && entry.committedAtNanos() < nanos)
                .map(ModelShard.Entry::payout)
                .filter(payout -> payout.getEvidence().getIdempotencyKey().equals(row)
                        || payout.getEvidence().getAccountId().equals(row))
                .mapToLong(StoredPayout::getVersion)
                .max()
                .orElse(0);
    }

    private <T> void checkAnswer(
            Session session,
            ModelShard shard,
            String row,
            long minimumVersion,
            Response<T> response,
            ToLongFunction<T> getVersion) {
        session.busy = false;
        if (response.result() instanceof Result.Failure<T> failure
                && failure.error().code() != ErrorCode.NOT_FOUND) {
            assertThat(failure.error().retryAfterMs()).as("%s", failure).isPositive();
            refusalCount++;
            return;
        }
        long version =
                response.result() instanceof Result.Success<T> success ? getVersion.applyAsLong(success.value()) : 0;
        assertThat(version)
                .as("version of %s from %s", row, response.servedBy())
                .isGreaterThanOrEqualTo(minimumVersion);
        answerCount++;
        session.token = session.token.merge(response.token());
        session.seenVersions.merge(row, version, Math::max);
        if (shard.nodes.stream()
                .anyMatch(node -> node.name.equals(response.servedBy())
                        && node.reads.getStalenessMs().orElse(0) > 2_000)) {
            laggingAnswerCount++;
        }
    }
}
