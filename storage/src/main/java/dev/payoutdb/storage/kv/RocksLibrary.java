package dev.payoutdb.storage.kv;

import dev.payoutdb.storage.disk.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads RocksDB's native library from one extracted copy for each user and library build. RocksDB's own loader extracts
 * a copy for each process into the temporary directory, where a killed process leaves it.
 */
final class RocksLibrary {
    private static final Logger LOG = LoggerFactory.getLogger(RocksLibrary.class);

    private static boolean loaded;

    private RocksLibrary() {}

    /** Loads the library once. {@code fallbackDirectory} holds the copy if the user's cache is not usable. */
    static synchronized void loadLibrary(Path fallbackDirectory) throws IOException {
        if (loaded) {
            return;
        }
        Path cacheDirectory = getCacheDirectory();
        try {
            RocksDB.loadLibrary(List.of(extractLibrary(cacheDirectory).toString()));
        } catch (IOException | UnsatisfiedLinkError e) {
            LOG.info("Cannot use cacheDirectory={} for RocksDB's native library: {}", cacheDirectory, e.toString());
            RocksDB.loadLibrary(List.of(extractLibrary(fallbackDirectory).toString()));
        }
        loaded = true;
    }

    private static Path getCacheDirectory() {
        String cacheHome = System.getenv("XDG_CACHE_HOME");
        return cacheHome == null || cacheHome.isEmpty()
                ? Path.of(System.getProperty("user.home"), ".cache", "payoutdb")
                : Path.of(cacheHome, "payoutdb");
    }

    /** Returns a directory under {@code parent} that holds the complete library. */
    private static Path extractLibrary(Path parent) throws IOException {
        String resourceName = Environment.getJniLibraryFileName("rocksdb");
        URL resource = RocksDB.class.getResource("/" + resourceName);
        if (resource == null || !(resource.openConnection() instanceof JarURLConnection connection)) {
            throw new IOException("No JAR holds RocksDB's native library for this platform: name=" + resourceName);
        }
        Path directory = parent.toAbsolutePath()
                .resolve("rocksdbjni-"
                        + Long.toHexString(connection.getJarEntry().getCrc()));
        // RocksDB.loadLibrary(List) looks for this name, which differs from the name in the JAR.
        Path library = directory.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
        if (Files.exists(library)) {
            return directory;
        }
        Directories.createPrivateDirectory(directory);
        try (FileChannel lockChannel = FileChannel.open(
                        directory.resolve("LOCK"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = lockChannel.lock();
                InputStream input = connection.getInputStream()) {
            if (!Files.exists(library)) {
                Path temporaryFile = directory.resolve("library.tmp");
                Files.copy(input, temporaryFile, StandardCopyOption.REPLACE_EXISTING);
                try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
                    channel.force(true);
                }
                Files.move(temporaryFile, library, StandardCopyOption.ATOMIC_MOVE);
            }
        }
        return directory;
    }
}
