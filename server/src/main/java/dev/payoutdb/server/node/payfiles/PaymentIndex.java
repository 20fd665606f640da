package dev.payoutdb.server.node.payfiles;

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
 * The employers that have claimed a payment, by its key and account without the prefix. It finds the wage of a receipt that matches
 * no claim, because the bank masks its numbers or it has other content. Writing a row needs no read.
 */
final class PaymentIndex {
    private static final char TABLE = 'u';
    private static final int HASH_BYTES = 10;
    private static final int PAGE_ROW_COUNT = 1_000;

    /** Sorts after every employer's ID. */
    private static final ByteString END_SUFFIX = ByteString.copyFromUtf8("~");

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
                            .setAmountMinor(payment.getAmountMinor())
                            .setAccountNumberSuffix(payment.getAccountNumberSuffix())
                            .build()
                            .toByteString());
        }
    }

    /** Returns the employers with an applied payment of {@code idempotencyKey} that may be the wage which {@code echo} has paid. */
    List<String> listEmployers(String idempotencyKey, PayoutRequest echo) {
        WageClaim paid = WageClaims.create(echo, "");
        ByteString prefix = createPrefix(idempotencyKey, echo.getAccountId());
        List<String> employers = new ArrayList<>();
        for (ByteString startKey = prefix; ; ) {
            SortedMap<ByteString, ByteString> page =
                    rows.scanAppliedRows(startKey, prefix.concat(END_SUFFIX), PAGE_ROW_COUNT);
            page.forEach((key, row) -> {
                if (mayBeSameWage(Protos.parse(WageClaim.parser(), row), paid)) {
                    employers.add(key.substring(prefix.size()).toStringUtf8());
                }
            });
            if (page.size() < PAGE_ROW_COUNT) {
                return employers;
            }
            startKey = page.lastKey().concat(ByteString.copyFrom(new byte[1]));
        }
    }

    /** Employers may use the same IDs, so a payment with another amount to another account number is another worker's. */
    private static boolean mayBeSameWage(WageClaim claimed, WageClaim paid) {
        String suffix = paid.getAccountNumberSuffix();
        return claimed.getAmountMinor() == paid.getAmountMinor()
                || suffix.isEmpty()
                || claimed.getAccountNumberSuffix().endsWith(suffix.substring(suffix.lastIndexOf('*') + 1));
    }

    /** The hash is stored, so its input must never change. */
    private static ByteString createPrefix(String idempotencyKey, String accountId) {
        byte[] hash = Hashing.murmur3_128()
                .hashString(
                        Employers.toLocalId(idempotencyKey) + '\0' + Employers.toLocalId(accountId),
                        StandardCharsets.UTF_8)
                .asBytes();
        return HomeKeys.createShardKey(TABLE, ByteString.copyFrom(hash, 0, HASH_BYTES));
    }
}
