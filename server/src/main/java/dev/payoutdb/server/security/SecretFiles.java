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
}
