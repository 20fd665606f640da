package dev.payoutdb.testbed.history;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JavaType;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Sends idempotent JSON requests to the first of several servers that answers. Thread-safe. */
final class RetryingHttpClient {
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration MAX_ATTEMPT_TIMEOUT = Duration.ofSeconds(15);

    private final List<URI> urls;
    private final String token;
    private final Duration timeout;
    private final HttpClient client;
    private volatile int urlIndex;

    RetryingHttpClient(List<URI> urls, String token, @Nullable Path caFile, Duration timeout) {
        this.urls = urls;
        this.token = token;
        this.timeout = timeout;
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(1));
        if (caFile != null) {
            builder.sslContext(createSslContext(caFile));
        }
        this.client = builder.build();
    }

    /** Sends a GET, or a POST of {@code body}. Returns empty for a 404. */
    <T> Optional<T> send(String path, @Nullable Object body, JavaType type) {
        return send(body == null ? "GET" : "POST", path, body, type);
    }

    /** Returns empty for a 404, and for a 409, which an operator action gives when its precondition fails. */
    <T> Optional<T> send(String method, String path, @Nullable Object body, JavaType type) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            int index = urlIndex;
            try {
                HttpResponse<byte[]> response = client.send(
                        createRequest(method, urls.get(index).resolve(path), body),
                        HttpResponse.BodyHandlers.ofByteArray());
                int status = response.statusCode();
                if (status == 200
                        || (status == 404 && isNotFound(response.body()))
                        || (status == 409 && body != null)) {
                    return status == 200 ? parseBody(path, response.body(), type) : Optional.empty();
                }
                String failure =
                        "status=%d, body=%s".formatted(status, new String(response.body(), StandardCharsets.UTF_8));
                checkState(status >= 500 || status == 429, "path=%s failed with %s", path, failure);
                throw new IOException(failure);
            } catch (IOException e) {
                urlIndex = (index + 1) % urls.size();
                if (System.nanoTime() - deadlineNanos >= 0) {
                    throw new UncheckedIOException(
                            "path=%s has no answer within timeout=%s: %s".formatted(path, timeout, e), e);
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IllegalStateException("interrupted while requesting path=" + path, e);
            }
        }
    }

    private HttpRequest createRequest(String method, URI uri, @Nullable Object body) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(uri)
                .timeout(timeout.compareTo(MAX_ATTEMPT_TIMEOUT) < 0 ? timeout : MAX_ATTEMPT_TIMEOUT)
                .header("Authorization", "Bearer " + token);
        if (body != null) {
            request.header("Content-Type", "application/json")
                    .method(method, HttpRequest.BodyPublishers.ofByteArray(ApiModel.JSON.writeValueAsBytes(body)));
        }
        return request.build();
    }

    /** A 404 for an unknown path is not an answer. */
    private static boolean isNotFound(byte[] body) throws IOException {
        return ApiModel.JSON.readValue(body, ApiModel.Problem.class).isNotFound();
    }

    private static <T> Optional<T> parseBody(String path, byte[] body, JavaType type) {
        try {
            return Optional.of(ApiModel.JSON.readValue(body, type));
        } catch (IOException e) {
            throw new IllegalStateException("the reply to path=%s is not a %s".formatted(path, type), e);
        }
    }

    private static SSLContext createSslContext(Path caFile) {
        try (InputStream input = Files.newInputStream(caFile)) {
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
            }
            TrustManagerFactory trustManagers =
                    TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trustManagers.init(trustStore);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trustManagers.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException("caFile=%s is not a readable PEM file".formatted(caFile), e);
        }
    }
}
