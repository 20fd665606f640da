package dev.payoutdb.client;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Creates message digests without a checked exception. */
final class Digests {
    private Digests() {}

    static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException error) {
            throw new IllegalStateException("Every JVM must provide SHA-256", error);
        }
    }
}
