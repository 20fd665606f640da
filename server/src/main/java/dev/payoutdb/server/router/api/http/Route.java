package dev.payoutdb.server.router.api.http;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.server.router.api.http.Exchange.Continuation;
import dev.payoutdb.server.security.Role;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One operation of the API. Its path has at most one parameter, which is one whole segment. */
public final class Route {
    private final HttpMethod method;
    private final String path;
    private final Access access;
    private final Continuation<Exchange> handler;
    private final List<String> queryParameters;
    private final String prefix;
    /** What follows the path parameter, or null if there is none. */
    private final @Nullable String suffix;

    /** Who may call an operation, and whether it changes anything. */
    public enum Access {
        /** Files that contain no data. */
        PUBLIC,
        /** Any credential, for no particular employer. */
        AUTHENTICATED,
        CLIENT_READ,
        CLIENT_WRITE,
        APPROVE,
        /** As {@link #OPERATOR_READ} and {@link #OPERATOR_WRITE}, within the request's {@link EmployerScope}. */
        SCOPED_OPERATOR_READ,
        SCOPED_OPERATOR_WRITE,
        OPERATOR_READ,
        OPERATOR_WRITE,
        /** A read with whole account numbers. */
        OPERATOR_EXPORT,
        BACKUP;

        boolean permits(Role role) {
            return switch (this) {
                case PUBLIC, AUTHENTICATED, CLIENT_READ -> true;
                case CLIENT_WRITE -> role == Role.CLIENT || role == Role.OPERATOR;
                case OPERATOR_READ, SCOPED_OPERATOR_READ -> role != Role.CLIENT && role != Role.APPROVER;
                case OPERATOR_WRITE, SCOPED_OPERATOR_WRITE, OPERATOR_EXPORT -> role == Role.OPERATOR;
                case APPROVE -> role == Role.APPROVER || role == Role.OPERATOR;
                case BACKUP -> role == Role.BACKUP;
            };
        }

        /** Returns whether the operation concerns all employers, whichever one the request names. */
        boolean isClusterWide() {
            return this == OPERATOR_READ || this == OPERATOR_WRITE || this == OPERATOR_EXPORT || this == BACKUP;
        }

        boolean isWrite() {
            return this == CLIENT_WRITE || this == APPROVE || this == OPERATOR_WRITE || this == SCOPED_OPERATOR_WRITE;
        }
    }

    public Route(
            HttpMethod method, String path, Access access, Continuation<Exchange> handler, String... queryParameters) {
        this.method = method;
        this.path = path;
        this.access = access;
        this.handler = handler;
        this.queryParameters = List.of(queryParameters);
        int parameterStart = path.indexOf('{');
        this.prefix = parameterStart < 0 ? path : path.substring(0, parameterStart);
        this.suffix = parameterStart < 0 ? null : path.substring(path.indexOf('}') + 1);
    }

    /** Matches a path as it was sent. Nothing is normalized, because "." and ".." are valid idempotency keys. */
    boolean matchesPath(String requestPath) {
        if (suffix == null) {
            return requestPath.equals(prefix);
        }
        int parameterEnd = requestPath.length() - suffix.length();
        return parameterEnd > prefix.length()
                && requestPath.startsWith(prefix)
                && requestPath.endsWith(suffix)
                && requestPath.lastIndexOf('/', parameterEnd - 1) < prefix.length();
    }

    /** Returns the percent-encoded parameter of a path that matches. */
    String extractParameter(String requestPath) {
        return requestPath.substring(
                prefix.length(), requestPath.length() - requireNonNull(suffix).length());
    }

    HttpMethod getMethod() {
        return method;
    }

    String getPath() {
        return path;
    }

    Access getAccess() {
        return access;
    }

    Continuation<Exchange> getHandler() {
        return handler;
    }

    List<String> getQueryParameters() {
        return queryParameters;
    }
}
