package dev.payoutdb.client;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JavaType;
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.Problem;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Makes single attempts, each on the router that {@link RouterSelector} chooses. */
final class Transport implements AutoCloseable {
    /** A router waits up to 30 s for a new epoch. */
    private static final Duration PROMOTION_WAIT = Duration.ofSeconds(30);

    /** A router answers this request by itself, and returns its session tokens merged. */
    private static final ApiRequest LOCAL_READ = new ApiRequest(ApiRequest.Kind.READ, "/v1/credential", null);

    private static final String REQUEST_ID_HEADER = "Payoutdb-Request-Id";
    private static final String REPLY_TO_HEADER = "Payoutdb-Reply-To";
    private static final String JDK_RETRY_PROPERTY = "jdk.httpclient.enableAllMethodRetry";

    private final List<String> baseUrls;
    private final String authorization;
    private final Duration requestTimeout;
    private final boolean enforcesProxyDelay;
    private final HttpClient httpClient;
    private final RouterSelector selector;
    private final Map<String, CompletableFuture<?>> openAttempts = new ConcurrentHashMap<>();
    private volatile boolean isClosed;

    /** The result of an attempt: {@code value} or {@code problem}. */
    record Reply<T>(@Nullable T value, @Nullable Problem problem, Duration retryAfter) {}

    Transport(ClientOptions options) {
        // The JDK takes an empty value for true.
        String jdkRetry = System.getProperty(JDK_RETRY_PROPERTY, "false");
        if (jdkRetry.isEmpty() || Boolean.parseBoolean(jdkRetry)) {
            throw new IllegalStateException("Unset the system property " + JDK_RETRY_PROPERTY
                    + ". With it the JDK repeats writes, so a committed payout could be reported as not committed.");
        }
        baseUrls = options.urls.stream()
                .map(url -> url.toString().replaceAll("/+$", ""))
                .toList();
        selector = new RouterSelector(baseUrls.size(), System::nanoTime);
        authorization = "Bearer " + options.token;
        requestTimeout = options.requestTimeout;
        enforcesProxyDelay = options.enforcesProxyDelay;
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(options.connectTimeout);
        if (options.caFile != null) {
            builder.sslContext(createSslContext(options.caFile));
        }
        httpClient = builder.build();
    }

    /** Sends {@code request} with all of {@code tokens}, which it first has a router merge if they exceed one header. */
    <T> Reply<T> send(ApiRequest request, SessionTokens tokens, JavaType type) {
        List<String> remainingTokens = tokens.getAll();
        while (true) {
            List<String> prefix = SessionTokens.selectFittingPrefix(remainingTokens);
            if (prefix.size() == remainingTokens.size()) {
                return sendAttempt(request, prefix, tokens::replace, type);
            }
            List<String> mergedTokens = new ArrayList<>(remainingTokens.subList(prefix.size(), remainingTokens.size()));
            Reply<Object> reply = sendAttempt(
                    LOCAL_READ,
                    prefix,
                    (coveredTokens, token) -> {
                        tokens.replace(coveredTokens, token);
                        mergedTokens.add(token);
                    },
                    ApiJson.createType(Object.class));
            if (reply.problem() != null) {
                return new Reply<>(null, reply.problem().withOutcome(Outcome.NOT_COMMITTED), reply.retryAfter());
            }
            remainingTokens = mergedTokens;
        }
    }

    /** Has a router merge {@code tokens} into one. They stay as they are if the attempt fails. */
    void mergeTokens(SessionTokens tokens) {
        send(LOCAL_READ, tokens, ApiJson.createType(Object.class));
    }

    /** Sends a GET without a session, and returns the body of a successful reply as it arrives. */
    Reply<InputStream> openStream(ApiRequest request) {
        String requestId = createRequestId();
        HttpResponse.BodyHandler<Object> handler = info -> info.statusCode() == 200
                        && isAuthentic(info.headers(), requestId)
                ? HttpResponse.BodySubscribers.mapping(HttpResponse.BodySubscribers.ofInputStream(), ReplyStream::new)
                : HttpResponse.BodySubscribers.mapping(HttpResponse.BodySubscribers.ofByteArray(), bytes -> bytes);
        return sendAttempt(
                request,
                requestId,
                List.of(),
                handler,
                response -> response.body() instanceof InputStream body
                        ? new Reply<>(body, null, Duration.ZERO)
                        : ReplyReader.readFailure(
                                response, (byte[]) response.body(), isAuthentic(response.headers(), requestId)));
    }

