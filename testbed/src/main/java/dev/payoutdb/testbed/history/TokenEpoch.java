package dev.payoutdb.testbed.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * An epoch that a session token names. The decoder follows docs/formats.md, and shares no code with the server's.
 *
 * @param id the epoch's random ID, or 0 if the token has none
 * @param origin the hash of the shard's first epoch start, or 0 if the token has none
 */
record TokenEpoch(int shard, long number, long id, long origin) {
    private static final int TOKEN_VERSION = 3;
    private static final int HEADER_BYTES = 1 + Long.BYTES;
    private static final int CHECKSUM_BYTES = Integer.BYTES;

    /** Throws {@link IllegalArgumentException} unless {@code token} has the current format. Ignores the checksum. */
    static List<TokenEpoch> decodeToken(String token) {
        byte[] bytes = Base64.getUrlDecoder().decode(token);
        int entryBytes = bytes.length - HEADER_BYTES - CHECKSUM_BYTES;
        checkArgument(entryBytes >= 0, "the token has only %s bytes", bytes.length);
        checkArgument(bytes[0] == TOKEN_VERSION, "the token has version=%s, expected %s", bytes[0], TOKEN_VERSION);
        CodedInputStream input = CodedInputStream.newInstance(bytes, HEADER_BYTES, entryBytes);
        List<TokenEpoch> epochs = new ArrayList<>();
        try {
            int shard = 0;
            while (!input.isAtEnd()) {
                shard += input.readUInt32();
                long number = input.readUInt64();
                input.readUInt64(); // The position.
                long origin = input.readUInt64();
                epochs.add(new TokenEpoch(shard, number, input.readUInt64(), origin));
            }
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "the token's entry at index=%d is malformed".formatted(epochs.size()), e);
        }
        return epochs;
    }
}
