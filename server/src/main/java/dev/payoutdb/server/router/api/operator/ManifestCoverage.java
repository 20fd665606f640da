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
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Counts the keys of a run's manifest that have no payout in the run. A key is on the home shard or its claim shard, and its payout on its
 * account's, so no shard can count them. Sums of key hashes decide the usual cases, and the others read the run's keys.
 */
final class ManifestCoverage {
    private static final int MAX_KEYS_PER_REQUEST = 1_000;
    private static final int MAX_CACHED_COUNTS = 1_000;

    /** {@code missingCount} is a lower bound unless {@code isExact}. */
    record Count(long missingCount, boolean isExact) {
        Count combineWith(Count other) {
            return new Count(Math.max(missingCount, other.missingCount), isExact && other.isExact);
        }
    }

    /** The sums over all shards, which identify the manifest's keys and the run's keys. */
    record Sums(
            long keyCount,
            long keyHashSum,
            long largestFileKeyCount,
            long payoutCount,
            long replacementCount,
            long originalHashSum,
            long replacementHashSum) {
        /** Sums the keys that {@code registerKeys}, or a release before 0.7.0, has recorded on their claim shards. */
        static Sums createRegistered(Collection<PayRunReply> replies) {
            return create(
                    replies,
                    sumReplies(replies, reply -> reply.getManifest().getKeyCount()),
                    sumReplies(replies, reply -> reply.getManifest().getKeyHashSum()),
                    replies.stream()
                            .flatMap(reply -> reply.getManifest().getKeySetsList().stream())
                            .mapToLong(ManifestKeySet::getKeyCount)
                            .max()
                            .orElse(0));
        }

        /** Sums the keys of the run's declared files, which are on the home shard. */
        static Sums createDeclared(Collection<PayRunReply> replies) {
            return create(
                    replies,
                    sumReplies(replies, reply -> reply.getFiles().getDeclaredKeyCount()),
                    sumReplies(replies, reply -> reply.getFiles().getDeclaredKeyHashSum()),
                    0);
        }

        private static Sums create(
                Collection<PayRunReply> replies, long keyCount, long keyHashSum, long largestFileKeyCount) {
            return new Sums(
                    keyCount,
                    keyHashSum,
                    largestFileKeyCount,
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

    /** Returns the count as far as the sums decide it. */
    static Count estimateCount(Collection<PayRunReply> replies) {
        return Sums.createRegistered(replies)
                .estimateCount()
                .combineWith(Sums.createDeclared(replies).estimateCount());
    }

    /** Returns the exact count, unless the sums already prove that a key is missing. {@code replies} must be of every shard. */
    Future<Count> countMissingKeys(
            Map<Integer, PayRunReply> replies,
            ShardMap shardMap,
            BiFunction<Integer, PayRunRequest.Builder, Future<PayRunReply>> sender,
            Function<List<String>, Future<Long>> declaredKeyCounter) {
        KeyScan registeredScan = new KeyScan(
                sender,
                keys -> countKeys(
                        keys,
                        shardMap::getClaimShard,
                        (shard, part) -> sender.apply(
                                        shard,
                                        PayRunRequest.newBuilder()
                                                .setCountManifestKeys(PayRunRequest.Keys.newBuilder()
                                                        .addAllIdempotencyKeys(part)))
                                .map(PayRunReply::getKeyCount)));
        KeyScan declaredScan =
                new KeyScan(sender, keys -> countKeys(keys, _ -> 0, (_, part) -> declaredKeyCounter.apply(part)));
        return countMissingKeys(replies, Sums.createRegistered(replies.values()), registeredScan)
                .compose(registered -> countMissingKeys(replies, Sums.createDeclared(replies.values()), declaredScan)
                        .map(registered::combineWith));
    }

    /** Adds up what {@code counter} returns for each part of each group of {@code keys}. */
    private static Future<Long> countKeys(
            List<String> keys,
            Function<String, Integer> classifier,
            BiFunction<Integer, List<String>, Future<Long>> counter) {
        return sumCounts(keys.stream().collect(Collectors.groupingBy(classifier)).entrySet().stream()
                .flatMap(group -> Lists.partition(group.getValue(), MAX_KEYS_PER_REQUEST).stream()
                        .map(part -> counter.apply(group.getKey(), part)))
                .toList());
    }

    private Future<Count> countMissingKeys(Map<Integer, PayRunReply> replies, Sums sums, KeyScan scan) {
        Count known = Optional.ofNullable(countsBySums.getIfPresent(sums)).orElseGet(sums::estimateCount);
        if (known.isExact() || known.missingCount() > 0) {
            return Future.succeededFuture(known);
        }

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

    private record KeyScan(
            BiFunction<Integer, PayRunRequest.Builder, Future<PayRunReply>> sender,
            Function<List<String>, Future<Long>> keyCounter) {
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
                                : keyCounter
                                        .apply(keys)
                                        .compose(pageCount -> countCoveredKeys(
                                                        shard, page.getLastPosition(), remainingCount - keys.size())
                                                .map(laterCount -> pageCount + laterCount));
                    });
        }
    }
}
