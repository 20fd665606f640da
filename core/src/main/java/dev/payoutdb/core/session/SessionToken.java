package dev.payoutdb.core.session;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.LogPoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What a session has seen: for each shard, the newest log record. Immutable.
 *
 * <p>A record of a later epoch does not prove that a record of an earlier epoch survived, because a forced failover may
 * have discarded it. So {@link #merge} keeps one entry for each epoch of a shard, and only {@link #advance}, whose
 * caller holds a node's verdict, reduces them to one.
 *
 * <p>The text is unpadded base64url of: a version byte, 8 bytes of the cluster ID's hash, five varints for each entry
 * (shard minus the preceding entry's shard, epoch, position, origin fingerprint, epoch ID), and a CRC-32C. Version 2 has no epoch IDs, and version 1 no fingerprints either. The checksum detects damage, not forgery.
 * A forged token can only delay or fail the requests that carry it.
 */
public final class SessionToken {
    /** The longest accepted text. A token that covers 400 shards has under 8,000 characters. */
    public static final int MAX_TEXT_LENGTH = 16_384;

    /** Each query carries its shard's entries, so their number multiplies the work of a bulk lookup. */
    private static final int MAX_EPOCHS_PER_SHARD = 32;

    private static final byte VERSION = 3;
    private static final int HEADER_BYTES = 1 + Long.BYTES;
    private static final int CHECKSUM_BYTES = Integer.BYTES;
    private static final int EPOCH = 1;
    private static final int POSITION = 2;
    private static final int ORIGIN = 3;
    private static final int EPOCH_ID = 4;
    private static final int STRIDE = 5;

    private final long clusterHash;
    /** Tuples of shard, epoch, position, origin fingerprint and epoch ID, sorted by shard, epoch and epoch ID. */
    private final long[] entries;
    /** Computed on first use. A race computes it twice. */
    private @Nullable String text;

    private SessionToken(long clusterHash, long[] entries, @Nullable String text) {
        this.clusterHash = clusterHash;
        this.entries = entries;
        this.text = text;
    }

    /** Returns the token of a session that has seen nothing. */
    public static SessionToken createEmpty(String clusterId) {
        return new SessionToken(hashClusterId(clusterId), new long[0], null);
    }

    /** Decodes one token, or the {@link #merge} of several that are separated by commas. */
    public static SessionToken decode(String text, String clusterId, int shardCount) throws InvalidTokenException {
        if (text.length() > MAX_TEXT_LENGTH) {
            throw new InvalidTokenException(
                    "The session token has %d characters; the limit is %d.".formatted(text.length(), MAX_TEXT_LENGTH));
        }
        long clusterHash = hashClusterId(clusterId);
        SessionToken merged = null;
        for (String part : text.split(",", -1)) {
            SessionToken token = decodeOne(part.strip(), clusterHash, shardCount);
            merged = merged == null ? token : merged.merge(token);
            if (merged.hasMoreEpochsOfAShard(MAX_EPOCHS_PER_SHARD)) {
                throw new InvalidTokenException(
                        "The session token names more than %d epochs of one shard.".formatted(MAX_EPOCHS_PER_SHARD));
            }
        }
        return requireNonNull(merged);
    }

    private static SessionToken decodeOne(String text, long clusterHash, int shardCount) throws InvalidTokenException {
        byte[] bytes;
        try {
            bytes = Base64.getUrlDecoder().decode(text);
        } catch (IllegalArgumentException e) {
            throw new InvalidTokenException("The session token is not base64url.");
        }
        int checksumOffset = bytes.length - CHECKSUM_BYTES;
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (checksumOffset < HEADER_BYTES || buffer.getInt(checksumOffset) != computeChecksum(bytes, checksumOffset)) {
            throw new InvalidTokenException("The session token is damaged: its checksum does not match.");
        }
        if (bytes[0] < 1 || bytes[0] > VERSION) {
            throw new InvalidTokenException(
                    "The session token has version=%d; expected version=%d.".formatted(bytes[0], VERSION));
        }
        if (buffer.getLong(1) != clusterHash) {
            throw new InvalidTokenException("The session token belongs to another cluster.");
        }
        return new SessionToken(clusterHash, decodeEntries(bytes, checksumOffset - HEADER_BYTES, shardCount), text);
    }

    private static long[] decodeEntries(byte[] bytes, int length, int shardCount) throws InvalidTokenException {
        // Each version adds one field to an entry.
        int fieldCount = POSITION + bytes[0];
        int varintCount = 0;
        for (int index = HEADER_BYTES; index < HEADER_BYTES + length; index++) {
            varintCount += bytes[index] >= 0 ? 1 : 0;
        }
        long[] entries = new long[varintCount / fieldCount * STRIDE];
        CodedInputStream input = CodedInputStream.newInstance(bytes, HEADER_BYTES, length);
        boolean valid = true;
        try {
            long shard = 0;

            for (int offset = 0; valid && offset < entries.length; offset += STRIDE) {
                long shardDelta = input.readUInt64();
                long epoch = input.readUInt64();
                long position = input.readUInt64();
                long origin = fieldCount > ORIGIN ? input.readUInt64() : 0;
                long epochId = fieldCount > EPOCH_ID ? input.readUInt64() : Epoch.NO_ID;
                valid = shardDelta >= 0
                        && shardDelta < shardCount - shard
                        && epoch > 0
                        && position > 0
                        && origin >= 0
                        && origin <= Integer.MAX_VALUE
                        && epochId >= 0
                        && epochId <= Epoch.MAX_ID;
                shard += shardDelta;

                entries[offset] = shard;
                entries[offset + EPOCH] = epoch;
                entries[offset + POSITION] = position;
                entries[offset + ORIGIN] = origin;
                entries[offset + EPOCH_ID] = epochId;
                valid &= offset == 0 || compareEpochs(entries, offset - STRIDE, entries, offset) < 0;
            }
            valid = valid && input.isAtEnd();
        } catch (IOException e) {
            valid = false;
        }
        if (!valid) {
            throw new InvalidTokenException("The session token has a malformed entry.");
        }
        return entries;
    }

    public String encode() {
        String encoded = text;
        if (encoded == null) {
            encoded = Base64.getUrlEncoder().withoutPadding().encodeToString(serializeEntries());
            text = encoded;
        }
        return encoded;
    }

    private byte[] serializeEntries() {
        int length = 0;
        for (int index = 0; index < entries.length; index++) {
            length += CodedOutputStream.computeUInt64SizeNoTag(getStoredValue(index));
        }
        byte[] bytes = new byte[HEADER_BYTES + length + CHECKSUM_BYTES];
        CodedOutputStream output = CodedOutputStream.newInstance(bytes, HEADER_BYTES, length);
        try {
            for (int index = 0; index < entries.length; index++) {
                output.writeUInt64NoTag(getStoredValue(index));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes).put(VERSION).putLong(clusterHash);
        buffer.putInt(HEADER_BYTES + length, computeChecksum(bytes, HEADER_BYTES + length));
        return bytes;
    }

    private long getStoredValue(int index) {
        return index > 0 && index % STRIDE == 0 ? entries[index] - entries[index - STRIDE] : entries[index];
    }

    public boolean isEmpty() {
        return entries.length == 0;
    }

    private boolean hasMoreEpochsOfAShard(int epochCount) {
        for (int offset = epochCount * STRIDE; offset < entries.length; offset += STRIDE) {
            if (entries[offset] == entries[offset - epochCount * STRIDE]) {
                return true;
            }
        }
        return false;
    }

    /** Returns the entries of {@code shard}, oldest epoch first. There are several only after a {@link #merge}. */
    public List<LogPoint> getPoints(int shard) {
        int start = findOffset(shard);
        if (start == entries.length || entries[start] != shard) {
            return List.of();
        }
        List<LogPoint> points = new ArrayList<>(1);
        for (int offset = start; offset < entries.length && entries[offset] == shard; offset += STRIDE) {
            points.add(LogPoint.newBuilder()
                    .setEpoch(entries[offset + EPOCH])
                    .setPosition(entries[offset + POSITION])
                    .setOriginFingerprint((int) entries[offset + ORIGIN])
                    .setEpochId((int) entries[offset + EPOCH_ID])
                    .build());
        }
        return points;
    }

    /** As {@link #advance(int, Epoch, long, int)}, for a record whose epoch ID and origin fingerprint are unknown. */
    public SessionToken advance(int shard, long epoch, long position) {
        return advance(shard, new Epoch(epoch, Epoch.NO_ID), position, 0);
    }

    /**
     * Returns this token after a reply showed the record {@code (epoch, position)} of {@code shard}. The node that
     * replied must have confirmed that all of {@link #getPoints} are in its log. Position 0 stands for no record.
     */
    public SessionToken advance(int shard, Epoch epoch, long position, int originFingerprint) {
        checkArgument(shard >= 0, "shard must be >= 0, was %s", shard);
        checkArgument(
                position == 0 || (epoch.number() > 0 && position > 0), "Invalid epoch=%s position=%s", epoch, position);
        int start = findOffset(shard);
        int end = findOffset(shard + 1);
        int newest = start;
        for (int offset = start + STRIDE; offset < end; offset += STRIDE) {
            newest = Arrays.compare(entries, offset, offset + ORIGIN, entries, newest, newest + ORIGIN) >= 0
                    ? offset
                    : newest;
        }
        boolean newer = position > 0
                && (start == end
                        || epoch.number() > entries[newest + EPOCH]
                        || (epoch.number() == entries[newest + EPOCH] && position > entries[newest + POSITION]));
        if (!newer && end - start <= STRIDE) {
            return this;
        }
        long[] advanced = new long[entries.length - (end - start) + STRIDE];
        System.arraycopy(entries, 0, advanced, 0, start);
        advanced[start] = shard;
        advanced[start + EPOCH] = newer ? epoch.number() : entries[newest + EPOCH];
        advanced[start + POSITION] = newer ? position : entries[newest + POSITION];
        advanced[start + ORIGIN] = newer ? originFingerprint : entries[newest + ORIGIN];
        advanced[start + EPOCH_ID] = newer ? epoch.id() : entries[newest + EPOCH_ID];
        System.arraycopy(entries, end, advanced, start + STRIDE, entries.length - end);
        return new SessionToken(clusterHash, advanced, null);
    }

    /** Returns a token that demands all that this token and {@code other} demand. */
    public SessionToken merge(SessionToken other) {
        checkArgument(clusterHash == other.clusterHash, "other belongs to another cluster");
        long[] merged = new long[entries.length + other.entries.length];
        int length = 0;
        int left = 0;
        int right = 0;
        while (left < entries.length || right < other.entries.length) {
            int order = left == entries.length
                    ? 1
                    : right == other.entries.length ? -1 : compareEpochs(entries, left, other.entries, right);
            boolean takeLeft = order < 0
                    || (order == 0
                            && Arrays.compare(entries, left, left + STRIDE, other.entries, right, right + STRIDE) >= 0);
            System.arraycopy(takeLeft ? entries : other.entries, takeLeft ? left : right, merged, length, STRIDE);
            length += STRIDE;
            left += order <= 0 ? STRIDE : 0;
            right += order >= 0 ? STRIDE : 0;
        }
        return new SessionToken(clusterHash, Arrays.copyOf(merged, length), null);
    }

    /** Orders two entries by shard, epoch and epoch ID. Two epochs of one number are on different histories, so a token keeps both. */
    private static int compareEpochs(long[] first, int firstOffset, long[] second, int secondOffset) {
        int order = Arrays.compare(
                first, firstOffset, firstOffset + POSITION, second, secondOffset, secondOffset + POSITION);
        return order != 0 ? order : Long.compare(first[firstOffset + EPOCH_ID], second[secondOffset + EPOCH_ID]);
    }

    /** Returns the offset of the first entry whose shard is at least {@code shard}. */
    private int findOffset(int shard) {
        int low = 0;
        int high = entries.length / STRIDE;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (entries[middle * STRIDE] < shard) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low * STRIDE;
    }

    private static long hashClusterId(String clusterId) {
        return Hashing.farmHashFingerprint64()
                .hashBytes(clusterId.getBytes(StandardCharsets.UTF_8))
                .asLong();
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SessionToken token
                && clusterHash == token.clusterHash
                && Arrays.equals(entries, token.entries);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(entries);
    }

    @Override
    public String toString() {
        return "SessionToken" + Arrays.toString(entries);
    }
}
