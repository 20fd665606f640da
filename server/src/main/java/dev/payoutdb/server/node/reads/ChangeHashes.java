package dev.payoutdb.server.node.reads;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;

/** The hashes of the change stream. A collision only makes an unchanged row look changed. */
final class ChangeHashes {
    private static final HashFunction KEY_HASH = Hashing.murmur3_32_fixed(1);
    private static final HashFunction ACCOUNT_HASH = Hashing.murmur3_32_fixed(2);

    private ChangeHashes() {}

    /** Stands for the key's claim and for its payout. */
    static int hashKey(String idempotencyKey) {
        return KEY_HASH.hashUnencodedChars(idempotencyKey).asInt();
    }

    /** Stands for the account's row and for the list of its payouts. */
    static int hashAccount(String accountId) {
        return ACCOUNT_HASH.hashUnencodedChars(accountId).asInt();
    }
}
