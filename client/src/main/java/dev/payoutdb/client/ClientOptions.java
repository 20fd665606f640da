package dev.payoutdb.client;

import dev.payoutdb.client.model.Problem;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The settings of a client, which reads them once when it is created. */
public final class ClientOptions {
    final List<URI> urls;
    final String token;

    @Nullable
    Path caFile;

    @Nullable
    String employer;

    Duration connectTimeout = Duration.ofSeconds(2);
    Duration requestTimeout = Duration.ofSeconds(20);
    Duration retryTimeout = Duration.ofSeconds(60);
    Duration initialBackoff = Duration.ofMillis(50);
    Duration maxBackoff = Duration.ofSeconds(2);
    int retryBudgetCapacity = 1_000;
    double retriesPerSecond = 100;
    int batchSize = 1_000;
    boolean enforcesProxyDelay;
    BiConsumer<Problem, Duration> failureListener = (problem, retryAfter) -> {};

    /**
     * Creates the default options.
     *
     * @param urls the routers' base URLs, nearest first; plain HTTP is accepted for loopback only
     * @param token the bearer token
     */
    public ClientOptions(List<URI> urls, String token) {
        checkArgument(!urls.isEmpty(), "urls is empty");
        urls.forEach(ClientOptions::validateUrl);
        checkArgument(token.matches("[!-~]+"), "token must be printable ASCII without spaces, and not empty");
        this.urls = List.copyOf(urls);
        this.token = token;
    }

    /** Trusts only the certificates in this PEM file, instead of the JDK's. */
    public ClientOptions setCaFile(@Nullable Path caFile) {
        this.caFile = caFile;
        return this;
    }

    /** Names the employer for which every request acts. A credential with one employer needs none. */
    public ClientOptions setEmployer(@Nullable String employer) {
        this.employer = employer == null ? null : requireEmployer(employer);
        return this;
    }

    static String requireEmployer(String employer) {
        checkArgument(
                employer.matches("[a-z0-9-]{1,15}"),
                "employer must be 1 to 15 lower-case letters, digits or hyphens, was '%s'".formatted(employer));
        return employer;
    }

    public ClientOptions setConnectTimeout(Duration connectTimeout) {
        this.connectTimeout = requirePositive("connectTimeout", connectTimeout);
        return this;
    }

    /** Limits one attempt, including the reply's body. */
    public ClientOptions setRequestTimeout(Duration requestTimeout) {
        this.requestTimeout = requirePositive("requestTimeout", requestTimeout);
        return this;
    }

    /** Sets the time after a request's first attempt within which retries start. Zero disables them. */
    public ClientOptions setRetryTimeout(Duration retryTimeout) {
        checkArgument(!retryTimeout.isNegative(), "retryTimeout must be >= 0, was " + retryTimeout);
        this.retryTimeout = retryTimeout;
        return this;
    }

    /**
     * Applies a proxy's {@code Retry-After} to new requests too, for a caller that makes its own retries. While every URL is delayed,
     * an attempt then fails unsent. It is off by default, so that one reply cannot block an urgent request, such as a pause.
     */
    public ClientOptions setEnforcesProxyDelay(boolean enforcesProxyDelay) {
        this.enforcesProxyDelay = enforcesProxyDelay;
        return this;
    }

    /**
     * Gives {@code failureListener} the first transient error of each attempt, and the reply's {@code Retry-After} or zero. It runs on the
     * request's thread, before any retry, and must not throw.
     */
    public ClientOptions setFailureListener(BiConsumer<Problem, Duration> failureListener) {
        this.failureListener = failureListener;
        return this;
    }

    /** Sets the range of the backoff, which doubles with each retry. */
    public ClientOptions setBackoff(Duration initialBackoff, Duration maxBackoff) {
        this.initialBackoff = requirePositive("initialBackoff", initialBackoff);
        this.maxBackoff = requirePositive("maxBackoff", maxBackoff);
        return this;
    }

    /** Limits the retries of all requests together to a burst of {@code capacity}, refilled at {@code retriesPerSecond}. */
    public ClientOptions setRetryBudget(int capacity, double retriesPerSecond) {
        checkArgument(
                capacity >= 0 && retriesPerSecond >= 0,
                "capacity=%d and retriesPerSecond=%s must be >= 0".formatted(capacity, retriesPerSecond));
        this.retryBudgetCapacity = capacity;
        this.retriesPerSecond = retriesPerSecond;
        return this;
    }

    /** Sets the largest item count of one bulk request. */
    public ClientOptions setBatchSize(int batchSize) {
        checkArgument(batchSize >= 1 && batchSize <= 10_000, "batchSize must be from 1 to 10000, was " + batchSize);
        this.batchSize = batchSize;
        return this;
    }

    private static void validateUrl(URI url) {
        checkArgument(
                url.getRawUserInfo() == null && url.getRawQuery() == null && url.getRawFragment() == null,
                "A URL must have no user, query or fragment");
        checkArgument(
                url.getHost() != null && ("https".equals(url.getScheme()) || "http".equals(url.getScheme())),
                "url=%s must have the form https://HOST:PORT".formatted(url));
        checkArgument(
                url.getScheme().equals("https") || url.getHost().matches("localhost|127(\\.\\d+){3}|\\[::1]"),
                "url=%s would send the token unencrypted. Use https for any host other than loopback.".formatted(url));
    }

    private static Duration requirePositive(String name, Duration value) {
        checkArgument(value.compareTo(Duration.ZERO) > 0, name + " must be > 0, was " + value);
        return value;
    }

    private static void checkArgument(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
