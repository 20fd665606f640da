package dev.payoutdb.testbed.proxy;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.testbed.cluster.PortRange;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.NetworkFaults.Partition;
import dev.payoutdb.testbed.proxy.NetworkFaults.ReplicationLimit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs the proxy between a client in east and a server in west. Durations have lower bounds only. */
class FaultProxyTest {
    private static final String CLIENT = "client";
    private static final String SERVER = "server";
    private static final int ROUND_TRIP_MS = 40;
    private static final int SILENCE_MS = 300;
    private static final int TIMEOUT_MS = 30_000;
    private static final NetworkFaults PARTITION =
            NetworkFaults.NONE.addPartitions(List.of(new Partition("east", "west"), new Partition("west", "east")));

    private final List<Socket> sockets = new ArrayList<>();
    private PortRange ports;
    private ServerSocket listener;
    private ProxyConfig config;
    private FaultProxy proxy;

    private record Connection(Socket client, Socket server) {}

    @BeforeEach
    void startProxy() throws IOException {
        ports = PortRange.reserve(3);
        listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
        listener.setSoTimeout(TIMEOUT_MS);
        config = new ProxyConfig(
                ports.getBasePort(),
                ports.getBasePort() + 1,
                "control-token",
                2,
                Map.of(
                        CLIENT, new ProxyConfig.Endpoint("east", 0),
                        SERVER, new ProxyConfig.Endpoint("west", listener.getLocalPort())),
                List.of(new ProxyConfig.Forwarding(ports.getBasePort() + 2, CLIENT, SERVER, listener.getLocalPort())),
                List.of(new ProxyConfig.SiteLink("west", "east", ROUND_TRIP_MS)));
        proxy = FaultProxy.start(config);
    }

