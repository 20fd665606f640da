package dev.payoutdb.server.router.api.operator;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Lists;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.PayRunKeys;
import dev.payoutdb.core.proto.KeyCount;
import dev.payoutdb.core.proto.ManifestKeySet;
import dev.payoutdb.core.proto.ManifestUpdate;
import dev.payoutdb.core.proto.PayRunReply;
import dev.payoutdb.core.proto.PayRunRequest;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads and extends a pay run's manifest, by which a client tells a repeated file from one with other keys. */
public final class ManifestEndpoints {
    private static final int MAX_KEYS_PER_REQUEST = 1_000;
    private static final int MAX_DIGEST_LENGTH = 128;
    private static final List<String> KEY_FIELDS = List.of("idempotency_keys");

    private final AdminClient client;

    public ManifestEndpoints(AdminClient client) {
        this.client = client;
    }

    public void getManifest(Exchange exchange) throws InvalidPayoutException {
        PayRunCalls calls = new PayRunCalls(client, exchange);
        exchange.continueAfter(
                calls.sendRequest(
                        calls.getManifestShard(),
                        PayRunRequest.newBuilder().setReadManifest(PayRunRequest.Read.getDefaultInstance())),
                reply -> exchange.replyObject(json -> writeManifest(json, reply)));
    }

    public void addKeySet(Exchange exchange) throws InvalidPayoutException {
        PayRunCalls calls = new PayRunCalls(client, exchange);
        OperatorRequest.read(
                exchange,
                ApiLimits.MAX_SINGLE_BODY_BYTES,
                List.of("expected_version", "digest", "key_count"),
                request -> {
                    String digest = request.getText("digest");
                    if (digest.length() > MAX_DIGEST_LENGTH) {
                        throw Problem.createInvalidField(
                                "digest", "must have at most " + MAX_DIGEST_LENGTH + " characters");
                    }
                    ManifestUpdate.Builder update = ManifestUpdate.newBuilder()
                            .setExpectedVersion(request.getLong("expected_version"))
                            .setKeySet(ManifestKeySet.newBuilder()
                                    .setDigest(digest)
                                    .setKeyCount(request.getLong("key_count"))
                                    .setSubmittedBy(exchange.getCredential().name()));
                    exchange.continueAfter(
                            calls.sendRequest(
                                    calls.getManifestShard(),
                                    PayRunRequest.newBuilder().setUpdateManifest(update)),
                            reply -> {
                                if (reply.getManifest().getKeySetsList().stream()
                                        .noneMatch(keySet -> keySet.getDigest().equals(digest))) {
                                    exchange.recordRefusedChange();
                                    throw new Problem(
                                            ProblemCode.VERSION_CONFLICT,
                                            "Another key set was added first: expected_version=%d, but the manifest has version=%d."
                                                    .formatted(
                                                            update.getExpectedVersion(),
                                                            reply.getManifest().getVersion()));
                                }
                                exchange.replyObject(json -> writeManifest(json, reply));
                            });
                });
    }

    private static void writeManifest(JsonGenerator json, PayRunReply reply) throws IOException {
        json.writeNumberField("version", reply.getManifest().getVersion());
        json.writeBooleanField("may_be_lost", reply.getMayLackManifest());
        JsonValues.writeArray(json, "key_sets", reply.getManifest().getKeySetsList(), (_, keySet) -> {
            json.writeStartObject();
            json.writeStringField("digest", keySet.getDigest());
            json.writeNumberField("key_count", keySet.getKeyCount());
            json.writeStringField("submitted_by", keySet.getSubmittedBy());
            json.writeEndObject();
        });
    }

    public void lookUpKeys(Exchange exchange) throws InvalidPayoutException {
        sendKeys(
                exchange,
                keys -> PayRunRequest.newBuilder()
                        .setLookUpKeys(PayRunRequest.Keys.newBuilder().addAllIdempotencyKeys(keys)));
    }

