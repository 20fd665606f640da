package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.Refusal;
import java.util.Set;

/**
 * Decides from when on a lookup would show the receipts of one refused request, if the bank had processed it. That is once the
 * bank shows a later request, or its lag bound has passed. See journal/bugs/lagging-lookup-after-refusal.md.
 */
final class RefusalVisibility {
    private final Refusal refusal;
    private final long observedAtMs;
    private final long lookupDelayMs;
    private String laterKey = "";
    private long laterKeyVisibleAtMs = Long.MAX_VALUE;
    private long visibleAtMs = Long.MAX_VALUE;

    /** {@code observedAtMs} is the monotonic time at which this primary first saw {@code refusal} committed. */
    RefusalVisibility(Refusal refusal, long observedAtMs, long lookupDelayMs) {
        this.refusal = refusal;
        this.observedAtMs = observedAtMs;
        this.lookupDelayMs = lookupDelayMs;
    }

    /** Considers an accepted {@code key}, which the refusing gateway incarnation sent at {@code sentAtMs} on its clock. */
    void offerGatewayKey(String key, long sentAtMs) {
        if (refusal.hasRefusedAtMs() && sentAtMs > refusal.getRefusedAtMs()) {
            offerLaterKey(key);
        }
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
        visibleAtMs = observedAtMs + boundMs;
        if (laterKeyVisibleAtMs != Long.MAX_VALUE) {
            // The later request may have overtaken the refused one inside the bank.
            visibleAtMs = Math.min(visibleAtMs, laterKeyVisibleAtMs + lookupDelayMs);
        }
    }
}
