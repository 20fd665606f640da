package dev.payoutdb.server.coordinator.zookeeper;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.storage.disk.Directories;
import dev.payoutdb.storage.disk.DurableFiles;
import dev.payoutdb.storage.disk.FileDisk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.DatadirCleanupManager;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;

/** The ZooKeeper server that runs inside a coordinator, and its data directory. */
final class EnsembleMember implements AutoCloseable {
    /** ZooKeeper trusts an empty database if it finds this file, and deletes the file. */
    static final String INITIALIZE_FILE_NAME = "initialize";

    private static final String DATABASE_DIRECTORY_NAME = "version-2";
    private static final String SERVER_ID_FILE_NAME = "myid";
    /** Has the server ID twice, which tells a damaged {@code myid} from a changed topology. Release 0.4.0 did not write it. */
    private static final String SERVER_ID_COPY_FILE_NAME = "myid-copy";

    private static final int RETAINED_SNAPSHOT_COUNT = 3;
    private static final int PURGE_INTERVAL_HOURS = 1;

    private final FileDisk disk;
    private final EnsemblePeer peer;
    private final DatadirCleanupManager cleanupManager;

    private EnsembleMember(FileDisk disk, EnsemblePeer peer, QuorumPeerConfig peerConfig) {
        this.disk = disk;
        this.peer = peer;
        this.cleanupManager = new DatadirCleanupManager(
                peerConfig.getDataDir(), peerConfig.getDataLogDir(), RETAINED_SNAPSHOT_COUNT, PURGE_INTERVAL_HOURS);
        cleanupManager.start();
    }

    static void formatDirectory(Path dataDirectory) {
        try (FileDisk disk = new FileDisk(dataDirectory)) {
            checkState(
                    !Files.exists(dataDirectory.resolve(DATABASE_DIRECTORY_NAME)),
                    "dataDirectory=%s already holds a ZooKeeper database. Only a new directory can be formatted.",
                    dataDirectory);
            disk.openFile(INITIALIZE_FILE_NAME).close();
            disk.syncDirectory();
        }
    }

    /** Loads the database and starts to look for a quorum, without waiting for one. */
    static EnsembleMember start(EnsembleConfig config) {
        for (Path file : List.of(config.keyStoreFile(), config.trustStoreFile())) {
            checkArgument(Files.isReadable(file), "Cannot read the ZooKeeper TLS file=%s", file);
        }
        FileDisk disk = new FileDisk(config.dataDirectory());
        try {
            storeServerId(disk, config);
            QuorumPeerConfig peerConfig = new QuorumPeerConfig();
            peerConfig.parseProperties(EnsembleProperties.createServerProperties(config));
            return new EnsembleMember(disk, startPeer(peerConfig), peerConfig);
        } catch (IOException | QuorumPeerConfig.ConfigException | CompletionException | IllegalStateException e) {
            disk.close();
            if (e.getCause() instanceof DamagedDatabaseException damage) {
                throw damage;
            }
            throw new IllegalStateException(
                    "Cannot start ZooKeeper in dataDirectory=%s: %s".formatted(config.dataDirectory(), e.getMessage()),
                    e);
        }
    }

    private static void storeServerId(FileDisk disk, EnsembleConfig config) throws IOException {
        String serverId = Long.toString(EnsembleProperties.toServerId(config.memberIndex()));
        Path file = config.dataDirectory().resolve(SERVER_ID_FILE_NAME);
        String storedId = Files.exists(file)
                ? Files.readString(file, StandardCharsets.ISO_8859_1).strip()
                : "";
        Path copyFile = config.dataDirectory().resolve(SERVER_ID_COPY_FILE_NAME);
        boolean hasCopy = Files.exists(copyFile);
        boolean matchesCopy = hasCopy
                && Files.readString(copyFile, StandardCharsets.ISO_8859_1).equals(storedId + " " + storedId);
        if (storedId.isEmpty()) {
            Files.writeString(file, serverId, StandardOpenOption.CREATE, StandardOpenOption.DSYNC);
            // ZooKeeper would create this directory without making it durable.
            Directories.createPrivateDirectory(config.dataDirectory().resolve(DATABASE_DIRECTORY_NAME));
            disk.syncDirectory();
        } else if (!storedId.equals(serverId)) {
            if ((matchesCopy || !hasCopy)
                    && IntStream.range(0, EnsembleConfig.MEMBER_COUNT)
                            .anyMatch(index -> storedId.equals(Long.toString(EnsembleProperties.toServerId(index))))) {
                throw new IllegalStateException(
                        "its data is that of member %s of 3 in the order of zookeeper.id, and the topology makes it member %s. Restore the coordinators' IDs, and give a replacement the ID of its predecessor. If they are unchanged, start it on an empty directory."
                                .formatted(storedId, serverId));
            }
            throw new IOException(new DamagedDatabaseException(
                    new IOException("file=%s does not have serverId=%s".formatted(file, serverId))));
        }
        if (!matchesCopy) {
            DurableFiles.writePrivateFile(copyFile, serverId + " " + serverId);
        }
    }

    private static EnsemblePeer startPeer(QuorumPeerConfig peerConfig) {
        CompletableFuture<EnsemblePeer> started = new CompletableFuture<>();
        QuorumPeerMain main = new QuorumPeerMain() {
            @Override
            protected QuorumPeer getQuorumPeer() throws SaslException {
                return new EnsemblePeer(started);
            }
        };
        Thread.ofPlatform().name("zookeeper-main").daemon().start(() -> {
            try {
                main.runFromConfig(peerConfig);
            } catch (IOException | AdminServerException | RuntimeException | LinkageError e) {
                started.completeExceptionally(e);
            }
        });
        return started.join();
    }

    EnsemblePeer getPeer() {
        return peer;
    }

    @Override
    public void close() {
        cleanupManager.shutdown();
        peer.shutdown();
        Uninterruptibles.joinUninterruptibly(peer, Duration.ofSeconds(5));
        disk.close();
    }
}
