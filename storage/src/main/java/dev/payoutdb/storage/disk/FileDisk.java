package dev.payoutdb.storage.disk;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.core.runtime.Disk;
import dev.payoutdb.core.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A directory that only its owner can read and that one process at a time can open. */
public final class FileDisk implements Disk, AutoCloseable {
    private static final String LOCK_FILE_NAME = "LOCK";

    /**
     * The locks of this process. Closing any descriptor of a file releases its POSIX lock, so a second open in the same
     * process must be refused before it opens the lock file.
     */
    private static final Map<Path, FileChannel> LOCKS = new HashMap<>();

    private final Path directory;
    private final FileChannel lockChannel;
    private final Set<ChannelFile> openFiles = ConcurrentHashMap.newKeySet();

    /** Creates {@code directory} if necessary, and locks it until {@link #close} or the end of the process. */
    public FileDisk(Path directory) {
        try {
            Directories.createPrivateDirectory(directory);
            this.directory = directory.toRealPath();
            this.lockChannel = lockDirectory(this.directory);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot open directory=" + directory, e);
        }
    }

    private static FileChannel lockDirectory(Path directory) throws IOException {
        synchronized (LOCKS) {
            if (!LOCKS.containsKey(directory)) {
                FileChannel channel = openChannel(directory.resolve(LOCK_FILE_NAME));
                if (channel.tryLock() != null) {
                    LOCKS.put(directory, channel);
                    return channel;
                }
                channel.close();
            }
        }
        throw new IllegalStateException(
                "directory=%s is locked. Stop the process that uses it, or choose another.".formatted(directory));
    }

    private static FileChannel openChannel(Path path) throws IOException {
        return FileChannel.open(
                path,
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    @Override
    public DiskFile openFile(String name) {
        Path path = resolveName(name);
        try {
            ChannelFile file = new ChannelFile(path, openChannel(path), openFiles::remove);
            openFiles.add(file);
            return file;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot open file=" + path, e);
        }
    }

    /** Throws if an open file was deleted, moved or replaced. An fsync checks only its own file. */
    public void verifyOpenFiles() {
        openFiles.forEach(ChannelFile::verifyPath);
    }

    @Override
    public List<String> listFiles() {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(Files::isRegularFile)
                    .map(path -> path.getFileName().toString())
                    .filter(name -> !name.equals(LOCK_FILE_NAME))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot list directory=" + directory, e);
        }
    }

    @Override
    public void renameFile(String sourceName, String targetName) {
        try {
            Files.move(resolveName(sourceName), resolveName(targetName), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Cannot rename file=%s to %s".formatted(resolveName(sourceName), targetName), e);
        }
    }

    @Override
    public void deleteFile(String name) {
        try {
            Files.deleteIfExists(resolveName(name));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot delete file=" + resolveName(name), e);
        }
    }

    @Override
    public void syncDirectory() {
        try {
            Directories.syncDirectory(directory);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot fsync directory=" + directory, e);
        }
    }

    @Override
    public long getUsableBytes() {
        return directory.toFile().getUsableSpace();
    }

    /** Releases the lock. Files that are still open stay open. */
    @Override
    public void close() {
        synchronized (LOCKS) {
            LOCKS.remove(directory, lockChannel);
            try {
                lockChannel.close();
            } catch (IOException e) {
                throw new UncheckedIOException("Cannot unlock directory=" + directory, e);
            }
        }
    }

    private Path resolveName(String name) {
        Path path = directory.resolve(name).normalize();
        checkArgument(
                directory.equals(path.getParent()) && !name.equals(LOCK_FILE_NAME),
                "name=%s is not the name of a data file",
                name);
        return path;
    }
}
