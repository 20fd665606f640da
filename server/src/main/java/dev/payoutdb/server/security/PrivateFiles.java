package dev.payoutdb.server.security;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Creates files and directories that only their owner can access. */
public final class PrivateFiles {
    private static final Set<PosixFilePermission> DIRECTORY_MODE = PosixFilePermissions.fromString("rwx------");
    private static final Set<PosixFilePermission> FILE_MODE = PosixFilePermissions.fromString("rw-------");

    private PrivateFiles() {}

    /** Creates {@code directory} and its parents if necessary, and sets its mode to 0700. */
    public static void createDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(DIRECTORY_MODE));
        }
        Files.setPosixFilePermissions(directory, DIRECTORY_MODE);
    }

    /** Replaces {@code file} atomically, with mode 0600. Its content is durable before its name is. */
    public static void write(Path file, String content) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.deleteIfExists(temporaryFile);
        Files.createFile(temporaryFile, PosixFilePermissions.asFileAttribute(FILE_MODE));
        Files.writeString(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    public static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    static boolean isAccessibleToOthers(Path path) throws IOException {
        return !DIRECTORY_MODE.containsAll(Files.getPosixFilePermissions(path));
    }
}
