package dev.payoutdb.server.router.api.operator;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.ChangeListing;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.Query;
import dev.payoutdb.server.router.api.payouts.PayoutSerializer;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Lists the payouts that changed after a cursor. An unavailable shard is named, and its changes follow in a later page. */
public final class ChangeFeedEndpoint {
    /** Bounds the delay that one unavailable shard causes for the changes of the others. */
    private static final long TIMEOUT_MS = 1_500;

    private enum Start {
        BEGINNING,
        NOW
    }

    private final AdminClient client;
    private final PayoutSerializer payoutWriter;

    public ChangeFeedEndpoint(AdminClient client) {
        this.client = client;
        payoutWriter = new PayoutSerializer(client.getTopology().getShardMap());
    }

    public void listChanges(Exchange exchange) {
        Query query = exchange.getQuery();
        int shardCount = client.getTopology().getShardCount();
        OptionalLong shardFilter = query.getLong("shard", 0, shardCount - 1);
        List<Integer> shards = IntStream.range(0, shardCount)
                .filter(shard -> shard == shardFilter.orElse(shard))
                .boxed()
                .toList();
        ChangeCursor cursor = new ChangeCursor(
                client.getTopology().getClusterId() + exchange.getScope().getCursorSuffix(), shards);
        String cursorText = query.getString("cursor");
        Optional<Start> start = query.getEnum("start", List.of(Start.BEGINNING, Start.NOW));
        if (cursorText != null) {
            if (start.isPresent()) {
                throw Problem.createInvalidField("start", "must not be given with cursor");
            }
            cursor.decodeCursor(cursorText);
        }
        int limit = start.equals(Optional.of(Start.NOW)) ? 0 : query.getLimit();
        exchange.reserveItems(limit + shards.size());
        exchange.continueAfter(
                ShardReplies.askShards(
                        shards,
                        shard -> requestChanges(
                                exchange, shard, cursor.getEntry(shard), Math.ceilDiv(limit, shards.size()))),
                replies -> sendPage(exchange, cursor, limit, replies));
    }

    private Future<AdminReply> requestChanges(Exchange exchange, int shard, ChangeCursor.Entry after, int limit) {
        AdminRequest request = AdminRequest.newBuilder()
                .setListChanges(ChangeListing.newBuilder()
                        .setEpoch(after.epoch().number())
                        .setEpochId(after.epoch().id())
                        .setAfterIndex(after.index())
                        .setEmployer(exchange.getScope().employer())
                        .setLimit(limit))
                .build();
        return client.sendInSession(exchange, shard, request, limit == 0 ? AdminClient.TIMEOUT_MS : TIMEOUT_MS)
                .map(reply -> {
                    exchange.reserveLargePayouts(reply.getPayoutsList().stream());
                    return reply;
                });
    }

    private void sendPage(Exchange exchange, ChangeCursor cursor, int limit, ShardReplies<AdminReply> shards)
            throws IOException {
        Optional<Problem> problem = shards.findProblem("their changes cannot be read");
        if (problem.isPresent() && (limit == 0 || shards.replies().isEmpty())) {
            throw problem.get();
        }
        shards.replies().forEach((shard, reply) -> cursor.verifyOrigin(shard, reply.getOriginFingerprint()));
        List<StoredPayout> payouts = new ArrayList<>();
        for (int shard : cursor.rotateShards()) {
            AdminReply reply = shards.replies().get(shard);
            if (reply != null && (payouts.size() < limit || reply.getPayoutsCount() == 0)) {
                int takenCount = Math.min(reply.getPayoutsCount(), limit - payouts.size());
                payouts.addAll(reply.getPayoutsList().subList(0, takenCount));
                long index = takenCount == reply.getPayoutsCount()
                        ? reply.getNextPosition()
                        : reply.getPayoutPositions(takenCount - 1);
                cursor.setEntry(shard, new ChangeCursor.Entry(Epoch.of(reply.getApplied()), index));
            }
        }
        Collection<AdminReply> replies = shards.replies().values();
        boolean hasMore = replies.stream().anyMatch(AdminReply::getMoreChanges)
                || replies.stream().mapToInt(AdminReply::getPayoutsCount).sum() > payouts.size();
        String nextCursor = cursor.encodeCursor();
        exchange.replyArray("data", payouts, payoutWriter::write, json -> {
            json.writeStringField("next_cursor", nextCursor);
            json.writeBooleanField("has_more", hasMore);
            shards.writeUnavailableShards(json);
        });
    }
}
