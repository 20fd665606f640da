package dev.payoutdb.server.gateway.http;

import com.google.common.base.Throwables;
import dev.payoutdb.server.protocol.Backoff;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpConnectOptions;
import java.net.ConnectException;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps spare HTTP/1.1 connections open, and lends each to one request at a time. Vert.x's own pool connects on demand
 * and queues requests, so it cannot tell whether a request could be written now.
 *
 * <p>{@link #hasIdleConnection} and the acquiring methods are thread-safe. The other methods run on one Vert.x context.
 */
final class WarmConnectionPool {
    private static final Logger LOG = LoggerFactory.getLogger(WarmConnectionPool.class);
    private static final int SPARE_CONNECTIONS = 6;
    private static final int MAX_CONNECTIONS = 128;
    private static final long MIN_RETRY_DELAY_MS = 100;
    private static final long MAX_RETRY_DELAY_MS = 10_000;
    /** An attempt that fails before the TLS handshake costs the provider almost nothing. */
    private static final long MAX_UNREACHABLE_RETRY_DELAY_MS = 1_000;
    /** A server that closes a new connection this soon has refused it, as TLS 1.3 does with a client certificate. */
    private static final long MIN_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(900);
    /** Applies if a submission tests its connection first. It is below the idle timeouts of common load balancers. */
    private static final long MAX_TESTED_IDLE_NANOS = TimeUnit.SECONDS.toNanos(50);
    /**
     * A server that closes an idle connection while a submission is being written leaves its payouts uncertain. So the
     * pool closes first: this is below the 5 s that the shortest common keep-alive timeouts have.
     */
    private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** For this long after a reply, a connection is taken to be alive. */
    private static final long RECENT_REPLY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** {@code hasReplied} is false for a new connection, which the kernel of a dead server may have accepted. */
    record IdleConnection(HttpClientConnection connection, long idleSinceNanos, boolean hasReplied) {

        boolean hasRecentReply() {
            return hasReplied && System.nanoTime() - idleSinceNanos < RECENT_REPLY_NANOS;
        }
    }

    private final HttpClientAgent client;
    private final HttpConnectOptions connectOptions;
    private final Deque<IdleConnection> idleConnections = new ConcurrentLinkedDeque<>();
    private final Set<HttpClientConnection> openConnections = new HashSet<>();
    private int connectingCount;
    private final Backoff backoff = new Backoff(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
    private long nextConnectAtNanos = System.nanoTime();
    private volatile long maxIdleNanos = MAX_IDLE_NANOS;
    private volatile String lastFailure = "";

    WarmConnectionPool(Vertx vertx, HttpConnectOptions connectOptions) {
        this.client = vertx.createHttpClient(new HttpClientOptions().setDecompressionSupported(true));
        this.connectOptions = connectOptions;
    }

    void setTestsConnections(boolean testsConnections) {
        maxIdleNanos = testsConnections ? MAX_TESTED_IDLE_NANOS : MAX_IDLE_NANOS;
    }

    /** Returns why a connection failed since the last reply, or an empty string. Any thread may call it. */
    String getLastFailure() {
        return lastFailure;
    }

    void recordReply() {
        backoff.resetDelay();
        nextConnectAtNanos = System.nanoTime();
        lastFailure = "";
    }

    private boolean isStale(IdleConnection idle) {
        return System.nanoTime() - idle.idleSinceNanos() > maxIdleNanos;
    }

    boolean hasIdleConnection() {
        return !idleConnections.isEmpty();
    }

    /** Takes the connection that carried the latest reply, which is the most likely to be alive. */
    Optional<IdleConnection> acquireNewest() {
        return acquire(idleConnections::pollLast);
    }

    /** Takes a new connection, or the one that has been idle longest, so that all stay in use. */
    Optional<IdleConnection> acquireOldest() {
        return acquire(idleConnections::pollFirst);
    }

    private Optional<IdleConnection> acquire(Supplier<@Nullable IdleConnection> poll) {
        for (IdleConnection idle = poll.get(); idle != null; idle = poll.get()) {
            if (!isStale(idle)) {
                return Optional.of(idle);
            }
            Future<Void> _ = idle.connection().close();
        }
        return Optional.empty();
    }

    void releaseAfterReply(HttpClientConnection connection) {
        if (openConnections.contains(connection)) {
            idleConnections.addLast(new IdleConnection(connection, System.nanoTime(), true));
        }
    }

    void releaseUnused(IdleConnection idle) {
        if (openConnections.contains(idle.connection())) {
            idleConnections.addFirst(idle);
        }
    }

    void discard(HttpClientConnection connection) {
        // Unlike close(), this does not wait for a request in progress.
        Future<Void> _ = connection.shutdown(0, TimeUnit.MILLISECONDS);
    }

    /** A NAT or a firewall that has forgotten one idle connection has usually forgotten all. */
    void discardIdleConnections() {
        for (IdleConnection idle = idleConnections.poll(); idle != null; idle = idleConnections.poll()) {
            discard(idle.connection());
        }
    }

    /** Closes stale connections, and opens others until there are enough spare ones. After a failure it opens one at a time. */
    void replenish() {
        for (IdleConnection idle : List.copyOf(idleConnections)) {
            if (isStale(idle) && idleConnections.remove(idle)) {
                Future<Void> _ = idle.connection().close();
            }
        }
        if (System.nanoTime() - nextConnectAtNanos < 0) {
            return;
        }
        int spareCount = backoff.hasFailures() ? 1 : SPARE_CONNECTIONS;
        int missingCount = Math.min(spareCount - idleConnections.size(), MAX_CONNECTIONS - openConnections.size())
                - connectingCount;
        for (int index = 0; index < missingCount; index++) {
            connectingCount++;
            Future<?> _ = client.connect(connectOptions).onComplete(this::addConnection, this::handleConnectFailure);
        }
    }

    private void addConnection(HttpClientConnection connection) {
        connectingCount--;
        ReplyFilter.addToConnection(connection);
        openConnections.add(connection);
        IdleConnection unused = new IdleConnection(connection, System.nanoTime(), false);
        connection.exceptionHandler(error -> {
            LOG.debug("A provider connection failed", error);
            if (Throwables.getRootCause(error) instanceof SSLException cause) {
                recordFailure(cause.toString(), MAX_RETRY_DELAY_MS);
            }
        });
        connection.closeHandler(_ -> {
            openConnections.remove(connection);
            if (idleConnections.remove(unused) && System.nanoTime() - unused.idleSinceNanos() < MIN_LIFETIME_NANOS) {
                recordFailure("The server closed a new connection", MAX_RETRY_DELAY_MS);
            }
            idleConnections.removeIf(idle -> idle.connection().equals(connection));
        });
        releaseUnused(unused);
    }

    private void handleConnectFailure(Throwable error) {
        connectingCount--;
        recordFailure(
                Throwables.getRootCause(error).toString(),
                error instanceof ConnectException ? MAX_UNREACHABLE_RETRY_DELAY_MS : MAX_RETRY_DELAY_MS);
    }

    /** Connections that were opened together fail together, and count as one failure. */
    private void recordFailure(String failure, long maxDelayMs) {
        if (lastFailure.isEmpty()) {
            LOG.warn("Cannot connect to the provider: {}", failure);
        }
        if (System.nanoTime() - nextConnectAtNanos >= 0) {
            lastFailure = failure;
            nextConnectAtNanos =
                    System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Math.min(maxDelayMs, backoff.increaseDelayMs()));
        }
    }
}
