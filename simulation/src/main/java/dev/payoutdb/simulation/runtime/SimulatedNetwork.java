package dev.payoutdb.simulation.runtime;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.VersionAnnouncement;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.version.ClusterVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries packets with the delays of their sites. Without noise, each link keeps its order. A packet reaches whichever
 * incarnation of its destination runs when it arrives.
 */
public final class SimulatedNetwork {
    private static final long LOCAL_DELAY_NANOS = 100_000;
    private static final long JITTER_NANOS = 300_000;

    private record SlowLink(Predicate<Packet> predicate, long delayMs, double lossProbability) {}

    private record SlowConnection(Predicate<Packet> predicate, long delayMs) {}

    private final World world;
    private final Map<String, Host> hosts = new HashMap<>();
    private final List<PacketFilter> filters = new ArrayList<>();
    private final List<Consumer<Packet>> sendObservers = new ArrayList<>();
    private final List<SlowLink> slowLinks = new ArrayList<>();
    private final List<SlowConnection> slowConnections = new ArrayList<>();
    private NetworkNoise noise = NetworkNoise.NONE;

    public SimulatedNetwork(World world) {
        this.world = world;
    }

    public void addHost(String name, Site site) {
        addHost(name, site, name);
    }

    /** Adds a host whose process runs under {@code processName}. Only those whom {@link #setAddress} tells can reach it. */
    public void addHost(String name, Site site, String processName) {
        hosts.put(name, new Host(name, site, processName));
    }

    /** Returns the host on which {@code source} reaches {@code processName}. */
    public String resolveHost(String source, String processName) {
        return getHost(source).resolveHost(processName);
    }

    /** Makes {@code source} reach the process name of {@code destination} on that host, as a changed address does. */
    public void setAddress(String source, String destination) {
        getHost(source).hostsByProcessName.put(getHost(destination).processName, destination);
    }

    /** Returns the network of a new incarnation of {@code name}, which replaces the previous one. */
    public Network connect(String name, SimulatedEventLoop loop) {
        return connect(name, loop, ClusterVersion.createInMemory(), () -> {});
    }

    /** {@code exitHandler} ends the process if it has started in a cluster whose version it lacks. */
    public Network connect(String name, SimulatedEventLoop loop, ClusterVersion clusterVersion, Runnable exitHandler) {
        Host host = getHost(name);
        host.endpoint = new Endpoint(name, loop, clusterVersion, exitHandler);
        return host.endpoint;
    }

    public void setNoise(NetworkNoise noise) {
        this.noise = noise;
    }

    /** Shows {@code observer} every packet as it is sent, before any filter. */
    public void addSendObserver(Consumer<Packet> observer) {
        sendObservers.add(observer);
    }

    public PacketFilter dropPackets(Predicate<Packet> predicate) {
        return addFilter(new PacketFilter(this, predicate, false));
    }

    public PacketFilter holdPackets(Predicate<Packet> predicate) {
        return addFilter(new PacketFilter(this, predicate, true));
    }

    /** Delays the matching packets, which keep their order, and loses some, until the result is cancelled. */
    @CanIgnoreReturnValue
    public Cancellable slowPackets(Predicate<Packet> predicate, long delayMs, double lossProbability) {
        SlowLink link = new SlowLink(predicate, delayMs, lossProbability);
        slowLinks.add(link);
        return () -> slowLinks.remove(link);
    }

    /** Delays the matching packets as a separate connection does. Unlike with {@link #slowPackets}, the link's other packets pass them. */
    public void slowConnection(Predicate<Packet> predicate, long delayMs) {
        slowConnections.add(new SlowConnection(predicate, delayMs));
    }

    public void removeAllFilters() {
        slowConnections.clear();
        slowLinks.clear();
        List<PacketFilter> removedFilters = List.copyOf(filters);
        filters.clear();
        removedFilters.forEach(PacketFilter::remove);
    }

    /** Returns whether the filters let the packets of {@code source} reach {@code destination}, whatever their kind. */
    public boolean isReachable(String source, String destination) {
        Packet probe = new Packet(source, destination, Envelope.getDefaultInstance());
        return filters.stream().noneMatch(filter -> filter.matches(probe));
    }

    /** Closes the connections of {@code name}, whose host then refuses new ones until the process runs again. */
    public void closeConnections(String name) {
        Host host = getHost(name);
        Endpoint closed = host.endpoint;
        hosts.keySet().stream().sorted().map(this::getHost).forEach(peer -> {
            Endpoint observer = peer.endpoint;
            if (observer == null
                    || observer.exitListener == null
                    || !isConnectable(name, peer.name)
                    || !peer.resolveHost(host.processName).equals(name)) {
                return;
            }
            Consumer<String> listener = observer.exitListener;
            long oneWayNanos = LOCAL_DELAY_NANOS + JITTER_NANOS + host.site.getDelayNanos(peer.site);
            // The close, the new connection's first packet, and its refusal.
            world.scheduler().scheduleNanos(3 * oneWayNanos, () -> {
                if (Objects.equals(host.endpoint, closed) && isConnectable(name, peer.name)) {
                    observer.loop.runTask(() -> listener.accept(host.processName));
                }
            });
        });
    }

    private boolean isConnectable(String first, String second) {
        return isReachable(first, second) && isReachable(second, first);
    }

