package dev.payoutdb.server.transport;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.config.Address;
import dev.payoutdb.server.config.TopologySource;
import dev.payoutdb.server.health.ConditionCodes;
import dev.payoutdb.server.transport.TransportMetrics.CloseReason;
import dev.payoutdb.server.transport.TransportMetrics.DropReason;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.util.internal.PlatformDependent;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Network} of one event loop: Protobuf envelopes over mutual TLS, on one connection for each lane. */
public final class NettyNetwork implements Network {
    private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
    private static final int MAX_HANDSHAKING_CONNECTIONS = 2_048;
    private static final int MAX_WARNINGS_PER_TICK = 2;

    /** Leaves the CPU to the start of this process, and of others on its machine. */
    private static final long COMPRESSION_WARM_UP_DELAY_MS = 3_000;

    private static final int UNREACHABLE_WARNING_TICKS = 10_000 / Connection.TICK_MS;

    /** The other half is for received frames and for the encrypted copies of the frames that are being written. */
    private static final long MAX_UNSENT_BYTES = PlatformDependent.maxDirectMemory() / 2;

    private record DialTarget(String peer, Address address) {}

    private final String peerName;
    private final String processName;
    private final NettyEventLoop loop;
    private final TopologySource topologySource;
    private final TlsIdentity identity;
    private final VersionGuard versionGuard;
    private final TransportMetrics metrics;
    private final Dialer dialer;
    private final PeerInstances instances;
    private final FrameCodec codec = new FrameCodec();
    private final Map<String, Map<Lane, Link>> linksByPeer = new HashMap<>();
    private final Set<Connection> connections = new HashSet<>();
    private final Map<Connection, DialTarget> dialTargets = new HashMap<>();

    /** Accepted connections that may not have authenticated yet, oldest first. */
    private final LinkedHashSet<Connection> handshakingConnections = new LinkedHashSet<>();

    private final ArrayDeque<Connection> flushQueue = new ArrayDeque<>();

    private @Nullable Receiver receiver;
    private @Nullable Receiver healthReceiver;
    private @Nullable Receiver recordReceiver;
    private @Nullable Consumer<String> exitListener;
    private volatile @Nullable Channel listener;
    private long unsentBytes;
    private int warningCount;
    private boolean closed;
    private boolean reachableByName;
    private int tickCount;

    /**
     * Creates a network that can dial at once.
     *
     * @param peerName the process name, followed by {@code #index} for one of a router's loops
     */
    public NettyNetwork(
            String peerName,
            NettyEventLoop loop,
            TopologySource topologySource,
            TlsIdentity identity,
            VersionGuard versionGuard,
            MeterRegistry registry) {
        this.peerName = peerName;
        this.processName = Network.getProcessName(peerName);
        this.loop = loop;
        this.topologySource = topologySource;
        this.identity = identity;
        this.versionGuard = versionGuard;
        this.metrics = new TransportMetrics(registry);
        this.dialer = new Dialer(loop, topologySource.getResolver());
        this.instances = new PeerInstances(loop);
        loop.execute(this::runTick);
        loop.schedule(COMPRESSION_WARM_UP_DELAY_MS, this::warmUpCompression);
    }

    /** Accepts connections on {@code address}. It blocks, so it must not be called on the loop. */
    public void listen(Address address) {
        listener = NettyTransport.listen(loop.getNettyLoop(), address, this::acceptConnection);
    }

    @Override
    public void setReceiver(Receiver receiver) {
        this.receiver = receiver;
    }

    @Override
    public void setExitListener(Consumer<String> listener) {
        exitListener = listener;
    }

    Optional<Consumer<String>> findExitListener() {
        return Optional.ofNullable(exitListener);
    }

    /** Gives record exchanges to {@code recordReceiver}, in place of the state machine. */
    public void setRecordReceiver(Receiver recordReceiver) {
        this.recordReceiver = recordReceiver;
    }

