package dev.payoutdb.server.router.api.operator;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.BufferBudget;
import dev.payoutdb.server.router.api.http.Exchange;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Streams the payouts of consecutive ranges as one reply. It requests several ranges ahead, because a page costs a round
 * trip to the primary and another to its witnesses. It requests a further page only when the socket has taken one.
 */
final class ExportStream {
    private static final int MAX_PENDING_PAGE_COUNT = 8;
    /** Outlasts a slow failover, and ends before the connection is closed as idle. */
    private static final long PAGE_TIMEOUT_MS = 45_000;
    /** With {@link #PAGE_TIMEOUT_MS}, it stays below the idle timeouts of the router and of the SDK. */
    private static final long KEEP_ALIVE_INTERVAL_MS = 10_000;

    private static final long USUAL_PAGE_BYTES = (long) ShardScan.NODE_PAGE_SIZE * BufferBudget.BYTES_PER_ITEM;

    /** The payouts of {@code scan} that match {@code filter}. */
    record Range(ShardScan scan, PayoutListing filter) {}

    private record PendingPage(Range range, Future<AdminReply> reply) {}

    private final Exchange exchange;
    private final AdminClient client;
    private final PayoutExport export;
    private final Predicate<StoredPayout> selector;
    private final Iterator<Range> ranges;
    private final Deque<PendingPage> pendingPages = new ArrayDeque<>();
    private long lastWriteMs;

    ExportStream(
            Exchange exchange,
            AdminClient client,
            PayoutExport export,
            List<Range> ranges,
            Predicate<StoredPayout> selector) {
        this.selector = selector;
        this.exchange = exchange;
        this.client = client;
        this.export = export;
        this.ranges = ranges.iterator();
    }

    void start() throws IOException {
        exchange.reserve(MAX_PENDING_PAGE_COUNT * USUAL_PAGE_BYTES);
        exchange.startStream(export.getContentType());
        lastWriteMs = client.getMonotonicMillis();
        writeNextPage();
    }

    private void writeNextPage() throws IOException {
        while (pendingPages.size() < MAX_PENDING_PAGE_COUNT && ranges.hasNext()) {
            pendingPages.addLast(requestPage(ranges.next()));
        }
        PendingPage page = pendingPages.pollFirst();
        if (page == null) {
            exchange.endStream(export.formatTrailer());
        } else {
            exchange.continueAfter(page.reply(), reply -> writePage(page.range(), reply));
        }
    }

    private PendingPage requestPage(Range range) {
        AdminRequest request = range.scan().createPayoutRequest(range.filter(), ShardScan.NODE_PAGE_SIZE);
        return new PendingPage(range, range.scan().requestPage(client, exchange, request, PAGE_TIMEOUT_MS));
    }

    private void writePage(Range range, AdminReply reply) throws IOException {
        long excessBytes = reply.getPayoutsList().stream()
                .mapToLong(BufferBudget::estimateExcessBytes)
                .sum();
        // The pending pages are assumed to have payouts as large as this one's.
        exchange.replaceReservation(MAX_PENDING_PAGE_COUNT * (USUAL_PAGE_BYTES + excessBytes));
        range.scan()
                .findRemainder(reply)
                .ifPresent(remainder -> pendingPages.addFirst(requestPage(new Range(remainder, range.filter()))));
        writeSlices(reply.getPayoutsList().stream().filter(selector).toList());
    }

    private void writeSlices(List<StoredPayout> payouts) throws IOException {
        if (!payouts.isEmpty()) {
            int count = Math.min(payouts.size(), ApiLimits.SLICE_ITEM_COUNT);
            writeChunk(
                    export.formatPayouts(payouts.subList(0, count)),
                    () -> writeSlices(payouts.subList(count, payouts.size())));
        } else if (client.getMonotonicMillis() - lastWriteMs >= KEEP_ALIVE_INTERVAL_MS) {
            writeChunk(export.takeKeepAlive(), this::writeNextPage);
        } else {
            exchange.runLater(this::writeNextPage);
        }
    }

    private void writeChunk(Buffer chunk, Exchange.Step next) {
        lastWriteMs = client.getMonotonicMillis();
        exchange.writeChunk(chunk, next);
    }
}
