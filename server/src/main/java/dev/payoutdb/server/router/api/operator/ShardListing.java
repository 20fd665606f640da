package dev.payoutdb.server.router.api.operator;

import com.google.common.base.Splitter;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Cursors;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.JsonValues.ItemWriter;
import dev.payoutdb.server.router.api.http.Problem;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Assembles one page of a list from the pages of the primaries, by shard and then by position. An unavailable shard
 * fails the page or, with {@code allow_partial}, is named in it.
 */
final class ShardListing<T> {
    private static final long PARTIAL_TIMEOUT_MS = 2_000;
    /** After this time a page is sent short, which bounds the latency of a filter that matches few payouts. */
    private static final long ASSEMBLY_TIMEOUT_MS = 5_000;

    static final int NODE_PAGE_SIZE = 2_000;
    /** Shards that are asked at once for a small first page, so that a sparse list takes one round trip. */
    private static final int PREFETCH_SHARD_COUNT = 64;

    private final Exchange exchange;
    private final AdminClient client;
    private final Source<T> source;
    private final int endShard;
    private final int limit;
    private final boolean allowPartial;
    private final long throughPosition;
    private final long deadlineMs;
    private final List<T> items = new ArrayList<>();
    private final List<Integer> unavailableShards = new ArrayList<>();
    private final Map<Integer, Future<AdminReply>> prefetchedReplies = new HashMap<>();
    private int shard;
    private long afterPosition;
    /** The applied position of the first reply of {@code shard}. Without this end, a list would follow new writes forever. */
    private long endPosition = Long.MAX_VALUE;

    /** One kind of list. */
    interface Source<T> {
        /** Identifies the list and its filters in cursors. */
        String getName();

        AdminRequest createRequest(long afterPosition, int limit);

        /** Returns the items of {@code reply} in the order of their positions. */
        List<Entry<T>> getEntries(int shard, AdminReply reply);
    }

    /** An item, and the position that resumes the list after it. */
    record Entry<T>(long position, T item) {}

    /** Lists the shards from {@code firstShard} to {@code endShard}, exclusive. */
    ShardListing(Exchange exchange, AdminClient client, Source<T> source, int firstShard, int endShard) {
        this.exchange = exchange;
        this.client = client;
        this.source = source;
        this.endShard = endShard;
        this.limit = exchange.getQuery().getLimit();
        this.allowPartial = exchange.getQuery().getBoolean("allow_partial");
        this.deadlineMs = client.getMonotonicMillis() + ASSEMBLY_TIMEOUT_MS;
        this.shard = firstShard;
        this.afterPosition = exchange.getQuery().getPosition("after_position").orElse(0);
        this.throughPosition =
                exchange.getQuery().getPosition("through_position").orElse(Long.MAX_VALUE);
        // The primaries' answers satisfy every budget, so it is only validated.
        exchange.getQuery().getMaxStalenessMs();
        String cursor = Cursors.decode(source.getName(), exchange.getQuery());
        if (cursor != null) {
            List<String> parts = Splitter.on(':').splitToList(cursor);
            if (parts.size() < 2 || parts.size() > 3) {
                throw Cursors.createInvalidCursorProblem();
            }
            shard = (int) Cursors.parseNumber(parts.get(0), firstShard, endShard - 1);
            afterPosition = Cursors.parseNumber(parts.get(1), 0, Long.MAX_VALUE);
            if (parts.size() == 3) {
                endPosition = Cursors.parseNumber(parts.get(2), 0, Long.MAX_VALUE);
            }
        }
    }

    /** Lists the shard of the {@code shard} parameter, or else every shard. */
    static <T> ShardListing<T> createForQuery(Exchange exchange, AdminClient client, Source<T> source) {
        int shardCount = client.getTopology().getShardCount();
        OptionalLong filter = exchange.getQuery().getLong("shard", 0, shardCount - 1);
        return new ShardListing<>(
                exchange, client, source, (int) filter.orElse(0), (int) filter.orElse(shardCount - 1) + 1);
    }

    void reply(ItemWriter<T> writer) {
        exchange.continueAfter(assemblePage(), _ -> sendPage(writer));
    }

    Future<List<T>> assemblePage() {
        exchange.reserveItems(limit);
        if (exchange.getQuery().getString("cursor") == null) {
            prefetch(shard + 1);
        }
        Promise<List<T>> page = Promise.promise();
        fetchRemainingItems(page);
        return page.future();
    }

    /** Returns whether the assembled page is the first and the last. */
    boolean isWholeList() {
        return shard == endShard && exchange.getQuery().getString("cursor") == null;
    }

    void sendPage(ItemWriter<T> writer) throws IOException {
        String nextCursor = shard == endShard
                ? null
                : Cursors.encode(source.getName(), shard + ":" + afterPosition + ":" + endPosition);
        exchange.replyArray("data", items, writer, json -> {
            json.writeStringField("next_cursor", nextCursor);
            if (allowPartial) {
                JsonValues.writeArray(json, "unavailable_shards", unavailableShards, (_, id) -> json.writeNumber(id));
            }
        });
    }

    private void fetchRemainingItems(Promise<List<T>> page) {
        if (shard == endShard || items.size() == limit || client.getMonotonicMillis() > deadlineMs) {
            page.complete(items);
            return;
        }
        Future<AdminReply> prefetched = afterPosition == 0 ? prefetchedReplies.remove(shard) : null;
        Future<AdminReply> reply = prefetched != null ? prefetched : send(shard, afterPosition, NODE_PAGE_SIZE);
        reply.transform(result -> {
                    if (result.succeeded()) {
                        addReply(result.result());
                    } else if (allowPartial && result.cause() instanceof Problem problem && problem.isRefusal()) {
                        unavailableShards.add(shard);
                        advanceShard();
                    } else {
                        return Future.failedFuture(result.cause());
                    }
                    // Prefetched replies are already complete, so continuing at once would recurse once for each shard.
                    return client.delay(0);
                })
                .onComplete(_ -> fetchRemainingItems(page), page::fail);
    }

    private void addReply(AdminReply reply) {
        exchange.reserveLargePayouts(reply.getPayoutsList().stream());
        client.recordShown(exchange, shard, reply);
        endPosition = Math.min(endPosition, reply.getApplied().getPosition());
        for (Entry<T> entry : source.getEntries(shard, reply)) {
            if (entry.position() > afterPosition) {
                if (items.size() == limit) {
                    return;
                }
                items.add(entry.item());
                afterPosition = entry.position();
            }
        }
        if (reply.hasNextPosition() && reply.getNextPosition() < Math.min(throughPosition, endPosition)) {
            afterPosition = reply.getNextPosition();
        } else {
            advanceShard();
        }
    }

    private void advanceShard() {
        shard++;
        afterPosition = 0;
        endPosition = Long.MAX_VALUE;
        if (items.size() < limit && !prefetchedReplies.containsKey(shard)) {
            prefetch(shard);
        }
    }

    private void prefetch(int firstShard) {
        for (int next = firstShard; next < Math.min(endShard, firstShard + PREFETCH_SHARD_COUNT); next++) {
            prefetchedReplies.put(next, send(next, 0, ApiLimits.DEFAULT_PAGE_SIZE));
        }
    }

    private Future<AdminReply> send(int targetShard, long position, int maxCount) {
        return client.sendInSession(
                exchange,
                targetShard,
                source.createRequest(position, Math.min(maxCount, limit - items.size())),
                allowPartial ? PARTIAL_TIMEOUT_MS : AdminClient.TIMEOUT_MS);
    }
}