    /** Gives health queries and reports to {@code healthReceiver}, so that no state machine has to handle them. */
    public void setHealthReceiver(Receiver healthReceiver) {
        this.healthReceiver = healthReceiver;
    }

    @Override
    public void send(String peer, Envelope envelope) {
        sendEnvelope(
                peer,
                isRelayEndpoint(envelope)
                        ? envelope.toBuilder()
                                .setRelay(identity.getRelayAuthenticator()
                                        .authenticateRelay(peerName, envelope.getRelay()))
                                .build()
                        : envelope);
    }

    /** Returns whether {@code envelope} is relayed, and this process is its source or its destination. */
    private boolean isRelayEndpoint(Envelope envelope) {
        return envelope.hasRelay() && !hasKind(processName, ProcessKind.GATEWAY);
    }

    private void sendEnvelope(String peer, Envelope envelope) {
        if (envelope.getSerializedSize() > MAX_MESSAGE_BYTES) {
            metrics.recordDrop(DropReason.OVERSIZED);
            logWarning("Dropped type=%s for peer=%s: its %d bytes exceed %d"
                    .formatted(envelope.getMessageCase(), peer, envelope.getSerializedSize(), MAX_MESSAGE_BYTES));
        } else if (peer.equals(peerName)) {
            loop.execute(() -> deliver(peerName, processName, envelope));
        } else {
            getLink(peer, MessagePolicy.getLane(envelope)).send(envelope);
        }
    }

    /** Keeps the lanes open that a failover needs at once. Replication is continuous, and so keeps its own open. */
    @Override
    public void keepConnected(String peer) {
        Optional<ProcessSpec> target = getTopology().findProcess(peer);
        if (target.isEmpty() || peer.equals(peerName)) {
            return;
        }
        getLink(peer, Lane.CONTROL).keepConnected();
        if (getTopology().getProcess(processName).kind() == ProcessKind.NODE
                && target.get().kind() != ProcessKind.COORDINATOR) {
            getLink(peer, Lane.BULK).keepConnected();
        }
    }

    @Override
    public boolean isConnected(String peer) {
        return getLink(peer, Lane.CONTROL).isConnected();
    }

    /** Writes what the sockets accept of the queued messages, and closes all sockets. It is called on the loop. */
    @SuppressWarnings("FutureReturnValueIgnored") // On the loop, a close completes before it returns.
    public void close() {
        closed = true;
        flushConnections();
        List.copyOf(connections).forEach(connection -> connection.close(CloseReason.LOCAL));

        Channel listeningChannel = listener;
        if (listeningChannel != null) {
            listeningChannel.close();
        }
    }

    private void acceptConnection(Channel channel) {
        if (handshakingConnections.size() >= MAX_HANDSHAKING_CONNECTIONS) {
            // Evicting the oldest, instead of refusing the newest, keeps idle sockets from locking peers out.
            Connection oldest = handshakingConnections.removeFirst();
            if (!oldest.isEstablished()) {
                oldest.close(CloseReason.LOCAL);
            }
        }
        Connection connection = addConnection(channel);
        handshakingConnections.add(connection);
        connection.startServer();
    }

    /** Returns whether {@code connection} may be used, on which {@code peer} has sent its {@code instanceId}. */
    boolean admitConnection(String peer, Connection connection, long instanceId, boolean accepted) {
        reachableByName |= accepted;
        if (!canDial(peer)) {
            return true;
        }
        if (!accepted) {
            instances.recordDialed(peer, instanceId);
        }
        boolean admitted = instances.admitConnection(peer, connection, instanceId);
        // A node takes no epoch until a peer has dialed it, and that must not depend on a router.
        boolean provesReachability = hasKind(processName, ProcessKind.WITNESS) && hasKind(peer, ProcessKind.NODE);
        if (!instances.isVerified(peer, instanceId) && (!admitted || provesReachability)) {
            getLink(peer, Lane.BULK).dialBack();
        }
        return admitted;
    }

