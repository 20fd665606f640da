package dev.payoutdb.testbed.load;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.KeySpace;
import dev.payoutdb.testbed.history.Observation;
import dev.payoutdb.testbed.load.LoadProfile.Mix;
import dev.payoutdb.testbed.load.LoadProfile.ReadKind;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Chooses the accounts to pay, and what to read. */
final class TargetSelector {
    private static final double HOT_PAYOUT_FRACTION = 0.05;
    private static final int HOT_ACCOUNT_COUNT = 1000;
    private static final int RECENT_SECONDS = 30;

    private final LoadProfile profile;
    private final History history;
    private final ShardMap shardMap;
    private final RandomGenerator random;
    private final int totalReadWeight;

    TargetSelector(Traffic traffic) {
        this.profile = traffic.profile();
        this.history = traffic.history();
        this.shardMap = traffic.observer().getShardMap();
        this.random = traffic.random();
        this.totalReadWeight = profile.readWeights.values().stream()
                .mapToInt(Integer::intValue)
                .sum();
    }

    int pickPaidAccount() {
        int account =
                random.nextDouble() < HOT_PAYOUT_FRACTION ? pickHotAccount() : random.nextInt(profile.accountCount);
        return profile.shard.isPresent() ? findAccountOnShard(shardMap, profile.shard.getAsInt(), account) : account;
    }

    /** Returns the first account from {@code firstAccount} that is on {@code shard}. */
    static int findAccountOnShard(ShardMap shardMap, int shard, int firstAccount) {
        checkArgument(
                shard >= 0 && shard < shardMap.shardCount(),
                "shard must be 0 to %s, was %s",
                shardMap.shardCount() - 1,
                shard);
        int account = firstAccount;
        while (shardMap.getAccountShard(KeySpace.formatAccountId(account)) != shard) {
            account++;
        }
        return account;
    }

    /** Returns a payout of the last {@link #RECENT_SECONDS}, newer ones more often. The history must not be empty. */
    int pickRecentPayout() {
        int payoutCount = history.getPayoutCount();
        int window = (int) Math.clamp(profile.payoutsPerSecond * RECENT_SECONDS, 1, payoutCount);
        return payoutCount - 1 - (int) (window * Math.pow(random.nextDouble(), 2));
    }

    /** In half of its reads, a session returns to what it has seen and relies on its token alone. */
    ReadOperation.Query pickQuery(Session session) {
        ReadKind kind = history.getPayoutCount() == 0 ? ReadKind.ACCOUNT : pickReadKind();
        OptionalInt revisited = random.nextBoolean() ? session.pickRecentPayout(random) : OptionalInt.empty();
        List<Integer> subjects = switch (kind) {
            case KEY -> List.of(revisited.orElseGet(this::pickReadPayout));
            case ACCOUNT, LIST ->
                List.of(revisited.isPresent() ? history.getAccount(revisited.getAsInt()) : pickReadAccount());
            case LOOKUP ->
                IntStream.concat(revisited.stream(), IntStream.generate(this::pickReadPayout))
                        .limit(profile.lookupSize)
                        .boxed()
                        .toList();
        };
        long budgetMs = revisited.isPresent()
                ? Observation.NO_BUDGET
                : profile.budgetsMs.get(random.nextInt(profile.budgetsMs.size()));
        return new ReadOperation.Query(kind, subjects, budgetMs, random.nextBoolean());
    }

    private ReadKind pickReadKind() {
        int remainingWeight = random.nextInt(totalReadWeight);
        for (Map.Entry<ReadKind, Integer> entry : profile.readWeights.entrySet()) {
            remainingWeight -= entry.getValue();
            if (remainingWeight < 0) {
                return entry.getKey();
            }
        }
        throw new IllegalStateException(
                "readWeights=%s do not sum to %d".formatted(profile.readWeights, totalReadWeight));
    }

    private int pickReadPayout() {
        return isPaydayRead() ? pickRecentPayout() : random.nextInt(history.getPayoutCount());
    }

    private int pickReadAccount() {
        if (!isPaydayRead()) {
            return random.nextInt(profile.accountCount);
        }
        return history.getPayoutCount() > 0 && random.nextBoolean()
                ? history.getAccount(pickRecentPayout())
                : pickHotAccount();
    }

    private boolean isPaydayRead() {
        return profile.mix == Mix.PAYDAY && random.nextBoolean();
    }

    /** A log-uniform rank, which approximates Zipf's law with exponent 1. */
    private int pickHotAccount() {
        return (int) Math.pow(Math.min(HOT_ACCOUNT_COUNT, profile.accountCount) + 1, random.nextDouble()) - 1;
    }
}
