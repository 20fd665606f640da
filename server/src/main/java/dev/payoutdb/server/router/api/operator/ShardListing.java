package dev.payoutdb.server.router.api.operator;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Cursors;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.JsonValues.ItemWriter;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Assembles one page of a list from the pages of the primaries, by shard and then by position. An unavailable shard
 * fails the page or, with {@code allow_partial}, is named in it.
 */
final class ShardListing<T> {
    private static final long PARTIAL_TIMEOUT_MS = 2_000;
    /** After this time a page is sent short, which bounds the latency of a filter that matches few payouts. */
    private static final long ASSEMBLY_TIMEOUT_MS = 5_000;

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
    /** Its shard is {@code endShard} once the list has ended. */
    private ShardScan scan;

    /** One kind of list. */
    interface Source<T> {
        /** Identifies the list and its filters in cursors. */
        String getName();

        AdminRequest createRequest(ShardScan scan, int limit);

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
        this.throughPosition =
                exchange.getQuery().getPosition("through_position").orElse(Long.MAX_VALUE);
        // The primaries' answers satisfy every budget, so it is only validated.
        exchange.getQuery().getMaxStalenessMs();
        String cursor = Cursors.decode(source.getName(), exchange.getQuery());
        this.scan = cursor == null
                ? createScan(firstShard)
                        .startAfter(exchange.getQuery()
                                .getPosition("after_position")
                                .orElse(0))
                : ShardScan.parseCursor(cursor, firstShard, endShard - 1).endAt(throughPosition);
    }

    private ShardScan createScan(int shard) {
        return ShardScan.create(shard).endAt(throughPosition);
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
            prefetch(scan.shard() + 1);
        }
        Promise<List<T>> page = Promise.promise();
        fetchRemainingItems(page);
        return page.future();
    }

    /** Returns whether the assembled page is the first and the last. */
    boolean isWholeList() {
        return scan.shard() == endShard && exchange.getQuery().getString("cursor") == null;
    }

    void sendPage(ItemWriter<T> writer) throws IOException {
        String nextCursor = scan.shard() == endShard ? null : Cursors.encode(source.getName(), scan.formatCursor());
        exchange.replyArray("data", items, writer, json -> {
            json.writeStringField("next_cursor", nextCursor);
            if (allowPartial) {
                JsonValues.writeArray(json, "unavailable_shards", unavailableShards, (_, id) -> json.writeNumber(id));
            }
        });
    }

    private void fetchRemainingItems(Promise<List<T>> page) {
        if (scan.shard() == endShard || items.size() == limit || client.getMonotonicMillis() > deadlineMs) {
            page.complete(items);
            return;
        }
        Future<AdminReply> prefetched = prefetchedReplies.remove(scan.shard());
        Future<AdminReply> reply = prefetched != null ? prefetched : requestPage(scan, ShardScan.NODE_PAGE_SIZE);
        reply.transform(result -> {
                    if (result.succeeded()) {
                        addReply(result.result());
                    } else if (allowPartial && result.cause() instanceof Problem problem && problem.isRefusal()) {
                        unavailableShards.add(scan.shard());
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
        scan = scan.fixOrigin(reply);
        for (Entry<T> entry : source.getEntries(scan.shard(), reply)) {
            if (entry.position() > scan.afterPosition()) {
                if (items.size() == limit) {
                    return;
                }
                items.add(entry.item());
                scan = scan.startAfter(entry.position());
            }
        }
        scan.findRemainder(reply).ifPresentOrElse(remainder -> scan = remainder, this::advanceShard);
    }

    private void advanceShard() {
        scan = createScan(scan.shard() + 1);
        if (items.size() < limit && !prefetchedReplies.containsKey(scan.shard())) {
            prefetch(scan.shard());
        }
    }

    private void prefetch(int firstShard) {
        for (int next = firstShard; next < Math.min(endShard, firstShard + PREFETCH_SHARD_COUNT); next++) {
            prefetchedReplies.put(next, requestPage(createScan(next), ApiLimits.DEFAULT_PAGE_SIZE));
        }
    }

    private Future<AdminReply> requestPage(ShardScan target, int maxCount) {
        if (client.lacksPrimary(target.shard())) {
            List<Integer> shards = IntStream.range(target.shard(), endShard)
                    .filter(client::lacksPrimary)
                    .boxed()
                    .toList();
            String detail = "Shards %s have no primary. With allow_partial=true, a list across shards skips them."
                    .formatted(shards);
            return Future.failedFuture(new Problem(ProblemCode.SHARD_UNAVAILABLE, detail).setUnavailableShards(shards));
        }
        return target.requestPage(
                client,
                exchange,
                source.createRequest(target, Math.min(maxCount, limit - items.size())),
                allowPartial ? PARTIAL_TIMEOUT_MS : AdminClient.TIMEOUT_MS);
    }
}