    /**
     * Returns whether the {@code lane} to {@code peer} needs a bulk thread. Between a node and a witness it carries whole gaps, and between
     * the nodes of two sites it compresses the whole log. See journal/primary-loop.md.
     */
    boolean needsBulkThread(String peer, Lane lane) {
        if (hasKind(processName, ProcessKind.NODE) && hasKind(peer, ProcessKind.NODE)) {
            return lane == Lane.REPLICATION && isInOtherSite(peer);
        }
        return lane != Lane.CONTROL
                && ((hasKind(processName, ProcessKind.NODE) && hasKind(peer, ProcessKind.WITNESS))
                        || (hasKind(processName, ProcessKind.WITNESS) && hasKind(peer, ProcessKind.NODE)));
    }

    private boolean hasKind(String process, ProcessKind kind) {
        return getTopology()
                .findProcess(process)
                .filter(spec -> spec.kind() == kind)
                .isPresent();
    }

    @Override
    public boolean isReachableByName() {
        return reachableByName;
    }

    @Override
    public boolean areOnSameHost(String firstProcess, String secondProcess) {
        Optional<String> host = findHost(firstProcess);
        return host.isPresent() && host.equals(findHost(secondProcess));
    }

    private Optional<String> findHost(String process) {
        return topologySource
                .findDialAddress(process)
                .filter(address -> !address.isLoopback())
                .map(Address::host);
    }

    /** Reports the peers that this process needs and cannot connect to. A router adds the text, if the peer runs. */
    public void reportCutLinks(Conditions.Sink sink) {
        linksByPeer.values().stream()
                .flatMap(links -> links.values().stream())
                .filter(link -> link.getLane() == Lane.CONTROL && link.isCut())
                .forEach(link -> sink.add(ConditionCodes.LINK_CUT, Severity.WARNING, link.getProcessName(), "", ""));
    }

    /** Reports the peers that run twice. */
    public void reportDuplicates(Conditions.Sink sink) {
        instances.reportConditions(sink);
    }

    PeerInstances getInstances() {
        return instances;
    }

    boolean isExpected(Preamble preamble) {
        String sourceName = Network.getProcessName(preamble.sourcePeer());
        return preamble.destination().equals(processName)
                && getTopology()
                        .findProcess(sourceName)
                        .filter(source ->
                                source.kind() == ProcessKind.ROUTER || sourceName.equals(preamble.sourcePeer()))
                        .isPresent();
    }

    boolean isRevoked(X509Certificate certificate) {
        return topologySource.isRevoked(certificate) || !identity.isStillTrusted(certificate);
    }

    boolean canDial(String peer) {
        return !closed && topologySource.findDialAddress(peer).isPresent();
    }

    /** Passes a connection that awaits its handshake to {@code onResult}, or null if the dial fails. See {@link Dialer#dial}. */
    @SuppressWarnings("FutureReturnValueIgnored") // As for close.
    void dial(String peer, Runnable onRefused, Consumer<@Nullable Connection> onResult) {
        DialTarget target =
                new DialTarget(peer, topologySource.findDialAddress(peer).orElseThrow());
        dialer.dial(target.address(), onRefused, channel -> {
            if (channel != null && closed) {
                channel.close();
            }
            Connection connection = channel == null || closed ? null : addConnection(channel);
            if (connection != null) {
                dialTargets.put(connection, target);
            }
            onResult.accept(connection);
        });
    }

    private Connection addConnection(Channel channel) {
        Connection connection = new Connection(this, channel);
        connections.add(connection);
        return connection;
    }

    void removeConnection(Connection connection) {
        connections.remove(connection);
        dialTargets.remove(connection);
        handshakingConnections.remove(connection);
    }

    Link getLink(String peer, Lane lane) {
        Map<Lane, Link> links = linksByPeer.computeIfAbsent(peer, _ -> new EnumMap<>(Lane.class));
        Link link = links.get(lane);
        if (link == null) {
            link = new Link(this, peer, lane);
            links.put(lane, link);
        }
        return link;
    }

