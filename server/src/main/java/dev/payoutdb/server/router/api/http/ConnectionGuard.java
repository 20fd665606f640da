package dev.payoutdb.server.router.api.http;

import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import io.micrometer.core.instrument.Counter;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.vertx.core.Future;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Applies the router's {@link ConnectionLimit} on one event loop. It also closes connections that never present a
 * credential, which the idle timeout alone would let live by a byte a minute.
 */
public final class ConnectionGuard {
    private final EventLoop loop;
    private final ConnectionLimit limit;
    private final Counter refusedConnections;
    private final Map<HttpConnection, Cancellable> authenticationTimeouts = new HashMap<>();
    private final Set<HttpConnection> openConnections = new HashSet<>();
    private boolean draining;

    public ConnectionGuard(Environment environment, ConnectionLimit limit) {
        this.loop = environment.loop();
        this.limit = limit;
        this.refusedConnections = environment.metrics().counter("payoutdb.http.connections.refused");
    }

    public void accept(HttpConnection connection) {
        openConnections.add(connection);
        // Replies that leave together wake a client's thread once. See journal/front-end-cpu.md.
        ((ConnectionBase) connection)
                .channelHandlerContext()
                .pipeline()
                .addFirst(new FlushConsolidationHandler(
                        FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true));
        if (draining) {
            ConnectionDrain.install(connection);
        }
        connection.closeHandler(_ -> {
            openConnections.remove(connection);
            limit.removeConnection(connection);
            cancelAuthenticationTimeout(connection);
        });
        // Vert.x would log a reset by the peer, and the text of a malformed request.
        connection.exceptionHandler(_ -> {});
        if (limit.admitConnection(connection, () -> loop.execute(() -> refuseConnection(connection)))) {
            authenticationTimeouts.put(connection, loop.schedule(ApiLimits.IDLE_TIMEOUT_MS, connection::close));
        } else {
            refuseConnection(connection);
        }
    }

    /** Makes every further reply the last one of its connection. Any thread may call it. */
    public Future<Void> startDrain() {
        return Future.future(started -> loop.execute(() -> {
            draining = true;
            openConnections.forEach(ConnectionDrain::install);
            started.complete();
        }));
    }

    private void refuseConnection(HttpConnection connection) {
        refusedConnections.increment();
        connection.close();
    }

    void markAuthenticated(HttpConnection connection) {
        if (!authenticationTimeouts.isEmpty() && authenticationTimeouts.containsKey(connection)) {
            limit.markAuthenticated(connection);
            cancelAuthenticationTimeout(connection);
        }
    }

    private void cancelAuthenticationTimeout(HttpConnection connection) {
        Cancellable timeout = authenticationTimeouts.remove(connection);
        if (timeout != null) {
            timeout.cancel();
        }
    }
}
