package dev.payoutdb.core.payout;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.WageClaim;
import java.nio.charset.StandardCharsets;

/** Reduces a request to the row that its employer's home shard compares. The hashes are stored, so their input must never change. */
public final class WageClaims {

    /** A file is stored and compared in pages of at most this many rows. */
    public static final int PAGE_ROW_COUNT = 250;

    private static final int DESTINATION_HASH_BYTES = 12;
    private static final int SUFFIX_LENGTH = 4;
    private static final Splitter WORD_SPLITTER = Splitter.on(CharMatcher.anyOf(" ,-"));

    private WageClaims() {}

    public static WageClaim create(PayoutRequest request, String split) {
        WageClaim.Builder claim = WageClaim.newBuilder();
        if (request.hasSchedule()) {
            claim.setSchedule(request.getSchedule());
        }
        return claim.setIdempotencyKey(request.getIdempotencyKey())
                .setAccountNumberSuffix(getSuffix(request.getDestination().getAccountNumber()))
                .setAccountId(request.getAccountId())
                .setSplit(split)
                .setAmountMinor(request.getAmountMinor())
                .setCurrency(request.getCurrency())
                .setDestinationHash(hashDestination(request.getDestination()))
                .setExactDestinationHash(hashExactDestination(request.getDestination()))
                .setSpellingHash(Hashing.farmHashFingerprint64()
                        .hashString(
                                KeySpelling.normalize(Employers.toLocalId(request.getIdempotencyKey())),
                                StandardCharsets.UTF_8)
                        .asLong())
                .setHolderHash(hashHolderName(request.getDestination().getHolderName()))
                .setReplaces(request.getReplaces())
                .build();
    }

    /** As {@link #create}, with the verdict of the {@link NewPayoutRules} that a router applies to the row's submission. */
    public static WageClaim createFileRow(PayoutSubmission payout, long maxAmountUsd, String providerId) {
        WageClaim row = create(payout.request(), payout.split());
        try {
            NewPayoutRules.validate(payout.request(), maxAmountUsd, providerId);
            return row;
        } catch (InvalidPayoutException e) {
            return row.toBuilder()
                    .setCreationRefusal(requireNonNull(e.getMessage()))
                    .build();
        }
    }

    /** Of a number that has no more than four characters, it returns none. */
    private static String getSuffix(String accountNumber) {
        int length = accountNumber.length();
        return accountNumber.codePointCount(0, length) <= SUFFIX_LENGTH
                ? ""
                : accountNumber.substring(accountNumber.offsetByCodePoints(length, -SUFFIX_LENGTH));
    }

    /** An IBAN names its bank, so its routing number is left out. So are the leading zeros, which spreadsheets drop. */
    private static ByteString hashDestination(Destination destination) {
        String accountNumber = normalizeBankNumber(destination.getAccountNumber());
        String routingNumber = DestinationRules.hasIbanPrefix(accountNumber)
                ? ""
                : normalizeBankNumber(destination.getRoutingNumber());
        byte[] hash = Hashing.sha256()
                .hashString(routingNumber + '\0' + accountNumber, StandardCharsets.UTF_8)
                .asBytes();
        return ByteString.copyFrom(hash, 0, DESTINATION_HASH_BYTES);
    }

    /** Returns a hash, which is never 0, of every field that selects the bank account. */
    private static long hashExactDestination(Destination destination) {
        String fields = String.join(
                "\0",
                PaymentHash.normalizeBankNumber(destination.getRoutingNumber()),
                PaymentHash.normalizeBankNumber(destination.getAccountNumber()),
                destination.getAccountType());
        return Hashing.sha256().hashString(fields, StandardCharsets.UTF_8).asLong() | 1;
    }

    /** Ignores the order, the case and the accents of the words. Returns 0 for a name without a word. */
    private static int hashHolderName(String holderName) {
        int hash = 0;
        for (String word : WORD_SPLITTER.split(holderName)) {
            String form = KeySpelling.normalize(word);
            hash += form.isEmpty()
                    ? 0
                    : Hashing.murmur3_32_fixed().hashUnencodedChars(form).asInt();
        }
        return hash;
    }

    /** Returns the account of {@code claim} without its employer, and without what a spreadsheet may change. */
    public static String normalizeAccountId(WageClaim claim) {
        return KeySpelling.normalize(Employers.toLocalId(claim.getAccountId()));
    }

    /** Returns {@code claim} with a stand-in for its destination, under which it is indexed by its account. */
    public static WageClaim locateByAccount(WageClaim claim) {
        return claim.toBuilder()
                .setDestinationHash(
                        ByteString.copyFromUtf8("account without a known destination " + claim.getAccountId()))
                .build();
    }

    private static String normalizeBankNumber(String number) {
        return CharMatcher.is('0').trimLeadingFrom(PaymentHash.normalizeBankNumber(number));
    }

    /** Returns whether {@code row}, which has the key of {@code admitted}, requests the same payment. */
    public static boolean matchesAdmitted(WageClaim row, WageClaim admitted) {
        return row.getAccountId().equals(admitted.getAccountId())
                && hasEqualAmount(row, admitted)
                && row.getSchedule().equals(admitted.getSchedule())
                && hasEqualDestination(row, admitted)
                && (row.getReplaces().equals(admitted.getReplaces())
                        || (row.getReplaces().isEmpty() && admitted.getIsMatched()));
    }

    /** A rebuilt claim, and one of release 0.7.0, has no exact hash. */
    public static boolean hasEqualDestination(WageClaim first, WageClaim second) {
        return first.getDestinationHash().equals(second.getDestinationHash())
                && (first.getExactDestinationHash() == second.getExactDestinationHash()
                        || first.getExactDestinationHash() == 0
                        || second.getExactDestinationHash() == 0);
    }

    public static boolean hasEqualAmount(WageClaim first, WageClaim second) {
        return first.getAmountMinor() == second.getAmountMinor()
                && first.getCurrency().equals(second.getCurrency());
    }
}
