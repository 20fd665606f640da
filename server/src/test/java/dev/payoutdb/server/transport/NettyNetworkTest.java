package dev.payoutdb.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.ChunkPage;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Fetch;
import dev.payoutdb.core.proto.FetchReply;
import dev.payoutdb.core.proto.Handover;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.Relay;
import dev.payoutdb.core.proto.StatusQuery;
import dev.payoutdb.core.proto.WitnessAppend;
import dev.payoutdb.core.proto.WitnessAppendReply;
import dev.payoutdb.core.proto.WriteRequest;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.version.ClusterVersion;
import dev.payoutdb.core.version.VersionRange;
import dev.payoutdb.server.config.Address;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.TestTopologies;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.protocol.RelayNetwork;
import dev.payoutdb.server.security.DeploymentSecrets;
import dev.payoutdb.server.security.Pem;
import dev.payoutdb.server.security.ProcessSecrets;
import dev.payoutdb.server.transport.TestPeer.Received;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NettyNetworkTest {
    private static final String EAST = "node-0-0";
    private static final String WEST = "node-0-1";
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Envelope QUERY = Envelope.newBuilder()
            .setStatusQuery(StatusQuery.getDefaultInstance())
            .build();
    private static final Envelope STATUS =
            Envelope.newBuilder().setNodeStatus(NodeStatus.getDefaultInstance()).build();

    private final TopologyFile topology = TestTopologies.createTopology(2);
    private final List<TestPeer> peers = new ArrayList<>();

    @TempDir
    Path secretsDirectory;

    @BeforeEach
    void generateSecrets() {
        DeploymentSecrets.generate(topology, secretsDirectory, null);
    }

    @AfterEach
    void closePeers() {
        peers.forEach(TestPeer::close);
        assertThat(peers).allSatisfy(peer -> assertThat(peer.fatalError).isNotDone());
    }

    @Test
    void deliversInOrderWhatWasSentWhileConnecting() throws Exception {
        TestPeer west = startPeer(WEST);
        TestPeer east = startPeer(EAST);
        for (int id = 1; id <= 500; id++) {
            east.send(WEST, QUERY.toBuilder().setRequestId(id).build());
        }
        for (int id = 1; id <= 500; id++) {
            assertThat(west.waitForMessage().envelope().getRequestId()).isEqualTo(id);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {WEST, "witness-east"})
    void announcesAFinalizedVersionAheadOfTheNextMessage(String receiverName) throws Exception {
        ClusterVersion senderVersion = new ClusterVersion(new VersionRange(6, 7), 0, _ -> {});
        ClusterVersion receiverVersion = new ClusterVersion(new VersionRange(6, 7), 0, _ -> {});
        TestPeer receiver = startPeer(receiverName, receiverVersion);
        TestPeer sender = startPeer(EAST, senderVersion);
        Envelope message =
                Envelope.newBuilder().setFetch(Fetch.getDefaultInstance()).build();
        sender.send(receiverName, message);
        assertThat(receiver.waitForMessage().envelope()).isEqualTo(message);
        assertThat(receiverVersion.getVersionInEffect()).isEqualTo(6);

        senderVersion.finalizeVersion(7);
        sender.send(receiverName, message);

        assertThat(receiver.waitForMessage().envelope()).isEqualTo(message);
        assertThat(receiverVersion.getVersionInEffect()).isEqualTo(7);
    }

    @Test
    void refusesAPeerThatLacksTheFinalizedVersionAndTellsItWhy() throws Exception {
        TestPeer finalized = startPeer(WEST, new ClusterVersion(new VersionRange(6, 7), 7, _ -> {}));
        TestPeer old = startPeer(EAST, new ClusterVersion(new VersionRange(6, 6), 0, _ -> {}));

        await().atMost(TIMEOUT).until(() -> {
            old.send(WEST, QUERY);
            return old.exitMessage.isDone() && finalized.countClosed("rejected") > 0;
        });

        assertThat(old.exitMessage.join()).contains("node-0-1 has finalized cluster_version=7");
        assertThat(finalized.received).isEmpty();
        assertThat(finalized.exitMessage).isNotDone();
        Conditions conditions = new Conditions();
        conditions.addSource(finalized.network.getVersionGuard()::reportRefusals);
        assertThat(conditions.collect())
                .extracting(condition -> condition.getCode() + " " + condition.getSubject())
                .containsExactly("version_refused " + EAST);
    }

    @Test
    void repliesToEachLoopOfARouterOverItsOwnConnection() throws Exception {
        TestPeer node = startPeer(EAST);
        for (String loopName : List.of("router#0", "router#1")) {
            TestPeer router = startPeer(loopName);
            router.send(EAST, QUERY);
            assertThat(node.waitForMessage()).isEqualTo(new Received(loopName, QUERY));
            node.send(loopName, STATUS);
            assertThat(router.waitForMessage()).isEqualTo(new Received(EAST, STATUS));
        }
        node.send("router#2", STATUS);
        await().atMost(TIMEOUT).until(() -> node.countDropped("unreachable") == 1);
    }

    @Test
    void compressesALargeMessageBetweenSitesAndCarriesAnIncompressibleOne() throws Exception {
        TestPeer west = startPeer(WEST);
        TestPeer east = startPeer(EAST);
        Envelope zeros = createFetchReply(new byte[4 << 20]);
        east.send(WEST, zeros);
        assertThat(west.waitForMessage().envelope().equals(zeros)).isTrue();
        assertThat(east.countSentBytes()).isLessThan(64 << 10);

        Envelope random = createFetchReply(createRandomBytes(Network.MAX_MESSAGE_BYTES - 100));
        east.send(WEST, random);
        assertThat(west.waitForMessage().envelope().equals(random)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {EAST, WEST})
    void carriesPagesInOrderBetweenAWitnessAndANodeAcrossARestart(String nodeName) throws Exception {
        String witnessName = topology.toTopology()
                .getProcesses(ProcessKind.WITNESS)
                .getFirst()
                .name();
        TestPeer node = startPeer(nodeName);
        for (int startCount = 0; startCount < 2; startCount++) {
            TestPeer witness = startPeer(witnessName);
            node.send(
                    witnessName,
                    Envelope.newBuilder()
                            .setChunkRead(ChunkRead.getDefaultInstance())
                            .build());
            assertThat(witness.waitForMessage().envelope().hasChunkRead()).isTrue();
            // The witness dials back, and then sends on that connection. Only each connection keeps the order.
            await().atMost(TIMEOUT).until(() -> witness.hasDialed(nodeName, node));
            List<Envelope> pages = new ArrayList<>();
            for (int size = 1; size < 4 << 20; size *= 3) {
                LogChunk.Builder chunk = LogChunk.newBuilder()
                        .setBodies(ByteString.copyFrom(size % 4 == 1 ? new byte[size] : createRandomBytes(size)));
                pages.add(Envelope.newBuilder()
                        .setChunkPage(ChunkPage.newBuilder().addChunks(chunk))
                        .build());
                witness.send(nodeName, pages.getLast());
            }
            for (Envelope page : pages) {
                assertThat(node.waitForMessage().envelope().equals(page)).isTrue();
            }
            double closedCount = node.countClosed("disconnected");
            witness.close();
            await().atMost(TIMEOUT).until(() -> node.countClosed("disconnected") >= closedCount + 2);
        }
    }

    @Test
    void dropsAnOversizedMessageAtTheSender() {
        TestPeer east = startPeer(EAST);
        east.send(WEST, createFetchReply(new byte[Network.MAX_MESSAGE_BYTES]));
        await().atMost(TIMEOUT).until(() -> east.countDropped("oversized") == 1);
    }

    @Test
    void rejectsACertificateOfAnotherAuthority(@TempDir Path otherDirectory) throws IOException {
        DeploymentSecrets.generate(topology, otherDirectory, null);
        ProcessSecrets otherSecrets = ProcessSecrets.locate(otherDirectory, EAST);
        // The dialer trusts the listener, so only the listener's check can refuse the connection.
        Files.copy(
                locateSecrets(EAST).getAuthorityCertificate(),
                otherSecrets.getAuthorityCertificate(),
                StandardCopyOption.REPLACE_EXISTING);
        TestPeer west = startPeer(WEST);
        startPeer(topology, EAST, otherSecrets).send(WEST, QUERY);

        await().atMost(TIMEOUT).until(() -> west.countClosed("rejected") > 0);
        assertThat(west.received).isEmpty();
    }

    @Test
    void rejectsADialerWithTheCertificateOfAnotherProcess() {
        TestPeer west = startPeer(WEST);
        startPeer(topology, EAST, locateSecrets("node-1-0")).send(WEST, QUERY);

        await().atMost(TIMEOUT).until(() -> west.countClosed("rejected") > 0);
        assertThat(west.received).isEmpty();
    }

    @Test
    void sendsNothingToAListenerWithTheCertificateOfAnotherProcess() {
        TestPeer west = startPeer(topology, WEST, locateSecrets("node-1-1"));
        TestPeer east = startPeer(EAST);
        east.send(WEST, QUERY);

        await().atMost(TIMEOUT).until(() -> east.countClosed("rejected") > 0 && east.countDropped("unreachable") == 1);
        assertThat(west.received).isEmpty();
    }

    @Test
    void closesAndRefusesTheConnectionsOfARevokedCertificateUntilItIsReplaced() throws Exception {
        TestPeer west = startPeer(WEST);
        TestPeer revoked = startPeer(EAST);
        revoked.send(WEST, QUERY);
        west.waitForMessage();

        west.topologySource.update(revokeCertificate(EAST));
        await().atMost(TIMEOUT).until(() -> west.countClosed("rejected") == 1);
        await().atMost(TIMEOUT).until(() -> {
            revoked.send(WEST, QUERY);
            return west.countClosed("rejected") > 1;
        });
        assertThat(west.received).isEmpty();

        revoked.close();
        DeploymentSecrets.replaceKeys(topology, secretsDirectory, EAST);
        startPeer(EAST).send(WEST, STATUS);
        assertThat(west.waitForMessage()).isEqualTo(new Received(EAST, STATUS));
    }

    @Test
    void leavesAProcessThatStillRunsAtItsOldAddress() throws Exception {
        TestPeer replaced = startPeer(WEST);
        TestPeer east = startPeer(EAST);
        east.send(WEST, QUERY);
        replaced.waitForMessage();

        Address address = TestTopologies.allocateAddress();
        ProcessConfig west = topology.getProcess(WEST);
        ProcessConfig replacement =
                ProcessConfig.createNode(WEST, west.site(), 0, address, address, TestTopologies.allocateAddress());
        TopologyFile moved = topology.withProcesses(topology.processes().stream()
                .map(process -> process.equals(west) ? replacement : process)
                .toList());
        TestPeer successor = startPeer(moved, WEST, locateSecrets(WEST));
        east.topologySource.update(moved);

        await().atMost(TIMEOUT).until(() -> {
            east.send(WEST, QUERY);
            return !successor.received.isEmpty();
        });
    }

    @Test
    void refusesASecondProcessWithThePeersName() throws Exception {
        TestPeer original = startPeer(WEST);
        TestPeer east = startPeer(EAST);
        original.send(EAST, QUERY);
        east.waitForMessage();
        Address address = TestTopologies.allocateAddress();
        TestPeer clone = startPeer(
                TestTopologies.replaceProcess(
                        topology,
                        ProcessConfig.createNode(WEST, "west", 0, address, address, TestTopologies.allocateAddress())),
                WEST,
                locateSecrets(WEST));

        clone.send(EAST, QUERY);
        await().atMost(TIMEOUT).until(() -> east.countClosed("rejected") > 0);
        east.send(WEST, STATUS);

        assertThat(original.waitForMessage()).isEqualTo(new Received(EAST, STATUS));
        assertThat(east.received).isEmpty();
        assertThat(clone.network.isReachableByName()).isFalse();
    }

    @Test
    void sendsNothingToAListenerWithARevokedCertificate() {
        TestPeer west = startPeer(WEST);
        TestPeer east = startPeer(revokeCertificate(WEST), EAST, locateSecrets(EAST));
        east.send(WEST, QUERY);

        await().atMost(TIMEOUT).until(() -> east.countClosed("rejected") > 0 && east.countDropped("unreachable") == 1);
        assertThat(west.received).isEmpty();
    }

    @Test
    void acceptsOnlyTheRelayedMessagesThatTheirSourceHasSent() throws Exception {
        TestPeer gateway = startPeer("gateway");
        TestPeer node = startPeer(EAST);
        TestPeer router = startPeer("router#0");
        Envelope write = Envelope.newBuilder()
                .setWriteRequest(WriteRequest.getDefaultInstance())
                .build();
        forwardRelay(gateway, sendToRelay(router, gateway, EAST, QUERY), node);
        forwardRelay(gateway, sendToRelay(node, gateway, "router#0", STATUS), router);
        Received genuine = sendToRelay(router, gateway, EAST, write);
        Relay relay =
                genuine.envelope().getRelay().toBuilder().setPeer("router#0").build();

        List<Relay.Builder> forgeries = List.of(
                Relay.newBuilder().setPeer("router#0").setContent(write.toByteString()),
                relay.toBuilder().setContent(ByteString.fromHex("ff")),
                relay.toBuilder()
                        .setContent(write.toBuilder().setRequestId(2).build().toByteString()),
                relay.toBuilder().setPeer("router#1"));
        forgeries.forEach(forgery ->
                gateway.send(EAST, Envelope.newBuilder().setRelay(forgery).build()));
        assertThat(forwardRelay(gateway, genuine, node)).isEqualTo(relay);
        assertThat(node.countDropped("unauthorized")).isEqualTo(forgeries.size());

        node.topologySource.update(revokeCertificate("router"));
        gateway.send(EAST, Envelope.newBuilder().setRelay(relay).build());
        await().atMost(TIMEOUT).until(() -> node.countDropped("unauthorized") > forgeries.size());
        assertThat(node.received).isEmpty();
    }

    @Test
    void relaysAMessageThatThisBuildWouldSerializeDifferently() throws Exception {
        TestPeer gateway = startPeer("gateway");
        TestPeer node = startPeer(EAST);
        TestPeer router = startPeer("router#0");
        forwardRelay(gateway, sendToRelay(router, gateway, EAST, QUERY), node);
        forwardRelay(gateway, sendToRelay(node, gateway, "router#0", STATUS), router);
        // The field 999, which this build would write last, precedes an empty write_request.
        ByteString content = ByteString.fromHex("b83e013a00");
        assertThat(Envelope.parseFrom(content).toByteString()).isNotEqualTo(content);

        router.send(
                "gateway",
                Envelope.newBuilder()
                        .setRelay(Relay.newBuilder().setPeer(EAST).setContent(content))
                        .build());

        assertThat(forwardRelay(gateway, gateway.waitForMessage(), node).getContent())
                .isEqualTo(content);
    }

    private static Received sendToRelay(TestPeer source, TestPeer gateway, String destination, Envelope content)
            throws InterruptedException {
        source.loop.execute(
                () -> new RelayNetwork(source.network).send(RelayNetwork.createPath("gateway", destination), content));
        return gateway.waitForMessage();
    }

    @CanIgnoreReturnValue
    private static Relay forwardRelay(TestPeer gateway, Received message, TestPeer destination)
            throws InterruptedException {
        gateway.loop.execute(() -> RelayNetwork.forwardMessage(
                gateway.network, message.peer(), message.envelope().getRelay()));
        return destination.waitForMessage().envelope().getRelay();
    }

    @Test
    void dropsAHandoverFromAnotherShardAndKeepsTheConnection() throws Exception {
        TestPeer gateway = startPeer("gateway");
        TestPeer node = startPeer(EAST);
        Envelope.Builder handover = Envelope.newBuilder().setHandover(Handover.getDefaultInstance());
        node.send("gateway", handover.setShard(1).build());
        node.send("gateway", handover.setShard(0).build());

        assertThat(gateway.waitForMessage().envelope().getShard()).isZero();
        assertThat(gateway.countDropped("unauthorized")).isEqualTo(1);
    }

    /** The headers: oversized, invalid Protobuf, compressed without a length, compressed with an oversized length. */
    @ParameterizedTest
    @ValueSource(ints = {Network.MAX_MESSAGE_BYTES + 1, 8, 0x80000002, 0x80000008})
    void closesOnlyTheConnectionOfAMalformedFrame(int header) throws Exception {
        TestPeer west = startPeer(WEST);
        try (Socket socket = connectRaw(EAST, Lane.CONTROL)) {
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(12)
                            .putInt(header)
                            .putLong(0x7F7F7F7F7F7F7F7FL)
                            .array());
            await().atMost(TIMEOUT).until(() -> west.countClosed("rejected") == 1);
        }
        startPeer(EAST).send(WEST, QUERY);
        assertThat(west.waitForMessage()).isEqualTo(new Received(EAST, QUERY));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\n",
                "GET / HTTP/1.1\r\n",
                "PAYOUTDB/1 node-0-0 node-0-1 control\n",
                "PAYOUTDB/2 node-0-0 node-0-1 control\n",
                "PAYOUTDB/3 node-0-0 node-0-1 control\n",
                "PAYOUTDB/4 node-0-0 node-0-1 control\n",
                "PAYOUTDB/5 unknown node-0-1 control\n",
                "PAYOUTDB/5 node-0-0 node-1-1 control\n",
                "PAYOUTDB/5 node-0-0#1 node-0-1 control\n",
                "PAYOUTDB/5 node-0-0 node-0-1 control\nplaintext instead of TLS"
            })
    void rejectsAnInvalidPreamble(String text) throws IOException {
        TestPeer west = startPeer(WEST);
        try (Socket socket = openSocket()) {
            socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
            await().atMost(TIMEOUT).until(() -> west.countClosed("rejected") == 1);
        }
    }

    @Test
    void reconnectsByItselfToAPeerThatRestartsAtANewAddress() throws Exception {
        TestPeer node = startPeer(WEST);
        TestPeer router = startPeer("router#0");
        router.loop.execute(() -> router.network.keepConnected(WEST));
        router.send(WEST, QUERY);
        node.waitForMessage();
        node.close();

        Address address =
                new Address("localhost", TestTopologies.allocateAddress().port());
        TopologyFile moved = TestTopologies.replaceProcess(
                topology,
                ProcessConfig.createNode(WEST, "west", 0, address, address, TestTopologies.allocateAddress()));
        TestPeer restarted = startPeer(moved, WEST, locateSecrets(WEST));
        router.topologySource.update(moved);
        // A node cannot dial a router, so this message arrives only after the router has redialed.
        await().atMost(TIMEOUT).until(() -> {
            restarted.send("router#0", STATUS);
            return !router.received.isEmpty();
        });
    }

    @Test
    void reportsAnExitOnlyIfANewConnectionIsRefused() throws Exception {
        TestPeer west = startPeer(WEST);
        TestPeer east = startPeer(EAST);
        BlockingQueue<String> exitedPeers = new LinkedBlockingQueue<>();
        west.loop.execute(() -> west.network.setExitListener(exitedPeers::add));

        connectRaw(EAST, Lane.CONTROL).close();
        await().atMost(TIMEOUT).until(() -> west.countClosed("disconnected") == 1);
        west.send(EAST, QUERY);
        east.waitForMessage();
        assertThat(exitedPeers).isEmpty();

        east.close();
        assertThat(exitedPeers.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isEqualTo(EAST);
    }

    @Test
    void reportsAnExitIfTheFirstNewConnectionIsStillAnswered() throws Exception {
        TestPeer west = startPeer(WEST);
        BlockingQueue<String> exitedPeers = new LinkedBlockingQueue<>();
        west.loop.execute(() -> west.network.setExitListener(exitedPeers::add));
        Socket probe;
        try (ServerSocket exitingListener = new ServerSocket()) {
            exitingListener.bind(topology.getProcess(EAST).listenAddress().resolve());
            exitingListener.setSoTimeout((int) TIMEOUT.toMillis());
            connectRaw(EAST, Lane.CONTROL).close();
            probe = exitingListener.accept();
        }

        try (probe) {
            assertThat(probe.getInputStream().read()).isPositive();
            probe.getOutputStream().write("no TLS record".getBytes(StandardCharsets.US_ASCII));
            assertThat(exitedPeers.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isEqualTo(EAST);
        }
    }

    @Test
    void resendsAHeartbeatOnANewConnectionIfOnlyAnOlderOneIsAnswered() throws Exception {
        TestPeer witness = startPeer("witness-east");
        TestPeer primary = startPeer(EAST);
        Envelope heartbeat = Envelope.newBuilder()
                .setRequestId(2)
                .setWitnessAppend(WitnessAppend.getDefaultInstance())
                .build();

        primary.send("witness-east", heartbeat);

        assertThat(witness.waitForMessage().envelope()).isEqualTo(heartbeat);
        witness.loop.execute(() -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(700));
            witness.network.send(
                    EAST,
                    Envelope.newBuilder()
                            .setRequestId(1)
                            .setWitnessAppendReply(WitnessAppendReply.getDefaultInstance())
                            .build());
        });
        assertThat(witness.waitForMessage().envelope()).isEqualTo(heartbeat);
        await().atMost(TIMEOUT).until(() -> primary.countClosed("local") >= 1);
    }

    @Test
    void closesASilentConnectionAfterThreeSeconds() throws Exception {
        TestPeer west = startPeer(WEST);
        try (Socket _ = connectRaw(EAST, Lane.CONTROL)) {
            await().atLeast(Duration.ofMillis(2_500))
                    .atMost(Duration.ofSeconds(6))
                    .until(() -> west.countClosed("timeout") == 1);
        }
    }

    @Test
    void keepsAConnectionWhoseFrameTakesLongerThanTheTimeout() throws Exception {
        TestPeer west = startPeer(WEST);
        Envelope envelope = createFetchReply(createRandomBytes(40));
        try (Socket socket = connectRaw(EAST, Lane.REPLICATION)) {
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            output.writeInt(envelope.getSerializedSize());
            for (byte value : envelope.toByteArray()) {
                output.write(value);
                Thread.sleep(100);
            }
            assertThat(west.waitForMessage().envelope()).isEqualTo(envelope);
        }
    }

    @Test
    void keepsAnIdleConnectionThroughAShortPause() throws Exception {
        TestPeer west = startPeer(WEST);
        TestPeer east = startPeer(EAST);
        east.send(WEST, QUERY);
        west.waitForMessage();
        west.loop.schedule(950, () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(950)));
        Thread.sleep(4_500);
        assertThat(east.countClosed("timeout") + west.countClosed("timeout")).isZero();
    }

    @Test
    void boundsWhatItQueuesForAPeerThatDoesNotRead() throws Exception {
        TestPeer west = startPeer(WEST);
        Envelope page = createFetchReply(createRandomBytes(1 << 20));
        try (Socket _ = connectRaw(EAST, Lane.REPLICATION)) {
            for (int index = 0; index < 120; index++) {
                west.send(EAST, page);
            }
            await().atMost(TIMEOUT).until(() -> west.countDropped("queue_full") >= 20);
        }
    }

    @Test
    void treatsAnExceptionFromAReceiverATaskATimerOrBlockingWorkAsFatal() throws Exception {
        RuntimeException defect = new IllegalStateException("defect");
        Runnable failing = () -> {
            throw defect;
        };
        List<Consumer<TestPeer>> triggers = List.of(
                peer -> peer.loop.execute(failing),
                peer -> peer.loop.schedule(1, failing),
                peer -> peer.loop.executeBlocking(failing, () -> {}),
                peer -> {
                    peer.loop.execute(() -> peer.network.setReceiver((_, _) -> failing.run()));
                    startPeer(EAST).send(WEST, QUERY);
                });
        for (Consumer<TestPeer> trigger : triggers) {
            try (TestPeer peer = new TestPeer(topology, WEST, locateSecrets(WEST))) {
                trigger.accept(peer);
                assertThat(peer.fatalError.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                        .isSameAs(defect);
            }
        }
    }

    private TestPeer startPeer(String peerName) {
        return startPeer(topology, peerName, locateSecrets(Network.getProcessName(peerName)));
    }

    private TestPeer startPeer(String peerName, ClusterVersion clusterVersion) {
        peers.add(new TestPeer(topology, peerName, locateSecrets(peerName), clusterVersion));
        return peers.getLast();
    }

    private TestPeer startPeer(TopologyFile file, String peerName, ProcessSecrets secrets) {
        peers.add(new TestPeer(file, peerName, secrets));
        return peers.getLast();
    }

    /** Uses the spelling of {@code openssl x509 -serial}, which has upper case and can have a leading zero. */
    private TopologyFile revokeCertificate(String name) {
        return topology.withRevokedCertificate(
                "%034X".formatted(locateSecrets(name).readCertificate().getSerialNumber()));
    }

    private ProcessSecrets locateSecrets(String processName) {
        return ProcessSecrets.locate(secretsDirectory, processName);
    }

    private Socket openSocket() throws IOException {
        Address address = topology.getProcess(WEST).listenAddress();
        Socket socket = new Socket(address.host(), address.port());
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        return socket;
    }

    /** Connects to {@link #WEST} with the JDK's TLS, and returns once it has accepted the certificate. */
    private Socket connectRaw(String source, Lane lane) throws Exception {
        ProcessSecrets secrets = locateSecrets(source);
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(Pem.readPrivateKey(secrets.getPrivateKey()), Pem.readCertificate(secrets.getCertificate()))
                .trustManager(Pem.readCertificate(secrets.getAuthorityCertificate()))
                .build();
        Socket plain = openSocket();
        plain.getOutputStream().write(new Preamble(source, WEST, lane).encode());
        Socket socket = tls.context().getSocketFactory().createSocket(plain, "localhost", plain.getPort(), true);
        new DataOutputStream(socket.getOutputStream()).writeLong(1);
        socket.getInputStream().skipNBytes(Long.BYTES);
        DataInputStream input = new DataInputStream(socket.getInputStream());
        assertThat(Envelope.parseFrom(input.readNBytes(input.readInt())).hasVersionAnnouncement())
                .isTrue();
        assertThat(input.readNBytes(FrameCodec.HEADER_BYTES)).containsOnly(0);
        return socket;
    }

    private static Envelope createFetchReply(byte[] evidence) {
        LogChunk.Builder chunk = LogChunk.newBuilder().setEvidence(ByteString.copyFrom(evidence));
        return Envelope.newBuilder()
                .setFetchReply(FetchReply.newBuilder().addChunks(chunk))
                .build();
    }

    private static byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        new Random(1).nextBytes(bytes);
        return bytes;
    }
}
