package dev.payoutdb.cli.support;

import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** An output file that only its owner can read, and that appears under its name only when it is complete. */
public final class PendingFile implements Closeable {
    private final Path path;
    private final Path temporaryPath;
    private final FileChannel channel;
    private final OutputStream output;

    public PendingFile(Path path) throws IOException {
        if (Files.exists(path) && !Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
            throw new CommandException("The output path %s exists, and is not a regular file".formatted(path));
        }
        this.path = path.toAbsolutePath();
        Path directory = requireNonNull(this.path.getParent());
        if (!Files.isDirectory(directory) || !Files.isWritable(directory)) {
            throw new CommandException("Cannot write %s: %s is not a writable directory".formatted(path, directory));
        }
        temporaryPath = Files.createTempFile(directory, "." + path.getFileName(), ".partial");
        temporaryPath.toFile().deleteOnExit();
        channel = FileChannel.open(temporaryPath, StandardOpenOption.WRITE);
        output = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16);
    }

    public OutputStream getOutput() {
        return output;
    }

    public void commit() throws IOException {
        output.flush();
        channel.force(true);
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void close() throws IOException {
        channel.close();
        Files.deleteIfExists(temporaryPath);
    }
}
