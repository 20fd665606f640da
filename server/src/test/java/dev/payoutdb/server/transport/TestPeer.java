package dev.payoutdb.server.transport;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.version.ClusterVersion;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.config.TopologySource;
import dev.payoutdb.server.security.ProcessSecrets;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A {@link NettyNetwork} on a thread of its own, which records what it receives. */
final class TestPeer implements AutoCloseable {
    final BlockingQueue<Received> received = new LinkedBlockingQueue<>();
    final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    final CompletableFuture<String> exitMessage = new CompletableFuture<>();
    final TopologySource topologySource;
    final NettyEventLoop loop;
    final NettyNetwork network;

    private final EventLoopGroup group = NettyTransport.createGroup("test-peer");
    private final MeterRegistry metrics = new SimpleMeterRegistry();

    record Received(String peer, Envelope envelope) {}

    TestPeer(TopologyFile topology, String peerName, ProcessSecrets secrets) {
        this(topology, peerName, secrets, ClusterVersion.createInMemory());
    }

    TestPeer(TopologyFile topology, String peerName, ProcessSecrets secrets, ClusterVersion clusterVersion) {
        topologySource = new TopologySource(topology);
        loop = new NettyEventLoop(group.next(), task -> Thread.ofPlatform().start(task), fatalError::complete);
        network = new NettyNetwork(
                peerName,
                loop,
                topologySource,
                new TlsIdentity(secrets),
                new VersionGuard(clusterVersion, exitMessage::complete),
                metrics);
        loop.execute(() -> network.setReceiver((peer, envelope) -> received.add(new Received(peer, envelope))));
        topology.findProcess(peerName).map(ProcessConfig::listenAddress).ifPresent(network::listen);
    }

    void send(String peer, Envelope envelope) {
        loop.execute(() -> network.send(peer, envelope));
    }

    Received waitForMessage() throws InterruptedException {
        return requireNonNull(received.poll(30, TimeUnit.SECONDS), "No message arrived");
    }

    /** Returns whether a connection that this peer dialed has reached the process of {@code other}. */
    boolean hasDialed(String otherName, TestPeer other) {
        long instanceId = other.network.getInstances().getOwnInstanceId();
        return CompletableFuture.supplyAsync(
                        () -> network.getInstances().isVerified(otherName, instanceId), loop::execute)
                .join();
    }

    double countClosed(String reason) {
        return metrics.counter("payoutdb.transport.closed.connections", "reason", reason)
                .count();
    }

    double countDropped(String reason) {
        return metrics.counter("payoutdb.transport.dropped.messages", "reason", reason)
                .count();
    }

    double countSentBytes() {
        return metrics.counter("payoutdb.transport.bytes", "direction", "sent").count();
    }

    @Override
    public void close() {
        if (!group.isShuttingDown()) {
            group.submit(() -> {
                        network.close();
                        loop.stop();
                    })
                    .syncUninterruptibly();
            group.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }
}
