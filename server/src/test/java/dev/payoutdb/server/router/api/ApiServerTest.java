package dev.payoutdb.server.router.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.api.health.HealthMonitor;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.BufferBudget;
import dev.payoutdb.server.router.api.http.ConnectionGuard;
import dev.payoutdb.server.router.api.http.ConnectionLimit;
import dev.payoutdb.server.router.api.http.Dispatcher;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import dev.payoutdb.server.router.api.http.Route;
import dev.payoutdb.server.router.api.http.StaticFiles;
import dev.payoutdb.server.security.CredentialFile;
import dev.payoutdb.server.security.Role;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.PfxOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests the limits over real sockets, with a small heap share and a router that reaches no node. */
class ApiServerTest {
    private static final long HEAP_BYTES = 4 << 20;
    private static final String BATCH_PATH = "/v1/payout-batches";

    @TempDir
    Path directory;

    private final Vertx vertx = Vertx.vertx();
    private final Context context = vertx.getOrCreateContext();
    private final MeterRegistry metrics = new SimpleMeterRegistry();
    private final ManualTimeoutLoop loop = new ManualTimeoutLoop(vertx, context);
    private final List<Socket> sockets = new ArrayList<>();
    private final BufferBudget routeBudget = new BufferBudget(HEAP_BYTES);
    private String token;
    private int port;
    private Environment environment;
    private ApiServer server;

