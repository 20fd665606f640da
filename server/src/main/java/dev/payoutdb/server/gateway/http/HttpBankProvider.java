package dev.payoutdb.server.gateway.http;

import static dev.payoutdb.server.gateway.http.ProviderExchange.STATUS_OK;
import static dev.payoutdb.server.gateway.http.ProviderExchange.STATUS_THROTTLED;
import static dev.payoutdb.server.gateway.http.ProviderExchange.STATUS_TOO_LARGE;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ReadResult;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.gateway.BankCapabilities;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.BankProviderFactory;
import dev.payoutdb.server.gateway.WriteGate;
import dev.payoutdb.server.gateway.http.ProviderExchange.NotWrittenException;
import dev.payoutdb.server.gateway.http.ProviderExchange.Reply;
import dev.payoutdb.server.gateway.http.ProviderExchange.ReplyTooLargeException;
import dev.payoutdb.server.gateway.http.ProviderHttpClient.Decoded;
import dev.payoutdb.server.gateway.http.ProviderHttpClient.StatedAccount;
import dev.payoutdb.server.protocol.AdaptiveTimeout;
import dev.payoutdb.server.protocol.Backoff;
import io.vertx.core.Future;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The adapter for the HTTP provider API of docs/adapters.md. */
public final class HttpBankProvider implements BankProvider {
    private static final long READ_TIMEOUT_MS = 7_000;
    private static final int MAX_LOG_PAGE_SIZE = 10_000;
    private static final List<Integer> CURSOR_REJECTION_STATUSES = List.of(400, 410, 422);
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

    private static final int MAX_LOOKUP_PAGES = 1_000;

    /** A lookup keeps its pages through 429s, until one page has been delayed for this long in all. */
    private static final long MAX_PAGE_DELAY_MS = 15_000;

    private static final long MIN_PAGE_DELAY_MS = 100;

    private static final long PROBE_TIMEOUT_MS = 3_000;
    private static final long LIMITS_INTERVAL_MS = 300_000;
    private static final int MAX_LIMITS_BYTES = 1 << 20;

    private static final long SIZE_INCREASE_INTERVAL_MS = 600_000;

    private static final long MIN_REFUSAL_DELAY_MS = 50;
    private static final long MAX_REFUSAL_DELAY_MS = 30_000;
    /** These refuse the headers for a cause that the next request no longer has. */
    private static final Set<Integer> ADAPTED_STATUSES = Set.of(STATUS_TOO_LARGE, 417);

    private static final int STATUS_UNAUTHORIZED = 401;
    private static final int STATUS_FORBIDDEN = 403;

    /** Statuses that one payout of a request can cause. */
    private static final Set<Integer> CONTENT_STATUSES = Set.of(400, 403, 422, 451);

    private final EventLoop loop;
    private final Set<Integer> notProcessedStatuses;
    private final boolean includesDetails;
    private final RequestPacer pacer;
    private final AdaptiveTimeout readTimeout = new AdaptiveTimeout(READ_TIMEOUT_MS);
    /** For submissions that are refused before their body. Only the I/O thread uses it. */
    private final Backoff refusalBackoff = new Backoff(MIN_REFUSAL_DELAY_MS, MAX_REFUSAL_DELAY_MS);

    private final ProviderHttpClient client;
    private final ProviderLimits limits;

    /** A load balancer's fast reply to the limits must not shorten the timeout of the probe. */
    private final AdaptiveTimeout limitsTimeout = new AdaptiveTimeout(PROBE_TIMEOUT_MS);

    private final AdaptiveTimeout probeTimeout = new AdaptiveTimeout(PROBE_TIMEOUT_MS);

    /** Follows the size of the receipts in the last page of the log. */
    private volatile int logPageSize = MAX_LOG_PAGE_SIZE;

    private volatile boolean isTokenRefused;

    /** What the last page of the log stated. A load balancer may answer other calls. */
    private volatile boolean echoesOrigins;