    /** Passes {@code packet} through the filters and the noise, to its destination. */
    public void route(Packet packet) {
        for (PacketFilter filter : filters) {
            if (filter.intercept(packet)) {
                return;
            }
        }
        SeededRandom random = world.random();
        if (random.drawChance(noise.lossProbability())) {
            return;
        }
        Host source = getHost(packet.source());
        Host destination = getHost(packet.destination());
        long nowNanos = world.scheduler().getNowNanos();
        long linkNanos =
                LOCAL_DELAY_NANOS + source.site.getDelayNanos(destination.site) + random.nextLong(JITTER_NANOS);
        for (SlowLink link : slowLinks) {
            if (link.predicate().test(packet)) {
                if (random.drawChance(link.lossProbability())) {
                    return;
                }
                linkNanos += link.delayMs() * Scheduler.NANOS_PER_MS;
            }
        }
        long delayNanos = source.lastArrivalNanos.merge(destination.name, nowNanos + linkNanos, Math::max) - nowNanos;
        for (SlowConnection connection : slowConnections) {
            if (connection.predicate().test(packet)) {
                delayNanos += connection.delayMs() * Scheduler.NANOS_PER_MS;
            }
        }
        if (random.drawChance(noise.duplicateProbability())) {
            scheduleDelivery(delayNanos + drawExtraDelayNanos(), destination, packet);
        }
        long extraNanos = random.drawChance(noise.delayProbability()) ? drawExtraDelayNanos() : 0;
        scheduleDelivery(delayNanos + extraNanos, destination, packet);
    }

    void removeFilter(PacketFilter filter) {
        filters.remove(filter);
    }

    private PacketFilter addFilter(PacketFilter filter) {
        filters.add(filter);
        return filter;
    }

    private long drawExtraDelayNanos() {
        return world.random().drawLogUniform(1, noise.maxDelayMs()) * Scheduler.NANOS_PER_MS;
    }

    private void scheduleDelivery(long delayNanos, Host destination, Packet packet) {
        world.scheduler().scheduleNanos(delayNanos, () -> {
            if (destination.endpoint != null) {
                destination.endpoint.deliver(packet);
            }
        });
    }

    private Host getHost(String name) {
        Host host = hosts.get(name);
        if (host == null) {
            throw new IllegalArgumentException("The network has no host with name=" + name);
        }
        return host;
    }

    private static final class Host {
        private final String name;
        private final Site site;
        private final String processName;
        private final Map<String, String> hostsByProcessName = new HashMap<>();
        private final Map<String, Long> lastArrivalNanos = new HashMap<>();
        private @Nullable Endpoint endpoint;

        Host(String name, Site site, String processName) {
            this.name = name;
            this.site = site;
            this.processName = processName;
        }

        String resolveHost(String peer) {
            return hostsByProcessName.getOrDefault(peer, peer);
        }
    }

    private final class Endpoint implements Network {
        private final String name;
        private final SimulatedEventLoop loop;
        private final ClusterVersion clusterVersion;
        private final Runnable exitHandler;
        private Receiver receiver = (_, _) -> {};
        private @Nullable Consumer<String> exitListener;

        Endpoint(String name, SimulatedEventLoop loop, ClusterVersion clusterVersion, Runnable exitHandler) {
            this.clusterVersion = clusterVersion;
            this.exitHandler = exitHandler;
            this.name = name;
            this.loop = loop;
        }

        @Override
        public void send(String peer, Envelope envelope) {
            Packet packet =
                    new Packet(name, getHost(name).resolveHost(peer), envelope, clusterVersion.getAnnouncement());
            if (world.trace().isEnabled(Trace.Level.MESSAGES)) {
                world.trace().write(Trace.Level.MESSAGES, name, "->", peer, envelope);
            }
            for (Consumer<Packet> observer : sendObservers) {
                observer.accept(packet);
            }
            route(packet);
        }

        @Override
        public void keepConnected(String peer) {}

        @Override
        public void setReceiver(Receiver receiver) {
            this.receiver = receiver;
        }

        @Override
        public void setExitListener(Consumer<String> listener) {
            exitListener = listener;
        }

        void deliver(Packet packet) {
            String peer = getHost(packet.source()).processName;
            // The transport refuses a second process under one name.
            if (getHost(name).resolveHost(peer).equals(packet.source())) {
                loop.runTask(() -> receivePacket(peer, packet));
            }
        }

        private void receivePacket(String peer, Packet packet) {
            VersionAnnouncement announcement = packet.announcement();
            switch (announcement == null
                    ? ClusterVersion.Verdict.ACCEPT
                    : clusterVersion.receiveAnnouncement(announcement)) {
                case ACCEPT -> {
                    if (!packet.envelope().hasVersionAnnouncement()) {
                        receiver.receive(peer, packet.envelope());
                    }
                }
                case REFUSE -> refusePeer(packet);
                case EXIT -> exitHandler.run();
            }
        }

        /** A refused peer gets this end's announcement, unless its packet is that reply. */
        private void refusePeer(Packet packet) {
            world.trace().countPath("upgrade.peer-refused");
            if (!packet.envelope().hasVersionAnnouncement()) {
                VersionAnnouncement announcement = clusterVersion.getAnnouncement();
                route(new Packet(
                        name,
                        packet.source(),
                        Envelope.newBuilder()
                                .setVersionAnnouncement(announcement)
                                .build(),
                        announcement));
            }
        }
    }
}
