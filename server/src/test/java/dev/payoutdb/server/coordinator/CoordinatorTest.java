package dev.payoutdb.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.ClusterRecords;
import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.ReadCluster;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.core.proto.TakeEpoch;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.Topology;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CoordinatorTest implements Network, EventLoop, CoordinationStore {
    private static final ShardRecord RECORD = ShardRecord.newBuilder()
            .setGrant(EpochGrant.newBuilder().setEpoch(4))
            .build();

    private final List<Envelope> replies = new ArrayList<>();
    private final List<Boolean> quorumWriteFlags = new ArrayList<>();
    private final List<Runnable> heldReads = new ArrayList<>();
    private final List<Runnable> timers = new ArrayList<>();
    private boolean holdsReads;
    private Receiver receiver;
    private boolean continuous;

    @BeforeEach
    void startCoordinator() {
        Topology topology = new Topology("test", List.of("g", "g", "g"), List.of(), false, Map.of());
        new Coordinator(
                        new Environment(
                                "coordinator", this, this, new Random(1), () -> topology, new SimpleMeterRegistry()),
                        this,
                        ClusterRecords.getDefaultInstance(),
                        _ -> {})
                .start();
        // The poll of the sites is tested in the simulation.
        timers.clear();
    }

    @Test
    void readReturnsRequestedShardsAndContinuityFromBeforeRead() {
        sendRequest(
                1,
                CoordinatorRequest.newBuilder()
                        .setReadCluster(ReadCluster.newBuilder().setThroughQuorumWrite(true)));
        sendRequest(2, CoordinatorRequest.newBuilder().setReadCluster(ReadCluster.newBuilder()));
        sendRequest(
                2,
                CoordinatorRequest.newBuilder()
                        .setReadCluster(ReadCluster.newBuilder().setAllShards(true)));
        assertThat(quorumWriteFlags).containsExactly(true, false, false);
        assertThat(replies).extracting(Envelope::getRequestId).containsOnly(77L);
        assertThat(replies)
                .extracting(reply -> reply.getCoordinatorReply().getShardsMap().keySet())
                .containsExactly(Set.of(1), Set.of(), Set.of(0, 1));
        assertThat(replies)
                .extracting(reply -> reply.getCoordinatorReply().getContinuous())
                .containsExactly(false, true, true);
    }

    @Test
    void requestsDuringReadShareNextRead() {
        holdsReads = true;
        for (int shard = 0; shard < 3; shard++) {
            sendRequest(shard, CoordinatorRequest.newBuilder().setReadCluster(ReadCluster.newBuilder()));
        }
        heldReads.getFirst().run();
        assertThat(replies).extracting(Envelope::getShard).containsExactly(0);

        heldReads.getLast().run();
        assertThat(replies).extracting(Envelope::getShard).containsExactly(0, 1, 2);
        assertThat(heldReads).hasSize(2);
        assertThat(timers).isEmpty();
    }

    @Test
    void answersRequestWhenPrecedingReadNeverCompletes() {
        holdsReads = true;
        sendRequest(0, CoordinatorRequest.newBuilder().setReadCluster(ReadCluster.newBuilder()));
        sendRequest(1, CoordinatorRequest.newBuilder().setReadCluster(ReadCluster.newBuilder()));
        timers.getFirst().run();
        heldReads.getLast().run();

        assertThat(replies).extracting(Envelope::getShard).containsExactly(1);
    }

    @Test
    void ignoresInvalidRequests() {
        CoordinatorRequest.Builder takeEpoch = CoordinatorRequest.newBuilder()
                .setTakeEpoch(TakeEpoch.newBuilder().setRecord(RECORD));
        sendRequest(3, takeEpoch);
        sendRequest(0, CoordinatorRequest.newBuilder().setTakeEpoch(TakeEpoch.newBuilder()));
        sendRequest(0, CoordinatorRequest.newBuilder().setDeclareSite(DeclareSite.newBuilder()));
        sendRequest(0, CoordinatorRequest.newBuilder());
        assertThat(replies).isEmpty();
        sendRequest(2, takeEpoch);
        assertThat(replies.getFirst().getCoordinatorReply().getShardsMap()).isEqualTo(Map.of(2, RECORD));
    }

    private void sendRequest(int shard, CoordinatorRequest.Builder request) {
        receiver.receive(
                "node",
                Envelope.newBuilder()
                        .setShard(shard)
                        .setRequestId(77)
                        .setCoordinatorRequest(request)
                        .build());
    }

    @Override
    public void takeEpoch(int shard, ShardRecord record, Consumer<ShardRecord> onResult) {
        onResult.accept(record);
    }

    @Override
    public void declareSite(DeclareSite declaration, Runnable onStored) {
        onStored.run();
    }

    @Override
    public void readCluster(boolean throughQuorumWrite, Consumer<CoordinatorReply> onResult) {
        quorumWriteFlags.add(throughQuorumWrite);
        continuous = true;
        CoordinatorReply cluster = CoordinatorReply.newBuilder()
                .putShards(0, RECORD)
                .putShards(1, RECORD)
                .build();
        if (holdsReads) {
            heldReads.add(() -> onResult.accept(cluster));
        } else {
            onResult.accept(cluster);
        }
    }

    @Override
    public boolean isContinuous() {
        return continuous;
    }

    @Override
    public void send(String peer, Envelope envelope) {
        replies.add(envelope);
    }

    @Override
    public void keepConnected(String peer) {}

    @Override
    public void setReceiver(Receiver receiver) {
        this.receiver = receiver;
    }

    @Override
    public long nanoTime() {
        return 0;
    }

    @Override
    public long currentTimeMillis() {
        return 0;
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public Cancellable schedule(long delayMs, Runnable task) {
        timers.add(task);
        return () -> timers.remove(task);
    }

    @Override
    public void executeBlocking(Runnable work, Runnable onComplete) {
        throw new UnsupportedOperationException();
    }
}
