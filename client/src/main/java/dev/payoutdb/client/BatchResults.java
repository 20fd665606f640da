package dev.payoutdb.client;

import dev.payoutdb.client.model.Payout;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The body of the reply to a bulk request. */
record BatchResults(@Nullable List<Result> results) {
    /** Returns whether each of {@code items} has a payout that {@code matches} it, or an error if {@code allowsErrors}. */
    <T> boolean answersItems(List<T> items, BiPredicate<T, Payout> matches, boolean allowsErrors) {
        List<Result> present = results;
        return present != null
                && present.size() == items.size()
                && IntStream.range(0, items.size()).allMatch(index -> {
                    Result result = present.get(index);
                    if (result == null) {
                        return false;
                    }
                    return result.payout() != null
                            ? result.error() == null && matches.test(items.get(index), result.payout())
                            : allowsErrors && result.error() != null;
                });
    }

    /** A router that is cut off from the primaries answers 200, and refuses each item. */
    boolean isWhollyRefused() {
        return results != null
                && results.stream()
                        .allMatch(result ->
                                result.error() != null && result.error().isTransient());
    }
}
