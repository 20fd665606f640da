package dev.payoutdb.testbed.history;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Counts violations by promise and keeps the first examples of each rule. Thread-safe. */
public final class Violations {
    private static final int MAX_EXAMPLES_PER_RULE = 5;

    private final Map<String, Violation> byRule = new TreeMap<>();

    /** All occurrences of one broken {@code rule}. */
    public record Violation(Promise promise, String rule, long count, List<String> examples) {}

    public void add(Promise promise, String rule, String evidence) {
        add(new Violation(promise, rule, 1, List.of(evidence)));
    }

    public synchronized void add(Violation violation) {
        byRule.merge(
                violation.promise() + violation.rule(),
                violation,
                (first, second) -> new Violation(
                        first.promise(),
                        first.rule(),
                        first.count() + second.count(),
                        Stream.concat(first.examples().stream(), second.examples().stream())
                                .limit(MAX_EXAMPLES_PER_RULE)
                                .toList()));
    }

    public synchronized List<Violation> toList() {
        return List.copyOf(byRule.values());
    }
}