    /** {@code tokenListener} gets the tokens that the reply's token covers. A reply to another request covers none of these. */
    private <T> Reply<T> sendAttempt(
            ApiRequest request,
            List<String> sentTokens,
            BiConsumer<List<String>, String> tokenListener,
            JavaType type) {
        String requestId = createRequestId();
        return sendAttempt(request, requestId, sentTokens, HttpResponse.BodyHandlers.ofByteArray(), response -> {
            boolean isAuthentic = isAuthentic(response.headers(), requestId);
            return ReplyReader.readReply(
                    request,
                    response,
                    isAuthentic,
                    token -> tokenListener.accept(isAuthentic ? sentTokens : List.of(), token),
                    type);
        });
    }

    private <B, T> Reply<T> sendAttempt(
            ApiRequest request,
            String requestId,
            List<String> sentTokens,
            HttpResponse.BodyHandler<B> bodyHandler,
            Function<HttpResponse<B>, Reply<T>> replyReader) {
        if (isClosed) {
            return createFailure("connection_failed", "The client is closed", Outcome.NOT_COMMITTED);
        }
        boolean isRead = request.kind() == ApiRequest.Kind.READ;
        int index = selector.selectRouter(isRead);
        Duration delay = enforcesProxyDelay ? selector.getDelay(index) : Duration.ZERO;
        if (!delay.isZero()) {
            String detail = "The Retry-After of %s ends in %d ms".formatted(baseUrls.get(index), delay.toMillis());
            return new Reply<>(
                    null, new Problem(0, "connection_failed", detail, Outcome.NOT_COMMITTED, null, null), delay);
        }
        probeOtherRouters(index);
        long startNanos = System.nanoTime();
        String baseUrl = baseUrls.get(index);
        Duration timeout =
                request.kind() == ApiRequest.Kind.PROMOTION ? requestTimeout.plus(PROMOTION_WAIT) : requestTimeout;
        // HttpRequest.timeout() ends at the reply's headers, so it would not limit a router that stalls within the
        // body.
        CompletableFuture<HttpResponse<B>> future = httpClient.sendAsync(
                createHttpRequest(index, request, requestId, sentTokens).build(), bodyHandler);
        openAttempts.put(requestId, future);
        Reply<T> reply;
        try {
            reply = replyReader.apply(future.get(timeout.toNanos(), TimeUnit.NANOSECONDS));
        } catch (ExecutionException error) {
            Throwable cause = requireNonNullElse(error.getCause(), error);
            boolean isUnsent = cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException;
            reply = createFailure(
                    cause instanceof SSLHandshakeException ? "tls_failed" : "connection_failed",
                    (isUnsent ? "Cannot connect to %s (%s)" : "The request to %s failed (%s)")
                            .formatted(baseUrl, cause),
                    isUnsent ? Outcome.NOT_COMMITTED : Outcome.UNKNOWN);
        } catch (CancellationException error) {
            return createFailure("connection_failed", "The client is closed", Outcome.UNKNOWN);
        } catch (TimeoutException error) {
            future.cancel(true);
            reply = createFailure(
                    "connection_failed",
                    "%s did not answer within %d ms".formatted(baseUrl, timeout.toMillis()),
                    Outcome.UNKNOWN);
        } catch (InterruptedException error) {
            future.cancel(true);
            Thread.currentThread().interrupt();
            return createFailure("interrupted", "The calling thread was interrupted", Outcome.UNKNOWN);
        } finally {
            openAttempts.remove(requestId);
        }
        Problem problem = reply.problem();
        if (problem == null) {
            selector.recordAnswer(
                    index, isRead, reply.value() instanceof BatchResults batch && batch.isWhollyRefused());
            if (selector.beginComparison(System.nanoTime() - startNanos)) {
                compareRouters(index);
            }
        } else if (problem.isUnanswered()) {
            selector.recordMissingAnswer(index);
        } else {
            selector.recordAnswer(index, isRead, problem.isTransient());
        }
        if (problem != null && problem.code().equals("invalid_reply")) {
            // A router's delay is about the cluster, and a proxy's only about its own URL.
            return new Reply<>(null, problem, selector.recordDelay(index, reply.retryAfter()));
        }
        return reply;
    }