    @AfterEach
    void stopServer() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        vertx.close().await();
    }

    @Test
    void answersARequestOnAnOpenConnectionAfterTheShutdownBeganAndAnnouncesTheClose() throws IOException {
        startServer(null);
        Socket socket = send(createHead("GET", "/", "Accept: */*"));
        assertThat(readHead(socket)).doesNotContainIgnoringCase("connection: close");

        Future<Void> shutdown = server.shutdown();
        Future.<Void>future(begun -> context.runOnContext(_ -> begun.complete()))
                .await();
        socket.getOutputStream().write(createHead("GET", "/", "Accept: */*").getBytes(StandardCharsets.ISO_8859_1));

        assertThat(readHead(socket)).startsWith("HTTP/1.1 30").containsIgnoringCase("connection: close");
        shutdown.await();
    }

    @Test
    void refusesPlainHttpOutsideLoopback() {
        CredentialFile file = new CredentialFile(directory.resolve("credentials.json"));

        assertThatThrownBy(() -> new ApiConfig("0.0.0.0", 8080, null, file)).hasMessageContaining("needs TLS");
    }

    @Test
    void servesOverTls() throws Exception {
        String keyStore = directory.resolve("server.p12").toString();
        List<String> command =
                new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool", "-keystore", keyStore));
        command.addAll(List.of("-genkeypair -keyalg EC -dname CN=localhost -storepass password".split(" ")));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        PfxOptions certificate = new PfxOptions().setPath(keyStore).setPassword("password");
        startServer(certificate);
        HttpClientAgent client =
                vertx.createHttpClient(new HttpClientOptions().setSsl(true).setTrustOptions(certificate));

        int status = client.request(HttpMethod.GET, port, "localhost", "/v1/credential")
                .compose(request ->
                        request.putHeader("Authorization", "Bearer " + token).send())
                .map(HttpClientResponse::statusCode)
                .await();

        assertThat(status).isEqualTo(200);
    }

    @Test
    void refusesLargeBodiesWhileTheBudgetIsUsedAndStillServesSmallOnes() throws IOException {
        startServer(null);
        int bodyBytes = (int) (ApiLimits.getMaxBufferedBytes(HEAP_BYTES) / BufferBudget.BYTES_PER_BODY_BYTE);
        Socket holder = send(createHead("POST", BATCH_PATH, "Content-Length: " + bodyBytes));
        await().until(() -> getGauge("buffered.bytes") > 0);

        assertThat(readHead(send(createHead("POST", BATCH_PATH, "Content-Length: 100000"))))
                .startsWith("HTTP/1.1 503")
                .containsIgnoringCase("Retry-After");
        assertThat(readHead(send(createHead("POST", BATCH_PATH, "Content-Length: 2") + "{}")))
                .startsWith("HTTP/1.1 400");

        holder.close();
        await().until(() -> getGauge("buffered.bytes") == 0);
    }

    @Test
    void refusesAChunkedBodyAtTheSizeLimit() throws IOException {
        startServer(null);
        int chunkBytes = ApiLimits.MAX_SINGLE_BODY_BYTES + 1;

        Socket socket = send(createHead("POST", "/v1/payouts", "Transfer-Encoding: chunked")
                + Integer.toHexString(chunkBytes) + "\r\n" + " ".repeat(chunkBytes) + "\r\n");

        assertThat(readHead(socket)).startsWith("HTTP/1.1 413");
        await().until(() -> getGauge("buffered.bytes") == 0);
    }

    @Test
    void endsAnIncompleteBodyAndAnUnauthenticatedConnectionAtTheTimeout() throws IOException {
        startServer(null);
        Socket authenticated = send(createHead("GET", "/v1/credential", "Accept: */*"));
        assertThat(readHead(authenticated)).startsWith("HTTP/1.1 200");
        Socket incomplete = send(createHead("POST", BATCH_PATH, "Content-Length: 100000") + "{");
        Socket unauthenticated = send("GET /v1/credential HTTP/1.1\r\n");
        await().until(() -> getGauge("buffered.bytes") > 0 && getGauge("connections") == 3);

        loop.expireLongTimeouts();

        assertThat(readHead(incomplete)).startsWith("HTTP/1.1 408");
        assertThat(unauthenticated.getInputStream().read()).isEqualTo(-1);
        await().until(() -> getGauge("buffered.bytes") == 0 && getGauge("connections") == 1);
    }

    @Test
    void endsASmallIncompleteBodyAtTheTimeout() throws IOException {
        startServer(null);
        Socket incomplete = send(createHead("POST", BATCH_PATH, "Expect: 100-continue\r\nContent-Length: 10"));
        assertThat(readHead(incomplete)).startsWith("HTTP/1.1 100");

        loop.expireLongTimeouts();

        assertThat(readHead(incomplete)).startsWith("HTTP/1.1 408");
    }

    @Test
    void refusesABodyThatEndsAfterItsCredentialWasRevoked() throws IOException {
        startServer(null);
        Socket socket = send(createHead("POST", BATCH_PATH, "Expect: 100-continue\r\nContent-Length: 2"));
        assertThat(readHead(socket)).startsWith("HTTP/1.1 100");

        revokeToken();
        socket.getOutputStream().write("{}".getBytes(StandardCharsets.ISO_8859_1));

        assertThat(readHead(socket)).startsWith("HTTP/1.1 401");
    }

    @Test
    void cutsAStreamOffWhenItsCredentialIsRevoked() throws IOException {
        startServer(null);
        serveRoute(exchange -> {
            exchange.startStream("text/plain");
            revokeToken();
            exchange.writeChunk(Buffer.buffer("first\n"), () -> exchange.endStream(Buffer.buffer("last\n")));
        });

        assertThat(readStream()).contains("first").doesNotContain("last", "0");
    }

    @Test
    void keepsNoReservationThatFollowsTheReply() throws Exception {
        startServer(null);
        CompletableFuture<Long> usedBytes = new CompletableFuture<>();
        serveRoute(exchange -> {
            exchange.fail(new Problem(ProblemCode.TOKEN_LOST, "One shard refused"));
            exchange.run(() -> exchange.reserve(1_000));
            exchange.run(() -> exchange.replaceReservation(2_000));
            usedBytes.complete(routeBudget.getUsedBytes());
        });

        assertThat(readStream().getFirst()).startsWith("HTTP/1.1 409");
        assertThat(usedBytes.get()).isZero();
    }

    @Test
    void namesTheCoordinatorsUntilTheRevocationsAreRead() throws IOException {
        startServer(null);
        server.getAuthenticator().setClusterRevocations(List.of(), false);

        Socket socket = send(createHead("GET", "/v1/credential", "Connection: close"));

        assertThat(createReader(socket).lines().collect(Collectors.joining()))
                .contains("credentials_unavailable", "coordinators")
                .doesNotContain("credential file");
    }

    private void revokeToken() {
        String tokenHash =
                Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
        server.getAuthenticator().setClusterRevocations(List.of(tokenHash), true);
    }

    @Test
    void letsAStreamThatMakesProgressOutlastItsFirstTimeout() throws IOException {
        startServer(null);
        serveRoute(exchange -> {
            exchange.reserve(1_000);
            List<Runnable> firstTimeouts = List.copyOf(loop.longTimeouts);
            exchange.startStream("text/plain");
            exchange.writeChunk(Buffer.buffer("first\n"), () -> {
                firstTimeouts.stream().filter(loop.longTimeouts::contains).forEach(Runnable::run);
                exchange.endStream(Buffer.buffer("last\n"));
            });
        });

        assertThat(readStream()).contains("first", "last");
    }

    /** Replaces the API's routes with {@code handler}, which {@link #readStream} calls. */
    private void serveRoute(Exchange.Continuation<Exchange> handler) {
        Dispatcher dispatcher = new Dispatcher(
                environment,
                List.of(new Route(HttpMethod.GET, "/stream", Route.Access.CLIENT_READ, handler)),
                server.getAuthenticator(),
                routeBudget,
                new ConnectionGuard(environment, new ConnectionLimit(1)));
        port = Future.<HttpServer>future(listening -> context.runOnContext(_ -> vertx.createHttpServer()
                        .requestHandler(dispatcher::handleRequest)
                        .listen(0, "127.0.0.1")
                        .onComplete(listening)))
                .await()
                .actualPort();
    }

    private List<String> readStream() throws IOException {
        return createReader(send(createHead("GET", "/stream", "Connection: close")))
                .lines()
                .toList();
    }

    @Test
    void closesConnectionsAboveTheLimit() throws IOException {
        startServer(null);
        int limit = ApiLimits.getMaxConnectionCount(HEAP_BYTES);
        String request = createHead("GET", "/v1/credential", "Accept: */*");
        for (int index = 0; index < limit; index++) {
            assertThat(readHead(send(request))).startsWith("HTTP/1.1 200");
        }

        assertThat(send("").getInputStream().read()).isEqualTo(-1);

        sockets.getFirst().close();
        await().until(() -> getGauge("connections") == limit - 1);
        assertThat(readHead(send(request))).startsWith("HTTP/1.1 200");
    }

    @Test
    void evictsTheOldestConnectionWithoutACredentialForANewClient() throws IOException {
        startServer(null);
        int limit = ApiLimits.getMaxConnectionCount(HEAP_BYTES);
        String request = createHead("GET", "/v1/credential", "Accept: */*");
        assertThat(readHead(send(request))).startsWith("HTTP/1.1 200");
        for (int index = 1; index < limit; index++) {
            send("");
        }
        await().until(() -> getGauge("connections") == limit);

        assertThat(readHead(send(request))).startsWith("HTTP/1.1 200");

        assertThat(sockets.get(1).getInputStream().read()).isEqualTo(-1);
        assertThat(getGauge("connections")).isEqualTo(limit);
    }

    @Test
    void answers503InsteadOf401WhileTheCredentialFileIsUnreadable() throws IOException {
        startServer(null);
        String request = createHead("GET", "/v1/credential", "Accept: */*");
        Path file = directory.resolve("credentials.json");
        String content = Files.readString(file);

        Files.writeString(file, "{");
        await().until(() -> getGauge("credentials") == 0);
        assertThat(readHead(send(request))).startsWith("HTTP/1.1 503");

        Files.writeString(file, content);
        await().until(() -> getGauge("credentials") == 1);
        assertThat(readHead(send(request))).startsWith("HTTP/1.1 200");
    }

    @Test
    void answersPipelinedRequestsOnlyAsFastAsTheClientReads() throws IOException {
        startServer(null);
        int requestCount = 1_000;
        Socket socket = send("GET /openapi.yaml HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(requestCount));

        await().until(() -> getReplyCount() > 0);
        await().during(Duration.ofMillis(500)).until(() -> getReplyCount() < requestCount / 2);

        assertThat(createReader(socket)
                        .lines()
                        .filter(line -> line.equals("HTTP/1.1 200 OK"))
                        .limit(requestCount))
                .hasSize(requestCount);
    }

    @Test
    void answersOversizedAndMalformedHeadsWithProblems() throws IOException {
        startServer(null);

        assertThat(readHead(
                        send(createHead("GET", "/v1/shards", "Padding: " + "x".repeat(ApiLimits.MAX_HEADER_BYTES)))))
                .startsWith("HTTP/1.1 431")
                .contains("application/problem+json")
                .doesNotContain("Session-Token");
        assertThat(readHead(send(createHead("POST", BATCH_PATH, "Content-Length: -1"))))
                .startsWith("HTTP/1.1 400");
        assertThat(readHead(send(createHead("OPTIONS", "*", "Accept: */*")))).startsWith("HTTP/1.1 404");
        assertThat(readHead(send(createHead("GET", "/v1/payouts/%ff", "Accept: */*"))))
                .startsWith("HTTP/1.1 400");
    }

    @Test
    void sendsContinueOnlyForABodyThatItWillRead() throws IOException {
        startServer(null);
        String expect = "Expect: 100-continue\r\nContent-Length: ";

        assertThat(readHead(send(createHead("POST", BATCH_PATH, expect + 100)))).startsWith("HTTP/1.1 100");
        assertThat(readHead(send(createHead("POST", BATCH_PATH, expect + (1L << 40)))))
                .startsWith("HTTP/1.1 413");
    }

    @Test
    void servesEveryConsoleFile() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/main/resources/console"))) {
            assertThat(new StaticFiles().getPaths())
                    .containsAll(files.map(file ->
                                    "/console/" + file.getFileName().toString().replace("index.html", ""))
                            .toList());
        }
    }

    private void startServer(KeyCertOptions tls) throws IOException {
        CredentialFile file = new CredentialFile(directory.resolve("credentials.json"));
        token = file.add("tester", Role.OPERATOR);
        try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = probe.getLocalPort();
        }
        List<ProcessSpec> processes = List.of(
                new ProcessSpec("router", ProcessKind.ROUTER, "east", ProcessSpec.NO_SHARD, ""),
                new ProcessSpec("node", ProcessKind.NODE, "east", 0, ""));
        Topology topology = new Topology("test", List.of("group"), processes, false, Map.of());
        environment =
                new Environment("router", loop, new DisconnectedNetwork(), new Random(1), () -> topology, metrics);
        Router router = new Router(environment);
        server = new ApiServer(vertx, new ApiConfig("127.0.0.1", port, tls, file), metrics, HEAP_BYTES);
        Future.<Integer>future(listening -> context.runOnContext(
                        _ -> server.listen(environment, router, new HealthMonitor(environment, router, ""))
                                .onComplete(listening)))
                .await();
    }

    private String createHead(String method, String path, String header) {
        return "%s %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n"
                .formatted(method, path, token, header);
    }

    private Socket send(String text) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        sockets.add(socket);
        socket.setSoTimeout(10_000);
        socket.getOutputStream().write(text.getBytes(StandardCharsets.ISO_8859_1));
        return socket;
    }

    private static BufferedReader createReader(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.ISO_8859_1));
    }

    private static String readHead(Socket socket) throws IOException {
        return createReader(socket).lines().takeWhile(line -> !line.isEmpty()).collect(Collectors.joining("\n"));
    }

    private long getGauge(String name) {
        return (long) metrics.get("payoutdb.http." + name).gauge().value();
    }

    private long getReplyCount() {
        return metrics.find("payoutdb.http.requests").timers().stream()
                .mapToLong(timer -> timer.count())
                .sum();
    }

    private static final class DisconnectedNetwork implements Network {
        @Override
        public void send(String peer, Envelope envelope) {}

        @Override
        public void keepConnected(String peer) {}

        @Override
        public void setReceiver(Receiver receiver) {}
    }
}
