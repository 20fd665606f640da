package dev.payoutdb.core.payout;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;

/** The hash by which evidence identifies a body: a version byte, then the first 16 bytes of the body's SHA-256. */
public final class RequestHash {
    private static final byte VERSION = 1;
    private static final int DIGEST_BYTES = 16;

    private RequestHash() {}

    /** Hashes {@code body}, a serialized {@code PayoutRequest} whose metadata is sorted by key. */
    public static ByteString compute(ByteString body) {
        byte[] hash = new byte[1 + DIGEST_BYTES];
        hash[0] = VERSION;
        Hashing.sha256().hashBytes(body.toByteArray()).writeBytesTo(hash, 1, DIGEST_BYTES);
        return UnsafeByteOperations.unsafeWrap(hash);
    }
}
