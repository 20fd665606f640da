package dev.payoutdb.server.node.replication;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.LogSummaryQuery;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.SnapshotRead;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Reads the pages of a snapshot from one source. No timeout limits a page's duration, and a lost page is requested again. */
final class SnapshotChannel {
    static final long KEEP_ALIVE_INTERVAL_MS = 1_000;
    static final long SOURCE_TIMEOUT_MS = 10_000;

    /** Receives a page, and the time since its last request. */
    @FunctionalInterface
    interface PageHandler {
        void receivePage(SnapshotPage page, long durationMs);
    }

    private record Request(SnapshotRead read, PageHandler handler, Cancellable subscription) {}

    private final ShardContext context;
    private final Scope scope;
    private final String source;

    /** The outstanding requests, by the order in which they were sent. */
    private final NavigableMap<Long, Request> requests = new TreeMap<>();

    private long sentCount;
    private long lastContactAtMs;

    SnapshotChannel(ShardContext context, Scope scope, String source) {
        this.context = context;
        this.scope = scope;
        this.source = source;
        lastContactAtMs = context.getMonotonicMs();
        scope.onClose(() ->
                requests.values().forEach(request -> request.subscription().cancel()));
    }

    /** Runs {@code onSilence} when the source has not answered for {@code timeoutMs}. */
    void start(LongSupplier timeoutMs, Runnable onSilence) {
        scope.repeat(KEEP_ALIVE_INTERVAL_MS, () -> {
            if (context.getMonotonicMs() - lastContactAtMs > timeoutMs.getAsLong()) {
                onSilence.run();
            } else {
                checkSource();
            }
        });
    }

    void readPage(SnapshotRead read, PageHandler handler) {
        long number = ++sentCount;
        long sentAtMs = context.getMonotonicMs();
        Cancellable subscription = context.messenger()
                .subscribe(source, context.createMessage().setSnapshotRead(read), reply -> {
                    endRequest(number);
                    lastContactAtMs = context.getMonotonicMs();
                    handler.receivePage(reply.getSnapshotPage(), lastContactAtMs - sentAtMs);
                });
        requests.put(number, new Request(read, handler, subscription));
    }

    private void endRequest(long number) {
        requireNonNull(requests.remove(number)).subscription().cancel();
    }

    /** Tests the source on the control lane, where no page delays the reply, and keeps its snapshot open. */
    private void checkSource() {
        scope.request(
                source,
                context.createMessage().setLogSummaryQuery(LogSummaryQuery.getDefaultInstance()),
                SOURCE_TIMEOUT_MS,
                _ -> lastContactAtMs = context.getMonotonicMs(),
                () -> {});
        long lastNumber = sentCount;
        if (!requests.isEmpty()) {
            scope.request(
                    source,
                    context.createMessage()
                            .setSnapshotRead(SnapshotRead.newBuilder().setKeepAlive(true)),
                    SOURCE_TIMEOUT_MS,
                    _ -> resendThrough(lastNumber),
                    () -> {});
        }
    }

    /** A connection keeps the order of replies, so a page that a later keep-alive has overtaken is lost. */
    private void resendThrough(long lastNumber) {
        new TreeMap<>(requests.headMap(lastNumber, true)).forEach((number, request) -> {
            endRequest(number);
            readPage(request.read(), request.handler());
        });
    }
}
