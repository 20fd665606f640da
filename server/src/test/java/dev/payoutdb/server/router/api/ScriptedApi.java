package dev.payoutdb.server.router.api;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.ReadQuery;
import dev.payoutdb.core.proto.ReadResult;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.api.health.HealthMonitor;
import dev.payoutdb.server.security.CredentialFile;
import dev.payoutdb.server.security.Role;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The real HTTP API and router, over two primaries whose replies to operator requests a test chooses. */
final class ScriptedApi implements AutoCloseable, Network {
    /** Returns the reply of a shard to a request. */
    volatile BiFunction<Integer, AdminRequest, AdminReply.Builder> primaries = (_, _) -> createReply(1);

    /** The reply to every request for the coordinator, which is silent while this is null. */
    volatile CoordinatorReply coordinatorReply;

    /** Returns the result of a client's read. The primaries ignore reads while this is null. */
    volatile Function<ReadQuery, ReadResult.Builder> readHandler;

    /** Delays the replies of shard 1 to operator requests. */
    volatile long secondShardDelayMs;

    private final Vertx vertx = Vertx.vertx();
    private final Context context = vertx.getOrCreateContext();
    final ManualTimeoutLoop loop = new ManualTimeoutLoop(vertx, context);
    private final HttpClient client = HttpClient.newHttpClient();
    private final String token;
    private final int port;
    private Receiver receiver;

    ScriptedApi(Path directory) throws IOException {
        CredentialFile file = new CredentialFile(directory.resolve("credentials.json"));
        token = file.add("tester", Role.OPERATOR);
        List<ProcessSpec> processes = List.of(
                new ProcessSpec("router", ProcessKind.ROUTER, "east", ProcessSpec.NO_SHARD, ""),
                new ProcessSpec("coordinator", ProcessKind.COORDINATOR, "east", ProcessSpec.NO_SHARD, ""),
                new ProcessSpec("node-0", ProcessKind.NODE, "east", 0, ""),
                new ProcessSpec("node-1", ProcessKind.NODE, "east", 1, ""));
        Topology topology = new Topology("test", List.of("group", "group"), processes, false, Map.of());
        MeterRegistry metrics = new SimpleMeterRegistry();
        Environment environment = new Environment("router", loop, this, new Random(1), () -> topology, metrics);
        Router router = new Router(environment);
        ApiServer server = new ApiServer(vertx, new ApiConfig("127.0.0.1", 0, null, file), metrics);
        port = Future.<Integer>future(listening -> context.runOnContext(_ -> {
                    router.start();
                    server.listen(environment, router, new HealthMonitor(environment, router, ""))
                            .onComplete(listening);
                }))
                .await();
    }

    /** Returns a successful reply of a primary that has applied a record of {@code epoch}. */
    static AdminReply.Builder createReply(long epoch) {
        return AdminReply.newBuilder().setApplied(Protos.createPoint(epoch, 10 * epoch));
    }

    static AdminReply.Builder createRefusal(AdminResult.Code code) {
        return AdminReply.newBuilder().setResult(AdminResult.newBuilder().setCode(code));
    }

    HttpResponse<String> get(String path, String sessionToken) throws IOException, InterruptedException {
        return sendRequest(path, HttpRequest.newBuilder().header("Session-Token", sessionToken));
    }

    HttpResponse<String> post(String path, String body) throws IOException, InterruptedException {
        return sendRequest(path, HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    HttpResponse<String> postAction(String path, String body, String actionId)
            throws IOException, InterruptedException {
        return sendRequest(
                path,
                HttpRequest.newBuilder()
                        .header("Payoutdb-Action-Id", actionId)
                        .POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    InputStream openStream(String path) throws IOException, InterruptedException {
        return client.send(buildRequest(path, HttpRequest.newBuilder()), HttpResponse.BodyHandlers.ofInputStream())
                .body();
    }

    HttpResponse<String> sendRequest(String path, HttpRequest.Builder request)
            throws IOException, InterruptedException {
        return client.send(buildRequest(path, request), HttpResponse.BodyHandlers.ofString());
    }

    private HttpRequest buildRequest(String path, HttpRequest.Builder request) {
        return request.uri(URI.create("http://127.0.0.1:" + port + path))
                .header("Authorization", "Bearer " + token)
                .build();
    }

    @Override
    public void send(String peer, Envelope request) {
        Envelope.Builder reply = Protos.createReply(request);
        if (request.hasStatusQuery()) {
            reply.setNodeStatus(NodeStatus.newBuilder()
                    .setRole(NodeStatus.Role.PRIMARY)
                    .setEpoch(1)
                    .setPrimary(peer));
        } else if (request.hasAdminRequest()) {
            reply.setAdminReply(primaries.apply(request.getShard(), request.getAdminRequest()));
        } else if (request.hasReadRequest() && readHandler != null) {
            List<ReadQuery> queries = request.getReadRequest().getQueriesList();
            for (int index = 0; index < queries.size(); index++) {
                reply.getReadReplyBuilder()
                        .addResults(readHandler.apply(queries.get(index)).setIndex(index));
            }
        } else if (request.hasCoordinatorRequest() && coordinatorReply != null) {
            reply.setCoordinatorReply(coordinatorReply);
        } else {
            return;
        }
        if (request.hasAdminRequest() && request.getShard() == 1 && secondShardDelayMs > 0) {
            loop.schedule(secondShardDelayMs, () -> receiver.receive(peer, reply.build()));
        } else {
            context.runOnContext(_ -> receiver.receive(peer, reply.build()));
        }
    }

    @Override
    public void keepConnected(String peer) {}

    @Override
    public void setReceiver(Receiver newReceiver) {
        receiver = newReceiver;
    }

    @Override
    public void close() {
        client.close();
        vertx.close().await();
    }
}
