package dev.payoutdb.storage.kv;

import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.ToLongFunction;

/**
 * The background work of {@link RowFiles}. A history row is written three times in its life: to a tail, to that tail's run, and to a
 * merged run. Only its index entry of 8 bytes, and a row of an expiring table, is merged again. One thread may seal while another merges.
 */
final class RowCompactor {
    private static final byte[] FIRST_KEY = {};
    private static final byte[] END_KEY = {(byte) 0xff};

    /** Each index is more than this many times as large as all newer ones together, so 300 million keys have about six. */
    private static final int INDEX_SIZE_RATIO = 3;

    /** The same for the expiring tables' runs, which so take at most twice the size of the oldest. */
    private static final int EXPIRING_RUN_SIZE_RATIO = 1;

    private final RowDirectory directory;
    private final RowVersions versions;
    private final KeyHasher hasher;
    private final RowLayout layout;

    /** The sealing thread merges the indexes up to this size, so that they do not pile up during a long merge. */
    private final long maxSmallEntryCount;

    private volatile boolean cancelled;

    RowCompactor(RowDirectory directory, RowVersions versions, KeyHasher hasher, RowLayout layout) {
        this.directory = directory;
        this.versions = versions;
        this.hasher = hasher;
        this.layout = layout;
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
                long hash = hasher.hash(row.key());
                writer.addLocatedRow(row, hash);
                entries.add(RunIndex.createEntry(hash, number));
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
        boolean hasMergedRuns = mergeRuns(versions.peekFiles());
        return mergeExpiringRuns(versions.peekFiles().expiringRuns()) || hasMergedRuns || hasMergedIndexes;
    }

    private boolean mergeIndexes(List<RunIndex> indexes) throws IOException {
        int start = findMergeStart(indexes, RunIndex::getEntryCount, INDEX_SIZE_RATIO);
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
    private boolean mergeRuns(RowFileSet files) throws IOException {
        List<RowRun> runs = files.runs();
        int start = files.countMergedRuns();
        int end = start + layout.runsPerMerge();
        if (runs.size() < end + layout.runsPerMerge()) {
            return false;
        }
        MergedCursor cursor = openCursor(runs.subList(start, end + layout.runsPerMerge()));
        int number = runs.get(end - 1).getStored().getNumber();
        try (RowRunWriter historyWriter = new RowRunWriter(directory, number, true);
                RowRunWriter expiringWriter = new RowRunWriter(directory, number, true)) {
            for (Mutation row = cursor.readNext(); row != null; row = cursor.readNext()) {
                checkNotCancelled();
                if (cursor.getSourceIndex() < layout.runsPerMerge()) {
                    (layout.isExpiring(RowLayout.getPrefix(row.key())) ? expiringWriter : historyWriter).addRow(row);
                }
            }
            RowRun merged = historyWriter.finish();
            RowRun expiring = expiringWriter.isEmpty() ? null : expiringWriter.finish();
            versions.replaceFiles(latest -> latest.withRunsMerged(start, end, merged, expiring));
        }
        return true;
    }

    /** A deletion is dropped only together with all older rows, which it would otherwise expose. */
    private boolean mergeExpiringRuns(List<RowRun> runs) throws IOException {
        int start = findMergeStart(runs, run -> run.getStored().getFile().getByteCount(), EXPIRING_RUN_SIZE_RATIO);
        if (runs.size() - start < 2) {
            return false;
        }
        MergedCursor cursor = openCursor(runs.subList(start, runs.size()));
        try (RowRunWriter writer =
                new RowRunWriter(directory, runs.getLast().getStored().getNumber(), true)) {
            for (Mutation row = cursor.readNext(); row != null; row = cursor.readNext()) {
                checkNotCancelled();
                if (row.value() != null || start > 0) {
                    writer.addRow(row);
                }
            }
            RowRun merged = writer.finish();
            versions.replaceFiles(latest -> latest.withExpiringRunsMerged(start, merged));
        }
        return true;
    }

    private static MergedCursor openCursor(List<RowRun> runs) throws IOException {
        List<RowCursor> sources = new ArrayList<>();
        for (RowRun run : runs) {
            sources.add(run.openCursor(FIRST_KEY));
        }
        return new MergedCursor(sources);
    }

    /** Returns the index of the oldest file that is at most {@code sizeRatio} times as large as all newer ones together. */
    private static <T> int findMergeStart(List<T> files, ToLongFunction<T> getSize, int sizeRatio) {
        int start = files.size();
        long newerSize = 0;
        for (int index = files.size() - 1; index >= 0; index--) {
            long size = getSize.applyAsLong(files.get(index));
            start = size <= sizeRatio * newerSize ? index : start;
            newerSize += size;
        }
        return start;
    }
}
