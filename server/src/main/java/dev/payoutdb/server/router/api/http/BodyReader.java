package dev.payoutdb.server.router.api.http;

import dev.payoutdb.server.router.api.http.Exchange.Continuation;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.Arrays;

/** Receives a request's body within its size limit, its timeout and the buffer budget. The rest of a refused body is discarded. */
public final class BodyReader {
    private final Exchange exchange;
    private final int maxBytes;
    private byte[] bytes = new byte[0];
    private int length;
    private long reservedBytes;

    private BodyReader(Exchange exchange, int maxBytes) {
        this.exchange = exchange;
        this.maxBytes = maxBytes;
    }

    public static void read(Exchange exchange, int maxBytes, Continuation<byte[]> continuation) {
        HttpServerRequest request = exchange.getRequest();
        BodyReader reader = new BodyReader(exchange, maxBytes);
        String contentLength = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        if (contentLength != null) {
            // Netty has already refused a malformed length.
            reader.growTo(Long.parseLong(contentLength));
        }
        exchange.startBodyTimeout();
        if (request.headers().contains(HttpHeaders.EXPECT)) {
            request.response().writeContinue();
        }
        request.handler(chunk -> reader.runUnlessRefused(() -> reader.appendChunk(chunk)));
        request.endHandler(_ -> reader.runUnlessRefused(() -> {
            exchange.finishBody();
            continuation.accept(reader.takeBytes());
        }));
        request.exceptionHandler(_ -> reader.runUnlessRefused(() -> {
            throw new Problem(ProblemCode.INVALID_REQUEST, "The body is incomplete, or its framing is malformed.");
        }));
    }

    private void runUnlessRefused(Exchange.Step step) {
        if (!exchange.isReplying()) {
            exchange.run(step);
        }
        if (exchange.isReplying() && bytes.length > 0) {
            bytes = new byte[0];
        }
    }

    private void appendChunk(Buffer chunk) {
        int newLength = length + chunk.length();
        if (newLength > bytes.length) {
            growTo(Math.max(newLength, Math.min(2L * bytes.length, maxBytes)));
        }
        chunk.getBytes(bytes, length);
        length = newLength;
    }

    private void growTo(long capacity) {
        if (capacity > maxBytes) {
            throw new Problem(ProblemCode.REQUEST_TOO_LARGE, "The body exceeds the limit of " + maxBytes + " bytes.");
        }
        long requiredBytes = capacity * BufferBudget.BYTES_PER_BODY_BYTE;
        if (requiredBytes > BufferBudget.UNBUDGETED_BYTES) {
            exchange.reserve(requiredBytes - reservedBytes);
            reservedBytes = requiredBytes;
        }
        bytes = Arrays.copyOf(bytes, (int) capacity);
    }

    private byte[] takeBytes() {
        byte[] body = length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
        bytes = new byte[0];
        return body;
    }
}
