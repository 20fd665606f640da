package dev.payoutdb.server.gateway.http;

import static dev.payoutdb.server.gateway.http.ProviderExchange.STATUS_OK;
import static dev.payoutdb.server.gateway.http.ProviderExchange.STATUS_THROTTLED;
import static dev.payoutdb.server.gateway.http.ProviderExchange.STATUS_TOO_LARGE;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.BankProviderFactory;
import dev.payoutdb.server.gateway.WriteGate;
import dev.payoutdb.server.gateway.http.ProviderExchange.NotWrittenException;
import dev.payoutdb.server.gateway.http.ProviderExchange.Reply;
import dev.payoutdb.server.gateway.http.ProviderExchange.ReplyTooLargeException;
import io.vertx.core.Future;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** The adapter for the HTTP provider API of docs/bank-provider.md. */
public final class HttpBankProvider implements BankProvider {
    private static final long READ_TIMEOUT_MS = 7_000;
    private static final int MAX_LOG_PAGE_SIZE = 10_000;
    private static final int PAGE_SIZE_FACTOR = 10;
    /** Keeps the receipts of a page or a lookup within one network message, and the scanner's cache within the heap. */
    private static final int MAX_READ_BYTES = 12 << 20;
    /** This many receipts fit {@link #MAX_READ_BYTES} also when every payout has the longest JSON form. */
    private static final int SAFE_RECEIPT_COUNT = 100;
    /** JSON escapes a control character as six bytes. */
    private static final int JSON_BYTES_PER_BODY_BYTE = 6;
    /** Room for field names, and for the fields that the bank adds. */
    private static final int RECEIPT_OVERHEAD_BYTES = 2 << 10;

    private static final int REPLY_OVERHEAD_BYTES = 64 << 10;

    private final EventLoop loop;
    private final ProviderHttpClient client;
    private final ProviderLimits limits;
    private final ProviderProbe probe;
    /** Follows the size of the receipts in the last page of the log. */
    private volatile int logPageSize = MAX_LOG_PAGE_SIZE;

    public HttpBankProvider(BankProviderConfig config, EventLoop loop) {
        this.loop = loop;
        this.client = new ProviderHttpClient(config);
        this.limits = new ProviderLimits(config.limits());
        this.probe = new ProviderProbe(client, limits);
        probe.start();
    }

    /** Registers this adapter under the name {@code http}. */
    public static final class Factory implements BankProviderFactory {
        @Override
        public String getName() {
            return BankProviderConfig.DEFAULT_ADAPTER;
        }

        @Override
        public BankProvider createProvider(BankProviderConfig config, EventLoop loop) {
            return new HttpBankProvider(config, loop);
        }
    }

    @Override
    public Limits getLimits() {
        return limits.getLimits();
    }

    @Override
    public boolean isReady() {
        return probe.isHealthy() && client.canWriteNow();
    }

    @Override
    public void submit(List<ByteString> bodies, long deadlineNanos, Consumer<SubmitResult> onResult) {
        submit(bodies, deadlineNanos, WriteGate.OPEN, onResult);
    }

    @Override
    public void submit(List<ByteString> bodies, long deadlineNanos, WriteGate gate, Consumer<SubmitResult> onResult) {
        // The system clock is read first, so that a pause between the two readings can only shorten the deadline.
        long systemDeadlineNanos = System.nanoTime() + (deadlineNanos - loop.nanoTime());
        Future<SubmitResult> result = client.sendSubmission(
                        bodies, systemDeadlineNanos, computeMaxReplyBytes(bodies), new AsyncWriteGate(gate, loop))
                .compose(reply -> {
                    if (reply.status() == STATUS_TOO_LARGE) {
                        limits.updateLimits(reply, bodies.size());
                    } else if (reply.status() == STATUS_THROTTLED) {
                        limits.updateLimits(reply, 0);
                    }
                    return reply.bodyWritten() || reply.status() == STATUS_THROTTLED
                            ? decodeReply(reply, "receipts")
                            : Future.failedFuture(new NotWrittenException("HTTP status " + reply.status()));
                })
                .map(read -> switch (read) {
                    case ReadResult.Page page -> createAnswer(page.receipts());
                    case ReadResult.Throttled throttled -> new SubmitResult.Throttled(throttled.retryAfterMs());
                    case ReadResult.Failed failed -> new SubmitResult.Unknown(failed.reason());
                });
        deliverResult(
                result.otherwise(error -> error instanceof NotWrittenException
                        ? new SubmitResult.NotWritten(String.valueOf(error.getMessage()))
                        : new SubmitResult.Unknown(error.toString())),
                onResult);
    }

