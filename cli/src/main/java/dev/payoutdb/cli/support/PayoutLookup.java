package dev.payoutdb.cli.support;

import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.Payout;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads the current state of many payouts. */
public final class PayoutLookup {
    /** A key that the API refuses as malformed has no payout either. */
    private static final Set<String> ABSENCE_CODES = Set.of("not_found", "invalid_request");

    private PayoutLookup() {}

    /** Returns the payouts of those {@code keys} that have one. It throws if any shard does not answer. */
    public static Map<String, Payout> findPayouts(PayoutdbClient client, List<String> keys) {
        Map<String, Payout> payouts = new LinkedHashMap<>();
        for (Result result :
                client.openSession().withMaxStaleness(Duration.ZERO).lookUpPayouts(keys)) {
            if (result.error() == null || !ABSENCE_CODES.contains(result.error().code())) {
                payouts.put(result.getOrThrow().idempotencyKey(), result.getOrThrow());
            }
        }
        return payouts;
    }
}
