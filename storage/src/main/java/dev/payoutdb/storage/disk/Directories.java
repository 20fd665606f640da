package dev.payoutdb.storage.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Durable operations on directories. */
public final class Directories {
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private Directories() {}

    /** Durably creates {@code directory} and its missing parents, and restricts it to its owner. */
    public static void createPrivateDirectory(Path directory) throws IOException {
        Path absolutePath = directory.toAbsolutePath().normalize();
        Path existingAncestor = absolutePath;
        while (!Files.exists(existingAncestor)) {
            existingAncestor = requireNonNull(existingAncestor.getParent());
        }
        Files.createDirectories(absolutePath, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        Files.setPosixFilePermissions(absolutePath, OWNER_ONLY);
        for (Path path = absolutePath; !path.equals(existingAncestor); ) {
            path = requireNonNull(path.getParent());
            syncDirectory(path);
        }
    }

    /** Makes the creations, renames and deletions in {@code directory} durable. */
    public static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