    private static int computeMaxReplyBytes(List<ByteString> bodies) {
        return Ints.saturatedCast(REPLY_OVERHEAD_BYTES
                + bodies.stream()
                        .mapToLong(body -> (long) JSON_BYTES_PER_BODY_BYTE * body.size() + RECEIPT_OVERHEAD_BYTES)
                        .sum());
    }

    @Override
    public void lookUpReceipts(List<String> idempotencyKeys, Consumer<ReadResult> onResult) {
        deliverRead(
                fetchLookup(idempotencyKeys)
                        .recover(error ->
                                error instanceof ReplyTooLargeException && idempotencyKeys.size() > SAFE_RECEIPT_COUNT
                                        ? fetchLookupInParts(
                                                Lists.partition(idempotencyKeys, SAFE_RECEIPT_COUNT)
                                                        .iterator(),
                                                new ArrayList<>())
                                        : Future.failedFuture(error)),
                onResult);
    }

    private Future<ReadResult> fetchLookup(List<String> idempotencyKeys) {
        return client.sendLookup(idempotencyKeys, READ_TIMEOUT_MS, MAX_READ_BYTES)
                .compose(reply -> decodeReply(reply, "receipts"));
    }

    /** Adds the receipts of each part to {@code receipts}. A part that fails ends the lookup with its result. */
    private Future<ReadResult> fetchLookupInParts(Iterator<List<String>> parts, List<Receipt> receipts) {
        if (receipts.stream().mapToLong(Receipt::getSerializedSize).sum() > MAX_READ_BYTES) {
            return Future.failedFuture(new ReplyTooLargeException(MAX_READ_BYTES));
        }
        if (!parts.hasNext()) {
            return Future.succeededFuture(new ReadResult.Page(receipts, ""));
        }
        return fetchLookup(parts.next()).compose(read -> {
            if (!(read instanceof ReadResult.Page page)) {
                return Future.succeededFuture(read);
            }
            receipts.addAll(page.receipts());
            return fetchLookupInParts(parts, receipts);
        });
    }

    @Override
    public void readReceiptLog(String cursor, Consumer<ReadResult> onResult) {
        deliverRead(fetchLogPage(cursor, logPageSize).compose(reply -> decodeReply(reply, "data")), onResult);
    }

    private Future<Reply> fetchLogPage(String cursor, int pageSize) {
        logPageSize = pageSize;
        String path = "/v1/receipts?limit=" + pageSize
                + (cursor.isEmpty() ? "" : "&cursor=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8));
        return client.sendGet(path, READ_TIMEOUT_MS, MAX_READ_BYTES)
                .map(reply -> {
                    if (reply.status() == STATUS_OK && reply.body().length() <= MAX_READ_BYTES / PAGE_SIZE_FACTOR) {
                        logPageSize = Math.min(MAX_LOG_PAGE_SIZE, pageSize * PAGE_SIZE_FACTOR);
                    }
                    return reply;
                })
                .recover(error -> error instanceof ReplyTooLargeException && pageSize > SAFE_RECEIPT_COUNT
                        ? fetchLogPage(cursor, pageSize / PAGE_SIZE_FACTOR)
                        : Future.failedFuture(error));
    }

    @Override
    public void close() {
        client.close();
    }

    private static SubmitResult createAnswer(List<Receipt> receipts) {
        for (Receipt receipt : receipts) {
            if (!receipt.getInvalidReason().isEmpty()) {
                return new SubmitResult.Unknown("The reply has an invalid receipt: " + receipt.getInvalidReason());
            }
        }
        return new SubmitResult.Answered(receipts);
    }

    private void deliverRead(Future<ReadResult> read, Consumer<ReadResult> onResult) {
        deliverResult(read.otherwise(error -> new ReadResult.Failed(error.toString())), onResult);
    }

    private <T> void deliverResult(Future<T> result, Consumer<T> onResult) {
        Future<T> _ = result.onSuccess(value -> loop.execute(() -> onResult.accept(value)));
    }

    private Future<ReadResult> decodeReply(Reply reply, String listField) {
        return switch (reply.status()) {
            case STATUS_OK ->
                client.executeBlocking(
                        () -> ProviderJson.decodeReceipts(reply.body().getBytes(), listField));
            case STATUS_THROTTLED -> Future.succeededFuture(new ReadResult.Throttled(reply.getRetryAfterMs()));
            default -> Future.succeededFuture(new ReadResult.Failed("HTTP status " + reply.status()));
        };
    }
}
