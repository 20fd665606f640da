package dev.payoutdb.storage.kv;

import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks up several keys of one table step by step. A single lookup waits for about ten cache misses, one after the other. Here a short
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

    /** The next block that {@code search} needs. */
    private record Step(Search search, RowFile file, long offset, int byteCount) {
        static Step create(Search search, RowFile file, byte[] pointer, int start) {
            return new Step(
                    search, file, BigEndian.readLong(pointer, start), BigEndian.readInt(pointer, start + Long.BYTES));
        }
    }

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

    /** A key that its first candidate run lacks is looked up again by itself. */
    void searchHistory(RowFileSet files, boolean isExpiring) throws IOException {
        files.tails().reversed().forEach(tail -> searchLog(tail.log()));
        List<Step> steps = new ArrayList<>();
        List<RowRun> runs = new ArrayList<>();
        for (RunIndex index : files.indexes().reversed()) {
            List<Search> absentSearches = new ArrayList<>();
            List<Step> buckets = probeFilters(index, absentSearches);
            touchBlocks(buckets);
            for (Step step : buckets) {
                long[] entries = RunIndex.selectEntries(
                        step.file().readBlock(step.offset(), step.byteCount()), step.search().hash);
                if (entries.length == 0) {
                    absentSearches.add(step.search());
                } else {
                    runs.add(files.getRun(RunIndex.getRunNumber(entries[entries.length - 1]), isExpiring));
                    steps.add(step);
                }
            }
            openSearches = absentSearches;
        }
        for (int index = 0; index < steps.size(); index++) {
            RowRun run = runs.get(index);
            steps.set(index, findChild(steps.get(index).search(), run.getFile(), run.loadRoot()));
        }
        touchBlocks(steps);
        for (int index = 0; index < steps.size(); index++) {
            Step step = steps.get(index);
            steps.set(index, findChild(step.search(), step.file(), readPage(step)));
        }
        touchBlocks(steps);
        for (Step step : steps) {
            Search search = step.search();
            Mutation row = readPage(step).findRow(search.key);
            search.row = row != null ? row : files.findHistoryRow(search.key, search.hash, isExpiring);
        }
    }

    /** Returns the buckets of the open searches that pass the filter of {@code index}, and adds the others to {@code absentSearches}. */
    private List<Step> probeFilters(RunIndex index, List<Search> absentSearches) {
        long sum = 0;
        for (Search search : openSearches) {
            sum += index.touchFilter(search.hash);
        }
        loadedSum = sum;
        List<Step> buckets = new ArrayList<>();
        for (Search search : openSearches) {
            byte[] filterBlock = index.probeFilter(search.hash);
            if (filterBlock == null) {
                absentSearches.add(search);
            } else {
                buckets.add(Step.create(search, index.getEntryFile(), filterBlock, RowFile.CHECKSUM_BYTES));
            }
        }
        return buckets;
    }

    private static Step findChild(Search search, RowFile file, RowPage page) {
        return Step.create(search, file, page.getBytes(), page.getPointerStart(page.findFloor(search.key)));
    }

    private static RowPage readPage(Step step) throws IOException {
        return RowPage.decode(step.file().readBlock(step.offset(), step.byteCount()));
    }

    /** The first pass overlaps the walks of the page tables, which take longest. */
    private static void touchBlocks(List<Step> steps) {
        long sum = 0;
        for (Step step : steps) {
            sum += step.file().touchBytes(step.offset(), 1);
        }
        for (Step step : steps) {
            sum += step.file().touchBytes(step.offset(), step.byteCount());
        }
        loadedSum = sum;
    }
}
