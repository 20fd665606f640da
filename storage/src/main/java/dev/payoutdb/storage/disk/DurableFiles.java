package dev.payoutdb.storage.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Replaces small text files atomically and durably: a reader or a crash finds the old content or the new. */
public final class DurableFiles {
    private static final String TEMPORARY_SUFFIX = ".tmp";

    private DurableFiles() {}

    /** Replaces {@code file} with one that only its owner can access. */
    public static void writePrivateFile(Path file, String content) throws IOException {
        writeFile(file, content, "rw-------");
    }

    /** Replaces {@code file} with one that everyone can read, unless the umask forbids it. */
    public static void writePublicFile(Path file, String content) throws IOException {
        writeFile(file, content, "rw-r--r--");
    }

    /** Returns whether {@code candidateName} is what an interrupted write of {@code fileName} may leave behind. */
    public static boolean isTemporaryName(String candidateName, String fileName) {
        return candidateName.startsWith(fileName + ".") && candidateName.endsWith(TEMPORARY_SUFFIX);
    }

    /**
     * Gives {@code newFile} the owner, the group and the group's read permission of {@code original}, so that an edit under sudo does not lock the file's
     * reader out. Without an original, a file that root creates goes to the owner of its directory.
     */
    public static void inheritOwner(Path newFile, Path original) throws IOException {
        PosixFileAttributeView view =
                Files.getFileAttributeView(newFile, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
        boolean isOwnedByRoot = Files.getAttribute(newFile, "unix:uid", LinkOption.NOFOLLOW_LINKS)
                .equals(0);
        if (!Files.exists(original)) {
            if (isOwnedByRoot) {
                view.setOwner(
                        Files.getOwner(requireNonNull(newFile.toAbsolutePath().getParent())));
            }
            return;
        }
        PosixFileAttributes expected = Files.readAttributes(original, PosixFileAttributes.class);
        Set<PosixFilePermission> permissions = view.readAttributes().permissions();
        if (expected.permissions().contains(PosixFilePermission.GROUP_READ)
                && permissions.add(PosixFilePermission.GROUP_READ)) {
            view.setGroup(expected.group());
            view.setPermissions(permissions);
        }
        if (isOwnedByRoot) {
            view.setGroup(expected.group());
            view.setOwner(expected.owner());
        }
    }

    private static void writeFile(Path file, String content, String permissions) throws IOException {
        Path directory = requireNonNull(file.toAbsolutePath().getParent());
        Path temporaryFile = Files.createTempFile(
                directory,
                file.getFileName() + ".",
                TEMPORARY_SUFFIX,
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
        try {
            Files.writeString(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
            inheritOwner(temporaryFile, file);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        Directories.syncDirectory(directory);
    }
}