    /** Only the loop uses it. */
    private Cancellable sizeIncreaseTimer = () -> {};

    /** Only the loop uses it. */
    private long limitsDueAtMs = Long.MIN_VALUE;

    /** Only the loop uses it. */
    private Optional<String> deliveredAccountId = Optional.empty();

    public HttpBankProvider(BankProviderConfig config, EventLoop loop) {
        this(config, loop, List.of());
    }

    /** Sends no request before the {@code Retry-After} of any of {@code predecessors}, the open adapters to the same bank. */
    public HttpBankProvider(BankProviderConfig config, EventLoop loop, List<HttpBankProvider> predecessors) {
        this.loop = loop;
        this.notProcessedStatuses = config.notProcessedStatuses();
        this.includesDetails = config.includesDetails();
        this.limits = new ProviderLimits(config.limits());
        this.pacer = new RequestPacer(limits);
        predecessors.forEach(predecessor -> predecessor.pacer.copyPauseTo(pacer));
        this.client = new ProviderHttpClient(config, limits, pacer);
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
    public OptionalLong findReceiptLagBoundMs() {
        return limits.findReceiptLagBoundMs();
    }

    @Override
    public BankCapabilities getCapabilities() {
        return limits.getCapabilities();
    }

    @Override
    public boolean isReady() {
        return client.canWriteNow();
    }

    @Override
    public String getUnreadyReason() {
        return Stream.of(pacer.isPaused() ? pacer.getPauseReason() : "", client.getConnectFailure())
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElse("No connection is idle");
    }

    @Override
    public void submit(List<ByteString> bodies, long deadlineNanos, Consumer<SubmitResult> onResult) {
        submit(bodies, deadlineNanos, WriteGate.OPEN, onResult);
    }

    @Override
    public void submit(List<ByteString> bodies, long deadlineNanos, WriteGate gate, Consumer<SubmitResult> onResult) {
        // The system clock is read first, so that a pause between the two readings can only shorten the deadline.
        long startWallClockMs = loop.currentTimeMillis();
        long systemDeadlineNanos = System.nanoTime() + (deadlineNanos - loop.nanoTime());
        long deadlineWallClockMs = startWallClockMs + TimeUnit.NANOSECONDS.toMillis(deadlineNanos - loop.nanoTime());
        StatedAccount initialAccount = client.getStatedAccount();
        Future<SubmitResult> result = client.sendSubmission(
                bodies,
                systemDeadlineNanos,
                // The monotonic clock stops while the host is suspended.
                () -> System.nanoTime() - systemDeadlineNanos < 0 && loop.currentTimeMillis() <= deadlineWallClockMs,
                computeMaxReplyBytes(bodies),
                new AsyncWriteGate(gate, loop),
                reply -> decodeSubmitReply(reply, bodies));
        deliverResult(
                result.otherwise(error -> error instanceof NotWrittenException
                        ? new SubmitResult.NotWritten(String.valueOf(error.getMessage()))
                        : new SubmitResult.Unknown(error.toString())),
                initialAccount,
                (value, reason) -> value instanceof SubmitResult.Answered ? new SubmitResult.Unknown(reason) : value,
                onResult);
    }

    private Future<Decoded<SubmitResult>> decodeSubmitReply(Reply reply, List<ByteString> bodies) {
        if (reply.status() != STATUS_OK || !reply.bodyWritten()) {
            return Future.succeededFuture(new Decoded<>(classifyRefusal(reply, bodies.size()), true));
        }
        refusalBackoff.resetDelay();
        return decodeReplyForKeys(
                        reply,
                        () -> bodies.stream().map(Protos::readIdempotencyKey).toList())
                .map(read -> new Decoded<>(
                        switch (read.value()) {
                            case ReadResult.Page page -> BankProvider.createAnswer(page.receipts());
                            case ReadResult.Throttled throttled -> new SubmitResult.Throttled(throttled.retryAfterMs());
                            case ReadResult.Failed failed -> new SubmitResult.Unknown(failed.reason());
                        },
                        read.matchesRequest()));
    }

    private SubmitResult classifyRefusal(Reply reply, int payoutCount) {

        int status = reply.status();
        if (status == STATUS_THROTTLED) {
            return new SubmitResult.Throttled(reply.getRetryAfterMs());
        }
        if (status == STATUS_TOO_LARGE) {
            limits.updateLimits(reply, payoutCount);
            if (notProcessedStatuses.contains(status)) {
                loop.execute(this::scheduleSizeIncrease);
            }
        }
        if (!reply.bodyWritten()) {
            if (!ADAPTED_STATUSES.contains(status)) {
                pacer.pauseRequests(refusalBackoff.increaseDelayMs(), "A submission got " + reply.describeError());
            }
            return new SubmitResult.NotWritten(reply.describeError());
        }
        // A 401 means that the request was not applied (RFC 9110). Like every refusal, it is verified before a resend.
        boolean isRejection = status == STATUS_UNAUTHORIZED || notProcessedStatuses.contains(status);

        return isRejection
                ? new SubmitResult.Rejected(reply.describeError(), CONTENT_STATUSES.contains(status))
                : new SubmitResult.Unknown(reply.describeError());
    }

    /** The cause of a 413 may pass. A larger request is tried only where another 413 leaves no payout uncertain. */
    private void scheduleSizeIncrease() {
        sizeIncreaseTimer.cancel();
        sizeIncreaseTimer = loop.schedule(SIZE_INCREASE_INTERVAL_MS, () -> {
            if (limits.doubleInferredRequestSize()) {
                scheduleSizeIncrease();
            }
        });
    }

    /** Decodes the reply to a submission or a lookup, which should have receipts only for the keys of {@code getKeys}. */
    private Future<Decoded<ReadResult>> decodeReplyForKeys(Reply reply, Supplier<Collection<String>> getKeys) {
        if (reply.status() != STATUS_OK) {
            return Future.succeededFuture(new Decoded<>(classifyReadFailure(reply), true));
        }
        return client.executeBlocking(() -> {
            ReadResult read = reply.decodeReceipts("receipts", includesDetails);
            Set<String> keys = new HashSet<>(getKeys.get());
            return new Decoded<>(
                    read,
                    read instanceof ReadResult.Page page
                            && page.receipts().stream()
                                    .allMatch(receipt -> keys.contains(receipt.getIdempotencyKey())));
        });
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
                () -> fetchLookup(idempotencyKeys, "", new ArrayList<>(), new HashSet<>(), readTimeout)
                        .recover(error ->
                                error instanceof ReplyTooLargeException && idempotencyKeys.size() > SAFE_RECEIPT_COUNT
                                        ? fetchLookupInParts(
                                                Lists.partition(idempotencyKeys, SAFE_RECEIPT_COUNT)
                                                        .iterator(),
                                                new ArrayList<>())
                                        : Future.failedFuture(error)),
                onResult);
    }

