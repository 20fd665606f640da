package dev.payoutdb.server.gateway;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.BatchQuery;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Handover;
import dev.payoutdb.core.proto.History;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Pull;
import dev.payoutdb.core.proto.PullId;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A gateway between a fake bank and a test that plays the nodes, two for each shard. */
final class GatewayFixture {
    record Sent(String peer, Envelope envelope) {}

    final ManualLoop loop = new ManualLoop();
    final FakeBank bank = new FakeBank(loop);
    final MemoryRows rows = new MemoryRows();
    final List<Sent> sent = new ArrayList<>();
    final Topology topology;
    Consumer<Sent> onSend = sent::add;
    /** The adapter that the gateway uses. Replacing it acts like a change of the token or of the URL. */
    BankProvider adapter = bank;

    String providerId = "bank";
    Gateway gateway;
    Conditions conditions;

    private final Random random = new Random(1);
    private Network.Receiver receiver;
    private History history = History.getDefaultInstance();

    GatewayFixture(int shardCount, Map<Setting, Long> settings) {
        List<ProcessSpec> nodes = new ArrayList<>();
        for (int shard = 0; shard < shardCount; shard++) {
            nodes.add(new ProcessSpec(getPrimary(shard, 1), ProcessKind.NODE, "east", shard, ""));
            nodes.add(new ProcessSpec(getPrimary(shard, 2), ProcessKind.NODE, "west", shard, ""));
        }
        topology = new Topology("test", Collections.nCopies(shardCount, "group"), nodes, false, settings);
        startIncarnation();
    }

    static String getPrimary(int shard, long epoch) {
        return "node-%d-%d".formatted(shard, (epoch + 1) % 2);
    }

    static ByteString createBody(String key) {
        return PayoutRequest.newBuilder()
                .setIdempotencyKey(key)
                .setAccountId("account-" + key)
                .setAmountMinor(100)
                .setCurrency("USD")
                .build()
                .toByteString();
    }

    /** Starts a gateway on the flushed rows. The previous one receives nothing more. */
    void startIncarnation() {
        rows.dropUnflushedWrites();
        Network network = new Network() {
            @Override
            public void send(String peer, Envelope envelope) {
                onSend.accept(new Sent(peer, envelope));
            }

            @Override
            public void keepConnected(String peer) {}

            @Override
            public void setReceiver(Receiver newReceiver) {
                receiver = newReceiver;
            }
        };
        Environment environment =
                new Environment("gateway", loop, network, random, () -> topology, new SimpleMeterRegistry());
        conditions = environment.conditions();
        gateway = new Gateway(environment, createProviderSource(), rows);
        gateway.start();
    }

    private ProviderSource createProviderSource() {
        return new ProviderSource() {
            @Override
            public SequencedMap<String, BankProvider> getProviders() {
                return new LinkedHashMap<>(Map.of(providerId, adapter));
            }

            @Override
            public boolean isSameBank(String firstId, String secondId) {
                return firstId.equals(secondId) || List.of("bank", "alias").containsAll(List.of(firstId, secondId));
            }
        };
    }

    void setHistoryId(long id) {
        history = History.newBuilder().setId(id).build();
    }

    void deliver(int shard, long epoch, Envelope.Builder envelope) {
        receiver.receive(
                getPrimary(shard, epoch),
                envelope.setShard(shard).setHistory(history).build());
    }

    void announcePrimary(int shard, long epoch) {
        deliver(
                shard,
                epoch,
                Envelope.newBuilder()
                        .setNodeStatus(NodeStatus.newBuilder().setEpoch(epoch).setPrimary(getPrimary(shard, epoch))));
    }

    /** Runs until the gateway sends a pull. */
    Pull awaitPull() {
        for (int elapsedMs = 0; elapsedMs < 3_000; elapsedMs++) {
            List<Sent> pulls = takeSent(Envelope.MessageCase.PULL);
            if (!pulls.isEmpty()) {
                return pulls.getLast().envelope().getPull();
            }
            loop.advance(1);
        }
        throw new AssertionError("The gateway sent no pull within 3000 ms");
    }

    List<Sent> takeSent(Envelope.MessageCase type) {
        List<Sent> matches = sent.stream()
                .filter(message -> message.envelope().getMessageCase() == type)
                .toList();
        sent.removeIf(message -> message.envelope().getMessageCase() == type);
        return matches;
    }

    /** Hands a batch of shard 0 over. */
    void handOver(Pull pull, long position, long floorSequence, String... keys) {
        Handover.Builder handover = Handover.newBuilder()
                .setPull(pull.getPull())
                .setBatchPosition(position)
                .setFloorSequence(floorSequence)
                .addAllBodies(Stream.of(keys).map(GatewayFixture::createBody).toList());
        deliver(0, pull.getEpoch(), Envelope.newBuilder().setHandover(handover));
    }

    /** Asks about a pull of shard 0. */
    PullStatus query(long epoch, PullId pull) {
        deliver(
                0,
                epoch,
                Envelope.newBuilder()
                        .setBatchQuery(BatchQuery.newBuilder().setEpoch(epoch).addPulls(pull)));
        return sent.removeLast().envelope().getBatchReport().getStatuses(0);
    }

    List<PullStatus> takeReports() {
        return takeSent(Envelope.MessageCase.BATCH_REPORT).stream()
                .flatMap(message -> message.envelope().getBatchReport().getStatusesList().stream())
                .toList();
    }
}
