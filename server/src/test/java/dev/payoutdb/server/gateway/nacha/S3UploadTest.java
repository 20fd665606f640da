package dev.payoutdb.server.gateway.nacha;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteSource;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Uploads to servers that behave as SeaweedFS does not. */
class S3UploadTest {
    private static Archive openArchive(int port, Duration socketTimeout, long minUploadBytesPerMs) {
        return new S3Archive(
                URI.create("s3://payroll/bank"),
                new RailOptions(Map.of(
                        "s3_endpoint",
                        "http://127.0.0.1:" + port,
                        "s3_region",
                        "us-east-1",
                        "s3_access_key_id",
                        "test-key",
                        "s3_secret_key",
                        "test-secret")),
                socketTimeout,
                minUploadBytesPerMs);
    }

    @Test
    void sendsTheChecksumThatABucketWithARetentionPeriodDemands() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            String checksum = exchange.getRequestHeaders().getFirst("Content-MD5");
            exchange.sendResponseHeaders("kAFQmDzST7DWlj99KOF/cg==".equals(checksum) ? 200 : 400, -1);
            exchange.close();
        });
        server.start();
        try (Archive archive = openArchive(server.getAddress().getPort(), Duration.ofSeconds(20), 1)) {
            assertThat(archive.createObject("a", ByteSource.wrap("abc".getBytes(StandardCharsets.US_ASCII))))
                    .isTrue();
        } finally {
            server.stop(0);
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void endsAnUploadThatTheServerNoLongerReads() throws IOException {
        ByteSource content = ByteSource.concat(Collections.nCopies(64, ByteSource.wrap(new byte[1 << 20])));
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Archive archive = openArchive(server.getLocalPort(), Duration.ofSeconds(3), Long.MAX_VALUE)) {
            assertThatThrownBy(() -> archive.createObject("a", content))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("no answer within");
        }
    }
}