    /** Follows the lookup's cursors to its end, and adds each page to {@code receipts}. A page alone would prove nothing. */
    private Future<ReadResult> fetchLookup(
            List<String> keys,
            String cursor,
            List<Receipt> receipts,
            Set<String> usedCursors,
            AdaptiveTimeout timeout) {
        return fetchLookupPage(keys, cursor, timeout, !cursor.isEmpty() || !receipts.isEmpty(), 0)
                .compose(read -> {
                    if (!(read instanceof ReadResult.Page page)) {
                        return Future.succeededFuture(read);
                    }
                    receipts.addAll(page.receipts());
                    if (receipts.stream().mapToLong(Receipt::getSerializedSize).sum() > MAX_READ_BYTES) {
                        return Future.failedFuture(new ReplyTooLargeException(MAX_READ_BYTES));
                    }
                    if (page.nextCursor().isEmpty()) {
                        return Future.succeededFuture(new ReadResult.Page(receipts, ""));
                    }
                    if (!usedCursors.add(page.nextCursor()) || usedCursors.size() > MAX_LOOKUP_PAGES) {
                        return Future.succeededFuture(new ReadResult.Failed("The pages of the lookup do not end"));
                    }
                    return client.sendWithoutPermit(
                            () -> fetchLookup(keys, page.nextCursor(), receipts, usedCursors, timeout));
                });
    }

