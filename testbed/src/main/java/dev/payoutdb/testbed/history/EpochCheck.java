package dev.payoutdb.testbed.history;

import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * P3: the tokens of all histories belong to one log for each shard. This assumes that no disks were rolled back during
 * the run, as does the rule that no token is refused.
 */
final class EpochCheck {
    private EpochCheck() {}

    static void checkEpochs(CheckContext context) {
        List<TokenEpoch> epochs = context.getStores().stream()
                .flatMap(store -> store.getHistory().getTokenEpochs().stream())
                .sorted(Comparator.comparing(TokenEpoch::toString))
                .toList();
        // A token without an ID matches every epoch of its number, so a dropped ID counts as a second one.
        reportAmbiguities(
                context,
                "tokens name one epoch number with two IDs",
                epochs,
                epoch -> List.of(epoch.shard(), epoch.number()),
                TokenEpoch::id);
        reportAmbiguities(
                context,
                "tokens name one shard with two origins",
                epochs.stream().filter(epoch -> epoch.origin() != 0).toList(),
                TokenEpoch::shard,
                TokenEpoch::origin);
        context.addCount(
                Tally.CHECKED_EPOCH_IDS,
                epochs.stream()
                        .filter(epoch -> epoch.id() != 0)
                        .map(epoch -> List.of(epoch.shard(), epoch.id()))
                        .distinct()
                        .count());
    }

    /** Reports each group of {@code epochs} that has one {@code key} and several values of {@code field}. */
    private static void reportAmbiguities(
            CheckContext context,
            String rule,
            List<TokenEpoch> epochs,
            Function<TokenEpoch, Object> key,
            ToLongFunction<TokenEpoch> field) {
        epochs.stream().collect(Collectors.groupingBy(key)).values().stream()
                .filter(group -> group.stream().mapToLong(field).distinct().count() > 1)
                .forEach(group -> context.report(Promise.P3, rule, group));
    }
}
