package dev.payoutdb.server.router.api.operator;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The answers to requests that went to several shards at once.
 *
 * @param refusals the problems of the shards that were unavailable
 */
record ShardReplies<T>(NavigableMap<Integer, T> replies, NavigableMap<Integer, Problem> refusals) {
    static <T> Future<ShardReplies<T>> askAllShards(AdminClient client, IntFunction<Future<T>> sender) {
        return askShards(
                IntStream.range(0, client.getTopology().getShardCount()).boxed().toList(), sender);
    }

    /** Waits for every shard. An error other than unavailability fails the result. */
    static <T> Future<ShardReplies<T>> askShards(Collection<Integer> shards, IntFunction<Future<T>> sender) {
        ShardReplies<T> collected = new ShardReplies<>(new TreeMap<>(), new TreeMap<>());
        List<Future<Void>> requests = new ArrayList<>();
        for (int shard : shards) {
            requests.add(sender.apply(shard).transform(result -> {
                if (result.succeeded()) {
                    collected.replies.put(shard, result.result());
                } else if (result.cause() instanceof Problem problem && problem.isRefusal()) {
                    collected.refusals.put(shard, problem);
                } else {
                    return Future.failedFuture(result.cause());
                }
                return Future.succeededFuture();
            }));
        }
        return Future.all(requests).map(collected);
    }

    List<Integer> getUnavailableShards() {
        return List.copyOf(refusals.keySet());
    }

    /** Returns the problem that names the unavailable shards and {@code consequence}, if there are any. */
    Optional<Problem> findProblem(String consequence) {
        return refusals.values().stream()
                .findFirst()
                .map(first -> new Problem(
                                ProblemCode.SHARD_UNAVAILABLE,
                                "Shards %s are unavailable, so %s. %s"
                                        .formatted(refusals.keySet(), consequence, first.getMessage()))
                        .setBlocker(first.getBlocker())
                        .setUnavailableShards(getUnavailableShards()));
    }

    void writeUnavailableShards(JsonGenerator json) throws IOException {
        JsonValues.writeArray(
                json, "unavailable_shards", getUnavailableShards(), (_, shard) -> json.writeNumber(shard));
    }
}