    /** With {@code followsPage}, it repeats a throttled request, because the lookup would otherwise begin again, and never end. */
    private Future<ReadResult> fetchLookupPage(
            List<String> keys, String cursor, AdaptiveTimeout timeout, boolean followsPage, long totalDelayMs) {
        return client.sendLookup(keys, cursor, timeout, MAX_READ_BYTES, reply -> decodeReplyForKeys(reply, () -> keys))
                .compose(read -> {
                    if (!followsPage || !(read instanceof ReadResult.Throttled(long retryAfterMs))) {
                        return Future.succeededFuture(read);
                    }
                    long delayMs = Math.max(retryAfterMs, Math.max(MIN_PAGE_DELAY_MS, totalDelayMs / 2));
                    return delayMs > MAX_PAGE_DELAY_MS - totalDelayMs
                            ? Future.succeededFuture(read)
                            : client.sendLater(
                                    delayMs,
                                    () -> fetchLookupPage(keys, cursor, timeout, true, totalDelayMs + delayMs));
                });
    }

    /** Adds the receipts of each part to {@code receipts}. A part that fails ends the lookup with its result. */
    private Future<ReadResult> fetchLookupInParts(Iterator<List<String>> parts, List<Receipt> receipts) {
        return client.sendWithoutPermit(() -> fetchLookup(parts.next(), "", receipts, new HashSet<>(), readTimeout))
                .compose(read -> read instanceof ReadResult.Page && parts.hasNext()
                        ? fetchLookupInParts(parts, receipts)
                        : Future.succeededFuture(read));
    }

    @Override
    public void readReceiptLog(String cursor, Consumer<ReadResult> onResult) {
        deliverRead(
                () -> fetchLogPage(formatParameter("cursor", cursor), logPageSize)
                        .compose(reply -> !cursor.isEmpty() && CURSOR_REJECTION_STATUSES.contains(reply.status())
                                ? Future.succeededFuture(ReadResult.Failed.CURSOR_REJECTED)
                                : decodeLogPage(reply)),
                onResult);
    }

    @Override
    public void readReceiptLogAfter(String receiptId, Consumer<ReadResult> onResult) {
        deliverRead(
                () -> fetchLogPage(formatParameter("after", receiptId), logPageSize)
                        .compose(this::decodeLogPage),
                onResult);
    }

    @Override
    public boolean echoesOrigins() {
        return echoesOrigins;
    }

    @Override
    public boolean isTokenRefused() {
        return isTokenRefused;
    }

    private static String formatParameter(String name, String value) {
        return value.isEmpty() ? "" : "&" + name + "=" + URLEncoder.encode(value, StandardCharsets.UTF_8);
    }

    private Future<Reply> fetchLogPage(String startParameter, int pageSize) {
        logPageSize = pageSize;
        return client.sendGet(ProviderHttpClient.LOG_PATH + pageSize + startParameter, readTimeout, MAX_READ_BYTES)
                .map(reply -> {
                    if (reply.status() == STATUS_OK && reply.body().length <= MAX_READ_BYTES / PAGE_SIZE_FACTOR) {
                        logPageSize = Math.min(MAX_LOG_PAGE_SIZE, pageSize * PAGE_SIZE_FACTOR);
                    }
                    return reply;
                })
                .recover(error -> error instanceof ReplyTooLargeException && pageSize > SAFE_RECEIPT_COUNT
                        ? client.sendWithoutPermit(() -> fetchLogPage(startParameter, pageSize / PAGE_SIZE_FACTOR))
                        : Future.failedFuture(error));
    }

