package dev.payoutdb.server.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.ReadQuery;
import dev.payoutdb.core.proto.ReadReply;
import dev.payoutdb.core.proto.ReadRequest;
import dev.payoutdb.core.proto.WriteReply;
import dev.payoutdb.core.proto.WriteRequest;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedConnectionsTest {
    /** A node of shard 1, whose owner is loop 1. */
    private static final String NODE = "node-1-2";

    /** One loop's own connections, and the request IDs of the messages that its router got. */
    private static final class RecordingNetwork implements Network {
        final List<Long> sentIds = new ArrayList<>();
        final List<Long> deliveredIds = new ArrayList<>();
        final Set<String> connectedPeers = new HashSet<>();
        Receiver receiver = (_, _) -> {};

        @Override
        public void send(String peer, Envelope envelope) {
            sentIds.add(envelope.getRequestId());
        }

        @Override
        public void keepConnected(String peer) {
            connectedPeers.add(peer);
        }

        @Override
        public boolean isConnected(String peer) {
            return connectedPeers.contains(peer);
        }

        @Override
        public void setReceiver(Receiver receiver) {
            this.receiver = receiver;
        }
    }

    private final VirtualRuntime runtime = new ModelCluster().runtime;
    private final Environment environment = runtime.createEnvironment("loops");
    private final RecordingNetwork other = new RecordingNetwork();
    private final RecordingNetwork owner = new RecordingNetwork();
    private final SharedConnections connections = new SharedConnections(
            List.of(environment.withNetwork(other), environment.withNetwork(owner)), () -> this.batching);

    private boolean batching;

    @BeforeEach
    void installReceivers() {
        connections.getNetwork(0).setReceiver((_, envelope) -> other.deliveredIds.add(envelope.getRequestId()));
        connections.getNetwork(1).setReceiver((_, envelope) -> owner.deliveredIds.add(envelope.getRequestId()));
        runtime.runFor(0);
    }

    @Test
    void connectsOnlyTheOwner() {
        connections.getNetwork(0).keepConnected(NODE);
        runtime.runFor(0);

        assertThat(owner.connectedPeers).containsExactly(NODE);
        assertThat(other.connectedPeers).isEmpty();
    }

    @Test
    void returnsEveryReplyToItsSenderAlone() {
        sendRead(0, 7);
        sendRead(1, 8);
        receiveReadReply(8);
        receiveReadReply(7);
        receiveReadReply(7);

        assertThat(owner.sentIds).containsExactly(7L, 8L);
        assertThat(other.sentIds).isEmpty();
        assertThat(other.deliveredIds).containsExactly(7L, 7L);
        assertThat(owner.deliveredIds).containsExactly(8L);
    }

    @Test
    void givesAPushedStatusToAllLoops() {
        receiveAtOwner(createEnvelope(0).setNodeStatus(NodeStatus.getDefaultInstance()));

        assertThat(other.deliveredIds).containsExactly(0L);
        assertThat(owner.deliveredIds).containsExactly(0L);
    }

    @Test
    void givesTheReplyToAForgottenRequestToAllLoops() {
        for (int requestId = 1; requestId <= 2 * SharedConnections.REMEMBERED_REQUEST_COUNT + 1; requestId++) {
            sendRead(0, requestId);
        }
        receiveReadReply(1);
        receiveReadReply(SharedConnections.REMEMBERED_REQUEST_COUNT + 1);

        assertThat(other.deliveredIds).hasSize(2);
        assertThat(owner.deliveredIds).containsExactly(1L);
    }

    @Test
    void sendsTheReadsOfAnIntervalTogetherWhileBatching() {
        batching = true;
        sendRead(0, 1);
        sendRead(0, 2);
        runtime.runFor(SharedConnections.READ_INTERVAL_FACTOR - 1);
        sendRead(1, 3);
        assertThat(owner.sentIds).containsExactly(1L);

        runtime.runFor(1);

        assertThat(owner.sentIds).containsExactly(1L, 2L, 3L);
    }

    @Test
    void sendsALargeReadOnItsOwnConnectionWithoutBatching() {
        other.connectedPeers.add(NODE);
        connections
                .getNetwork(0)
                .send(
                        NODE,
                        createEnvelope(1)
                                .setReadRequest(ReadRequest.newBuilder()
                                        .addAllQueries(Collections.nCopies(
                                                SharedConnections.MIN_LARGE_READ_QUERY_COUNT,
                                                ReadQuery.getDefaultInstance())))
                                .build());

        assertThat(other.sentIds).containsExactly(1L);
        assertThat(owner.sentIds).isEmpty();
    }

    @Test
    void sendsAWriteThroughTheOwnerOnlyUntilItsLoopIsConnected() {
        batching = true;
        send(0, createEnvelope(1).setWriteRequest(WriteRequest.getDefaultInstance()));
        send(0, createEnvelope(2).setWriteRequest(WriteRequest.getDefaultInstance()));
        receiveAtOwner(createEnvelope(1).setWriteReply(WriteReply.getDefaultInstance()));

        assertThat(owner.sentIds).containsExactly(1L);
        assertThat(other.sentIds).containsExactly(2L);
        assertThat(other.deliveredIds).containsExactly(1L);
    }

    @Test
    void sendsOperatorRequestsOnTheLoopsOwnConnection() {
        send(0, createEnvelope(1).setAdminRequest(AdminRequest.getDefaultInstance()));

        assertThat(other.sentIds).containsExactly(1L);
    }

    private static Envelope.Builder createEnvelope(long requestId) {
        return Envelope.newBuilder().setShard(1).setRequestId(requestId);
    }

    private void sendRead(int loopIndex, long requestId) {
        send(loopIndex, createEnvelope(requestId).setReadRequest(ReadRequest.getDefaultInstance()));
    }

    private void send(int loopIndex, Envelope.Builder envelope) {
        connections.getNetwork(loopIndex).send(NODE, envelope.build());
        runtime.runFor(0);
    }

    private void receiveReadReply(long requestId) {
        receiveAtOwner(createEnvelope(requestId).setReadReply(ReadReply.getDefaultInstance()));
    }

    private void receiveAtOwner(Envelope.Builder envelope) {
        owner.receiver.receive(NODE, envelope.build());
        runtime.runFor(0);
    }
}
