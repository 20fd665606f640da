package dev.payoutdb.storage.kv;

import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;

/**
 * The background work of {@link RowFiles}. A history row is written three times in its life: to a tail, to that tail's run, and to a
 * merged run. Only its index entry of 8 bytes is merged again. One thread may seal while another merges.
 */
final class RowCompactor {
    private static final byte[] FIRST_KEY = {};
    private static final byte[] END_KEY = {(byte) 0xff};

    /** Each index is more than this many times as large as all newer ones together, so 300 million keys have about six. */
    private static final int INDEX_SIZE_RATIO = 3;

    private final RowDirectory directory;
    private final RowVersions versions;
    private final KeyHasher hasher;
    private final int runsPerMerge;

    /** The sealing thread merges the indexes up to this size, so that they do not pile up during a long merge. */
    private final long maxSmallEntryCount;

    private volatile boolean cancelled;

    RowCompactor(RowDirectory directory, RowVersions versions, KeyHasher hasher, RowLayout layout) {
        this.directory = directory;
        this.versions = versions;
        this.hasher = hasher;
        runsPerMerge = layout.runsPerMerge();
        maxSmallEntryCount = layout.tailBytes() / Long.BYTES;
    }

    /** Makes the running steps and all later ones throw {@link CancellationException}. */
    void cancel() {
        cancelled = true;
    }

    private void checkNotCancelled() {
        if (cancelled) {
            throw new CancellationException();
        }
    }

    /** Replaces the oldest full tail with a run and its index, and returns whether there was one. */
    boolean sealTail() throws IOException {
        checkNotCancelled();
        // Only this method removes a tail, so its file stays open.
        RowFileSet files = versions.peekFiles();
        if (files.tails().size() == 1) {
            return false;
        }
        int number =
                files.runs().isEmpty() ? 0 : files.runs().getLast().getStored().getNumber() + 1;
        RowCursor cursor = new SortedRows(files.tails().getFirst().rows(), END_KEY);
        LongArrayList entries = new LongArrayList();
        RowRun run;
        try (RowRunWriter writer = new RowRunWriter(directory, number, false)) {
            for (Mutation row = cursor.readNext(); row != null; row = cursor.readNext()) {
                checkNotCancelled();
                writer.addRow(row);
                entries.add(RunIndex.createEntry(hasher.hash(row.key()), number));
            }
            run = writer.finish();
        }
        LongArrays.radixSort(entries.elements(), 0, entries.size());
        LongIterator sorted = entries.iterator();
        RunIndex index =
                RunIndex.write(directory, () -> sorted.hasNext() ? sorted.nextLong() : RunIndex.END, entries.size());
        versions.replaceFiles(latest -> latest.withFirstTailSealed(run, index));
        List<RunIndex> indexes = versions.peekFiles().indexes();
        mergeIndexes(indexes.subList(findEndOfLargeIndexes(indexes), indexes.size()));
        return true;
    }

    /** Returns the index after the last large element. The merging thread owns those before it, and the sealing thread the others. */
    private int findEndOfLargeIndexes(List<RunIndex> indexes) {
        int end = indexes.size();
        while (end > 0 && indexes.get(end - 1).getEntryCount() <= maxSmallEntryCount) {
            end--;
        }
        return end;
    }

    /** Merges large indexes or runs, and returns whether any were due. Only this method removes them, so their files stay open. */
    boolean mergeFiles() throws IOException {
        checkNotCancelled();
        List<RunIndex> indexes = versions.peekFiles().indexes();
        boolean hasMergedIndexes = mergeIndexes(indexes.subList(0, findEndOfLargeIndexes(indexes)));
        return mergeRuns(versions.peekFiles().runs()) || hasMergedIndexes;
    }

    private boolean mergeIndexes(List<RunIndex> indexes) throws IOException {
        int start = indexes.size();
        long newerEntryCount = 0;
        for (int index = indexes.size() - 1; index >= 0; index--) {
            long entryCount = indexes.get(index).getEntryCount();
            start = entryCount <= INDEX_SIZE_RATIO * newerEntryCount ? index : start;
            newerEntryCount += entryCount;
        }
        List<RunIndex> inputs = indexes.subList(start, indexes.size());
        if (inputs.size() < 2) {
            return false;
        }
        // The largest index is merged last, so that its entries pass only one comparison.
        RunIndex.EntryCursor entries = inputs.getLast().openCursor();
        for (RunIndex input : inputs.reversed().subList(1, inputs.size())) {
            entries = mergeEntries(input.openCursor(), entries);
        }
        RunIndex merged = RunIndex.write(
                directory,
                entries,
                inputs.stream().mapToLong(RunIndex::getEntryCount).sum());
        versions.replaceFiles(latest -> latest.withIndexesMerged(inputs, merged));
        return true;
    }

    private RunIndex.EntryCursor mergeEntries(RunIndex.EntryCursor first, RunIndex.EntryCursor second)
            throws IOException {
        long[] heads = {first.readNext(), second.readNext()};
        return () -> {
            checkNotCancelled();
            long entry = Math.min(heads[0], heads[1]);
            if (entry == heads[0]) {
                heads[0] = first.readNext();
            } else {
                heads[1] = second.readNext();
            }
            return entry;
        };
    }

    /** A merge waits for as many newer runs as it has inputs, and drops the rows that those replace. By then a payout is usually final. */
    private boolean mergeRuns(List<RowRun> runs) throws IOException {
        int start =
                (int) runs.stream().filter(run -> run.getStored().getMerged()).count();
        int end = start + runsPerMerge;
        if (runs.size() < end + runsPerMerge) {
            return false;
        }
        List<RowCursor> sources = new ArrayList<>();
        for (RowRun run : runs.subList(start, end + runsPerMerge)) {
            sources.add(run.openCursor(FIRST_KEY));
        }
        MergedCursor cursor = new MergedCursor(sources);
        try (RowRunWriter writer =
                new RowRunWriter(directory, runs.get(end - 1).getStored().getNumber(), true)) {
            for (Mutation row = cursor.readNext(); row != null; row = cursor.readNext()) {
                checkNotCancelled();
                if (cursor.getSourceIndex() < runsPerMerge) {
                    writer.addRow(row);
                }
            }
            RowRun merged = writer.finish();
            versions.replaceFiles(latest -> latest.withRunsMerged(start, end, merged));
        }
        return true;
    }
}
