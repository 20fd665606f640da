package dev.payoutdb.server.gateway.nacha;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** An archive in an S3 bucket. The header {@code If-None-Match} creates each object at most once. */
final class S3Archive implements Archive {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(20);
    private static final long MIN_UPLOAD_BYTES_PER_MS = 50;
    private static final int PRECONDITION_FAILED = 412;

    private final S3Client client;
    private final Duration socketTimeout;
    private final long minUploadBytesPerMs;
    private final String bucket;
    private final String prefix;

    S3Archive(URI url, RailOptions options) {
        this(url, options, SOCKET_TIMEOUT, MIN_UPLOAD_BYTES_PER_MS);
    }

    S3Archive(URI url, RailOptions options, Duration socketTimeout, long minUploadBytesPerMs) {
        this.minUploadBytesPerMs = minUploadBytesPerMs;
        this.socketTimeout = socketTimeout;
        checkArgument(url.getHost() != null, "options.archive must be s3://BUCKET/PREFIX, was %s", url);
        bucket = url.getHost();
        String path = CharMatcher.is('/').trimFrom(url.getPath());
        prefix = path.isEmpty() ? "" : path + "/";
        S3ClientBuilder builder = S3Client.builder()
                .region(Region.of(options.getText(RailOptions.Name.S3_REGION)))
                .credentialsProvider(
                        options.getText(RailOptions.Name.S3_ACCESS_KEY_ID).equals("default")
                                ? DefaultCredentialsProvider.builder().build()
                                : StaticCredentialsProvider.create(AwsBasicCredentials.create(
                                        options.getText(RailOptions.Name.S3_ACCESS_KEY_ID),
                                        options.getText(RailOptions.Name.S3_SECRET_KEY))))
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .connectionTimeout(CONNECT_TIMEOUT)
                        .socketTimeout(socketTimeout))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                // A retry could write a submission after its deadline.
                .overrideConfiguration(override -> override.retryStrategy(AwsRetryStrategy.doNotRetry()));
        String endpoint = options.getText(RailOptions.Name.S3_ENDPOINT);
        if (!endpoint.isEmpty()) {
            checkArgument(
                    endpoint.matches("https://.+|http://(localhost|127\\.0\\.0\\.1)(:[0-9]+)?/?"),
                    "options.s3_endpoint must use https unless its host is loopback, was %s",
                    endpoint);
            builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
        }
        client = builder.build();
    }

    @Override
    public Optional<InputStream> openObject(String name) throws IOException {
        try {
            return Optional.of(
                    client.getObject(request -> request.bucket(bucket).key(prefix + name)));
        } catch (NoSuchKeyException _) {
            return Optional.empty();
        } catch (SdkException e) {
            throw createFailure("read", name, e);
        }
    }

    @Override
    public boolean hasObject(String name) throws IOException {
        try {
            client.headObject(request -> request.bucket(bucket).key(prefix + name));
            return true;
        } catch (NoSuchKeyException _) {
            return false;
        } catch (SdkException e) {
            throw createFailure("read", name, e);
        }
    }

    @Override
    public boolean hasObjectAfter(String namePrefix, String name) throws IOException {
        try {
            return !client.listObjectsV2(request -> request.bucket(bucket)
                            .prefix(prefix + namePrefix)
                            .startAfter(prefix + name)
                            .maxKeys(1))
                    .contents()
                    .isEmpty();
        } catch (NoSuchKeyException _) {
            // Some servers answer so for an empty listing.
            return false;
        } catch (SdkException e) {
            throw createFailure("list", namePrefix, e);
        }
    }

    /** The socket's timeout covers no write. The interrupt of a virtual thread closes its socket, so the upload runs in one. */
    @Override
    public boolean createObject(String name, ByteSource content) throws IOException {
        Duration timeout = socketTimeout.plusMillis(content.size() / minUploadBytesPerMs);
        FutureTask<Boolean> upload = new FutureTask<>(() -> putObject(name, content));
        Thread.ofVirtual().name("nacha-upload").start(upload);
        try {
            return upload.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            Throwables.throwIfInstanceOf(Objects.requireNonNullElse(e.getCause(), e), IOException.class);
            throw createFailure("write", name, e);
        } catch (TimeoutException e) {
            throw createFailure("write", name, new IOException("no answer within timeout_ms=" + timeout.toMillis(), e));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The adapter is closing");
        } finally {
            upload.cancel(true);
        }
    }

    @SuppressWarnings(
            "deprecation") // A bucket with a retention period demands a checksum, and every S3 server knows MD5.
    private boolean putObject(String name, ByteSource content) throws IOException {
        String checksum =
                Base64.getEncoder().encodeToString(content.hash(Hashing.md5()).asBytes());
        try (InputStream input = content.openStream()) {
            client.putObject(
                    request -> request.bucket(bucket)
                            .key(prefix + name)
                            .ifNoneMatch("*")
                            .contentMD5(checksum),
                    RequestBody.fromInputStream(input, content.size()));
            return true;
        } catch (SdkException e) {
            if (e instanceof S3Exception refusal && refusal.statusCode() == PRECONDITION_FAILED) {
                return false;
            }
            throw createFailure("write", name, e);
        }
    }

    private IOException createFailure(String action, String name, Exception cause) {
        return new IOException(
                "Cannot %s s3://%s/%s%s: %s".formatted(action, bucket, prefix, name, cause.getMessage()), cause);
    }

    @Override
    public void close() {
        client.close();
    }
}
