package dev.payoutdb.testbed.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.testbed.json.JsonFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The files of a local cluster, and the lock that orders changes to them. */
public final class ClusterDirectory {
    /** A file lock belongs to the whole JVM, so threads need a lock of their own. */
    private static final Map<Path, ReentrantLock> THREAD_LOCKS = new ConcurrentHashMap<>();

    private final Path root;

    public ClusterDirectory(Path root) {
        try {
            this.root = Files.exists(root)
                    ? root.toRealPath()
                    : root.toAbsolutePath().normalize();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    static ClusterDirectory create(Path root) {
        createPrivateDirectory(root);
        return new ClusterDirectory(root);
    }

    Path getRoot() {
        return root;
    }

    Path getDataRoot() {
        return root.resolve("data");
    }

    public Path getDataDirectory(String name) {
        return getDataRoot().resolve(name);
    }

    Path getLogFile(String name) {
        return root.resolve("logs").resolve(name + ".log");
    }

    /** It is outside the processes' data, so it outlives every site. */
    public Path getArchiveDirectory() {
        return root.resolve("archive");
    }

    Path getSecretsDirectory() {
        return root.resolve("secrets");
    }

    Path getProviderTokenFile() {
        return getConfigFile("provider-token");
    }

    Path getThrottleFile(String name) {
        return getConfigFile("throttle-" + name + ".json");
    }

    /** Returns the link to the classes that replace this build's in the process {@code name}. It usually does not exist. */
    Path getPatchLink(String name) {
        return getConfigFile(name + ".patch");
    }

    Path getAgentJarFile() {
        return getConfigFile("fsync-delay-agent.jar");
    }

    Path getProxyConfigFile() {
        return getConfigFile("proxy.json");
    }

    public Path getTopologyFile() {
        return getConfigFile("topology.json");
    }

    /** Returns the topology in which the other ZooKeeper members have the addresses of their proxy ports. */
    Path getCoordinatorTopologyFile(String name) {
        return getConfigFile("topology-" + name + ".json");
    }

    void createSubdirectories() {
        Stream.of("config", "data", "logs").map(root::resolve).forEach(ClusterDirectory::createPrivateDirectory);
    }

    Optional<ClusterSpec> findSpec() {
        return Files.exists(getSpecFile()) ? Optional.of(readSpec()) : Optional.empty();
    }

    ClusterSpec readSpec() {
        return JsonFiles.read(getSpecFile(), ClusterSpec.class);
    }

    void writeSpec(ClusterSpec spec) {
        createPrivateDirectory(root.resolve("config"));
        JsonFiles.write(getSpecFile(), spec);
    }

    boolean hasClusterFile() {
        return Files.exists(getClusterFilePath());
    }

    void checkClusterExists() {
        if (!hasClusterFile()) {
            throw new ClusterException("%s has no %s. Create a cluster with: payoutdb cluster up --dir %s"
                    .formatted(root, ClusterFile.FILE_NAME, root));
        }
    }

    ClusterFile readClusterFile() {
        checkClusterExists();
        return JsonFiles.read(getClusterFilePath(), ClusterFile.class);
    }

    /** The caller holds the lock. */
    void writeClusterFile(ClusterFile file) {
        JsonFiles.write(getClusterFilePath(), file);
    }

    @CanIgnoreReturnValue
    ClusterFile updateClusterFile(UnaryOperator<ClusterFile> update) {
        return callLocked(() -> {
            ClusterFile file = update.apply(readClusterFile());
            writeClusterFile(file);
            return file;
        });
    }

    /** Runs {@code action} while no other thread or process holds the lock, which is reentrant. */
    <T> T callLocked(Supplier<T> action) {
        ReentrantLock threadLock = THREAD_LOCKS.computeIfAbsent(root, _ -> new ReentrantLock());
        if (threadLock.isHeldByCurrentThread()) {
            return action.get();
        }
        threadLock.lock();
        try (FileChannel channel =
                FileChannel.open(root.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.lock();
            return action.get();
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot lock the cluster in " + root, exception);
        } finally {
            threadLock.unlock();
        }
    }

    void delete() {
        callLocked(() -> {
            deleteRecursively(root);
            return root;
        });
    }

    static void deleteRecursively(Path path) {
        try {
            if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
                MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot delete " + path, exception);
        }
    }

    private Path getClusterFilePath() {
        return root.resolve(ClusterFile.FILE_NAME);
    }

    private Path getSpecFile() {
        return getConfigFile("cluster-spec.json");
    }

    private Path getConfigFile(String fileName) {
        return root.resolve("config").resolve(fileName);
    }

    private static void createPrivateDirectory(Path path) {
        try {
            Files.createDirectories(
                    path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot create the directory " + path, exception);
        }
    }
}
