package dev.payoutdb.server.node.outbox;

import com.google.common.collect.Iterables;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.Configuration;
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
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Keeps a replacement out of the batches until the bank has just confirmed each failure of its chain. The confirmations are only in
 * memory, so a new primary asks again. See journal/deleted-returns.md.
 */
public final class ReplacementGate {
    private static final long CONFIRMATION_LIFETIME_MS = 10_000;

    /** A slower check leaves too little of the lifetime for a batch, so the next one has fewer keys. */
    private static final long MAX_CHECK_MS = 8_000;

    private static final long RETRY_DELAY_MS = 1_000;
    private static final int MAX_KEYS_PER_CHECK = 1_000;

    /** Compares the results of failed payouts with what their bank shows now. */
    public interface FailureChecker {
        /** Runs {@code onFinished} once every difference is applied as a conflict. It gets the keys for which no bank has answered. */
        void checkFailures(List<String> idempotencyKeys, Consumer<Set<String>> onFinished);
    }

    /** The replacements whose failures the same banks must confirm. Each group has its own checks, so a slow bank delays no other. */
    private static final class Group {
        /** Those that wait for a check or are in one, in the order of their arrival. */
        final Set<String> heldKeys = new LinkedHashSet<>();

        int maxKeysPerCheck = MAX_KEYS_PER_CHECK;
        boolean running;

        /** The start of the first of the successive checks that have left a replacement unconfirmed, or {@code Long.MAX_VALUE}. */
        long unconfirmedSinceMs = Long.MAX_VALUE;
    }

    private final ShardState state;
    private final Scope scope;
    private final LongSupplier monotonicMs;
    private final Consumer<List<String>> onConfirmed;

    private final Map<String, Group> groupsByProviders = new TreeMap<>();

    /** The start of the check that has confirmed each replacement, which precedes all its lookups. */
    private final Map<String, Long> confirmationTimesMs = new LinkedHashMap<>();

    private FailureChecker checker = (keys, onFinished) -> onFinished.accept(new HashSet<>(keys));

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
        Group group = groupsByProviders.computeIfAbsent(joinProviders(listFailedKeys(payout)), _ -> new Group());
        group.heldKeys.add(key);
        scheduleCheck(group, 0);
        return false;
    }

    private String joinProviders(List<String> keys) {
        Configuration configuration = state.getConfiguration();
        return keys.stream()
                .map(state::getPayoutView)
                .map(payout ->
                        configuration.getProviderAt(Math.max(payout.getBatchPosition(), payout.getCommitPosition())))
                .distinct()
                .sorted()
                .collect(Collectors.joining(" "));
    }

    /** Counts the held replacements, once the checks have failed for longer than a confirmation lasts. */
    int countDelayedPayouts() {
        return groupsByProviders.values().stream()
                .filter(group -> group.unconfirmedSinceMs <= monotonicMs.getAsLong() - CONFIRMATION_LIFETIME_MS)
                .mapToInt(group -> group.heldKeys.size())
                .sum();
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
            if (!member.getReceiptId().isEmpty() || member.getConflictingReceiptsCount() > 0) {
                keys.add(member.getEvidence().getIdempotencyKey());
            }
        }
        return keys;
    }

    private void scheduleCheck(Group group, long delayMs) {
        if (!group.running && !group.heldKeys.isEmpty()) {
            group.running = true;
            scope.schedule(delayMs, () -> checkHeldPayouts(group));
        }
    }

    private void checkHeldPayouts(Group group) {
        long startedAtMs = monotonicMs.getAsLong();
        Map<String, List<String>> failedKeysByReplacement = new LinkedHashMap<>();
        for (String key : Iterables.limit(group.heldKeys, group.maxKeysPerCheck)) {
            failedKeysByReplacement.put(key, listFailedKeys(state.getPayoutView(key)));
        }
        checker.checkFailures(
                failedKeysByReplacement.values().stream().flatMap(List::stream).toList(),
                unansweredKeys -> completeCheck(group, startedAtMs, failedKeysByReplacement, unansweredKeys));
    }

    private void completeCheck(
            Group group,
            long startedAtMs,
            Map<String, List<String>> failedKeysByReplacement,
            Set<String> unansweredKeys) {
        confirmationTimesMs.values().removeIf(this::isExpired);
        List<String> confirmedKeys = new ArrayList<>();
        failedKeysByReplacement.forEach((key, failedKeys) -> {
            group.heldKeys.remove(key);
            if (Collections.disjoint(unansweredKeys, failedKeys) && !isExpired(startedAtMs)) {
                confirmedKeys.add(key);
                confirmationTimesMs.put(key, startedAtMs);
            } else {
                // It goes last, so that a result which the bank cannot confirm stops no other replacement.
                group.heldKeys.add(key);
            }
        });
        long durationMs = monotonicMs.getAsLong() - startedAtMs;
        if (durationMs >= MAX_CHECK_MS) {
            group.maxKeysPerCheck = Math.max(1, failedKeysByReplacement.size() / 2);
        } else if (durationMs < MAX_CHECK_MS / 2) {
            group.maxKeysPerCheck = Math.min(MAX_KEYS_PER_CHECK, 2 * group.maxKeysPerCheck);
        }
        boolean isComplete = confirmedKeys.size() == failedKeysByReplacement.size();
        group.unconfirmedSinceMs = isComplete ? Long.MAX_VALUE : Math.min(group.unconfirmedSinceMs, startedAtMs);
        group.running = false;
        scheduleCheck(group, isComplete ? 0 : RETRY_DELAY_MS);
        onConfirmed.accept(confirmedKeys);
    }
}
