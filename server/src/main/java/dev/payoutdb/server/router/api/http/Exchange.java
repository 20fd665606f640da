package dev.payoutdb.server.router.api.http;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.hash.Hashing;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.server.router.EncodedPayout;
import dev.payoutdb.server.router.api.http.JsonValues.Content;
import dev.payoutdb.server.router.api.http.JsonValues.ItemWriter;
import dev.payoutdb.server.security.Credential;
import io.netty.util.AsciiString;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request and its reply. Every step of a handler runs through {@link #run}, so that each exchange ends with exactly
 * one reply and releases its part of the buffer budget. All methods are called on the event loop.
 */
public final class Exchange {
    static final AsciiString SESSION_TOKEN = AsciiString.cached("Session-Token");

    private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
    private static final AsciiString SERVED_BY = AsciiString.cached("Served-By");
    private static final AsciiString REQUEST_ID = AsciiString.cached("Payoutdb-Request-Id");
    private static final AsciiString REPLY_TO = AsciiString.cached("Payoutdb-Reply-To");
    private static final AsciiString JSON = AsciiString.cached("application/json");
    private static final AsciiString PROBLEM_JSON = AsciiString.cached("application/problem+json");

    private final HttpServerRequest request;
    private final Environment environment;
    private final BufferBudget budget;
    private final @Nullable Route route;
    private final IntConsumer statusListener;

    private final boolean hasRequestToken;
    private @Nullable Credential credential;
    private Runnable credentialCheck = () -> {};
    private SessionToken token;
    /** The header as it was sent, until it is decoded. Echoing it keeps a client from losing its session unnoticed. */
    private @Nullable String undecodedToken;

    private Query query = Query.EMPTY;
    private EmployerScope scope = EmployerScope.CLUSTER;
    private String servedBy = "";
    private long reservedBytes;
    private @Nullable Cancellable bufferTimeout;
    private Cancellable bodyTimeout = () -> {};
    /** The changes that were sent to a shard and were not refused. */
    private int changeCount;

    private boolean replying;
    private boolean finished;

    /** One step of a handler. An {@link IOException} means that the request's JSON is malformed. */
    @FunctionalInterface
    public interface Step {
        void run() throws IOException, InvalidPayoutException;
    }

    /** A step that continues with a value. */
    @FunctionalInterface
    public interface Continuation<T> {
        void accept(T value) throws IOException, InvalidPayoutException;
    }

    Exchange(
            HttpServerRequest request,
            Environment environment,
            BufferBudget budget,
            @Nullable Route route,
            SessionToken emptyToken,
            IntConsumer statusListener) {
        this.request = request;
        this.environment = environment;
        this.budget = budget;
        this.route = route;
        this.statusListener = statusListener;
        this.token = emptyToken;
        List<String> tokens = request.headers().getAll(SESSION_TOKEN);
        String header = tokens.size() == 1 ? tokens.getFirst() : String.join(",", tokens);
        this.undecodedToken = header.isEmpty() ? null : header;
        this.hasRequestToken = !header.isEmpty();
    }

    /**
     * Records what the checks before the handler have established.
     *
     * @param repeatedCheck throws a {@link Problem} if the credential is no longer valid
     */
    void admit(Credential admittedCredential, EmployerScope selectedScope, Runnable repeatedCheck, Query parsedQuery) {
        credentialCheck = repeatedCheck;
        credential = admittedCredential;
        query = parsedQuery;
        scope = selectedScope;
    }

    public HttpServerRequest getRequest() {
        return request;
    }

    public Credential getCredential() {
        return requireNonNull(credential);
    }

    /** Returns the employer for which the request acts. */
    public String getEmployer() {
        return scope.getActingEmployer();
    }

    public EmployerScope getScope() {
        return scope;
    }

    /** Returns a hash of the path and of the ID that the client sends with all attempts of one action, or 0 if it sends none. */
    public long getActionId() {
        String actionId = request.getHeader("Payoutdb-Action-Id");
        return actionId == null
                ? 0
                : Hashing.farmHashFingerprint64()
                        .hashUnencodedChars(request.path() + ' ' + actionId)
                        .asLong();
    }

    public Query getQuery() {
        return query;
    }

    /** Returns the decoded path parameter, which is called {@code name} in errors. */
    public String getPathParameter(String name) {
        return Query.decodePercent(name, requireNonNull(route).extractParameter(request.path()));
    }

    @Nullable
    String getUndecodedToken() {
        return undecodedToken;
    }

    /** Returns whether the request has a session token, even one without entries. */
    public boolean hasRequestToken() {
        return hasRequestToken;
    }

    public SessionToken getToken() {
        return token;
    }

    public void setToken(SessionToken newToken) {
        token = newToken;
        undecodedToken = null;
    }

    public void setServedBy(String nodeName) {
        servedBy = nodeName;
    }

    /** From now on, every failure has the outcome {@code unknown}, unless {@link #recordRefusedChange} follows. */
    public void recordChange() {
        changeCount++;
    }

    /** Takes back one {@link #recordChange} whose change certainly had no effect. */
    public void recordRefusedChange() {
        changeCount--;
    }

    void startBodyTimeout() {
        bodyTimeout = environment.loop().schedule(ApiLimits.BUFFERED_REQUEST_TIMEOUT_MS, this::expireRequest);
    }

    /** Throws if the credential was revoked while the body arrived. */
    void finishBody() {
        bodyTimeout.cancel();
        credentialCheck.run();
    }

    boolean isWrite() {
        return route != null && route.getAccess().isWrite();
    }

    boolean isReplying() {
        return replying;
    }

    /** Reserves heap until the exchange ends, or throws {@code overloaded}. */
    public void reserve(long bytes) {
        if (!tryReserve(bytes)) {
            throw new Problem(
                    ProblemCode.OVERLOADED,
                    "The router has no buffer space for this request now. Retry later, or send a smaller one.");
        }
    }

    /** A shard's reply may follow the end of the exchange, when nothing would release its reservation. */
    private boolean tryReserve(long bytes) {
        if (finished || !budget.tryReserve(bytes)) {
            return false;
        }
        reservedBytes += bytes;
        if (bufferTimeout == null) {
            bufferTimeout = environment.loop().schedule(ApiLimits.BUFFERED_REQUEST_TIMEOUT_MS, this::expireRequest);
        }
        return true;
    }

    private void releaseReservation() {
        budget.release(reservedBytes);
        reservedBytes = 0;
    }

    /** Replaces the reservation, for a stream whose pages differ in size. */
    public void replaceReservation(long bytes) {
        releaseReservation();
        reserve(bytes);
    }

    /** Reserves heap for a reply of {@code itemCount} items. */
    public void reserveItems(int itemCount) {
        if (itemCount > ApiLimits.DEFAULT_PAGE_SIZE) {
            reserve((long) itemCount * BufferBudget.BYTES_PER_ITEM);
        }
    }

    /** Reserves heap for what {@code payouts} need beyond {@link #reserveItems}, if they are much larger than usual. */
    public void reserveLargePayouts(Stream<StoredPayout> payouts) {
        reserveLargeBodies(payouts.mapToInt(payout -> payout.getBody().size()));
    }

    /** As {@link #reserveLargePayouts}, for payouts whose bodies have {@code bodySizes}. */
    public void reserveLargeBodies(IntStream bodySizes) {
        long bytes = bodySizes.mapToLong(BufferBudget::estimateExcessBytes).sum();
        if (bytes > BufferBudget.UNBUDGETED_BYTES) {
            reserve(bytes);
        }
    }

    /** As {@link #reserveLargePayouts}, for one payout of a reply that is being collected. Returns false without room. */
    public boolean tryReservePayout(EncodedPayout payout) {
        long bytes = BufferBudget.estimateExcessBytes(payout.getBodySize());
        return bytes == 0 || tryReserve(bytes);
    }

    private void expireRequest() {
        if (!request.isEnded()) {
            fail(new Problem(
                    ProblemCode.REQUEST_TIMEOUT,
                    "The body did not arrive within " + ApiLimits.BUFFERED_REQUEST_TIMEOUT_MS + " ms."));
        }
        request.connection().close();
    }

    /** Runs {@code step}, and replies with a problem if it throws. */
    public void run(Step step) {
        try {
            step.run();
        } catch (Problem problem) {
            fail(problem);
        } catch (InvalidPayoutException e) {
            fail(Problem.from(e));
        } catch (IOException e) {
            fail(JsonBody.createSyntaxProblem(e));
        } catch (RuntimeException e) {
            failUnexpectedly(e);
        }
    }

    /** Runs {@code step} after the event loop has served other requests. */
    public void runLater(Step step) {
        environment.loop().schedule(0, () -> run(step));
    }

    /** Returns a callback that runs {@code continuation} as a step. */
    public <T> Consumer<T> createCallback(Continuation<T> continuation) {
        return value -> run(() -> continuation.accept(value));
    }

    /** Continues with the result of {@code future}, or replies with its failure. */
    public <T> void continueAfter(Future<T> future, Continuation<T> continuation) {
        future.onComplete(result -> {
            if (result.succeeded()) {
                run(() -> continuation.accept(result.result()));
            } else if (result.cause() instanceof Problem problem) {
                fail(problem);
            } else {
                failUnexpectedly(result.cause());
            }
        });
    }

    private void failUnexpectedly(Throwable cause) {
        LOG.error("Failed to handle {} {}", request.method(), route == null ? "" : route.getPath(), cause);
        fail(new Problem(ProblemCode.INTERNAL_ERROR, "The router failed. Its log has the cause.").markOutcomeUnknown());
    }

    public void fail(Problem problem) {
        if (replying) {
            if (!finished) {
                // A truncated chunked body tells the client that the reply is incomplete.
                request.connection().close();
                finishExchange();
            }
            return;
        }
        if (changeCount > 0) {
            problem.markOutcomeUnknown();
        }
        HttpServerResponse response = request.response();
        int status = problem.getCode().getStatus();
        if (problem.isRefusal()) {
            long delayMs = problem.getRetryAfterMs() > 0
                    ? problem.getRetryAfterMs()
                    : environment.random().nextLong(1_000, 3_000);
            response.putHeader(HttpHeaders.RETRY_AFTER, Long.toString(Math.ceilDiv(delayMs, 1_000)));
        } else if (status == 401) {
            response.putHeader("WWW-Authenticate", "Bearer");
        }
        send(status, PROBLEM_JSON, BufferOutput.serialize(json -> problem.write(scope.wrapGenerator(json), isWrite())));
    }

    public void reply(int status, Content content) {
        replyWithItems(status, 0, content);
    }

    private void replyWithItems(int status, int itemCount, Content content) {
        send(status, JSON, BufferOutput.serialize(itemCount, json -> content.write(scope.wrapGenerator(json))));
    }

    /** Replies 200 with an object that has {@code fields}. */
    public void replyObject(Content fields) {
        reply(200, json -> {
            json.writeStartObject();
            fields.write(json);
            json.writeEndObject();
        });
    }

    /** Replies 200 with an object that has the array {@code name}, and then {@code otherFields}. */
    public <T> void replyArray(String name, List<T> items, ItemWriter<T> writer, Content otherFields)
            throws IOException {
        if (items.size() <= ApiLimits.SLICE_ITEM_COUNT) {
            replyWithItems(200, items.size(), json -> {
                json.writeStartObject();
                JsonValues.writeArray(json, name, items, writer);
                otherFields.write(json);
                json.writeEndObject();
            });
            return;
        }
        startStream(JSON);
        BufferOutput output = new BufferOutput(ApiLimits.SLICE_ITEM_COUNT);
        JsonGenerator json = scope.wrapGenerator(PayoutJson.FACTORY.createGenerator(output));
        json.writeStartObject();
        json.writeArrayFieldStart(name);
        writeSlice(json, output, items.iterator(), writer, otherFields);
    }

    /** Writes one slice, and the next when the socket has taken it, so that a slow client costs one slice of heap. */
    private <T> void writeSlice(
            JsonGenerator json, BufferOutput output, Iterator<T> items, ItemWriter<T> writer, Content otherFields)
            throws IOException {
        for (int count = 0; count < ApiLimits.SLICE_ITEM_COUNT && items.hasNext(); count++) {
            writer.write(json, items.next());
        }
        if (!items.hasNext()) {
            json.writeEndArray();
            otherFields.write(json);
            json.writeEndObject();
            json.close();
            endStream(output.takeBuffer());
            return;
        }
        json.flush();
        writeChunk(output.takeBuffer(), () -> writeSlice(json, output, items, writer, otherFields));
    }

    /** Begins a 200 reply that {@link #writeChunk} continues and {@link #endStream} ends. */
    public void startStream(CharSequence contentType) {
        prepareResponse(200, contentType).setChunked(true);
    }

    /** Runs {@code next} when the socket has taken {@code chunk}, or ends the exchange if the client is gone or its credential is revoked. */
    public void writeChunk(Buffer chunk, Step next) {
        request.response().write(chunk).onComplete(result -> {
            if (result.succeeded()) {
                restartBufferTimeout();
                runLater(() -> {
                    credentialCheck.run();
                    next.run();
                });
            } else {
                finishExchange();
            }
        });
    }

    /** A stream may last as long as the client keeps reading it. */
    private void restartBufferTimeout() {
        if (bufferTimeout != null && !finished) {
            bufferTimeout.cancel();
            bufferTimeout = environment.loop().schedule(ApiLimits.BUFFERED_REQUEST_TIMEOUT_MS, this::expireRequest);
        }
    }

    public void endStream(Buffer lastChunk) {
        finishAfter(request.response().end(lastChunk));
    }

    void send(int status, CharSequence contentType, Buffer body) {
        boolean bodyWithheld =
                !request.isEnded() && status >= 400 && request.headers().contains(HttpHeaders.EXPECT);
        Future<Void> written = prepareResponse(status, contentType).end(body);
        if (bodyWithheld) {
            // The client may or may not send the body now, so the start of its next request is ambiguous.
            written.onComplete(_ -> request.connection().close());
        }
        finishAfter(written);
    }

    /** Keeps a reservation until the socket has taken the reply, because a client that does not read holds it. */
    private void finishAfter(Future<Void> written) {
        if (bufferTimeout == null) {
            finishExchange();
        } else {
            written.onComplete(_ -> finishExchange());
        }
    }

    private HttpServerResponse prepareResponse(int status, CharSequence contentType) {
        checkState(!replying, "The exchange already has a reply");
        replying = true;
        HttpServerResponse response =
                request.response().setStatusCode(status).putHeader(HttpHeaders.CONTENT_TYPE, contentType);
        // The token of a request whose headers were not read is unknown, and an empty one would replace it.
        if (request.decoderResult().isSuccess()) {
            response.putHeader(SESSION_TOKEN, undecodedToken == null ? token.encode() : undecodedToken);
        }
        String requestId = request.getHeader(REQUEST_ID);
        if (requestId != null) {
            response.putHeader(REPLY_TO, requestId);
        }
        return servedBy.isEmpty() ? response : response.putHeader(SERVED_BY, servedBy);
    }

    private void finishExchange() {
        if (finished) {
            return;
        }
        finished = true;
        bodyTimeout.cancel();
        if (bufferTimeout != null) {
            bufferTimeout.cancel();
            releaseReservation();
        }
        statusListener.accept(request.response().getStatusCode());
    }
}