    @Override
    public void close() {
        client.close();
    }

    /** Only a probe that passes shows that the limits were the bank's own, and not the error page of its outage. */
    @Override
    public void probeBank(List<String> idempotencyKeys, Consumer<ReadResult> onResult) {
        Supplier<Future<ReadResult>> sendProbe = () -> idempotencyKeys.isEmpty()
                ? client.sendGet(ProviderHttpClient.LOG_PATH + 1, probeTimeout, MAX_READ_BYTES)
                        .compose(this::decodeLogPage)
                : fetchLookup(idempotencyKeys, "", new ArrayList<>(), new HashSet<>(), probeTimeout);
        boolean readsLimits = loop.monotonicMillis() >= limitsDueAtMs;
        deliverRead(readsLimits ? () -> readLimitsBefore(sendProbe) : sendProbe, result -> {
            if (result instanceof ReadResult.Failed) {
                limitsDueAtMs = Long.MIN_VALUE;
            } else if (readsLimits) {
                limitsDueAtMs = loop.monotonicMillis() + LIMITS_INTERVAL_MS;
            }
            onResult.accept(result);
        });
    }

    /** The endpoint is optional, and only the headers of its reply count. */
    private Future<ReadResult> readLimitsBefore(Supplier<Future<ReadResult>> sendProbe) {
        return client.sendGet(ProviderHttpClient.LIMITS_PATH, limitsTimeout, MAX_LIMITS_BYTES)
                .transform(limitsReply ->
                        limitsReply.succeeded() && limitsReply.result().getRetryAfterMs() > 0
                                ? Future.succeededFuture(classifyReadFailure(limitsReply.result()))
                                : client.sendWithoutPermit(sendProbe));
    }

    @Override
    public Optional<String> findBankAccountId() {
        return deliveredAccountId;
    }

    private void deliverRead(Supplier<Future<ReadResult>> startRead, Consumer<ReadResult> onResult) {
        StatedAccount initialAccount = client.getStatedAccount();
        deliverResult(
                startRead.get().otherwise(error -> new ReadResult.Failed(error.toString())),
                initialAccount,
                (value, reason) -> value instanceof ReadResult.Page ? new ReadResult.Failed(reason) : value,
                onResult);
    }

    /** If the replies since {@code initialAccount} have named different accounts, {@code withholdReceipts} changes the result. */
    private <T> void deliverResult(
            Future<T> result,
            StatedAccount initialAccount,
            BiFunction<T, String, T> withholdReceipts,
            Consumer<T> onResult) {
        Future<T> _ = result.onSuccess(value -> loop.execute(() -> {
            StatedAccount account = client.getStatedAccount();
            deliveredAccountId = Optional.ofNullable(Strings.emptyToNull(account.id()));
            onResult.accept(
                    account.changeCount() == initialAccount.changeCount()
                            ? value
                            : withholdReceipts.apply(value, "The header Bank-Account-Id changed during the request"));
        }));
    }

    private Future<ReadResult> decodeLogPage(Reply reply) {
        if (reply.status() == STATUS_OK) {
            echoesOrigins = reply.headers().contains("Echoes-Origin", "true", true);
        }
        return reply.status() == STATUS_OK
                ? client.executeBlocking(() -> reply.decodeReceipts("data", includesDetails))
                : Future.succeededFuture(classifyReadFailure(reply));
    }

    private ReadResult classifyReadFailure(Reply reply) {
        isTokenRefused = reply.status() == STATUS_UNAUTHORIZED || reply.status() == STATUS_FORBIDDEN;
        return reply.status() == STATUS_THROTTLED
                ? new ReadResult.Throttled(reply.getRetryAfterMs())
                : new ReadResult.Failed(reply.describeError());
    }
}
