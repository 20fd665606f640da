package dev.payoutdb.server.router.api.http;

import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import io.micrometer.core.instrument.Counter;
import io.vertx.core.http.HttpConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the connections of one event loop. It closes those above the router's limit, and those that never present a
 * credential, which the idle timeout alone would let live by a byte a minute.
 */
public final class ConnectionGuard {
    private final EventLoop loop;
    private final AtomicInteger routerConnectionCount;
    private final int maxConnectionCount;
    private final Counter refusedConnections;
    private final Map<HttpConnection, Cancellable> authenticationTimeouts = new HashMap<>();

    public ConnectionGuard(Environment environment, AtomicInteger routerConnectionCount, int maxConnectionCount) {
        this.maxConnectionCount = maxConnectionCount;
        this.loop = environment.loop();
        this.routerConnectionCount = routerConnectionCount;
        this.refusedConnections = environment.metrics().counter("payoutdb.http.connections.refused");
    }

    public void accept(HttpConnection connection) {
        connection.closeHandler(_ -> {
            routerConnectionCount.decrementAndGet();
            cancelAuthenticationTimeout(connection);
        });
        // Vert.x would log a reset by the peer, and the text of a malformed request.
        connection.exceptionHandler(_ -> {});
        if (routerConnectionCount.incrementAndGet() > maxConnectionCount) {
            refusedConnections.increment();
            connection.close();
        } else {
            authenticationTimeouts.put(connection, loop.schedule(ApiLimits.IDLE_TIMEOUT_MS, connection::close));
        }
    }

    void cancelAuthenticationTimeout(HttpConnection connection) {
        Cancellable timeout = authenticationTimeouts.isEmpty() ? null : authenticationTimeouts.remove(connection);
        if (timeout != null) {
            timeout.cancel();
        }
    }
}
