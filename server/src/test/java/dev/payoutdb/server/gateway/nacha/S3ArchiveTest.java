package dev.payoutdb.server.gateway.nacha;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.common.io.ByteSource;
import dev.payoutdb.server.config.TestTopologies;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Runs against SeaweedFS, whose program {@code weed} must be on the PATH. */
class S3ArchiveTest extends ArchiveContract {
    private static final String KEY_ID = "test-key";
    private static final String SECRET = "test-secret";
    private static final AtomicInteger TEST_COUNT = new AtomicInteger();

    private static @Nullable Process server;
    private static String endpoint = "";

    private final String prefix = "test-" + TEST_COUNT.incrementAndGet();

    @BeforeAll
    static void startServer(@TempDir Path directory) throws IOException {
        assumeTrue(
                Splitter.on(File.pathSeparator)
                        .splitToStream(System.getenv("PATH"))
                        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "weed"))),
                "needs SeaweedFS");
        Path configuration = Files.writeString(directory.resolve("s3.json"), """
                {"identities": [{"name": "test", "credentials": [{"accessKey": "%s", "secretKey": "%s"}], "actions": ["Admin"]}]}
                """.formatted(KEY_ID, SECRET));
        int port = TestTopologies.allocateAddress().port();
        endpoint = "http://127.0.0.1:" + port;
        List<String> command = new ArrayList<>(List.of(
                "weed",
                "-logtostderr",
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=20",
                "-volume.minFreeSpace=0",
                "-master.electionTimeout=1s",
                "-s3",
                "-s3.config=" + configuration,
                "-s3.port=" + port,
                "-s3.port.iceberg=0",
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-filer.localSocket=" + directory.resolve("filer.sock")));
        for (String option : List.of(
                "master.port",
                "master.port.grpc",
                "volume.port",
                "volume.port.grpc",
                "filer.port",
                "filer.port.grpc",
                "s3.port.grpc")) {
            command.add(
                    "-%s=%d".formatted(option, TestTopologies.allocateAddress().port()));
        }
        server = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("weed.log").toFile())
                .start();
        try (S3Client client = S3Client.builder()
                        .region(Region.US_EAST_1)
                        .endpointOverride(URI.create(endpoint))
                        .forcePathStyle(true)
                        .credentialsProvider(
                                StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY_ID, SECRET)))
                        .build();
                Archive archive = new RailOptions(createOptions("start", SECRET)).openArchive()) {
            await().atMost(Duration.ofMinutes(3)).ignoreExceptions().untilAsserted(() -> {
                if (client.listBuckets().buckets().isEmpty()) {
                    client.createBucket(request -> request.bucket("payroll"));
                }
                archive.createObject("first", ByteSource.wrap(new byte[1 << 20]));
            });
        }
    }

    @AfterAll
    static void stopServer() throws InterruptedException {
        if (server != null) {
            server.destroyForcibly().waitFor();
        }
    }

    private static Map<String, String> createOptions(String prefix, String secret) {
        return Map.of(
                "archive",
                "s3://payroll/" + prefix,
                "s3_endpoint",
                endpoint,
                "s3_region",
                "us-east-1",
                "s3_access_key_id",
                KEY_ID,
                "s3_secret_key",
                secret);
    }

    @Override
    Map<String, String> getOptions() {
        return createOptions(prefix, SECRET);
    }

    @Test
    void takesNoRefusalForAnAbsentObject() {
        try (Archive archive = new RailOptions(createOptions(prefix, "wrong")).openArchive()) {
            assertThatThrownBy(() -> archive.openObject("a"))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("403");
            assertThatThrownBy(() -> archive.hasObject("a"))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("403");
        }
    }
}
