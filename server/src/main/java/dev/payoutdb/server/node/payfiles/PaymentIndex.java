package dev.payoutdb.server.node.payfiles;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.WageClaim;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;

/**
 * The claimed payments by their keys and accounts without the prefix. It finds the wage of a receipt that matches no claim, because the
 * bank masks its numbers or it has other content. Writing a row needs no read.
 */
final class PaymentIndex {
    private static final int KEY_HASH_BYTES = 8;
    private static final int ACCOUNT_HASH_BYTES = 4;
    private static final int PAGE_ROW_COUNT = 1_000;

    /** Sorts after the rest of every key. */
    private static final ByteString END_SUFFIX = ByteString.fromHex("ff".repeat(ACCOUNT_HASH_BYTES + 1));

    private final HomeRows rows;

    PaymentIndex(HomeRows rows) {
        this.rows = rows;
    }

    void addPayment(WageClaim payment) {
        String employer = Employers.parseEmployer(payment.getIdempotencyKey());
        if (!employer.equals(Employers.DEFAULT)) {
            rows.putRow(
                    createPrefix(payment.getIdempotencyKey(), payment.getAccountId())
                            .concat(ByteString.copyFromUtf8(employer)),
                    WageClaim.newBuilder()
                            .setAccountId(Employers.toLocalId(payment.getAccountId()))
                            .setAmountMinor(payment.getAmountMinor())
                            .setAccountNumberSuffix(payment.getAccountNumberSuffix())
                            .build()
                            .toByteString());
        }
    }

    /**
     * Returns the stored account IDs of the applied payments of {@code idempotencyKey} and the account of {@code echo} that it may have
     * paid. Employers may use the same IDs, so the account number decides, and the amount only if no number agrees.
     */
    List<String> listAccounts(String idempotencyKey, PayoutRequest echo) {
        WageClaim paid = WageClaims.create(echo, "");
        List<WageClaim> claims = scanClaims(createPrefix(idempotencyKey, echo.getAccountId()));
        List<WageClaim> byNumber =
                claims.stream().filter(claim -> maySharePayee(claim, paid)).toList();
        List<WageClaim> byAmount = (byNumber.isEmpty() ? claims : byNumber)
                .stream()
                        .filter(claim -> claim.getAmountMinor() == paid.getAmountMinor())
                        .toList();
        return Lists.transform(byAmount.isEmpty() ? byNumber : byAmount, WageClaim::getAccountId);
    }

    /** As {@link #listAccounts}, for any account. It needs the amount and the number, unless {@code echo} has only a key. */
    List<String> listOtherAccounts(PayoutRequest echo) {
        WageClaim paid = WageClaims.create(echo, "");
        return scanClaims(createKeyPrefix(echo.getIdempotencyKey())).stream()
                .filter(claim -> echo.getAccountId().isEmpty()
                        || (claim.getAmountMinor() == paid.getAmountMinor() && maySharePayee(claim, paid)))
                .map(WageClaim::getAccountId)
                .toList();
    }

    /** Returns whether the visible end of the account number of {@code paid} agrees with that of {@code claimed}. */
    static boolean maySharePayee(WageClaim claimed, WageClaim paid) {
        String suffix = paid.getAccountNumberSuffix();
        return claimed.getAccountNumberSuffix().endsWith(suffix.substring(suffix.lastIndexOf('*') + 1));
    }

    /** Returns the rows with {@code prefix}, with their stored account IDs. */
    private List<WageClaim> scanClaims(ByteString prefix) {
        int employerOffset = createPrefix("", "").size();
        List<WageClaim> claims = new ArrayList<>();
        for (ByteString startKey = prefix; ; ) {
            SortedMap<ByteString, ByteString> page =
                    rows.scanAppliedRows(startKey, prefix.concat(END_SUFFIX), PAGE_ROW_COUNT);
            page.forEach((key, row) -> {
                WageClaim claim = Protos.parse(WageClaim.parser(), row);
                String employer = key.substring(employerOffset).toStringUtf8();
                claims.add(claim.toBuilder()
                        .setAccountId(Employers.toStoredId(employer, claim.getAccountId()))
                        .build());
            });
            if (page.size() < PAGE_ROW_COUNT) {
                return claims;
            }
            startKey = page.lastKey().concat(ByteString.copyFrom(new byte[1]));
        }
    }

    private static ByteString createPrefix(String idempotencyKey, String accountId) {
        return createKeyPrefix(idempotencyKey).concat(hashLocalId(accountId, ACCOUNT_HASH_BYTES));
    }

    private static ByteString createKeyPrefix(String idempotencyKey) {
        return HomeKeys.createShardKey(ShardTable.PAYMENTS, hashLocalId(idempotencyKey, KEY_HASH_BYTES));
    }

    /** The hash is stored, so its input must never change. */
    private static ByteString hashLocalId(String id, int byteCount) {
        byte[] hash = Hashing.murmur3_128()
                .hashString(Employers.toLocalId(id), StandardCharsets.UTF_8)
                .asBytes();
        return ByteString.copyFrom(hash, 0, byteCount);
    }
}
