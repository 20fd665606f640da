package dev.payoutdb.core.payout;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The hash by which evidence identifies a body: a version byte, then the first 16 bytes of the body's SHA-256. */
public final class RequestHash {
    private static final byte VERSION = 1;
    private static final int DIGEST_BYTES = 16;

    /** Creating a digest costs more than hashing a body. */
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(RequestHash::createDigest);

    private RequestHash() {}

    /** Hashes {@code body}, a serialized {@code PayoutRequest} whose metadata is sorted by key. */
    public static ByteString compute(ByteString body) {
        return compute(body.toByteArray(), body.size());
    }

    /** Hashes the first {@code length} bytes of {@code body}. */
    public static ByteString compute(byte[] body, int length) {
        MessageDigest digest = SHA_256.get();
        digest.update(body, 0, length);
        byte[] hash = new byte[1 + DIGEST_BYTES];
        hash[0] = VERSION;
        System.arraycopy(digest.digest(), 0, hash, 1, DIGEST_BYTES);
        return UnsafeByteOperations.unsafeWrap(hash);
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("The JDK has no SHA-256", e);
        }
    }
}
