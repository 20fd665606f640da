package dev.payoutdb.server.router.api.operator;

import com.google.common.base.Splitter;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.server.router.api.http.Cursors;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import io.vertx.core.Future;
import java.util.List;
import java.util.Optional;

/**
 * The progress of a list or an export through one shard. Its first reply fixes the origin: the last record that the
 * primary had applied. The scan ends there, or it would follow new writes forever. Every later request carries the origin
 * as a session token. So the scan continues after a failover that keeps its positions, and fails after one that does not.
 *
 * @param origin {@code (0, 0)} before the first reply
 */
record ShardScan(int shard, long afterPosition, long throughPosition, LogPoint origin) {
    /** The most rows that a primary lists in one reply. */
    static final int NODE_PAGE_SIZE = 2_000;

    static ShardScan create(int shard) {
        return new ShardScan(shard, 0, Long.MAX_VALUE, LogPoint.getDefaultInstance());
    }

    /** Parses the result of {@link #formatCursor}, whose shard must be from {@code firstShard} to {@code lastShard}. */
    static ShardScan parseCursor(String cursor, int firstShard, int lastShard) {
        List<String> parts = Splitter.on(':').splitToList(cursor);
        if (parts.size() != 5) {
            throw Cursors.createInvalidCursorProblem();
        }
        return new ShardScan(
                (int) Cursors.parseNumber(parts.getFirst(), firstShard, lastShard),
                Cursors.parseNumber(parts.get(1), 0, Long.MAX_VALUE),
                Cursors.parseNumber(parts.get(2), 0, Long.MAX_VALUE),
                Cursors.parseEpoch(parts.get(3), 0).createPoint(Cursors.parseNumber(parts.get(4), 0, Long.MAX_VALUE)));
    }

    String formatCursor() {
        return shard + ":" + afterPosition + ":" + throughPosition + ":" + Cursors.formatEpoch(Epoch.of(origin)) + ":"
                + origin.getPosition();
    }

    /** Narrows the scan to the positions after {@code position}. */
    ShardScan startAfter(long position) {
        return new ShardScan(shard, Math.max(afterPosition, position), throughPosition, origin);
    }

    /** Narrows the scan to the positions up to and including {@code position}. */
    ShardScan endAt(long position) {
        return new ShardScan(shard, afterPosition, Math.min(throughPosition, position), origin);
    }

    /** Takes the origin from {@code reply}, unless the scan has one. */
    ShardScan fixOrigin(AdminReply reply) {
        // Unexplained receipts are listed by their sequence, and one log record can have many.
        long endPosition = reply.hasReceiptLog()
                ? reply.getReceiptLog().getLastSequence()
                : reply.getApplied().getPosition();
        return origin.getEpoch() != 0
                ? this
                : new ShardScan(shard, afterPosition, throughPosition, reply.getApplied()).endAt(endPosition);
    }

    /** Returns what is left of the scan after the whole of {@code reply}. */
    Optional<ShardScan> findRemainder(AdminReply reply) {
        return Optional.of(fixOrigin(reply).startAfter(reply.getNextPosition()))
                .filter(remainder -> reply.hasNextPosition() && remainder.afterPosition < remainder.throughPosition);
    }

    AdminRequest createPayoutRequest(PayoutListing filter, int limit) {
        return AdminRequest.newBuilder()
                .setListPayouts(filter.toBuilder()
                        .setAfterPosition(afterPosition)
                        .setThroughPosition(throughPosition)
                        .setLimit(limit))
                .build();
    }

    /** Sends {@code request} to the primary, which must have both the origin and the session of {@code exchange}. */
    Future<AdminReply> requestPage(AdminClient client, Exchange exchange, AdminRequest request, long timeoutMs) {
        if (origin.getEpoch() == 0) {
            return client.sendInSession(exchange, shard, request, timeoutMs);
        }
        return client.sendInSession(
                        exchange, shard, request.toBuilder().addToken(origin).build(), timeoutMs)
                .recover(cause -> Future.failedFuture(
                        cause instanceof Problem problem && problem.getCode() == ProblemCode.TOKEN_LOST
                                ? problem.withDetail(
                                        "A forced failover or a restore discarded records of shard %d after this list began. Start again without the cursor and the session token."
                                                .formatted(shard))
                                : cause));
    }
}
