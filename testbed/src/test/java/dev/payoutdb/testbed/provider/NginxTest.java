package dev.payoutdb.testbed.provider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import dev.payoutdb.server.gateway.BankProviderConfig.Connection;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The HTTP adapter, with an nginx that requires a client certificate in front of the simulated provider. */
class NginxTest extends AdapterFixture {
    private static final Path DEBIAN_NGINX = Path.of("/usr/sbin/nginx");

    private Process nginx;
    private int port;

    @BeforeEach
    void startNginx() throws Exception {
        createCertificate("server");
        createCertificate("client");
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = socket.getLocalPort();
        }
        Path configuration = Files.writeString(directory.resolve("nginx.conf"), """
                daemon off; master_process off; pid nginx.pid; error_log error.log; events {}
                http {
                  access_log access.log; client_body_temp_path body; proxy_temp_path proxy;
                  fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
                  server {
                    listen 127.0.0.1:%d ssl; ssl_protocols TLSv1.3; ssl_certificate server.pem; ssl_certificate_key server.key;
                    ssl_verify_client on; ssl_client_certificate client.pem;
                    keepalive_requests 3; client_max_body_size 100k;
                    location / { proxy_pass http://127.0.0.1:%d; proxy_read_timeout 3s; }
                  }
                }""".formatted(port, server.getPort()));
        nginx = new ProcessBuilder(
                        Files.exists(DEBIAN_NGINX) ? DEBIAN_NGINX.toString() : "nginx",
                        "-p",
                        directory + "/",
                        "-e",
                        "error.log",
                        "-c",
                        configuration.toString())
                .start();
        await().until(() -> Files.exists(directory.resolve("nginx.pid")));
    }

    @AfterEach
    void stopNginx() throws InterruptedException {
        nginx.destroyForcibly().waitFor();
    }

    @Test
    void paysEachPayoutOnceAlthoughNginxClosesRefusesAndTimesOut() throws Exception {
        connectToNginx(
                new Connection(readFile("client.pem"), readFile("client.key"), readFile("server.pem"), null, ""));
        for (int index = 0; index < 20; index++) {
            assertThat(submitPayouts(createBodies(1), 10_000)).isInstanceOf(SubmitResult.Answered.class);
        }
        assertThat(submitPayouts(createBodies(1_000), 10_000)).isNotInstanceOf(SubmitResult.Answered.class);
        assertThat(adapter.getLimits().maxPayoutsPerRequest()).isEqualTo(500);

        server.updateSettings("{\"hold_probability\": 1, \"hold_ms\": 4000}");
        assertThat(submitPayouts(createBodies(1), 10_000))
                .isInstanceOfSatisfying(
                        SubmitResult.Unknown.class,
                        unknown -> assertThat(unknown.reason()).contains("504"));
        await().until(() -> server.getReceiptCount() == 21);
    }

    @Test
    void saysThatTheClientCertificateIsMissing() throws Exception {
        connectToNginx(new Connection("", "", readFile("server.pem"), null, ""));
        assertThat(probeBank()).asString().contains("Failed", "No required SSL certificate");
    }

    @Test
    void refusesAnUntrustedServerAndAnUnreadableKey() throws Exception {
        connectToNginx(new Connection("", "", readFile("client.pem"), null, ""));
        await().until(() -> adapter.getUnreadyReason().contains("certification path"));
        assertThat(adapter.isReady()).isFalse();
        assertThatThrownBy(() -> connectToNginx(new Connection(readFile("client.pem"), "no key", "", null, "")))
                .hasMessageContaining("client_key_file");
    }

    @Test
    void tunnelsThroughAnEgressProxy() throws Exception {
        Vertx vertx = Vertx.vertx();
        Set<String> proxyRequests = ConcurrentHashMap.newKeySet();
        try {
            NetClient upstreams = vertx.createNetClient();
            int proxyPort = vertx.createHttpServer()
                    .requestHandler(request -> {
                        proxyRequests.add(request.method() + " " + request.uri() + " "
                                + request.getHeader("Proxy-Authorization"));
                        Future<?> _ = upstreams
                                .connect(port, "127.0.0.1")
                                .compose(upstream -> request.toNetSocket()
                                        .compose(socket ->
                                                Future.all(socket.pipeTo(upstream), upstream.pipeTo(socket))));
                    })
                    .listen(0, "127.0.0.1")
                    .await()
                    .actualPort();
            connectToNginx(new Connection(
                    readFile("client.pem"),
                    readFile("client.key"),
                    readFile("server.pem"),
                    URI.create("http://127.0.0.1:" + proxyPort),
                    "user:password"));
            assertThat(submitPayouts(createBodies(1), 10_000)).isInstanceOf(SubmitResult.Answered.class);
            assertThat(proxyRequests).containsExactly("CONNECT 127.0.0.1:" + port + " Basic dXNlcjpwYXNzd29yZA==");
        } finally {
            vertx.close().await();
        }
    }

    private void connectToNginx(Connection connection) {
        replaceAdapter("https://127.0.0.1:" + port, Set.of(413), connection);
    }

    private String readFile(String name) throws IOException {
        return Files.readString(directory.resolve(name));
    }

    private void createCertificate(String name) throws Exception {
        String command =
                "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=%1$s -addext subjectAltName=IP:127.0.0.1 -keyout %1$s.key -out %1$s.pem"
                        .formatted(name);
        assertThat(new ProcessBuilder(command.split(" ", -1))
                        .directory(directory.toFile())
                        .redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start()
                        .waitFor())
                .isZero();
    }
}
