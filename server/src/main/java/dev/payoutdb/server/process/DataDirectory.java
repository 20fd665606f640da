package dev.payoutdb.server.process;

import com.google.common.base.Joiner;
import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import dev.payoutdb.core.version.VersionRange;
import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.storage.disk.Directories;
import dev.payoutdb.storage.disk.DurableFiles;
import dev.payoutdb.storage.disk.FileDisk;
import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.log.CorruptLogException;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The locked data directory of one process. {@code identity.properties} ties it to a cluster, a process and a
 * cluster version, and {@code store/} holds its stores.
 */
final class DataDirectory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
    private static final String IDENTITY_FILE_NAME = "identity.properties";
    private static final String VERSION_FIELD = "format_version";
    private static final String CLUSTER_VERSION_FIELD = "cluster_version";
    private static final String FINALIZED_VERSION_FIELD = "finalized_version";
    private static final String FORMAT_VERSION = "5";
    private static final Set<String> EARLIER_FORMAT_VERSIONS = Set.of("1", "2", "3", "4");

    private static final Set<String> IGNORED_NAMES = Set.of("LOCK", "lost+found");

    private final Path path;
    private final FileDisk lock;

    private final Map<String, String> identity;
    private int clusterVersion = VersionRange.SUPPORTED.oldest();
    private int finalizedVersion;

    /** Whether the directory had no cluster version before this start. */
    private boolean wasUnversioned;

    private boolean omitsVersion;

    private DataDirectory(Path path, FileDisk lock, Map<String, String> identity) {
        this.identity = identity;
        this.path = path;
        this.lock = lock;
    }

    /** Opens the directory of {@code process}. An empty one becomes an empty disk of an existing cluster. */
    static DataDirectory open(Path path, TopologyFile topology, ProcessConfig process) {
        return open(path, createIdentity(topology, process), false);
    }

    /** Like {@link #open}, but refuses a directory that is not empty. */
    static DataDirectory create(Path path, TopologyFile topology, ProcessConfig process) {
        return open(path, createIdentity(topology, process), true);
    }

    private static DataDirectory open(Path path, Map<String, String> identity, boolean mustBeEmpty) {
        try {
            // The first check leaves a refused directory untouched. The second holds the lock.
            checkContent(path, identity, mustBeEmpty);
            DataDirectory directory = new DataDirectory(path, lockDirectory(path), identity);
            try {
                checkContent(path, identity, mustBeEmpty);
                directory.initializeFiles();
                return directory;
            } catch (IOException | RuntimeException e) {
                directory.close();
                throw e;
            }
        } catch (IOException | UncheckedIOException e) {
            throw new ConfigurationException(
                    "Cannot open the data directory %s: %s".formatted(path, Throwables.getRootCause(e)), e);
        }
    }

    private static FileDisk lockDirectory(Path path) {
        try {
            return new FileDisk(path);
        } catch (IllegalStateException e) {
            throw new ConfigurationException("The data directory %s is in use by another process".formatted(path), e);
        }
    }

    /** Returns the values that the stored data depends on, and that therefore can never change. */
    private static Map<String, String> createIdentity(TopologyFile topology, ProcessConfig process) {
        Map<String, String> identity = new LinkedHashMap<>();
        identity.put(VERSION_FIELD, FORMAT_VERSION);
        identity.put("cluster_id", topology.clusterId());
        identity.put("name", process.name());
        identity.put("kind", process.kind().name().toLowerCase(Locale.ROOT));
        identity.put("shard_count", String.valueOf(topology.shardWitnessGroups().size()));
        identity.put("shard_witness_groups", String.join(",", topology.shardWitnessGroups()));
        identity.put("shard", Objects.toString(process.shard(), ""));
        identity.put("witness_group", Objects.toString(process.witnessGroup(), ""));
        identity.put(
                "zookeeper_id",
                process.zookeeper() == null
                        ? ""
                        : String.valueOf(process.zookeeper().id()));
        return identity;
    }

    private static void checkContent(Path path, Map<String, String> identity, boolean mustBeEmpty) throws IOException {
        if (isEmpty(path)) {
            return;
        }
        if (mustBeEmpty) {
            throw new ConfigurationException(
                    "Cannot format %s, because it is not empty. A cluster is formatted only once.".formatted(path));
        }
        if (!Files.exists(path.resolve(IDENTITY_FILE_NAME))) {
            throw new ConfigurationException("%s is not a payoutdb data directory: it is not empty, and has no %s"
                    .formatted(path, IDENTITY_FILE_NAME));
        }
        Properties stored = readIdentity(path);
        EARLIER_FORMAT_VERSIONS.forEach(version -> stored.replace(VERSION_FIELD, version, FORMAT_VERSION));
        identity.forEach((field, expected) -> {
            if (!expected.equals(stored.getProperty(field))) {
                throw new ConfigurationException("The data directory %s has %s=%s, but this process has %s=%s"
                        .formatted(path, field, stored.getProperty(field), field, expected));
            }
        });
        checkClusterVersion(path, stored);
    }

    /** A directory of a release before 0.7.0 has no cluster version. */
    private static void checkClusterVersion(Path path, Properties stored) {
        if (!stored.containsKey(CLUSTER_VERSION_FIELD)) {
            return;
        }
        Integer version = Ints.tryParse(stored.getProperty(CLUSTER_VERSION_FIELD));
        Integer finalized = Ints.tryParse(stored.getProperty(FINALIZED_VERSION_FIELD, ""));
        // A finalized version is stored twice, so that one damaged digit cannot finalize the cluster.
        if (version == null || finalized == null || (finalized != 0 && !finalized.equals(version))) {
            throw new ConfigurationException("%s is damaged: it has cluster_version=%s and finalized_version=%s"
                    .formatted(
                            path.resolve(IDENTITY_FILE_NAME),
                            stored.getProperty(CLUSTER_VERSION_FIELD),
                            stored.getProperty(FINALIZED_VERSION_FIELD)));
        }
        VersionRange supported = VersionRange.SUPPORTED;
        if (!supported.contains(version)) {
            String remedy = version > supported.newest()
                    ? "A finalized upgrade cannot be rolled back. Install the release that the cluster runs."
                    : "First install a release that supports both %d and %d, and run 'payoutdb upgrade finalize'."
                            .formatted(version, version + 1);
            throw new ConfigurationException(
                    "The data directory %s has cluster_version=%d, and this release supports only version %s. %s"
                            .formatted(path, version, supported, remedy));
        }
    }

    private static Properties readIdentity(Path path) throws IOException {
        Properties stored = new Properties();
        try (Reader reader = Files.newBufferedReader(path.resolve(IDENTITY_FILE_NAME))) {
            stored.load(reader);
        }
        return stored;
    }

    static boolean isEmpty(Path path) throws IOException {
        if (!Files.exists(path)) {
            return true;
        }
        try (Stream<Path> entries = Files.list(path)) {
            return entries.map(entry -> entry.getFileName().toString())
                    .allMatch(name ->
                            IGNORED_NAMES.contains(name) || DurableFiles.isTemporaryName(name, IDENTITY_FILE_NAME));
        }
    }

    private synchronized void initializeFiles() throws IOException {
        Properties stored = Files.exists(path.resolve(IDENTITY_FILE_NAME)) ? readIdentity(path) : new Properties();
        boolean hasClusterVersion = stored.containsKey(CLUSTER_VERSION_FIELD);
        wasUnversioned = !hasClusterVersion;
        if (hasClusterVersion) {
            clusterVersion = Integer.parseInt(stored.getProperty(CLUSTER_VERSION_FIELD));
            finalizedVersion = Integer.parseInt(stored.getProperty(FINALIZED_VERSION_FIELD));
        }
        // The version changes before any store does, so that the previous release refuses data that it would misread.
        if (!hasClusterVersion || !FORMAT_VERSION.equals(stored.getProperty(VERSION_FIELD))) {
            DurableFiles.writePrivateFile(path.resolve(IDENTITY_FILE_NAME), formatIdentity());
        }
        Directories.createPrivateDirectory(getStorePath());
    }

    private synchronized String formatIdentity() {
        Map<String, Object> fields = new LinkedHashMap<>(identity);
        if (!omitsVersion) {
            fields.put(CLUSTER_VERSION_FIELD, clusterVersion);
            fields.put(FINALIZED_VERSION_FIELD, finalizedVersion);
        }
        return Joiner.on("\n").withKeyValueSeparator("=").join(fields) + "\n";
    }

    /** Returns the newest finalized cluster version that the process has stored, or 0. */
    synchronized int getFinalizedVersion() {
        return finalizedVersion;
    }

    /** From now on, a release that lacks {@code version} refuses the directory. */
    synchronized void storeFinalizedVersion(int version) throws IOException {
        clusterVersion = Math.max(clusterVersion, version);
        finalizedVersion = version == clusterVersion ? version : 0;
        DurableFiles.writePrivateFile(path.resolve(IDENTITY_FILE_NAME), formatIdentity());
    }

    /**
     * Removes the version that this start has assumed. The process must have accepted no peer, so it has stored nothing of that
     * version, and the cluster's release must not refuse the directory for it.
     */
    synchronized void removeAssumedVersion() throws IOException {
        if (wasUnversioned && finalizedVersion == 0) {
            omitsVersion = true;
            DurableFiles.writePrivateFile(path.resolve(IDENTITY_FILE_NAME), formatIdentity());
        }
    }

    private Path getStorePath() {
        return path.resolve("store");
    }

    Path getAdapterPath() {
        return path.resolve("adapters");
    }

    Path getLatencyProbePath() {
        return path.resolve("latency-probe");
    }

    Path getLogPath() {
        return getStorePath().resolve("log");
    }

    Path getStatePath() {
        return getStorePath().resolve("state");
    }

    Path getZooKeeperPath() {
        return getStorePath().resolve("zookeeper");
    }

    Path getZooKeeperKeyStorePath() {
        return path.resolve("active-keystore.pem");
    }

    Path getZooKeeperTrustStorePath() {
        return path.resolve("active-truststore.pem");
    }

    long getUsableBytes() {
        return lock.getUsableBytes();
    }

    /**
     * Returns the result of {@code opener}. If damage prevents a store from opening, {@code opener} must close what it has
     * opened. That store alone is then set aside, and the process fills an empty one from its peers.
     */
    <T> T openStore(Supplier<T> opener) {
        Set<Path> movedStores = new HashSet<>();
        while (true) {
            try {
                return opener.get();
            } catch (RuntimeException e) {
                Path store = findDamagedStore(e).filter(movedStores::add).orElseThrow(() -> e);
                LOG.error("The data in {} is damaged", store, e);
                moveAside(store);
            }
        }
    }

    /** Returns the paths that exist for as long as the process runs, whatever its kind. */
    List<Path> listPermanentPaths() {
        return List.of(
                path.resolve("LOCK"),
                getLogPath().resolve("LOCK"),
                getStatePath(),
                getZooKeeperPath().resolve("LOCK"));
    }

    /** Rewrites the identity file if it is damaged, and then describes the damage. */
    synchronized Optional<String> repairIdentityFile() {
        String identityText = formatIdentity();
        Path file = path.resolve(IDENTITY_FILE_NAME);
        try {
            if (Files.exists(file)
                    ? Arrays.equals(Files.readAllBytes(file), identityText.getBytes(StandardCharsets.UTF_8))
                    : !Files.exists(getStorePath())) {
                return Optional.empty();
            }
            DurableFiles.writePrivateFile(file, identityText);
            return Optional.of("file=%s had changed".formatted(file));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot verify file=" + file, e);
        }
    }

    /** Returns how many corrupt stores were set aside and not yet deleted by an operator. */
    int countCorruptStores() {
        String[] names = path.toFile().list((_, name) -> name.startsWith("corrupt-"));
        return names == null ? 0 : names.length;
    }

    /** Moves {@code store} into a new directory {@code corrupt-<n>}, which only an operator deletes. */
    void moveAside(Path store) {
        int number = 1;
        while (Files.exists(path.resolve("corrupt-" + number))) {
            number++;
        }
        Path target = path.resolve("corrupt-" + number);
        try {
            Directories.createPrivateDirectory(target);
            Files.move(store, target.resolve(store.getFileName()), StandardCopyOption.ATOMIC_MOVE);
            Directories.syncDirectory(target);
            Directories.syncDirectory(getStorePath());
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot move the damaged data in " + store, e);
        }
        LOG.error("Moved the damaged store {} to {}", store, target);
    }

    /** Other failures, such as a full disk or a newer format, must never set data aside. */
    private Optional<Path> findDamagedStore(Throwable error) {
        List<Throwable> causes = Throwables.getCausalChain(error);
        if (causes.stream().anyMatch(DamagedStoreException.class::isInstance)) {
            return Optional.of(getStatePath());
        }
        return causes.stream().anyMatch(CorruptLogException.class::isInstance)
                ? Optional.of(getLogPath())
                : Optional.empty();
    }

    @Override
    public void close() {
        lock.close();
    }
}
