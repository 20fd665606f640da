package dev.payoutdb.server.router.api.operator;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.ProgressListing;
import dev.payoutdb.core.proto.ProgressReply;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.JsonValues;
import java.io.IOException;
import java.util.Collection;

/** Reports how many payouts were finished and due since a time, summed over the shards. */
public final class ProgressEndpoint {
    private static final long MAX_RANGE_MS = 25 * 3_600_000L;
    private static final long MIN_STEP_MS = 5_000;
    private static final int MAX_STEP_COUNT = 300;

    private final Environment environment;
    private final AdminClient client;

    public ProgressEndpoint(Environment environment, AdminClient client) {
        this.environment = environment;
        this.client = client;
    }

    public void getProgress(Exchange exchange) {
        long nowMs = environment.loop().currentTimeMillis();
        long sinceMs = Math.clamp(exchange.getQuery().getTimeMs("since").orElse(0), nowMs - MAX_RANGE_MS, nowMs);
        long stepMs = Math.max(MIN_STEP_MS, Math.ceilDiv(nowMs - sinceMs, MAX_STEP_COUNT));
        ProgressListing.Builder listing = ProgressListing.newBuilder();
        for (long timeMs = sinceMs; timeMs < nowMs; timeMs += stepMs) {
            listing.addTimesMs(timeMs);
        }
        AdminRequest request = AdminRequest.newBuilder()
                .setListProgress(listing.addTimesMs(nowMs))
                .build();
        exchange.continueAfter(
                ShardReplies.askAllShards(
                        client,
                        shard -> client.sendToPrimary(shard, request, AdminClient.TIMEOUT_MS)
                                .map(AdminReply::getProgress)),
                shards -> exchange.replyObject(json -> {
                    Collection<ProgressReply> replies = shards.replies().values();
                    JsonValues.writeTime(
                            json,
                            "complete_since",
                            replies.stream()
                                    .mapToLong(ProgressReply::getFirstSampleAtMs)
                                    .reduce(sinceMs, Math::max));
                    json.writeNumberField(
                            "held_count",
                            replies.stream()
                                    .mapToLong(ProgressReply::getHeldCount)
                                    .sum());
                    json.writeArrayFieldStart("samples");
                    for (int index = 0; index < listing.getTimesMsCount(); index++) {
                        writeSample(json, listing.getTimesMs(index), replies, index);
                    }
                    json.writeEndArray();
                    shards.writeUnavailableShards(json);
                }));
    }

    private static void writeSample(JsonGenerator json, long timeMs, Collection<ProgressReply> replies, int index)
            throws IOException {
        json.writeStartObject();
        JsonValues.writeTime(json, "time", timeMs);
        // A forced failover can lower a shard's count.
        json.writeNumberField(
                "finished_count",
                replies.stream()
                        .mapToLong(reply -> Math.max(0, reply.getFinishedCounts(index) - reply.getFinishedCounts(0)))
                        .sum());
        json.writeNumberField(
                "due_count",
                replies.stream().mapToLong(reply -> reply.getDueCounts(index)).sum());
        json.writeEndObject();
    }
}
