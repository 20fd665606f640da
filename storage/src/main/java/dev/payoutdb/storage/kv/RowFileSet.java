package dev.payoutdb.storage.kv;

import dev.payoutdb.core.proto.RowManifest;
import dev.payoutdb.core.proto.StoredRowFile;
import dev.payoutdb.core.proto.StoredRun;
import dev.payoutdb.core.proto.StoredRunIndex;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The open files of one {@link RowManifest}. Each list has its oldest element first, and never changes. Only the last tail grows. */
record RowFileSet(
        RowLog.Extent residentLog,
        List<RowLog.Extent> tails,
        List<RowRun> runs,
        List<RowRun> expiringRuns,
        List<RunIndex> indexes) {
    static RowFileSet create(RowDirectory directory) throws IOException {
        return new RowFileSet(
                RowLog.create(directory).sync(),
                List.of(RowLog.create(directory).sync()),
                List.of(),
                List.of(),
                List.of());
    }

    static RowFileSet open(RowDirectory directory, RowManifest manifest, KeyHasher hasher, RowCatalog catalog)
            throws IOException {
        List<RowLog.Extent> tails = new ArrayList<>();
        for (StoredRowFile tail : manifest.getTailsList()) {
            tails.add(RowLog.open(directory, tail, hasher, catalog));
        }
        List<RunIndex> indexes = new ArrayList<>();
        for (StoredRunIndex index : manifest.getIndexesList()) {
            indexes.add(new RunIndex(
                    directory.openFile(RowFile.Kind.FILTER, index.getFilter()),
                    directory.openFile(RowFile.Kind.INDEX, index.getEntries()),
                    index));
        }
        return new RowFileSet(
                RowLog.open(directory, manifest.getResidentLog(), hasher, catalog),
                tails,
                openRuns(directory, manifest.getRunsList()),
                openRuns(directory, manifest.getExpiringRunsList()),
                indexes);
    }

    private static List<RowRun> openRuns(RowDirectory directory, List<StoredRun> stored) throws IOException {
        List<RowRun> runs = new ArrayList<>();
        for (StoredRun run : stored) {
            runs.add(new RowRun(directory.openFile(RowFile.Kind.RUN, run.getFile()), run));
        }
        return runs;
    }

    RowManifest describe(RowManifest constants) {
        RowManifest.Builder manifest = constants.toBuilder().setResidentLog(residentLog.stored());
        tails.forEach(tail -> manifest.addTails(tail.stored()));
        runs.forEach(run -> manifest.addRuns(run.getStored()));
        expiringRuns.forEach(run -> manifest.addExpiringRuns(run.getStored()));
        indexes.forEach(index -> manifest.addIndexes(index.getStored()));
        return manifest.build();
    }

    /** Returns all files, beginning with those that last longest. */
    Map<RowFile, StoredRowFile> listFiles() {
        Map<RowFile, StoredRowFile> files = new LinkedHashMap<>();
        runs.forEach(run -> files.put(run.getFile(), run.getStored().getFile()));
        expiringRuns.forEach(run -> files.put(run.getFile(), run.getStored().getFile()));
        for (RunIndex index : indexes) {
            files.put(index.getEntryFile(), index.getStored().getEntries());
            files.put(index.getFilterFile(), index.getStored().getFilter());
        }
        tails.forEach(tail -> files.put(tail.rows().file(), tail.stored()));
        files.put(residentLog.rows().file(), residentLog.stored());
        return files;
    }

    int countMergedRuns() {
        return (int) runs.stream().filter(run -> run.getStored().getMerged()).count();
    }

    /** Returns the runs that can have rows of the expiring tables, or of the others. */
    List<RowRun> listRuns(boolean isExpiring) {
        return isExpiring ? replaceRange(runs, 0, countMergedRuns(), expiringRuns) : runs;
    }

    @Nullable
    Mutation findHistoryRow(byte[] key, long hash, boolean isExpiring) throws IOException {
        for (int tailIndex = tails.size() - 1; tailIndex >= 0; tailIndex--) {
            Mutation row = tails.get(tailIndex).log().findRow(key, hash);
            if (row != null) {
                return row;
            }
        }
        RowRun searchedRun = null;
        for (int index = indexes.size() - 1; index >= 0; index--) {
            long[] entries = indexes.get(index).findEntries(hash);
            for (int entryIndex = entries.length - 1; entryIndex >= 0; entryIndex--) {
                // A deleted key keeps the entries of all its versions.
                RowRun run = getRun(RunIndex.getRunNumber(entries[entryIndex]), isExpiring);
                Mutation row = run.equals(searchedRun) ? null : run.findRow(key, hash);
                if (row != null) {
                    return row;
                }
                searchedRun = run;
            }
        }
        return null;
    }

    /** Returns the run that has {@code number}, or into which that run was merged. */
    RowRun getRun(int number, boolean isExpiring) {
        boolean isInExpiringRun = isExpiring
                && !expiringRuns.isEmpty()
                && number <= expiringRuns.getLast().getStored().getNumber();
        return findCeiling(isInExpiringRun ? expiringRuns : runs, number);
    }

    private static RowRun findCeiling(List<RowRun> runs, int number) {
        int low = 0;
        for (int high = runs.size() - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (runs.get(middle).getStored().getNumber() < number) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return runs.get(low);
    }

    /** Returns a copy of {@code list} with {@code replacements} instead of the elements in {@code [start, end)}. */
    static <T> List<T> replaceRange(List<T> list, int start, int end, List<T> replacements) {
        List<T> copy = new ArrayList<>(list);
        copy.subList(start, end).clear();
        copy.addAll(start, replacements);
        return copy;
    }

    static <T> List<T> append(List<T> list, T element) {
        return replaceRange(list, list.size(), list.size(), List.of(element));
    }

    RowFileSet withLogs(RowLog.Extent newResidentLog, RowLog.Extent lastTail) {
        return new RowFileSet(
                newResidentLog,
                replaceRange(tails, tails.size() - 1, tails.size(), List.of(lastTail)),
                runs,
                expiringRuns,
                indexes);
    }

    RowFileSet withNewTail(RowLog.Extent tail) {
        return new RowFileSet(residentLog, append(tails, tail), runs, expiringRuns, indexes);
    }

    RowFileSet withFirstTailSealed(RowRun run, RunIndex index) {
        return new RowFileSet(
                residentLog,
                replaceRange(tails, 0, 1, List.of()),
                append(runs, run),
                expiringRuns,
                append(indexes, index));
    }

    RowFileSet withRunsMerged(int start, int end, RowRun merged, @Nullable RowRun expiring) {
        return new RowFileSet(
                residentLog,
                tails,
                replaceRange(runs, start, end, List.of(merged)),
                expiring == null ? expiringRuns : append(expiringRuns, expiring),
                indexes);
    }

    RowFileSet withExpiringRunsMerged(int start, RowRun merged) {
        return new RowFileSet(
                residentLog,
                tails,
                runs,
                replaceRange(expiringRuns, start, expiringRuns.size(), List.of(merged)),
                indexes);
    }

    RowFileSet withIndexesMerged(List<RunIndex> inputs, RunIndex merged) {
        int start = indexes.indexOf(inputs.getFirst());
        int end = start + inputs.size();
        return new RowFileSet(
                residentLog, tails, runs, expiringRuns, replaceRange(indexes, start, end, List.of(merged)));
    }
}