    private HttpRequest.Builder createHttpRequest(
            int routerIndex, ApiRequest request, String requestId, List<String> tokens) {
        HttpRequest.Builder builder = HttpRequest.newBuilder(URI.create(baseUrls.get(routerIndex) + request.target()))
                .header("Authorization", authorization)
                .header(REQUEST_ID_HEADER, requestId);
        if (request.employer() != null) {
            // A router refuses the request if a proxy has dropped the first header, instead of acting for another
            // employer.
            builder.header("Payoutdb-Employer", request.employer())
                    .header("Accept", "*/*;employer=" + request.employer());
        }
        if (request.actionId() != null) {
            builder.header("Payoutdb-Action-Id", request.actionId());
        }
        if (!tokens.isEmpty()) {
            builder.header("Session-Token", String.join(",", tokens));
        }
        if (request.body() != null) {
            builder.header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofByteArray(ApiJson.encode(request.body())));
        }
        return builder;
    }

    private void probeOtherRouters(int selectedIndex) {
        IntStream.range(0, baseUrls.size())
                .filter(index -> index != selectedIndex && selector.beginProbe(index))
                .forEach(index -> sendProbe(index, isAnswered -> selector.finishProbe(index, isAnswered)));
    }

    /** Times the routers up to the one after {@code selectedIndex}. A probe without an answer counts as a whole timeout. */
    private void compareRouters(int selectedIndex) {
        long startNanos = System.nanoTime();
        IntStream.range(0, Math.min(baseUrls.size(), selectedIndex + 2))
                .forEach(index -> sendProbe(
                        index,
                        isAnswered -> selector.recordLatency(
                                index, isAnswered ? System.nanoTime() - startNanos : requestTimeout.toNanos())));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles every result.
    private void sendProbe(int index, Consumer<Boolean> onResult) {
        String requestId = createRequestId();
        HttpRequest probe = createHttpRequest(index, LOCAL_READ, requestId, List.of())
                .timeout(requestTimeout)
                .build();
        httpClient
                .sendAsync(probe, HttpResponse.BodyHandlers.discarding())
                .orTimeout(requestTimeout.toNanos(), TimeUnit.NANOSECONDS)
                .whenComplete((response, error) ->
                        onResult.accept(error == null && isAuthentic(response.headers(), requestId)));
    }

    private static String createRequestId() {
        return Long.toHexString(ThreadLocalRandom.current().nextLong());
    }

    private static boolean isAuthentic(HttpHeaders headers, String requestId) {
        return headers.allValues(REPLY_TO_HEADER).contains(requestId);
    }

    private static <T> Reply<T> createFailure(String code, String detail, Outcome outcome) {
        return new Reply<>(null, new Problem(0, code, detail, outcome, null, null), Duration.ZERO);
    }

    /** Makes the next read avoid the router that would get it, because its last answer lacked a value. */
    void avoidReadRouter() {
        selector.recordAnswer(selector.selectRouter(true), true, true);
    }

    boolean isClosed() {
        return isClosed;
    }

    private static SSLContext createSslContext(Path caFile) {
        try (InputStream input = Files.newInputStream(caFile)) {
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
            }
            if (trustStore.size() == 0) {
                throw new IllegalArgumentException("caFile=%s has no certificate".formatted(caFile));
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(trustStore);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, factory.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException error) {
            throw new IllegalArgumentException("Cannot read PEM certificates from caFile=" + caFile, error);
        }
    }

    @Override
    public void close() {
        isClosed = true;
        openAttempts.values().forEach(attempt -> attempt.cancel(true));
        // Before Java 21, an HttpClient closes its connections when it is garbage-collected.
        if (Runtime.version().feature() >= 21) {
            try {
                HttpClient.class.getMethod("shutdownNow").invoke(httpClient);
            } catch (ReflectiveOperationException error) {
                throw new LinkageError("Cannot call HttpClient.shutdownNow", error);
            }
        }
    }
}
