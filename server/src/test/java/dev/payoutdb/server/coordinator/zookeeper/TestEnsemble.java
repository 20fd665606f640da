package dev.payoutdb.server.coordinator.zookeeper;

import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.payoutdb.server.security.TestAuthority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three real members, in east, west and central, that reach each other through proxies with those sites' delays. */
final class TestEnsemble implements AutoCloseable {
    private static final int PORT_BLOCK_SIZE = 50;

    /** Holds the first port of this JVM's block, so that a parallel test JVM takes none of its unbound ports. */
    private static final ServerSocket PORT_BLOCK_LOCK = reservePortBlock();

    static final int EAST = 0;
    static final int WEST = 1;
    static final int CENTRAL = 2;
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    private static final int[][] ROUND_TRIPS_MS = {{0, 70, 12}, {70, 0, 60}, {12, 60, 0}};

    private final List<EnsembleConfig> configs = new ArrayList<>();
    private final List<DelayingProxy> proxies = new ArrayList<>();
    private final Set<Integer> usedPorts = new HashSet<>();
    private final ZooKeeperStore[] stores = new ZooKeeperStore[3];
    private volatile int isolatedMember = -1;

    /** Formats the members, and starts none. */
    TestEnsemble(Path directory) throws IOException, GeneralSecurityException {
        TestAuthority.writeStores(directory);
        List<EnsembleConfig.Member> boundAddresses = Stream.generate(
                        () -> new EnsembleConfig.Member("127.0.0.1", findFreePort(), findFreePort()))
                .limit(3)
                .toList();
        for (int source = 0; source < 3; source++) {
            List<EnsembleConfig.Member> members = new ArrayList<>(boundAddresses);
            for (int target = 0; target < 3; target++) {
                if (target != source) {
                    members.set(
                            target,
                            new EnsembleConfig.Member(
                                    "127.0.0.1",
                                    startProxy(
                                            source, target, members.get(target).quorumPort()),
                                    startProxy(
                                            source, target, members.get(target).electionPort())));
                }
            }
            configs.add(new EnsembleConfig(
                    source,
                    directory.resolve("member-" + source),
                    members,
                    findFreePort(),
                    directory.resolve("key-store.pem"),
                    directory.resolve("trust-store.pem")));
            ZooKeeperStore.format(configs.getLast().dataDirectory());
        }
    }

    EnsembleConfig getConfig(int member) {
        return configs.get(member);
    }

    ZooKeeperStore getStore(int member) {
        return stores[member];
    }

    void startMembers(int... members) {
        IntStream.of(members).forEach(member -> stores[member] = ZooKeeperStore.start(configs.get(member)));
    }

    void waitUntilConnected(int... members) {
        await().atMost(TIMEOUT).until(() -> IntStream.of(members).allMatch(member -> stores[member].isConnected()));
    }

    void waitUntilCentralLeads() {
        await().atMost(TIMEOUT).until(stores[CENTRAL]::isLeader);
        waitUntilConnected(EAST, WEST, CENTRAL);
    }

    void stopAndWipeMember(int member) throws IOException {
        stores[member].close();
        MoreFiles.deleteRecursively(configs.get(member).dataDirectory());
    }

    /** Silently cuts {@code member} off, or heals the network if it is -1. */
    void isolateMember(int member) {
        isolatedMember = member;
    }

    private int startProxy(int source, int target, int port) throws IOException {
        proxies.add(new DelayingProxy(
                port, ROUND_TRIPS_MS[source][target], () -> isolatedMember == source || isolatedMember == target));
        return proxies.getLast().getPort();
    }

    /** Chooses below the ephemeral range, so that no outgoing connection takes the port of a stopped member. */
    private static ServerSocket reservePortBlock() {
        for (int port = 21_000; port < 22_000; port += PORT_BLOCK_SIZE) {
            try {
                return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
            } catch (IOException _) {
                // Another JVM has that block.
            }
        }
        throw new IllegalStateException("No block of ports is free from 21000 to 22000");
    }

    private int findFreePort() {
        while (true) {
            int port = ThreadLocalRandom.current().nextInt(1, PORT_BLOCK_SIZE) + PORT_BLOCK_LOCK.getLocalPort();
            try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                if (usedPorts.add(port)) {
                    return port;
                }
            } catch (IOException _) {
                // The port is in use.
            }
        }
    }

    @Override
    public void close() throws IOException {
        isolatedMember = -1;
        Arrays.stream(stores).filter(Objects::nonNull).forEach(ZooKeeperStore::close);
        for (DelayingProxy proxy : proxies) {
            proxy.close();
        }
    }
}
