package dev.payoutdb.storage.kv;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks up several keys of one table step by step. A single lookup waits for about five cache misses, one after the other. Here a short
 * loop first loads what each key needs for the next step, so the processor overlaps those misses. See journal/batched-lookups.md.
 */
final class RowBatchLookup {
    /** The lookup of one key. */
    private static final class Search {
        final byte[] key;
        final long hash;

        @Nullable
        Mutation row;

        Search(byte[] key, long hash) {
            this.key = key;
            this.hash = hash;
        }
    }

    /** The block of an index that has the entries of {@code search}. */
    private record Bucket(Search search, long offset, int byteCount) {}

    /** The newest run that has the hash of {@code search}. */
    private record Candidate(Search search, RowRun run) {}

    @SuppressWarnings("UnusedVariable") // Its writes keep the compiler from removing the loads.
    private static long loadedSum;

    private final List<Search> searches;
    /** The searches whose key none of the files so far has. */
    private List<Search> openSearches;

    RowBatchLookup(List<byte[]> keys, KeyHasher hasher) {
        searches = new ArrayList<>(keys.size());
        keys.forEach(key -> searches.add(new Search(key, hasher.hash(key))));
        openSearches = new ArrayList<>(searches);
    }

    /** Returns the value of each key, or null. */
    List<byte @Nullable []> listValues() {
        List<byte @Nullable []> values = new ArrayList<>(searches.size());
        searches.forEach(search -> values.add(search.row == null ? null : search.row.value()));
        return values;
    }

    void searchLog(RowLog log) {
        long sum = 0;
        for (Search search : openSearches) {
            sum += log.touchSlot(search.hash);
        }
        for (Search search : openSearches) {
            sum += log.touchRow(search.hash);
        }
        loadedSum = sum;
        for (Search search : openSearches) {
            search.row = log.findRow(search.key, search.hash);
        }
        openSearches.removeIf(search -> search.row != null);
    }

    /** A key that its first candidate lacks is looked up again by itself. */
    void searchHistory(RowFileSet files, boolean isExpiring) throws IOException {
        files.tails().reversed().forEach(tail -> searchLog(tail.log()));
        List<Candidate> candidates = new ArrayList<>();
        for (RunIndex index : files.indexes().reversed()) {
            List<Search> absentSearches = new ArrayList<>();
            for (Bucket bucket : probeFilters(index, absentSearches)) {
                long[] entries = RunIndex.selectEntries(
                        index.getEntryFile().readBlock(bucket.offset(), bucket.byteCount()), bucket.search().hash);
                if (entries.length == 0) {
                    absentSearches.add(bucket.search());
                } else {
                    int runNumber = RunIndex.getRunNumber(entries[entries.length - 1]);
                    candidates.add(new Candidate(bucket.search(), files.getRun(runNumber, isExpiring)));
                }
            }
            openSearches = absentSearches;
        }
        touchLeaves(candidates.stream()
                .filter(candidate -> candidate.run().findLocator() != null)
                .toList());
        for (Candidate candidate : candidates) {
            Search search = candidate.search();
            Mutation row = candidate.run().findRow(search.key, search.hash);
            search.row = row != null ? row : files.findHistoryRow(search.key, search.hash, isExpiring);
        }
    }

    /** Returns the buckets of the open searches that pass the filter of {@code index}, and adds the others to {@code absentSearches}. */
    private List<Bucket> probeFilters(RunIndex index, List<Search> absentSearches) {
        long sum = 0;
        for (Search search : openSearches) {
            sum += index.touchFilter(search.hash);
        }
        List<Bucket> buckets = new ArrayList<>();
        for (Search search : openSearches) {
            byte[] filterBlock = index.probeFilter(search.hash);
            if (filterBlock == null) {
                absentSearches.add(search);
            } else {
                buckets.add(new Bucket(
                        search,
                        BigEndian.readLong(filterBlock, RowFile.CHECKSUM_BYTES),
                        BigEndian.readInt(filterBlock, RowFile.CHECKSUM_BYTES + Long.BYTES)));
            }
        }
        for (Bucket bucket : buckets) {
            sum += index.getEntryFile().touchBytes(bucket.offset(), bucket.byteCount());
        }
        loadedSum = sum;
        return buckets;
    }

    private static void touchLeaves(List<Candidate> candidates) {
        int count = candidates.size();
        LeafLocator[] locators = new LeafLocator[count];
        int[] leafIndexes = new int[count];
        long[] offsets = new long[count];
        long sum = 0;
        for (int index = 0; index < count; index++) {
            locators[index] = requireNonNull(candidates.get(index).run().findLocator());
            sum += locators[index].touchSlot(candidates.get(index).search().hash);
        }
        for (int index = 0; index < count; index++) {
            leafIndexes[index] =
                    Math.max(0, locators[index].findLeaf(candidates.get(index).search().hash));
        }
        for (int index = 0; index < count; index++) {
            offsets[index] = locators[index].getOffset(leafIndexes[index]);
        }
        for (int index = 0; index < count; index++) {
            sum += candidates
                    .get(index)
                    .run()
                    .getFile()
                    .touchBytes(offsets[index], locators[index].getByteCount(leafIndexes[index]));
        }
        loadedSum = sum;
    }
}
