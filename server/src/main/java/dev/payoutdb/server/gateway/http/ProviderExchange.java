package dev.payoutdb.server.gateway.http;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.ErrorTexts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DateFormatter;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * One HTTP request and its reply, on one Vert.x context.
 *
 * <p>Invariant: no byte of the body is written once the result is complete, so the result can state whether any was.
 */
final class ProviderExchange {
    static final int STATUS_OK = 200;
    static final int STATUS_TOO_LARGE = 413;
    static final int STATUS_THROTTLED = 429;

    /** {@code bodyWritten} is false if the provider replied to the request's headers alone. */
    @SuppressWarnings("ArrayRecordComponent") // A Buffer would be copied again for the parser.
    record Reply(int status, MultiMap headers, byte[] body, boolean bodyWritten) {
        int getIntHeader(String name) {
            String value = headers.get(name);
            Integer number = value == null ? null : Ints.tryParse(value);
            return number == null ? 0 : Math.max(0, number);
        }

        /** Reads seconds or a date. A date is relative to the reply's own, so that the two clocks need not agree. */
        long getRetryAfterMs() {
            String value = headers.get("Retry-After");
            if (value == null) {
                return 0;
            }
            Double seconds = Doubles.tryParse(value);
            long delayMs = seconds != null
                    ? (long) Math.ceil(seconds * 1_000)
                    : findDateHeader("Retry-After")
                            .map(end -> Duration.between(findDateHeader("Date").orElseGet(Instant::now), end)
                                    .toMillis())
                            .orElse(0L);
            return Math.clamp(delayMs, 0, BankProvider.MAX_RETRY_AFTER_MS);
        }

        private Optional<Instant> findDateHeader(String name) {
            return Optional.ofNullable(headers.get(name))
                    .map(DateFormatter::parseHttpDate)
                    .map(Date::toInstant);
        }

        /** A body that only the connection's end delimits may be cut. */
        ReadResult decodeReceipts(String listField, boolean includesDetails) {
            return ProviderJson.decodeReceipts(
                    body,
                    listField,
                    headers.contains("Content-Length") || headers.contains("Transfer-Encoding", "chunked", true),
                    includesDetails);
        }

        boolean closesConnection() {
            return headers.getAll("Connection").stream()
                    .anyMatch(value -> Ascii.toLowerCase(value).contains("close"));
        }

        /** Returns the status and the start of the body, as one line without long numbers. */
        String describeError() {
            String text = ErrorTexts.maskError(
                    new String(body, 0, Math.min(body.length, ErrorTexts.MAX_READ_LENGTH), StandardCharsets.UTF_8));
            return "HTTP status " + status + (text.isEmpty() ? "" : ": " + text);
        }
    }

    /** A failure before any byte of the request's body was passed to the connection. */
    static final class NotWrittenException extends Exception {
        private static final long serialVersionUID = 1;

        NotWrittenException(String message) {
            super(message, null, false, false);
        }
    }

    static final class ReplyTooLargeException extends Exception {
        private static final long serialVersionUID = 1;

        ReplyTooLargeException(int maxReplyBytes) {
            super("The reply exceeds maxReplyBytes=" + maxReplyBytes, null, false, false);
        }
    }

    private final Promise<Reply> result = Promise.promise();
    private final Promise<Void> writeEnded = Promise.promise();
    private final BooleanSupplier mayWrite;
    private final int maxReplyBytes;
    private boolean bodyWritten;

    /** {@code mayWrite} is checked immediately before the first byte of the body. */
    ProviderExchange(BooleanSupplier mayWrite, int maxReplyBytes) {
        this.mayWrite = mayWrite;
        this.maxReplyBytes = maxReplyBytes;
    }

    /** The result fails with {@link NotWrittenException} if and only if no byte of the body was written. */
    Future<Reply> getResult() {
        return result.future();
    }

    /** Completes when the operating system has the whole body, or its write has failed. */
    Future<Void> getWriteEnded() {
        return writeEnded.future();
    }

    boolean isPastDeadline() {
        return !mayWrite.getAsBoolean();
    }

    void fail(Throwable error) {
        result.tryFail(bodyWritten ? error : new NotWrittenException(error.toString()));
    }

    /**
     * Writes {@code body} when {@code permission} succeeds, and reads the reply. The returned future succeeds when both
     * directions have ended and the connection can be reused. If it fails, the caller passes the cause to {@link #fail}.
     */
    Future<?> run(HttpClientRequest request, Buffer body, Future<Void> permission) {
        // Without a handler, Vert.x also logs the error that fails the response.
        request.exceptionHandler(_ -> {});
        Promise<Void> ended = Promise.promise();
        Future<Void> written = permission.compose(_ -> writeBody(request, body)).onFailure(error -> {
            // After the first byte, a reply can still arrive although the write has failed.
            if (!bodyWritten) {
                ended.tryFail(error);
            }
        });
        Future<Void> _ = request.response()
                .compose(this::readReply)
                .compose(_ -> bodyWritten ? written : Future.failedFuture("The reply preceded the request's body"))
                .onComplete(ended::tryComplete, ended::tryFail);
        return ended.future();
    }

    private Future<Void> writeBody(HttpClientRequest request, Buffer body) {
        if (result.future().isComplete() || isPastDeadline()) {
            return Future.failedFuture(new TimeoutException("The send deadline has passed"));
        }
        bodyWritten = true;
        return body.length() == 0 ? request.end() : request.end(body).onComplete(writeEnded);
    }

    private Future<?> readReply(HttpClientResponse response) {
        if (response.statusCode() == STATUS_THROTTLED || !bodyWritten) {
            // The status line is the proof. The provider may close the connection right after it.
            result.tryComplete(new Reply(response.statusCode(), response.headers(), new byte[0], bodyWritten));
        }
        return readBody(response)
                .map(content ->
                        result.tryComplete(new Reply(response.statusCode(), response.headers(), content, true)));
    }

    /** Fails as soon as the body exceeds {@code maxReplyBytes}. */
    private Future<byte[]> readBody(HttpClientResponse response) {
        Promise<byte[]> body = Promise.promise();
        Integer statedLength = Ints.tryParse(Strings.nullToEmpty(response.getHeader("Content-Length")));
        ByteBuf content = Unpooled.buffer(statedLength == null ? 0 : Math.clamp(statedLength, 0, maxReplyBytes));
        response.handler(chunk -> {
            if (body.future().isComplete()) {
                return;
            }
            if (chunk.length() > maxReplyBytes - content.readableBytes()) {
                body.tryFail(new ReplyTooLargeException(maxReplyBytes));
            } else {
                content.ensureWritable(chunk.length());
                chunk.getBytes(content.array(), content.writerIndex());
                content.writerIndex(content.writerIndex() + chunk.length());
            }
        });
        response.exceptionHandler(body::tryFail);
        response.endHandler(_ -> body.tryComplete(ByteBufUtil.getBytes(content, 0, content.readableBytes(), false)));
        return body.future();
    }
}
