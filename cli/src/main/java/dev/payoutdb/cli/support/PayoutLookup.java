package dev.payoutdb.cli.support;

import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.Problem;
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
        for (Result result : lookUpPayouts(client, keys)) {
            if (result.error() == null || !isAbsence(result.error())) {
                payouts.put(result.getOrThrow().idempotencyKey(), result.getOrThrow());
            }
        }
        return payouts;
    }

    /** Returns the result of each of {@code keys}, in order. */
    public static List<Result> lookUpPayouts(PayoutdbClient client, List<String> keys) {
        return client.openSession().withMaxStaleness(Duration.ZERO).lookUpPayouts(keys);
    }

    /** Returns whether a lookup's {@code error} proves that its key has no payout. */
    public static boolean isAbsence(Problem error) {
        return ABSENCE_CODES.contains(error.code());
    }
}
