package dev.payoutdb.client;

import dev.payoutdb.client.model.Problem;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A streamed reply whose reads time out, and fail with a {@link PayoutdbException}. HttpClient has no read timeout. */
final class ReplyStream extends FilterInputStream {
    /** A router closes a connection that is idle for 60 s. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(65);

    ReplyStream(InputStream body) {
        super(body);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) {
        CompletableFuture<Boolean> timedOut = new CompletableFuture<Boolean>()
                .completeOnTimeout(true, READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        var unused = timedOut.thenAccept(this::closeIfTimedOut);
        try {
            return in.read(buffer, offset, length);
        } catch (IOException error) {
            String cause = timedOut.isDone() ? "no data for " + READ_TIMEOUT.toSeconds() + " s" : error.toString();
            throw PayoutdbException.create(new Problem(
                    0,
                    "connection_failed",
                    "The reply is incomplete, because the router or a shard failed (%s)".formatted(cause),
                    null,
                    null,
                    null));
        } finally {
            timedOut.complete(false);
        }
    }

    private void closeIfTimedOut(boolean isTimedOut) {
        try {
            if (isTimedOut) {
                in.close();
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
