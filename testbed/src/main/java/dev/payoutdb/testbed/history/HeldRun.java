package dev.payoutdb.testbed.history;

import java.time.Instant;
import java.util.Map;
import java.util.Set;

/**
 * What a client asked of one held pay run, and the check of that against the provider's receipts.
 *
 * @param notBefore the later of its release time and the moment at which its approval was sent
 * @param payableKeys those of its keys that were approved, and neither amended nor cancelled before the approval
 */
record HeldRun(Set<String> keys, Set<String> payableKeys, Instant notBefore) {
    /** @param uncertainKeys the keys that were sent, and whose request may be lost */
    void checkArrivals(Map<String, Instant> arrivalTimes, Set<String> uncertainKeys, Violations violations) {
        for (String key : keys) {
            Instant arrivedAt = arrivalTimes.get(key);
            if (!payableKeys.contains(key)) {
                if (arrivedAt != null) {
                    violations.add(Promise.API, "a held payout was sent after its amendment or cancellation", key);
                }
            } else if (arrivedAt == null && !uncertainKeys.contains(key)) {
                violations.add(Promise.API, "a released payout was not sent", key);
            } else if (arrivedAt != null && arrivedAt.isBefore(notBefore)) {
                violations.add(
                        Promise.API,
                        "a held payout was sent early or unapproved",
                        "%s arrived at %s, before %s".formatted(key, arrivedAt, notBefore));
            }
        }
    }
}
