package dev.payoutdb.server.router.api.operator;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import dev.payoutdb.core.proto.ManifestKeySet;
import dev.payoutdb.core.proto.PayRunReply;
import dev.payoutdb.core.proto.PayRunRequest;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.topology.ShardMap;
import io.vertx.core.Future;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Counts the keys of a run's manifest that have no payout in the run. A key is on its claim shard and its payout on its
 * account's, so no shard can count them. Sums of key hashes decide the usual cases, and the others read the run's keys.
 */
final class ManifestCoverage {
    private static final int MAX_KEYS_PER_REQUEST = 1_000;
    private static final int MAX_CACHED_COUNTS = 1_000;

    /** {@code missingCount} is a lower bound unless {@code isExact}. */
    record Count(long missingCount, boolean isExact) {}

    /** The sums over all shards, which identify the manifest's keys and the run's keys. */
    record Sums(
            long keyCount,
            long keyHashSum,
            long largestFileKeyCount,
            long payoutCount,
            long replacementCount,
            long originalHashSum,
            long replacementHashSum) {
        static Sums create(Collection<PayRunReply> replies) {
            return new Sums(
                    sumReplies(replies, reply -> reply.getManifest().getKeyCount()),
                    sumReplies(replies, reply -> reply.getManifest().getKeyHashSum()),
                    replies.stream()
                            .flatMap(reply -> reply.getManifest().getKeySetsList().stream())
                            .mapToLong(ManifestKeySet::getKeyCount)
                            .max()
                            .orElse(0),
                    sumRuns(replies, StoredPayRun::getPayoutCount),
                    sumRuns(replies, StoredPayRun::getReplacementCount),
                    sumRuns(replies, StoredPayRun::getOriginalKeyHashSum),
                    sumRuns(replies, StoredPayRun::getReplacementKeyHashSum));
        }

        private static long sumRuns(Collection<PayRunReply> replies, ToLongFunction<StoredPayRun> field) {
            return sumReplies(replies, reply -> field.applyAsLong(reply.getPayRun()));
        }

        private static long sumReplies(Collection<PayRunReply> replies, ToLongFunction<PayRunReply> field) {
            return replies.stream().mapToLong(field).sum();
        }

        /** Returns the count as far as the sums decide it. */
        Count estimateCount() {
            boolean isCovered = keyCount == 0
                    || keyHashSum == originalHashSum
                    || keyHashSum == originalHashSum + replacementHashSum;
            return isCovered
                    ? computeCount(keyCount)
                    : new Count(Math.max(0, Math.max(keyCount, largestFileKeyCount) - payoutCount), false);
        }

        /** A file's size also counts the keys that an interrupted client has not recorded. */
        Count computeCount(long coveredKeyCount) {
            long rowCount = Math.max(coveredKeyCount, payoutCount - replacementCount);
            return new Count(Math.max(0, Math.max(keyCount - coveredKeyCount, largestFileKeyCount - rowCount)), true);
        }
    }

    private final Cache<Sums, Count> countsBySums =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_COUNTS).build();

    /** Returns the exact count, unless the sums already prove that a key is missing. {@code replies} must be of every shard. */
    Future<Count> countMissingKeys(
            Map<Integer, PayRunReply> replies,
            ShardMap shardMap,
            BiFunction<Integer, PayRunRequest.Builder, Future<PayRunReply>> sender) {
        Sums sums = Sums.create(replies.values());
        Count known = Optional.ofNullable(countsBySums.getIfPresent(sums)).orElseGet(sums::estimateCount);
        if (known.isExact() || known.missingCount() > 0) {
            return Future.succeededFuture(known);
        }
        KeyScan scan = new KeyScan(shardMap, sender);
        return sumCounts(replies.entrySet().stream()
                        .map(reply -> scan.countCoveredKeys(
                                reply.getKey(), 0, reply.getValue().getPayRun().getPayoutCount()))
                        .toList())
                .map(sums::computeCount)
                .onSuccess(count -> countsBySums.put(sums, count));
    }

    private static Future<Long> sumCounts(List<Future<Long>> counts) {
        return Future.all(counts)
                .map(_ -> counts.stream().mapToLong(Future::result).sum());
    }

    private record KeyScan(ShardMap shardMap, BiFunction<Integer, PayRunRequest.Builder, Future<PayRunReply>> sender) {
        /** Counts how many of the shard's next {@code remainingCount} payouts have a key of the manifest. */
        Future<Long> countCoveredKeys(int shard, long afterPosition, long remainingCount) {
            if (remainingCount == 0) {
                return Future.succeededFuture(0L);
            }
            return sender.apply(shard, PayRunRequest.newBuilder().setListKeysAfterPosition(afterPosition))
                    .compose(page -> {
                        List<String> keys = page.getIdempotencyKeysList()
                                .subList(0, (int) Math.min(remainingCount, page.getIdempotencyKeysCount()));
                        return keys.isEmpty()
                                ? Future.succeededFuture(0L)
                                : countManifestKeys(keys)
                                        .compose(pageCount -> countCoveredKeys(
                                                        shard, page.getLastPosition(), remainingCount - keys.size())
                                                .map(laterCount -> pageCount + laterCount));
                    });
        }

        private Future<Long> countManifestKeys(List<String> keys) {
            return sumCounts(keys.stream().collect(Collectors.groupingBy(shardMap::getClaimShard)).entrySet().stream()
                    .flatMap(group -> Lists.partition(group.getValue(), MAX_KEYS_PER_REQUEST).stream()
                            .map(part -> sender.apply(
                                            group.getKey(),
                                            PayRunRequest.newBuilder()
                                                    .setCountManifestKeys(PayRunRequest.Keys.newBuilder()
                                                            .addAllIdempotencyKeys(part)))
                                    .map(PayRunReply::getKeyCount)))
                    .toList());
        }
    }
}
