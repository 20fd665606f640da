package dev.payoutdb.server.node.state.store;

import java.util.Comparator;
import java.util.List;

/** A payout's key, under the position by which an index orders it. */
public record IndexEntry(long position, String idempotencyKey) {
    /** Merges the next pages of several indexes, up to {@code throughPosition}. The result is empty only if none has an entry there. */
    public static List<IndexEntry> mergePages(List<List<IndexEntry>> pages, long throughPosition, int limit) {
        // An index may have further entries after its page, which another index's page must not skip.
        long completePosition = pages.stream()
                .filter(page -> !page.isEmpty())
                .mapToLong(page -> page.getLast().position())
                .reduce(throughPosition, Math::min);
        return pages.stream()
                .flatMap(List::stream)
                .filter(entry -> entry.position() <= completePosition)
                .sorted(Comparator.comparingLong(IndexEntry::position))
                .distinct()
                .limit(limit)
                .toList();
    }
}
