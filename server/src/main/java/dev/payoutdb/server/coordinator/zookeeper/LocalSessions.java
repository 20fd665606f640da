package dev.payoutdb.server.coordinator.zookeeper;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.Stat;

/**
 * Two client sessions with the embedded member: ZooKeeper holds a session's reads behind its pending writes, so reads
 * have their own. They are replaced, never resumed, because the client sleeps 1 to 2 s before it reconnects.
 *
 * <p>Every znode is a child of the root, and its value is a format version byte followed by the content.
 */
final class LocalSessions {
    static final int ABSENT_VERSION = -1;

    private static final int ANY_VERSION = -1;
    private static final String BARRIER_NAME = "barrier";
    private static final byte FORMAT_VERSION = 1;
    private static final long CONNECT_TIMEOUT_MS = 3_000;

    /** The content of a znode. An absent znode has empty content and {@link #ABSENT_VERSION}. */
    record VersionedValue(ByteString content, int version) {}

    private final CountDownLatch connectResults = new CountDownLatch(2);
    private final CountDownLatch brokenLatch = new CountDownLatch(1);
    /** Gains a permit when a watched znode changes, and when the sessions break. */
    private final Semaphore changes = new Semaphore(0);

    private final Watcher changeWatcher = _ -> changes.release();
    private final ZooKeeper reader;
    private final ZooKeeper writer;

    LocalSessions(EnsembleConfig config) throws IOException {
        ZKClientConfig clientConfig = new ZKClientConfig();
        EnsembleProperties.createTlsProperties(config, "zookeeper.ssl.").forEach(clientConfig::setProperty);
        clientConfig.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
        clientConfig.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
        clientConfig.setProperty(
                ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, "org.apache.zookeeper.ClientCnxnSocketNetty");
        String address = "127.0.0.1:" + config.clientPort();
        reader = new ZooKeeper(address, EnsembleProperties.SESSION_TIMEOUT_MS, this::handleEvent, clientConfig);
        writer = new ZooKeeper(address, EnsembleProperties.SESSION_TIMEOUT_MS, this::handleEvent, clientConfig);
    }

    /** Waits until both sessions are connected, and returns false if they are not. */
    boolean awaitConnection() throws InterruptedException {
        return connectResults.await(CONNECT_TIMEOUT_MS, TimeUnit.MILLISECONDS) && !isBroken();
    }

    boolean isBroken() {
        return brokenLatch.getCount() == 0;
    }

    /** Returns whether the sessions broke within {@code timeoutMs}. */
    boolean waitUntilBroken(long timeoutMs) throws InterruptedException {
        return brokenLatch.await(timeoutMs, TimeUnit.MILLISECONDS);
    }

    /** Makes every later change of the znode, also its creation, end a {@link #waitForChange}. */
    void watchValue(String name) throws KeeperException, InterruptedException {
        reader.addWatch("/" + name, changeWatcher, AddWatchMode.PERSISTENT);
    }

    /** Returns when a watched znode has changed since the previous call, or the sessions are broken. */
    void waitForChange() throws InterruptedException {
        if (!isBroken()) {
            changes.acquire();
            changes.drainPermits();
        }
    }

    VersionedValue readValue(String name) throws KeeperException, InterruptedException {
        Stat stat = new Stat();
        try {
            byte[] value = reader.getData("/" + name, false, stat);
            return new VersionedValue(decodeValue(name, value), stat.getVersion());
        } catch (KeeperException.NoNodeException _) {
            return new VersionedValue(ByteString.EMPTY, ABSENT_VERSION);
        }
    }

    List<String> listNames() throws KeeperException, InterruptedException {
        return reader.getChildren("/", false);
    }

    /** Returns the content of each of the znodes, sorted by name, from one reply. */
    Map<String, ByteString> readValues(List<String> names) throws KeeperException, InterruptedException {
        List<OpResult> results = names.isEmpty()
                ? List.of()
                : reader.multi(
                        names.stream().map(name -> Op.getData("/" + name)).toList());
        Map<String, ByteString> values = new TreeMap<>();
        for (int i = 0; i < names.size(); i++) {
            if (results.get(i) instanceof OpResult.ErrorResult error) {
                throw KeeperException.create(KeeperException.Code.get(error.getErr()), names.get(i));
            }
            values.put(names.get(i), decodeValue(names.get(i), ((OpResult.GetDataResult) results.get(i)).getData()));
        }
        return values;
    }

    /** Writes the znode through a quorum if it still has {@code expectedVersion}, and returns whether it had. */
    boolean compareAndSet(String name, int expectedVersion, ByteString content)
            throws KeeperException, InterruptedException {
        byte[] value = Bytes.concat(new byte[] {FORMAT_VERSION}, content.toByteArray());
        try {
            if (expectedVersion == ABSENT_VERSION) {
                writer.create("/" + name, value, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
            } else {
                writer.setData("/" + name, value, expectedVersion);
            }
            return true;
        } catch (KeeperException.NodeExistsException | KeeperException.BadVersionException _) {
            return false;
        }
    }

    /** Commits an empty write. ZooKeeper's own sync is not a quorum operation, so a deposed leader can answer it. */
    void writeBarrier() throws KeeperException, InterruptedException {
        while (true) {
            try {
                writer.setData("/" + BARRIER_NAME, new byte[] {FORMAT_VERSION}, ANY_VERSION);
                return;
            } catch (KeeperException.NoNodeException _) {
                if (compareAndSet(BARRIER_NAME, ABSENT_VERSION, ByteString.EMPTY)) {
                    return;
                }
            }
        }
    }

    /** Closes the sessions on other threads, because closing a disconnected one waits for its reconnection delay. */
    void closeInBackground() {
        markBroken();
        for (ZooKeeper session : List.of(reader, writer)) {
            Thread.startVirtualThread(() -> {
                try {
                    session.close();
                } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                }
            });
        }
    }

    private void handleEvent(WatchedEvent event) {
        if (event.getState() != KeeperState.SyncConnected) {
            markBroken();
            connectResults.countDown();
        }
        connectResults.countDown();
    }

    private void markBroken() {
        brokenLatch.countDown();
        changes.release();
    }

    private static ByteString decodeValue(String name, byte[] value) {
        checkState(
                value.length > 0 && value[0] == FORMAT_VERSION,
                "znode=/%s does not have formatVersion=%s. Run the release that wrote it.",
                name,
                FORMAT_VERSION);
        return ByteString.copyFrom(value, 1, value.length - 1);
    }
}
