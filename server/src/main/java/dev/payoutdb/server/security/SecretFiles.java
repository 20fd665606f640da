package dev.payoutdb.server.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** The one rule for the permissions of every file with a key, a token or token hashes. */
final class SecretFiles {
    private static final Set<PosixFilePermission> ALLOWED_PERMISSIONS = PosixFilePermissions.fromString("rwxr-x---");

    private static final int STICKY_BIT = 0x200;

    private SecretFiles() {}

    /** The group may read, because that is how container platforms mount secrets. */
    static void checkPermissions(Path file) throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
        if (!ALLOWED_PERMISSIONS.containsAll(permissions)) {
            throw new IOException(
                    "%s has permissions=%s, but only its owner may write a secret, and only its group may also read it. Run: chmod 600 %s"
                            .formatted(file, PosixFilePermissions.toString(permissions), file));
        }
    }

    /** Whoever can change a certificate, or the directory of the secrets, decides whom the process trusts. */
    static void checkWriteAccess(Path path) throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
        // A platform that mounts secrets for a group may make their directory writable for it, or for all with the
        // sticky bit.
        boolean isWritable = Files.isDirectory(path)
                ? permissions.contains(PosixFilePermission.OTHERS_WRITE)
                        && ((int) Files.getAttribute(path, "unix:mode") & STICKY_BIT) == 0
                : permissions.contains(PosixFilePermission.OTHERS_WRITE)
                        || permissions.contains(PosixFilePermission.GROUP_WRITE);
        if (isWritable) {
            throw new IOException("%s has permissions=%s, but only its owner may write it. Run: chmod go-w %s"
                    .formatted(path, PosixFilePermissions.toString(permissions), path));
        }
    }
}
