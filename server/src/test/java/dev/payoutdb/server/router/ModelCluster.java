package dev.payoutdb.server.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.core.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A real router in the east, over two model shards. Nodes 0, 2 and 3 are in the east, and 1 and 4 in the west. */
final class ModelCluster {
    static final String ROUTER = "router-east";
    static final SessionToken NO_TOKEN = SessionToken.createEmpty("model");
    static final ShardMap SHARD_MAP = new ShardMap(2);

    final VirtualRuntime runtime;
    final Router router;
    final ShardHints hints = new ShardHints();
    final List<ModelShard> shards = new ArrayList<>();

    ModelCluster(long seed, Map<Setting, Long> settings) {
        this(seed, settings, false);
    }

    /** If {@code isBatching}, the router holds its reads and writes back to send them together, as it does under load. */
    ModelCluster(long seed, Map<Setting, Long> settings, boolean isBatching) {
        List<ProcessSpec> processes = new ArrayList<>();
        processes.add(new ProcessSpec(ROUTER, ProcessKind.ROUTER, "east", ProcessSpec.NO_SHARD, ""));
        for (int index = 0; index < 10; index++) {
            String site = index % 5 == 1 || index % 5 == 4 ? "west" : "east";
            processes.add(
                    new ProcessSpec("node-" + index / 5 + "-" + index % 5, ProcessKind.NODE, site, index / 5, ""));
        }
        Topology topology = new Topology("model", List.of("a", "a"), processes, false, settings);
        runtime = new VirtualRuntime(topology, seed);
        Environment environment = runtime.createEnvironment(ROUTER);
        router = new Router(
                isBatching
                        ? environment.withNetwork(new SharedConnections(List.of(environment), () -> true).getNetwork(0))
                        : environment,
                hints,
                () -> isBatching);
        router.start();
        for (int index = 0; index < 2; index++) {
            ModelShard shard = new ModelShard(runtime);
            topology.getNodes(index).forEach(process -> shard.nodes.add(new ModelNode(runtime, process, shard)));
            shards.add(shard);
            failOver(index, 0, false);
        }
        runtime.runFor(2_000);
    }

    ModelCluster() {
        this(1, Map.of());
    }

    ModelNode getNode(int shard, int index) {
        return shards.get(shard).nodes.get(index);
    }

    void failOver(int shard, int nodeIndex, boolean forced) {
        shards.get(shard).promote(getNode(shard, nodeIndex), forced);
        shards.get(shard).nodes.forEach(ModelNode::learnEpoch);
    }

    /** Applies all that is committed, and then stops or resumes replication to every follower. */
    void setStalled(boolean stalled) {
        runtime.runFor(50);
        shards.forEach(shard -> shard.nodes.forEach(node -> node.stalled = stalled));
    }

    /** Returns a key or an account ID that begins with {@code prefix} and hashes to {@code shard}. */
    static String createId(String prefix, int shard) {
        return IntStream.range(0, 100)
                .mapToObj(suffix -> prefix + "-" + suffix)
                .filter(id -> SHARD_MAP.getAccountShard(id) == shard)
                .findFirst()
                .orElseThrow();
    }

    static PayoutRequest createPayout(String key, String accountId, long amountMinor) {
        return PayoutRequest.newBuilder()
                .setCurrency("USD")
                .setDestination(Destination.newBuilder()
                        .setRoutingNumber("011000015")
                        .setAccountNumber("123")
                        .setHolderName("Zoë"))
                .setIdempotencyKey(key)
                .setAccountId(accountId)
                .setAmountMinor(amountMinor)
                .build();
    }

    static ReadOptions withBudget(long maxStalenessMs) {
        return new ReadOptions(NO_TOKEN, OptionalLong.of(maxStalenessMs));
    }

    static ReadOptions withToken(SessionToken token) {
        return new ReadOptions(token, OptionalLong.empty());
    }

    static <T> T getValue(Result<T> result) {
        assertThat(result).isInstanceOf(Result.Success.class);
        return ((Result.Success<T>) result).value();
    }

    static <T> RouterError getError(Result<T> result) {
        assertThat(result).isInstanceOf(Result.Failure.class);
        return ((Result.Failure<T>) result).error();
    }

    /** Starts {@code call}, and runs the cluster until its callback has run. */
    <T> T await(Consumer<Consumer<T>> call) {
        List<T> responses = new ArrayList<>();
        call.accept(responses::add);
        for (int elapsedMs = 0; responses.isEmpty() && elapsedMs < 30_000; elapsedMs++) {
            runtime.runFor(1);
        }
        assertThat(responses).hasSize(1);
        return responses.getFirst();
    }

    BatchResponse<WrittenPayout> write(SessionToken token, PayoutRequest... payouts) {
        return await(callback -> router.writePayouts(List.of(payouts), token, callback));
    }

    /** Writes one payout, and returns the session's token. Its first read needs its claim, as on another router. */
    SessionToken pay(String key, String accountId) {
        BatchResponse<WrittenPayout> response = write(NO_TOKEN, createPayout(key, accountId, 100));
        getValue(response.results().getFirst());
        hints.removeShard(key);
        return response.token();
    }

    Response<StoredAccount> readAccount(String accountId, ReadOptions options) {
        return await(callback -> router.readAccount(accountId, options, callback));
    }

    Response<StoredPayout> readPayout(String key, ReadOptions options) {
        return await(callback -> router.readPayout(key, null, options, callback));
    }
}
