package dev.payoutdb.server.node.outbox;

import com.google.common.collect.Iterables;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Keeps a replacement out of the batches until the bank has just confirmed each failure of its chain. The confirmations are only in
 * memory, so a new primary asks again. See journal/deleted-returns.md.
 */
public final class ReplacementGate {
    private static final long CONFIRMATION_LIFETIME_MS = 10_000;
    private static final long RETRY_DELAY_MS = 1_000;
    private static final int MAX_KEYS_PER_CHECK = 1_000;

    /** Compares the results of failed payouts with what their bank shows now. */
    public interface FailureChecker {
        /** Runs {@code onFinished} once every difference is applied as a conflict. It gets the keys for which no bank has answered. */
        void checkFailures(List<String> idempotencyKeys, Consumer<Set<String>> onFinished);
    }

    private final ShardState state;
    private final Scope scope;
    private final LongSupplier monotonicMs;
    private final Consumer<List<String>> onConfirmed;

    /** The replacements that wait for a check or are in one, in the order of their arrival. */
    private final Set<String> heldKeys = new LinkedHashSet<>();

    /** Oldest first. */
    private final Map<String, Long> confirmationTimesMs = new LinkedHashMap<>();

    private FailureChecker checker = (keys, onFinished) -> onFinished.accept(new HashSet<>(keys));
    private boolean running;

    /** The first of the successive checks that have left a replacement unconfirmed, or {@code Long.MAX_VALUE}. */
    private long unconfirmedSinceMs = Long.MAX_VALUE;

    /** {@code onConfirmed} gets held replacements back. A conflict may have stopped them meanwhile. */
    ReplacementGate(ShardState state, Scope scope, LongSupplier monotonicMs, Consumer<List<String>> onConfirmed) {
        this.state = state;
        this.scope = scope;
        this.monotonicMs = monotonicMs;
        this.onConfirmed = onConfirmed;
    }

    void setChecker(FailureChecker checker) {
        this.checker = checker;
    }

    /** Returns whether {@code payout} may enter a batch now. Otherwise it is held until {@code onConfirmed} gets it. */
    boolean takePermit(StoredPayoutOrBuilder payout) {
        if (payout.getEvidence().getReplaces().isEmpty()
                || listFailedKeys(payout).isEmpty()) {
            return true;
        }
        String key = payout.getEvidence().getIdempotencyKey();
        Long confirmedAtMs = confirmationTimesMs.remove(key);
        if (confirmedAtMs != null && !isExpired(confirmedAtMs)) {
            return true;
        }
        heldKeys.add(key);
        scheduleCheck(0);
        return false;
    }

    /** Counts the held replacements, once the checks have failed for longer than a confirmation lasts. */
    int countDelayedPayouts() {
        return unconfirmedSinceMs <= monotonicMs.getAsLong() - CONFIRMATION_LIFETIME_MS ? heldKeys.size() : 0;
    }

    private boolean isExpired(long confirmedAtMs) {
        return monotonicMs.getAsLong() - confirmedAtMs >= CONFIRMATION_LIFETIME_MS;
    }

    /** Returns the payouts before {@code replacement} in its chain that have a result of the bank. */
    private List<String> listFailedKeys(StoredPayoutOrBuilder replacement) {
        List<String> keys = new ArrayList<>();
        for (StoredPayoutOrBuilder member = state.findReplacedPayout(replacement.getEvidence());
                member != null;
                member = state.findReplacedPayout(member.getEvidence())) {
            if (!member.getReceiptId().isEmpty()) {
                keys.add(member.getEvidence().getIdempotencyKey());
            }
        }
        return keys;
    }

    private void scheduleCheck(long delayMs) {
        if (!running && !heldKeys.isEmpty()) {
            running = true;
            scope.schedule(delayMs, this::checkHeldPayouts);
        }
    }

    private void checkHeldPayouts() {
        Map<String, List<String>> failedKeysByReplacement = new LinkedHashMap<>();
        for (String key : Iterables.limit(heldKeys, MAX_KEYS_PER_CHECK)) {
            failedKeysByReplacement.put(key, listFailedKeys(state.getPayoutView(key)));
        }
        checker.checkFailures(
                failedKeysByReplacement.values().stream().flatMap(List::stream).toList(),
                unansweredKeys -> completeCheck(failedKeysByReplacement, unansweredKeys));
    }

    private void completeCheck(Map<String, List<String>> failedKeysByReplacement, Set<String> unansweredKeys) {
        confirmationTimesMs.values().removeIf(this::isExpired);
        List<String> confirmedKeys = new ArrayList<>();
        failedKeysByReplacement.forEach((key, failedKeys) -> {
            heldKeys.remove(key);
            if (Collections.disjoint(unansweredKeys, failedKeys)) {
                confirmedKeys.add(key);
                confirmationTimesMs.put(key, monotonicMs.getAsLong());
            } else {
                // It goes last, so that a retired bank that does not answer stops no other bank's replacements.
                heldKeys.add(key);
            }
        });
        unconfirmedSinceMs =
                unansweredKeys.isEmpty() ? Long.MAX_VALUE : Math.min(unconfirmedSinceMs, monotonicMs.getAsLong());
        running = false;
        scheduleCheck(unansweredKeys.isEmpty() ? 0 : RETRY_DELAY_MS);
        onConfirmed.accept(confirmedKeys);
    }
}
