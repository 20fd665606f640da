package dev.payoutdb.storage.kv;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.payoutdb.storage.disk.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.atomic.AtomicLong;

/** The directories of one store: the database in use, the one that will replace it, and those that it replaced. */
final class RocksDirectories {
    private final Path root;
    private final Path current;

    /** Holds the staged rows while they are incomplete. */
    private final Path loading;

    /** Holds the complete staged rows during their installation. */
    private final Path loaded;

    private final Path discarded;

    /** Holds the files of another store while they are incomplete. */
    private final Path copy;

    private final Path checkpoints;
    private final AtomicLong checkpointCount = new AtomicLong();

    RocksDirectories(Path root) {
        this.root = root;
        current = root.resolve("current");
        loading = root.resolve("staged");
        loaded = root.resolve("loaded");
        discarded = root.resolve("discarded");
        copy = root.resolve("copy");
        checkpoints = root.resolve("checkpoints");
    }

    /** Completes or undoes a replacement that a crash interrupted, and returns the directory of the database in use. */
    Path prepareCurrent() throws IOException {
        if (Files.exists(loaded)) {
            moveDurably(loaded, Files.exists(current) ? loading : current);
        }
        deleteIfExists(discarded);
        Directories.createPrivateDirectory(current);
        return current;
    }

    Path resolveFile(String name) {
        return Path.of(current.toString(), name);
    }

    boolean hasStaged() {
        return Files.exists(loading);
    }

    Path createStaged() throws IOException {
        Directories.createPrivateDirectory(loading);
        return loading;
    }

    Path getCopyPath() {
        return copy;
    }

    void stageCopy() throws IOException {
        deleteStaged();
        Directories.syncDirectory(copy);
        moveDurably(copy, loading);
    }

    Path chooseCheckpointPath() throws IOException {
        Directories.createPrivateDirectory(checkpoints);
        return checkpoints.resolve(Long.toString(checkpointCount.incrementAndGet()));
    }

    void deleteCheckpoints() throws IOException {
        deleteIfExists(checkpoints);
    }

    void deleteStaged() throws IOException {
        if (hasStaged()) {
            // One rename removes all files, so a crash cannot bring back a part of them.
            deleteIfExists(discarded);
            moveDurably(loading, discarded);
            deleteIfExists(discarded);
        }
    }

    /** Commits a replacement by moving the closed database away. The staged one must be durable and closed. */
    void retireCurrent(boolean archive) throws IOException {
        if (hasStaged()) {
            moveDurably(loading, loaded);
        }
        moveDurably(current, archive ? chooseArchivePath() : discarded);
    }

    private Path chooseArchivePath() {
        int number = 1;
        while (Files.exists(root.resolve("archive-" + number))) {
            number++;
        }
        return root.resolve("archive-" + number);
    }

    private void moveDurably(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        Directories.syncDirectory(root);
    }

    static void deleteIfExists(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