    @AfterEach
    void stopProxy() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        proxy.close();
        listener.close();
        ports.close();
    }

    @Test
    void delaysEachRoundTripBySiteLatency() throws IOException {
        Connection connection = openConnection("control");
        long startNanos = System.nanoTime();
        assertDelivers(connection.client(), connection.server());
        assertDelivers(connection.server(), connection.client());
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                .isGreaterThanOrEqualTo(Duration.ofMillis(ROUND_TRIP_MS));
    }

    @Test
    void deliversBytesInOrderBeforeEndOfStream() throws IOException {
        Connection connection = openConnection("bulk");
        byte[] bytes = createRandomBytes(5 * Pipe.WINDOW_BYTES);
        CompletableFuture<Void> writer = writeAndClose(connection.client(), bytes);
        assertThat(connection.server().getInputStream().readAllBytes()).isEqualTo(bytes);
        writer.join();
    }

    @Test
    void blocksSenderWhileReceiverDoesNotRead() throws IOException {
        Connection connection = openConnection("bulk");
        // More than the window and the kernel's buffers of four sockets.
        byte[] bytes = createRandomBytes(96 << 20);
        CompletableFuture<Void> writer = writeAndClose(connection.client(), bytes);
        assertThatThrownBy(() -> writer.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        assertThat(connection.server().getInputStream().readAllBytes()).isEqualTo(bytes);
    }

    @Test
    void holdsBytesDuringPartitionAndDeliversThemAfterIt() throws IOException {
        Connection connection = openConnection("control");
        proxy.setFaults(PARTITION);
        connection.client().getOutputStream().write(7);
        assertSilent(connection.server());
        proxy.setFaults(NetworkFaults.NONE);
        assertThat(connection.server().getInputStream().read()).isEqualTo(7);
    }

    @Test
    void hidesCloseDuringPartition() throws IOException {
        Connection connection = openConnection("control");
        proxy.setFaults(PARTITION);
        connection.client().close();
        assertSilent(connection.server());
        proxy.setFaults(NetworkFaults.NONE);
        assertEnded(connection.server());
    }

    @Test
    void holdsNewConnectionDuringPartitionOfForwardingPort() throws IOException {
        proxy.setFaults(PARTITION);
        Socket client = connectToPort(config.forwardings().getFirst().listenPort());
        assertSilent(client);
        listener.setSoTimeout(SILENCE_MS);
        assertThatThrownBy(listener::accept).isInstanceOf(SocketTimeoutException.class);
        listener.setSoTimeout(TIMEOUT_MS);
        proxy.setFaults(NetworkFaults.NONE);
        assertDelivers(client, trackSocket(listener.accept()));
    }

    @Test
    void blocksOneDirectionInOneWayPartition() throws IOException {
        Connection connection = openConnection("control");
        proxy.setFaults(NetworkFaults.NONE.addPartitions(List.of(new Partition(CLIENT, "west"))));
        connection.client().getOutputStream().write(1);
        assertDelivers(connection.server(), connection.client());
        assertSilent(connection.server());
    }

    @Test
    void stallsOnlyReplicationLane() throws IOException {
        Connection replication = openConnection("replication");
        Connection control = openConnection("control");
        proxy.setFaults(NetworkFaults.NONE.withReplicationLimit(List.of(CLIENT), ReplicationLimit.STALLED));
        replication.server().getOutputStream().write(1);
        assertDelivers(control.server(), control.client());
        assertSilent(replication.client());
    }

    @Test
    void limitsReplicationBandwidthAndAddsDelay() throws IOException {
        Connection connection = openConnection("replication");
        proxy.setFaults(
                NetworkFaults.NONE.withReplicationLimit(List.of(CLIENT), new ReplicationLimit(false, 300, 100_000)));
        byte[] bytes = createRandomBytes(50_000);
        long startNanos = System.nanoTime();
        connection.server().getOutputStream().write(bytes);
        assertThat(connection.client().getInputStream().readNBytes(bytes.length))
                .isEqualTo(bytes);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(800));
    }

    @Test
    void dropsHeldBytesOfKilledProcess() throws IOException {
        Connection connection = openConnection("replication");
        NetworkFaults delay =
                NetworkFaults.NONE.withReplicationLimit(List.of(CLIENT), new ReplicationLimit(false, 60_000, 0));
        proxy.setFaults(delay);
        connection.server().getOutputStream().write(1);
        assertSilent(connection.client());
        proxy.setFaults(NetworkFaults.NONE.markDead(List.of(SERVER), Death.RESET));
        assertEnded(connection.client());
        assertEnded(connectToProxy("control"));
    }

    @Test
    void hidesSilentDeathUntilProcessReturns() throws IOException {
        Connection connection = openConnection("control");
        proxy.setFaults(NetworkFaults.NONE.markDead(List.of(SERVER), Death.SILENT));
        connection.server().close();
        connection.client().getOutputStream().write(1);
        assertSilent(connection.client());
        assertSilent(connectToProxy("control"));
        proxy.setFaults(NetworkFaults.NONE);
        assertEnded(connection.client());
    }

    @Test
    void closesConnectionThatDestinationRefuses() throws IOException {
        listener.close();
        assertEnded(connectToProxy("control"));
    }

    @Test
    void closesConnectionWithUnknownDestination() throws IOException {
        Socket client = connectToPort(config.port());
        client.getOutputStream().write("PAYOUTDB/5 client unknown control\n".getBytes(US_ASCII));
        assertEnded(client);
    }

    @Test
    void changesFaultsOnlyForControlToken() throws IOException {
        Connection connection = openConnection("control");
        String url = "http://127.0.0.1:" + config.controlPort();
        try (ProxyControlServer _ = new ProxyControlServer(config, proxy)) {
            assertThatThrownBy(() -> new ProxyControlClient(url, "other-token").putFaults(PARTITION))
                    .hasMessageContaining("status=401");
            assertDelivers(connection.client(), connection.server());
            new ProxyControlClient(url, config.controlToken()).putFaults(PARTITION);
            connection.client().getOutputStream().write(1);
            assertSilent(connection.server());
        }
    }

    private Connection openConnection(String lane) throws IOException {
        Socket client = connectToProxy(lane);
        Socket server = trackSocket(listener.accept());
        byte[] preamble = createPreamble(lane);
        assertThat(server.getInputStream().readNBytes(preamble.length)).isEqualTo(preamble);
        return new Connection(client, server);
    }

    private Socket connectToProxy(String lane) throws IOException {
        Socket client = connectToPort(config.port());
        client.getOutputStream().write(createPreamble(lane));
        return client;
    }

    private Socket connectToPort(int port) throws IOException {
        return trackSocket(new Socket(InetAddress.getLoopbackAddress(), port));
    }

    private Socket trackSocket(Socket socket) throws IOException {
        sockets.add(socket);
        socket.setSoTimeout(TIMEOUT_MS);
        return socket;
    }

    private static byte[] createPreamble(String lane) {
        return "PAYOUTDB/5 %s#1 %s %s\n".formatted(CLIENT, SERVER, lane).getBytes(US_ASCII);
    }

    private static byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        new Random(1).nextBytes(bytes);
        return bytes;
    }

    private static CompletableFuture<Void> writeAndClose(Socket socket, byte[] bytes) {
        return CompletableFuture.runAsync(() -> {
            try (socket) {
                socket.getOutputStream().write(bytes);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        });
    }

    private static void assertDelivers(Socket sender, Socket receiver) throws IOException {
        sender.getOutputStream().write(42);
        assertThat(receiver.getInputStream().read()).isEqualTo(42);
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(SILENCE_MS);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(TIMEOUT_MS);
    }

    private static void assertEnded(Socket socket) throws IOException {
        assertThat(socket.getInputStream().read()).as("end of stream").isEqualTo(-1);
    }
}
