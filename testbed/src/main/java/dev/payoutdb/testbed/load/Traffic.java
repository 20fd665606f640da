package dev.payoutdb.testbed.load;

import dev.payoutdb.testbed.history.ApiModel.Problem;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.KeySpace;
import dev.payoutdb.testbed.history.Promise;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The state that the operations of one load share on one worker.
 *
 * @param profile also gives the retry policy
 */
record Traffic(
        Worker worker,
        LoadProfile profile,
        History history,
        LoadStatistics statistics,
        ClusterObserver observer,
        RandomGenerator random) {
    /** Returns the router to try first. */
    int pickRouterOffset() {
        return random.nextDouble() < profile.remoteFraction ? 1 : 0;
    }

    int getAccountShard(int account) {
        return observer.getShardMap().getAccountShard(KeySpace.formatAccountId(account));
    }

    /** Returns the distinct shards that hold the payouts with {@code indexes}, or the claims of their keys. */
    List<Integer> getPayoutShards(IntStream indexes) {
        return indexes.mapMulti((index, shards) -> {
                    shards.accept(getAccountShard(history.getAccount(index)));
                    shards.accept(observer.getShardMap()
                            .getClaimShard(history.getKeySpace().formatKey(index)));
                })
                .boxed()
                .distinct()
                .toList();
    }

    /** Counts {@code problem}, and returns whether a correct cluster can give it for a valid request. */
    boolean recordProblem(Problem problem, String request) {
        String code = Objects.requireNonNullElse(problem.code(), "no_code");
        statistics.countError(code);
        if (problem.status() == 0 || problem.status() == 503 || problem.status() == 408) {
            return true;
        }
        boolean tokenRejected = code.equals("invalid_token") || code.equals("token_lost");
        history.recordViolation(
                tokenRejected ? Promise.P3 : Promise.API,
                "a valid request failed with " + code,
                request + ": " + problem);
        return false;
    }
}