    public void addKeys(Exchange exchange) throws InvalidPayoutException {
        sendKeys(
                exchange,
                keys -> PayRunRequest.newBuilder()
                        .setUpdateManifest(ManifestUpdate.newBuilder().addAllIdempotencyKeys(keys)));
    }

    /** Sends the body's keys to their claim shards, and replies with those that are new or got no answer. */
    private void sendKeys(Exchange exchange, Function<List<String>, PayRunRequest.Builder> requestFactory)
            throws InvalidPayoutException {
        PayRunCalls calls = new PayRunCalls(client, exchange);
        ShardMap shardMap = client.getTopology().getShardMap();
        OperatorRequest.read(exchange, ApiLimits.MAX_BATCH_BODY_BYTES, KEY_FIELDS, request -> {
            List<String> keys = request.getIdempotencyKeys(exchange.getScope());
            Map<Integer, List<Integer>> indexesByShard = IntStream.range(0, keys.size())
                    .boxed()
                    .collect(Collectors.groupingBy(index -> shardMap.getClaimShard(keys.get(index))));
            List<Integer> newIndexes = new ArrayList<>();
            IntFunction<Future<Void>> sender = shard -> Future.all(
                            Lists.partition(requireNonNull(indexesByShard.get(shard)), MAX_KEYS_PER_REQUEST).stream()
                                    .map(indexes -> calls.sendRequest(
                                                    shard, requestFactory.apply(Lists.transform(indexes, keys::get)))
                                            .map(reply -> newIndexes.addAll(
                                                    Lists.transform(reply.getNewKeyIndexesList(), indexes::get))))
                                    .toList())
                    .mapEmpty();
            exchange.continueAfter(
                    ShardReplies.askShards(indexesByShard.keySet(), sender),
                    shards -> exchange.replyObject(json -> {
                        writeIndexes(json, "new_indexes", newIndexes.stream());
                        writeIndexes(
                                json,
                                "unavailable_indexes",
                                shards.getUnavailableShards().stream()
                                        .flatMap(shard -> requireNonNull(indexesByShard.get(shard)).stream()));
                        shards.writeUnavailableShards(json);
                    }));
        });
    }

    private static void writeIndexes(JsonGenerator json, String name, Stream<Integer> indexes) throws IOException {
        JsonValues.writeArray(json, name, indexes.sorted().toList(), (_, index) -> json.writeNumber(index));
    }

    /** Counts the used keys with the prefix that {@code pay} derives from the run's ID. They reveal a run without a manifest. */
    public void countDerivedKeys(Exchange exchange) throws InvalidPayoutException {
        PayRunCalls calls = new PayRunCalls(client, exchange);
        String prefix = PayRunKeys.derivePrefix(calls.getPayRunId());
        exchange.continueAfter(
                ShardReplies.askAllShards(client, shard -> countKeys(calls, shard, prefix)),
                shards -> exchange.replyObject(json -> {
                    json.writeStringField("key_prefix", prefix);
                    json.writeNumberField(
                            "key_count",
                            shards.replies().values().stream()
                                    .mapToLong(Long::longValue)
                                    .sum());
                    shards.writeUnavailableShards(json);
                }));
    }

    private static Future<Long> countKeys(PayRunCalls calls, int shard, String prefix) {
        Promise<Long> total = Promise.promise();
        continueCount(calls, shard, KeyCount.newBuilder().setPrefix(prefix), 0, total);
        return total.future();
    }

    private static void continueCount(
            PayRunCalls calls, int shard, KeyCount.Builder request, long keyCount, Promise<Long> total) {
        calls.sendRequest(shard, PayRunRequest.newBuilder().setCountKeys(request))
                .onComplete(
                        reply -> {
                            if (reply.getNextKey().isEmpty()) {
                                total.complete(keyCount + reply.getKeyCount());
                            } else {
                                continueCount(
                                        calls,
                                        shard,
                                        request.setAfterKey(reply.getNextKey()),
                                        keyCount + reply.getKeyCount(),
                                        total);
                            }
                        },
                        total::fail);
    }
}
