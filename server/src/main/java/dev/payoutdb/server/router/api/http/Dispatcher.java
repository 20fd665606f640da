package dev.payoutdb.server.router.api.http;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.session.InvalidTokenException;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.security.Authenticator;
import dev.payoutdb.server.security.Credential;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.util.AsciiString;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes one event loop's requests through routing, authentication and authorization to their handlers. */
public final class Dispatcher {
    private static final AsciiString EMPLOYER = AsciiString.cached(EmployerScope.HEADER);

    private final Environment environment;
    private final List<Route> routes;
    private final Authenticator authenticator;
    private final BufferBudget budget;
    private final ConnectionGuard connections;
    private final RequestMetrics metrics;
    private final SessionToken emptyToken;
    private final MessageDigest sha256 = createSha256();

    public Dispatcher(
            Environment environment,
            List<Route> routes,
            Authenticator authenticator,
            BufferBudget budget,
            ConnectionGuard connections) {
        this.environment = environment;
        this.routes = routes;
        this.authenticator = authenticator;
        this.budget = budget;
        this.connections = connections;
        this.metrics = new RequestMetrics(environment.metrics());
        this.emptyToken = SessionToken.createEmpty(environment.getTopology().getClusterId());
    }

    public void handleRequest(HttpServerRequest request) {
        HttpServerResponse response = request.response();
        if (response.writeQueueFull()) {
            // Otherwise a client that pipelines requests and reads no replies would fill the heap.
            request.pause();
            response.drainHandler(_ -> {
                response.drainHandler(null);
                handleRequest(request);
                request.resume();
            });
            return;
        }
        Route route = findRoute(request);
        Exchange exchange = createExchange(request, route);
        exchange.run(() -> dispatchRequest(exchange, route));
    }

    /** Answers a request that is not valid HTTP. Vert.x then closes the connection. */
    public void handleInvalidRequest(HttpServerRequest request) {
        Problem problem = request.decoderResult().cause() instanceof TooLongFrameException
                ? new Problem(
                        ProblemCode.HEADERS_TOO_LARGE,
                        "The request line exceeds %d bytes, or the headers exceed %d bytes."
                                .formatted(ApiLimits.MAX_REQUEST_LINE_BYTES, ApiLimits.MAX_HEADER_BYTES))
                : new Problem(ProblemCode.INVALID_REQUEST, "The request is not valid HTTP/1.1.");
        request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        createExchange(request, findRoute(request)).fail(problem);
    }

    private Exchange createExchange(HttpServerRequest request, @Nullable Route route) {
        long startNanos = environment.loop().nanoTime();
        return new Exchange(
                request,
                environment,
                budget,
                route,
                emptyToken,
                status ->
                        metrics.recordRequest(route, status, environment.loop().nanoTime() - startNanos));
    }

    private @Nullable Route findRoute(HttpServerRequest request) {
        String path = request.path();
        for (Route route : routes) {
            if (route.getMethod().equals(request.method()) && route.matchesPath(path)) {
                return route;
            }
        }
        return null;
    }

    private void dispatchRequest(Exchange exchange, @Nullable Route route) throws IOException, InvalidPayoutException {
        HttpServerRequest request = exchange.getRequest();
        if (route != null && route.getAccess() == Route.Access.PUBLIC) {
            route.getHandler().accept(exchange);
            return;
        }
        Credential credential = authenticateRequest(request);
        connections.markAuthenticated(request.connection());
        if (route == null) {
            throw createRoutingProblem(request);
        }
        if (!route.getAccess().permits(credential.role())) {
            throw new Problem(
                    ProblemCode.FORBIDDEN,
                    "A credential with role=%s may not call %s %s."
                            .formatted(credential.role().getLabel(), route.getMethod(), route.getPath()));
        }
        decodeToken(exchange);
        exchange.admit(
                credential,
                selectScope(request, route, credential),
                () -> authenticateRequest(request),
                Query.parse(request.query(), route.getQueryParameters()));
        route.getHandler().accept(exchange);
    }

    private static EmployerScope selectScope(HttpServerRequest request, Route route, Credential credential) {
        String accept = request.getHeader(HttpHeaders.ACCEPT);
        if (accept != null
                && accept.contains(";employer=")
                && !request.headers().contains(EMPLOYER)) {
            // The SDK names its employer here too, because every proxy passes this header on.
            throw Problem.createInvalidField(
                    "employer", "is missing, because a proxy has dropped the header " + EmployerScope.HEADER);
        }
        if (route.getAccess().isClusterWide() && !credential.isClusterWide()) {
            throw new Problem(
                    ProblemCode.FORBIDDEN,
                    "A credential of an employer may not call %s %s.".formatted(route.getMethod(), route.getPath()));
        }
        if (route.getAccess() == Route.Access.OPERATOR_WRITE
                && request.headers().contains(EMPLOYER)) {
            throw Problem.createInvalidField(
                    "employer", "must not be named, because this operation concerns all employers");
        }
        return route.getAccess().isClusterWide() || route.getAccess() == Route.Access.AUTHENTICATED
                ? EmployerScope.CLUSTER
                : EmployerScope.select(credential, request.headers().getAll(EMPLOYER));
    }

    private Credential authenticateRequest(HttpServerRequest request) {
        Credential credential = authenticator.authenticate(request.getHeader(HttpHeaders.AUTHORIZATION), sha256);
        if (credential == null && authenticator.findFailure().isPresent()) {
            throw new Problem(
                    ProblemCode.CREDENTIALS_UNAVAILABLE,
                    authenticator.awaitsClusterRevocations()
                            ? "This router has not yet read the revoked tokens, which needs two reachable coordinators. Use another router, or retry later."
                            : "This router cannot read its credential file. Use another router, or retry later.");
        }
        if (credential == null) {
            throw new Problem(
                    ProblemCode.UNAUTHENTICATED, "Send a valid token in the header 'Authorization: Bearer <token>'.");
        }
        return credential;
    }

    private void decodeToken(Exchange exchange) {
        String text = exchange.getUndecodedToken();
        if (text == null) {
            return;
        }
        Topology topology = environment.getTopology();
        try {
            exchange.setToken(SessionToken.decode(text, topology.getClusterId(), topology.getShardCount()));
        } catch (InvalidTokenException e) {
            throw new Problem(ProblemCode.INVALID_TOKEN, requireNonNull(e.getMessage()));
        }
    }

    private Problem createRoutingProblem(HttpServerRequest request) {
        String allowedMethods = routes.stream()
                .filter(route -> route.matchesPath(request.path()))
                .map(route -> route.getMethod().name())
                .collect(Collectors.joining(", "));
        if (allowedMethods.isEmpty()) {
            return new Problem(ProblemCode.UNKNOWN_PATH, "The API has no such path. /openapi.yaml lists the paths.");
        }
        request.response().putHeader(HttpHeaders.ALLOW, allowedMethods);
        return new Problem(ProblemCode.METHOD_NOT_ALLOWED, "This path allows only " + allowedMethods);
    }

    private static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JVM must provide SHA-256", e);
        }
    }
}
