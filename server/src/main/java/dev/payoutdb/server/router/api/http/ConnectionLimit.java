package dev.payoutdb.server.router.api.http;

import io.vertx.core.http.HttpConnection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Bounds the connections of all event loops of a router. At the limit, a new connection replaces the oldest one that has
 * presented no credential, so that idle sockets lock no client out. Thread-safe.
 */
public final class ConnectionLimit {
    private final int maxCount;
    private final Set<HttpConnection> authenticated = new HashSet<>();
    /** The action that closes each connection without a credential, oldest first. */
    private final SequencedMap<HttpConnection, Runnable> unauthenticated = new LinkedHashMap<>();

    public ConnectionLimit(int maxCount) {
        this.maxCount = maxCount;
    }

    public synchronized int getCount() {
        return authenticated.size() + unauthenticated.size();
    }

    /** Returns whether there is room for {@code connection}. Any thread may later run {@code evictAction}. */
    synchronized boolean admitConnection(HttpConnection connection, Runnable evictAction) {
        if (getCount() >= maxCount) {
            if (unauthenticated.isEmpty()) {
                return false;
            }
            unauthenticated.pollFirstEntry().getValue().run();
        }
        unauthenticated.put(connection, evictAction);
        return true;
    }

    synchronized void markAuthenticated(HttpConnection connection) {
        if (unauthenticated.remove(connection) != null) {
            authenticated.add(connection);
        }
    }

    synchronized void removeConnection(HttpConnection connection) {
        unauthenticated.remove(connection);
        authenticated.remove(connection);
    }
}
