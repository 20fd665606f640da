package dev.payoutdb.cli.pay;

import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds account IDs by their normalized forms. It is immutable. */
final class AccountIdIndex {
    /** A partial form that more IDs share identifies none of them, and comparing each row with them all takes quadratic time. */
    private static final int MAX_PARTIAL_MATCH_COUNT = 8;

    private final List<String> accountIds;

    /** Sorted. The upper 32 bits are the hash of a normalized form, and the lower 32 an index of {@link #accountIds}. */
    private final long[] entries;

    AccountIdIndex(List<String> accountIds) {
        this.accountIds = accountIds;
        LongList unsortedEntries = new LongArrayList();
        for (int index = 0; index < accountIds.size(); index++) {
            IdentifierSpelling spelling = new IdentifierSpelling(accountIds.get(index));
            for (String form : Sets.union(spelling.listNormalizedForms(), spelling.listPartialForms())) {
                unsortedEntries.add(encodeEntry(form, index));
            }
        }
        entries = unsortedEntries.toLongArray();
        Arrays.sort(entries);
    }

    private static long encodeEntry(String form, int index) {
        return ((long) form.hashCode() << Integer.SIZE) | index;
    }

    /** Returns the indexed IDs that are confusable with {@code accountId}. */
    Set<String> findSpellings(String accountId) {
        IdentifierSpelling spelling = new IdentifierSpelling(accountId);
        Set<String> matches = new HashSet<>();
        for (String form : spelling.listNormalizedForms()) {
            matches.addAll(findAccountIds(form, Integer.MAX_VALUE));
        }
        for (String form : spelling.listPartialForms()) {
            List<String> partialMatches = findAccountIds(form, MAX_PARTIAL_MATCH_COUNT + 1);
            if (partialMatches.size() <= MAX_PARTIAL_MATCH_COUNT) {
                matches.addAll(partialMatches);
            }
        }
        matches.removeIf(match -> !spelling.isConfusableWith(new IdentifierSpelling(match)));
        return matches;
    }

    private List<String> findAccountIds(String form, int limit) {
        List<String> matches = new ArrayList<>();
        int searchResult = Arrays.binarySearch(entries, encodeEntry(form, 0));
        for (int index = searchResult < 0 ? -searchResult - 1 : searchResult;
                index < entries.length
                        && entries[index] <= encodeEntry(form, Integer.MAX_VALUE)
                        && matches.size() < limit;
                index++) {
            matches.add(accountIds.get((int) entries[index]));
        }
        return matches;
    }
}
