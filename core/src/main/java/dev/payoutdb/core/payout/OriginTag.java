package dev.payoutdb.core.payout;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Optional;

/**
 * The text that a bank echoes in a receipt, so that the receipt still names its cluster, request and pay run after the shard has lost
 * the payout. It is a hash of each, in 36 hexadecimal digits. See journal/origin-tags.md.
 */
public record OriginTag(String clusterHash, String requestHash, String payRunHash) {
    /** The field of a payout and of a receipt in the provider's API. */
    public static final String JSON_FIELD = "payoutdb_origin";

    private static final int CLUSTER_DIGIT_COUNT = 8;
    private static final int DIGIT_COUNT = 14;
    private static final int LENGTH = CLUSTER_DIGIT_COUNT + 2 * DIGIT_COUNT;

    public static OriginTag create(String clusterId, PayoutEvidence evidence) {
        return new OriginTag(
                hashText(clusterId, CLUSTER_DIGIT_COUNT),
                abbreviateRequestHash(evidence.getRequestHash()),
                hashPayRun(evidence.getPayRunId()));
    }

    /** Returns nothing unless {@code text} is a whole tag. A bank may have changed its case. */
    public static Optional<OriginTag> parse(String text) {
        if (text.length() != LENGTH || !text.chars().allMatch(HexFormat::isHexDigit)) {
            return Optional.empty();
        }
        String digits = Ascii.toLowerCase(text);
        return Optional.of(new OriginTag(
                digits.substring(0, CLUSTER_DIGIT_COUNT),
                digits.substring(CLUSTER_DIGIT_COUNT, LENGTH - DIGIT_COUNT),
                digits.substring(LENGTH - DIGIT_COUNT)));
    }

    /** Returns whether {@code text}, from a bank that echoes every tag, rules out that the cluster sent the payout. A damaged tag does not. */
    public static boolean excludesCluster(String text, String clusterId) {
        return text.isEmpty()
                || parse(text).filter(tag -> !tag.isOfCluster(clusterId)).isPresent();
    }

    /** {@code payRunId} is empty for a payout without a run. */
    public static String hashPayRun(String payRunId) {
        return hashText(payRunId, DIGIT_COUNT);
    }

    public boolean isOfCluster(String clusterId) {
        return clusterHash.equals(hashText(clusterId, CLUSTER_DIGIT_COUNT));
    }

    public boolean matchesRequest(ByteString body) {
        return matchesRequestHash(RequestHash.compute(body));
    }

    boolean matchesRequestHash(ByteString hash) {
        return requestHash.equals(abbreviateRequestHash(hash));
    }

    public String format() {
        return clusterHash + requestHash + payRunHash;
    }

    /** Returns {@code body} with this origin. Concatenated Protobuf messages are parsed as one. */
    public ByteString appendTo(ByteString body) {
        return body.concat(
                PayoutRequest.newBuilder().setOrigin(format()).build().toByteString());
    }

    private static String abbreviateRequestHash(ByteString hash) {
        return HexFormat.of().formatHex(hash.substring(0, DIGIT_COUNT / 2).toByteArray());
    }

    private static String hashText(String text, int digitCount) {
        return HexFormat.of()
                .toHexDigits(
                        Hashing.farmHashFingerprint64()
                                .hashBytes(text.getBytes(StandardCharsets.UTF_8))
                                .asLong(),
                        digitCount);
    }
}
