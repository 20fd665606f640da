package dev.payoutdb.core.payout;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.lifecycle.WageRefusals;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.StoredPayout;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** Derives the request that pays a failed payout again. It is a function of the original, so a repeated reissue is a replay. */
public final class Reissues {
    /** With its prefix, a key has 34 characters. ISO 20022 identifiers hold 35. */
    private static final int HASH_DIGIT_COUNT = 26;

    private Reissues() {}

    /** Keys are permanent, so this format must never change. */
    public static String deriveKey(String originalKey) {
        return Employers.getPrefix(Employers.parseEmployer(originalKey)) + "reissue-"
                + Hashing.sha256()
                        .hashString(originalKey, StandardCharsets.UTF_8)
                        .toString()
                        .substring(0, HASH_DIGIT_COUNT);
    }

    /** Returns why {@code original} cannot be reissued. An earlier reissue is no obstacle, and only the shard can judge a withheld key. */
    public static Optional<String> findRefusal(StoredPayout original) {
        if (original.getBody().isEmpty()) {
            return Optional.of(
                    "The payout is unresolved, so its destination is unknown. Submit its original request again first.");
        }
        if (MaskedNumbers.isMasked(original.getBody())) {
            return Optional.of(
                    "The payout was rebuilt from a receipt that masks its bank numbers. Pay it under a new key, with this key in replaces.");
        }
        return original.getReplacedBy().equals(deriveKey(original.getEvidence().getIdempotencyKey()))
                ? Optional.empty()
                : WageRefusals.findRefusalForWithheldKey(original);
    }

    /** Returns whether {@code payout} is an unresolved reissue. No client has its request, but the payout that it replaces may. */
    public static boolean isUnresolvedReissue(StoredPayout payout) {
        return payout.getBody().isEmpty()
                && isReissue(
                        payout.getEvidence().getIdempotencyKey(),
                        payout.getEvidence().getReplaces());
    }

    public static boolean isReissue(String idempotencyKey, String replacedKey) {
        return idempotencyKey.equals(deriveKey(replacedKey));
    }

    public static PayoutRequest createRequest(StoredPayout original) {
        String originalKey = original.getEvidence().getIdempotencyKey();
        return Protos.parse(PayoutRequest.parser(), original.getBody()).toBuilder()
                .setIdempotencyKey(deriveKey(originalKey))
                .setReplaces(originalKey)
                .clearSchedule()
                // A body or a row that comes from the bank's receipt may have the code in lower case.
                .setCurrency(Ascii.toUpperCase(original.getEvidence().getCurrency()))
                .build();
    }
}
