package dev.payoutdb.server.gateway;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells whether a lack of funds can explain the payouts that a provider rejects in requests of their own. Such a provider
 * still accepts smaller amounts. See journal/bugs/smaller-payouts-hide-lack-of-funds.md.
 */
final class FundsShortageDetector {
    /** Fewer are taken for bad payouts, or one of those would never reach an operator on an idle cluster. */
    private static final int MIN_UNFUNDED_PAYOUTS = 3;

    private static final int MAX_ENTRIES = 1_000;

    private static final class Entry {
        final String currency;
        final long amountMinor;
        final long firstRejectedAtMs;
        long expiresAtMs;

        /** The provider has paid at least {@link #amountMinor} in a request that was sent after the first rejection. */
        boolean wasFunded;

        Entry(PayoutRequest payout, long firstRejectedAtMs) {
            currency = payout.getCurrency();
            amountMinor = payout.getAmountMinor();
            this.firstRejectedAtMs = firstRejectedAtMs;
        }
    }

    /** In the order of their last rejections. */
    private final SequencedMap<String, Entry> entriesByKey = new LinkedHashMap<>();

    /** Records the rejection of a request that had only {@code body}, and returns whether the funds may be lacking. */
    boolean recordSoleRejection(ByteString body, long nowMs, long retentionMs) {
        entriesByKey.values().removeIf(entry -> entry.expiresAtMs <= nowMs);
        PayoutRequest payout = Protos.parse(PayoutRequest.parser(), body);
        Entry rejected = entriesByKey.getOrDefault(payout.getIdempotencyKey(), new Entry(payout, nowMs));
        rejected.expiresAtMs = nowMs + retentionMs;
        entriesByKey.putLast(payout.getIdempotencyKey(), rejected);
        if (entriesByKey.size() > MAX_ENTRIES) {
            entriesByKey.pollFirstEntry();
        }
        return !listUnfundedKeys(nowMs).isEmpty();
    }

    /** Returns the keys of the rejected payouts for which the funds may be lacking, or none if they are too few. */
    List<String> listUnfundedKeys(long nowMs) {
        List<String> keys = entriesByKey.entrySet().stream()
                .filter(entry -> !entry.getValue().wasFunded && entry.getValue().expiresAtMs > nowMs)
                .map(Map.Entry::getKey)
                .toList();
        return keys.size() >= MIN_UNFUNDED_PAYOUTS ? keys : List.of();
    }

    /** Records that the provider has answered the request of {@code bodies} with {@code receipts}. */
    void recordAnswer(Iterable<ByteString> bodies, List<Receipt> receipts, long sentAtMs) {
        entriesByKey.values().removeIf(entry -> entry.expiresAtMs <= sentAtMs);
        if (entriesByKey.isEmpty()) {
            return;
        }
        Set<String> declinedKeys = receipts.stream()
                .filter(Receipt::getDeclined)
                .map(Receipt::getIdempotencyKey)
                .collect(Collectors.toSet());
        Map<String, Long> paidMinorByCurrency = new HashMap<>();
        boolean hasRejectedPayout = false;
        for (ByteString body : bodies) {
            PayoutRequest payout = Protos.parse(PayoutRequest.parser(), body);
            hasRejectedPayout |= entriesByKey.remove(payout.getIdempotencyKey()) != null;
            if (!declinedKeys.contains(payout.getIdempotencyKey())) {
                paidMinorByCurrency.merge(payout.getCurrency(), payout.getAmountMinor(), LongMath::saturatedAdd);
            }
        }
        for (Entry entry : entriesByKey.values()) {
            if (hasRejectedPayout) {
                // The provider had rejected a valid payout, and the deposit that paid it may not cover the others.
                entry.wasFunded = false;
            } else if (sentAtMs >= entry.firstRejectedAtMs) {
                entry.wasFunded |= paidMinorByCurrency.getOrDefault(entry.currency, 0L) >= entry.amountMinor;
            }
        }
    }
}
