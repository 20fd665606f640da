package dev.payoutdb.server.gateway.nacha;

import com.google.common.io.ByteSource;
import dev.payoutdb.storage.disk.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.stream.Stream;

/** An archive in a directory, for a cluster on one machine. A hard link creates each object, because it fails if its name exists. */
final class DirectoryArchive implements Archive {
    private final Path directory;

    DirectoryArchive(Path directory) {
        this.directory = directory;
    }

    @Override
    public Optional<InputStream> openObject(String name) throws IOException {
        try {
            return Optional.of(Files.newInputStream(directory.resolve(name)));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    @Override
    public boolean hasObject(String name) {
        return Files.exists(directory.resolve(name));
    }

    @Override
    public boolean hasObjectAfter(String prefix, String name) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString())
                    .anyMatch(other -> other.startsWith(prefix) && other.compareTo(name) > 0);
        }
    }

    @Override
    public boolean createObject(String name, ByteSource content) throws IOException {
        Directories.createPrivateDirectory(directory);
        Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
        try {
            try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
                content.copyTo(Channels.newOutputStream(channel));
                channel.force(true);
            }
            Files.createLink(directory.resolve(name), temporaryFile);
            return true;
        } catch (FileAlreadyExistsException _) {
            return false;
        } finally {
            Files.deleteIfExists(temporaryFile);
            // The caller may act on another writer's object, so that must be durable too.
            Directories.syncDirectory(directory);
        }
    }
}
