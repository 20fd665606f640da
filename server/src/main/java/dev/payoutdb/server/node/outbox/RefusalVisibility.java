package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.Refusal;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides from when on a lookup would show the receipts of one refused request, if the bank had processed it. That is once the
 * bank shows a later request, or its lag bound has passed. See journal/bugs/lagging-lookup-after-refusal.md.
 */
final class RefusalVisibility {
    /** The wait is at least this multiple of the lag that an earlier request has shown. */
    private static final int OBSERVED_LAG_FACTOR = 2;

    /** A bank that refuses a request may just have begun to lag, so the wait is at least the bound divided by this. */
    private static final int MIN_WAIT_DIVISOR = 5;

    private final Refusal refusal;
    private final long observedAtMs;
    private final long lookupDelayMs;
    private String earlierKey = "";

    /** The time from the request with {@link #earlierKey} until the refusal. */
    private long earlierKeyAgeMs = Long.MAX_VALUE;

    private String laterKey = "";
    private long laterKeyVisibleAtMs = Long.MAX_VALUE;
    private long maxEarlierLagMs = Long.MAX_VALUE;
    private long visibleAtMs = Long.MAX_VALUE;

    /** {@code observedAtMs} is the monotonic time at which this primary first saw {@code refusal} committed. */
    RefusalVisibility(Refusal refusal, long observedAtMs, long lookupDelayMs) {
        this.refusal = refusal;
        this.observedAtMs = observedAtMs;
        this.lookupDelayMs = lookupDelayMs;
        offerGatewayKey(refusal.getControlKey(), refusal.getControlKeySentAtMs());
    }

    /** Considers an accepted {@code key}, which the refusing gateway incarnation sent at {@code sentAtMs} on its clock. */
    void offerGatewayKey(String key, long sentAtMs) {
        if (key.isEmpty() || !refusal.hasRefusedAtMs()) {
            return;
        }
        long ageMs = refusal.getRefusedAtMs() - sentAtMs;
        if (ageMs < 0) {
            offerLaterKey(key);
        } else if (ageMs < earlierKeyAgeMs) {
            earlierKey = key;
            earlierKeyAgeMs = ageMs;
        }
    }

    /** Returns the keys whose receipts would shorten the wait. */
    List<String> listControlKeys() {
        return Stream.of(earlierKey, laterKey).filter(key -> !key.isEmpty()).toList();
    }

    /** Returns an accepted key whose request was written after the refusal, or empty. */
    String getLaterKey() {
        return laterKey;
    }

    /** Only the first key counts, because a lagging bank never shows the newest. */
    void offerLaterKey(String key) {
        laterKey = laterKey.isEmpty() ? key : laterKey;
    }

    /** Returns whether a lookup of {@link #getLaterKey} could still shorten the wait. */
    boolean isLaterKeyUnconfirmed() {
        return !laterKey.isEmpty() && laterKeyVisibleAtMs == Long.MAX_VALUE;
    }

    /** Returns the earliest start of a lookup whose missing receipts verify the refusal. */
    long getVisibleAtMs() {
        return visibleAtMs;
    }

    /** Records a complete lookup that ended at {@code nowMs}, at a bank whose lag bound is {@code boundMs}. */
    void recordLookup(Set<String> foundKeys, long boundMs, long nowMs) {
        if (isLaterKeyUnconfirmed() && foundKeys.contains(laterKey)) {
            laterKeyVisibleAtMs = nowMs;
        }
        if (!earlierKey.isEmpty() && foundKeys.contains(earlierKey)) {
            maxEarlierLagMs = Math.min(maxEarlierLagMs, earlierKeyAgeMs + nowMs - observedAtMs);
        }
        long waitMs = boundMs;
        if (maxEarlierLagMs < boundMs / OBSERVED_LAG_FACTOR) {
            waitMs = Math.max(OBSERVED_LAG_FACTOR * maxEarlierLagMs, boundMs / MIN_WAIT_DIVISOR);
        }
        visibleAtMs = observedAtMs + waitMs;
        if (laterKeyVisibleAtMs != Long.MAX_VALUE) {
            // The later request may have overtaken the refused one inside the bank.
            visibleAtMs = Math.min(visibleAtMs, laterKeyVisibleAtMs + lookupDelayMs);
        }
    }
}