    void deliver(String peer, String senderName, Envelope envelope) {
        Topology topology = getTopology();
        // A connection can outlast the removal of its process from the topology.
        ProcessSpec sender = topology.findProcess(senderName).orElse(null);
        Receiver target = envelope.hasHealthQuery() || envelope.hasHealthReport()
                ? healthReceiver
                : envelope.hasRecordExchange() && recordReceiver != null ? recordReceiver : receiver;
        if (sender == null
                || !MessagePolicy.isAuthorized(topology, sender, topology.getProcess(processName), envelope)
                || (isRelayEndpoint(envelope)
                        && !identity.getRelayAuthenticator().isAuthentic(this, envelope.getRelay()))) {
            metrics.recordDrop(DropReason.UNAUTHORIZED);
            logWarning("Dropped an unauthorized message: peer=%s type=%s shard=%s"
                    .formatted(peer, envelope.getMessageCase(), Integer.toUnsignedString(envelope.getShard())));
        } else if (target != null) {
            metrics.recordReceivedMessage();
            loop.runGuarded(() -> target.receive(peer, envelope));
        }
    }

    /** Flushes {@code connection} after the ready sockets and the queued tasks, with all that they send. */
    void requestFlush(Connection connection) {
        if (flushQueue.isEmpty()) {
            loop.execute(this::flushConnections);
        }
        flushQueue.add(connection);
    }

    private void flushConnections() {
        while (!flushQueue.isEmpty()) {
            flushQueue.remove().flush();
        }
    }

    private void warmUpCompression() {
        if (!closed && !hasKind(processName, ProcessKind.COORDINATOR)) {
            loop.executeBlocking(FrameCodec::warmUpCompression, () -> {});
        }
    }

    private void runTick() {
        if (closed) {
            return;
        }
        warningCount = 0;
        if (!reachableByName
                && ++tickCount % UNREACHABLE_WARNING_TICKS == 0
                && hasKind(processName, ProcessKind.NODE)) {
            LOG.warn(
                    "No peer has connected to this node, so it takes no epoch. Check the address that their topology files give for name={}, and whether another process has that name.",
                    processName);
        }
        handshakingConnections.removeIf(Connection::isEstablished);
        closeConnectionsToOldAddresses();
        List.copyOf(connections).forEach(Connection::handleTick);
        linksByPeer.values().forEach(links -> links.values().forEach(Link::dropExpiredMessages));
        loop.scheduleTick(Connection.TICK_MS, this::runTick);
    }

    /** A replaced process may still run at its old address, and two copies of one witness would both vote. */
    private void closeConnectionsToOldAddresses() {
        dialTargets.entrySet().stream()
                .filter(entry -> !topologySource
                        .findDialAddress(entry.getValue().peer())
                        .equals(Optional.of(entry.getValue().address())))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(connection -> connection.close(CloseReason.LOCAL));
    }

    /** Logs at a bounded rate, because a peer decides how often the cause recurs. */
    void logWarning(String message) {
        if (warningCount++ < MAX_WARNINGS_PER_TICK) {
            LOG.warn(message);
        }
    }

    boolean isInOtherSite(String otherProcessName) {
        Topology topology = getTopology();
        String ownSite = topology.getProcess(processName).site();
        return topology.findProcess(otherProcessName)
                .filter(other -> !other.site().equals(ownSite))
                .isPresent();
    }

    boolean hasUnsentCapacity(int byteCount) {
        return unsentBytes + byteCount <= MAX_UNSENT_BYTES;
    }

    void addUnsentBytes(int byteCount) {
        unsentBytes += byteCount;
    }

    String getPeerName() {
        return peerName;
    }

    Topology getTopology() {
        return topologySource.getTopology();
    }

    NettyEventLoop getLoop() {
        return loop;
    }

    TlsIdentity getIdentity() {
        return identity;
    }

    VersionGuard getVersionGuard() {
        return versionGuard;
    }

    FrameCodec getCodec() {
        return codec;
    }

    TransportMetrics getMetrics() {
        return metrics;
    }
}
