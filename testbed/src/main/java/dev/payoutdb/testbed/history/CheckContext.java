package dev.payoutdb.testbed.history;

import dev.payoutdb.testbed.history.ApiModel.Payout;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** The inputs and the accumulated results that the passes of one check share. Thread-safe. */
final class CheckContext {
    private final List<StoredPayouts> stores;
    private final CheckOptions options;
    private final Set<String> otherClientKeys;
    private final Violations violations = new Violations();
    private final Map<Tally, LongAdder> counts = new ConcurrentHashMap<>();

    /** A payout of one of the histories. */
    record Reference(StoredPayouts store, int index) {}

    CheckContext(List<History> histories, CheckOptions options, Set<String> otherClientKeys) {
        this.otherClientKeys = otherClientKeys;
        this.stores = histories.stream().map(StoredPayouts::new).toList();
        this.options = options;
    }

    List<StoredPayouts> getStores() {
        return stores;
    }

    CheckOptions getOptions() {
        return options;
    }

    Violations getViolations() {
        return violations;
    }

    void report(Promise promise, String rule, Object evidence) {
        violations.add(promise, rule, evidence.toString());
    }

    void addCount(Tally tally, long count) {
        counts.computeIfAbsent(tally, _ -> new LongAdder()).add(count);
    }

    Map<Tally, Long> getCounts() {
        Map<Tally, Long> sums = new EnumMap<>(Tally.class);
        for (Tally tally : Tally.values()) {
            sums.put(tally, counts.getOrDefault(tally, new LongAdder()).sum());
        }
        return sums;
    }

    /** Returns the payout with {@code key}, and reports the key if {@code source} lists it though no client sent it. */
    Optional<Reference> resolveKey(String key, String source) {
        boolean inKeySpace = false;
        for (StoredPayouts store : stores) {
            int index = store.getHistory().findIndex(key);
            if (index >= 0 && store.getHistory().getPayouts().getFirstSentMicros(index) != PayoutTable.NEVER) {
                return Optional.of(new Reference(store, index));
            }
            inKeySpace |= index >= 0;
        }
        if (inKeySpace || (options.exclusive() && !otherClientKeys.contains(key))) {
            report(Promise.P1, "a key is listed that no client sent", key + " in " + source);
        }
        return Optional.empty();
    }

    /** Checks the content of a payout that {@code source} lists. */
    Optional<Reference> verifyListedPayout(Payout payout, String source) {
        Optional<Reference> reference = resolveKey(payout.idempotencyKey(), source);
        reference.ifPresent(found -> found.store().getHistory().verifyContent(found.index(), payout, violations));
        return reference;
    }
}
